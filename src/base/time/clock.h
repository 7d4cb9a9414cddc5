#pragma once

#include <time.h>

#include <chrono>

namespace ferry {

using Duration = std::chrono::nanoseconds;
using namespace std::chrono_literals;

// Leases are measured on this clock, so it must keep running while a process is stopped or the machine is suspended.
struct Clock {
  using duration = Duration;
  using time_point = std::chrono::time_point<Clock>;
  static time_point now() {
    timespec t;
    clock_gettime(CLOCK_BOOTTIME, &t);
    return time_point{std::chrono::seconds{t.tv_sec} + Duration{t.tv_nsec}};
  }
};
using Instant = Clock::time_point;
inline constexpr Instant kNever = Instant::max();

}  // namespace ferry
