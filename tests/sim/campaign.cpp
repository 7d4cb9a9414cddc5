#include "sim/campaign.h"

#include <fmt/ranges.h>

#include <numeric>

#include "sim/freezes.h"
#include "sim/library/pool_load.h"
#include "sim/machine_faults.h"
#include "sim/mixed_campaign.h"
#include "sim/nemesis.h"
#include "sim/one_crash.h"
#include "sim/repair_faults.h"
#include "sim/returns.h"

namespace ferry::sim {
namespace {

// In one turn of a lane. That is some milliseconds, or 32 MiB. Filling the largest shards here takes about a third of
// it.
constexpr std::uint64_t kMostWork = 2'000'000;

Config draw_config(Random& random, bool datagrams) {
  Config config{.most_work = kMostWork, .datagrams = datagrams};
  config.node_of.clear();
  // A collective's tree has a third level only from ten nodes on.
  const std::uint32_t nodes =
      random.one_in(40) ? random.between(10, 12) : random.one_of({2, 2, 3, 3, 3, 3, 4, 4, 5, 6});
  for (std::uint32_t node = 0; node < nodes; ++node)
    for (std::uint32_t local_ranks = random.between(1, std::min(3u, kMostRanks / nodes)); local_ranks > 0;
         --local_ranks)
      config.node_of.push_back(node);
  config.nodes_per_machine = random.one_of({1, 1, 2});
  config.rules.lanes = random.one_of({1, 1, 2});
  config.rules.mirror_width = random.one_of({1, 2, 16});
  config.may_expel_the_living = random.one_in(2);
  if (config.may_expel_the_living) config.rules.expel = random.between(2, 5) * kLease;
  config.limits = {.stream_window = random.one_of<std::size_t>({1, 700, 2000, MiB}),
                   .shard_quota = random.one_of<std::size_t>({1, 1000, 3000, MiB}),
                   .repair_window = random.one_of<std::size_t>({1, 1000, MiB}),
                   .image_bytes = random.one_of<std::size_t>({128, 256, 64 * KiB})};
  config.limits.pack_images_from = 64;
  config.limits.least_get_window = config.limits.stream_window;
  config.limits.holder_patience = random.one_of<Duration>({1us, 300us, 10ms});
  config.latency = random.one_of<Duration>({20us, 200us, 1ms});
  config.store_latency = random.one_of<Duration>({100us, 1ms, 3ms});
  config.reaction = random.one_of<Duration>({2us, 20us, 200us});
  config.drift = random.one_of({0.0, 0.05, 0.05});
  return config;
}

// A segment takes a page in each copy, or 17 if it straddles. From too little for two copies, to room for three.
void draw_tight_memory(Config& config, Random& random) {
  const std::uint32_t pages_per_shard = random.one_of({1, 2, 3, 3, 20});
  for (std::uint32_t node = 0; node <= config.node_of.back(); ++node) {
    const std::uint32_t own = pages_per_shard * std::ranges::count(config.node_of, node);
    config.memory.push_back(random.between(2 * own - 1, 3 * own + 1) * kPageBytes);
  }
}

// Phases of transfers, with a collective after each.
class Programs {
 public:
  Programs(Cluster& cluster, Random& random) : cluster_(cluster), random_(random), hot_(any_rank()) {}

  void write(Duration length) {
    if (cluster_.config.has_further_shards) cluster_.open_further_shards();
    for (std::uint32_t slot = 0, slots = random_.between(1, 3); slot < slots; ++slot)
      allocate(segments_.emplace_back(Segment{SegmentId{slot + 1}}));
    const std::uint32_t phases = random_.between(1, 6);
    for (std::uint32_t phase = 0; phase < phases; ++phase) {
      for (Process& process : cluster_.processes)
        random_.one_in(5) ? add_watching(process, length / phases)
                          : add_transfers(process, length / phases, 12 / phases);
      if (cluster_.config.closes_groups) add_groups();
      add_collective();
    }
  }

