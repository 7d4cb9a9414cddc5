// Clocks, and a histogram of waits that ranks can add up with one reduction.
#pragma once

#include <time.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>

namespace apps {

using Clock = std::chrono::steady_clock;
using Duration = std::chrono::nanoseconds;

inline double in_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration from_seconds(double seconds) { return Duration(std::llround(seconds * 1e9)); }

// User and kernel time of all this process's threads.
inline Duration process_cpu() {
  timespec time;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Each doubling is cut into 32 buckets, so a percentile is right to 1.6%.
class Histogram {
 public:
  void record(Duration wait) {
    const auto ns = static_cast<std::uint64_t>(std::clamp(wait, Duration(0), kLongest).count());
    const int shift = std::bit_width(ns / (2 * kSteps));
    ++counts_[shift * kSteps + (ns >> shift)];
  }

  // 0 if nothing was recorded.
  double percentile_us(double percent) const {
    double left = std::accumulate(counts_.begin(), counts_.end(), 0.0) * percent / 100;
    for (int bucket = 0; left > 0 && bucket < std::ssize(counts_); ++bucket) {
      const int shift = std::max(bucket / kSteps - 1, 0);
      if ((left -= counts_[bucket]) <= 0) return std::ldexp(bucket - shift * kSteps + 0.5, shift) / 1e3;
    }
    return 0;
  }

  friend Histogram operator+(Histogram a, const Histogram& b) {
    std::ranges::transform(a.counts_, b.counts_, a.counts_.begin(), std::plus());
    return a;
  }

  std::span<std::int64_t> counts() { return counts_; }

 private:
  static constexpr int kSteps = 32;
  static constexpr Duration kLongest{(1LL << 38) - 1};  // Four and a half minutes.
  std::array<std::int64_t, 34 * kSteps> counts_{};
};

}  // namespace apps
