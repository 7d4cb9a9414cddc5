// The ways in which a design like ferry's is known to go wrong.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using Trap = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Trap, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Trap, RankOnADeposedPrimaryDoesNotReadStaleMemory) {
  start();
  complete(r1, get);
  ASSERT_EQ(job->process(r1).direct_reads, 1);
  job->isolate(n0, kLong);
  job->store.cut_off(n0, kLong);
  await_move();
  complete(r2, accumulate);
  issue(r1, get);
  pass(kLease);
  EXPECT_FALSE(is_idle(r1));
}

TEST_P(Trap, RankPausedInsideAWriteDoesNotScribbleOnTheRepairedCopy) {
  start();
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  job->isolate(n0, 3 * kLease);
  await_move();
  complete(r2, accumulate);
  await_return();
  complete(r1, accumulate);
  job->process(r0).resume();
  complete(r0, get);
}

TEST_P(Trap, RankPausedInsideAnAccessKeepsItsBytesThroughARepair) {
  start();
  complete(r0, Order::access);
  issue(r0, Order::access);
  run_to(r0, Point::holding);
  job->isolate(n0, 3 * kLease);
  await_move();
  await_return();
  job->process(r0).resume();
  complete(r0, get);
}

TEST_P(Trap, RankKilledHalfwayThroughAnAccumulateLeavesNoDamage) {
  start();
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  job->kill(r0);
  complete(r1, accumulate);
  complete(r2, get);
  EXPECT_EQ(placement(r0).epoch, 1) << "the lane completes the write, so no repair is needed";
}

TEST_P(Trap, RankKilledInAWriteAccessLeavesNoStoreInEitherCopy) {
  start();
  issue(r0, Order::access);
  run_to(r0, Point::stored);
  const auto note_on = [&](NodeId node) {
    const Replica* copy = job->agent(node).lanes[0].lane->copy_of(shard_of(r0));
    return load<Words>(copy->find(segment.id, segment.bytes()))[kFirstNote];
  };
  job->kill(r0);
  complete(r1, accumulate);
  complete(r2, get);
  for (const NodeId node : {n0, n1}) EXPECT_EQ(note_on(node), 0u);
}

TEST_P(Trap, FetchAddHandsOutNothingThatAFailoverTakesBack) {
  start();
  job->cut(n0, n1, kLong);
  issue(r1, fetch_add);
  issue(r4, fetch_add);
  pass(kLease / 2);
  EXPECT_FALSE(is_idle(r1));
  EXPECT_FALSE(is_idle(r4));
  issue(r2, fetch_add);
  job->crash(n0, true);
}

TEST_P(Trap, LockedShardFillsItsQuotaAndFreezesNoNeighbour) {
  start({.node_of = {0, 0, 1, 1, 2}, .limits = {.shard_quota = 1000, .holder_patience = kLong}});
  issue(r0, accumulate);
  run_to(r0, Point::locked);
  for (std::uint32_t i = 0; i < kOpsPerRank; ++i) issue(r2, put);
  pass(kLease / 2);
  complete(r3, accumulate, r1);
  complete(r3, get, r1);
  EXPECT_FALSE(is_idle(r2));
  EXPECT_GT(job->agent(n1).memory.header().inboxes[0].retries.get(), 0);
}

TEST_P(Trap, NodesThatMirrorEachOtherWithFullBuffersMakeProgress) {
  start({.node_of = {0, 1}, .limits = {.shard_quota = 1}});
  for (int i = 0; i < 12; ++i)
    for (Rank rank : {r0, r1}) issue(rank, accumulate, r0), issue(rank, put, r1);
  job->run_until([&] { return is_idle(r0) && is_idle(r1); });
  EXPECT_TRUE(is_idle(r0) && is_idle(r1));
  EXPECT_EQ(job->view().failovers(), 0);
}

TEST_P(Trap, LanesThatAreBusyForLongCostNoLease) {
  start();
  for (NodeId node : {n0, n1, n2}) job->agent(node).thread(0).pause_until(kForever);
  issue(r2, accumulate);
  pass(5 * kLease);
  complete(r1, get);
  EXPECT_EQ(job->view().failovers(), 0);
}

