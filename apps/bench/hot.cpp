// Everyone accumulates into one mirrored 64 KiB block of exact sums, with a fence after every 16; or draws from one
// word.
#include <thread>

#include "bench/arena.h"

namespace bench {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;

std::int64_t hammer(Arena& arena, int target, Duration duration) {
  std::int64_t done = 0;
  for (const auto end = Clock::now() + duration; Clock::now() < end;) {
    arena.accumulate({target, 0});
    if (++done % 16 == 0) patient::fence();
  }
  patient::fence();
  return done;
}

}  // namespace

void hot(Run& run) {
  Arena arena(run, {1, 1, kBlockBytes, FERRY_SUMS_EXACT});
  hammer(arena, 0, run.duration / 10);
  barrier();

  const ferry_counters before = patient::node_counters();
  std::int64_t mine = 0, total = 0;
  const Duration elapsed = time_of([&] { total = reduced(mine = hammer(arena, 0, run.duration), FERRY_SUM); });
  const ferry_counters after = patient::node_counters();
  const std::int64_t merges = patient::leads_node() ? after.merges - before.merges : 0;
  const std::int64_t sent = after.bytes_sent - before.bytes_sent;
  run.add("accumulates_per_s", total / apps::in_seconds(elapsed), "all ranks into one 64 KiB block");
  run.add("slowest_to_mean_ratio", 1.0 * reduced(mine, FERRY_MIN) * ferry_size() / total,
          "the slowest rank's rate against the mean");
  run.add("merged_ratio", 1.0 * reduced(merges, FERRY_SUM) / total, "share that merged before it travelled");
  run.add("busiest_node_sent_kib", reduced(sent, FERRY_MAX) / 1024.0 / total,
          "sent by the busiest node, for each accumulate of the job");
  arena.audit();
}

// Everyone draws from one mirrored counter, as fast as it can and then at the pace of Halcyon on 4,096 ranks.
void hot_counter(Run& run) {
  constexpr double kPace = 42'000;
  const ferry_address counter = {patient::alloc(8), 0, 0};
  std::int64_t drawn = 0;
  const auto draw = [&](const std::string& name, Duration gap) {
    barrier();
    const std::uint64_t cpu_before = patient::node_counters().agent_cpu_ns;
    std::int64_t claims = 0;
    const Duration elapsed = time_of([&] {
      const auto start = Clock::now();
      for (; Clock::now() < start + run.duration / 2; ++claims) {
        std::this_thread::sleep_until(start + gap * claims + gap * ferry_rank() / ferry_size());
        patient::fetch_add(counter, 1);
      }
      drawn += claims = reduced(claims, FERRY_SUM);
    });
    run.add(name + "_claims_per_s", claims / apps::in_seconds(elapsed), "fetch-adds of all ranks on one word");
    run.add(name + "_cpu_per_claim_us", (patient::node_counters().agent_cpu_ns - cpu_before) / 1e3 / claims,
            "of the agent that serves it");
  };
  draw("flat_out", {});
  draw("paced", apps::from_seconds(ferry_size() / kPace));
  run.wrong += patient::fetch_add(counter, 0) != drawn;
}

// The last rank leaves the crowd and reads from the other ranks of node 0, while the hot block is on that node and
// while it is on node 1. The two alternate, so that a change in the machine's load meets both.
void hot_neighbours(Run& run) {
  constexpr int kRounds = 3;
  const int per_node = ranks_per_node(3, 2);
  Arena crowd(run, {per_node + 1, 1, kBlockBytes, FERRY_SUMS_EXACT});
  Arena neighbours(run, {per_node, 1, 4 << 10, FERRY_SUMS_SERIAL});

  const auto round = [&](int hot_rank, Histogram& waits) {
    barrier();
    if (ferry_rank() < ferry_size() - 1) {
      hammer(crowd, hot_rank, run.duration / kRounds);
      return;
    }
    const auto end = Clock::now() + run.duration / kRounds;
    int i = 0;
    do {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
      waits.record(time_of([&] { neighbours.get({1 + i++ % (per_node - 1), 0}); }));
    } while (Clock::now() < end);
  };
  Histogram warming_up, beside, away;
  round(per_node, warming_up);
  for (int i = 0; i < kRounds; ++i) {
    round(0, beside);
    round(per_node, away);
  }

  allreduce(beside.counts(), FERRY_SUM);
  allreduce(away.counts(), FERRY_SUM);
  run.add("get_beside_p99_us", beside.percentile_us(99), "4 KiB gets from the other ranks of the hot block's node");
  run.add("get_away_p99_us", away.percentile_us(99), "the same gets, with the hot block on another node");
  run.add("get_beside_to_away_ratio", beside.percentile_us(99) / away.percentile_us(99),
          "the first against the second");
  crowd.audit();
}

}  // namespace bench
