// How long a peer has lately taken to answer.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time/clock.h"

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

// The shortest answer time, which is that of the path without queues. It creeps up, since the path may have changed.
class LeastTime {
 public:
  void add(Duration sample, Instant now) {
    least_ = least_ ? std::min(sample, *least_ + (now - updated_at_) / kCreep) : sample;
    updated_at_ = now;
  }
  Duration get() const { return least_.value_or(Duration{}); }

 private:
  static constexpr int kCreep = 512;  // 2 ms in a second.
  std::optional<Duration> least_;
  Instant updated_at_;
};

}  // namespace ferry