  // Every other round or so has a door. Ranks skip the transfers of segments that are not there at the time.
  void write(Returns& returns, Duration length) {
    const std::uint32_t rounds = random_.between(4, 24);
    returns.give_work = [=, this](Process& process) {
      if (!random_.one_in(3)) add_transfers(process, length / rounds, 2);
    };
    give_round_ = [&](const Order& round) {
      Returns::Step step{round.team == 0 ? round : Order{Order::allreduce}};
      while (random_.one_in(3)) step.groups.push_back(random_.between(1, std::min(6u, (1u << cluster_.ranks()) - 2)));
      returns.add(step);
    };
    for (std::uint32_t slot = 1; slot <= 2; ++slot) allocate(segments_.emplace_back(Segment{SegmentId{slot}}));
    for (std::uint32_t round = 0; round < rounds; ++round)
      round == 0 || random_.one_in(2) ? give_round_({Order::door}) : add_collective();
    give_round_({Order::allreduce});
  }

 private:
  Rank any_rank() { return Rank{random_.below(cluster_.ranks())}; }
  Segment& any_segment() { return segments_[random_.one_in(2) ? 0 : random_.below(segments_.size())]; }

  void allocate(Segment& segment) {
    const bool straddles = cluster_.config.limits.image_bytes >= 64 * KiB && random_.one_in(8);
    segment = {SegmentId{raw(segment.id) + kSegmentSlots}, random_.one_in(5), straddles ? 64 * KiB - 64 : 0};
    const ShardKind kind = kMirroredKinds[++allocations_ % kMirroredKinds.size()];
    if (cluster_.view().has_mirrored(shard_of(hot_, kind))) segment.mirrored_kind = kind;
    give_round_({Order::alloc, segment});
  }

  void add_transfers(Process& process, Duration length, std::uint32_t bursts) {
    using enum Order::What;
    for (std::uint32_t burst = 0; burst < bursts; ++burst) {
      Order order{};
      const bool hammers = random_.one_in(4);  // Adds to one range again and again, so that its writes merge.
      for (std::uint32_t count = random_.between(1, 6); count > 0; --count) {
        if (order.segment.id == SegmentId{} || random_.one_in(3))
          order = {.segment = any_segment(), .target = random_.one_of({hot_, hot_, process.rank, any_rank()})};
        order.what = random_.one_of({accumulate, accumulate, accumulate, accumulate, accumulate, get, get, get, get,
                                     fetch_add, fetch_add, put, swap, compare_swap, random_.one_of({access, stray})});
        if (hammers && !random_.one_in(5)) order.what = accumulate;
        order.which = random_.one_in(3) ? random_.below(kCounters) : 0;
        if (order.what == Order::stray) order.which = random_.below(std::tuple_size_v<Words>);
        order.strided = random_.one_in(8);
        order.mergeable = !random_.one_in(8);
        order.relayed = random_.one_in(8);
        order.duration = random_.any_scale_up_to(kLease);
        process.give(order);
      }
      if (random_.one_in(3)) process.give({fence});
      if (!random_.one_in(4)) process.give({.what = think, .duration = random_.up_to(2 * length / bursts)});
    }
  }

  // A rank that only reads is never held up by its writes, so it is still reading when its node has gone stale.
  void add_watching(Process& process, Duration length) {
    const Order get{Order::get, any_segment(), random_.one_of({hot_, process.rank})};
    for (int i = 0; i < 10; ++i) {
      process.give(get);
      process.give({.what = Order::think, .duration = random_.up_to(length / 4)});
    }
  }

  // A few groups meet again and again, so that a series begins while the last is still being closed.
  void add_groups() {
    RankSet teams[3];
    for (RankSet& team : teams) team = random_.between(1, (1u << cluster_.ranks()) - 1);
    for (int round = 0; round < 12; ++round) {
      cluster_.give_all({.what = Order::allreduce, .team = teams[random_.one_in(2) ? 0 : random_.below(3)]});
      if (random_.one_in(3))
        cluster_.process(any_rank()).give({.what = Order::think, .duration = random_.up_to(kLease)});
    }
  }

  void add_collective() {
    Segment& segment = any_segment();
    if (sealed_.erase(segment.id) != 0) return give_round_({Order::unseal, segment});
    switch (random_.below(5)) {
      case 0:
        return give_round_({Order::allreduce});
      case 1:
        for (int groups = 0; groups < 3; ++groups)
          give_round_({.what = Order::allreduce, .team = set_of(any_rank()) | set_of(any_rank()) | set_of(hot_)});
        return;
      case 2:
        give_round_({Order::free, segment});
        return allocate(segment);
      default:
        sealed_.insert(segment.id);
        return give_round_({Order::seal, segment});
    }
  }

