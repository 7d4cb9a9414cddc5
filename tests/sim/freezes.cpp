#include "sim/freezes.h"

namespace ferry::sim {

Freezes::Freezes(Cluster& cluster) : cluster_(cluster), random_(cluster.world.random), hot_(any_rank()) {
  for (int i = 0; i < 3; ++i) writers_ |= set_of(any_rank());
}

void Freezes::run() {
  cluster_.give_all({Order::alloc, plain_});
  cluster_.give_all({Order::alloc, sealable_});
  for (std::uint32_t strikes = random_.between(1, 3); strikes > 0; --strikes) {
    const bool is_sealed = random_.one_in(3);
    if (is_sealed) cluster_.give_all({Order::seal, sealable_});
    keep_ranks_busy(2 * kLease + random_.up_to(2 * kLease));
    strike(is_sealed);
  }
  cluster_.finish();
}

// A rank that only reads is never held up by a write, so it asks again as soon as it wakes.
void Freezes::keep_ranks_busy(Duration duration) {
  using enum Order::What;
  World& world = cluster_.world;
  for (const Time end = world.now() + duration; world.now() < end && world.violation().empty();) {
    for (Process& process : cluster_.processes) {
      if (process.is_halted() || !process.is_idle()) continue;
      const Rank target = random_.one_in(8) ? any_rank() : hot_;
      for (std::uint32_t count = random_.between(1, 3); count > 0; --count) {
        const bool writes = (writers_ & set_of(process.rank)) != 0 && random_.one_in(2);
        const bool may_be_sealed = random_.one_in(3);
        process.give({.what = writes ? random_.one_of({put, put, put, accumulate, fetch_add, swap}) : get,
                      .segment = may_be_sealed ? sealable_ : plain_,
                      .target = target,
                      .strided = random_.one_in(8),
                      .relayed = random_.one_in(may_be_sealed ? 2 : 4)});
      }
    }
    world.run_for(random_.up_to(kLease / 3));
  }
}

// The sleepers may have lost the log before, and so miss a move that lands just as they freeze.
void Freezes::strike(bool is_sealed) {
  const Placement shard = hot_shard();
  const std::vector<NodeId> sleepers = choose_sleepers(shard);
  const Duration duration = 2 * kLease + random_.up_to(6 * kLease);
  bool has_begun = false;
  const auto begin = [&] {
    if (!std::exchange(has_begun, true)) freeze(sleepers, duration);
  };
  if (shard.mirror != kNoNode && random_.one_in(3)) {
    for (const NodeId node : sleepers)
      if (node != shard.primary && !random_.one_in(4)) cluster_.store.cut_off(node, 3 * kLease);
    const NodeId drained = random_.one_of({shard.primary, shard.mirror, shard.mirror});
    cluster_.drain(drained, true);
    cluster_.world.after(duration, [&cluster = cluster_, drained] { cluster.drain(drained, false); });
    cluster_.on_placement = [&](const Placement&) {
      if (hot_shard().is_moving()) begin();
    };
    for (int turns = random_.between(1, 24); turns > 0 && !has_begun; --turns) keep_ranks_busy(kLease / 8);
    cluster_.on_placement = [](const Placement&) {};
  } else if (shard.mirror != kNoNode && random_.one_in(3)) {
    cluster_.cut(shard.primary, shard.mirror, duration);  // So the primary freezes with writes that only it has.
    keep_ranks_busy(random_.up_to(kLease / 2));
  }
  begin();
  if (random_.one_in(3)) trouble_a_node_that_is_awake(sleepers, duration);
  const auto unseal = [&](bool by_sleepers) {
    for (Process& process : cluster_.processes)
      if (is_sealed && (std::ranges::count(sleepers, process.agent().node) != 0) == by_sleepers)
        process.give({Order::unseal, sealable_});
  };
  unseal(false);  // It ends once the sleepers have been expelled. Those read on.
  keep_ranks_busy(duration + 2 * kLease);
  unseal(true);
}

std::vector<NodeId> Freezes::choose_sleepers(const Placement& shard) {
  std::vector<NodeId> sleepers;
  const std::uint32_t width = cluster_.config.nodes_per_machine;
  for (std::uint32_t first = 0; first < cluster_.nodes(); first += width) {
    const bool has_primary = raw(shard.primary) / width == first / width;
    if (has_primary ? random_.one_in(6) : !random_.one_in(3)) continue;
    for (std::uint32_t node = first; node < first + width; ++node) sleepers.push_back(NodeId{node});
  }
  return sleepers;
}

// For up to a lease after they wake they hear each other, some of the rest, and not the log.
void Freezes::freeze(const std::vector<NodeId>& sleepers, Duration duration) {
  const Duration apart = duration + random_.up_to(kLease);
  for (const NodeId node : sleepers) {
    cluster_.world.trace("FAULT: the clock of n{} stands still", raw(node));
    cluster_.pause(node, duration);
    Watch& watch = cluster_.machines[raw(node)].watch;
    watch.offset -= Duration(std::int64_t(duration.count() * watch.rate));
    cluster_.store.cut_off(node, apart);
    for (NodeId other{0}; raw(other) < cluster_.nodes(); other = NodeId{raw(other) + 1})
      if (std::ranges::count(sleepers, other) == 0 && !random_.one_in(4)) cluster_.cut(other, node, apart);
  }
}

// Mostly it is the one that has just taken over. A new agent may then answer in its place.
void Freezes::trouble_a_node_that_is_awake(const std::vector<NodeId>& sleepers, Duration duration) {
  const NodeId node = random_.one_of({hot_shard().mirror, hot_shard().mirror, NodeId{random_.below(cluster_.nodes())}});
  if (node == kNoNode || std::ranges::count(sleepers, node) != 0) return;
  cluster_.world.after(random_.up_to(duration), [&cluster = cluster_, node, duration] {
    Random& random = cluster.world.random;
    if (random.one_in(2)) return cluster.half_fail(node, Cluster::Half::stuck_lane, random.up_to(duration), {});
    cluster.crash(node, true);
    cluster.world.after(random.up_to(kLease), [&cluster, node] { cluster.restart(node); });
  });
}

}  // namespace ferry::sim
