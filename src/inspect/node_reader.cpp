#include "inspect/node_reader.h"

#include "base/sys/programs.h"
#include "inspect/processes.h"
#include "inspect/words.h"
#include "memory/ops/collective_call.h"

namespace ferry::inspect {
namespace {

constexpr Duration kRecent = 2s;  // Older samples say nothing about what is hot.
constexpr Duration kLeastStall = 1s;
constexpr std::size_t kHotPerNode = 32;

void add(Latencies& sum, const Histogram& histogram) {
  for (std::uint32_t bucket = 0; bucket < Histogram::kBuckets; ++bucket)
    if (const std::uint64_t count = histogram.buckets[bucket].get()) sum.buckets[bucket] += count;
  sum.total_ns += histogram.total_ns.get();
}

class NodeReader {
 public:
  explicit NodeReader(const NodeMemory& memory) : memory_(memory), shape_(memory.shape()) {}

  NodeReport read_all(bool agent_is_stopped) && {
    read_agent(agent_is_stopped);
    read_damage();
    for (std::uint32_t rank = 0; rank < shape_.ranks; ++rank)
      if (memory_.entry(Rank{rank}).home == shape_.node) report_.ranks.push_back({rank});
    memory_.for_each_mirrored([this](ShardId shard) { read_shard(shard); });
    report_.ranks.resize(shape_.local_ranks);
    for (std::uint32_t local_rank = 0; local_rank < shape_.local_ranks; ++local_rank) read_local_rank(local_rank);
    report_.hot = hottest(report_.hot, kHotPerNode);
    return std::move(report_);
  }

 private:
  double age_of(Instant then) const { return std::max(now_ - then, Duration{}) / 1.0s; }

  // The repairs of one rank's shards are added up.
  void read_shard(ShardId shard) {
    const std::uint32_t rank = raw(owner_of(shard));
    const ShardEntry& entry = memory_.entry(shard);
    if (entry.primary == shape_.node || entry.mirror == shape_.node) report_.copies[shard] = entry.copy_bytes;
    for (const NodeId holder : {entry.primary.load(), entry.mirror.load()})
      if (report_.silent_nodes.contains(raw(holder))) report_.held_by_silent[raw(holder)].insert(rank);
    if (const std::uint64_t total = entry.repair.total_kib) {
      auto& [sent_bytes, total_bytes] = report_.repairs[rank];
      sent_bytes += entry.repair.sent_kib * KiB;
      total_bytes += total * KiB;
    }
  }

  void read_agent(bool is_stopped) {
    using enum NodeReport::Agent;
    const NodeHeader& header = memory_.header();
    report_.pid = header.agent_pid;
    report_.age = age_of(header.agent.started);
    report_.silent = age_of(header.agent.heartbeat);
    const bool is_late = report_.silent > std::max(header.agent.lease / 2, kLeastStall) / 1.0s;
    report_.agent = header.expelled ? expelled : is_stopped ? stopped : is_late ? stalled : running;
    report_.allowance_bytes = header.allowance.get();
    report_.spare_bytes = header.spare.get();
    report_.ailment = header.agent.ailment;
    report_.stuck_lane = header.agent.stuck_lane;
    for (std::uint32_t node = 0; node < shape_.nodes; ++node) {
      if (memory_.entry(NodeId{node}).blocked) report_.no_data_with.insert(node);
      if (memory_.entry(NodeId{node}).silent && report_.agent == running) report_.silent_nodes.insert(node);
    }
    Counts& counts = report_.counts;
    counts.agent_cpu_ns = cpu_ns_of(header.agent_pid);
    for (const Inbox& inbox : header.inboxes) {
      if (inbox.view_version == 0 && inbox.bytes_sent.get() == 0) continue;  // No thread has it.
      counts.requests_served += inbox.requests_served.get();
      counts.bytes_sent += inbox.bytes_sent.get();
      counts.merges += inbox.merges.get();
      counts.retries += inbox.retries.get();
      add(counts.mirror_delay, inbox.mirror_lag.delay);
      report_.mirror_backlog += inbox.mirror_lag.bytes.get();
    }
  }

  void read_damage() {
    for (std::uint32_t node = 0; node < shape_.nodes; ++node)
      if (const std::uint64_t count = memory_.entry(NodeId{node}).damaged) report_.damaged[node] = count;
    report_.damaged_log_records = memory_.header().damaged_log_records.get();
  }

