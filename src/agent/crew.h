// The threads that run an agent's lanes. journal/crew.md has the measurements.
//
// Each lane has a thread of its own, but any thread may take its turns, one at a time.
// - Its runner watches it, awake or asleep. Lanes with little to do share a runner, and their threads rest (rota.h).
// - While ranks compute, a thread that polls stands in for a runner that sleeps, or has lost its core.
//
// A thread that stops in a turn leaves that lane stuck. One that stops elsewhere leaves its own, which nobody else then
// runs: served only now and then, it would be slow for ever, and never be found stuck.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "agent/rota.h"
#include "base/sys/read_set.h"
#include "base/time/pace.h"

namespace ferry {

class Crew {
 public:
  class Job {
   public:
    // These three are never called by two threads at once.
    virtual bool take_turn(Instant now) = 0;  // Returns false if there was nothing to do.
    virtual Instant next_turn() const = 0;    // When one is due, even if the descriptor stays silent.
    virtual void sleep(Duration limit) = 0;   // Until the descriptor is readable.

    virtual int descriptor() const = 0;  // It becomes readable when work arrives while a sleeper is counted.
    virtual void wake() = 0;             // Makes it so.
    virtual void count_sleeper(bool is_asleep) = 0;
    virtual Duration busy_time() const = 0;  // Of all its turns.

   protected:
    ~Job() = default;
  };

  struct Options {
    Duration spin{};
    std::size_t cores = 0;           // The node's share of its machine's.
    Duration stopped_after = 100ms;  // A thread that has not run for so long may have stopped.
  };

  Crew(const std::vector<Job*>& jobs, const Options& options, const Pace& pace);
  ~Crew();

  // Asks the threads to end. Returns false if one has not in time, and then the destructor would wait for it.
  [[nodiscard]] bool stop(Duration patience);

 private:
  struct Seat;

  void run(Seat& self, ReadSet& watched);
  void show_presence(Seat& self, Instant now) const;
  bool may_run(const Seat& self, const Seat& seat, Instant now) const;
  bool run_own_jobs(Seat& self);
  bool stand_in(Seat& self);
  bool take_turn(Seat& self, Seat& seat, Instant& now);
  void sleep(Seat& self, ReadSet& watched);
  bool sleep_in_own_job(Seat& self);
  void review(Instant now);
  void ask_to_stop();

  const Options options_;
  const Pace& pace_;
  std::vector<std::unique_ptr<Seat>> seats_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> may_poll_ = true, ranks_compute_ = true, has_cores_ = false;
  std::atomic<Instant> reviewed_at_ = Clock::now();

  std::mutex reviewing_;  // Guards the next three. Nobody waits for it.
  std::vector<RotaEntry> rota_;
  Duration wait_of_ranks_{}, work_of_ranks_;

  std::vector<std::future<void>> threads_;  // Last, since it waits for them.
};

}  // namespace ferry
