// Nodes that answer pings and move no data, and healthy ones that only look like them.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using enum Cluster::Half;

constexpr NodeId n3{3};
constexpr Duration kShardsMoveWithin = 13 * kLease, kNothingMovesBefore = 8 * kLease;  // As docs/model.md says.

// Rank r is on node r, and mirrored on the next. Nodes 0 and 3 are not partners.
class Half : public Scenario {
 protected:
  void start_ring(std::uint32_t lanes = 1) {
    Config config{.node_of = {0, 1, 2, 3, 4, 5}};
    config.rules.lanes = lanes;
    config.rules.mirror_width = 1;
    start(config);
  }
  bool has_failed(Rank rank) { return job->view().failed_at(rank) != 0; }
  void expect_only_n0_is_expelled() {
    EXPECT_TRUE(
        job->run_until([&] { return job->view().failures() > 0; }, kShardsMoveWithin + job->config.rules.expel));
    job->give_all({allreduce});
    job->require_no_hang();
    EXPECT_TRUE(has_failed(r0));
    EXPECT_EQ(job->view().failures(), 1);
  }
  void expect_n0_loses_its_shard() {
    pass(kNothingMovesBefore - kLease / 2);
    EXPECT_EQ(job->view().failovers(), 0);
    EXPECT_TRUE(job->run_until([&] { return placement(r0).primary != n0; }, kShardsMoveWithin - kNothingMovesBefore));
    for (Rank rank : {r1, r2, r3, r4}) EXPECT_EQ(raw(placement(rank).primary), raw(rank));
  }
  void let_bytes_trickle() {
    for (NodeId node{0}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1})
      job->agent(node).lanes[0].trickle = 64 * KiB;
  }
  // As on a full link: connections to n1 time out before a whole probe has passed, though those of one lane move.
  void tell_of_full_link(std::uint32_t lanes) {
    start_ring(lanes);
    let_bytes_trickle();
    job->half_fail(n1, loses_large, Cluster::kForGood, {});
    issue(r4, get, r1);
    pass(kShardsMoveWithin);
    EXPECT_EQ(job->view().failovers(), 0);
    EXPECT_TRUE(job->run_until([&] { return is_idle(r4); }, 4 * kShardsMoveWithin));  // But not for ever.
  }
  // Only one stranger has anything to do with n0.
  void tell(Cluster::Half how, Cluster::Reach reach, Order::What what) {
    start_ring(2);
    job->half_fail(n0, how, Cluster::kForGood, reach);
    issue(r3, what);
    expect_n0_loses_its_shard();
    await([&] { return is_idle(r3); });
    EXPECT_EQ(job->view().failures(), 0);
    expect_only_n0_is_expelled();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Half, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Half, LargeMessagesVanishBothWays) { tell(loses_large, {}, get); }
TEST_P(Half, LargeRepliesVanish) { tell(loses_large, {.in = false}, get); }
TEST_P(Half, OnlyOnConnectionsThatOthersDial) { tell(loses_large, {.spares_own_dials = true}, get); }
TEST_P(Half, BytesThatKeepComingCountAfterAReset) { tell_of_full_link(1); }
TEST_P(Half, BytesOfOneLaneCountForAnother) { tell_of_full_link(2); }
TEST_P(Half, LargeRepliesAreDamaged) { tell(damages_large, {.in = false}, get); }

// A reply that packs small meets no fault, and blames nobody. The first that is large on the wire does.
TEST_P(Half, PackedRepliesPassAndHideNoLaterLoss) {
  Config config{.node_of = {0, 1, 2, 3, 4, 5}, .limits = {.pack_images_from = 64}, .exact_sums = true};
  config.rules.mirror_width = 1;
  start(config);
  job->half_fail(n0, loses_large, Cluster::kForGood, {.in = false, .peer = n3});
  complete(r3, get);
  pass(2 * kShardsMoveWithin);
  EXPECT_EQ(job->view().failovers() + job->view().failures(), 0);

  for (int term = 0; term < 10; ++term) complete(r3, accumulate);  // Each makes the numbers four bits wider.
  issue(r3, get);
  job->give_all({allreduce});
  job->require_no_hang();
  EXPECT_NE(has_failed(r0), has_failed(r3));
}

