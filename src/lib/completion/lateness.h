// When a task's write is late: after three times the median wait of this rank's. InFlight's lock guards it.
#pragma once

#include <algorithm>

#include "base/config/settings.h"

namespace ferry {

class Lateness {
 public:
  explicit Lateness(const Settings& settings)
      : most_(settings.timeout / 4), least_(std::min<Duration>({50ms, settings.lease / 20, most_})), median_(least_) {}

  // A rank sees its ops only during its calls, so all it knows of a wait is that it lay between these two.
  void note_wait(Duration at_least, Duration at_most) {
    if (at_least > median_) median_ = std::min(median_ + median_ / kSteps, most_);
    if (at_most < median_) median_ = std::max(median_ - median_ / kSteps, least_ / 4);
  }
  Duration limit() const { return std::clamp(3 * median_, least_, most_); }

 private:
  static constexpr int kSteps = 16;

  const Duration most_, least_;
  Duration median_;
};

}  // namespace ferry
