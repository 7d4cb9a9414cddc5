#include "sim/machine_faults.h"

#include "core/view/zones.h"

namespace ferry::sim {

std::uint32_t MachineFaults::count() const {
  std::uint32_t last = 0;
  for (NodeId node{0}; raw(node) < cluster_.nodes(); node = NodeId{raw(node) + 1})
    last = std::max(last, machine_of(node));
  return last + 1;
}

std::uint32_t MachineFaults::machine_of(NodeId node) const {
  if (cluster_.config.zones.empty()) return raw(node) / cluster_.config.nodes_per_machine;
  return cluster_.view().node(node).zone.letters[0] - 'a';
}

std::vector<NodeId> MachineFaults::nodes_of(std::uint32_t machine) const {
  std::vector<NodeId> nodes;
  for (NodeId node{0}; raw(node) < cluster_.nodes(); node = NodeId{raw(node) + 1})
    if (machine_of(node) == machine) nodes.push_back(node);
  return nodes;
}

void MachineFaults::crash(std::uint32_t machine) {
  for (const NodeId node : nodes_of(machine)) cluster_.crash(node, false);
}

void MachineFaults::pause(std::uint32_t machine, Duration duration) {
  for (const NodeId node : nodes_of(machine)) cluster_.pause(node, duration);
}

void MachineFaults::cut(std::uint32_t one, std::uint32_t other, Duration duration) {
  for (const NodeId here : nodes_of(one))
    for (const NodeId there : nodes_of(other)) cluster_.cut(here, there, duration), cluster_.cut(there, here, duration);
}

void MachineFaults::isolate(std::uint32_t machine, Duration duration) {
  for (std::uint32_t other = 0; other < count(); ++other)
    if (other != machine) cut(machine, other, duration);
}

void MachineFaults::lose_store(std::uint32_t machine, Duration duration) {
  cluster_.world.trace("FAULT: machine {} loses the log for {} ms", machine, duration / 1.0ms);
  for (const NodeId node : nodes_of(machine)) cluster_.store.cut_off(node, duration);
}

void MachineFaults::half_fail(std::uint32_t machine, Cluster::Half how, Duration duration, Cluster::Reach reach) {
  for (const NodeId node : nodes_of(machine))
    for (reach.peer = NodeId{0}; raw(reach.peer) < cluster_.nodes(); reach.peer = NodeId{raw(reach.peer) + 1})
      if (machine_of(reach.peer) != machine) cluster_.half_fail(node, how, duration, reach);
}

void MachineFaults::black_out(Duration duration, Duration spread, std::optional<std::uint32_t> store_at) {
  const auto length = [&] { return duration + cluster_.world.random.up_to(spread); };
  for (std::uint32_t one = 0; one < count(); ++one) {
    if (one != store_at) lose_store(one, length());
    for (std::uint32_t other = 0; other < one; ++other) cut(one, other, length());
  }
}

std::set<std::uint32_t> MachineFaults::with_failed_ranks(std::uint32_t after_failures) const {
  std::set<std::uint32_t> machines;
  for (const Process& process : cluster_.processes)
    if (cluster_.view().failed_at(process.rank) > after_failures)
      machines.insert(machine_of(cluster_.view().layout().home(process.rank)));
  return machines;
}

bool MachineFaults::has_lost_data() const {
  return std::ranges::any_of(cluster_.processes,
                             [this](const Process& process) { return cluster_.has_lost_shard(process.rank); });
}

void run_with_machine_fault(Cluster& cluster, Duration length) {
  enum Kind { crashes, pauses, is_isolated, is_unplugged, flaps, half_fails, loses_store, is_cut_from_one, blackout };
  MachineFaults machines(cluster);
  World& world = cluster.world;
  Random& random = world.random;
  const std::uint32_t earlier_failures = cluster.view().failures();
  const Kind kind = Kind(random.below(blackout + 1));
  const std::uint32_t victim = random.below(machines.count());
  const std::uint32_t peer =
      kind == is_cut_from_one ? (victim + random.between(1, machines.count() - 1)) % machines.count() : victim;
  const Duration duration = random.up_to(4 * cluster.config.rules.expel + (kind == half_fails ? 20 * kLease : 0s));

  cluster.run_until([&] { return cluster.view().started(); });
  world.run_for(kLease / 2 + random.up_to(length / 2));
  const Time end = world.now() + duration;
  if (kind == crashes) machines.crash(victim);
  if (kind == pauses) machines.pause(victim, duration);
  if (kind == is_isolated) machines.isolate(victim, duration);
  if (kind == is_unplugged) machines.unplug(victim, duration);
  if (kind == loses_store) machines.lose_store(victim, duration);
  if (kind == is_cut_from_one) machines.cut(victim, peer, duration);
  if (kind == blackout) machines.black_out(duration, kLease / 2);
  if (kind == half_fails) {
    const std::uint32_t ways = random.between(1, 3);
    machines.half_fail(victim, Cluster::Half::loses_large, duration, {(ways & 1) != 0, (ways & 2) != 0});
  }
  while (kind == flaps && world.now() < end && world.violation().empty()) {
    const Duration down = 2 * kLease + random.up_to(3 * kLease);
    machines.unplug(victim, down);
    world.run_for(down + random.up_to(kLease));
  }
  if (world.now() < end) world.run_for(end - world.now());
  world.run_for(2 * kLease);
  cluster.finish();

  const std::set<std::uint32_t> failed = machines.with_failed_ranks(earlier_failures);
  world.require(!machines.has_lost_data(), "one fault of a machine lost mirrored memory");
  world.require(kind != blackout || failed.empty(), "a blackout made ranks fail");
  world.require(failed.size() <= 1, "one fault made ranks of {} machines fail", failed.size());
  // Of two machines, nobody can tell which it was.
  for (const std::uint32_t machine : failed)
    world.require(machine == victim || machine == peer || machines.count() == 2,
                  "ranks of machine {} failed for another's fault", machine);
}

void unsettle_zones(Cluster& cluster) {
  World& world = cluster.world;
  const View& view = cluster.view();
  cluster.run_until([&] { return view.started(); });
  world.run_for(kLease);
  enum Kind { nothing, drains, replaces };
  const Kind kind = world.random.one_of({nothing, drains, replaces, replaces});
  const char zone = 'a' + world.random.below(MachineFaults(cluster).count());
  const auto for_first_machine = [&](const auto& act) {
    for (std::uint32_t node = 0; node < cluster.config.nodes_per_machine; ++node) act(NodeId{node});
  };
  if (kind == drains) for_first_machine([&](NodeId node) { cluster.drain(node, true); });
  if (kind == replaces) {
    for_first_machine([&](NodeId node) { cluster.crash(node, true), cluster.machines[raw(node)].moved_to = zone; });
    world.run_for(kLease / 2 + world.random.up_to(2 * kLease));
    for_first_machine([&](NodeId node) { cluster.restart(node); });
  }
  const auto is_in_two_zones = [&view](const Placement& shard) {
    return shard.serves() && shard.mirror != kNoNode && distance(view, shard.primary, shard.mirror) == Distance::zone;
  };
  world.require(cluster.run_until([&] {
    return std::ranges::all_of(view.shards(), is_in_two_zones, [&](ShardId shard) { return view.placement(shard); });
  }),
                "some shard does not get copies in two zones");
  cluster.on_placement = [=, &cluster, &view](const Placement& shard) {
    if (!shard.serves() || shard.mirror == kNoNode || is_in_two_zones(shard)) return;
    for (NodeId node{0}; raw(node) < cluster.nodes(); node = NodeId{raw(node) + 1})
      if (!view.is_live(node)) return;
    cluster.world.require(false, "both copies of a shard are in one zone");
  };
}

}  // namespace ferry::sim
