// Keeps the program's other library, such as MPI, moving while a rank waits for other ranks: they may be waiting for
// one of its messages. An agent never is.
//
// That library may run the program's code, such as an MPI operator, and that may call ferry. So progress is made only
// where a wait holds no lock, and no transfer is half issued.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "lib/node/deadline.h"

namespace ferry {

class Progress {
 public:
  using Callback = void (*)();
  static void set(Callback callback) { callback_ = callback; }  // As ferry_set_progress.

  static bool is_due(Instant wait_began) {
    return callback_.load(std::memory_order_relaxed) != nullptr && Clock::now() - wait_began >= kBeginsAfter;
  }

  // To be called after each nap.
  static void make() {
    const Callback callback = callback_.load(std::memory_order_relaxed);
    if (callback == nullptr || std::exchange(is_in_callback_, true)) return;
    Deadline::outside_call(callback);
    is_in_callback_ = false;
  }
  static void make_without(std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    make();
    lock.lock();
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
  static constexpr Duration kBeginsAfter = 200us;  // Shorter waits do without: a crowded MPI gives its time slice away.
  static constexpr Duration kLongestNap = 1ms;

  static inline std::atomic<Callback> callback_ = nullptr;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool is_in_callback_ = false;
};

}  // namespace ferry
