// Bugs that the core once had. journal/simulator.md tells how each was found.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Regression : public Scenario {
 protected:
  // The first agent of n0 dies before it can join, and its successor is there before the job starts.
  void start_with_n0_restarted() {
    build();
    job->agent(n0).conductor.log.halt();
    job->crash(n0, true);
    job->store.cut_off(n1, kLease / 2);
    job->store.cut_off(n2, kLease);
    pass(kLease / 4);
    job->restart(n0);
    all(alloc);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Regression, testing::Combine(kSeeds, testing::Bool()));

using WithDatagrams = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, WithDatagrams, testing::Combine(kSeeds, testing::Values(true)));

TEST_P(Regression, JobStartsWithItsOwnRulesAndWholeCopiesAfterAnEarlyRestart) {
  start_with_n0_restarted();
  EXPECT_EQ(job->view().rules().lease, kLease);
}

TEST_P(Regression, LeaseOfARestartedAgentIsWaitedOutThoughItsPredecessorIsGone) {
  start_with_n0_restarted();
  await_return();
  pass(kLease);
  job->kill_agent(n0, {});
  pass(kLease / 2);
  EXPECT_EQ(placement(r0).state, PlacementState::orphaned);
}

TEST_P(Regression, ARankDoesNotReadItsOwnWriteBeforeTheMirrorHasIt) {
  start();
  job->isolate(n0, kLong);
  issue(r0, accumulate);
  issue(r0, get);
  pass(kLease / 16);
  job->crash(n0, true);
  await_move();
  complete(r4, get);
}

TEST_P(Regression, OutcomeOfANodeThatLeftTheTreeIsIgnored) {
  start({.node_of = {0, 1, 2}});
  issue(r1, allreduce);
  issue(r2, allreduce);
  pass(kLease / 16);
  job->cut(n0, n1, kLong);
  job->network.cut(n0, n2);
  job->network.cut(n2, n0);
  pass(kLease / 4);  // Now n2 has repeated itself, and n0 will answer that late.
  issue(r0, allreduce);
  pass(kLease / 16);  // n0 has decided, and can tell nobody.
  EXPECT_FALSE(is_idle(r0));
  job->cut(n1, n2, kLong);
  job->kill(r0);
  await([&] { return job->view().failed_at(r0) != 0; });
  pass(kLease / 4);  // So has n1, afresh.
  EXPECT_FALSE(is_idle(r1));
  job->network.mend(n0, n2);
  job->network.mend(n2, n0);
  pass(kLease / 4);
}

// A closed series is forgotten, so the next has the same numbers. A reset keeps what was on its way only by chance.
TEST_P(Regression, LateArrivalOfAClosedSeriesIsNotTakenForOneOfTheNext) {
  start({.node_of = {0, 1, 2}, .closes_groups = true});
  const Order meet{.what = allreduce, .team = set_of(r0) | set_of(r2)};
  for (int i = 0; i < 8; ++i) {
    job->network.slow_down(n2, n0, kLease / 2);
    job->give_all(meet);
    pass(kLease / 16);
    job->network.slow_down(n2, n0, {});
    job->network.reset(n2, n0, true);
    await([&] { return is_idle(r0) && is_idle(r2); });
    pass(kLease);  // What was left of the old connection arrives.
    job->process(r0).give(meet);
    pass(kLease / 4);
    job->process(r2).give(meet);
    await([&] { return is_idle(r0) && is_idle(r2); });
    pass(kLease / 4);
  }
}

// The queries of n1 arrive once the others have closed the series without it, and are in a round of the whole job.
TEST_P(Regression, LateQueryOfAClosedSeriesDoesNotUseUpTheNewsOfAFailure) {
  start({.node_of = {0, 1, 2, 2}, .closes_groups = true});
  const Order meet{.what = allreduce, .team = set_of(r0) | set_of(r1) | set_of(r2)};
  for (Rank rank : {r0, r1}) job->process(rank).give(meet);
  pass(kLease / 4);
  job->network.slow_down(n1, n0, kLease / 2);
  pass(kLease / 4);
  job->process(r2).give(meet);
  await([&] { return is_idle(r0) && is_idle(r2); });
  job->kill(r1);
  for (Rank rank : {r0, r2}) issue(rank, allreduce);
  pass(kLease);
  job->network.slow_down(n1, n0, {});
  pass(kLease);
  complete(r3, allreduce);
  for (Rank rank : {r0, r2}) job->process(rank).give(meet);
}