  void read_local_rank(std::uint32_t index) {
    using enum RankReport::State;
    const LocalRank& local_rank = memory_.local_rank(index);
    const RankStats& book = memory_.rank_stats(index);
    RankReport& rank = report_.ranks[index];
    rank.pid = book.pid;
    rank.mirrored_bytes = local_rank.exposure[false].bytes;
    rank.unmirrored_bytes = local_rank.exposure[true].bytes;
    rank.has_used_mirrored = local_rank.exposure[false].ever;
    rank.has_used_unmirrored = local_rank.exposure[true].ever;
    const auto process = find_process(rank.pid);
    rank.state = local_rank.finalised ? finalised
                 : local_rank.exited  ? exited
                 : rank.pid == 0      ? starting
                 : !process           ? exited
                 : process->stopped   ? stopped
                                      : running;
    read_names(book, rank.state == running || rank.state == stopped);
    if (rank.state == stopped) find_held_stripes(index);
    report_.counts.cache_hits += local_rank.cache_hits;
    report_.counts.cache_misses += local_rank.cache_misses;
    report_.counts.parked_bytes += book.parked_bytes.get();
    report_.counts.replayed_bytes += book.replayed_bytes.get();
    for (const ThreadStats& thread_stats :
         std::span(book.threads).first(std::min(book.threads_used.load(), RankStats::kThreads))) {
      for (std::size_t kind = 0; kind < kCallKinds; ++kind) {
        Calls& calls = report_.counts.calls[kind];
        calls.count += thread_stats.calls[kind].count.get();
        calls.bytes += thread_stats.calls[kind].bytes.get();
        add(calls.latency, thread_stats.latency[kind]);
      }
      read_touches(thread_stats);
      if (rank.state == running || rank.state == stopped) read_wait(rank.rank, thread_stats.wait);
    }
  }

  void read_names(const RankStats& book, bool is_in_job) {
    names_.clear();
    for (const SegmentName& entry : std::span(book.names).first(std::min(book.names_used.load(), RankStats::kNames))) {
      const SegmentId segment = entry.segment;
      if (segment == SegmentId{}) continue;
      const std::string& name = names_[segment] = printable(entry.name.get());
      if (is_in_job) report_.arrays[name] += entry.bytes;
    }
  }

  std::string name_of(SegmentId segment) const { return names_.contains(segment) ? names_.at(segment) : ""; }

  // The ring covers the time since its oldest sample, or all of kRecent if that one is older still.
  void read_touches(const ThreadStats& thread_stats) {
    Instant oldest = now_ - 1ms;
    for (const Touch& touch : thread_stats.touches) oldest = std::min(oldest, touch.when.load());
    oldest = std::max(oldest, now_ - kRecent);
    for (const Touch& touch : thread_stats.touches)
      if (touch.when.load() >= oldest && raw(touch.kind.load()) < kCallKinds)
        report_.hot.push_back({slot_of(touch.segment), raw(touch.rank.load()), touch.offset, touch.kind,
                               touch.weight / age_of(oldest), 1, name_of(touch.segment)});
  }

  void read_wait(std::uint32_t rank, const Wait& wait) {
    using enum Waiter::For;
    const Instant since = wait.since;
    if (since == Instant{}) return;
    Waiter waiter{rank, wait.call.get(), age_of(since)};
    const ShardId shard = wait.shard;
    if (raw(owner_of(shard)) >= shape_.ranks) return;
    if (const std::uint32_t holder = wait.mutex_holder) {
      waiter.what = mutex;
      waiter.holders = {holder - 1};
    } else if (wait.cause == Wait::Cause::value) {
      waiter.what = value;
    } else if (wait.cause == Wait::Cause::stripes) {
      waiter.what = stripes;
      for (std::uint32_t local_rank = 0; local_rank < shape_.local_ranks; ++local_rank)
        if ((held_by(local_rank, shard) & wait.stripes) != 0) waiter.holders.insert(report_.ranks[local_rank].rank);
      if (waiter.holders == Ranks{rank}) return;  // It has got them since. A wait is erased only when its call ends.
    } else {
      const Op* op = memory_.checked_op(wait.op);
      if (op == nullptr || (op->is_done() && wait.cause != Wait::Cause::ticket)) return;
      waiter.what = purpose_of(op->action);
      if (waiter.what == collective) read_team(*op, waiter);
      waiter.array = name_of(op->action.segment);
    }
    if (waiter.what != collective) place(shard, waiter);
    if (wait.since.load() == since) report_.waiters.push_back(std::move(waiter));
  }

  void read_team(const Op& op, Waiter& waiter) const {
    const Bytes payload = memory_.checked_bytes(op.payload, op.action.bytes);
    if (payload.size() < sizeof(CollectiveCall)) return;
    const Bytes runs = payload.subspan(sizeof(CollectiveCall));
    const std::size_t count = load<CollectiveCall>(payload.data()).runs;
    for (std::size_t i = 0; i < std::min(count, runs.size() / sizeof(RankRun)); ++i) {
      const auto run = load<RankRun>(&runs[i * sizeof(RankRun)]);
      waiter.team.push_back({run.first, run.count});
    }
  }

