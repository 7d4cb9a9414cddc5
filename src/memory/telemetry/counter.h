// Figures that one thread keeps in shared memory, and that anybody may read at any time.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/time/clock.h"

namespace ferry {

// It has one writer, so adding to it needs no locked instruction.
class Counter {
 public:
  void operator+=(std::uint64_t n) { set(get() + n); }
  void operator-=(std::uint64_t n) { set(get() - n); }
  void set(std::uint64_t n) { value_.store(n, std::memory_order_relaxed); }
  std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_;
};

// Durations, in four buckets to each doubling from 32 ns to half a minute. The first and the last take what is beyond.
struct Histogram {
  static constexpr std::uint32_t kBuckets = 120;

  static constexpr std::uint32_t bucket_of(Duration time) {
    const std::uint64_t ns = std::max<std::int64_t>(time.count(), 32);
    const std::uint32_t octave = std::bit_width(ns) - 6;
    return std::min<std::uint32_t>(4 * octave + (ns >> (octave + 3)) % 4, kBuckets - 1);
  }
  static constexpr Duration start_of(std::uint32_t bucket) {
    return Duration((std::int64_t{4} + bucket % 4) << (bucket / 4 + 3));
  }

  // A sample stands for `weight` events.
  void add(Duration time, std::uint64_t weight) {
    buckets[bucket_of(time)] += weight;
    total_ns += weight * time.count();
  }

  Counter total_ns;
  Counter buckets[kBuckets];
};

}  // namespace ferry
