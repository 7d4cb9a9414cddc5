#pragma once

#include <sched.h>

#include <algorithm>

#include "base/clock.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Polls for a while before its thread goes to sleep, but only on a core that nobody else wants. It finds that out by
// yielding: if the yield takes long, another thread ran, and polling is given up for a time that grows.
class Spinner {
 public:
  // Returns whether `ready` came true.
  template <class Ready>
  bool spin(Duration limit, Ready ready) {
    Instant now = Clock::now();
    if (now < resume_at_) return false;
    for (const Instant end = now + limit; now < end;) {
      if (ready()) return pause_ = std::max(pause_ - pause_ / 16, kShortestPause), true;
      const Instant before = Clock::now();
      sched_yield();
      now = Clock::now();
      if (now - before < kDisplaced) continue;
      resume_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      break;
    }
    return false;
  }

 private:
  static constexpr Duration kDisplaced = 20us, kShortestPause = 200us, kLongestPause = 500ms;
  Instant resume_at_;
  Duration pause_ = kShortestPause;
};

}  // namespace ferry
