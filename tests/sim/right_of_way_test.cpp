// After a loss, bulk requests that have waited for one repair leave the links to the others.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

// Rank r is on node r, and its mirror on the next. So n1 takes a copy of the shards of r0 and r1 with it.
class TwoRepairs : public Scenario {
 protected:
  // Afterwards r3 has waited for the shard of r1, which serves again. The repair of r0's shard crawls.
  void end_first_repair(Order::What what, std::uint32_t nodes_per_machine = 1) {
    start({.node_of = {0, 1, 2, 3, 4},
           .nodes_per_machine = nodes_per_machine,
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 8}});
    job->crash(n1, is_crash_reported);
    issue(r3, what, r1);
    await([&] { return placement(r0).is_being_repaired() && placement(r0).mirror != kNoNode; });
    job->network.slow_down(n0, placement(r0).mirror, kLease / 8);
    await_primary(r1, [](NodeId node) { return node == n2; });
    pass(kLease / 2);
  }

  bool is_crash_reported = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoRepairs, testing::Combine(testing::Range(1, 4), testing::Values(true)));

TEST_P(TwoRepairs, BulkDataWaitsForBothAndThatIsNewsToItsRank) {
  end_first_repair(put);
  const std::atomic<std::uint32_t>& news = job->agent(NodeId{3}).memory.entry(shard_of(r1)).repair_news;
  const std::uint32_t before = news;
  pass(kLease / 8);
  EXPECT_GT(news, before);
  EXPECT_FALSE(is_idle(r3));
  job->network.slow_down(n0, placement(r0).mirror, {});
  await([&] { return placement(r0).serves(); });
  pass(kLease / 4);
  EXPECT_TRUE(is_idle(r3));
}

TEST_P(TwoRepairs, NothingWaitsLongForTheRepairOfAnotherShard) {
  end_first_repair(put);
  pass(RightOfWay::kMostLeases * kLease);
  EXPECT_TRUE(placement(r0).is_being_repaired());
  EXPECT_TRUE(is_idle(r3));
}

TEST_P(TwoRepairs, AnAtomicWaitsOnlyForItsOwn) {
  end_first_repair(fetch_add);
  EXPECT_TRUE(is_idle(r3));
}

TEST_P(TwoRepairs, ARankThatHasNotWaitedIsNotHeldUp) {
  end_first_repair(put);
  issue(r4, put, r1);
  pass(kLease / 4);
  EXPECT_TRUE(is_idle(r4));
}

// The shard of r3 has lost no copy.
class MoveBesideRepair : public TwoRepairs {
 protected:
  static constexpr NodeId kMirror{4};

  void vacate(Vacancy why) {
    job->agent(kMirror).conductor.propose(
        {.kind = EventKind::vacate, .subject = kMirror, .status = std::int32_t(raw(why))});
  }
  bool moves_before_repair_ends(Vacancy why) {
    end_first_repair(fetch_add);
    vacate(why);
    pass(3 * kLease);
    EXPECT_TRUE(placement(r0).is_being_repaired());
    const bool has_moved = placement(r3).mirror != kMirror;
    job->network.slow_down(n0, placement(r0).mirror, {});
    await([&] { return placement(r3).mirror != kMirror; });
    job->crash(kMirror, true);
    return has_moved;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MoveBesideRepair, testing::Combine(testing::Range(1, 4), testing::Values(true)));

TEST_P(MoveBesideRepair, RestsUntilThatHasEnded) { EXPECT_FALSE(moves_before_repair_ends(Vacancy::drained)); }
TEST_P(MoveBesideRepair, GoesOnIfAHolderIsAboutToVanish) { EXPECT_TRUE(moves_before_repair_ends(Vacancy::leaving)); }

// The repair's sender has the only copy, and is silent.
TEST_P(MoveBesideRepair, GoesOnThoughThatNeverEnds) {
  is_crash_reported = true;
  end_first_repair(fetch_add);
  job->pause(n0, 16 * kLease);
  vacate(Vacancy::drained);
  await([&] { return placement(r3).mirror != kMirror; });
  EXPECT_TRUE(placement(r0).is_being_repaired());
}

TEST_P(TwoRepairs, WithinOneMachineNoLinkIsKeptFree) {
  end_first_repair(put, 5);
  EXPECT_TRUE(is_idle(r3));
}

}  // namespace
}  // namespace ferry::sim
