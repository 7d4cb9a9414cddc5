// Who polls, and how stubbornly. Waking a thread costs more than moving a block, and a yield far less. So threads that
// hand work to each other do best to share a core by yielding. journal/full-nodes.md has the measurements.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace ferry {

// How long a yield may take before the thread concludes that its core is needed for computing, and sleeps instead.
inline constexpr Duration kNeverPoll{};
inline constexpr Duration kAnyOtherThread = 20us;
inline constexpr Duration kTimeSlice = 1ms;  // Longer than a turn of a lane, and shorter than the kernel's usual slice.

// Polling saves a few wake-ups, which is nothing beside a long wait. So nobody polls who expects one.
constexpr Duration polling_time(Duration spin, Duration expected_wait) {
  return expected_wait < spin / 4 ? spin : Duration{};
}

struct Polling {
  Duration rank_patience;
  Duration lane_patience;
};

// Of all the job's nodes on one machine together.
struct MachineUse {
  std::uint32_t cores = 0, ranks = 0, lanes = 0;
};

constexpr Polling polling_for(const MachineUse& machine) {
  // Ranks that outnumber the cores would take turns at polling, ahead of the lanes that they wait for.
  if (machine.ranks > machine.cores) return {kNeverPoll, kTimeSlice};
  // A lane that serves many ranks needs a whole core, and gets one only if some rank sleeps.
  const bool lanes_need_cores = machine.ranks + machine.lanes > machine.cores && 2 * machine.lanes < machine.ranks;
  if (lanes_need_cores) return {kAnyOtherThread, kAnyOtherThread};
  return {kTimeSlice, kTimeSlice};
}

}  // namespace ferry
