// Stories of ranks that come back.
#include "sim/returns.h"

#include "launcher/predecessor.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

class Returning : public Scenario {
 protected:
  void begin(NodeId first_vacant = kNoNode) {
    build({.node_of = {0, 0, 1, 1, 2}, .ranks_return = true});
    if (first_vacant != kNoNode) job->leave_vacant(first_vacant);
    returns.emplace(*job);
    run_round(Order::alloc);
    pass(kLease / 2);
  }
  void run_round(Order::What what) {
    returns->add({{what, segment}});
    await([&] { return std::ranges::all_of(job->processes, [](auto& p) { return p.is_halted() || p.is_idle(); }); });
  }
  void bring_back(Rank rank) {
    const Process* const last = &job->process(rank);
    await([&] { return job->view().is_vacant(rank) && job->view().wants_ranks(); });
    returns->start(rank);
    await([&] { return &job->process(rank) != last; });
  }
  void bring_back(NodeId node) {
    job->restart(node);
    for (const Rank rank : job->view().layout().ranks_on(node)) bring_back(rank);
    await([&] {
      return std::ranges::none_of(std::array{r0, r1, r2, r3, r4},
                                  [&](Rank rank) { return job->view().is_astray(shard_of(rank)); });
    });
  }
  const Outcome& last_outcome(Rank rank) { return job->process(rank).outcomes.at(kAll).back(); }

  static constexpr RankSet kAll = 0b11111;
  std::optional<Returns> returns;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Returning, testing::Combine(testing::Range(1, 4), testing::Bool()));

TEST_P(Returning, AJobOutlivesAllItsNodesTwiceBetweenTwoRounds) {
  begin();
  run_round(Order::door);
  for (const NodeId node : {n0, n1, n2, n2, n1, n0}) {
    for (const Rank rank : {r0, r2, r4}) complete(rank, Order::accumulate, r3);
    job->crash(node, true);
    bring_back(node);
  }
  run_round(Order::allreduce);
  EXPECT_EQ(last_outcome(r0).present, kAll);
  EXPECT_EQ(placement(r3).primary, n1);
  EXPECT_EQ(job->model.writes_confirmed, 18);
}

TEST_P(Returning, NeitherAVacancyNorAnOldDeathIsNews) {
  begin(n2);
  EXPECT_EQ(last_outcome(r0).warning, FERRY_OK);
  job->kill(r1);
  run_round(Order::door);
  EXPECT_EQ(last_outcome(r0).warning, FERRY_ERR_RANKS_FAILED);
  bring_back(n2);
  run_round(Order::allreduce);
  EXPECT_EQ(last_outcome(r4).warning, FERRY_OK);
  EXPECT_EQ(last_outcome(r4).present, kAll & ~set_of(r1));
}

TEST_P(Returning, AProcessWaitsForADoorAndItsDeathThereIsNoFailure) {
  begin();
  run_round(Order::door);
  job->kill(r1);
  run_round(Order::allreduce);
  returns->start(r1);
  pass(4 * kLease);
  EXPECT_TRUE(job->view().rank(r1).waits);
  returns->kill_starting(r1);
  await([&] { return job->view().is_vacant(r1); });
  EXPECT_EQ(job->view().failures(), 1);

  returns->start(r1);
  pass(kLease);
  returns->add({{Order::door}});
  run_round(Order::allreduce);
  EXPECT_EQ(last_outcome(r0).present, kAll);
}

TEST_P(Returning, ARoundWaitsForAnAdmissionThatIsSlowToLand) {
  begin();
  run_round(Order::door);
  job->kill(r3);
  run_round(Order::allreduce);
  returns->start(r3);
  pass(kLease);
  for (const NodeId node : {n0, n2}) job->store.cut_off(node, kLease / 2);
  returns->add({{Order::door}});
  run_round(Order::allreduce);
  EXPECT_EQ(last_outcome(r0).present, kAll);
}

TEST_P(Returning, ANewcomerGetsInWhileTheRootIsSilent) {
  begin();
  run_round(Order::door);
  job->pause(n0, kLong);
  job->kill(r3);
  bring_back(r3);
  complete(r3, Order::accumulate, r4);
}

TEST_P(Returning, ANodeWhoseOnlyRankComesBackKeepsTheJobGoing) {
  begin();
  run_round(Order::door);
  job->kill(r4);
  await([&] { return job->view().node(n2).done; });
  bring_back(r4);
  for (const Rank rank : {r0, r1, r2, r3}) job->kill(rank);
  run_round(Order::allreduce);
  pass(kLease);
  EXPECT_FALSE(job->view().over());
}

TEST_P(Returning, ASeatIsNotGivenAwayWhileAGetOfTheDeadIsUnderWay) {
  begin();
  run_round(Order::door);
  job->agent(n2).lanes[0].pause_until(job->world.now() + kLease);
  issue(r1, Order::get, r4);
  pass(kLease / 16);
  job->kill(r1);
  await([&] { return job->view().is_vacant(r1) && job->view().wants_ranks(); });
  returns->start(r1);
  pass(kLease / 3);
  EXPECT_TRUE(job->view().is_vacant(r1));
  await([&] { return !returns->is_starting(r1); });
}

TEST_P(Returning, UnmirroredMemoryIsLostWithItsNodeAndCanBeHadAgain) {
  segment.unmirrored = true;
  begin();
  run_round(Order::door);
  complete(r0, Order::accumulate, r4);
  job->crash(n2, true);
  bring_back(n2);
  complete(r0, Order::accumulate, r4);
  EXPECT_EQ(job->model.writes_confirmed, 1);
  segment.id = SegmentId{raw(segment.id) + 1};
  run_round(Order::alloc);
  complete(r0, Order::accumulate, r4);
  EXPECT_EQ(job->model.writes_confirmed, 2);
}

TEST_P(Returning, ALauncherGivesUpItsPredecessorOnlyOnceNoShardNeedsIt) {
  begin();
  const Event exited{.kind = EventKind::agent_exited,
                     .subject = n2,
                     .subject_incarnation = job->agent(n2).incarnation,
                     .status = kUnlessNeeded};
  EXPECT_FALSE(View(job->view()).apply(exited));
  job->crash(n2, false);
  await([&] { return job->view().roles_of(n2) == 0; });
  EXPECT_TRUE(View(job->view()).apply(exited));
}

TEST_P(Returning, ALauncherDoesNotTakeAPredecessorThatHasShedItsShardsForDead) {
  begin();
  run_round(Order::door);
  job->crash(n2, false);
  await([&] { return job->view().roles_of(n2) == 0; });
  View view(job->view());
  EXPECT_TRUE(can_do_without(view, n2));
  const NodeInfo node = view.node(n2);
  const Event lags{.kind = EventKind::lags, .author = n2, .incarnation = node.incarnation, .epoch = node.verdicts};
  ASSERT_TRUE(view.apply(lags));
  EXPECT_FALSE(can_do_without(view, n2));
}

}  // namespace
}  // namespace ferry::sim
