// How many cores this process may use.
#pragma once

#include <sched.h>

#include <cstdint>
#include <thread>

namespace ferry {

inline std::uint32_t usable_cores() {
  cpu_set_t cores;
  const bool known = sched_getaffinity(0, sizeof cores, &cores) == 0;
  return known ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
}

}  // namespace ferry
