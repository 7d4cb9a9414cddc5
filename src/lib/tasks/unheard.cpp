#include "lib/tasks/unheard.h"

#include <cstdio>
#include <cstdlib>
#include <tuple>

#include "lib/tasks/watch.h"

namespace ferry {

// Other threads may still be in their tasks, so no destructor runs.
void end_unheard() {
  std::ignore = std::fprintf(stderr, "ferry: rank %d ends: %s; its pool cannot be told of that; %s\n", ferry_rank(),
                             ferry_last_error(), kHowToUnwatch);
  std::ignore = std::fflush(stdout);
  std::_Exit(1);
}

}  // namespace ferry
