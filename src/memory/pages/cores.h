// How many cores this process may use.
#pragma once

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <thread>

#include "memory/pages/control_groups.h"

namespace ferry {

inline std::uint32_t cores_of_affinity() {
  cpu_set_t cores;
  const bool known = sched_getaffinity(0, sizeof cores, &cores) == 0;
  return known ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
}

// A container's limit is a quota of time, which leaves every core in the affinity.
inline std::uint32_t usable_cores() {
  std::uint64_t cores = cores_of_affinity();
  ControlGroups("cpu").for_each([&](const ControlGroup& group) { cores = std::min(cores, group.most_cores()); });
  return cores;
}

}  // namespace ferry
