#include "core/conductor/laggard.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr int kReadings = 8;  // Four leases.

}  // namespace

void Laggard::add(const Reading& reading, Duration lease) {
  const bool lags = reading.lag >= std::max(lease / 64, 4 * reading.usual_lag);
  const bool is_slow = 3 * reading.sent < reading.usual_best_rate;
  // With next to nothing to carry it has no queue. Its lag then shows how far away it is, and not what it can do.
  const bool has_work = 20 * std::max(reading.sent, reading.received) >= reading.usual_best_rate;
  // A hot shard's primary sends more than others do, and its mirror takes in nearly as much as any can.
  const bool is_hot = reading.sent > reading.usual_rate || 3 * reading.received > 2 * reading.usual_best_rate;
  score_ = std::clamp(score_ + (lags && has_work && is_slow && !is_hot ? 1 : -2), 0, kReadings);
}

bool Laggard::is_far_behind() const { return score_ == kReadings; }

}  // namespace ferry
