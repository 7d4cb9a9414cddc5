// A move that nothing forces, while any set of nodes loses the view store at any of its steps.
#include <numeric>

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
    start(config_);
    pass(idle_);
    job->store.on_change = [this, earlier = job->store.on_change](const Event& event, const View& before) {
      earlier(event, before);
      steps_ += before.placement(shard_of(r0)) != placement(r0);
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
    strike_ = [=, this] {
      job->store.on_proposal = [=, this, done = false](const Event& event) mutable {
        if (event.kind == EventKind::move && event.rank == r0 && !std::exchange(done, true))
          job->store.cut_off(n0, outage);
      };
    };
    is_prompt_ = true;
    move_until(n1, 1);
    pass(kLease / 2);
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

  const Replica& copy_on(NodeId node) { return *job->agent(node).lanes[0].lane->copy_of(shard_of(r0)); }
  bool has_refusal(NodeId node) { return !const_cast<Replica&>(copy_on(node)).filter()[n0].results.empty(); }

  Config config_{.node_of = {0, 1, 2, 3, 4, 5}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}};
  Duration idle_{};  // Before the move.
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

// The store hangs before the third copy is whole, and that copy's node dies unreported before the store is back.
TEST_P(Moves, NoMirrorIsGivenUpForANodeThatHasDiedWhileTheStoreHung) {
  strike_ = [this] { job->store.cut_off(n0, 3 * kLease / 4); };
  is_prompt_ = true;
  move_until(n1, 1);
  pass(kLease / 2);
  job->crash(third_, false);
  pass(kLease / 2);
  job->crash(n0, true);
  complete(r1, get);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

TEST_P(Moves, NoMirrorIsGivenUpByAProposalThatHasOutlastedTheNewOne) {
  leave_proposal_hanging(2 * kLease);
  job->crash(third_, false);
  pass(3 * kLease / 4);
  job->crash(n0, true);
  job->run_until([&] { return !job->view().is_live(third_); }, 1000 * kLease);
  EXPECT_NE(placement(r0).state, PlacementState::lost);
}

// The same, whichever event the store hangs on. What was sent to it outlasts its sender. Once the primary has confirmed
// a write without the old mirror, that copy must no longer be used, which the model checks.
TEST_P(Moves, AnOldMirrorStandsInOnlyIfItHasNotBeenReleased) {
  for (const EventKind kind : {EventKind::move, EventKind::handed_over, EventKind::retire}) {
    SCOPED_TRACE(raw(kind));
    if (job) end_story();
    steps_ = 0;
    bool hangs = false;
    strike_ = [&] {
      job->store.on_proposal = [&](const Event& event) {
        if (event.kind != kind || event.rank != r0 || std::exchange(hangs, true)) return;
        for (const NodeId node : {n0, n1, third_}) job->store.cut_off(node, 3 * kLease / 4);
        job->world.after(kind == EventKind::retire ? kLease / 2 : 1ns, [this] { job->crash(third_, false); });
      };
    };
    is_prompt_ = true;
    move_until(n1, 1);
    await([&] { return hangs; });
    job->store.on_proposal = [](const Event&) {};
    for (const Order::What what : {put, fence}) issue(Rank{raw(kOrigin)}, what);
    pass(kLease / 2);
    EXPECT_EQ(is_idle(Rank{raw(kOrigin)}), kind == EventKind::retire);
    pass(kind == EventKind::retire ? kLease / 16 : 3 * kLease / 8);
    job->crash(n0, true);
    job->give_up(third_);
    pass(4 * kLease);
    EXPECT_EQ(placement(r0).state == PlacementState::lost, kind == EventKind::retire);
  }
}

TEST_P(Moves, AShardDoesNotWaitLongForAnOldMirrorThatIsPaused) {
  strike_ = [this] { job->pause(n1, kLong); };
  is_prompt_ = true;
  move_until(n1, 2);
  for (const Order::What what : {put, fence}) issue(Rank{raw(kOrigin)}, what);
  pass(2 * kLease);
  EXPECT_TRUE(is_idle(Rank{raw(kOrigin)}));
}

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

TEST_P(Moves, AnAllocationThatOneOfThreeCopiesRefusesFailsAndHoldsNothingUp) {
  leave_proposal_hanging(8 * kLease);
  const NodeId full = seed() % 2 == 0 ? n1 : third_;
  job->machines[raw(full)].full_until = job->world.now() + kLease;
  const Segment first = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  job->give_all({alloc, segment});
  for (const Time end = job->world.now() + kLease; !has_refusal(n0) && job->world.now() < end;) pass(1us);
  job->process(r0).pause_until(job->world.now() + kLease / 2);  // Its next write would say that it has heard.
  pass(kLease / 4);
  for (const NodeId node : {n0, full}) EXPECT_TRUE(has_refusal(node));
  pass(2 * kLease);
  EXPECT_TRUE(is_idle(r0) && !job->process(r0).allocations().contains(segment.id));
  segment = first;
  expect_service(3);
  EXPECT_EQ(placement(r0).epoch, 1);
  await([&] { return placement(r0).mirror == third_ && placement(r0).giver == kNoNode; });
  EXPECT_EQ(placement(r0).epoch, 2);
}

// The mirror could take over alone and confirm the allocation, and the primary's dormant copy would still count.
TEST_P(Moves, ThePrimaryKeepsASegmentThatItsMirrorMayYetConfirm) {
  config_.memory = {16 * MiB, 16 * MiB, 16 * MiB, 16 * MiB, 32 * KiB, 16 * MiB};
  leave_proposal_hanging(4 * kLease);
  ASSERT_EQ(third_, NodeId{4});
  job->agent(third_).lanes[0].pause_until(job->world.now() + kLease / 4);
  segment = Segment{.id = SegmentId{kSegmentSlots + 2}, .start = 64 * KiB};
  job->cut(n1, n0, kLease / 2);
  job->give_all({alloc, segment});
  pass(kLease / 8);
  job->cut(n0, n1, kLease / 2);
  pass(kLease / 4);
  ASSERT_TRUE(has_refusal(n0) && !has_refusal(n1) && copy_on(n1).segments().contains(segment.id));
  EXPECT_TRUE(copy_on(n0).segments().contains(segment.id));
}

// The mirror said that while its copy was still being made, as far as it knew. It has since taken the shard.
TEST_P(Moves, ALateComplaintOfSilenceDoesNotUndoASwap) {
  strike_ = [this] {
    job->store.cut_off(n1, kLease / 2);
    job->agent(n1).conductor.propose({.kind = EventKind::decline, .rank = r0, .epoch = 1, .status = kOutOfTouch});
  };
  is_prompt_ = true;
  move_until(n0, 1, 0);
  last_step_ = 2;
  strike_ = [this] { job->store.cut_off(n1, 4 * kLease); };
  await([&] { return !strike_; });
  for (const Order::What what : {put, fence}) complete(Rank{raw(kOrigin)}, what);
  complete(r1, get);
}

// A node that leaves with no roles exits at once.
TEST_P(Moves, AMirrorIsNotReplacedByANodeThatHasBeenToldToGoMeanwhile) {
  leave_proposal_hanging(2 * kLease);
  const NodeId leaver = third_;
  job->agent(leaver).conductor.propose({.kind = EventKind::vacate, .subject = leaver, .status = raw(Vacancy::drained)});
  job->on_placement = [=, this](const Placement&) { EXPECT_NE(placement(r0).mirror, leaver); };
  await([&] { return placement(r0).mirror != n1; });
  job->on_placement = [](const Placement&) {};
}

// The primary invites the home and then swaps for another reason, with a mirror on the home's machine.
TEST_P(Moves, AnInvitationThatCrossesASwapLeavesTheCopiesOnTwoMachines) {
  config_.nodes_per_machine = 2;
  start(config_);
  job->drain(n0, true);
  await([&] { return job->view().roles_of(n0) == 0 && placement(r0).giver == kNoNode; });
  const NodeId leader = placement(r0).primary;
  const auto propose = [&](EventKind kind, NodeId subject) {
    job->agent(leader).conductor.propose({.kind = kind, .subject = subject, .rank = r0, .epoch = placement(r0).epoch});
  };
  if (placement(r0).mirror != n1) propose(EventKind::remirror, n1);
  await([&] { return placement(r0).mirror == n1 && placement(r0).state == PlacementState::serving; });
  job->agent(leader).lanes[0].pause_until(job->world.now() + kLease / 4);
  job->drain(leader, true);
  pass(kLease / 5);
  job->store.cut_off(leader, kLease / 2);
  propose(EventKind::invite, n0);
  job->agent(n0).conductor.propose({.kind = EventKind::reoccupy, .subject = n0, .status = raw(Vacancy::drained)});
  bool has_crossed = false;
  job->on_placement = [&](const Placement&) {
    const Placement shard = placement(r0);
    EXPECT_TRUE(job->view().are_apart(shard.primary, shard.mirror));
    if (shard.primary == n1 && shard.invited == n0 && !std::exchange(has_crossed, true))
      job->store.cut_off(n1, kLease / 4);
  };
  await_return();
  job->on_placement = [](const Placement&) {};
  EXPECT_TRUE(has_crossed);
}

TEST_P(Moves, GetsDoNotWaitForAThirdCopysNodeThatHasGrantedNoLease) {
  config_.node_of = {0, 1, 2, 3, 4, 5, 6, 7};  // So that it is no neighbour of n0.
  idle_ = 4 * kLease;                          // And no partner in a collective.
  strike_ = [this] {
    job->agent(n0).conductor.pause_until(job->world.now() + kLease / 8);
    job->world.after(kLease / 10, [this] { job->agent(third_).conductor.pause_until(job->world.now() + kLease); });
  };
  is_prompt_ = true;
  move_until(n1, 1, 0);
  pass(kLease / 2);
  issue(Rank{raw(kOrigin)}, get);
  pass(kLease / 4);
  EXPECT_TRUE(is_idle(Rank{raw(kOrigin)}));
}

// The third copy's node is much further away than the mirror, which would let writers run far ahead of it.
class BusyMoves : public Moves {
 protected:
  void drain_mirror_under_load() {
    config_.limits = {.stream_window = 600, .shard_quota = 1200, .third_copy_backlog = 2400};
    config_.latency = 1ms;
    start(config_);
    for (NodeId node{2}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1})
      job->network.slow_down(n0, node, kLease / 16);
    for (int i = 0; i < 6000; ++i)
      for (Rank rank : {r0, r1}) issue(rank, put);
    job->drain(n1, true);
    await([&] { return placement(r0).invited != kNoNode; });
    third_ = placement(r0).invited;
  }
};

