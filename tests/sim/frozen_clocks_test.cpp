// A node is frozen together with its clock, so it wakes with leases that seem to hold.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class FrozenClock : public Scenario {
 protected:
  // Its rank reads before the node has heard anything, and the model expects the write that was fenced meanwhile.
  void read_after_waking(bool relayed) {
    constexpr Duration kFrozenFor = 6 * kLease;
    const Time wakes_at = job->world.now() + kFrozenFor;
    job->pause(n0, kFrozenFor);
    job->isolate(n0, kFrozenFor + kLease);
    job->store.cut_off(n0, kFrozenFor + kLease);
    complete(r4, put);
    ASSERT_LT(job->world.now(), wakes_at);
    job->machines[raw(n0)].watch.offset -= kFrozenFor;
    job->process(r0).give({.what = get, .segment = segment, .target = r0, .relayed = relayed});
    await([&] { return is_idle(r0); });
  }
  void start_without_trust() { start({.node_of = {0, 0, 1, 1, 2}, .doubts_clocks = true}); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FrozenClock, testing::Combine(kSeeds, testing::Bool()));

TEST_P(FrozenClock, ARankThatDoesNotTrustItReadsNoOldBytes) {
  start_without_trust();
  read_after_waking(false);
}

TEST_P(FrozenClock, ALaneThatDoesNotTrustItSendsNoOldBytes) {
  start_without_trust();
  read_after_waking(true);
}

// This is expected to fail, since FERRY_TRUST_CLOCK=on gives that up: see docs/not-promised.md.
TEST_P(FrozenClock, DISABLED_ARankThatTrustsItReadsNoOldBytes) {
  start({.node_of = {0, 0, 1, 1, 2}, .doubts_clocks = false});
  read_after_waking(false);
}

// The node served alone, beside a dormant copy. For all it knows on waking, it was expelled and that copy took over.
TEST_P(FrozenClock, ALoneCopyAnswersOnlyOnceItHasHeardFromOthers) {
  start({.node_of = {0, 0, 1, 1}, .doubts_clocks = true});
  job->pause(n1, 6 * kLease);
  await([&] { return placement(r0).dormant && placement(r0).serves(); });
  pass(kLease);
  complete(r0, get);
  constexpr Duration kFrozenFor = 6 * kLease;
  job->pause(n0, kFrozenFor);
  job->isolate(n0, kFrozenFor + kLease);
  job->store.cut_off(n0, kFrozenFor + kLease);
  pass(kFrozenFor - kLease / 4);
  job->machines[raw(n0)].watch.offset -= kFrozenFor;
  issue(r0, get);
  pass(kLease);
  EXPECT_FALSE(is_idle(r0)) << "it has answered without hearing from anybody";
  await([&] { return is_idle(r0); });
}

// The origin of a remote get asks the mirror itself. Each node has one rank. The shard of r0 is on n0 and n1.
class Witnessed : public Scenario {
 protected:
  static constexpr NodeId kOrigin{5};
  static constexpr Rank kReader{5};
  static constexpr Duration kFrozenFor = 8 * kLease, kTrip = kLease / 16;

  void SetUp() override {
    start({.node_of = {0, 1, 2, 3, 4, 5},
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 48 * kLease},
           .latency = 50us,
           .doubts_clocks = true});
    ASSERT_EQ(placement(r0).mirror, n1);
    for (int i = 0; i < 3; ++i) complete(kReader, get), pass(kLease / 2);
  }
  Duration time_to_get(Rank reader = kReader) {
    const Time began = job->world.now();
    issue(reader, get);
    while (!is_idle(reader) && job->world.now() < began + kLong) pass(kTrip / 32);
    return job->world.now() - began;
  }
  void slow_all_links() {
    for (NodeId from : {n0, n1, kOrigin})
      for (NodeId to : {n0, n1, kOrigin}) job->network.slow_down(from, to, kTrip / 2);
  }
  // Until a lease after they have woken they hear only each other, and the origin hears `also`.
  void freeze(std::vector<NodeId> nodes, NodeId also = kNoNode) {
    frozen_ = std::move(nodes);
    wakes_at_ = job->world.now() + kFrozenFor;
    for (const NodeId node : frozen_) {
      job->pause(node, kFrozenFor);
      job->store.cut_off(node, kFrozenFor + kLease);
      for (NodeId other{0}; raw(other) < job->nodes(); other = NodeId{raw(other) + 1})
        if (std::ranges::count(frozen_, other) == 0 && !(node == kOrigin && other == also))
          job->cut(other, node, kFrozenFor + kLease);
    }
  }
  void overwrite() {
    complete(r4, put);
    complete(r4, fence);
    ASSERT_LT(job->world.now(), wakes_at_);
    pass(wakes_at_ - job->world.now() - 1ms);
    for (const NodeId node : frozen_) job->machines[raw(node)].watch.offset -= kFrozenFor;
  }

  std::vector<NodeId> frozen_;
  Time wakes_at_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Witnessed, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Witnessed, AGetTakesOneRoundTrip) {
  slow_all_links();
  for (int i = 0; i < 10; ++i) EXPECT_LT(time_to_get(), kTrip * 3 / 2);
}

TEST_P(Witnessed, SoDoesOneFromTheMirrorsNode) {
  slow_all_links();
  for (int i = 0; i < 10; ++i) EXPECT_LT(time_to_get(r1), kTrip * 3 / 2);
}

TEST_P(Witnessed, AnOriginThatWasFrozenWithThePrimaryReadsNoOldBytes) {
  freeze({n0, kOrigin});
  overwrite();
  complete(kReader, get);
}

