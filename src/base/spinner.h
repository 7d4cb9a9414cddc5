#pragma once

#include <sched.h>

#include <algorithm>

#include "base/polling.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Polls for a while before its thread goes to sleep, and yields between polls. If a yield takes long, the core has gone
// to a thread that computes. Only a thread that wakes can take it back at once, so polling is given up for a time that
// grows.
class Spinner {
 public:
  // Returns whether `ready` came true. `patience` is this thread's from Polling.
  template <class Ready>
  bool spin(Duration limit, Duration patience, Ready ready) {
    if (patience == kNeverPoll) return false;
    Instant now = Clock::now();
    if (now < resume_at_) return false;
    for (const Instant end = now + limit; now < end;) {
      if (ready()) {
        pause_ = std::max(pause_ - pause_ / 16, kShortestPause);
        return true;
      }
      const Instant before = Clock::now();
      sched_yield();
      now = Clock::now();
      if (now - before < patience) continue;
      resume_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      break;
    }
    return false;
  }

 private:
  static constexpr Duration kShortestPause = 200us, kLongestPause = 500ms;

  Instant resume_at_;
  Duration pause_ = kShortestPause;
};

}  // namespace ferry
