// The threads that run an agent's lanes. Any of them runs any lane, one at a time. journal/engine.md has the
// measurements.
//
// A lane is in one of three states:
//   held    One thread is taking a turn of it. If that thread stops, the lane is stuck, and the watchdog says so.
//   kept    The thread that held it last is awake, and will look at it again. If it has not for a while, because it is
//           busy or has lost its core, any other may take it over.
//   parked  The kernel watches it, and hands it to one thread as soon as it is ready.
// A thread parks all that it keeps before it sleeps, so no lane is ever forgotten.
#pragma once

#include <atomic>
#include <future>
#include <vector>

#include "base/sys/fd.h"
#include "base/time/clock.h"

namespace ferry {

class ThreadPool {
 public:
  static constexpr std::size_t kMostJobs = 64;

  // The pool's view of a lane. Calls come from any thread, each after the last has returned, and none may block.
  class Job {
   public:
    virtual int descriptor() const = 0;  // Readable whenever the job is parked and has work. It starts out parked.
    virtual bool look(Instant now) = 0;  // Whether it has work. If so, `work` is the next call.
    virtual void work() = 0;             // One turn, of bounded length.
    virtual bool park() = 0;             // Refuses if it has work that the descriptor would not show.

   protected:
    ~Job() = default;
  };

  // The last two are as for Spinner::wait.
  ThreadPool(const std::vector<Job*>& jobs, std::size_t threads, Duration spin,
             const std::atomic<Duration>& round_trip);
  ThreadPool(const ThreadPool&) = delete;
  ~ThreadPool();

  // Wakes a thread if a lane's keeper has long been away. A keeper that is held up cannot, so call this now and then.
  void tidy(Instant now) const;
  // Asks the threads to end. Returns false if one has not in time, and then the destructor would wait for it.
  [[nodiscard]] bool stop(Duration patience);

 private:
  class Thread;
  static constexpr int kHeld = -1, kParked = -2;

  struct Slot {
    Job* job = nullptr;
    alignas(64) std::atomic<int> keeper = kParked;  // Or kHeld, or the number of a thread.
    // Roughly when it was last looked at. All threads that poll read this, so it is seldom written.
    alignas(64) std::atomic<Instant> seen_at = kNever;
  };

  void watch(int operation, int descriptor, std::uint32_t events, std::size_t tag);
  void call_sleeper();
  void ask_to_end();

  const Duration spin_;
  const std::atomic<Duration>& round_trip_;
  std::vector<Slot> slots_;
  Fd epoll_, call_bell_, end_bell_;
  std::atomic<bool> is_ending_ = false;
  alignas(64) std::atomic<int> sleepers_ = 0;
  std::atomic<bool> is_calling_ = false;
  std::vector<std::future<void>> threads_;
};

}  // namespace ferry