// The old primary still has the bytes that are guessed.
TEST_P(Witnessed, NorDoesItTakeThatPrimarysWordForAGuess) {
  job->process(kReader).guesses = true;
  complete(kReader, get);
  await([&] { return job->process(kReader).right_guesses == 1; });
  freeze({n0, kOrigin});
  overwrite();
  complete(kReader, get);
  await([&] { return job->process(kReader).right_guesses + job->process(kReader).wrong_guesses == 2; });
  EXPECT_EQ(job->process(kReader).wrong_guesses, 1);
}

// The origin wakes with no view but the old one, and can reach both of that view's holders.
TEST_P(Witnessed, AMirrorThatHasTakenOverDoesNotVouch) {
  freeze({n0, kOrigin}, n1);
  overwrite();
  complete(kReader, get);
}

// Nobody else can go on with the shard, so the two are right to answer, and need no word from anybody.
TEST_P(Witnessed, BothHoldersMayBeFrozen) {
  freeze({n0, n1, kOrigin});
  issue(r4, put);
  issue(r4, fence);
  pass(kFrozenFor - 1ms);
  EXPECT_FALSE(is_idle(r4));
  for (const NodeId node : frozen_) job->machines[raw(node)].watch.offset -= kFrozenFor;
  EXPECT_LT(time_to_get(), kLease / 2);
}

// The move lands, and the third copy takes over. Neither old holder has seen that, and the origin knows of no move.
TEST_P(Witnessed, TheMirrorsWordIsNotEnoughDuringAMove) {
  for (const NodeId node : {n1, kOrigin}) job->store.cut_off(node, kFrozenFor);
  job->store.on_change = [this, earlier = job->store.on_change](const Event& event, const View& before) {
    earlier(event, before);
    if (frozen_.empty() && placement(r0).giver == n0) freeze({n0, n1, kOrigin});
  };
  job->drain(n1, true);
  await([&] { return !frozen_.empty(); });
  overwrite();
  complete(kReader, get);
}

// The mirror answers the origin, but the write never reaches it.
TEST_P(Witnessed, AWriteThatTheMirrorLacksStaysHidden) {
  job->cut(n0, n1, kLong);
  issue(r0, put);
  pass(kLease / 16);
  issue(kReader, get);
  pass(kLease / 4);
  EXPECT_FALSE(is_idle(kReader));
  job->crash(n0, true);
  await([&] { return is_idle(kReader); });
  complete(kReader, get);
}

TEST_P(Witnessed, AMirrorThatTheOriginCannotReachDelaysOneGet) {
  job->cut(kOrigin, n1, 4 * kLease);
  EXPECT_LT(time_to_get(), kLease / 6);
  for (const Time end = job->world.now() + 3 * kLease; job->world.now() < end; pass(kLease / 8))
    EXPECT_LT(time_to_get(), kLease / 16);
  pass(8 * kLease);
  complete(kReader, get);
  pass(kLease / 2);
  slow_all_links();
  EXPECT_LT(time_to_get(), kTrip * 3 / 2) << "it is not relied on again";
}

// A rank reads its node's bytes itself, and the answer to a later question proves its ticket.
class Ticketed : public Witnessed {
 protected:
  Process& reader() { return job->process(r0); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Ticketed, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Ticketed, ManyGetsShareOneRoundTrip) {
  slow_all_links();
  const std::uint64_t reads = reader().direct_reads,
                      served = job->agent(n0).memory.header().inboxes[0].requests_served.get();
  for (int i = 0; i < 3; ++i) issue(r0, get);
  const Duration took = time_to_get(r0);
  EXPECT_GT(took, kTrip * 3 / 4);
  EXPECT_LT(took, kTrip * 3 / 2);
  EXPECT_EQ(reader().direct_reads, reads + 4);
  EXPECT_EQ(job->agent(n0).memory.header().inboxes[0].requests_served.get(), served);
}

TEST_P(Ticketed, ASealedGetOnALongLinkWaitsForNoEarlierQuestion) {
  all(seal);
  slow_all_links();
  job->agent(n0).conductor.pause_until(job->world.now() + 4 * kTrip);  // It would measure no round trip here.
  job->agent(n0).memory.header().pace.round_trip = kTrip;
  issue(r0, get);
  pass(kTrip / 4);
  EXPECT_LT(time_to_get(r0), kTrip * 5 / 4);
}

TEST_P(Ticketed, OldBytesAreFetchedAgainFromTheNewPrimary) {
  freeze({n0});
  overwrite();
  complete(r0, get);
  EXPECT_EQ(reader().lapsed_tickets, 1U);
}

// The mirror may take over as soon as it has answered.
TEST_P(Ticketed, AnAnswerProvesNoLaterTicket) {
  slow_all_links();
  for (const bool is_sealed : {false, true}) {
    if (is_sealed) all(seal);
    issue(r0, get);
    pass(kTrip * 3 / 4);
    EXPECT_GE(time_to_get(r0), kTrip);
  }
}

TEST_P(Ticketed, SealedBytesWaitUntilAnotherMachineAnswers) {
  all(seal);
  complete(r0, get);
  job->isolate(n0, kLease / 2);
  job->store.cut_off(n0, kLease / 2);
  const std::uint64_t reads = reader().direct_reads;
  issue(r0, get);
  pass(kLease / 4);
  EXPECT_EQ(reader().direct_reads, reads + 1);
  EXPECT_FALSE(is_idle(r0));
  await([&] { return is_idle(r0); });
}

}  // namespace
}  // namespace ferry::sim
