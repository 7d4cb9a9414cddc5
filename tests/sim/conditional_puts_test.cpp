// A put that expects certain bytes is decided once, whichever copy is asked and however often. A get with a guess
// ends as it would without one.
#include "base/data/checksum.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

constexpr NodeId n3{3}, n4{4};  // Their ranks write nothing, so their streams' first numbers are ours.

class ConditionalPuts : public Scenario {
 protected:
  void SetUp() override {
    segment.start = 8;  // The model watches only what follows.
    start({.node_of = {0, 1, 2, 3, 4}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}});
  }
  void put(NodeId origin, std::uint64_t value, std::optional<std::uint64_t> expected = {}) {
    Action action{.segment = segment.id, .bytes = sizeof value, .verb = Verb::put};
    if (expected) action.expect(checksum_of(bytes_of(*expected)));
    const wire::Write write{.shard = shard_of(r0),
                            .epoch = placement(r0).epoch,
                            .failures = job->view().failures(),
                            .sequence = 1,
                            .action = action};
    lane_of(placement(r0).primary).on_message(origin, write, Payload(bytes_of(value)).keep());
    pass(kLease / 16);
  }
  void fail_over() {
    if (seed() % 2 == 0)
      job->crash(n0, true);
    else
      job->pause(n0, 8 * kLease);
    await_move();
    pass(kLease / 4);
  }
  // In both copies.
  void expect_outcome(std::uint64_t value, bool was_refused) {
    for (const NodeId holder : {placement(r0).primary, placement(r0).mirror}) {
      ASSERT_NE(holder, kNoNode);
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): only the lane needs the filter otherwise.
      auto& copy = const_cast<Replica&>(*lane_of(holder).copy_of(shard_of(r0)));
      EXPECT_EQ(load<std::uint64_t>(copy.find(segment.id, 8)), value);
      const Progress& progress = copy.filter()[n4];
      EXPECT_EQ(progress.applied, 1U);
      EXPECT_EQ(!progress.results.empty() && progress.results.front().result.value == 1, was_refused);
    }
  }
  Lane& lane_of(NodeId node) { return *job->agent(node).lanes[0].lane; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ConditionalPuts, testing::Combine(kSeeds, testing::Bool()));

TEST_P(ConditionalPuts, ARepeatDoesNotTakeItsOwnBytesForAConflict) {
  put(n4, 7, 0);
  expect_outcome(7, false);
  fail_over();
  put(n4, 7, 0);
  expect_outcome(7, false);
}

TEST_P(ConditionalPuts, ARefusalStandsThoughTheExpectedBytesComeLater) {
  put(n4, 7, 5);
  expect_outcome(0, true);
  put(n3, 5);
  fail_over();
  put(n4, 7, 5);
  expect_outcome(5, true);
}

TEST_P(ConditionalPuts, OneThatTheMirrorNeverGotIsDecidedAgain) {
  job->cut(n0, n1, 4 * kLease);
  put(n4, 7, 0);
  fail_over();
  put(n3, 5);
  put(n4, 7, 0);
  expect_outcome(5, true);
}

using enum Order::What;

class Guesses : public Scenario {
 protected:
  void SetUp() override {
    start({.node_of = {0, 0, 1, 2, 2}, .doubts_clocks = true});
    job->process(r1).guesses = job->process(r3).guesses = true;
    complete(r4, Order::put);
    complete(r4, fence);
    complete(r3, get);
    complete(r3, fence);
  }
  bool guesses_right(Rank rank) {
    const Process& process = job->process(rank);
    const std::uint64_t right = process.right_guesses, all = right + process.wrong_guesses;
    job->process(rank).give({.what = get, .segment = segment, .target = r0, .relayed = true});
    await([&] { return process.right_guesses + process.wrong_guesses > all; });
    return process.right_guesses > right;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Guesses, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Guesses, AreRightUntilAWrite) {
  EXPECT_TRUE(guesses_right(r3));
  complete(r4, Order::put);
  complete(r4, fence);
  EXPECT_FALSE(guesses_right(r3));
  EXPECT_TRUE(guesses_right(r3));
}

TEST_P(Guesses, AreJudgedByWhoeverHasTakenOver) {
  job->pause(n0, 8 * kLease);
  EXPECT_TRUE(guesses_right(r3));
  EXPECT_NE(placement(r0).primary, n0);
}

TEST_P(Guesses, AreNotConfirmedByAPrimaryWhoseClockHasStoodStill) {
  guesses_right(r1);
  ASSERT_TRUE(guesses_right(r1));
  constexpr Duration kFrozenFor = 6 * kLease;
  job->pause(n0, kFrozenFor);
  job->isolate(n0, kFrozenFor + kLease);
  job->store.cut_off(n0, kFrozenFor + kLease);
  complete(r4, Order::put);
  complete(r4, fence);
  job->machines[raw(n0)].watch.offset -= kFrozenFor;
  EXPECT_FALSE(guesses_right(r1));
}

}  // namespace
}  // namespace ferry::sim
