// Random stories of one crash, before and after troubles that should cost nothing: ranks die, often inside a write
// access; nodes are drained; and one is silent for a while. Often the crash waits until that has begun a repair.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

class OneCrash {
 public:
  OneCrash(Cluster& cluster, Duration length);
  // After the job has finished. However full the nodes are.
  void require_nothing_lost();

 private:
  void trouble();
  void silence();
  void crash_in_repair(const Placement& shard);
  void crash(NodeId node);
  NodeId any_node() { return NodeId{random_.below(cluster_.nodes())}; }
  Duration any_duration() { return random_.up_to(std::max<Duration>(end_ - world_.now(), 1ns)); }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Time end_;
  std::uint32_t deaths_due_ = 0;
  bool was_silent_ = false, has_crashed_ = false;
};

}  // namespace ferry::sim