// Only r1 enters the group's second round, which ends once the others are in a round of the whole job.
TEST_P(Regression, RoundThatOnlyAFailedRankEnteredDoesNotUseUpTheNewsOfItsFailure) {
  start({.node_of = {0, 1, 2, 2}});
  const Order meet{.what = allreduce, .team = set_of(r0) | set_of(r1) | set_of(r2)};
  job->give_all(meet);
  pass(kLease);
  job->process(r1).give(meet);
  job->process(r0).give({.what = allreduce, .team = set_of(r0) | set_of(r2)});
  pass(kLease);
  job->kill(r1);
  pass(kLease);
  job->process(r2).give({.what = allreduce, .team = set_of(r0) | set_of(r2)});
  for (Rank rank : {r0, r2}) issue(rank, allreduce);
  pass(kLease);
  complete(r3, allreduce);
  for (Rank rank : {r0, r2}) job->process(rank).give(meet);
}

TEST_P(Regression, RankThatDiesWithALockOnAnUnusedGateHoldsUpNoRepair) {
  start({.node_of = {0, 1, 2}});
  issue(r0, accumulate);
  run_to(r0, Point::found_gate);
  job->isolate(n0, 4 * kLease);
  await_move();
  pass(kLease);
  run_to(r0, Point::locked);
  job->kill(r0);
  await_return();
  job->crash(n2, true);  // Makes n0 the primary of its other copy too.
}

TEST_P(Regression, RestartedMirrorGrantsNoLeaseToALaneThatMissedTheTakeover) {
  start();
  job->agent(n0).thread(0).pause_until(kForever);
  job->isolate(n0, 4 * kLease);
  await_move();
  complete(r4, accumulate);
  job->crash(n1, true);
  job->restart(n1);
  pass(6 * kLease);
  issue(r1, get);
  pass(kLease);
}

