// One rank's part in one pool. It knows only ferry.h, and holds the library to what that promises: every status must
// have a cause, and every task counts exactly once.
#pragma once

#include "sim/cluster.h"
#include "sim/library/pool_script.h"
#include "sim/library/threads.h"

namespace ferry::sim {

// What all ranks have done with one pool, and what each was told at its end.
struct PoolRecord {
  struct Ending {
    ferry_status status;  // Without warnings.
    bool is_inexact;
    std::optional<std::int64_t> claimed;  // If the rank stayed until it was given -1.
  };

  PoolScript script;
  std::vector<std::uint32_t> begun, given_back;  // How often, by task.
  RankSet stopped = 0, left = 0;                 // Left: all its threads quit the loop before they were given -1.
  RankSet marked = 0;                            // An accumulate of theirs has failed while they were watched.
  bool was_marked_without_loss = false;
  std::map<std::int64_t, Rank> runner;  // The latest of each task.
  std::set<std::int64_t> finished;      // As docs/pools.md has it, by threads that do not run ahead.
  std::map<Rank, Ending> endings;
  std::optional<std::set<Rank>> ledger_hosts;  // Once the pool has begun, whose shard has its counter.
  std::map<Rank, Duration> further_thinking;  // Of that rank, in each task.
  std::set<std::pair<std::int64_t, const Process*>> runs;  // Who has begun which task.
  std::multiset<const Process*> asking;  // Once for each ferry_tasks_next that may have taken a task and not given it.
  // View::failures when the job was last seen with only one rank, and such that one more crash could lose data.
  std::uint32_t failures_with_one_rank = 0, failures_with_one_node = 0, failures_without_spare_node = 0;

  void note_reserves(const View& view);
};

class PoolUser {
 public:
  PoolUser(Cluster& cluster, Process& process, Threads& threads, PoolRecord& record, bool& is_owed_warning)
      : cluster_(cluster),
        world_(cluster.world),
        process_(process),
        threads_(threads),
        record_(record),
        is_owed_warning_(is_owed_warning) {}

  // From allocating the outputs to freeing them. Returns whether the rank is still in the job.
  bool run();

 private:
  enum class Retry { after_refusal, after_any_timeout };

  bool catch_up();
  void run_pool();
  void work();
  bool run_task(std::int64_t task, std::size_t terms);
  template <class Call>
  bool accumulate(std::int64_t task, Call body);
  bool overflow();
  ferry_status add(std::int64_t task, const PoolScript::Term& term);

  void check_ending(const PoolRecord::Ending& ending);
  void check_sums(std::uint32_t output, std::uint32_t target, bool complete);
  std::int64_t tasks_handed_out() const;
  bool may_leave_tasks_undone() const;
  bool may_spare_the_last(std::int64_t task) const;

  template <class Call>
  ferry_status call(const char* name, Call body, Retry retry = Retry::after_any_timeout);
  template <class Call>
  ferry_status collective(const char* name, Call body);
  std::set<Rank> find_ledger() const;
  bool has_lost_memory() const;
  bool has_cause(ferry_status status) const;
  bool has_failed(const Process& process) const { return cluster_.end_of(process) != UINT32_MAX; }
  bool is_out() const;
  bool has_part(std::uint32_t output, std::uint32_t target) const;

  Cluster& cluster_;
  World& world_;
  Process& process_;
  Threads& threads_;
  PoolRecord& record_;
  bool& is_owed_warning_;  // Of an inexact sum, perhaps in an earlier pool.
  const PoolScript& script_ = record_.script;
  const std::uint32_t rank_ = raw(process_.rank);

  std::vector<ferry_segment> outputs_;
  std::set<Rank> ledger_hosts_;  // Whose shard the pool might choose, as this rank knew when it began that.
  ferry_tasks pool_{};
  bool stayed_ = false;  // Some thread has been given -1.
  bool is_watched_ = false;
  bool expelled_ = false;
  ferry_status last_status_ = FERRY_OK;
};

}  // namespace ferry::sim
