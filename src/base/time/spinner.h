// When a thread that waits polls, and when it sleeps. The rule is the same for ranks and lanes, and goes only by
// measured times. journal/polling-by-measure.md has the measurements.
#pragma once

#include <sched.h>

#include <algorithm>

#include "base/time/pace.h"
#include "base/x.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Belongs to one thread.
class Spinner {
 public:
  // Polls `ready` for up to `spin`, within the caller's `limit`, and calls `sleep` unless it came true.
  //
  // Polling saves a few wake-ups, which is nothing beside a long wait. So a thread whose waits have lately been long
  // sleeps at once. So does one whose peers are far, however quickly their messages follow each other: each write
  // waits for two round trips anyway.
  template <class Ready, class Sleep>
  void wait(Duration spin, Duration round_trip, Duration limit, Ready ready, Sleep sleep) {
    const Instant began = Clock::now();
    const bool pays = std::max(usual_wait_, 2 * round_trip) < spin / 3 && began >= resume_at_;
    if (!pays || !poll(began, began + std::min(spin, limit), ready)) sleep();
    usual_wait_ += (std::min(Clock::now() - began, 2 * spin) - usual_wait_) / 16;
  }

  // The same for a rank that waits for a transfer, which tells its agent how long that usually takes.
  template <class Ready, class Sleep>
  void wait(Duration spin, Pace& pace, Duration limit, Ready ready, Sleep sleep) {
    pace.note_wait(usual_wait_, Clock::now());
    wait(spin * XS("RSPIN", 1), XS("RPOLL", 1) ? pace.round_trip.load() : 1s, limit, ready, sleep);
  }

 private:
  static constexpr Duration kTimeSlice =
      1ms;  // Longer than a turn of a lane, and shorter than the kernel's usual slice.
  static constexpr Duration kShortestPause = 200us, kLongestPause = 500ms;

  // A yield costs far less than a wake-up, so threads that hand work to each other can share a core this way. If one
  // takes long, the core has gone to a thread that computes. Only a thread that wakes can take it back at once, so
  // polling is given up for a time that grows.
  template <class Ready>
  bool poll(Instant now, Instant end, Ready ready) {
    while (now < end) {
      if (ready()) {
        pause_ = std::max(pause_ - pause_ / 16, kShortestPause);
        return true;
      }
      const Instant before = Clock::now();
      for (int i = 0; i < XS("PAUSE", 0); ++i) relax_cpu();
      sched_yield();
      now = Clock::now();
      if (now - before < kTimeSlice) continue;
      resume_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      break;
    }
    return false;
  }

  Duration usual_wait_{};
  Instant resume_at_;
  Duration pause_ = kShortestPause;
};

}  // namespace ferry