  Cluster& cluster_;
  Random& random_;
  const Rank hot_;
  std::function<void(const Order&)> give_round_ = [this](const Order& order) { cluster_.give_all(order); };
  std::vector<Segment> segments_;
  std::set<SegmentId> sealed_;
  std::size_t allocations_ = 0;
};

// Trouble on one node costs no mirrored memory, and no other node its ranks. Of two, nobody can tell which it was;
// nor if it lay between the node and one `peer`.
void require_contained(Cluster& cluster, NodeId victim, NodeId peer = kNoNode) {
  if (cluster.nodes() == 1) return;  // It has no mirrors.
  const View& view = cluster.view();
  cluster.world.require(view.failures() <= 1, "one fault made {} nodes fail", view.failures());
  for (const Process& process : cluster.processes) {
    const NodeId home = view.layout().home(process.rank);
    const bool spared = home != victim && home != peer && cluster.nodes() > 2;
    cluster.world.require(!spared || view.failed_at(process.rank) == 0, "rank {} failed for another's fault",
                          raw(process.rank));
    cluster.world.require(!cluster.has_lost_shard(process.rank), "one fault lost the mirrored memory of rank {}",
                          raw(process.rank));
  }
}

bool has_outlived_first_nodes(const Cluster& cluster) {
  const auto is_left = [&](const Process& process) { return cluster.end_of(process) == UINT32_MAX; };
  const auto is_first = [&](const Process& process) { return cluster.view().node(process.agent().node).original; };
  return std::ranges::any_of(cluster.processes, is_left) && std::ranges::none_of(cluster.processes, is_first);
}

void add_up(Cluster& cluster, Coverage& total) {
  ++total.runs;
  total.steps += cluster.world.steps();
  total.writes += cluster.model.writes_confirmed;
  total.reads += cluster.model.reads_checked;
  total.mixed += cluster.words.operations;
  total.words_judged += cluster.words.words_judged;
  total.words_undecided += cluster.words.words_undecided;
  total.longest_turn = std::max(total.longest_turn, cluster.longest_turn);
  total.failovers += cluster.view().failovers();
  total.evictions += cluster.view().evictions();
  total.newcomers += cluster.processes.size() - cluster.ranks();
  total.outlived += has_outlived_first_nodes(cluster);
  total.failures += cluster.view().failures();
  for (const Process& process : cluster.processes) {
    total.mixed_in_repairs += process.mixed_in_repairs;
    total.any_lane_reads += process.any_lane_reads;
    total.mixed_in_moves += process.mixed_in_moves;
    total.direct_writes += process.direct_writes;
    total.direct_reads += process.direct_reads;
    total.cache_hits += process.cache_hits;
    total.pools_checked += process.pools_checked;
    total.tasks_repeated += process.tasks_repeated;
    total.tasks_given_back += process.tasks_given_back;
    for (const auto& [team, outcomes] : process.outcomes) total.collectives += outcomes.size();
    total.lost_shards += process.writer == process.rank && cluster.has_lost_shard(process.rank);
  }
  for (const Machine& machine : cluster.machines)
    for (const Inbox& inbox : machine.agents.front()->memory.header().inboxes) {
      total.merges += inbox.merges.get();
      total.retries += inbox.retries.get();
    }
}

// The job must get to its end even if the fault never does. One whose only node is stuck could end only by throwing its
// memory away. It must instead say what it waits for, and finish with all its ranks once the lane runs.
void run_with_half_failure(Cluster& cluster, Duration length) {
  const HalfFailure fault = schedule_half_failure(cluster, length);
  schedule_slow_links(cluster, length);
  cluster.world.run_for(length);
  if (fault.stops_only_node) {
    cluster.world.run_for(4 * cluster.config.rules.expel + 100 * kLease);
    cluster.world.require(cluster.agent(fault.node).memory.header().agent.ailment == Ailment::stuck_lane,
                          "the agent does not say that its lane is stuck");
  } else {
    cluster.require_no_hang();
  }
  cluster.finish();
  cluster.world.require(!fault.stops_only_node || cluster.view().failures() == 0, "the only node was given up");
  require_contained(cluster, fault.node, fault.peer);
}

void run_with_faults_in_repairs(Cluster& cluster, Duration length) {
  RepairFaults faults(cluster, length);
  schedule_slow_links(cluster, length);
  cluster.world.run_for(length + 6 * kLease);
  cluster.finish();
  faults.require_nothing_lost();
}

}  // namespace

std::string run_seed(std::uint64_t seed, bool datagrams, bool pools, bool tracing, Coverage& coverage) {
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  // Drawn apart, so that a seed tells the same story of faults with and without it.
  if (Random memory(scramble(seed)); memory.one_in(3)) draw_tight_memory(drawn, memory);
  Random repairs(scramble(~seed));
  drawn.limits.third_copy_backlog = repairs.one_of<std::size_t>({1000, MiB, MiB});
  drawn.limits.keeps_leftovers = !repairs.one_in(4);
  (void)repairs.one_in(8);  // So that seeds keep their stories.
  const bool aims_at_repairs = repairs.one_in(4);
  if (aims_at_repairs) RepairFaults::slow_down_repairs(drawn, repairs);
  if (pools) PoolLoad::adapt(drawn, seed);
  Cluster cluster(drawn, seed, tracing);
  const Config& config = cluster.config;
  cluster.world.trace("ranks on nodes {}; {} lanes; lease {} ms, expel {} ms; window {}, quota {}",
                      fmt::join(config.node_of, " "), config.rules.lanes, kLease / 1ms, config.rules.expel / 1ms,
                      config.limits.stream_window, config.limits.shard_quota);
  const Duration length = random.between(3, aims_at_repairs ? 4 : 14) * kLease;
  Programs programs(cluster, random);
  std::optional<PoolLoad> pool_load;
  pools ? void(pool_load.emplace(cluster, seed, length)) : programs.write(length);
  if (aims_at_repairs) {
    run_with_faults_in_repairs(cluster, length);
    add_up(cluster, coverage);
    return cluster.world.violation();
  }
  std::optional<Nemesis> nemesis;
  const NodeId victim =
      config.may_expel_the_living && random.one_in(5) ? schedule_single_fault(cluster, length) : kNoNode;
  if (victim == kNoNode && config.may_expel_the_living && random.one_in(5)) {
    run_with_half_failure(cluster, length);
    add_up(cluster, coverage);
    return cluster.world.violation();
  }
  victim == kNoNode ? void(nemesis.emplace(cluster, length)) : schedule_slow_links(cluster, length);
  cluster.world.run_for(length);
  cluster.finish();
  if (victim != kNoNode) require_contained(cluster, victim);
  add_up(cluster, coverage);
  return cluster.world.violation();
}

std::string run_machines_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage) {
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  const std::uint32_t machines = random.one_of({2, 2, 3, 3, 4, 6});
  drawn.nodes_per_machine = random.between(1, std::min(4u, kMostRanks / machines));
  drawn.node_of.clear();
  for (std::uint32_t node = 0; node < machines * drawn.nodes_per_machine; ++node) drawn.node_of.push_back(node);
  drawn.may_expel_the_living = true;
  drawn.rules.expel = random.between(2, 8) * kLease;
  Cluster cluster(drawn, seed, tracing);
  cluster.world.trace("{} machines of {} nodes; expel {} ms", machines, drawn.nodes_per_machine,
                      drawn.rules.expel / 1ms);
  const Duration length = random.between(3, 14) * kLease;
  Programs programs(cluster, random);
  programs.write(length);
  schedule_slow_links(cluster, length);
  run_with_machine_fault(cluster, length);
  add_up(cluster, coverage);
  return cluster.world.violation();
}

