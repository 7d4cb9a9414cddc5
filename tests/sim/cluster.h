// A whole job, and everything that can be done to it. Random runs and named scenarios both drive this.
#pragma once

#include "sim/last_copies.h"
#include "sim/process.h"

namespace ferry::sim {

class Cluster : public Surroundings {
 public:
  Cluster(const Config& config, std::uint64_t seed, bool tracing = false);
  ~Cluster() { close_lanes(); }
  void close_lanes();

  const View& view() const { return store.view(); }
  std::uint32_t nodes() const { return machines.size(); }
  Agent& agent(NodeId node) { return *machines[raw(node)].agents.back(); }
  std::uint32_t ranks() const { return latest_.size(); }
  Process& process(Rank rank) { return *latest_[raw(rank)]; }
  Process& add_process(Agent& agent, Rank rank);
  std::uint32_t end_of(const Process& process) const;  // As in `ends`, or UINT32_MAX while it is in the job.
  void leave_vacant(NodeId first);                     // At once: the job starts without that node and all later ones.
  void open_further_shards();                          // Before any fault. Every rank gets one of each kind.
  bool has_lost_shard(Rank rank) const;                // A mirrored one.
  void give_all(const Order& order);
  // Looks now and then. Returns false if it did not happen in time. The scripted sleeps of tasks do not count.
  bool run_until(const std::function<bool()>& happened, Duration limit = 200 * kLease);

  // ---- Faults ----

  void pause(NodeId node, Duration duration);  // The agent and the ranks.
  void cut(NodeId from, NodeId to, Duration duration);
  void isolate(NodeId node, Duration duration);
  // Pings pass through all of these. The first two harm what goes `out` of the node, `in`, or both; to and from `peer`,
  // or else all others. kForGood outlasts any story, but not `finish`.
  enum class Half { loses_large, damages_large, no_descriptors, stuck_lane };
  struct Reach {
    bool out = true, in = true;
    NodeId peer = kNoNode;
    bool spares_own_dials = false;  // As a rule about its port would.
  };
  static constexpr Duration kForGood = 10000 * kLease;
  void half_fail(NodeId node, Half how, Duration duration, Reach reach);
  void kill(Rank rank) { kill(process(rank)); }
  void kill(Process& process);
  void stall(Rank rank);  // Outlasts the healing: all that does not need the rank must finish without it.
  // Its ranks go on for `lingering`. The launcher reports both ends.
  void kill_agent(NodeId node, Duration lingering);
  // The node's process group is killed. The `wrapped` ranks are outside it, and go on for `lingering`.
  void kill_group(NodeId node, RankSet wrapped, Duration lingering);
  // Agent and ranks at once. Unless `reported`, the launcher died with them.
  void crash(NodeId node, bool reported);
  void drain(NodeId node, bool drained);  // As `ferry drain`, through any agent that runs.
  void give_up(NodeId node);              // As `ferry drain --gone`.
  void restart(NodeId node);              // Does nothing while an agent runs there.

  // Ends every fault, demands that the job finishes and every shard is home and mirrored, and audits what is left.
  void finish();

  // Demands, with the faults still there, that no rank waits for good.
  void require_no_hang();

  bool has_operator = true;  // Who gives up the last holders of a shard, long after they have lost power.
  Model model{world, config.exact_sums};
  std::deque<Process> processes;  // The first of each rank, and then the newcomers.
  // By rank and incarnation, for those that were in the job: the View::failures that first included its end.
  std::map<std::pair<Rank, std::uint32_t>, std::uint32_t> ends;
  std::function<void(const Placement&)> on_placement = [](const Placement&) {};  // It has just changed.
  std::function<void(RankSet survivors)> on_audit = [](RankSet) {};
  void audit_room_for_tallies();  // It holds at every moment, in every copy.

 private:
  void end_agent(Agent& agent, Agent::End how, Duration lingering);
  void call_operator(Agent& dead);
  void announce(const Agent& agent, EventKind kind);
  void clear_place(NodeId node);
  void on_expelled_agent(Agent& agent);
  void on_view_change(const Event& event, const View& before);
  void check_eviction(const Event& takeover, const View& before);
  void check_holders(ShardId shard, const Placement& placement);
  void check_outcome(const Process& process, RankSet team, const Outcome& outcome);
  void heal();
  void end_stalls();
  bool has_room(NodeId node, ShardId shard);
  bool is_at_rest(ShardId id);
  std::string what_is_unsettled();
  void audit_collectives(RankSet survivors);
  void audit_copies(RankSet survivors);
  void wind_up();
  bool has_unnoticed_death();

  bool has_failed(const Process& process) const { return end_of(process) != UINT32_MAX; }

  std::vector<Process*> latest_;  // By rank.
  RankSet stalled_ = 0;
  LastCopies last_copies_{*this};
  std::deque<Store::Client> launchers_;
  // By rank: the sets of agents of which each had all of its shard when that last served.
  using Agents = std::vector<std::pair<NodeId, Incarnation>>;
  std::map<ShardId, Agents> holders_;
};

}  // namespace ferry::sim
