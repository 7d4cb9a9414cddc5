// The geometric mean of some waits, which a few very long or very short ones hardly move. Any thread may add one.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <optional>

#include "base/time/clock.h"

namespace ferry {

class TypicalWait {
 public:
  void add(Duration wait) {
    const double doublings = std::log2(std::clamp<Duration>(wait, 1us, 1h) / 1.0us);
    sums_.fetch_add(kOneWait + std::uint64_t(std::lround(doublings * kStepsInDoubling)), std::memory_order_relaxed);
  }
  // Of those added since the last call.
  std::optional<Duration> take() {
    if (sums_.load(std::memory_order_relaxed) < kOneWait) return std::nullopt;
    const std::uint64_t sums = sums_.exchange(0, std::memory_order_relaxed), count = sums / kOneWait;
    return std::llround(std::exp2(double(sums % kOneWait) / double(count) / kStepsInDoubling)) * 1us;
  }

 private:
  static constexpr std::uint64_t kOneWait = std::uint64_t{1} << 40;
  static constexpr double kStepsInDoubling = 64;

  std::atomic<std::uint64_t> sums_;  // The count, above the sum of the logarithms.
};

}  // namespace ferry
