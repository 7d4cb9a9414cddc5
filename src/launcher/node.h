#pragma once

#include <map>
#include <optional>
#include <set>

#include "agent/config.h"
#include "core/view/view.h"
#include "launcher/janitor.h"
#include "launcher/process.h"
#include "launcher/rank_starts.h"
#include "memory/node/liveness_lock.h"

namespace ferry {

// The processes of one incarnation of a node, which are one process group: an agent and its ranks.
class Node {
 public:
  Node(const AgentConfig& config, const std::string& agent_path, int input, Janitor& janitor);
  pid_t start_rank(Rank rank, Command command);
  // Once only the agent holds the ranks' socket, a rank that comes after the agent's death is refused.
  void finish_starting() { listener_ = {}; }

  NodeId id() const { return id_; }
  Incarnation incarnation() const { return incarnation_; }
  pid_t group() const { return group_; }  // Also the agent's pid.
  Event event(EventKind kind) const { return {.kind = kind, .subject = id_, .subject_incarnation = incarnation_}; }

  std::optional<Rank> rank_of(pid_t pid) const { return processes_.at(pid).rank; }  // Nothing for the agent.
  void replace(pid_t wrapper, pid_t program) { processes_[program] = {processes_.extract(wrapper).mapped().rank}; }
  // What waitpid has reported.
  void on_exit(pid_t pid, Exit exit);
  void on_stop(pid_t pid, bool stopped) { processes_.at(pid).stopped = stopped; }

  bool has_agent() const { return processes_.contains(group_); }
  std::size_t ranks() const { return processes_.size() - (has_agent() ? 1 : 0); }
  bool has_ranks() const { return ranks() > 0; }
  bool has_rank(Rank rank) const;
  bool is_stopped() const;                                             // In any part.
  bool has_quit(Rank rank) const { return quitters_.contains(rank); }  // It has exited, and not by a signal.
  bool has_had_ranks() const { return has_had_ranks_; }

  // Tells the agent which have a process, or may yet get one. Call it once the vacancies have been filled.
  void report_ranks(const View& view);
  void signal(int number) const;  // The agent ignores those that warn.
  void terminate() const;
  // Call often. Serves the lifeline, and returns true once the agent and the ranks have exited. Whatever they left in
  // their group is then killed, or else left to the janitor. That proves nothing about ranks that a wrapper has put
  // elsewhere.
  bool tend(bool kills_leftovers);
  // Once the agent has exited. There is none if it never came as far as making the node's memory.
  const std::optional<LivenessLock>& liveness_lock() const { return liveness_lock_; }
  std::optional<LivenessLock> take_liveness_lock() { return std::exchange(liveness_lock_, std::nullopt); }

  std::optional<Instant> lost_at;  // When the agent died or the node was expelled.
  RankStarts rank_starts;

 private:
  struct Process {
    std::optional<Rank> rank;
    bool stopped = false;
  };
  void feed_lifeline();
  void receive_liveness_lock();

  const NodeId id_;
  const Incarnation incarnation_;
  Janitor& janitor_;
  const std::string socket_name_;
  Fd listener_, lifeline_;
  std::string unsent_;  // A stopped agent does not read its lifeline.
  std::optional<LivenessLock> liveness_lock_;
  pid_t group_;
  std::map<pid_t, Process> processes_;  // Those not yet reaped.
  bool has_had_ranks_ = false;
  std::set<Rank> quitters_, reported_;
};

}  // namespace ferry
