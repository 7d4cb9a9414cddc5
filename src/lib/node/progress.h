// Keeps the program's other library, such as MPI, moving while a rank waits: whoever the rank waits for may be waiting
// for one of its messages.
#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/time/clock.h"

namespace ferry {

class Progress {
 public:
  static constexpr Duration kBeginsAfter = 200us;  // Shorter waits do without: a crowded MPI gives its time slice away.

  using Callback = void (*)();
  static void set(Callback callback) { callback_ = callback; }  // As ferry_set_progress.

  // To be called after each nap.
  static void make() {
    if (const Callback callback = callback_.load(std::memory_order_relaxed)) callback();
  }

  // How much of `wanted` a nap may take.
  static Duration nap(Duration wanted) {
    return callback_.load(std::memory_order_relaxed) != nullptr ? std::min(wanted, kLongestNap) : wanted;
  }

  // For a sleep that nothing ends early.
  static void sleep_for(Duration time) {
    while (time > Duration{}) {
      const Duration part = nap(time);
      std::this_thread::sleep_for(part);
      if (part >= kBeginsAfter) make();
      time -= part;
    }
  }

 private:
  static constexpr Duration kLongestNap = 1ms;

  static inline std::atomic<Callback> callback_ = nullptr;
};

}  // namespace ferry
