// A job's ranks may use up all the threads that a limit allows. A process that holds their memory must outlive that.
#pragma once

#include <future>

#include "base/time/clock.h"

namespace ferry {

// Does the work in a thread of its own. If none can be had, it is done before this returns.
auto in_background(const auto& work) {
  auto result = std::async(std::launch::async | std::launch::deferred, work);
  if (result.wait_for(0s) == std::future_status::deferred) result.wait();
  return result;
}

}  // namespace ferry
