#include "sim/repair_faults.h"

namespace ferry::sim {

void RepairFaults::slow_down_repairs(Config& config, Random& random) {
  config.limits.image_bytes = random.one_of<std::size_t>({8, 16, 32, 128});
  config.limits.repair_window = random.one_of<std::size_t>({1, 1, 600});
  config.latency = random.one_of<Duration>({200us, 500us, 1ms});
  config.may_expel_the_living = false;
  config.rules.expel = 24 * kLease;
}

RepairFaults::RepairFaults(Cluster& cluster, Duration length)
    : cluster_(cluster),
      world_(cluster.world),
      random_(world_.random),
      end_(length + 6 * kLease),
      first_victim_{random_.below(cluster.nodes())},
      strikes_left_(random_.one_of({1, 1, 1, 2, 2, 3})) {
  world_.after(kLease / 2 + random_.up_to(length / 2), [this] { begin(); });
  cluster.on_placement = [this](const Placement& shard) { on_placement(shard); };
}

void RepairFaults::begin() {
  const NodeId node = first_victim_;
  const Duration silence = any_silence();
  switch (random_.below(8)) {
    case 0:
      return cluster_.pause(node, silence);
    case 1:
      return crash(node);
    case 2:
    case 3:
      // What was on its way to it never arrives, which leaves the primaries that it mirrors with a tail.
      cluster_.isolate(node, silence);
      world_.after(silence - 1ns, [=, this] { reset_connections(node); });
      return;
    case 4:
      cluster_.drain(node, true);
      return world_.after(random_.up_to(2 * kLease), [=, this] { cluster_.drain(node, false); });
    default:
      // It goes on taking writes that reach no mirror, which gives it a tail.
      for (NodeId other{0}; raw(other) < cluster_.nodes(); other = NodeId{raw(other) + 1})
        if (other != node) cluster_.cut(node, other, silence);
      if (random_.one_in(4))
        world_.after(random_.up_to(silence), [this] { crash(NodeId{random_.below(cluster_.nodes())}); });
  }
}

void RepairFaults::on_placement(const Placement& shard) {
  const bool is_under_way = shard.is_being_repaired() || shard.transfer() != 0;
  if (!is_under_way || !is_armed_ || strikes_left_ == 0) return;
  if (!random_.one_in(shard.mirror == kNoNode ? 8 : 2)) return;
  is_armed_ = false;
  --strikes_left_;
  world_.after(random_.up_to(random_.one_of({kLease / 16, kLease / 4, kLease})), [=, this] {
    is_armed_ = true;
    if (world_.now() < end_) strike(shard);
  });
}

void RepairFaults::strike(const Placement& shard) {
  if (shard.is_being_repaired() && shard.mirror != kNoNode && random_.one_in(2)) return crash(shard.primary);
  NodeId node = random_.one_of({shard.primary, shard.mirror, shard.previous, shard.invited});
  if (node == kNoNode) node = shard.primary;
  const Duration silence = any_silence();
  switch (random_.below(8)) {
    case 0:
      return cluster_.pause(node, silence);
    case 1:
      return cluster_.isolate(node, silence);
    case 2:
      world_.trace("FAULT: n{} has no memory to spare", raw(node));
      cluster_.machines[raw(node)].full_until = world_.now() + silence;
      return;
    case 3:
      return reset_connections(node);
    case 4:
      return cluster_.kill(cluster_.view().layout().ranks_on(node).front());
    default:
      return crash(node);
  }
}

void RepairFaults::reset_connections(NodeId node) {
  for (NodeId other{0}; raw(other) < cluster_.nodes(); other = NodeId{raw(other) + 1}) {
    cluster_.network.reset(node, other, random_.one_in(2));
    cluster_.network.reset(other, node, random_.one_in(2));
  }
}

void RepairFaults::crash(NodeId node) {
  ++crashes_;
  cluster_.crash(node, true);
}

void RepairFaults::require_nothing_lost() {
  if (crashes_ > 1 || cluster_.nodes() == 1) return;
  for (const Process& process : cluster_.processes)
    world_.require(!cluster_.has_lost_shard(process.rank), "one crash lost the mirrored memory of rank {}",
                   raw(process.rank));
}

}  // namespace ferry::sim