  void place(ShardId shard, Waiter& waiter) const {
    const ShardEntry& entry = memory_.entry(shard);
    waiter.target = raw(owner_of(shard));
    waiter.primary = raw(is_unmirrored(shard) ? memory_.entry(owner_of(shard)).home : entry.primary.load());
    if (is_unmirrored(shard)) return;
    waiter.mirror = raw(entry.mirror.load());
    waiter.state = PlacementState{entry.state.load()};
  }

  // Only stripes with an announced range, since the agent passes the holder of any other.
  StripeSet held_by(std::uint32_t local_rank, ShardId shard) const {
    const Place place = memory_.gate_of(shard);
    const bool valid = place >= memory_.heap() && memory_.keep(place, sizeof(Gate));
    if (!valid || memory_.at<Gate>(place)->shard != shard) return 0;
    const Gate& gate = *memory_.at<Gate>(place);
    StripeSet announced = 0;
    for (int i = 0; i < 64; ++i) announced |= StripeSet{gate.stripes[i].announced.end != 0} << i;
    return gate.held_by(holder_in(local_rank)) & announced;
  }

  void find_held_stripes(std::uint32_t local_rank) {
    for (std::uint32_t target = 0; target < shape_.ranks; ++target) {
      std::uint32_t count = 0;
      for (const ShardKind kind : kShardKinds)
        count += std::popcount(held_by(local_rank, shard_of(Rank{target}, kind)));
      if (count > 0) report_.held_stripes.push_back({report_.ranks[local_rank].rank, target, count});
    }
  }

  const NodeMemory& memory_;
  const NodeShape shape_;
  const Instant now_ = Clock::now();
  NodeReport report_;
  std::map<SegmentId, std::string> names_;  // Of the rank in hand.
};

}  // namespace

// A request for a tally and the empty write of a flush have no segment either.
Waiter::For purpose_of(const Action& action) {
  if (action.verb != Verb::get) return Waiter::For::write;
  return action.segment == SegmentId{} && action.flags == 0 ? Waiter::For::collective : Waiter::For::read;
}

NodeReport read_node(const NodeMemory& memory, bool agent_is_stopped) {
  return NodeReader(memory).read_all(agent_is_stopped);
}

ViewReport read_view(const NodeMemory& memory) {
  const NodeHeader& header = memory.header();
  ViewReport view{header.agent.view_version.get(), header.failovers.get(), header.shape.nodes, header.shape.ranks};
  for (std::uint32_t node = 0; node < view.nodes; ++node) {
    const NodeState state{memory.entry(NodeId{node}).state.load()};
    if (state != NodeState::live) (state == NodeState::absent ? view.absent_nodes : view.failed_nodes).insert(node);
    if (state == NodeState::failed && !memory.entry(NodeId{node}).has_joined) view.vacant_nodes.insert(node);
    if (const std::uint32_t reasons = memory.entry(NodeId{node}).vacancies)
      view.vacating[node] = {reasons, memory.entry(NodeId{node}).roles};
    if (const NodeEntry& entry = memory.entry(NodeId{node}); entry.is_slow)
      view.slow[node] = {entry.wait_us, entry.usual_wait_us, entry.evictions, entry.roles};
  }
  view.evictions = header.evictions.get();
  if (header.lanes == 0) return view;  // Nothing has been placed yet.
  for (std::uint32_t rank = 0; rank < view.ranks; ++rank) {
    const RankEntry& entry = memory.entry(Rank{rank});
    const bool has_failed = entry.failed_at != 0 && !entry.is_admitted;
    if (has_failed) view.failed_ranks.insert(rank);
    if (has_failed && entry.last_failure == 0) view.vacant_ranks.insert(rank);
    if (memory.entry(shard_of(Rank{rank}, ShardKind::unmirrored)).lost && !view.vacant_ranks.contains(rank))
      view.ranks_of_lost_nodes.insert(rank);
  }
  // A rank is shown with the shard that is worst off. No later pool uses a ledger's shard that is lost.
  const auto trouble = [](const ShardReport& shard) {
    return std::tuple(shard.state, shard.mirror == kNobody, shard.primary != shard.home);
  };
  memory.for_each_mirrored([&](ShardId id) {
    const ShardEntry& entry = memory.entry(id);
    const ShardReport shard{raw(memory.entry(owner_of(id)).home), raw(entry.primary.load()), raw(entry.mirror.load()),
                            PlacementState{entry.state.load()}};
    const bool is_at_home = shard.state == PlacementState::serving && shard.primary == shard.home;
    if ((is_at_home && shard.mirror != kNobody) || (entry.lost && kind_of(id) == ShardKind::ledger)) return;
    ShardReport& shown = view.shards.try_emplace(raw(owner_of(id)), shard).first->second;
    if (trouble(shard) > trouble(shown)) shown = shard;
  });
  return view;
}

}  // namespace ferry::inspect
