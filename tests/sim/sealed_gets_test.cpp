// Gets of sealed segments, which either copy may answer if it can prove that it is current.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class SealedGet : public Scenario {
 protected:
  static constexpr NodeId n3{3};

  // The shard of r0 is on n0 and n1, and r2 and r3 must ask over the network.
  void start_four(Duration expel = 24 * kLease) {
    start({.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = expel}});
  }
  void fetch(Rank rank) { job->process(rank).give({.what = get, .segment = segment, .relayed = true}); }
  Duration time_to_fetch(Rank rank) {
    const Time began = job->world.now();
    fetch(rank);
    while (!is_idle(rank) && job->world.now() < began + kLong / 2) pass(kLease / 128);
    return job->world.now() - began;
  }
  std::uint64_t served_by(NodeId node) { return job->agent(node).memory.header().inboxes[0].requests_served.get(); }
};
INSTANTIATE_TEST_SUITE_P(, SealedGet, testing::Combine(kSeeds, testing::Bool()));

TEST_P(SealedGet, WaitsForNoLeaseWhicheverHolderFallsSilent) {
  start_four();
  complete(r2, accumulate);
  all(seal);
  for (NodeId silent : {n0, n1}) {
    job->pause(silent, 3 * kLease);
    for (const Time end = job->world.now() + 3 * kLease; job->world.now() < end;)
      EXPECT_LT(time_to_fetch(r3), kLease / 3);
    await_return();
    pass(4 * kLease);
  }
}

TEST_P(SealedGet, IsAsPromptAfterAnOutageAsBefore) {
  start_four();
  all(seal);
  for (NodeId holder : {n0, n1}) job->network.back_off(holder, n3, kLease * 3 / 4);
  EXPECT_GT(time_to_fetch(r3), kLease / 2);
  job->pause(seed() % 2 == 0 ? n0 : n1, 3 * kLease);
  for (int i = 0; i < 4; ++i) EXPECT_LT(time_to_fetch(r3), kLease / 5);
}

