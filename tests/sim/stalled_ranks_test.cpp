// A rank that stalls on the shared-memory path, and does not wake until the story is over.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class StalledRank : public Scenario {
 protected:
  // r0 stalls in an accumulate into the first ledger of its own part.
  void stall(Point point) {
    issue(r0, accumulate);
    run_to(r0, point);
    job->stall(r0);
  }
  void start_unmirrored() {
    segment.unmirrored = true;
    start({.node_of = {0, 0, 1, 1, 1, 2}});
    job->give_all({alloc, other});
    all(fence);
  }
  void complete_order(Rank rank, const Order& order) {
    job->process(rank).give(order);
    await([&] { return is_idle(rank); });
  }
  void use_from_everywhere() {
    for (Rank rank : {r1, r4})
      for (Order::What what : {accumulate, get, fetch_add, put}) complete(rank, what);
  }
  void await_new_mirror(NodeId old) {
    await([&] { return placement(r0).state == PlacementState::serving && placement(r0).mirror != old; });
  }
  std::uint64_t allowance(NodeId node) { return job->agent(node).memory.header().allowance.get(); }

  Segment other{SegmentId{kSegmentSlots + 2}, true};
};
INSTANTIATE_TEST_SUITE_P(Seeds, StalledRank, testing::Combine(kSeeds, testing::Bool()));

TEST_P(StalledRank, ItsMirroredBytesAreServedAtEveryStepWithoutARepair) {
  start();
  issue(r0, accumulate);
  for (Point point : {Point::found_gate, Point::locked}) {
    run_to(r0, point);
    use_from_everywhere();
  }
  job->process(r0).resume();
  complete(r0, fence);
  for (Point point : {Point::logged, Point::half_applied, Point::applied}) {
    pass(kLease / 4);
    issue(r0, accumulate);
    run_to(r0, point);
    use_from_everywhere();
    job->process(r0).resume();
    complete(r0, get);
  }
  EXPECT_EQ(placement(r0).epoch, 1);
}

TEST_P(StalledRank, OnceItWakesItsNeighboursUseSharedMemoryAgain) {
  start();
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  use_from_everywhere();
  job->process(r0).resume();
  pass(kLease / 4);
  complete(r1, get);
  EXPECT_EQ(job->process(r1).direct_reads, 1);
}

TEST_P(StalledRank, TheOnlyCopyIsRepairedWithItsWriteComplete) {
  start();
  stall(Point::half_applied);
  job->crash(n1, true);
  await_new_mirror(n1);
  use_from_everywhere();
  job->crash(n0, true);
  complete(r4, get);
}

TEST_P(StalledRank, WithNoMirrorLeftItsBytesAreServedAndThenMirrored) {
  start({.node_of = {0, 0, 1}});
  job->crash(n1, true);
  await_new_mirror(n1);
  pass(kLease / 4);
  stall(Point::half_applied);
  complete(r1, accumulate);
  complete(r1, get);
  job->restart(n1);
  await_new_mirror(kNoNode);
  complete(r1, accumulate);
}

TEST_P(StalledRank, ACopyThatIsGivenUpKeepsOnlyThePagesThatItCanTouch) {
  segment.start = kHugePageBytes;  // It touches the second huge page, which is the last and holds one small one.
  start({.node_of = {0, 1, 2}, .limits = {.repair_window = 16 * MiB}});
  const bool in_an_access = seed() % 2 == 0;
  issue(r0, in_an_access ? Order::access : accumulate);
  run_to(r0, in_an_access ? Point::holding : Point::half_applied);
  job->isolate(n0, 3 * kLease);
  await_move();
  complete(r2, accumulate);
  await_return();
  pass(4 * kLease);
  const std::uint64_t while_stalled = allowance(n0);
  job->process(r0).resume();
  pass(kLease);
  EXPECT_EQ(allowance(n0) - while_stalled, kPageBytes);
}

