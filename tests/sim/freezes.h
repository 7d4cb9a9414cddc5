// Whole machines sleep together with their clocks, while a few ranks keep writing and the rest keep reading.
//
// Old bytes need a reader and a primary that both sleep through a failover and a confirmed write, and then reach each
// other first. Random programs and faults hardly ever do that, so these are aimed at one shard.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

class Freezes {
 public:
  explicit Freezes(Cluster& cluster);
  void run();  // To the end of the job.

 private:
  void keep_ranks_busy(Duration duration);
  void strike(bool is_sealed);
  std::vector<NodeId> choose_sleepers(const Placement& shard);
  void freeze(const std::vector<NodeId>& sleepers, Duration duration);
  void trouble_a_node_that_is_awake(const std::vector<NodeId>& sleepers, Duration duration);
  Rank any_rank() { return Rank{random_.below(cluster_.ranks())}; }
  Placement hot_shard() const { return cluster_.view().placement(shard_of(hot_)); }

  Cluster& cluster_;
  Random& random_;
  const Segment plain_{SegmentId{kSegmentSlots + 1}}, sealable_{SegmentId{kSegmentSlots + 2}};
  const Rank hot_;
  RankSet writers_ = 0;
};

}  // namespace ferry::sim