TEST_P(BusyMoves, WritersDoNotOutrunAThirdCopy) {
  drain_mirror_under_load();
  await([&] { return placement(r0).invited == kNoNode; });
  EXPECT_EQ(placement(r0).mirror, third_);
  EXPECT_FALSE(is_idle(r0));
}

TEST_P(BusyMoves, WritersSoonStopWaitingForAThirdCopyThatIsSilent) {
  drain_mirror_under_load();
  pass(kLease / 8);
  job->pause(third_, 2 * kLease);
  pass(kLease / 16);  // Its last acknowledgements are on their way.
  const Placement before = placement(r0);
  pass(kLease / 4 + kLease / 16);
  EXPECT_EQ(before.invited, third_);
  EXPECT_NE(placement(r0), before);  // They have filled its backlog.
}

INSTANTIATE_TEST_SUITE_P(Seeds, BusyMoves, testing::Combine(testing::Range(1, 4), testing::Bool()));

// A failed node's last write has reached the mirror, and not the third copy, which then takes over.
TEST_P(Moves, AMirrorThatMayBeReplacedShowsNoSealedWriteThatTheThirdCopyLacks) {
  leave_proposal_hanging(4 * kLease);
  job->network.back_off(n0, third_, kLong);
  issue(Rank{raw(kOrigin)}, accumulate);
  pass(kLease / 16);
  job->crash(kOrigin, true);
  job->give_all({seal, segment});
  pass(kLease / 8);
  // The news of these moves brings n0 that of the crash.
  job->agent(n2).conductor.propose({.kind = EventKind::vacate, .subject = n2, .status = raw(Vacancy::drained)});
  await([&] { return is_idle(r1); });
  ASSERT_EQ(placement(r0).mirror, n1);
  issue(r1, get);
  last_step_ = 2;
  strike_ = [this] { job->crash(n0, true); };
  await([&] { return !strike_; });
  complete(r2, get);
}