// The access keeps the old copy, but the segment of the write goes to the new one.
TEST_P(StalledRank, ItsShadowIsNotCopiedIntoASegmentThatHasBeenReused) {
  start();
  other.unmirrored = false;
  job->give_all({alloc, other});
  all(fence);
  job->process(r1).give({Order::access, other, r0});
  run_to(r1, Point::holding);
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  complete(r4, accumulate);
  for (auto& lane : job->agent(n0).lanes) lane.pause_until(kForever);
  job->process(r0).resume();
  issue(r4, accumulate);
  await_move();
  complete(r4, fence);
  for (auto& lane : job->agent(n0).lanes) lane.resume();
  await_return();
  job->kill(r0);
  pass(kLease);
  complete(r4, get);
}

TEST_P(StalledRank, OnUnmirroredMemoryOnlyItsOwnBytesWait) {
  start_unmirrored();
  stall(Point::half_applied);
  issue(r2, accumulate);
  issue(r2, put);  // To other bytes, but it must not overtake.
  issue(r4, get);
  for (Rank rank : {r1, r3}) {
    complete_order(rank, {.what = accumulate, .segment = segment, .target = r0, .which = 1});
    complete(rank, fetch_add);
    complete_order(rank, {put, other, r0});
    complete_order(rank, {get, other, r0});
  }
  EXPECT_FALSE(is_idle(r2));
  EXPECT_FALSE(is_idle(r4));
}

// Asking again for both blocked writes takes longer than the longest pause between two tries.
TEST_P(StalledRank, BlockedWritesOnASlowLinkDoNotStarveTheRest) {
  constexpr Duration kDelay = 150ms;
  Config config{.node_of = {0, 0, 1, 1, 1, 2}};
  config.rules.lease = 20 * kDelay;
  config.rules.expel = 24 * config.rules.lease;
  segment.unmirrored = true;
  build(config);
  for (const Segment& each : {segment, other}) job->give_all({alloc, each});
  pass(config.rules.lease);
  all(fence);
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  // As if it were writing the whole of its part.
  const NodeMemory& memory = job->agent(n0).memory;
  Gate& gate = *memory.at<Gate>(memory.gate_of(segment.part(r0).shard));
  gate.announce(gate.held_by(holder_in(0)), {segment.id, 0, segment.bytes()});

  job->network.slow_down(n1, n0, kDelay);
  issue(r2, accumulate);
  issue(r3, fetch_add);
  pass(4 * kDelay);
  job->process(r4).give({put, other, r0});
  EXPECT_TRUE(job->run_until([&] { return is_idle(r4); }, 10 * kDelay));
  EXPECT_FALSE(is_idle(r2) || is_idle(r3));
  job->network.slow_down(n1, n0, {});
  job->process(r0).resume();
}

// While the blocked write of r2 is being tried again, its sum to the other ledger looks as if it were about to go.
TEST_P(StalledRank, ASumDoesNotGatherBehindOneThatIsSetAside) {
  start_unmirrored();
  stall(Point::half_applied);
  const Order to_other_ledger{.what = accumulate, .segment = segment, .target = r0, .which = 1};
  job->network.slow_down(n1, n0, kLease / 4);
  issue(r2, accumulate);
  job->process(r2).give(to_other_ledger);
  for (int sum = 0; sum < 12; ++sum) {
    pass(sum * kLease / 64);
    complete_order(r3, to_other_ledger);
  }
}

TEST_P(StalledRank, AStripeThatItHasOnlyLockedDelaysNothingUnmirrored) {
  start_unmirrored();
  stall(Point::locked);
  use_from_everywhere();
}

TEST_P(StalledRank, ARankWhoseWritesItBlocksIsReportedAndTheirMergedPartnersCount) {
  start_unmirrored();
  stall(Point::half_applied);
  for (int round = 0; round < 2; ++round)
    for (Rank rank : {r2, r3, r4}) issue(rank, accumulate);
  pass(kLease / 2);
  EXPECT_GT(job->agent(n1).memory.header().inboxes[0].merges.get(), 0);
  const Rank victim{2u + seed() % 3};
  job->kill(victim);
  await([&] { return job->view().failed_at(victim) != 0; });
}

}  // namespace
}  // namespace ferry::sim
