#pragma once

#include <sched.h>

#include <algorithm>
#include <cstdlib>

#include "base/polling.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// For trials: a time in microseconds from the environment, or zero.
inline Duration trial_time(const char* name) { return std::getenv(name) ? 1us * std::atoi(std::getenv(name)) : 0us; }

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

  // For trials: ranks go by their usual wait, as lanes do, and not by the table.
  template <class Ready, class Sleep>
  void wait_as_rank(Duration limit, Duration patience, Ready ready, Sleep sleep) {
    static const Duration longest = trial_time("TRIAL_LONGEST"), trial_patience = trial_time("TRIAL_PATIENCE");
    const Instant began = Clock::now();
    if (longest != 0us) patience = usual_wait_ < longest ? trial_patience : kNeverPoll;
    if (!spin(limit, patience, ready)) sleep();
    usual_wait_ += (std::min<Duration>(Clock::now() - began, 2ms) - usual_wait_) / 16;
  }

 private:
  Duration usual_wait_{};
  static constexpr Duration kShortestPause = 200us, kLongestPause = 500ms;

  Instant resume_at_;
  Duration pause_ = kShortestPause;
};

}  // namespace ferry
