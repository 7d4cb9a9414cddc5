// Switches of a trial on several machines. Each epoch of the wall clock draws them anew, alike on all.
#pragma once

#include <chrono>
#include <cstdlib>

#include "base/data/bytes.h"

namespace ferry {

inline bool in_trial(int bit) {
  static const int drawn = std::getenv("TRIAL_DRAWN") ? std::atoi(std::getenv("TRIAL_DRAWN")) : 0;
  static const int fixed = std::getenv("TRIAL_ON") ? std::atoi(std::getenv("TRIAL_ON")) : 0;
  if ((drawn >> bit & 1) == 0) return fixed >> bit & 1;
  const std::uint64_t epoch = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(2);
  return (epoch * 0x9e3779b97f4a7c15 >> 32) * 0x9e3779b97f4a7c15 >> (40 + bit) & 1;
}

}  // namespace ferry
