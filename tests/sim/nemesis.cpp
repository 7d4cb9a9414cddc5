#include "sim/nemesis.h"

namespace ferry::sim {

namespace {

const bool kAllShardsAreLarge = std::getenv("SIM_LARGE_SHARDS") != nullptr;  // Or so their holders mostly think.

Cluster::Half any_half_failure(Random& random) {
  using enum Cluster::Half;
  return random.one_of({loses_large, loses_large, damages_large, no_descriptors, stuck_lane});
}

Cluster::Reach any_reach(Cluster& cluster) {
  Random& random = cluster.world.random;
  const std::uint32_t ways = random.between(1, 3);
  return {(ways & 1) != 0, (ways & 2) != 0, random.one_in(4) ? NodeId{random.below(cluster.nodes())} : kNoNode,
          random.one_in(3)};
}

void ask_for_relief(Cluster& cluster, NodeId holder) {
  Agent& agent = cluster.agent(holder);
  if (!agent.is_running() || !agent.conductor.is_in_job()) return;
  for (const ShardId id : cluster.view().shards()) {
    const Placement shard = cluster.view().placement(id);
    if (!shard.serves() || shard.mirror == kNoNode || (shard.primary != holder && shard.mirror != holder)) continue;
    const NodeId other = shard.primary == holder ? shard.mirror : shard.primary;
    if (!kAllShardsAreLarge || cluster.world.random.one_in(8))
      agent.conductor.send(other, wire::Relieve{.shard = id, .epoch = shard.epoch, .is_due = true}, {});
    Agent& partner = cluster.agent(other);
    if (!kAllShardsAreLarge || !partner.is_running() || !partner.conductor.is_in_job()) continue;
    partner.conductor.propose(about(id, {.kind = EventKind::shun, .subject = holder, .epoch = shard.epoch}));
  }
}

// A holder also asks to be relieved without cause, since that must be safe at any moment.
void slow_link_at_random(Cluster& cluster) {
  Random& random = cluster.world.random;
  const NodeId slow{random.below(cluster.nodes())};
  const auto set_delay = [&cluster, slow](Duration delay) {
    for (NodeId other{0}; raw(other) < cluster.nodes(); other = NodeId{raw(other) + 1}) {
      cluster.network.slow_down(slow, other, delay);
      cluster.network.slow_down(other, slow, delay);
    }
  };
  if (random.one_in(2)) {
    set_delay(kLease / 16 + random.up_to(kLease / 4));
    return cluster.world.after(random.up_to(6 * kLease), [=] { set_delay({}); });
  }
  for (int quarter = 0; quarter < 8; ++quarter)
    cluster.world.after(quarter * kLease / 4, [&cluster, slow] { ask_for_relief(cluster, slow); });
}

}  // namespace

void schedule_slow_links(Cluster& cluster, Duration length) {
  for (int spells = 0; cluster.config.slow_links && spells < 4; ++spells)
    cluster.world.after(cluster.world.random.up_to(length), [&cluster] { slow_link_at_random(cluster); });
}

HalfFailure schedule_half_failure(Cluster& cluster, Duration length) {
  Random& random = cluster.world.random;
  const NodeId node{random.below(cluster.nodes())};
  const Cluster::Half how = any_half_failure(random);
  const Cluster::Reach reach = any_reach(cluster);
  const Duration duration = random.one_in(2) ? Cluster::kForGood : random.up_to(20 * kLease);
  cluster.world.after(kLease / 2 + random.up_to(length / 2),
                      [=, &cluster] { cluster.half_fail(node, how, duration, reach); });
  return {node, how <= Cluster::Half::damages_large ? reach.peer : kNoNode,
          cluster.nodes() == 1 && how == Cluster::Half::stuck_lane && duration == Cluster::kForGood};
}

NodeId schedule_single_fault(Cluster& cluster, Duration length) {
  Random& random = cluster.world.random;
  const NodeId node{random.below(cluster.nodes())};
  const Time at = kLease / 2 + random.up_to(length / 4);
  const Duration duration = random.up_to(length - at);
  cluster.world.after(at, [=, &cluster, kind = random.below(6)] {
    if (kind == 0) return cluster.crash(node, false);
    if (kind == 1) return cluster.pause(node, duration);
    if (kind == 2) cluster.store.cut_off(node, duration);
    for (NodeId other{0}; raw(other) < cluster.nodes(); other = NodeId{raw(other) + 1}) {
      if (other != node && kind != 3) cluster.cut(node, other, duration);
      if (other != node && kind != 4) cluster.cut(other, node, duration);
    }
  });
  return node;
}

Nemesis::Nemesis(Cluster& cluster, Duration length)
    : cluster_(cluster),
      world_(cluster.world),
      random_(world_.random),
      end_(length),
      deaths_left_(random_.one_of({1, 1, 2, 3, 5})),
      point_odds_(random_.one_of({0, 30, 100, 300})) {
  while (faults_.empty())
    for (int fault = 0; fault < raw(Fault::count); ++fault)
      if (random_.one_in(3)) faults_.push_back(Fault{fault});
  cluster.store.set_duplicating(random_.one_in(2));
  for (std::uint32_t strikes = random_.between(1, 12); strikes > 0; --strikes)
    world_.after(random_.one_in(16) ? random_.any_scale_up_to(length) : random_.up_to(length), [this] { arm(); });
  schedule_slow_links(cluster, length);

  world_.on_moment = [this](Moment moment) {
    if (awaited_ != moment || !random_.one_in(2)) return;
    awaited_.reset();
    world_.after(random_.any_scale_up_to(4 * cluster_.config.latency), [this] { strike(any_node()); });
  };
  for (Process& process : cluster.processes) watch(process);
}

void Nemesis::watch(Process& process) {
  deaths_left_ += process.writer != process.rank;
  process.on_point = [this, &process](Point point) {
    point == Point::rare_code ? on_rare_code(process) : on_point(process);
  };
}

void Nemesis::arm() {
  if (random_.one_in(3)) return strike(random_.one_in(2) ? last_victim_ : any_node());
  awaited_ = random_.one_of({Moment::data_sent, Moment::log_sent, Moment::collective_sent, Moment::view_changed,
                             Moment::view_changed, Moment::inside_direct_path});
}

void Nemesis::strike(NodeId node) {
  if (world_.now() < end_) inject(faults_[random_.below(faults_.size())], last_victim_ = node);
}

// Long enough, often, for a lease to lapse or a node to be expelled. Nothing lasts beyond the end.
Duration Nemesis::any_duration() {
  const Duration drawn = random_.one_in(3) ? random_.any_scale_up_to(2 * kLease) : random_.up_to(7 * kLease);
  return std::clamp<Duration>(end_ - world_.now(), 1ns, drawn);
}

// The rank stops just here, perhaps for good, and the world may change around it; or it dies.
void Nemesis::on_point(Process& process) {
  if (!random_.one_in(point_odds_)) return;
  const NodeId home = cluster_.view().layout().home(process.rank);
  const Duration duration = any_duration();
  world_.trace("FAULT: rank {} pauses for {} ms", raw(process.rank), duration / 1.0ms);
  process.pause_until(world_.now() + duration);
  if (random_.one_in(6)) cluster_.stall(process.rank);
  if (random_.one_in(3)) world_.after(1ns, [=, this] { strike(home); });
  if (random_.one_in(4)) cluster_.isolate(home, random_.up_to(duration));
  if (deaths_left_ > 0 && random_.one_in(4)) {
    --deaths_left_;
    const Duration delay =
        random_.one_of({Duration{1}, random_.up_to(duration), duration + cluster_.config.reaction / 2});
    world_.after(delay, [this, &process] { cluster_.kill(process); });
  }
}

// The rank's node goes on for a moment, in which only some of the others hear it, and then it crashes.
void Nemesis::on_rare_code(Process& process) {
  if (deaths_left_ == 0 || world_.now() >= end_ || random_.one_in(2)) return on_point(process);
  --deaths_left_;
  const NodeId home = cluster_.view().layout().home(process.rank);
  const Duration moment = random_.up_to(random_.one_of<Duration>({4 * cluster_.config.latency, kLease}));
  for (NodeId other{0}; raw(other) < cluster_.nodes(); other = NodeId{raw(other) + 1})
    if (other != home && random_.one_in(2)) cluster_.cut(home, other, moment + kLease);
  world_.after(moment, [=, this] { cluster_.crash(home, true); });
}

void Nemesis::inject(Fault fault, NodeId node) {
  const Rank rank{random_.below(cluster_.ranks())};
  const Duration duration = any_duration();
  if (fault >= Fault::kill_rank && deaths_left_ == 0) return;
  deaths_left_ -= fault >= Fault::kill_rank;
  switch (fault) {
    case Fault::reset:
      world_.trace("FAULT: connections of n{} are reset", raw(node));
      for (std::uint32_t other = 0; other < cluster_.nodes(); ++other) {
        if (!random_.one_in(3)) cluster_.network.reset(node, NodeId{other}, random_.one_in(2));
        if (!random_.one_in(3)) cluster_.network.reset(NodeId{other}, node, random_.one_in(2));
      }
      if (!random_.one_in(3)) world_.after(random_.any_scale_up_to(kLease), [this] { arm(); });
      return;
    case Fault::damage: {
      const NodeId to = any_node();
      world_.trace("FAULT: the link from n{} to n{} flips bits for {} ms", raw(node), raw(to), duration / 1.0ms);
      cluster_.network.damage(node, to, random_.one_of({1, 3, 10}));
      return world_.after(duration, [=, this] { cluster_.network.damage(node, to, 0); });
    }
    case Fault::delay: {
      const NodeId to = any_node();
      world_.trace("FAULT: the link from n{} to n{} is slow for {} ms", raw(node), raw(to), duration / 1.0ms);
      cluster_.network.slow_down(node, to, random_.up_to(2 * kLease));
      return world_.after(duration, [=, this] { cluster_.network.slow_down(node, to, {}); });
    }
    case Fault::back_off:
      world_.trace("FAULT: connections of n{} back off for up to {} ms", raw(node), duration / 1.0ms);
      for (std::uint32_t other = 0; other < cluster_.nodes(); ++other) {
        if (random_.one_in(2)) cluster_.network.back_off(node, NodeId{other}, random_.up_to(duration));
        if (random_.one_in(2)) cluster_.network.back_off(NodeId{other}, node, duration);
      }
      return;
    case Fault::pause_node:
      return cluster_.pause(node, duration);
    case Fault::pause_thread:
      for (int index = -1; AgentThread * thread : cluster_.agent(node).threads()) {
        const Duration own = any_duration();
        const bool pauses = random_.one_in(2);
        if (pauses)
          world_.trace("FAULT: lane {} (-1 is the conductor) of n{} pauses for {} ms", index, raw(node), own / 1.0ms);
        if (pauses) thread->pause_until(world_.now() + own);
        ++index;
      }
      return;
    case Fault::pause_rank:
      world_.trace("FAULT: rank {} pauses for {} ms", raw(rank), duration / 1.0ms);
      return cluster_.process(rank).pause_until(world_.now() + duration);
    case Fault::cut_link:
      return cut_link(node);
    case Fault::isolate:
      if (random_.one_in(2)) cluster_.store.cut_off(node, duration);
      return cluster_.isolate(node, duration);
    case Fault::stale_lanes:
      world_.trace("FAULT: the lanes of n{} pause until the end", raw(node));
      for (LaneThread& lane : cluster_.agent(node).lanes) lane.pause_until(end_);
      return cluster_.isolate(node, duration);
    case Fault::partition:
      return partition();
    case Fault::store_down: {
      const bool for_all = random_.one_in(2);
      world_.trace("FAULT: the log is down for {} ms, for {}", duration / 1.0ms, for_all ? -1 : int(raw(node)));
      for (std::uint32_t other = 0; other < cluster_.nodes(); ++other)
        if (for_all || NodeId{other} == node) cluster_.store.cut_off(NodeId{other}, duration);
      return;
    }
    case Fault::no_room:
      world_.trace("FAULT: n{} has no memory to spare for {} ms", raw(node), duration / 1.0ms);
      cluster_.machines[raw(node)].full_until = world_.now() + duration;
      return;
    case Fault::half_fail: {
      const Duration rest = std::max<Duration>(end_ - world_.now(), 1ns);
      const Cluster::Half how = any_half_failure(random_);
      return cluster_.half_fail(node, how, random_.one_in(2) ? rest : duration, any_reach(cluster_));
    }
    case Fault::drain:
      cluster_.drain(node, true);
      if (!random_.one_in(3)) world_.after(duration, [=, this] { cluster_.drain(node, false); });
      return;
    case Fault::kill_rank:
      return cluster_.kill(rank);
    case Fault::kill_agent:
      cluster_.kill_agent(node, duration);
      return maybe_restart(node);
    case Fault::kill_group:
      cluster_.kill_group(node, set_of(rank) | RankSet(random_.below(1 << 16)), duration);
      return maybe_restart(node);
    default:
      cluster_.crash(node, !cluster_.config.may_expel_the_living || random_.one_in(2));
      return maybe_restart(node);
  }
}

// One way, or both.
void Nemesis::cut_link(NodeId node) {
  const NodeId other = any_node();
  const Duration duration = any_duration();
  cluster_.cut(node, other, duration);
  if (random_.one_in(2)) cluster_.cut(other, node, duration);
}

void Nemesis::partition() {
  const std::uint32_t side = random_.below(1 << cluster_.nodes());
  const Duration duration = any_duration();
  const bool both_ways = !random_.one_in(3);
  for (std::uint32_t from = 0; from < cluster_.nodes(); ++from)
    for (std::uint32_t to = 0; to < cluster_.nodes(); ++to)
      if ((side >> from & 1) != (side >> to & 1) && (both_ways || (side >> from & 1)))
        cluster_.cut(NodeId{from}, NodeId{to}, duration);
}

void Nemesis::maybe_restart(NodeId node) {
  if (!random_.one_in(4)) world_.after(any_duration(), [=, this] { cluster_.restart(node); });
}

}  // namespace ferry::sim
