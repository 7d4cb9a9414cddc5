// A move that nothing forces, while any set of nodes loses the view store at any of its steps.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Moves : public Scenario {
 protected:
  static constexpr NodeId kOrigin{5};
  enum Party { primary = 1, mirror = 2, third = 4, bystanders = 8, everybody = 15 };

  // Each node has one rank. Draining n1 replaces the mirror of r0, and draining n0 first swaps its holders.
  // Runs until the log has taken `events` events about that shard, and a random part of a round trip more.
  void move_until(NodeId drained, int events, int writes = 20) {
    start({.node_of = {0, 1, 2, 3, 4, 5}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}});
    job->store.on_change = [this, earlier = job->store.on_change](const Event& event, const View& before) {
      earlier(event, before);
      steps_ += before.placement(shard_of(r0, false)) != placement(r0);
      if (placement(r0).invited != kNoNode) third_ = placement(r0).invited;
      if (steps_ == last_step_ && strike_) job->world.after(delay_, std::exchange(strike_, {}));
    };
    last_step_ = events;
    delay_ = is_prompt_ ? 1ns : job->world.random.any_scale_up_to(4 * job->config.store_latency);
    for (int i = 0; i < writes; ++i)
      for (Rank rank : {r0, r1, Rank{raw(kOrigin)}}) issue(rank, accumulate);
    job->drain(drained, true);
    await([&] { return !strike_; });
    pass(delay_);
  }
  void cut_off(int parties, Duration duration) {
    for (NodeId node{0}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1})
      if (parties & (node == n0 ? primary : node == n1 ? mirror : node == third_ ? third : bystanders))
        job->store.cut_off(node, duration);
  }
  void expect_service(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (Process& process : job->processes)
        for (const Order::What what : {accumulate, fence, get}) issue(process.rank, what);
      pass(kLease);
      for (Process& process : job->processes) ASSERT_TRUE(process.is_idle()) << "rank " << raw(process.rank);
      ASSERT_TRUE(placement(r0).state == PlacementState::serving && placement(r0).mirror != kNoNode);
    }
  }
  void end_story() {
    job->finish();
    EXPECT_EQ(job->world.violation(), "");
  }

  // The primary loses the store just too late to know. Both other nodes follow its log until the store is back.
  void leave_proposal_hanging(Duration outage) {
    strike_ = [=, this] { job->store.cut_off(n0, outage); };
    is_prompt_ = true;
    move_until(n1, 1);
    pass(kLease);
  }
  // The move lands, but n0 and `companion` hear of nothing more. They are expelled, and still answer each other.
  void expect_no_stale_get(NodeId drained, int step, NodeId companion) {
    strike_ = [=, this] {
      for (const NodeId cut : {n0, companion}) {
        job->store.cut_off(cut, kLong);
        for (NodeId node{0}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1})
          if (node != n0 && node != companion) job->cut(cut, node, kLong), job->cut(node, cut, kLong);
      }
      job->agent(kOrigin).conductor.propose(
          {.kind = EventKind::expel, .subject = n0, .subject_incarnation = job->agent(n0).incarnation});
    };
    is_prompt_ = true;
    move_until(drained, step, 0);
    complete(Rank{raw(kOrigin)}, put);
    complete(Rank{raw(kOrigin)}, fence);
    issue(r0, get);
    pass(kLease);
  }

  std::function<void()> strike_;
  int steps_ = 0, last_step_ = 0;
  NodeId third_ = kNoNode;
  bool is_prompt_ = seed() <= 3;

 private:
  Duration delay_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Moves, testing::Combine(testing::Range(1, 7), testing::Values(true)));

TEST_P(Moves, AShardServesWhoeverLosesTheStoreAtWhicheverStep) {
  for (const NodeId drained : {n0, n1})
    for (int step = 1; step <= 3; ++step)
      for (int parties = 1; parties <= everybody; ++parties) {
        SCOPED_TRACE(fmt::format("n{} drained, step {}, parties {}", raw(drained), step, parties));
        if (job) end_story();
        steps_ = 0;
        strike_ = [=, this] { cut_off(parties, 4 * kLease); };
        move_until(drained, step);
        expect_service(3);
      }
}

// Some holders never hear of the move before they have failed or been replaced. The model checks what gets return.
TEST_P(Moves, AHolderMayFailAtAnyStepWhileOthersLackTheStore) {
  for (const NodeId drained : {n0, n1})
    for (int step = 1; step <= 3; ++step)
      for (const int parties : {0, int(primary), int(mirror), int(everybody)})
        for (int fault = 0; fault < 6; ++fault) {
          SCOPED_TRACE(fmt::format("n{} drained, step {}, parties {}, fault {}", raw(drained), step, parties, fault));
          if (job) end_story();
          steps_ = 0;
          strike_ = [=, this] {
            const NodeId victim = fault % 2 == 0 ? placement(r0).primary : placement(r0).mirror;
            cut_off(parties, 3 * kLease);
            if (fault < 2) return job->crash(victim, true);
            fault < 4 ? job->isolate(victim, 4 * kLease) : job->pause(victim, 4 * kLease);
          };
          move_until(drained, step);
          for (int round = 0; round < 24; ++round, pass(kLease / 8))
            for (Process& process : job->processes)
              if (process.is_idle()) issue(process.rank, raw(process.rank) == 5 ? put : get);
          EXPECT_NE(placement(r0).state, PlacementState::lost);
        }
}

TEST_P(Moves, AnOldPrimaryAnswersNoGetAfterASwapThatItMissed) { expect_no_stale_get(n0, 1, n0); }
TEST_P(Moves, AnOldMirrorsLeaseIsNotEnoughOnceItMayHaveBeenReplaced) { expect_no_stale_get(n1, 2, n1); }

TEST_P(Moves, AProposalThatLandsLateFindsEveryFencedWriteInTheThirdCopy) {
  leave_proposal_hanging(2 * kLease);
  job->cut(n0, third_, kLong);
  for (const Order::What what : {put, fence}) issue(Rank{raw(kOrigin)}, what);
  last_step_ = 2;
  strike_ = [this] {
    EXPECT_EQ(placement(r0).mirror, third_);
    job->crash(n0, true);
  };
  await([&] { return !strike_; });
  complete(Rank{raw(kOrigin)}, get);
}

TEST_P(Moves, AnAllocationThatOneOfThreeCopiesRefusesFailsOnAllAndHoldsNothingUp) {
  leave_proposal_hanging(8 * kLease);
  job->machines[raw(seed() % 2 == 0 ? n1 : third_)].full_until = job->world.now() + kLease;
  const Segment first = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  job->give_all({alloc, segment});
  const auto has_refusal = [&](NodeId node) {
    const Replica* copy = job->agent(node).lanes[0].lane->copy_of(shard_of(r0, false));
    return !const_cast<Replica*>(copy)->filter()[n0].results.empty();
  };
  for (const Time end = job->world.now() + kLease; !has_refusal(n0) && job->world.now() < end;) pass(1us);
  job->process(r0).pause_until(job->world.now() + kLease / 2);  // Its next write would say that it has heard.
  pass(kLease / 4);
  for (const NodeId node : {n0, n1, third_}) EXPECT_TRUE(has_refusal(node));
  pass(2 * kLease);
  segment = first;
  expect_service(3);
  EXPECT_EQ(placement(r0).epoch, 1);
  await([&] { return placement(r0).mirror == third_ && placement(r0).giver == kNoNode; });
  EXPECT_EQ(placement(r0).epoch, 2);
}

}  // namespace
}  // namespace ferry::sim
