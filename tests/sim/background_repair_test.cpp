// Repairs, for which a shard waits, and moves, during which it serves.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
constexpr NodeId n3{3};

// The shard of r0 begins on n0 with its mirror on n1. A repair takes a round trip for every word.
class Background : public Scenario {
 protected:
  void start_slowly() {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 8},
           .latency = 1ms});
  }
  void await_copying() {
    await([&] { return placement(r0).is_being_repaired() && placement(r0).mirror != kNoNode; });
    pass(kLease / 8);
  }
  // It goes on taking requests, but reaches nobody.
  void mute(NodeId node, Duration duration) {
    for (NodeId other{0}; raw(other) < job->nodes(); other = NodeId{raw(other) + 1})
      if (other != node) job->cut(node, other, duration);
  }
  void issue_while_copying(Rank rank, Order::What what) {
    issue(rank, what);
    pass(kLease / 8);
    EXPECT_TRUE(placement(r0).is_being_repaired());
    EXPECT_FALSE(is_idle(rank));
  }
  bool holds_nothing(NodeId node) {
    return std::ranges::none_of(job->processes, [&](const Process& process) {
      return placement(process.rank).primary == node || placement(process.rank).mirror == node;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Background, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Background, ARepairThatAdvancesIsNewsForThoseWhoWait) {
  start_slowly();
  job->crash(n0, true);
  await_copying();
  issue_while_copying(r4, put);
  const std::atomic<std::uint32_t>& news = job->agent(NodeId{4}).memory.entry(shard_of(r0)).repair_news;
  await([&, before = news.load()] { return news >= before + 2; });
  job->pause(placement(r0).primary, 4 * kLease);
  pass(kLease / 4);
  const std::uint32_t last = news;
  pass(2 * kLease);
  EXPECT_EQ(news, last);
}

TEST_P(Background, ThoseWhoWaitAskOnlyAsOftenAsTheirTimeoutNeeds) {
  start_slowly();
  Agent& origin = job->agent(NodeId{4});
  origin.memory.header().least_timeout = 4 * kLease;
  job->crash(n0, true);
  await_copying();
  job->agent(placement(r0).primary).lanes[0].pause_until(job->world.now() + 6 * kLease);
  issue(r4, put);
  pass(kLease);
  const std::uint64_t& questions = origin.lanes[0].sent[kKindOf<wire::AskRepair>];
  EXPECT_EQ(questions, 0U);
  for (int step = 0; step < 4 * 32; ++step, pass(kLease / 32))
    origin.memory.entry(shard_of(r0)).wants_repair_news = true;
  EXPECT_GT(questions, 8U);
  EXPECT_LE(questions, 12U);
}

TEST_P(Background, NothingIsConfirmedUntilThereAreTwoWholeCopies) {
  start_slowly();
  job->crash(n0, true);
  complete(r4, put);
  EXPECT_EQ(placement(r0).state, PlacementState::serving);
}

// Until it is expelled, a node that has lost power looks like one that is paused.
TEST_P(Background, AWriteAlsoWaitsAfterACrashThatNobodyReports) {
  start_slowly();
  job->crash(seed() % 2 == 0 ? n0 : n1, false);
  complete(r4, put);
  job->crash(placement(r0).primary, true);
  complete(r4, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Background, APauseAndThenACrashOfTheOtherHolderLoseNothing) {
  start_slowly();
  complete(r4, accumulate);
  job->pause(seed() % 2 == 0 ? n0 : n1, 4 * kLease);
  await_copying();
  issue_while_copying(r4, put);
  job->crash(placement(r0).primary, true);
  complete(r4, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// Only n0 has the write of r0 to the counter, while both it and n1 carry out that of r4 to the register.
TEST_P(Background, TheTailOfADeposedPrimaryCountsOnce) {
  start_slowly();
  mute(n0, 4 * kLease);
  issue(r0, fetch_add);
  issue(r4, put);
  await_copying();
  job->crash(n1, true);
  await([&] { return is_idle(r0); });
  complete(r4, get);
}

TEST_P(Background, WhatTheSilentMirrorMissedIsNotConfirmedWithoutANewOne) {
  start_slowly();
  job->isolate(n1, 4 * kLease);
  issue(r4, put);
  await([&] { return is_idle(r4); });
  EXPECT_TRUE(placement(r0).serves() && placement(r0).mirror != kNoNode);
  job->crash(n0, true);
  complete(r4, get);
}

TEST_P(Background, AReportedRanksWriteDoesNotComeBackWithTheOldCopy) {
  start_slowly();
  mute(n0, 5 * kLease);
  issue(r4, put);
  pass(kLease / 4);
  job->crash(NodeId{4}, true);
  job->give_all({.what = allreduce, .team = set_of(r3) | set_of(r4)});
  issue(r3, get);
  await_copying();
  pass(kLease / 2);
  job->crash(n1, true);
  complete(r3, get);
}

TEST_P(Background, TheOldCopyOutlastsTheNewMirrorsPause) {
  start_slowly();
  job->pause(n0, 6 * kLease);
  await_copying();
  issue_while_copying(r4, put);
  job->pause(placement(r0).mirror, 3 * kLease);
  await([&, epoch = placement(r0).epoch] { return placement(r0).epoch > epoch; });
  job->crash(n1, true);
  complete(r4, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Background, APrimaryWithoutTheStoreHearsThatItsRepairHasEnded) {
  start_slowly();
  job->crash(n1, true);
  await_copying();
  job->store.cut_off(n0, kLong);
  complete(r0, put);
}

TEST_P(Background, ADrainedNodeGivesUpEveryRoleAndTakesThemBack) {
  start_slowly();
  job->drain(n0, true);
  await([&] { return placement(r0).invited != kNoNode; });
  EXPECT_EQ(placement(r0).primary, n1);  // So the copy does not come from the node that is leaving.
  complete(r4, accumulate);
  EXPECT_NE(placement(r0).invited, kNoNode);
  await([&] { return holds_nothing(n0); });
  job->drain(n0, false);
  await_return();
  await([&] { return placement(r4).mirror == n0; });
  EXPECT_EQ(job->view().failovers(), 0u);
}

TEST_P(Background, ANodeThatFallsSilentDuringAMoveHoldsUpNobody) {
  start_slowly();
  job->drain(n1, true);
  await([&] { return placement(r0).invited != kNoNode; });
  const NodeId invited = placement(r0).invited;
  const Rank writer = invited == n3 ? r4 : r3;
  job->pause(invited, 3 * kLease);
  issue(writer, accumulate);
  pass(kLease / 2);
  EXPECT_TRUE(is_idle(writer));
  EXPECT_EQ(placement(r0).mirror, n1);
}

}  // namespace
}  // namespace ferry::sim
