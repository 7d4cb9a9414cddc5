#pragma once

#include <algorithm>

#include "base/time/clock.h"

namespace ferry {

// When to try again. The wait doubles until there is progress.
class Backoff {
 public:
  constexpr Backoff(Duration shortest, Duration longest) : shortest_(shortest), longest_(longest), next_(shortest) {}

  Instant after(Instant now) {
    const Instant due = now + next_;
    next_ = std::min(2 * next_, longest_);
    return due;
  }
  void reset() { next_ = shortest_; }

 private:
  Duration shortest_, longest_, next_;
};

inline constexpr Backoff kResendBackoff{250us, 100ms};

}  // namespace ferry
