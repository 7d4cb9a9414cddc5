// The threads that run an agent's lanes. journal/crew.md has the measurements.
//
// Each lane has a thread of its own, but any thread may take its turns, one at a time:
// - Its keeper watches it, awake or asleep. Lanes with little to do share a keeper, and their own threads rest.
// - A thread that polls stands in for a keeper that has lost its core.
//
// Nobody runs a lane whose own thread has stopped. It would be served now and then, and so never be found stuck.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/sys/fd.h"
#include "base/time/spinner.h"

namespace ferry {

class Crew {
 public:
  class Job {
   public:
    // These two are never called by two threads at once.
    virtual bool take_turn(Instant now) = 0;  // Returns false if there was nothing to do.
    virtual Instant next_turn() const = 0;    // When one is due, even if the descriptor stays silent.

    virtual int descriptor() const = 0;  // Readable while a turn is due, if somebody is counted as asleep.
    virtual void count_sleeper(bool is_asleep) = 0;
    virtual Duration busy_time() const = 0;

   protected:
    ~Job() = default;
  };

  struct Options {
    Duration spin{};
    bool ranks_have_cores = false;
    int first_core = 0;
  };

  Crew(const std::vector<Job*>& jobs, const Options& options, const Pace& pace);
  ~Crew();

  // Asks the threads to end. Returns false if one has not in time, and then the destructor would wait for it.
  [[nodiscard]] bool stop(Duration patience);

 private:
  struct Seat;

  void run(Seat& self);
  bool take_turns(Seat& self, bool stands_in);
  bool take_turn(Seat& self, Seat& seat, Instant now);
  void sleep(Seat& self);
  void review(Instant now);
  void assign(Seat& seat, Seat& keeper);
  void ask_to_stop();

  const Options options_;
  const Pace& pace_;
  std::vector<std::unique_ptr<Seat>> seats_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<Instant> reviewed_at_ = Clock::now();
  std::atomic<bool> may_poll_ = true;
  std::mutex reviewing_;
  Duration ranks_wait_{};
  std::vector<std::future<void>> threads_;
};

}  // namespace ferry
