// After a loss, the copies for which something waits come first, and no request waits for the copy of another shard.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

// Rank r is on node r, and its mirror on the next. So n1 takes a copy of the shards of r0 and r1 with it.
class TwoRepairs : public Scenario {
 protected:
  // Afterwards r3 has waited for the shard of r1, which serves again. The repair of r0's shard crawls.
  void end_first_repair(Order::What what) {
    start({.node_of = {0, 1, 2, 3, 4},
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

TEST_P(TwoRepairs, BulkDataWaitsOnlyForItsOwn) {
  end_first_repair(put);
  EXPECT_TRUE(placement(r0).is_being_repaired());
  EXPECT_TRUE(is_idle(r3));
}

TEST_P(TwoRepairs, AnAtomicWaitsOnlyForItsOwn) {
  end_first_repair(fetch_add);
  EXPECT_TRUE(is_idle(r3));
}

// Both shards of r0 lose their mirror, and are copied over one slow link. That for sums has twice the bytes.
class TwoKinds : public Scenario {
 protected:
  void lose_mirror(bool is_general_in_use) {
    build({.node_of = {0, 1, 2, 3, 4},
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 64}});
    job->open_further_shards();
    for (std::uint32_t slot = 2; slot <= 3; ++slot)
      job->give_all({alloc, {.id = SegmentId{kSegmentSlots + slot}, .mirrored_kind = ShardKind::sums}});
    all(alloc);
    pass(4 * kLease);
    if (is_general_in_use) complete(r3, put);
    for (const NodeId node : {n2, NodeId{3}, NodeId{4}}) job->network.slow_down(n0, node, kLease / 32);
    job->crash(n1, true);
    await([&] { return placement(r0).is_being_repaired() && placement(r0).mirror != kNoNode; });
  }
  bool sums_serve() { return job->view().placement(shard_of(r0, ShardKind::sums)).serves(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoKinds, testing::Combine(testing::Range(1, 4), testing::Values(true)));

TEST_P(TwoKinds, SumsComeBeforeWhatNothingWaitsFor) {
  lose_mirror(false);
  await([&] { return sums_serve() || placement(r0).serves(); });
  EXPECT_FALSE(placement(r0).serves());
  await([&] { return placement(r0).serves(); });
}

TEST_P(TwoKinds, ARepairThatIsAwaitedDoesNotRest) {
  lose_mirror(false);
  complete(r3, put);
  EXPECT_FALSE(sums_serve());
}

TEST_P(TwoKinds, NorDoesThatOfAShardWhichWasInUse) {
  lose_mirror(true);
  await([&] { return placement(r0).serves(); });
  EXPECT_FALSE(sums_serve());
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

}  // namespace
}  // namespace ferry::sim
