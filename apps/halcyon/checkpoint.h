// What a later job needs in order to go on where this one stopped: the input, and how many iterations are done.
#pragma once

#include <ferry.h>

#include <cstdint>
#include <string>

#include "halcyon/arrays.h"

namespace halcyon {

// Every call is collective. The input and the progress are two saves. The progress says whether the input beside it
// belongs to it, so a job may be killed between the two.
class Checkpoint {
 public:
  Checkpoint(std::string folder, std::uint64_t seed, Arrays& arrays)
      : folder_(std::move(folder)), seed_(seed), arrays_(arrays) {}

  void save_input();
  void save_progress(std::int64_t iterations_done);
  // Restores the input, and returns the number of iterations that are done.
  int resume();

 private:
  const std::string folder_;
  const std::uint64_t seed_;
  Arrays& arrays_;
};

}  // namespace halcyon
