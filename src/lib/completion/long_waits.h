// How long the calling thread has been held up by transfers. Short waits do not count, however many there are: they
// tell how much it has asked for, and not how slowly that comes.
#pragma once

#include <utility>

#include "base/time/clock.h"

namespace ferry {

class LongWait {
 public:
  // Times the wait in whose scope it stands.
  explicit LongWait(Duration lease) : counts_from_(std::min<Duration>(lease, 1s) / kInLease) {}
  LongWait(const LongWait&) = delete;
  ~LongWait() {
    if (const Duration waited = Clock::now() - began_; waited >= counts_from_) total_ += waited;
  }

  static Duration take_total() { return std::exchange(total_, {}); }  // Since the last call.

 private:
  static constexpr int kInLease = 100;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Duration total_{};

  const Duration counts_from_;
  const Instant began_ = Clock::now();
};

}  // namespace ferry