std::string run_zones_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage) {
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  drawn.zones = random.one_of({"abab", "aabbb", "abca", "abcabc", "aaaabc", "aabbbcc", "abcdab", "abcabcabc"});
  drawn.nodes_per_machine = random.between(1, std::min<std::size_t>(2, kMostRanks / drawn.zones.size()));
  drawn.node_of.resize(drawn.zones.size() * drawn.nodes_per_machine);
  std::iota(drawn.node_of.begin(), drawn.node_of.end(), 0);
  drawn.rules.expel = random.between(2, 8) * kLease;
  drawn.may_expel_the_living = true;
  Cluster cluster(drawn, seed, tracing);
  cluster.world.trace("zones {}, {} nodes each; expel {} ms", drawn.zones, drawn.nodes_per_machine,
                      drawn.rules.expel / 1ms);
  const Duration length = random.between(12, 24) * kLease;
  Programs programs(cluster, random);
  programs.write(length);
  if (random.one_in(5)) {
    Nemesis nemesis(cluster, length);
    cluster.world.run_for(length);
    cluster.finish();
  } else {
    unsettle_zones(cluster);
    schedule_slow_links(cluster, length / 4);
    run_with_machine_fault(cluster, length / 4);
  }
  add_up(cluster, coverage);
  return cluster.world.violation();
}

