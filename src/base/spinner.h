#pragma once

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <cstdio>

#include "base/clock.h"
#include "base/fd.h"
#include "base/trial.h"

namespace ferry {

inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Polls for a while before its thread goes to sleep, but only on a core that nobody else needs. It finds that out by
// yielding: if the yield takes long, another thread ran, and polling is given up for a time that grows.
//
// Two threads may also share a core just because one woke the other, while other cores idle. Sleeping would keep them
// together, and staying runnable makes the kernel part them. So where the job has a core for each of its threads, and
// the machine is not overloaded by others, a displaced thread polls on.
class Spinner {
 public:
  bool is_lane = false;
  // Returns whether `ready` came true. `cores` is the machine's if the job's threads fit on them, and otherwise 0.
  template <class Ready>
  bool spin(Duration limit, unsigned cores, Ready ready) {
    Instant now = Clock::now();
    const int mode = is_lane ? TRIAL("LP") : TRIAL("RP");  // 1: never; 2: always; 3: unless overloaded; 4: no yield
    if (mode == 1) return false;
    if (mode == 3) cores = 64;
    if (mode == 2 || mode == 4) {
      for (const Instant end = now + limit; Clock::now() < end;) {
        if (ready()) return true;
        if (mode == 2) sched_yield();
      }
      return false;
    }
    if (now < resume_at_) return false;
    for (const Instant end = now + limit; now < end;) {
      if (ready()) {
        pause_ = std::max(pause_ - pause_ / 16, kShortestPause);
        return true;
      }
      const Instant before = Clock::now();
      sched_yield();
      now = Clock::now();
      if (now - before < std::max<Duration>(kDisplaced, 1us * (is_lane ? TRIAL("TL") : TRIAL("TR"))) || (cores > 0 && runnable_threads(now) <= cores + cores / 8)) continue;
      resume_at_ = now + pause_;
      pause_ = std::min(2 * pause_, kLongestPause);
      break;
    }
    return false;
  }

 private:
  static constexpr Duration kDisplaced = 20us, kShortestPause = 200us, kLongestPause = 500ms;

  unsigned runnable_threads(Instant now) {
    if (now - counted_at_ < 5ms) return runnable_;
    counted_at_ = now;
    char text[64] = {};
    const Fd file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
    if (read(file.get(), text, sizeof text - 1) <= 0 || std::sscanf(text, "%*s %*s %*s %u", &runnable_) != 1)
      runnable_ = UINT32_MAX;
    return runnable_;
  }

  Instant resume_at_, counted_at_;
  Duration pause_ = kShortestPause;
  unsigned runnable_ = 0;
};

}  // namespace ferry
