// Who may expel whom, and who must never go.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

constexpr NodeId n3{3}, n4{4};
constexpr Duration kExpel = 8 * kLease;

// Rank r is on node r, and mirrored on the next.
class Expelling : public Scenario {
 protected:
  void start_ring(std::uint32_t nodes, Duration expel = kExpel) {
    Config config{.node_of = {}, .rules = {.mirror_width = 1, .lease = kLease, .expel = expel}};
    for (std::uint32_t node = 0; node < nodes; ++node) config.node_of.push_back(node);
    start(config);
  }
  void sever(NodeId one, NodeId other, Duration duration = Cluster::kForGood) {
    job->cut(one, other, duration);
    job->cut(other, one, duration);
  }
  void warn(NodeId node) {
    job->agent(node).conductor.propose({.kind = EventKind::vacate, .subject = node, .status = raw(Vacancy::leaving)});
    await([&] { return job->view().is_leaving(node) && job->view().roles_of(node) == 0; });
  }
  bool has_failed(Rank rank) { return job->view().failed_at(rank) != 0; }
  bool is_lost(Rank rank) { return placement(rank).state == PlacementState::lost; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Expelling, testing::Combine(kSeeds, testing::Bool()));

// The two are slow to reach the store, so that n1 would be first.
TEST_P(Expelling, ANodeThatMissesBothHoldersGoesItself) {
  start_ring(5);
  for (const NodeId holder : {n3, n4}) sever(n1, holder), job->store.cut_off(holder, kExpel + 3 * kLease);
  pass(4 * kExpel);
  EXPECT_FALSE(is_lost(r3));
  EXPECT_TRUE(has_failed(r1));
  EXPECT_EQ(job->view().failures(), 1);
}

TEST_P(Expelling, AWarnedNodeEmptiesItselfIntoADrainedOneIfNoOtherWillDo) {
  start_ring(3);
  job->drain(n0, true);
  await([&] { return job->view().roles_of(n0) == 0; });
  warn(n1);
}

TEST_P(Expelling, TwoWarnedNodesLeaveEveryShardWithTheDrainedOneThatStays) {
  start_ring(3);
  job->drain(n0, true);
  await([&] { return job->view().roles_of(n0) == 0; });
  for (const NodeId node : {n1, n2})
    job->agent(node).conductor.propose({.kind = EventKind::vacate, .subject = node, .status = raw(Vacancy::leaving)});
  for (const Rank rank : {r0, r1, r2}) await([&] { return placement(rank).primary == n0; });
}

TEST(Expulsion, IsVoidIfItsSubjectHasTheCopyOfAnOrphanedShard) {
  const std::uint32_t node_of[] = {0, 1, 2};
  View view(node_of);
  for (NodeId node : {n0, n1, n2}) view.apply({.kind = EventKind::join, .author = node, .incarnation = Incarnation{1}});
  const auto expel = [&](NodeId node) {
    return view.apply({.kind = EventKind::expel,
                       .author = n2,
                       .incarnation = Incarnation{1},
                       .subject = node,
                       .subject_incarnation = Incarnation{1}});
  };
  ASSERT_EQ(view.buddy(r0), n1);
  EXPECT_TRUE(expel(n0));
  EXPECT_FALSE(expel(n1));
}

TEST(ProofThatANodeHasGone, OutlastsItsNextAgentsJoiningButNotItsFailure) {
  const std::uint32_t node_of[] = {0, 1, 2};
  for (const bool comes_late : {false, true}) {
    View view(node_of);
    const auto join = [&](NodeId node, std::uint32_t agent) {
      view.apply({.kind = EventKind::join, .author = node, .incarnation = Incarnation{agent}, .epoch = agent - 1});
    };
    const auto report = [&](EventKind kind, std::uint32_t agent) {
      return view.apply({.kind = kind, .subject = n0, .subject_incarnation = Incarnation{agent}});
    };
    for (NodeId node : {n0, n1, n2}) join(node, 1);
    EXPECT_FALSE(report(EventKind::node_gone, 0));
    EXPECT_TRUE(report(EventKind::agent_exited, 1));
    if (comes_late) join(n0, 2);
    EXPECT_FALSE(report(EventKind::node_gone, 9));
    EXPECT_FALSE(view.node(n0).gone);
    EXPECT_TRUE(report(EventKind::node_gone, 1));
    if (!comes_late) join(n0, 2);
    EXPECT_TRUE(view.node(n0).gone);
    EXPECT_TRUE(view.is_live(n0, Incarnation{2}));
    EXPECT_TRUE(report(EventKind::agent_exited, 2));
    EXPECT_FALSE(report(EventKind::node_gone, 1));
    EXPECT_FALSE(view.node(n0).gone);
  }
}

// Each half has both copies of some shard, so either would lose data by expelling the other.
TEST_P(Expelling, TwoHalvesThatReachTheStoreWaitForEachOther) {
  start_ring(4);
  for (const NodeId one : {n0, n1})
    for (const NodeId other : {n2, n3}) sever(one, other, 14 * kExpel);
  pass(16 * kExpel);
  EXPECT_EQ(job->view().failures(), 0);
}

TEST_P(Expelling, BothHoldersOutlastALongPause) {
  start_ring(6);
  for (const NodeId holder : {n0, n1}) job->pause(holder, 8 * kExpel);
  pass(9 * kExpel);
  EXPECT_FALSE(is_lost(r0));
}

// Some watch only one of the two, and have had the other under watch for less than a lease when the time is up.
TEST_P(Expelling, TheSurvivingHolderIsSparedThoughTheTimeToExpelIsShort) {
  start_ring(8, 2 * kLease);
  job->crash(n3, false);
  job->pause(n4, 10 * kLease);
  pass(16 * kLease);
  EXPECT_TRUE(job->view().is_live(n4));
  EXPECT_FALSE(is_lost(r3));
}

TEST_P(Expelling, ALastHolderThatIsOnlyPausedIsNeverTakenForDead) {
  start_ring(6);
  job->crash(n0, false);
  job->pause(n1, 14 * kExpel);
  pass(15 * kExpel);
  EXPECT_FALSE(is_lost(r0));
}

// Three of its answer times are longer than FERRY_EXPEL.
TEST_P(Expelling, ABlackoutExpelsNobodyThoughTheStoreIsSlow) {
  start_ring(2, 4 * kLease);
  job->store.delay_answers(2 * kLease);
  pass(12 * kLease);
  sever(n0, n1, 16 * kLease);
  for (const NodeId node : {n0, n1}) job->store.cut_off(node, 16 * kLease);
  pass(40 * kLease);
  EXPECT_EQ(job->view().failures(), 0);
}

TEST_P(Expelling, BothHoldersOutlastAnyCut) {
  start_ring(6);
  for (const NodeId holder : {n0, n1}) job->isolate(holder, 14 * kExpel), job->store.cut_off(holder, 14 * kExpel);
  pass(15 * kExpel);
  EXPECT_EQ(job->view().failures(), 0);
}

TEST_P(Expelling, BothHoldersOutlastTheirStuckLanes) {
  start_ring(5);
  for (const NodeId holder : {n0, n1}) job->half_fail(holder, Cluster::Half::stuck_lane, 14 * kExpel, {});
  pass(16 * kExpel);
  EXPECT_FALSE(is_lost(r0));
}

TEST_P(Expelling, AStuckHolderStaysWhileTheOtherIsDeadAndUnreported) {
  start_ring(5);
  job->half_fail(n1, Cluster::Half::stuck_lane, 8 * kExpel, {});
  pass(6 * kLease);  // It is about to fall silent, and takes nothing over.
  job->crash(n0, false);
  pass(12 * kExpel);
  EXPECT_FALSE(is_lost(r0));
  EXPECT_FALSE(has_failed(r1));
}

TEST_P(Expelling, TheOperatorsWordIsVoidForANodeThatAnswers) {
  start_ring(6);
  job->crash(n0, false);
  job->give_up(n1);
  pass(2 * kLease);
  job->pause(n1, 2 * kLease);
  pass(3 * kExpel);
  EXPECT_FALSE(has_failed(r1));
  EXPECT_FALSE(is_lost(r0));
}

TEST_P(Expelling, BothHoldersGoOnTheOperatorsWordOrWhenReplaced) {
  start_ring(6);
  job->has_operator = false;
  for (const NodeId holder : {n0, n1}) job->crash(holder, false);
  pass(11 * kExpel);
  job->give_up(n0);
  job->restart(n1);
  pass(kLease);
  EXPECT_TRUE(is_lost(r0));
  EXPECT_EQ(job->view().failures(), 2);
}

TEST_P(Expelling, TheSurvivorOfTwoWaitsForTheStore) {
  start_ring(2);
  job->store.cut_off(n0, 5 * kExpel);
  job->crash(n1, false);
  pass(7 * kExpel);
  EXPECT_FALSE(has_failed(r0));
  EXPECT_TRUE(has_failed(r1));
}

TEST_P(Expelling, AnEmptyAgentGivesWayToANodeWithRanks) {
  start_ring(3);
  job->crash(n2, true);
  await([&] { return has_failed(r2); });
  sever(n1, n2);
  for (int look = 0; look < 12 * kExpel / kLease; ++look) job->restart(n2), pass(kLease);
  EXPECT_FALSE(has_failed(r1));
  EXPECT_GT(job->view().node(n2).joins, 2);
}

TEST_P(Expelling, AWarnedNodeWhoseRanksStillRunOutlastsAPause) {
  start_ring(4);
  warn(n3);
  job->pause(n3, kExpel / 2);
  pass(kExpel);
  EXPECT_FALSE(has_failed(r3));
}

TEST_P(Expelling, AWarnedNodeWhoseRanksStillRunOutlastsItsWatchersCut) {
  start_ring(4);
  warn(n3);
  job->isolate(n0, kExpel / 2);
  pass(kExpel);
  EXPECT_FALSE(has_failed(r3));
}

TEST_P(Expelling, NobodyWaitsForAWarnedNodeWithoutRanks) {
  start_ring(4);
  warn(n3);
  job->kill(r3);
  await([&] { return job->view().node(n3).done; });
  job->crash(n3, false);
  pass(2 * kLease);
  EXPECT_FALSE(job->view().is_live(n3));
}

// A large collective message holds up the pings behind it, so that path never counts as blocked. The fault ends, and
// the other paths of n1 open again just before that connection is dialled anew.
TEST(Healed, ANodeWhosePingsWereHeldUpBlamesNobody) {
  for (const std::uint32_t nodes : {3, 6})
    for (int quarters = 12; quarters <= 20; ++quarters)
      for (int seed = 1; seed <= 3; ++seed) {
        Config config{.node_of = {}, .rules = {.lease = kLease, .expel = 2 * kLease}};
        for (std::uint32_t node = 0; node < nodes; ++node) config.node_of.push_back(node);
        Cluster job(config, seed);
        job.world.run_for(2 * kLease);
        job.half_fail(n1, Cluster::Half::loses_large, quarters * kLease / 4, {.in = false});
        job.give_all({.what = allreduce, .padding = 512});
        job.world.run_for(18 * kLease);
        for (std::uint32_t rank = 0; rank < nodes; ++rank)
          EXPECT_TRUE(rank == 1 || job.view().failed_at(Rank{rank}) == 0)
              << "node " << rank << " of " << nodes << " was expelled; " << quarters << "/4 leases, seed " << seed;
      }
}

}  // namespace
}  // namespace ferry::sim
