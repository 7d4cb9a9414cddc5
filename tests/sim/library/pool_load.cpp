#include "sim/library/pool_load.h"

#include "base/debug/check.h"

namespace ferry::sim {
namespace {

constexpr std::uint64_t kFirstSeedWithOverflows = 1'000'000;
constexpr std::uint64_t kFirstSeedWithVisitors = 2'000'000;  // As in memory/ops/tally_plan.h.
constexpr std::uint64_t kFirstSeedRunningAhead = 3'000'000;

// One job in five has a large pool. Most of those have few ranks, so that some tasks are left when a long one ends.
bool has_large_pool(std::uint64_t seed) { return Random(seed + 1).one_in(5); }
bool has_few_ranks(std::uint64_t seed) { return Random(seed + 1).one_in(8); }

}  // namespace

// Hidden segments take hundreds of KiB, where the other loads have one page.
void PoolLoad::adapt(Config& config, std::uint64_t seed) {
  Random random(seed + 2);
  if (random.one_in(12)) config.node_of.assign(random.between(2, 4), 0);  // No lane sees the writes of such a job.
  config.library_ops = random.one_of({16, 1024});
  config.limits.image_bytes = random.one_of<std::size_t>({16 * KiB, 64 * KiB});
  for (std::uint64_t& bytes : config.memory) bytes *= 32;
  if (!has_large_pool(seed)) return;
  config.library_ops = 1024;
  config.limits.stream_window = config.limits.shard_quota = MiB;
  if (!has_few_ranks(seed)) return;
  if (config.node_of.back() > 0)
    config.node_of.erase(std::ranges::unique(config.node_of).begin(), config.node_of.end());
  config.node_of.resize(std::min<std::size_t>(config.node_of.size(), 4));
}

PoolLoad::PoolLoad(Cluster& cluster, std::uint64_t seed, Duration length) : cluster_(cluster) {
  Random random(seed + 3);
  const int pools = has_large_pool(seed) ? 1 : random.between(1, 3);
  for (int pool = 0; pool < pools; ++pool) {
    PoolScript script(random, cluster.processes.size(), length / pools, has_large_pool(seed));
    if (seed >= kFirstSeedWithOverflows && !random.one_in(4)) script.add_overflow(random, length / pools);
    if (seed >= kFirstSeedRunningAhead) script.depth = random.one_of({1, 3, 64});
    const std::vector<std::uint32_t> never(script.tasks.size());
    pools_.push_back({.script = script, .begun = never, .given_back = never});
  }
  const std::vector<std::string> settings{
      random.one_of({"FERRY_TIMEOUT=10ms", "FERRY_TIMEOUT=100ms", "FERRY_TIMEOUT=10s"}),
      "FERRY_GIVE_UP=5min",
      random.one_of({"FERRY_PHASE_NODES=2", "FERRY_PHASE_NODES=100"}),
      random.one_of({"FERRY_MERGE=on", "FERRY_MERGE=on", "FERRY_MERGE=off"}),
      random.one_of({"FERRY_PACK=auto", "FERRY_PACK=on"}),
      seed >= kFirstSeedWithVisitors ? fmt::format("FERRY_TALLIES={}", random.between(1, 6)) : "FERRY_TALLIES=1536",
      "FERRY_SPIN=0",
      "FERRY_LEASE=40ms",
      "FERRY_LOG=error",
      "FERRY_PHASE_EXACT=on"};
  for (Process& process : cluster.processes)
    ranks_.emplace_back(cluster.agent(cluster.view().layout().home(process.rank)), process, settings, [this, &process] {
      bool is_owed_warning = false;
      for (PoolRecord& pool : pools_)
        if (!PoolUser(cluster_, process, ranks_[raw(process.rank)], pool, is_owed_warning).run()) return;
    });
  cluster.on_audit = [this](RankSet survivors) { audit(survivors); };
}

// The dead run once more, and no lane must be there to see that.
PoolLoad::~PoolLoad() {
  cluster_.close_lanes();
  for (Threads& rank : ranks_) rank.expel();
  FERRY_CHECK(Variables::are_large_arrays_untouched());
}

// Each rank has checked the sums by itself. What is left is that all were told the same.
void PoolLoad::audit(RankSet survivors) const {
  for (const PoolRecord& pool : pools_) {
    std::set<ferry_status> statuses;
    std::set<bool> warned;
    std::set<std::int64_t> claimed;
    int ranks = 0;
    for (const auto& [rank, ending] : pool.endings) {
      if (!(survivors & set_of(rank))) continue;
      ++ranks;
      statuses.insert(ending.status);
      warned.insert(ending.is_inexact);
      if (ending.claimed) claimed.insert(*ending.claimed);
    }
    const bool agree = statuses.size() <= 1 && claimed.size() <= 1 && (ranks == 0 || ranks == std::popcount(survivors));
    cluster_.world.require(agree && warned.size() <= 1, "the survivors disagree about the end of a pool");
  }
}

}  // namespace ferry::sim