TEST_P(Trap, LateMessageOfAnEarlierConnectionMissesTheSegmentThatReusedItsSlot) {
  start();
  job->network.slow_down(n2, n0, kLease / 2);
  for (int i = 0; i < 4; ++i) issue(r4, put);
  pass(kLease / 16);
  job->network.slow_down(n2, n0, {});
  job->network.reset(n2, n0, true);
  all(Order::free);
  segment.id = SegmentId{raw(segment.id) + kSegmentSlots};
  all(alloc);
  complete(r4, stray);
  pass(kLease);
}

TEST_P(Trap, LateMessagesOfAnEarlierEpochChangeNothing) {
  start();
  job->cut(n0, n1, 3 * kLease);
  job->cut(n0, n2, 3 * kLease);
  job->store.cut_off(n0, 4 * kLease);
  issue(r1, put);
  issue(r4, swap);
  await_move();
  complete(r2, swap);
  await_return();
}

TEST_P(Trap, PrimaryThatHasNotHeardOfAFailureLetsNoLateWriteAppear) {
  start({.node_of = {0, 1, 2}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  job->kill(r0);  // Now no collective waits for n0.
  all(allreduce);
  job->store.cut_off(n0, kLong);
  job->network.cut(n2, n0);
  issue(r2, accumulate);
  pass(kLease / 16);
  job->pause(n2, kLong);
  complete(r1, allreduce);
  issue(r1, get);
  pass(kLease / 4);
  job->network.mend(n2, n0);
  pass(kLease / 4);
  issue(r1, get);
  pass(kLease / 4);
}

TEST_P(Trap, WriteThatWasParkedWhenItsNodeFailedNeverAppears) {
  start();
  issue(r0, accumulate);
  run_to(r0, Point::locked);
  issue(r4, accumulate);
  pass(kLease / 16);
  job->crash(n2, true);
  job->give_all({.what = allreduce, .team = set_of(r1) | set_of(r4)});
  complete(r1, get);
  job->process(r0).resume();
  pass(kLease / 4);
  complete(r1, get);
}

TEST_P(Trap, SealedGetShowsNoWriteOfAFailedNodeThatIsNotDurable) {
  start({.node_of = {0, 0, 1, 2, 3}});
  job->kill(r2);  // Now no collective waits for n1.
  all(allreduce);
  job->agent(n1).thread(0).pause_until(kForever);
  issue(r3, accumulate);
  pass(kLease / 16);
  job->crash(n2, true);
  all(seal);
  issue(r1, get);
  pass(kLease / 16);
  job->crash(n0, true);
}

TEST_P(Trap, ExpelledNodeTakesNoLentReplyAfterAnUnsealing) {
  start({.node_of = {0, 1, 2, 2}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  all(seal);
  job->network.cut(n0, n2);
  issue(r2, get);
  pass(kLease / 16);
  job->network.cut(n2, n0);
  job->store.cut_off(n2, kLong);
  job->agent(n2).conductor.pause_until(kForever);
  for (Rank rank : {r0, r1}) issue(rank, unseal);
  await([&] { return is_idle(r0) && is_idle(r1); });
  job->network.cut(n0, n1);
  issue(r0, accumulate);  // It changes the lent bytes, and never reaches the mirror.
  pass(kLease / 16);
  job->network.mend(n0, n2);
  pass(kLease / 16);
  job->crash(n0, true);
}

TEST_P(Trap, MirrorGrantsNoLeaseWhileItsTakeoverIsOnItsWayToTheLog) {
  start();
  job->isolate(n0, kLease * 3 / 2);
  job->store.cut_off(n0, kLong);
  pass(kLease * 6 / 10);
  job->agent(n1).conductor.log.pause_until(job->world.now() + 2 * kLease);
  await_move();
  complete(r2, accumulate);
  issue(r1, get);
  pass(kLease / 4);
}

}  // namespace
}  // namespace ferry::sim
