// When a thread that waits polls, and when it sleeps. The rule is the same for ranks and lanes, and goes only by
// measured times. journal/polling-by-measure.md has the measurements.
#pragma once

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/time/pace.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Belongs to one thread.
class Spinner {
 public:
  static constexpr int kLongestWait = 8;  // Times `spin`. No wait counts for more in what a rank tells its agent.

  // Polls `ready` for up to `spin`, within the caller's `limit`, and calls `sleep` unless it came true.
  //
  // Polling saves a few wake-ups, which is nothing beside a long wait. So a thread whose waits have lately been long
  // sleeps at once. So does one whose peers are far, however quickly their messages follow each other: each write
  // waits for two round trips anyway.
  template <class Ready, class Sleep>
  void wait(Duration spin, Duration round_trip, Duration limit, Ready ready, Sleep sleep) {
    poll_or_sleep(pays_to_poll(spin, round_trip), spin, limit, ready, sleep);
  }
  // A thread that takes its core from nobody polls beside longer waits too.
  void set_has_core(bool has_core) { has_core_ = has_core; }

  // The same for a rank that waits for a transfer. It tells its agent how long that usually takes.
  template <class Ready, class Sleep>
  void wait(Duration spin, Pace& pace, Duration limit, Ready ready, Sleep sleep) {
    has_core_ = forgives_ = pace.ranks_have_cores;
    const auto [began, ended] = poll_or_sleep(pays_to_poll(spin, pace.round_trip), spin, limit, ready, sleep);
    usual_work_ += (std::min(began - std::exchange(works_since_, ended), kTimeSlice) - usual_work_) / 16;
    pace.note_wait(mean_wait_, ended, usual_work_);
  }

 private:
  static constexpr Duration kTimeSlice =
      1ms;  // Longer than a turn of a lane, and shorter than the kernel's usual slice.
  static constexpr Duration kShortestPause = 200us, kLongestPause = 500ms;
  // A poll that meets a long yield adds the first to the thread's doubt, and one that succeeds takes 1 off.
  static constexpr int kDoubtOfALongYield = 2, kForgiven = 3 * kDoubtOfALongYield, kMostDoubt = 64;

  bool pays_to_poll(Duration spin, Duration round_trip) const {
    return 2 * round_trip < spin / 3 && usual_wait_ < (has_core_ ? spin : spin / 3);
  }

  // Returns when the wait began and ended.
  template <class Ready, class Sleep>
  std::pair<Instant, Instant> poll_or_sleep(bool polling_pays, Duration spin, Duration limit, Ready ready,
                                            Sleep sleep) {
    const Instant began = Clock::now();
    if (!polling_pays || began < resume_at_ || !poll(began, began + std::min(spin, limit), ready)) sleep();
    const Instant ended = Clock::now();
    usual_wait_ += (std::min(ended - began, 2 * spin) - usual_wait_) / 16;
    mean_wait_ += (std::min(ended - began, kLongestWait * spin) - mean_wait_) / 16;
    return {began, ended};
  }

  // A yield costs far less than a wake-up, so threads that hand work to each other can share a core this way. If one
  // takes long, the core has gone to a thread that computes. Only a thread that wakes can take it back at once, so
  // polling is given up for a time that grows. But a rank with a core of its own meets a long yield now and then
  // anyway, as when a lane is busy there, and is forgiven those (journal/winning-back.md).
  template <class Ready>
  bool poll(Instant now, Instant end, Ready ready) {
    while (now < end) {
      if (ready()) {
        pause_ = std::max(pause_ - pause_ / 16, kShortestPause);
        doubt_ = std::max(doubt_ - 1, 0);
        return true;
      }
      const Instant before = Clock::now();
      sched_yield();
      now = Clock::now();
      if (now - before < kTimeSlice) continue;
      doubt_ = std::min(doubt_ + kDoubtOfALongYield, kMostDoubt);
      if (forgives_ && doubt_ <= kForgiven) break;
      resume_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      break;
    }
    return false;
  }

  Duration usual_wait_{}, mean_wait_{};  // A few long waits hardly move the first.
  Duration usual_work_{};
  static inline thread_local Instant works_since_;  // A thread has a spinner for each route.
  Instant resume_at_;
  Duration pause_ = kShortestPause;
  int doubt_ = 0;
  bool has_core_ = false, forgives_ = false;
};

}  // namespace ferry
