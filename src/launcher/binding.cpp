#include "launcher/binding.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {
namespace {

// The lowest core in one of the kernel's lists for this core, which names the group. 0 if there is no such list.
int group_of(int core, const char* list) {
  int first = 0;
  std::ifstream(fmt::format("/sys/devices/system/cpu/cpu{}/{}", core, list)) >> first;
  return first;
}

}  // namespace

cpu_set_t share_of_cores(std::uint32_t index, std::uint32_t parts) {
  cpu_set_t set;
  or_throw(sched_getaffinity(0, sizeof set, &set), "cannot list the cores for --bind");
  std::vector<std::array<int, 4>> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core)
    if (CPU_ISSET(core, &set))
      cores.push_back({group_of(core, "topology/core_siblings_list"), group_of(core, "cache/index3/shared_cpu_list"),
                       group_of(core, "topology/thread_siblings_list"), core});
  std::ranges::sort(cores);

  CPU_ZERO(&set);
  const std::size_t first = cores.size() * index / parts, end = std::max(first + 1, cores.size() * (index + 1) / parts);
  for (std::size_t i = first; i < end; ++i) CPU_SET(cores[i].back(), &set);
  return set;
}

}  // namespace ferry
