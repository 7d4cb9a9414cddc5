// With no fault, more load costs time. Nothing that is still on its way is sent again, or thrown away.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Overload : public Scenario {
 protected:
  // The shard of r0 is mirrored on n1, and its lanes have nothing else to do with the other nodes.
  void start_five(LaneLimits limits = {}, std::size_t probe_bytes = 1 * KiB) {
    start({.node_of = {0, 1, 2, 2, 3, 3, 4, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
           .limits = limits,
           .trial_bytes = probe_bytes});
    // Or they would fill their links, to measure them.
    for (NodeId holder : {n0, n1}) job->agent(holder).memory.header().keeps_roles = true;
  }
  void issue_from_strangers(int times, Order order) {
    for (int i = 0; i < times; ++i)
      for (Process& process : job->processes)
        if (raw(process.rank) > 1) process.give(order);
  }
  std::uint64_t retries() {
    std::uint64_t count = 0;
    for (std::uint32_t node : {2, 3, 4}) count += job->agent(NodeId{node}).memory.header().inboxes[0].retries.get();
    return count;
  }
  // By that thread of these nodes, until every rank has done what it was told.
  std::uint64_t bytes_until_idle(std::uint32_t thread, std::vector<std::uint32_t> nodes) {
    const auto sent = [&] {
      std::uint64_t bytes = 0;
      for (std::uint32_t node : nodes)
        bytes += job->agent(NodeId{node}).memory.header().inboxes[thread].bytes_sent.get();
      return bytes;
    };
    const std::uint64_t before = sent();
    EXPECT_TRUE(job->run_until([&] { return std::ranges::all_of(job->processes, &Process::is_idle); }));
    return sent() - before;
  }
};
INSTANTIATE_TEST_SUITE_P(, Overload, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Overload, WritesToAFullLogAreSeldomSentTwice) {
  constexpr int kTimes = 60;
  start_five({.shard_quota = 2000});
  const Order write{.what = put, .segment = segment, .target = r0};
  job->process(r2).give(write);
  const std::uint64_t one = bytes_until_idle(0, {2});
  job->network.slow_down(n0, n1, kLease / 64);
  issue_from_strangers(kTimes, write);
  EXPECT_LT(bytes_until_idle(0, {2, 3, 4}), 6 * kTimes * one * 3 / 2);
  EXPECT_GT(retries(), 0u);
}

TEST_P(Overload, NoGetIsAnsweredTwiceWhileOthersAreRefused) {
  constexpr int kTimes = 60;
  start_five();
  const Inbox& holder = job->agent(n0).memory.header().inboxes[0];
  const std::uint64_t served = holder.requests_served.get();
  for (std::uint32_t node : {2, 3, 4}) job->network.slow_down(n0, NodeId{node}, kLease / 16);
  issue_from_strangers(kTimes, {.what = get, .segment = segment, .target = r0, .relayed = true});
  EXPECT_LT(bytes_until_idle(0, {2, 3, 4}), 6 * kTimes * sizeof(Message) * 3 / 2);
  EXPECT_EQ(holder.requests_served.get() - served, 6u * kTimes);
  EXPECT_GT(retries(), 0u);
}

// Writes wait behind each other for more than a lease, and the oldest is answered several times in each.
TEST_P(Overload, APathIsNotProbedAgainWhileItsQueueMoves) {
  constexpr std::size_t kProbe = 200 * KiB;
  start_five({.shard_quota = 1}, kProbe);
  job->network.slow_down(n0, n1, kLease / 4);
  issue_from_strangers(kOpsPerRank, {.what = fetch_add, .segment = segment, .target = r0});
  EXPECT_LT(bytes_until_idle(0, {2, 3, 4}), 4 * kProbe);  // One from each.
}

// Both shards of n0 are answered on one connection, which holds the later answer up as a full link would.
TEST_P(Overload, AnAnswerToAnOlderOpOnAnotherShardOfTheNodeIsProgress) {
  start({.node_of = {0, 0, 1, 2, 2}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  const std::atomic<std::uint32_t>& news = job->agent(n2).memory.entry(shard_of(r1)).queue_news;
  job->network.slow_down(n0, n2, 3 * kLease / 4);
  issue(r3, get, r0);
  pass(5 * kLease / 8);
  job->network.slow_down(n2, n0, kLease / 4);  // So that its answer cannot overtake the first.
  issue(r4, get, r1);
  EXPECT_TRUE(job->run_until([&] { return news > 0; }, kLease));
  EXPECT_FALSE(is_idle(r4));
}

// Otherwise an op that is stuck would never time out.
TEST_P(Overload, AnAnswerToALaterOpOnAnotherShardIsNone) {
  start({.node_of = {0, 0, 1, 2, 2}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  const Segment mirrored = std::exchange(segment, Segment{.id = SegmentId{kSegmentSlots + 2}, .unmirrored = true});
  all(alloc);
  job->store.cut_off(n0, 8 * kLease);
  job->pause(n1, 8 * kLease);
  job->network.slow_down(n0, n2, 3 * kLease / 4);
  job->process(r3).give({put, mirrored, r0});
  pass(kLease / 2);
  for (int i = 0; i < 4; ++i) complete(r4, get);
  EXPECT_FALSE(is_idle(r3));
  EXPECT_EQ(job->agent(n2).memory.entry(shard_of(r0)).queue_news, 0u);
}

// As in a job that is starved of cores. The delay grows by steps, so that nobody ever falls silent.
TEST_P(Overload, GetsAreAnsweredWhileEveryLeaseComesTooLate) {
  start_five();
  for (const int sixteenths : {2, 4, 6, 8}) {
    job->network.slow_down(n0, n1, kLease * sixteenths / 16);
    job->network.slow_down(n1, n0, kLease * sixteenths / 16);
    pass(kLease);
  }
  pass(kLease);
  complete(r2, put);
  for (const Rank reader : {r0, r2}) complete(reader, get);
  EXPECT_EQ(job->view().failovers(), 0u);
}

TEST_P(Overload, ACollectiveOnSlowLinksSendsItsValuesOnce) {
  constexpr std::size_t kValues = 256 * KiB;
  start({.node_of = {0, 1, 2, 3}, .staging_per_op = kValues + 4 * KiB});
  for (std::uint32_t node : {1, 2, 3}) {
    job->network.slow_down(n0, NodeId{node}, kLease / 4);
    job->network.slow_down(NodeId{node}, n0, kLease / 4);
  }
  job->give_all({.what = allreduce, .padding = kValues});
  EXPECT_LT(bytes_until_idle(NodeHeader::kConductor, {0, 1, 2, 3}), 7 * kValues);  // Three up, and three down.
}

}  // namespace
}  // namespace ferry::sim