std::string run_frozen_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage) {
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  const std::uint32_t machines = random.between(3, 6);
  if (random.one_in(4)) drawn.zones = std::string(random.one_of({"ababab", "abcabc"}), machines);
  drawn.node_of.resize(machines * drawn.nodes_per_machine);
  std::iota(drawn.node_of.begin(), drawn.node_of.end(), 0);
  drawn.doubts_clocks = drawn.may_expel_the_living = true;
  drawn.rules.expel = random.one_of({3, 5, 48, 48}) * kLease;
  if (random.one_in(4)) draw_tight_memory(drawn, random);
  Cluster cluster(drawn, seed, tracing);
  cluster.world.trace("{} machines of {} nodes; expel {} ms", machines, drawn.nodes_per_machine,
                      drawn.rules.expel / 1ms);
  schedule_slow_links(cluster, 8 * kLease);
  Freezes(cluster).run();
  add_up(cluster, coverage);
  return cluster.world.violation();
}

std::string run_returns_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage) {
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  drawn.ranks_return = true;
  drawn.closes_groups = random.one_in(4);
  if (random.one_in(16)) drawn.node_of = {0, 0, 0};
  Cluster cluster(drawn, seed, tracing);
  cluster.world.trace("ranks on nodes {}; expel {} ms", fmt::join(drawn.node_of, " "), drawn.rules.expel / 1ms);
  if (cluster.nodes() > 1 && random.one_in(3)) cluster.leave_vacant(NodeId{random.between(1, cluster.nodes() - 1)});
  const Duration length = random.between(8, 24) * kLease;
  Returns returns(cluster);
  Programs programs(cluster, random);
  programs.write(returns, length);
  returns.keep_filling(length);
  Nemesis nemesis(cluster, length);
  returns.on_newcomer = [&](Process& process) {
    if (cluster.world.now() < length) nemesis.watch(process);
  };
  if (random.one_in(2))  // Every node is replaced in turn.
    for (std::uint32_t node = 0; node < cluster.nodes(); ++node)
      cluster.world.after(length * (node + 2) / (cluster.nodes() + 2),
                          [&, node] { cluster.crash(NodeId{node}, true); });
  for (std::uint32_t deaths = random.below(6); deaths > 0; --deaths)
    cluster.world.after(random.up_to(length), [&] { cluster.kill(Rank{random.below(cluster.ranks())}); });
  cluster.world.run_for(length);
  cluster.finish();
  add_up(cluster, coverage);
  return cluster.world.violation();
}

std::string run_mixed_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage) {
  enum { anything, in_repairs, one_crash };
  Random random(~seed);
  Config drawn = draw_config(random, datagrams);
  const auto faults = random.one_of({anything, in_repairs, in_repairs, one_crash, one_crash});
  if (faults != anything) RepairFaults::slow_down_repairs(drawn, random);
  drawn.limits.third_copy_backlog = random.one_of<std::size_t>({32 * KiB, MiB, MiB});
  drawn.limits.keeps_leftovers = !random.one_in(4);
  (void)random.one_in(8);  // So that seeds keep their stories.
  MixedJob job(drawn, random);
  Cluster cluster(drawn, seed, tracing);
  cluster.world.trace("ranks on nodes {}; memory {}; chunks of {}", fmt::join(drawn.node_of, " "),
                      fmt::join(drawn.memory, " "), drawn.limits.image_bytes);
  const Duration length = random.between(6, 10) * kLease;
  job.write_programs(cluster, length);
  if (faults == in_repairs) {
    run_with_faults_in_repairs(cluster, length / 2);
  } else if (faults == one_crash) {
    OneCrash story(cluster, length);
    schedule_slow_links(cluster, length);
    cluster.world.run_for(length);
    cluster.finish();
    story.require_nothing_lost();
  } else {
    const Nemesis nemesis(cluster, length);
    cluster.world.run_for(length);
    cluster.finish();
  }
  add_up(cluster, coverage);
  return cluster.world.violation();
}

}  // namespace ferry::sim