TEST_P(Moves, APrimaryWithoutTheStoreHearsThatTheThirdCopysNodeHasFailed) {
  leave_proposal_hanging(8 * kLease);
  job->crash(third_, true);
  for (const Order::What what : {accumulate, fence, get}) issue(Rank{raw(kOrigin)}, what);
  pass(kLease);
  EXPECT_TRUE(is_idle(Rank{raw(kOrigin)}));
}

// The home shares a machine with the one holder that is not drained, so each try takes a swap, and then a swap back.
TEST_P(Moves, AWayHomeThatKeepsFailingIsTriedEverMoreRarely) {
  config_.nodes_per_machine = 2;
  start(config_);
  job->drain(n0, true);
  await([&] { return job->view().roles_of(n0) == 0 && placement(r0).giver == kNoNode; });
  const NodeId leader = placement(r0).primary;
  if (placement(r0).mirror != n1)
    job->agent(leader).conductor.propose(
        {.kind = EventKind::remirror, .subject = n1, .rank = r0, .epoch = placement(r0).epoch});
  await([&] { return placement(r0).mirror == n1 && placement(r0).state == PlacementState::serving; });
  for (NodeId node = n2; raw(node) < job->nodes(); node = NodeId{raw(node) + 1}) job->drain(node, true);
  await([&] { return placement(r0).primary == n1 && job->view().roles_of(n0) == 0; });
  pass(kLease);
  std::set<std::uint32_t> tries;
  job->on_placement = [&](const Placement&) {
    const Placement shard = placement(r0);
    if (shard.invited != n0 || shard.primary == n1 || !tries.insert(shard.transfer()).second) return;
    job->store.cut_off(n0, kLease / 8);
    job->agent(shard.primary)
        .conductor.propose({.kind = EventKind::decline, .rank = r0, .epoch = shard.transfer(), .status = kOutOfTouch});
  };
  job->drain(n0, false);
  pass(16 * kLease);
  job->on_placement = [](const Placement&) {};
  EXPECT_GE(tries.size(), 2u);
  EXPECT_LE(tries.size(), 6u);
}

