// How long a peer has lately taken to answer.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace ferry {

// A running mean that fades while nothing is heard, so that a peer which was slow is tried again in the end.
class ResponseTime {
 public:
  explicit ResponseTime(Duration half_life) : half_life_(half_life) {}

  // Bad news counts for more, since the next request may as well go elsewhere.
  void add(Duration sample, Instant now) {
    const Duration mean = at(now);
    mean_ = mean + (sample - mean) / (sample > mean ? 2 : 8);
    updated_at_ = now;
  }
  Duration at(Instant now) const {
    const std::int64_t halvings = std::clamp<std::int64_t>((now - updated_at_) / half_life_, 0, 62);
    return Duration{mean_.count() >> halvings};
  }

 private:
  Duration half_life_;
  Duration mean_{};
  Instant updated_at_;
};

}  // namespace ferry
