// Who keeps a copy of a shard: after a pause in a full job, after a death in an access, and during a move.
#include <numeric>

#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Holders : public Scenario {
 protected:
  // The shard of r0 is on n0 and n1, and no node has room for a third copy of anything.
  void start_full() {
    start({.rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
           .memory = {2 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes}});
    complete(r2, accumulate);
    pass(kLease / 4);
  }
  // Pauses either holder, and returns the other once that serves alone.
  NodeId pause_a_holder(Duration duration) {
    const NodeId paused{seed() % 2u}, other{1 - raw(paused)};
    job->pause(paused, duration);
    await([&] { return placement(r0).state == PlacementState::serving && placement(r0).mirror == kNoNode; });
    return other;
  }
  // Calls `act` once, as soon as an event of the log has made `is_time` true.
  void when(std::function<bool(const Event&)> is_time, std::function<void()> act) {
    job->store.on_change = [=, this, earlier = job->store.on_change, done = false](const Event& event,
                                                                                   const View& before) mutable {
      earlier(event, before);
      if (!done && is_time(event)) done = true, job->world.after(1ns, act);
    };
  }
  // The mirror of r0 is to leave n1, and the copying takes a round trip for every word.
  void begin_slow_move() {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 8},
           .latency = 1ms});
    job->drain(n1, true);
    await([&] { return placement(r0).invited != kNoNode; });
    pass(kLease / 4);
  }
  // n0 is paused, and n1 copies the shard of r0 to n2 as slowly. No other node has room for it.
  void begin_slow_repair(
      Duration pause, const std::function<void()>& just_before = [] {}) {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 8},
           .latency = 1ms,
           .memory = {2 * kPageBytes, 2 * kPageBytes, 4 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes}});
    complete(r3, accumulate);
    complete(r3, fence);
    pass(kLease / 4);
    just_before();
    job->pause(n0, pause);
    await([&] { return placement(r0).is_being_repaired() && placement(r0).mirror == n2; });
    pass(kLease / 8);
  }
  void let_n1_serve_alone() {
    job->pause(n2, 7 * kLease);
    await([&] { return placement(r0).dormant; });
  }
  // The primary of r0's shard gets a write that nobody will send again. Its origin has sent it no other.
  void write_once(NodeId origin, const Action& action, Bytes payload = {}) {
    pass(kLease / 16);
    const Placement shard = placement(r0);
    const wire::Write write{.shard = shard_of(r0),
                            .epoch = shard.epoch,
                            .failures = job->view().failures(),
                            .sequence = 1,
                            .action = action};
    job->agent(shard.primary).lanes[0].lane->on_message(origin, write, Payload(payload).keep());
    pass(kLease / 16);
  }
  // Before the Words.
  void put_once(NodeId origin = NodeId{4}) {
    const std::uint64_t value = raw(origin);
    write_once(origin, {.segment = segment.id, .bytes = sizeof value, .verb = Verb::put}, bytes_of(value));
  }
  bool is_mirrored() { return placement(r0).serves() && placement(r0).mirror != kNoNode; }
  // The audit at the end compares the two.
  void expect_both_copies_to_stay(NodeId one, NodeId other) {
    EXPECT_TRUE(job->run_until([&] { return is_mirrored() || placement(r0).is_unprotected(); }));
    EXPECT_TRUE(is_mirrored() && placement(r0).needs(one) && placement(r0).needs(other));
  }
  void expect_service_for(Duration duration) {
    for (const Time end = job->world.now() + duration; job->world.now() < end;) {
      for (const Order::What what : {put, get}) issue(r4, what);
      pass(kLease);
      ASSERT_TRUE(is_idle(r4));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Holders, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Holders, APausedNodesCopyServesAgainIfTheOtherWasOnlyReadBeforeItCrashed) {
  start_full();
  const NodeId alone = pause_a_holder(5 * kLease);
  complete(r2, get);
  job->crash(alone, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Holders, GetsGoOnWhileTheNodeThatIsBackLacksTheStore) {
  start({.node_of = {0, 1}});
  job->pause(n1, 4 * kLease);
  job->store.cut_off(n1, kLong);
  pass(6 * kLease);
  complete(r0, get);
}

TEST_P(Holders, AGetAfterAFailureCostsNoCopy) {
  start_full();
  const NodeId alone = pause_a_holder(8 * kLease);
  job->kill(Rank{raw(alone)});
  await([&] { return job->view().failures() > 0; });
  pass(kLease / 4);
  issue(r2, get);
  pass(kLease);
  job->crash(alone, true);
  await([&] { return is_idle(r2); });
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The put is in both copies, but its confirmation is lost, so n2 sends it again.
TEST_P(Holders, ARepeatOfAWriteThatBothCopiesHaveCostsNoCopy) {
  start_full();
  job->cut(n0, n2, 8 * kLease);
  issue(r2, put);
  pass(kLease / 16);
  job->pause(n0, 8 * kLease);
  await([&] { return placement(r0).dormant; });
  pass(kLease);
  ASSERT_EQ(placement(r0).primary, n1);
  job->crash(n1, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The others wait for that node, and its rank writes as soon as it wakes. The put was under way, or it is new.
TEST_P(Holders, AWriteOfTheNodeThatReturnsDoesNotCostItsCopy) {
  start_full();
  if (seed() % 2 == 0) {
    job->cut(n0, n1, kLease / 2);
    issue(r0, put);
    pass(kLease / 16);
  }
  job->pause(n0, 5 * kLease + job->world.random.up_to(kLease));
  await([&] { return placement(r0).dormant; });
  issue(r0, put);
  expect_both_copies_to_stay(n0, n1);
}

// The sum is in the copy of n0 alone. It would come back after a get had shown that its failed writer left none.
TEST_P(Holders, NoGetPassesOverAFailedNodesWriteThatADormantCopyMayHave) {
  start_full();
  job->cut(n0, n1, kLease);
  issue(r2, accumulate);
  pass(kLease / 16);
  job->pause(n0, 8 * kLease);
  job->crash(n2, true);
  await([&] { return placement(r0).dormant; });
  issue(r1, get);
  pass(2 * kLease);
  EXPECT_FALSE(is_idle(r1));
  await([&] { return is_idle(r1); });
}

// Its writes come through, but it answers no ping.
TEST_P(Holders, AWriteOfTheSilentNodeItselfCostsNoCopy) {
  start_full();
  job->pause(n1, kLong);
  await([&] { return placement(r0).dormant; });
  for (const Time end = job->world.now() + 3 * kLease; job->world.now() < end;)
    write_once(n1, {.segment = SegmentId{1}, .verb = Verb::drop});
  EXPECT_TRUE(placement(r0).dormant);
}

// n1 has once declined a copy, and so says how much room it has. That would have held the shard of r0 before it grew.
TEST_P(Holders, AShardThatHasGrownWithoutAMirrorHoldsUpNoMove) {
  start({.node_of = {0, 1, 2, 3},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
         .memory = {8 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes}});
  auto& allowance = job->agent(n0).memory.header().allowance;
  const std::uint64_t room = allowance.get();
  allowance.set(0);
  job->pause(NodeId{3}, 5 * kLease);
  pass(8 * kLease);
  allowance.set(room);
  job->crash(n1, true);
  await([&] { return placement(r0).serves() && placement(r0).is_unprotected() && placement(r1).mirror == n0; });
  const Action growth{.segment = SegmentId{kSegmentSlots + 2}, .offset = 3 * kPageBytes, .verb = Verb::define};
  write_once(n2, growth);
  job->restart(n1);
  ASSERT_LT(placement(r0).lacks_room, job->agent(n0).lanes[0].lane->copy_of(shard_of(r0))->bytes());
  EXPECT_TRUE(job->run_until([&] { return placement(r1).primary == n1; }));
}

TEST_P(Holders, AWriteWaitsForThePausedNodeSoThatOneCrashLosesNothing) {
  start_full();
  const NodeId alone = pause_a_holder(5 * kLease);
  issue(r2, put);
  pass(2 * kLease);
  EXPECT_FALSE(is_idle(r2));
  job->crash(alone, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Holders, ANodeThatIsPausedAgainAsItWakesKeepsItsCopy) {
  start_full();
  job->pause(n1, 4 * kLease);
  await([&] { return placement(r0).dormant; });
  issue(r1, put);
  issue(r2, put);
  when([&](const Event&) { return placement(r0).rejoining; }, [&] { job->pause(n1, 7 * kLease); });
  pass(7 * kLease);
  job->crash(n0, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Holders, AfterACrashAWriteWaitsForASilentNodeThatHasRoom) {
  start({.node_of = {0, 1, 2}});
  job->pause(n2, 8 * kLease);
  pass(3 * kLease);
  job->crash(n1, true);
  issue(r0, put);
  pass(3 * kLease);
  EXPECT_FALSE(is_idle(r0));
  await([&] { return is_idle(r0); });
  EXPECT_TRUE(is_mirrored());
}

// n1 serves alone until there is room on n2, and r3 writes while the copy is being made there.
TEST_P(Holders, FlushesWarnUntilThereIsAMirrorAndAWriteWaitsForIt) {
  start({.node_of = {0, 1, 2, 3},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
         .limits = {.repair_window = 1, .image_bytes = 8},
         .latency = 1ms,
         .memory = std::vector<std::uint64_t>(4, 2 * kPageBytes)});
  job->crash(n0, true);
  complete(r3, put);
  const NodeMemory& memory = job->agent(NodeId{3}).memory;
  EXPECT_TRUE(std::ranges::any_of(std::span(memory.ops(0), kOpsPerRank),
                                  [](const Op& op) { return op.result.status == FERRY_ERR_UNPROTECTED; }));
  job->restart(n0);
  await([&] { return placement(r0).mirror != kNoNode; });
  issue(r3, put);
  pass(kLease / 4);
  ASSERT_TRUE(placement(r0).is_being_repaired());
  EXPECT_TRUE(memory.entry(shard_of(r0)).unprotected);
  EXPECT_FALSE(is_idle(r3));
}

TEST_P(Holders, AnUnchangedCopyStaysWholeWhileItBecomesTheMirrorAgain) {
  start_full();
  const NodeId alone = pause_a_holder(5 * kLease);
  when([&](const Event&) { return placement(r0).mirror != kNoNode; }, [&] { job->crash(alone, true); });
  await([&] { return !job->view().is_live(alone); });
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The sum has reached only n0, and its origin has crashed, so nobody will ever ask for it to be confirmed.
TEST_P(Holders, AWriteOfAFailedNodeCostsNoCopyWhenThePausedNodeReturns) {
  const NodeId n3{3}, paused{seed() % 2u};
  start({.node_of = {0, 1, 2, 3, 4},
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
         .memory = std::vector<std::uint64_t>(5, 2 * kPageBytes)});
  job->cut(n0, n1, kLease / 2);
  issue(r3, accumulate);
  pass(kLease / 16);
  job->crash(n3, true);
  job->pause(paused, 5 * kLease);
  await([&] { return placement(r0).dormant; });
  issue(r2, get);
  job->on_placement = [&](const Placement&) { EXPECT_TRUE(placement(r0).needs(n0) && placement(r0).needs(n1)); };
  await([&] { return is_idle(r2); });
  job->on_placement = [](const Placement&) {};
  job->crash(NodeId{seed() / 2 % 2u}, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Holders, AnAccessThatIsOpenThroughAPauseCostsNoCopy) {
  start_full();
  job->process(r0).give({.what = access, .segment = segment, .target = r0, .duration = 12 * kLease});
  pass(kLease / 4);
  job->pause(n0, 5 * kLease);
  await([&] { return placement(r0).dormant; });
  job->on_placement = [&](const Placement&) { EXPECT_TRUE(placement(r0).needs(n0) && placement(r0).needs(n1)); };
  await([&] { return is_mirrored(); });
  EXPECT_FALSE(is_idle(r0));
  if (seed() % 2 == 0) job->kill(r0);
}

// Only n0 has room for it. n1 has refused it and could not say so, or it has not heard of it.
TEST_P(Holders, AnAllocationThatFitsOnlyOneNodeCostsNoCopy) {
  start({.memory = {3 * kPageBytes, 2 * kPageBytes, 2 * kPageBytes}});
  const NodeId deaf{seed() / 2 % 2u};
  job->cut(NodeId{1 - raw(deaf)}, deaf, 3 * kLease);
  write_once(n2, {.segment = SegmentId{kSegmentSlots + 2}, .offset = kPageBytes, .verb = Verb::define});
  pause_a_holder(5 * kLease);
  expect_both_copies_to_stay(n0, n1);
}

// Each has lost touch with the other, and proposes to go on alone with a shard before it has seen the other do so.
TEST_P(Holders, TwoNodesDoNotEachGoOnAloneAfterTheyHaveChangedPlaces) {
  start({.node_of = {0, 1}});
  job->cut(n0, n1, 4 * kLease);  // So n0 is ahead by a write when it wakes.
  issue(r0, put);
  pass(kLease / 4);
  job->pause(n0, 5 * kLease);
  std::optional<View> view;
  when([&](const Event& event) { return event.kind == EventKind::turn && view.emplace(job->view()).started(); }, [] {});
  await([&] { return view.has_value(); });
  for (const auto& [node, rank] : {std::pair{n1, r1}, {n0, r0}})
    ASSERT_TRUE(view->apply({.kind = EventKind::remirror,
                             .author = node,
                             .incarnation = job->agent(node).incarnation,
                             .rank = rank,
                             .epoch = view->placement(shard_of(rank)).epoch,
                             .status = kOutOfTouch}));
  EXPECT_TRUE(view->serves_alone(n1));
  EXPECT_FALSE(view->serves_alone(n0));
  EXPECT_FALSE(view->holds_only_copy(n0));
}

// Each holder gets a put to the same word that nobody sends again: n0 before its pause, and n1 in its broken-off
// repair.
TEST_P(Holders, TwoCopiesNeverEachHaveAWriteOfTheirOwn) {
  segment.start = 8;
  begin_slow_repair(8 * kLease, [&] {
    job->cut(n0, n1, 2 * kLease);
    put_once();
  });
  job->cut(n1, n2, 12 * kLease);
  put_once(n2);
  let_n1_serve_alone();
  expect_both_copies_to_stay(n0, n1);
}

TEST_P(Holders, AGetCostsNoCopyAfterARepairHasBrokenOff) {
  begin_slow_repair(12 * kLease);
  job->pause(n2, 10 * kLease);
  await([&] { return placement(r0).dormant; });
  complete(r3, get);
  job->crash(n1, true);
  pass(10 * kLease);
  complete(r3, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The two silent nodes return in either order. The crash comes as soon as their copies no longer count.
TEST_P(Holders, AnOldCopyIsKeptUntilThereIsANewMirror) {
  begin_slow_repair(12 * kLease);
  job->pause(n2, (seed() % 2 == 0 ? 7 : 14) * kLease);
  await([&] { return placement(r0).dormant; });
  when([&](const Event&) { return placement(r0).previous == kNoNode; }, [&] { job->crash(n1, true); });
  EXPECT_TRUE(job->run_until([&] { return !job->view().is_live(n1); }));
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// Nodes are paused at random, often just as they get a role, while ranks read and write. The one crash comes as soon as
// a shard has no other copy on record, or else at the end.
TEST_P(Holders, NoPausesLetOneCrashLoseMemory) {
  Random random(seed());
  std::vector<std::uint64_t> memory(3 + random.below(3));
  std::vector<std::uint32_t> node_of(memory.size());
  std::iota(node_of.begin(), node_of.end(), 0);
  for (std::uint64_t& bytes : memory) bytes = random.one_of({2, 2, 3, 4}) * kPageBytes;
  start({.node_of = node_of,
         .rules = {.mirror_width = 1, .lease = kLease, .expel = 80 * kLease},
         .limits = {.repair_window = 1, .image_bytes = 8},
         .latency = 1ms,
         .memory = memory});
  for (std::uint32_t rank : node_of) complete(r1, accumulate, Rank{rank});
  complete(r1, fence);
  pass(kLease / 4);

  const auto any = [&] { return std::uint32_t(random.below(node_of.size())); };
  const auto pause = [&](NodeId node) { job->pause(node, kLease + random.up_to(7 * kLease)); };
  NodeId exposed = kNoNode;
  std::vector<NodeId> aimed_at;
  job->on_placement = [&](const Placement& shard) {
    if (shard.mirror == kNoNode && shard.previous == kNoNode) exposed = shard.primary;
    if (shard.is_being_repaired() && shard.mirror != kNoNode) aimed_at = {shard.primary, shard.mirror};
  };
  pause(NodeId{any()});
  for (int step = 0; step < 400 && exposed == kNoNode; ++step) {
    pass(kLease / 10);
    if (!aimed_at.empty() && random.one_in(2)) pause(aimed_at[random.below(2)]);
    aimed_at.clear();
    if (random.one_in(30)) pause(NodeId{any()});
    if (const Rank reader{any()}; random.one_in(4) && is_idle(reader))
      issue(reader, random.one_of({get, accumulate}), Rank{any()});
  }
  job->on_placement = [](const Placement&) {};
  job->crash(exposed != kNoNode ? exposed : NodeId{any()}, true);
  pass(kLong);
  for (std::uint32_t rank : node_of) EXPECT_NE(placement(Rank{rank}).state, PlacementState::lost);
}

// Its rank goes on reading, and the model objects if it misses the put.
TEST_P(Holders, ANodeThatServedAloneAndWasExpelledAnswersNoGetOnceTheOldCopyServes) {
  start_full();
  const NodeId alone = pause_a_holder(5 * kLease);
  const Rank reader{raw(alone)};
  complete(reader, get);
  job->isolate(alone, kLong);
  job->store.cut_off(alone, kLong);
  job->agent(n2).conductor.propose(
      {.kind = EventKind::expel, .subject = alone, .subject_incarnation = job->agent(alone).incarnation});
  complete(r2, put);
  issue(reader, get);
  pass(kLease);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// As above, but the other holder is awake, and could take over while that node still trusts the store's last answer.
TEST_P(Holders, ADormantCopyWaitsUntilTheExpelledNodeHasStoppedAnswering) {
  start_full();
  job->cut(n0, n1, kLong);
  await([&] { return placement(r0).state == PlacementState::serving && placement(r0).mirror == kNoNode; });
  pass(2 * kLease);
  const NodeId alone = placement(r0).primary;
  job->store.cut_off(alone, kLong);
  job->agent(n2).conductor.propose(
      {.kind = EventKind::expel, .subject = alone, .subject_incarnation = job->agent(alone).incarnation});
  await([&] { return !job->view().is_live(alone); });
  pass(kLease / 16);
  complete(r2, put);
  issue(Rank{raw(alone)}, get);
  pass(kLease);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The put has reached only the primary, and its origin cannot send it again.
TEST_P(Holders, AGetShowsNoWriteThatADormantCopyLacks) {
  start({.node_of = {0, 1}});
  job->cut(n0, n1, kLong);
  issue(r1, put);
  pass(kLease / 16);
  job->pause(n1, 5 * kLease);
  await([&] { return placement(r0).state == PlacementState::serving && placement(r0).mirror == kNoNode; });
  pass(kLease);
  EXPECT_EQ(placement(r0).previous, n1);
  issue(r0, get);
  pass(kLease);
  EXPECT_FALSE(is_idle(r0));
  EXPECT_EQ(placement(r0).previous, n1);
}

// As above, but n1 never returns, and nobody says so.
TEST_P(Holders, TheLastNodeAnswersAWaitingGetOnceItHasExpelledTheOther) {
  start({.node_of = {0, 1}});
  job->cut(n0, n1, kLong);
  issue(r1, put);
  pass(kLease / 16);
  job->crash(n1, false);
  await([&] { return placement(r0).dormant; });
  issue(r0, get);
  EXPECT_TRUE(job->run_until([&] { return is_idle(r0); }, job->config.rules.expel));
  EXPECT_FALSE(job->view().is_live(n1));
}

TEST_P(Holders, ADeathInAnAccessNeedsNoRoomAndCostsNoCopy) {
  start_full();
  issue(r0, Order::access);
  run_to(r0, Point::stored);
  job->kill(r0);
  await([&] { return job->view().failed_at(r0) != 0; });
  complete(r2, put);
  EXPECT_EQ(placement(r0).epoch, 1);
  job->crash(NodeId{seed() % 2u}, true);
  complete(r2, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Holders, ADeathInAnAccessLeavesANeighboursOpenAccessAlone) {
  start();
  for (Rank rank : {r1, r0}) {
    issue(rank, Order::access);
    run_to(rank, Point::stored);
  }
  job->kill(r0);
  await([&] { return job->view().failed_at(r0) != 0; });
  complete(r2, get);
  job->process(r1).resume();
  complete(r1, get);
}

TEST_P(Holders, AMoveWaitsForTheStoreWhileTheShardServes) {
  begin_slow_move();
  for (NodeId node{0}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1}) job->store.cut_off(node, 12 * kLease);
  expect_service_for(10 * kLease);
}

TEST_P(Holders, AMoveWaitsForANewHolderThatAloneHasLostTheStore) {
  begin_slow_move();
  job->store.cut_off(placement(r0).invited, 12 * kLease);
  expect_service_for(10 * kLease);
}

TEST_P(Holders, ASwapWaitsForAMirrorThatAloneHasLostTheStore) {
  start();
  job->store.cut_off(n1, 12 * kLease);
  job->drain(n0, true);
  expect_service_for(10 * kLease);
}

// The store holds the move up until the third copy is whole. Its node answers the call, but gets no more of the log.
TEST_P(Holders, AMoveWaitsForAThirdCopyThatHasFallenBehindWhileTheShardServes) {
  begin_slow_move();
  job->store.cut_off(n0, 6 * kLease);
  pass(6 * kLease);
  ASSERT_NE(placement(r0).invited, kNoNode);
  const Rank reader = placement(r0).invited == n2 ? r3 : r2;
  job->cut(n0, placement(r0).invited, 3 * kLease);
  for (int i = 0; i < 8; ++i) {
    issue(reader, get);
    pass(kLease / 4);
    ASSERT_TRUE(is_idle(reader));
  }
}

// r0 and r1 keep the log over its quota, since each has its next write ready when one is acknowledged.
TEST_P(Holders, LocalWritersDoNotKeepARemoteOneOut) {
  start({.node_of = {0, 0, 1, 1, 2}, .limits = {.stream_window = 600, .shard_quota = 600}, .latency = 1ms});
  for (int i = 0; i < 4000; ++i)
    for (Rank rank : {r0, r1}) issue(rank, put);
  pass(kLease / 4);
  issue(r4, put);
  pass(kLease / 2);
  EXPECT_FALSE(is_idle(r0));
  EXPECT_TRUE(is_idle(r4));
}

// A turn may bring any number of messages before the lane is polled.
TEST_P(Holders, ALaneThatIsBusyWithMessagesAnswersTheRollCall) {
  start();
  NodeHeader& header = job->agent(n0).memory.header();
  ++header.roll_call;
  job->agent(n0).lanes[0].lane->on_message(n1, wire::Probe{}, {});
  EXPECT_EQ(header.inboxes[0].answered_call.load(), header.roll_call.load());
}

}  // namespace
}  // namespace ferry::sim