// Its rank dies before it drops the segment, so the copies differ by that until one of them is made anew.
TEST_P(Moves, ASegmentThatOnlyOneCopyKeepsHarmsNoSwapOrTakeover) {
  constexpr NodeId n4{4};
  config_.memory = {16 * MiB, 16 * MiB, 16 * MiB, 16 * MiB, 1 * MiB, 16 * MiB};
  config_.limits = {.repair_window = 4 * KiB, .image_bytes = 4 * KiB};
  segment.extra = 32 * KiB;
  int broken = 0;
  for (int story = 0; story < 8; ++story) {
    SCOPED_TRACE(story);
    const bool swaps = story & 1, pauses_n0 = story & 2, breaks_repair = story & 4;
    if (job) end_story();
    steps_ = 0;
    leave_proposal_hanging(3 * kLease);
    const Segment refused{.id = SegmentId{kSegmentSlots + 2}, .start = 1 * MiB};
    job->give_all({alloc, refused});
    for (const Time end = job->world.now() + kLease; !has_refusal(n0) && job->world.now() < end;) pass(1us);
    job->kill(r0);
    await([&] { return placement(r0).mirror == n4 && placement(r0).giver == kNoNode; });
    ASSERT_TRUE(copy_on(n0).segments().contains(refused.id) && !copy_on(n4).segments().contains(refused.id));
    if (swaps) {
      job->agent(n0).conductor.propose({.kind = EventKind::vacate, .subject = n0, .status = raw(Vacancy::drained)});
      await_move();
      job->agent(n0).conductor.propose({.kind = EventKind::reoccupy, .subject = n0, .status = raw(Vacancy::drained)});
    }
    bool is_breaking = breaks_repair;
    job->on_placement = [&](const Placement&) {
      if (placement(r0).is_being_repaired() && std::exchange(is_breaking, false))
        ++broken, job->pause(placement(r0).primary, 6 * kLease);
    };
    job->pause(pauses_n0 ? n0 : n4, 3 * kLease);
    for (int round = 0; round < 24; ++round, pass(kLease / 2))
      for (const Order::What what : {accumulate, fence, get}) issue(Rank{raw(kOrigin)}, what);
    job->on_placement = [](const Placement&) {};
    await([&] { return placement(r0).state == PlacementState::serving && placement(r0).mirror != kNoNode; });
    job->crash(placement(r0).mirror, true);  // The audit demands equal copies.
  }
  EXPECT_GT(broken, 0);
}

// The store tells one node of a swap, and stops. Until a node hears of it, its ranks cannot reach that shard.
TEST(MovesInALargeJob, EveryNodeHearsOfOneWithinALease) {
  Config config{.node_of = std::vector<std::uint32_t>(kMostNodes)};
  std::iota(config.node_of.begin(), config.node_of.end(), 0);
  for (const NodeId told : {n0, NodeId{kMostNodes / 2}}) {
    Cluster job(config, 1, getenv("SIM_TRACE"));
    job.world.run_for(4 * kLease);
    const auto has_swapped = [&] { return job.view().placement(shard_of(r0)).primary != n0; };
    job.store.on_change = [&](const Event&, const View&) {
      for (const std::uint32_t node : config.node_of)
        if (has_swapped() && NodeId{node} != told) job.store.cut_off(NodeId{node}, kLong);
    };
    job.drain(n0, true);
    ASSERT_TRUE(job.run_until(has_swapped, kLong));
    const auto has_heard = [&](std::uint32_t node) {
      return job.agent(NodeId{node}).memory.entry(shard_of(r0)).primary != n0;
    };
    EXPECT_TRUE(job.run_until([&] { return std::ranges::all_of(config.node_of, has_heard); }, kLease));
  }
}

}  // namespace
}  // namespace ferry::sim
