#include "sim/one_crash.h"

namespace ferry::sim {

OneCrash::OneCrash(Cluster& cluster, Duration length)
    : cluster_(cluster), world_(cluster.world), random_(world_.random), end_(length) {
  const bool aims_at_repair = random_.one_in(2);
  for (std::uint32_t troubles = random_.below(3) + !aims_at_repair; troubles > 0; --troubles)
    world_.after(kLease / 2 + random_.up_to(length / 2), [this] { trouble(); });
  if (aims_at_repair) {
    world_.after(kLease / 2 + random_.up_to(length / 4), [this] { silence(); });
    cluster.on_placement = [this](const Placement& shard) { crash_in_repair(shard); };
  }
  world_.after(length - random_.up_to(aims_at_repair ? kLease : length - kLease / 2), [this] { crash(any_node()); });
  for (Process& process : cluster.processes)
    process.on_point = [this, &process](Point point) {
      if (deaths_due_ == 0 || point != random_.one_of({Point::holding, Point::stored, Point::stored})) return;
      --deaths_due_;
      cluster_.kill(process.rank);
    };
}

void OneCrash::trouble() {
  const NodeId node = any_node();
  switch (random_.below(6)) {
    case 0:
      return cluster_.kill(Rank{random_.below(cluster_.processes.size())});
    case 1:
      cluster_.drain(node, true);
      return world_.after(any_duration(), [=, this] { cluster_.drain(node, false); });
    case 2:
    case 3:
      return silence();
    default:
      ++deaths_due_;
  }
}

void OneCrash::silence() {
  if (std::exchange(was_silent_, true)) return;
  const NodeId node = any_node();
  const Duration duration = any_duration();
  if (random_.one_in(4)) return cluster_.pause(node, duration);
  if (random_.one_in(3)) return cluster_.isolate(node, duration);
  // It goes on taking writes that reach no mirror, and that a merge must put in order.
  for (NodeId other{0}; raw(other) < cluster_.nodes(); other = NodeId{raw(other) + 1})
    if (other != node) cluster_.cut(node, other, duration);
}

void OneCrash::crash_in_repair(const Placement& shard) {
  if (!shard.is_being_repaired() || shard.mirror == kNoNode || shard.previous == kNoNode) return;
  world_.after(random_.up_to(16 * cluster_.config.latency), [=, this] { crash(shard.primary); });
}

void OneCrash::crash(NodeId node) {
  if (!std::exchange(has_crashed_, true)) cluster_.crash(node, true);
}

void OneCrash::require_nothing_lost() {
  for (const Process& process : cluster_.processes)
    world_.require(!cluster_.has_lost_shard(process.rank), "one crash lost the memory of rank {}", raw(process.rank));
}

}  // namespace ferry::sim
