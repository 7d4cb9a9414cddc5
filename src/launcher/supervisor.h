#pragma once

#include <future>
#include <list>
#include <unordered_map>

#include "core/view/view.h"
#include "launcher/arrival.h"
#include "launcher/fingerprint.h"
#include "launcher/entry_watch.h"
#include "launcher/job_store.h"
#include "launcher/neighbours.h"
#include "launcher/node.h"
#include "launcher/outcome.h"
#include "launcher/predecessor.h"
#include "launcher/rank_search.h"
#include "launcher/signals.h"

namespace ferry {

// The launcher's one loop. It turns what happens to this machine's processes into events, and events into what must
// happen to them. It runs until they are all gone.
class Supervisor {
 public:
  Supervisor(const Plan& plan, Arrival& arrival, Command rank_command, std::string agent_path, Signals& signals,
             Janitor& janitor, RankOutput& output);
  int run();
  void show_profile() const;  // After that, if there is one.

 private:
  static constexpr Rank kNoRank{UINT32_MAX};  // In an abort that is the fault of no rank and no node.

  // starting.cpp
  void ask_for_place();
  void start_all();
  Node& start_agent(NodeId id);
  pid_t start_rank(Node& node, Rank rank, const Fd& input);
  void pass_over_absent_machines();
  void restart_agents();
  void seek_place();
  void on_claim(const Event& claim);
  void tend_badge();
  void on_join(const Event& join);
  void check_arrivals();
  void write_pid_file();

  // newcomers.cpp
  bool lacks_process(const Node& node, Rank rank) const;
  void tend_newcomers();
  bool fill_vacancies();  // False while it waits for the program's disk.
  void start_newcomer(Node& node, Rank rank);
  void on_admission();

  // leaving.cpp
  void on_signal(int signal, bool follows_sigterm);  // Whether it was read after the time for a SIGTERM's copies.
  void drop_copies();
  void pass_on(int signal) const;
  void leave_if_unneeded();
  void leave_if_abandoned();
  void check_room();
  bool has_left() const;

  // supervisor.cpp
  void step();
  void reap();
  bool adopt_program(Node& node, Rank rank, pid_t wrapper, Exit exit);
  void on_rank_exit(const Node& node, Rank rank, Exit exit);
  void on_agent_exit(Node& node, Exit exit);
  void pass_on_last_words(NodeId node, const std::optional<LivenessLock>& lock);
  void read_log();
  void on_event(const Event& event);
  void on_expel(const Event& event);
  void check_deserters();
  void tend_nodes();
  void report_gone_nodes();
  bool should_kill(const Node& node) const;
  bool has_work();
  bool has_admitted_ranks() const;
  bool look_for_others();
  void take_leave();
  void settle();
  std::vector<pid_t> leftovers();
  bool is_any_a_filter(const std::vector<pid_t>& processes) const;
  bool is_last_output_awaited();
  bool are_leftovers_awaited();

  static bool blames_rank(const Event& abort) { return abort.subject == kNoNode && abort.rank != kNoRank; }
  void abort_job(int status, const std::string& cause, Event event, Duration grace = 0s);
  void end_here(int status, const std::string& message, Duration grace = 0s, bool awaits_filters = false);
  bool is_finished() const { return over_at_ || aborted_; }
  bool tells_news() const { return store_.has_place() && !ending_; }  // Until then it reads the job's history.
  std::string name_of(Rank rank) const;
  std::string ranks_of(NodeId node) const;

  const Plan& plan_;
  Arrival& arrival_;
  const Command rank_command_;
  const std::string agent_path_, agent_version_ = digest_of_file(agent_path_);
  Signals& signals_;
  Janitor& janitor_;
  RankOutput& output_;
  JobStore store_;
  AgentConfig config_;
  const Secret secret_;
  View view_;
  Farewells farewells_;
  Neighbours neighbours_{plan_};
  RankSearch rank_search_{plan_};
  bool has_told_why_it_stays_ = false;
  Outcome outcome_;
  const Fd no_input_;
  EntryWatch entry_watch_{janitor_.mark() + "-entry"};
  ino_t input_pipe_ = 0;  // That of rank 0, if any.

  std::list<Node> nodes_;  // Oldest first. A node that has been restarted may be here twice.
  std::unordered_map<pid_t, Node*> owners_;
  struct Remains {  // Of a node whose agent has died, and whose memory may still be read.
    Event gone;
    LivenessLock lock;
  };
  std::list<Remains> remains_;
  std::map<NodeId, Instant> restarts_;
  std::map<Rank, pid_t> newcomers_;        // Those not yet admitted, nor reaped.
  std::future<std::string> code_reading_;  // Of the program's fingerprint, before newcomers are started.
  bool has_had_ranks_ = !plan_.rejoin;
  int oom_points_ = 0;                  // What this process has added to its score.
  std::set<Incarnation> incarnations_;  // Of all the agents that this launcher has started.
  struct Rejoining {
    Event claim;  // For the term that the log had when this launcher first caught up with it.
    std::map<NodeId, Predecessor> predecessors;
    Instant since = Clock::now();
  };
  std::optional<Rejoining> rejoining_;
  bool is_replaced_ = false;  // Another launcher has claimed this machine since.
  std::map<NodeId, nlohmann::json> pid_records_;
  bool pid_file_is_stale_ = true;
  std::future<void> pid_file_write_;  // Its end is waited for before the janitor removes the file.

  Duration waited_{};  // For the job to start.
  Instant waited_until_ = Clock::now();
  Instant idle_since_ = kNever;  // This machine has had no node.
  bool has_passed_on_words_ = false;
  Instant leftovers_since_ = kNever;
  std::optional<Instant> over_at_;
  bool is_log_gone_ = false;
  bool aborted_ = false;  // The log holds an abort.
  // Ranks that left without ferry_finalize. That is no error of ours if they exit with 0, but it may explain one.
  std::optional<Rank> first_deserter_;
  std::deque<std::pair<Rank, Instant>> deserters_;

  struct Warning {
    int signal;
    Instant at;
    bool has_had_sigterm;
    std::set<Incarnation> vacated;
    std::future<std::string> room_check;  // Gives the obstacle, if any.
    bool saw_obstacle = false;
    Instant check_at = at + 100ms;  // Neighbours that are warned together have said so by then.
  };
  std::optional<Warning> warning_;

  struct Ending {
    int status;
    Instant terminate_at;
    bool terminated = false;
    std::optional<Instant> filters_until;
  };
  std::optional<Ending> ending_;  // This machine's processes are being ended before their time.
};

}  // namespace ferry
