// Going home, and nodes that are full. A copy of a shard takes one page here.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Room : public Scenario {
 protected:
  // The shard of r0 is at home on n0, and mirrored on n1.
  // Without leftovers, a node that returns needs new memory for all that it takes back.
  void start_with_pages(std::vector<std::uint64_t> pages, bool keeps_leftovers = true) {
    Config config{.rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}};
    config.limits.keeps_leftovers = keeps_leftovers;
    for (const std::uint64_t count : pages) config.memory.push_back(count * kPageBytes);
    start(config);
  }
  bool all_are_mirrored() {
    return std::ranges::all_of(std::array{r0, r1, r2}, [&](Rank rank) {
      return placement(rank).state == PlacementState::serving && placement(rank).mirror != kNoNode;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Room, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Room, AFullJobIsProtectedSoonAfterAPause) {
  start_with_pages({2, 2, 2});
  job->pause(n0, 3 * kLease);
  pass(3 * kLease);
  EXPECT_EQ(placement(r0).mirror, kNoNode);
  pass(2 * kLease);
  EXPECT_TRUE(all_are_mirrored());
  EXPECT_EQ(placement(r0).primary, n0);
}

// While n1 is paused, the large shard of r0 is written. The small one of r3 then takes half of its room on n1.
TEST_P(Room, ASmallCopyMakesWayForALargeOneOnceAllNodesAreBack) {
  const NodeId n3{3}, n4{4};
  build({.node_of = {0, 1, 2, 3, 4},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
         .memory = {5 * kPageBytes, 3 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes, 4 * kPageBytes}});
  const auto of_pages = [&](std::uint64_t pages) { return Segment{segment.id, false, 0, (pages - 1) * kPageBytes}; };
  for (const auto& [rank, pages] : {std::pair{r0, 2}, {r1, 1}, {r2, 1}, {r3, 1}, {r4, 3}})
    job->process(rank).give({alloc, of_pages(pages)});
  pass(2 * kLease);
  job->pause(n1, 8 * kLease);
  pass(3 * kLease);
  job->process(r0).give({put, of_pages(2), r0});
  job->pause(n4, 10 * kLease);
  pass(5 * kLease - kLease / 16);
  job->pause(n0, kLease / 2);
  pass(200 * kLease);
  EXPECT_EQ(job->view().failures(), 0);
  for (const Rank rank : {r0, r1, r2, r3, r4}) EXPECT_FALSE(placement(rank).is_unprotected()) << raw(rank);
  EXPECT_FALSE(job->agent(n3).memory.header().unprotected);
}

// The other node of the dead one's machine has room only later.
TEST_P(Room, AMirrorLeavesItsPrimarysMachineThoughItsFirstNodeIsDead) {
  start({.node_of = {0, 1, 2, 3},
         .nodes_per_machine = 2,
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  const NodeId buddy = placement(r0).mirror, other{raw(buddy) ^ 1};
  auto& allowance = job->agent(other).memory.header().allowance;
  const std::uint64_t room = allowance.get();
  allowance.set(0);
  job->crash(buddy, true);
  await([&] { return placement(r0).serves() && placement(r0).mirror == n1; });
  allowance.set(room);
  await([&] { return placement(r0).serves() && placement(r0).mirror == other; });
}

TEST_P(Room, AShardKeepsItsMirrorIfItsHomeCannotTakeIt) {
  start_with_pages({2, 3, 3}, false);
  job->pause(n0, 3 * kLease);
  await_move();
  await([&] { return all_are_mirrored(); });
  job->machines[0].full_until = job->world.now() + 6 * kLease;
  await([&] { return job->view().node(n0).too_large == 0; });
  EXPECT_EQ(placement(r0).state, PlacementState::serving);
  EXPECT_EQ(placement(r0).mirror, n2);
  complete(r2, accumulate);
  await_return();
}

// It finds n2 silent a little before n0, and n0 is full, which it learns through the log.
TEST_P(Room, ANodeThatIsGoingDeafDoesNotGoOnAlone) {
  start_with_pages({2, 2, 2});
  job->cut(n2, n1, 4 * kLease);
  pass(kLease / 5);
  job->cut(n0, n1, 4 * kLease);
  pass(2 * kLease);
  EXPECT_FALSE(job->view().serves_alone(n1));
}

TEST_P(Room, ANodeWithoutRoomForAGateDeclinesACopy) {
  start_with_pages({4, 4, 4});
  Heap& heap = job->agent(n2).heap;
  for (std::uint64_t bytes = 64 * MiB; bytes >= kPageBytes; bytes /= 2)
    while (heap.allocate_metadata(bytes) != Place{}) continue;
  job->pause(n0, 3 * kLease);
  await([&] { return job->view().node(n2).too_large == 0; });
  await_return();
  await([&] { return all_are_mirrored(); });
  EXPECT_EQ(job->view().failures(), 0);
}

// The machine has just enough for the copy, in steps of 4 MiB.
TEST_P(Room, WhatIsEarmarkedCanBeTakenAndByNobodyElse) {
  start_with_pages({16384, 4, 4});
  Heap& heap = job->agent(n0).heap;
  const std::uint64_t usually = std::exchange(memory_to_spare, 32 * MiB);
  ferry::Room copy, none;
  EXPECT_TRUE(heap.earmark(32 * MiB, copy));
  const Place place = heap.allocate(32 * MiB, copy);
  EXPECT_FALSE(heap.reserve(place, 16 * MiB, none));
  for (; memory_to_spare > 0; memory_to_spare -= 4 * MiB) EXPECT_TRUE(heap.reserve(place, 4 * MiB, copy));
  heap.release(place, 32 * MiB);
  memory_to_spare = usually;
}

TEST_P(Room, APauseCostsNoRoomAfterwards) {
  start_with_pages({4, 4, 4});
  job->pause(n0, 3 * kLease);
  await_move();
  await_return();
  pass(4 * kLease);
  segment.id = SegmentId{kSegmentSlots + 2};
  all(Order::alloc);
  EXPECT_EQ(job->process(r0).allocations().size(), 2);
}

// Each of the others seems to have room, and fails all the same.
TEST_P(Room, CopiesThatKeepFailingAreTriedEverMoreRarely) {
  Config config{.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}};
  start(config);
  for (const int node : {2, 3}) job->machines[node].full_until = job->world.now() + 40 * kLease;
  job->crash(n1, true);
  pass(16 * kLease);
  const std::uint32_t epoch = placement(r0).epoch;
  complete(r0, put);
  pass(10 * kLease);
  EXPECT_LE(placement(r0).epoch, epoch + 6);
  pass(14 * kLease);
}

// As when the nodes of a machine begin more copies than fit, and the memory is back once those have failed.
TEST_P(Room, WritesWaitForASecondTryOfACopyThatFailedDespiteRoom) {
  start_with_pages({4, 4, 4});
  job->on_placement = [](const Placement& shard) { EXPECT_FALSE(shard.is_unprotected()); };
  for (const int node : {0, 2}) job->machines[node].full_until = job->world.now() + 2 * kLease;
  job->crash(n1, true);
  complete(r0, put);
  EXPECT_NE(placement(r0).mirror, kNoNode);
  await([&] { return all_are_mirrored(); });
  job->on_placement = [](const Placement&) {};
}

// As when the memory of a node that has died on the same machine takes a while to come back.
TEST_P(Room, WritesWaitForAMachineThatIsFullForAWhile) {
  start_with_pages({4, 4, 4});
  const std::uint64_t usually = std::exchange(memory_to_spare, 0);
  job->on_placement = [](const Placement& shard) { EXPECT_FALSE(shard.is_unprotected()); };
  job->crash(n1, true);
  await([&] { return job->view().node(n2).too_large != kNeverDeclined; });
  pass(3 * kLease);
  memory_to_spare = usually;
  complete(r0, put);
  await([&] { return all_are_mirrored(); });
  job->on_placement = [](const Placement&) {};
}

TEST_P(Room, WritesDoNotWaitForEverForAMachineThatStaysFull) {
  start_with_pages({4, 4, 4});
  const std::uint64_t usually = std::exchange(memory_to_spare, 0);
  job->crash(n1, true);
  await([&] { return placement(r0).is_unprotected(); });
  memory_to_spare = usually;
  await([&] { return all_are_mirrored(); });
}

// Only n3 has room for one more copy. A move has taken that, and its copying takes a round trip for every word.
TEST_P(Room, AMoveGivesItsRoomToAShardThatHasLostACopy) {
  const NodeId n3{3};
  start({.node_of = {0, 1, 2, 3},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
         .limits = {.repair_window = 1, .image_bytes = 8},
         .latency = 1ms,
         .memory = {2 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes, 3 * kPageBytes}});
  job->drain(n1, true);
  const auto is_moving = [&](Rank rank) { return placement(rank).invited == n3; };
  await([&] { return is_moving(r0) || is_moving(r1); });
  pass(kLease / 2);
  await([&] { return is_moving(r0) != is_moving(r1); });
  const Rank bereft = is_moving(r0) ? r1 : r0;
  bool has_warned = false;
  job->on_placement = [&](const Placement&) { has_warned |= placement(bereft).is_unprotected(); };
  job->crash(bereft == r1 ? n2 : n0, true);
  complete(r3, put, bereft);
  job->on_placement = [](const Placement&) {};
  EXPECT_FALSE(has_warned);
  EXPECT_TRUE(placement(bereft).needs(n3));
}

// Two moves want the one page that n3 has to spare. It declines the second, and so may regain room; but never enough
// for the large shard of r4, which has lost its mirror.
TEST_P(Room, AMoveDoesNotGiveWayToAShardThatIsTooLargeForItsNode) {
  const NodeId n3{3}, n5{5};
  build({.node_of = {0, 1, 2, 3, 4, 5},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
         .limits = {.repair_window = 1, .image_bytes = 8},
         .latency = 1ms,
         .memory = {2 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes, 4 * kPageBytes, 4 * kPageBytes, 4 * kPageBytes}});
  for (Process& process : job->processes)
    process.give({alloc, Segment{segment.id, false, 0, process.rank == r4 ? 2 * kPageBytes : 0}});
  pass(2 * kLease);
  job->crash(n5, true);
  await([&] { return placement(r4).is_unprotected() && placement(Rank{5}).serves() && placement(Rank{5}).needs(n3); });
  job->drain(n1, true);
  await([&] { return job->view().node(n3).may_regain_room; });
  const Rank first = placement(r0).invited == n3 ? r0 : r1;
  ASSERT_EQ(placement(first).invited, n3);
  await([&] { return placement(first).invited != n3; });
  EXPECT_EQ(placement(first).mirror, n3);
}

// An open bug, which tests/open expects. The hosts seem to have room and then fail, so the evicted copy is dormant until
// it has rejoined, and may not take over. The host could set its room aside before the eviction.
TEST_P(Room, DISABLED_APauseJustAfterAnEvictionThatFoundNoHostCostsLittle) {
  start({.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  for (const int node : {2, 3}) job->machines[node].full_until = job->world.now() + kLong;
  job->store.cut_off(n0, 3 * kLease);  // Or it would say at once that it keeps up.
  const wire::Relieve request{.shard = shard_of(r0), .epoch = placement(r0).epoch, .is_due = true};
  bool has_paused = false;
  job->on_placement = [&](const Placement& shard) {
    if (shard.dormant && !std::exchange(has_paused, true)) job->pause(shard.primary, kLong);
  };
  await([&] { return job->agent(n0).conductor.send(n1, request, {}), has_paused; });
  job->on_placement = [](const Placement&) {};
  ASSERT_TRUE(has_paused);
  issue(r2, get);
  EXPECT_TRUE(job->run_until([&] { return is_idle(r2); }, kLong / 2)) << "the get waits for the paused node";
}

// The new mirror's machine runs short, and stays so. The paused node's copy must count again when it is back.
TEST_P(Room, ACopyThatFailsForMemoryLeavesThePausedNodeItsPlace) {
  start_with_pages({4, 4, 4});
  complete(r2, accumulate);
  for (const int node : {0, 2}) job->machines[node].full_until = job->world.now() + kLong;
  job->pause(n1, 5 * kLease);
  await([&] { return job->view().node(n2).too_large == 0; });
  await([&] { return all_are_mirrored(); });
  EXPECT_TRUE(placement(r0).needs(n1));
  job->crash(n0, true);
  complete(r2, get);
  EXPECT_EQ(placement(r0).primary, n1);
}

// Every other node begins copies for a paused machine, and none can end one.
TEST_P(Room, CopiesThatAllFailGiveTheirRoomBackAndCostThePausedMachineNone) {
  start({.node_of = {0, 1, 2, 3, 4, 5},
         .nodes_per_machine = 2,
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}});
  const auto room_of = [&](int node) { return job->agent(NodeId(node)).memory.header().allowance.get(); };
  const std::uint64_t room = room_of(0);
  for (const int node : {0, 1, 2, 3}) job->machines[node].full_until = job->world.now() + kLong;
  for (const int node : {4, 5}) job->pause(NodeId(node), 6 * kLease);
  await([&] { return job->view().node(n0).too_large == 0 || job->view().node(n2).too_large == 0; });
  pass(9 * kLease);
  for (const int node : {0, 1, 2, 3}) EXPECT_EQ(room_of(node), room);
  for (const int node : {0, 1}) job->crash(NodeId(node), true);
  for (const Process& owner : job->processes) {
    complete(r4, get, owner.rank);
    EXPECT_NE(placement(owner.rank).state, PlacementState::lost);
  }
}

TEST_P(Room, ANodeThatDeclinedIsAskedAgainOnceItHasRoom) {
  start_with_pages({4, 4, 4}, false);
  segment.id = SegmentId{kSegmentSlots + 2};
  all(Order::alloc);
  job->crash(n0, true);  // A paused node's copies would need no room.
  pass(3 * kLease);
  job->machines[0].full_until = job->world.now() + kLease;
  job->restart(n0);
  await([&] { return job->view().node(n0).too_large == 0; });
  pass(3 * kLease);
  EXPECT_TRUE(all_are_mirrored());
}

}  // namespace
}  // namespace ferry::sim