// A node has failed, so a copy must know that it has no late write of that node. One that has just moved does too.
TEST_P(SealedGet, WaitsForNoLeaseIfTheMirrorFallsSilentAsTheShardComesHome) {
  start({.node_of = {0, 1, 2, 3, 4}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  job->crash(NodeId{4}, true);
  all(seal);
  job->pause(n0, 3 * kLease);
  await_move();
  await_return();
  job->pause(placement(r0).mirror, 3 * kLease);
  pass(kLease / 16);
  EXPECT_LT(time_to_fetch(r3), kLease / 3);
}

TEST_P(SealedGet, GoesBackToABusyHolderIfTheOtherIsSilent) {
  start_four();
  complete(r2, accumulate);
  all(seal);
  for (NodeId holder : {n0, n1}) job->agent(holder).thread(0).link_is_full = true;
  job->pause(seed() % 2 == 0 ? n0 : n1, 3 * kLease);
  for (int i = 0; i < 4; ++i) EXPECT_LT(time_to_fetch(r3), kLease / 3);
}

TEST_P(SealedGet, ReadsAMirrorOnItsOwnNodeThroughSharedMemory) {
  start_four();
  complete(r2, accumulate);
  all(seal);
  complete(r1, get);
  EXPECT_EQ(job->process(r1).mirror_reads, 1u);
  all(unseal);
  complete(r1, get);
  EXPECT_EQ(job->process(r1).mirror_reads, 1u);
}

TEST_P(SealedGet, MostlyAsksTheQuickerCopy) {
  start_four();
  all(seal);
  job->network.slow_down(n0, n3, kLease / 16);
  const std::uint64_t before = served_by(n0);
  for (int i = 0; i < 200; ++i) time_to_fetch(r3);
  EXPECT_LT(served_by(n0) - before, 20u);
}

TEST_P(SealedGet, SeldomAsksTwiceWhenBothCopiesAreSlow) {
  start_four();
  all(seal);
  for (NodeId holder : {n0, n1}) job->network.slow_down(holder, n3, kLease / 5);
  const std::uint64_t before = served_by(n0) + served_by(n1);
  for (int i = 0; i < 100; ++i) time_to_fetch(r3);
  EXPECT_LT(served_by(n0) + served_by(n1) - before, 120u);
}

// Its node hears nothing from the log for a moment, which is no reason to doubt that it is a member.
TEST_P(SealedGet, IsNotAnsweredByAMirrorThatMissedItsReplacement) {
  start({.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}, .store_latency = 100us});
  job->agent(n1).conductor.log.pause_until(job->world.now() + kLease / 2);
  job->agent(n0).conductor.propose(
      {.kind = EventKind::remirror, .subject = n2, .rank = r0, .epoch = placement(r0).epoch});
  pass(kLease / 16);
  issue(r3, accumulate);
  job->give_all({seal, segment});
  complete(r1, get);
}

TEST_P(SealedGet, IsNotAnsweredByAMirrorThatAFailedNodesWriteHasYetToReach) {
  start({.node_of = {1, 0, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease}});
  // The shard of r0 is on n1 and n2. Collectives go through n0, and do not need the path between those two.
  job->network.back_off(n1, n2, kLease * 3 / 4);
  issue(r3, accumulate);
  pass(kLease / 16);
  job->crash(n3, true);
  all(seal);
  issue(r2, get);
  pass(kLease);
  complete(r1, get);
}

TEST_P(SealedGet, OfAnExpelledNodeDoesNotTrustItsOldMirror) {
  start_four(3 * kLease);
  all(seal);
  job->isolate(n1, kLong);
  job->store.cut_off(n1, kLong);
  job->agent(n1).conductor.pause_until(kForever);
  for (Rank rank : {r0, r2, r3}) issue(rank, unseal);
  await([&] { return is_idle(r0) && is_idle(r2) && is_idle(r3); });
  complete(r2, accumulate);
  issue(r1, get);
  pass(kLease);
  EXPECT_FALSE(is_idle(r1));
}

// The machine that is lost has led the store, so nobody hears from the log. The shard of r0 is on n0 and n1.
class GetInAnElection : public SealedGet {
 protected:
  void SetUp() override {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 5 * kLease},
           .doubts_clocks = true});
    complete(r2, accumulate);
  }
  void expect_prompt_gets() {
    for (NodeId node{0}; raw(node) < 5; node = NodeId{raw(node) + 1}) job->store.cut_off(node, 3 * kLease);
    job->pause(seed() % 2 == 0 ? n0 : n1, 3 * kLease);
    for (const Time end = job->world.now() + 3 * kLease; job->world.now() < end;)
      EXPECT_LT(time_to_fetch(r3), kLease / 3);
  }
};
INSTANTIATE_TEST_SUITE_P(, GetInAnElection, testing::Combine(kSeeds, testing::Bool()));

TEST_P(GetInAnElection, IsAnsweredByTheOtherCopy) {
  all(seal);
  expect_prompt_gets();
}

TEST_P(GetInAnElection, IsAnsweredUnderAFirmSealToo) {
  all(seal_firmly);
  expect_prompt_gets();
}

// Its own mirror has the sealed bytes, and its clock says that the log's word has lapsed.
TEST_P(GetInAnElection, IsNotAnsweredIfItsNodeHasMissedAnUnsealing) {
  all(seal);
  job->isolate(n1, kLong);
  job->store.cut_off(n1, kLong);
  job->agent(n1).conductor.pause_until(kForever);
  job->agent(n1).memory.header().confirms_until = kNever;
  const auto others = {r0, r2, r3, r4};
  for (Rank rank : others) issue(rank, unseal);
  await([&] { return std::ranges::all_of(others, [&](Rank rank) { return is_idle(rank); }); });
  complete(r2, accumulate);
  fetch(r1);
  pass(kLease);
  EXPECT_FALSE(is_idle(r1));
}

