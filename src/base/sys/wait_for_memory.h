#pragma once

#include <thread>
#include <utility>

#include "base/time/clock.h"

namespace ferry {

// For the new-handler of a process that others depend on. Another thread or process may free something, and to those
// others this is a pause, which they know how to bear. Gives false once this thread has tried for a minute.
inline bool wait_for_memory() {
  constexpr Duration kRetryDelay = 10ms;
  thread_local int tries = 0;
  thread_local Instant last_try{};
  if (const Instant now = Clock::now(); now - std::exchange(last_try, now) > 1s) tries = 0;
  std::this_thread::sleep_for(kRetryDelay);
  return ++tries < 1min / kRetryDelay;
}

}  // namespace ferry