// Its answer would begin the stall again, and the timeout of every call that waits behind it.
TEST_P(Half, NoSmallRequestSlipsPastTheProbeWhenResetsComeTogether) {
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {.out = false});
  issue(r0, get, r3);
  await([&] { return job->agent(n3).memory.entry(n0).on_trial != 0; });
  pass(kLease + seed() * kLease / 40);  // To any moment in a round.
  for (int reset = 0; reset < 2; ++reset) job->network.reset(n3, n0, true), pass(kLease / 32);
  issue(r3, fetch_add);
  pass(kLease);
  EXPECT_FALSE(is_idle(r3));
}

// A link can be so full that it carries nothing for a while, and no whole probe for much longer.
TEST_P(Half, BytesThatKeepComingOpenABlockedPath) {
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {.peer = n3});
  issue(r3, get);
  const auto is_blocked = [&] { return job->agent(n3).memory.entry(n0).blocked.load(); };
  EXPECT_TRUE(job->run_until(is_blocked, kShardsMoveWithin));
  let_bytes_trickle();
  await([&] { return !is_blocked(); });
}

// On a slow link, a message takes over a lease to arrive and fail its checksum.
TEST_P(Half, BytesThatArriveDamagedCountForNothing) {
  start_ring();
  let_bytes_trickle();
  job->half_fail(n0, loses_large, Cluster::kForGood, {.peer = n3});
  issue(r3, get);
  NodeEntry& entry = job->agent(n3).memory.entry(n0);
  for (int lease = 0; lease < 11; ++lease) pass(kLease), entry.damaged += lease % 2;
  pass(kLease);
  EXPECT_TRUE(entry.blocked);
}

TEST_P(Half, TheSickNodeBlamesNobodyForItsOwnRequests) {
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {.out = false});
  issue(r0, get, r1);
  expect_n0_loses_its_shard();
  expect_only_n0_is_expelled();
}

// The sick node lags in the log, so each of its pings asks for a rumour, behind which the other's pings would stick.
TEST_P(Half, RumoursOfAMoveDoNotHideIt) {
  Config config{.node_of = {0, 1, 2, 3, 4, 5}, .exact_sums = false};  // Packed ones are too small to meet the fault.
  config.rules.mirror_width = 1;
  start(config);
  job->half_fail(n0, loses_large, Cluster::kForGood, {.out = false});
  job->store.cut_off(n0, kLong);
  job->agent(n1).memory.entry(n3).order = OperatorOrder::drain;
  pass(kLease / 2);
  for (Rank rank : {r1, Rank{5}}) issue(rank, accumulate), issue(rank, fence);
  EXPECT_TRUE(job->run_until([&] { return placement(r0).primary != n0; }, kShardsMoveWithin));
  for (Rank rank : {r1, r2}) EXPECT_EQ(raw(placement(rank).primary), raw(rank));
}

TEST_P(Half, UnmirroredMemory) {
  segment.unmirrored = true;
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {});
  issue(r3, get);
  expect_only_n0_is_expelled();
}

TEST_P(Half, AnIdleLaneIsStuck) {
  start_ring(2);
  job->half_fail(n0, stuck_lane, Cluster::kForGood, {});
  expect_n0_loses_its_shard();
  expect_only_n0_is_expelled();
}

TEST_P(Half, OfTwoNodesTheOneWithTheStuckLaneGoes) {
  start({.node_of = {0, 1}});
  job->half_fail(n0, stuck_lane, Cluster::kForGood, {});
  issue(r1, get);
  expect_only_n0_is_expelled();
}

// Their link is strained until some time after that node has fallen silent.
TEST_P(Half, StrainDoesNotExcuseAStuckLane) {
  start({.node_of = {0, 1}});
  job->half_fail(n0, stuck_lane, Cluster::kForGood, {});
  job->network.slow_down(n1, n0, kLease / 4);
  pass(kShardsMoveWithin + 4 * kLease);
  job->network.slow_down(n1, n0, {});
  expect_only_n0_is_expelled();
}

