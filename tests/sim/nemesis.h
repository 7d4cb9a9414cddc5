// Injects faults at random. Each run draws only some kinds, so that rare pairs meet often, and most faults wait for a
// moment at which something is under way.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

// With Config::slow_links, beside any faults: a slow link is none, and an eviction must add nothing to what they cost.
void schedule_slow_links(Cluster& cluster, Duration length);

// Instead of a Nemesis: one fault, of any length, on one node. Returns that node.
NodeId schedule_single_fault(Cluster& cluster, Duration length);

// The same for a half-failure, which may never heal. The node is sick toward all its peers, or toward `peer` alone.
struct HalfFailure {
  NodeId node, peer;
  bool stops_only_node;  // For good, with the only copy of everything.
};
HalfFailure schedule_half_failure(Cluster& cluster, Duration length);

class Nemesis {
 public:
  Nemesis(Cluster& cluster, Duration length);
  void watch(Process& process);  // Each newcomer earns the job another death.

 private:
  enum class Fault {
    reset,
    damage,
    delay,
    back_off,
    pause_node,
    pause_thread,
    pause_rank,
    cut_link,
    isolate,
    stale_lanes,  // The node loses its shards and comes back, and only its conductor knows.
    partition,
    store_down,
    no_room,
    half_fail,
    drain,  // For a while, or for good.
    kill_rank,
    kill_agent,
    kill_group,  // Wrapped ranks outlive it.
    crash,
    count
  };

  void arm();
  void strike(NodeId node);
  void inject(Fault fault, NodeId node);
  void cut_link(NodeId node);
  void partition();
  void maybe_restart(NodeId node);
  void on_point(Process& process);
  void on_rare_code(Process& process);
  NodeId any_node() { return NodeId{random_.below(cluster_.nodes())}; }
  Duration any_duration();

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Time end_;
  std::vector<Fault> faults_;
  std::uint32_t deaths_left_, point_odds_;
  std::optional<Moment> awaited_;
  NodeId last_victim_{};
};

}  // namespace ferry::sim