// The node of r0 holds no mirrored shard, and is cut off from the log. So it needs the word of both holders of some
// shard. The bytes are its own, so a get waits for nothing else.
class DrainedReader : public SealedGet {
 protected:
  static constexpr NodeId n4{4};

  void SetUp() override {
    segment.unmirrored = true;
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 48 * kLease},
           .doubts_clocks = true});
    job->drain(n0, true);
    await([&] { return job->view().roles_of(n0) == 0; });
    pass(kLease);
    all(seal);
    job->store.cut_off(n0, kLong);
  }
  void TearDown() override {
    job->drain(n0, false);
    SealedGet::TearDown();
  }
};
INSTANTIATE_TEST_SUITE_P(, DrainedReader, testing::Combine(kSeeds, testing::Bool()));

TEST_P(DrainedReader, DoesNotTakeTheWordOfOneHolder) {
  for (NodeId other : {n1, n2, n3, n4})
    if (other != placement(r0).primary) job->cut(other, n0, kLease);
  EXPECT_GT(time_to_fetch(r0), kLease * 3 / 4);
}

TEST_P(DrainedReader, WaitsForNoLeaseWhicheverNodeFallsSilent) {
  for (NodeId silent : {n1, n2, n3, n4}) {
    job->pause(silent, 2 * kLease);
    for (const Time end = job->world.now() + 4 * kLease; job->world.now() < end;)
      EXPECT_LT(time_to_fetch(r0), kLease / 2);
  }
}

TEST_P(DrainedReader, WaitsForOneRoundTripHoweverLong) {
  for (NodeId other : {n1, n2, n3, n4}) job->network.slow_down(other, n0, kLease / 5);
  for (int i = 0; i < 20; ++i) EXPECT_LT(time_to_fetch(r0), kLease * 3 / 10);
}

// The two nodes that held every mirrored shard have crashed, so any of the other three can be expelled.
class ReaderAfterTotalLoss : public SealedGet {
 protected:
  static constexpr NodeId n4{4};

  void SetUp() override {
    segment.unmirrored = true;
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 4 * kLease},
           .doubts_clocks = true});
    for (NodeId node : {n0, n1, n2}) {
      job->drain(node, true);
      await([&] { return job->view().roles_of(node) == 0; });
    }
    for (NodeId node : {n3, n4}) job->crash(node, true);
    pass(kLease);
    for (Rank rank{0}; raw(rank) < 5; rank = Rank{raw(rank) + 1})
      ASSERT_EQ(placement(rank).state, PlacementState::lost);
    all(seal);
  }
};
INSTANTIATE_TEST_SUITE_P(, ReaderAfterTotalLoss, testing::Combine(kSeeds, testing::Bool()));

TEST_P(ReaderAfterTotalLoss, DoesNotTakeTheWordOfANodeThatWasFrozenWithIt) {
  constexpr Duration kFrozenFor = 30 * kLease;
  const Time wakes_at = job->world.now() + kFrozenFor;
  for (NodeId node : {n0, n1}) {
    job->pause(node, kFrozenFor);
    job->cut(node, n2, kFrozenFor + kLease);
    job->cut(n2, node, kFrozenFor + kLease);
    job->store.cut_off(node, kFrozenFor + kLease);
  }
  ASSERT_TRUE(job->run_until([&] { return !job->view().is_live(n0) && !job->view().is_live(n1); }, kFrozenFor));
  complete(r2, unseal);
  for (NodeId node : {n0, n1}) job->machines[raw(node)].watch.offset -= kFrozenFor;
  fetch(r0);
  pass(wakes_at + kLease / 2 - job->world.now());
  EXPECT_FALSE(is_idle(r0)) << "it has read a segment that is no longer sealed";
}

TEST_P(ReaderAfterTotalLoss, TakesTheWordOfTheLog) {
  for (int i = 0; i < 4; ++i) EXPECT_LT(time_to_fetch(r0), kLease / 2);
}

}  // namespace
}  // namespace ferry::sim
