// Random stories in which a second fault, and sometimes a third, meets a repair or a move at any of its stages.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

class RepairFaults {
 public:
  // Makes repairs long, with many small chunks that go one or a few at a time.
  static void slow_down_repairs(Config& config, Random& random);

  RepairFaults(Cluster& cluster, Duration length);
  // After the job has finished. One crash, however many pauses there were, must not lose what two nodes held.
  void require_nothing_lost();

 private:
  void begin();
  void on_placement(const Placement& shard);
  void strike(const Placement& shard);
  void reset_connections(NodeId node);
  void crash(NodeId node);
  Duration any_silence() { return std::min(end_ - world_.now(), kLease + random_.up_to(3 * kLease)); }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Time end_;
  const NodeId first_victim_;
  std::uint32_t strikes_left_, crashes_ = 0;
  bool is_armed_ = true;
};

}  // namespace ferry::sim
