// How much a move between machines may have on its way.
//
// Every rank soon waits at the longest queue of the job, so a move that fills one link slows all of them down. This
// window shrinks once its bytes queue anywhere on their way. The move then gets what the job leaves of the links, and
// all of them when the job is idle. journal/moves-yield.md has the figures.
#pragma once

#include <algorithm>

#include "base/data/bytes.h"
#include "base/time/clock.h"

namespace ferry {
inline long knob(const char* n, long d) { return getenv(n) ? atol(getenv(n)) : d; } //DBG

class MoveWindow {
 public:
  std::size_t bytes() const { return bytes_; }

  // It times one entry of the log at a time.
  void on_sent(std::uint64_t index, Instant now) {
    if (timed_ == 0) timed_ = index, sent_at_ = now;
  }
  void on_acknowledged(std::uint64_t index, Instant now, std::size_t most) {
    if (index != timed_) return;
    timed_ = 0;
    quickest_ = std::min(quickest_, now - sent_at_);
    const bool is_late = now - sent_at_ > quickest_ + kAllowedDelay;
    bytes_ = std::max(std::min(is_late ? bytes_ / 2 : bytes_ + bytes_ / 4, most), kLeast);
  }

 private:
  const std::size_t kLeast = knob("K_LEAST", 64) * KiB;
  const Duration kAllowedDelay = knob("K_DELAY", 5) * 1ms;

  std::size_t bytes_ = kLeast;
  std::uint64_t timed_ = 0;
  Instant sent_at_;
  Duration quickest_ = 1h;
};

}  // namespace ferry
