// One rank's side of a pool of tasks that each count exactly once, whoever fails. Thread-safe.
//
//  1. A claim records its task in the claimer's cell, and follows a fence (cell.h). So after a failure, only the tasks
//     that are still in cells are in doubt.
//  2. Each piece of a task's accumulates leaves a receipt, in the same copies as its terms (attempt.h). A copy
//     sums them up in one tally for each cell, which the cell's next task replaces.
//  3. Ranks that find the counter exhausted meet (meeting.h). They share out the tasks in doubt, gather their receipts,
//     run them again without the parts that have one, and meet again.
//  4. A rank whose call has failed does no more work, and the next meeting ends the pool with an error (watch.h).
//  5. Until a meeting shares them out, cells stay with their rank. So a newcomer inherits those of the process that it
//     replaces: it runs their tasks again, and then claims with them (journal/joining-a-pool.md).
//  6. A fence may park a copy of late sums. Their task is then left open, and the thread claims with another cell
//     (open_tasks.h). Whoever takes up a dead rank's cells first delivers those copies (replay.h).
//  7. A thread that runs ahead leaves its task open without any fence.
//
// journal/task-pools.md has the reasoning.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>

#include "lib/rma/by_target.h"
#include "lib/tasks/attempt.h"
#include "lib/tasks/meeting.h"
#include "lib/tasks/open_tasks.h"
#include "lib/tasks/resting.h"

namespace ferry {

class Pool {
 public:
  static constexpr std::uint32_t kMostOpen = 1024;  // Tasks of one thread.

  // What a newcomer is told.
  struct Terms {
    std::uint64_t count, signature;  // The latter is that of ferry_tasks_begin.
    SegmentId id;                    // Of the hidden segment.
    std::uint32_t cells;
    Rank host;
    bool has_ledger_apart;                 // As in SegmentKind.
    std::uint32_t failures_before_claims;  // No rank among these can have claimed a task.
    std::uint32_t area_bytes;              // As in ParkingPlan.

    ParkingPlan parking(const Segment* hidden, std::uint32_t ranks) const {
      return {hidden, host, has_ledger_apart ? 0 : ledger_bytes(cells, ranks), area_bytes};
    }
  };
  struct Plan : Terms {
    std::vector<Segment*> outputs;
    Segment* hidden;  // The counter and the cells, in the part of `host`. It is unmirrored if any output is.
    std::uint32_t failures;  // When this process entered the pool. Any later ones are for its end to report.
  };

  // A scatter of which the shares from `next` on have yet to be added.
  struct Scatter {
    ByTarget sorted;
    std::size_t next;
    Action model;
    Scale scale;
    PartialSums* sums;
  };

  // It follows the last round of the collective that begins the pool, so it needs no heap.
  Pool(const Attachment& attachment, Rma& rma, CollectiveHistory& history, Entrance& entrance, Watch& watch, Plan plan,
       Meetings::Room room);
  Pool(const Pool&) = delete;
  ~Pool() { rma_.parking.close(), rests_ = 0; }
  // For a newcomer, before any other call. Throws std::bad_alloc.
  Status succeed_predecessor(bool has_met);

  const Plan& plan() const { return plan_; }

  static bool thread_has_task();
  // These three are for the calling thread and its task. ferry.h says what they do.
  Status next(std::int64_t& task);
  Status give_back();
  Status accumulate(PartialSums* sums, const Write& write, const Patch& patch);
  // These two are for a thread that has a task.
  void add_later(Scatter rest);
  void spoil_run() { find_worker()->attempt->spoil(); }
  // For any thread, before a write or a flush. pool_rests.cpp says whose rests it adds.
  static bool has_rests() { return rests_ != 0; }
  Status add_rests_before_flush();

  void revoke_give_backs();  // Those runs then count if the rank dies. It waits only briefly.
  Status unwatch();
  void run_ahead(std::uint32_t depth) { depth_ = depth; }
  // These three are for the Watch, and as in Ledger.
  Status record_mark();
  Status announce_mark(Ledger::Announcement& announcement);
  Status record_pledge() { return ledger_.record_pledge(true); }
  void stop();
  ferry_tasks_report report();

  // Collective, and alone. Gives back the tasks of all threads, and attends meetings until the pool is done.
  Status leave();
  // These three need leave to have succeeded.
  const Meetings::Verdict& verdict() const { return *meetings_.verdict(); }
  Status warning() const { return warning_; }  // The worst that this rank's fences and meetings have met.
  bool is_inexact() const { return inexact_; }