TEST_P(Half, ItsShardsMoveALeaseAfterItHasFoundTheLaneStuck) {
  start_ring(2);
  job->half_fail(n0, stuck_lane, Cluster::kForGood, {});
  const auto& ailment = job->agent(n0).memory.header().agent.ailment;
  ASSERT_TRUE(job->run_until([&] { return ailment == Ailment::stuck_lane; }, kShardsMoveWithin));
  EXPECT_TRUE(job->run_until([&] { return placement(r0).primary != n0; }, kLease * 5 / 4));
}

TEST_P(Half, ALoneNodeWithAStuckLaneKeepsItsMemory) {
  start({.node_of = {0}});
  job->half_fail(n0, stuck_lane, Cluster::kForGood, {});
  EXPECT_FALSE(job->run_until([&] { return !job->agent(n0).is_running(); }));
  EXPECT_EQ(job->agent(n0).memory.header().agent.ailment, Ailment::stuck_lane);
}

TEST_P(Half, NoDescriptors) {
  start_ring();
  job->half_fail(n0, no_descriptors, Cluster::kForGood, {});
  job->network.reset(n3, n0, true);
  issue(r3, get);
  expect_n0_loses_its_shard();
  expect_only_n0_is_expelled();
}

TEST_P(Half, BetweenTwoStrangersOneOfThemGoes) {
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {.peer = n3});
  issue(r3, get);
  job->give_all({allreduce});
  job->require_no_hang();
  EXPECT_NE(has_failed(r0), has_failed(r3));
  EXPECT_EQ(job->view().failures(), 1);
}

TEST_P(Half, OneOfTwoStrangersGoesThoughTheirMachinesWereStrainedForAWhile) {
  Config config{.node_of = {0, 1, 2, 3}, .nodes_per_machine = 2};
  config.rules.mirror_width = 1;
  start(config);
  job->half_fail(n0, loses_large, Cluster::kForGood, {.peer = n3});
  issue(r3, get);
  const auto delay_machines_by = [&](Duration delay) {
    for (const NodeId from : {n0, n1})
      for (const NodeId to : {n2, n3}) job->network.slow_down(from, to, delay);
  };
  pass(kNothingMovesBefore + kLease);
  delay_machines_by(kLease / 4);
  pass(4 * kLease);
  delay_machines_by({});
  EXPECT_TRUE(job->run_until([&] { return job->view().failures() > 0; }, 100 * kLease + 2 * job->config.rules.expel))
      << "both are still in the job";
}

TEST_P(Half, ShardsStayAwayUntilDataMovesAgain) {
  start_ring();
  job->half_fail(n0, loses_large, 28 * kLease, {});
  issue(r3, get);
  pass(16 * kLease);
  const std::uint64_t version = job->view().version();
  EXPECT_NE(placement(r0).primary, n0);
  pass(12 * kLease);
  EXPECT_EQ(job->view().version(), version);
  await_return();
  EXPECT_EQ(job->view().failures(), 0);
}

// Its paths open one by one, and the last has been silent for nearly long enough.
TEST_P(Half, ANodeThatRecoversLateBlamesNobody) {
  start({.node_of = {0, 1, 2, 3}, .rules = {.lease = kLease, .expel = 4 * kLease}});
  for (NodeId peer : {n1, n2}) job->half_fail(n0, loses_large, 9 * kLease + seed() * kLease / 8, {.peer = peer});
  job->half_fail(n0, loses_large, 12 * kLease + kLease / 2, {.peer = n3});
  job->store.cut_off(n3, kLong);
  issue(r3, get);
  pass(16 * kLease);
  for (Rank rank : {r1, r2, r3}) EXPECT_FALSE(has_failed(rank));
}

TEST_P(Half, WaitingForAStripeIsNoFaultOfTheNode) {
  segment.unmirrored = true;
  start_ring();
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  issue(r3, get);
  pass(60 * kLease);
  EXPECT_EQ(job->view().failovers() + job->view().failures(), 0);
}

TEST_P(Half, AnIdleJobHoldsNoTrials) {
  start_ring();
  job->half_fail(n0, loses_large, Cluster::kForGood, {});
  pass(60 * kLease);
  EXPECT_EQ(job->view().failovers(), 0);
}

}  // namespace
}  // namespace ferry::sim
