// A lease's holder gives it up early, since clocks may run at different rates.
#pragma once

#include "base/time/clock.h"

namespace ferry {

constexpr Duration trusted_part(Duration lease) {
  constexpr int kMarginsInLease = 10;
  return lease - lease / kMarginsInLease;
}

}  // namespace ferry