 private:
  // A thread, from when it asks for a task until it holds none. Any step may time out, and the next call takes it up
  // again.
  struct Worker {
    enum Step {
      enrolling,  // It is getting an extra cell.
      claiming,
      judging,    // Whether a task that its own rank left unfinished may be run again.
      gathering,  // The receipts of a task that was left unfinished.
      adopting,   // It joins the task's runners, before the task can kill it.
      running,    // The caller has the task.
      ahead,      // Its last task is open, and it needs a cell for the next.
      releasing,  // It clears the cell of a task that no claim will replace.
    };
    Step step = enrolling;
    HeldTask held{};
    OpenTasks open;
    Cover cover = Cover::ordinary;  // Of its task's sums.
    bool may_run_ahead = false;  // Of its task. A repeat never does, so a task is blamed at most once for a later one.
    std::optional<Attempt> attempt;
    std::optional<Scatter> rest;  // Needs the mutex. The thread that has taken it may use all of the worker.
    bool is_rest_taken = false, is_given_back = false;
    Resumable pending;
    Resting::Lap lap;
    Ledger::Gathering receipts;
    std::shared_ptr<const std::atomic<bool>> has_exited;  // Its thread.

    bool is_deserted() const { return is_given_back || *has_exited; }
    void take(std::list<HeldTask>& from, Step next) { held = from.front(), step = next, from.pop_front(); }
  };

  static Worker* find_worker();
  bool is_marked() const { return watch_.failure() != FERRY_OK; }
  Status add(Worker& me, PartialSums* sums, const Write& write, const Patch& patch);
  Status record_difference(Worker& me);
  Status advance(Worker& me);
  Status enrol(Worker& me);
  Status claim(Worker& me);
  Status weigh_deaths();
  Status step_back(Worker& me);
  Status judge(Worker& me);
  Status gather(Worker& me);
  Status adopt(Worker& me);
  Status finish(Worker& me);
  Status release(Worker& me);
  void start_attempt(Worker& me, Counted counted, Cover cover);
  Status keep_warnings(Status fenced);
  void drop_task();  // As give_back, but it leaves the record to the next meeting.
  Status record_given_back(const HeldTask& held);
  // These are in pool_ahead.cpp.
  Status leave_open(Worker& me);
  bool has_sums_in_flight(const Worker& me);
  Status find_cell(Worker& me);
  Status clear_cells(OpenTasks& tasks, std::size_t kept);
  Status close_all(OpenTasks& tasks);
  // These are in pool_rests.cpp. The last four need the mutex.
  Status add_rest(Worker& me);
  Status add_shares(Worker& owner);
  Status take_rest(std::unique_lock<std::mutex>& lock, const std::function<bool(const Worker&)>& is_due);
  Status add_rests(std::unique_lock<std::mutex>& lock, const std::function<bool(const Worker&)>& is_due);
  bool stays_for_rest(Worker& me);
  bool owes_rest() const;
  // These need the mutex.
  void give_back(Worker& me);
  void retire(Worker& me);
  bool hire();
  void nap(std::unique_lock<std::mutex>& lock);
  Status rest(std::unique_lock<std::mutex>& lock);
  Status await_work(std::unique_lock<std::mutex>& lock);
  Status meet(std::unique_lock<std::mutex>& lock);
  bool may_claim() const { return !stopped_ && !spares_itself_ && !came_late_ && !leaving_ && claimed_ < plan_.count; }
  bool has_idle_cell() const { return !given_back_.empty() || !spare_.empty() || !left_open_.is_empty(); }

  static inline std::atomic<std::uint32_t> rests_ = 0;  // Of all workers. One pool is open at a time.

  const Attachment& attachment_;
  Rma& rma_;
  CollectiveHistory& history_;
  Watch& watch_;
  const Plan plan_;
  Ledger ledger_;
  Meetings meetings_;  // For the thread that has set `meeting_`.

  Resting resting_{attachment_};
  std::atomic<std::uint32_t> depth_ = 0;
  std::atomic<std::uint32_t> living_when_weighed_ = 0;
  std::atomic<bool> spares_itself_ = false;
  bool may_park_ = false;

  std::mutex mutex_;  // Guards all that follows.
  std::condition_variable changed_;
  std::list<Worker> workers_;  // But each belongs to its thread. The rank meets the others only when there is none.
  bool has_hired_ = false, own_cell_taken_ = false, is_out_of_cells_ = false;
  bool threads_take_turns_ = false;         // With this rank's cells, since running ahead has used up the others.
  std::list<HeldTask> given_back_;          // Since the last meeting. It is the meeting's, while there is one.
  std::list<HeldTask> inherited_;           // What this rank's earlier processes left unfinished.
  std::list<HeldTask> spare_;               // Cells of this rank that hold no task.
  std::span<const HeldTask> share_;         // What a meeting has given this rank to run again.
  OpenTasks left_open_{attachment_, rma_};  // By workers that have gone. It is the meeting's, while there is one.
  bool meeting_ = false, done_ = false, stopped_ = false, leaving_ = false, gave_back_ = false;
  bool came_late_ = false;     // After a meeting, which has shared out its predecessor's cells.
  std::uint64_t claimed_ = 0;  // Tasks that this rank knows to have been handed out.
  std::uint64_t repeated_ = 0, retaken_ = 0;
  Duration waited_{};
  Instant rested_until_;  // Threads that rest together count once in that.
  Status warning_ = FERRY_OK;
  std::uint64_t earlier_inexact_sums_ = 0;  // Those of this rank before it took its first task.
  bool inexact_ = false, inexact_is_recorded_ = false, loss_is_recorded_ = false;
};

}  // namespace ferry