TEST_P(Regression, TwoNodesThatLoseTouchForGoodLoseNoMirroredMemory) {
  start({.node_of = {0, 0, 1, 1}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  job->isolate(n0, kLong);
  await([&] { return job->view().failures() > 0; });
  for (Rank rank : {r0, r1, r2, r3}) EXPECT_NE(placement(rank).state, PlacementState::lost);
}

TEST_P(Regression, TwoNodesThatLoseTouchAgainDuringTheirRepairsLoseNoMirroredMemory) {
  start({.node_of = {0, 0, 1, 1}, .rules = {.lanes = 2, .lease = kLease, .expel = 6 * kLease}});
  job->network.cut(n0, n1);
  await([&] { return placement(r0).mirror == kNoNode && placement(r0).state == PlacementState::serving; });
  pass(kLease / 2);
  const NodeId alone = placement(r0).primary, other{1 - raw(alone)};
  job->agent(alone).thread(0).pause_until(kForever);  // So only the other lane's shards get their second copy back.
  job->network.mend(n0, n1);
  await([&] { return placement(r1).mirror != kNoNode && placement(r1).state == PlacementState::serving; });
  ASSERT_EQ(placement(r0).successor(), kNoNode);
  job->cut(n0, n1, kLong);
  job->store.cut_off(alone, 2 * kLease);  // The other is the first to notice.
  pass(job->config.rules.expel + 4 * kLease);
  EXPECT_TRUE(job->view().is_live(alone));
  pass(job->config.rules.expel);
  EXPECT_TRUE(job->view().is_live(other));  // The lane that is stuck makes `alone` the sick one.
  for (Rank rank : {r0, r1, r2, r3}) EXPECT_NE(placement(rank).state, PlacementState::lost);
}

TEST_P(Regression, NodeThatMissedTheEndOfARepairDoesNotGoOnAloneAfterTheOtherHas) {
  start({.node_of = {0, 0, 1}, .rules = {.lanes = 2, .lease = kLease, .expel = 6 * kLease}});
  Actor &log0 = job->agent(n0).conductor.log, &log1 = job->agent(n1).conductor.log, &lane = job->agent(n1).thread(1);
  job->pause(n1, 2 * kLease);
  await([&] { return placement(r1).successor() == kNoNode; });
  lane.pause_until(kForever);
  await_primary(r2, [&](NodeId node) { return node == n1 && placement(r0).successor() == n1; });
  pass(kLease / 4);
  job->cut(n1, n0, kLong);
  pass(kLease * 6 / 10);
  log0.pause_until(kForever);  // So what n0 proposes for r1 lands after that repair has ended, and n1 has taken r0.
  lane.resume();
  const auto on_change = job->store.on_change;
  job->store.on_change = [&](const Event& event, const View& before) {
    on_change(event, before);
    if (placement(r0).primary == n1) log1.pause_until(kForever);
  };
  await_move();
  job->store.on_change = on_change;
  pass(kLease / 2);
  log0.resume();
  pass(kLease / 4);
  log1.resume();
  await([&] { return job->view().failures() > 0; });
  for (Rank rank : {r0, r1, r2}) EXPECT_NE(placement(rank).state, PlacementState::lost);
}

// Each is the other's successor until a repair ends, and neither hears the other.
TEST_P(Regression, HoldersThatLoseTouchDoNotTakeAShardBackAndForthWhileItsRepairLasts) {
  start({.node_of = {0, 1, 2}});
  Actor& new_mirror = job->agent(n2).thread(0);
  new_mirror.pause_until(kForever);
  job->cut(n0, n1, kLong);
  pass(6 * kLease);
  EXPECT_EQ(placement(r0).epoch, 2);
  new_mirror.resume();
  complete(r2, accumulate);
}

TEST_P(Regression, PreviousHolderTakesAShardBackFromAPrimaryThatTheNewMirrorCannotHearEither) {
  start({.node_of = {0, 1, 2, 3, 4}});
  for (NodeId node : {n0, n1}) job->agent(node).thread(0).pause_until(kForever);  // Neither sends a copy.
  job->cut(n0, n1, kLong);
  await([&] { return placement(r0).epoch > 1; });
  const Placement contested = placement(r0);
  job->pause(contested.primary, kLong);
  job->agent(contested.previous).thread(0).resume();
  pass(3 * kLease);
  EXPECT_EQ(placement(r0).primary, contested.previous);
  EXPECT_EQ(placement(r0).state, PlacementState::serving);
}

TEST_P(Regression, ConfirmationFromTheFutureExtendsNoMembership) {
  start();
  ConductorThread& conductor = job->agent(n0).conductor;
  conductor.log.confirmed = conductor.now() + kLong;
  conductor.ring();
  pass(kLease / 4);
  EXPECT_LT(job->agent(n0).memory.header().in_job_until.load(), conductor.now() + kLease);
}

TEST_P(Regression, ShardIsNotSentHomeToANodeThatCannotReachTheLog) {
  start();
  job->isolate(n0, 3 * kLease);
  job->store.cut_off(n0, kLong);
  await_move();
  pass(5 * kLease);
  complete(r2, accumulate);
}

// Otherwise the root's ranks could act on an outcome that dies with their node, while the survivors decide another.
TEST_P(Regression, NobodyLeavesACollectiveWhoseOutcomeIsOnOneNodeOnly) {
  start();
  for (NodeId child : {n1, n2}) job->network.cut(n0, child);
  job->give_all({allreduce, segment});
  pass(kLease / 2);
  EXPECT_FALSE(is_idle(r0));
  job->network.mend(n0, n2);
  await([&] { return is_idle(r0); });
  job->crash(n0, true);
  await([&] { return is_idle(r2); });
  EXPECT_EQ(job->process(r2).outcomes.begin()->second.back().warning, FERRY_OK);
}

TEST_P(Regression, ExpelledNodeSharesNoFetchFromBeforeAnUnsealing) {
  start({.node_of = {0, 1, 2, 2}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  all(seal);
  job->network.cut(n0, n2);
  issue(r2, get);
  pass(kLease / 16);
  job->isolate(n2, 8 * kLease);
  job->store.cut_off(n2, kLong);
  job->agent(n2).conductor.pause_until(kForever);
  for (Rank rank : {r0, r1}) issue(rank, unseal);
  complete(r1, accumulate);
  issue(r3, get);
  pass(kLease / 16);
  job->network.heal();
  pass(kLease);
}

TEST_P(Regression, MirrorThatHasNotHeardOfItsOwnTakeoverReceivesNoReusedBuffer) {
  start({.node_of = {0, 1}});
  Actor& its_log = job->agent(n1).conductor.log;
  job->network.cut(n0, n1);
  issue(r1, accumulate);  // It reaches n0, whose entry for the mirror waits in the kernel.
  job->agent(n0).conductor.pause_until(kForever);
  const auto on_change = job->store.on_change;
  job->store.on_change = [&](const Event& event, const View& before) {
    on_change(event, before);
    if (placement(r0).primary == n1) its_log.pause_until(kForever);
  };
  await_move();
  job->store.on_change = on_change;
  job->agent(n0).conductor.resume();
  pass(kLease / 4);
  issue(r1, put);
  pass(kLease / 16);
  job->network.mend(n0, n1);
  pass(kLease / 16);
  its_log.resume();
}

TEST_P(Regression, ExpelledNodeAppliesNoReusedBufferToItsUnmirroredMemory) {
  segment.unmirrored = true;
  start({.node_of = {0, 1, 2}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  for (Actor* thread : job->agent(n0).threads()) thread->pause_until(kForever);
  complete(r1, accumulate);  // It gives up, while the kernel still has the write.
  complete(r1, accumulate, r2);
  complete(r1, accumulate, r2);
  job->agent(n0).thread(0).resume();
  pass(kLease / 16);
  complete(r0, get);
}

TEST_P(Regression, NodeThatIsStillSharingItsOnlyCopiesIsNotExpelledEarly) {
  start({.node_of = {0, 1}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  job->pause(n0, 2 * kLease);
  await_move();
  const auto on_change = job->store.on_change;
  job->store.on_change = [&](const Event& event, const View& before) {
    on_change(event, before);
    if (placement(r0).mirror == n0 && placement(r1).mirror == n0) job->pause(n1, 5 * kLease);
  };
  await([&] { return placement(r0).mirror == n0 && placement(r1).mirror == n0; });
  job->store.on_change = on_change;
  pass(6 * kLease);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(WithDatagrams, NodeWhoseConnectionsBackOffKeepsItsShardsAndLeases) {
  start();
  for (NodeId other : {n1, n2}) job->network.back_off(n0, other, 6 * kLease);
  for (int step = 0; step < 48; ++step) {
    pass(kLease / 8);
    EXPECT_GT(job->agent(n0).memory.entry(n1).lease.load(), job->agent(n0).conductor.now());
  }
  EXPECT_EQ(job->view().failovers(), 0u);
}

TEST_P(Regression, RepeatedPingsHardlyPutOffATakeoverInAOneWayCut) {
  start();
  pass(kLease * seed() / 40);
  for (NodeId other : {n1, n2}) {
    job->cut(other, n0, kLong);
    job->network.back_off(n0, other, kLong);  // Nothing that it sends is acknowledged.
  }
  pass(kLease * 3 / 2);
  EXPECT_NE(placement(r0).primary, n0);
}

TEST_P(Regression, NodeThatOnlyDatagramsReachIsExpelled) {
  start({.node_of = {0, 1, 2}, .rules = {.lease = kLease, .expel = 3 * kLease}});
  for (NodeId other : {n1, n2}) job->network.back_off(n0, other, kLong);
  await([&] { return !job->view().is_live(n0); });
}

}  // namespace
}  // namespace ferry::sim
