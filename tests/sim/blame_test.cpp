// Half-failures that could be missed, or laid at the wrong node's door.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using enum Cluster::Half;

class Blame : public Scenario {
 protected:
  // Rank r is on node r, and mirrored on the next. The usual probe is too small to meet the fault.
  void start_ring_with_small_probes() {
    Config config{.node_of = {0, 1, 2, 3, 4, 5}, .trial_bytes = Network::kLargePayload / 2};
    config.rules.mirror_width = 1;
    start(config);
  }
  void expect_only_failure_of(Rank rank) {
    job->require_no_hang();
    EXPECT_NE(job->view().failed_at(rank), 0);
    EXPECT_EQ(job->view().failures(), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Blame, testing::Combine(kSeeds, testing::Bool()));

// Its path to n1 recovers before it was ever blocked, and that to n2 a little later. Only n0 can expel.
TEST_P(Blame, ANodeThatWasInDoubtJustNowBlamesNobody) {
  start({.node_of = {0, 1, 2}, .rules = {.lease = kLease, .expel = 4 * kLease}});
  job->half_fail(n0, loses_large, 15 * kLease, {.peer = n2});
  issue(r2, get);
  pass(7 * kLease);
  job->store.cut_off(n2, 11 * kLease);
  job->half_fail(n0, loses_large, 6 * kLease, {.peer = n1});
  issue(r1, get);
  pass(12 * kLease);
  EXPECT_EQ(job->view().failed_at(r2), 0);
}

TEST_P(Blame, OfTwoNodesTheOneThatWentOnAloneStays) {
  start({.node_of = {0, 1}, .rules = {.lease = kLease, .expel = 2 * kLease}});
  job->half_fail(n0, loses_large, Cluster::kForGood, {});
  issue(r1, get);
  EXPECT_TRUE(job->run_until([&] { return job->view().failures() > 0; }));
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The job is full. Node 1 takes the shard of r0, node 2 declines to mirror it, and n0 still has its old copy.
TEST_P(Blame, ADeposedNodeDoesNotTakeItsShardBackAfterADecline) {
  start({.node_of = {0, 1, 2}, .memory = std::vector<std::uint64_t>(3, 2 * kPageBytes)});
  job->store.cut_off(n0, 3 * kLease / 2);
  job->cut(n0, n1, 6 * kLease);
  job->cut(n1, n0, 6 * kLease);
  job->store.on_change = [this, inner = job->store.on_change](const Event& event, const View& before) {
    if (event.kind == EventKind::decline && event.rank == r0) job->store.cut_off(n1, 2 * kLease);
    inner(event, before);
  };
  pass(5 * kLease);
  EXPECT_EQ(placement(r0).primary, n1);
}

// Node 1 has decided to expel n0, and before that is in the log, n0 goes on without a mirror.
TEST(Expulsion, IsVoidIfItsSubjectHasComeToHoldOnlyCopies) {
  const std::uint32_t node_of[] = {0, 1};
  View view(node_of);
  for (NodeId node : {n0, n1}) view.apply({.kind = EventKind::join, .author = node, .incarnation = Incarnation{1}});
  ASSERT_TRUE(view.apply({.kind = EventKind::remirror, .author = n0, .incarnation = Incarnation{1}, .epoch = 1}));
  Event expel{.kind = EventKind::expel,
              .author = n1,
              .incarnation = Incarnation{1},
              .subject = n0,
              .subject_incarnation = Incarnation{1},
              .status = kSparesOnlyCopies};
  EXPECT_FALSE(view.apply(expel));
  expel.status = 0;
  EXPECT_TRUE(view.apply(expel));
}

// Its mirror crashes just as it is cut off, so n0 has the only copy of its shard. Its links heal one by one.
TEST_P(Blame, ANodeWithOnlyCopiesOutlastsACutOfLessThanTwiceTheLimit) {
  const Duration expel = 8 * kLease;
  start({.node_of = {0, 1, 2, 3, 4}, .rules = {.mirror_width = 1, .lease = kLease, .expel = expel}});
  for (std::uint32_t other = 1; other < job->nodes(); ++other) {
    job->cut(n0, NodeId{other}, expel + other * kLease);
    job->cut(NodeId{other}, n0, expel + other * kLease);
  }
  job->crash(n1, true);
  pass(3 * expel);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
  for (Rank rank : {r2, r3, r4}) EXPECT_EQ(job->view().failed_at(rank), 0);
}

TEST_P(Blame, OnlyTheLargestCollectiveMessagesAreDamaged) {
  start_ring_with_small_probes();
  job->half_fail(n2, damages_large, Cluster::kForGood, {});
  job->give_all({.what = allreduce, .padding = 512});
  expect_only_failure_of(r2);
}

// As the sizes of an allocation among a dozen ranks are.
TEST_P(Blame, CollectiveMessagesOfModestSizeAreDamaged) {
  start_ring_with_small_probes();
  job->half_fail(n2, damages_large, Cluster::kForGood, {});
  job->give_all({.what = allreduce, .padding = 64});
  expect_only_failure_of(r2);
}

TEST_P(Blame, OnlyTheLargestRepliesAreDamaged) {
  start_ring_with_small_probes();
  job->half_fail(n0, damages_large, Cluster::kForGood, {});
  issue(r3, get);
  EXPECT_TRUE(job->run_until([&] { return job->view().failures() > 0; }));
  expect_only_failure_of(r0);
}

// It answers pings and echoes probes, and hears of the failure only from other nodes.
TEST_P(Blame, ANodeThatAloneCannotReachTheStoreIsExpelledInTheEnd) {
  start({.node_of = {0, 0, 1, 2, 3}});
  job->store.cut_off(n2, Cluster::kForGood);
  job->kill(r1);
  job->give_all({allreduce});
  pass(2 * job->config.rules.expel);
  EXPECT_EQ(job->view().failovers(), 0);
  job->require_no_hang();
  job->run_until([&] { return job->view().failures() == 2; }, 2 * job->config.rules.expel);
  EXPECT_NE(job->view().failed_at(r3), 0);
  EXPECT_EQ(job->view().failures(), 2);
}

TEST_P(Blame, AStoreThatMostNodesCannotReachIsMerelyDown) {
  start();
  for (NodeId node : {n1, n2}) job->store.cut_off(node, Cluster::kForGood);
  pass(6 * job->config.rules.expel);
  complete(r2, get);
  complete(r0, get, r2);
  EXPECT_EQ(job->view().failovers() + job->view().failures(), 0);
}

}  // namespace
}  // namespace ferry::sim
