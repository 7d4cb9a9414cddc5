// A node whose link is far slower than the others gives up its roles. The simulated network has delays and no
// bandwidth, so a link carries what fits in a window: one with six times the delay is six times slower.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Shedding : public Scenario {
 protected:
  static constexpr std::uint32_t kNodes = 6;
  static constexpr Duration kDelay = kLease / 128;

  void start_six(std::vector<std::uint64_t> memory = {}) {
    start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}, .latency = 20us, .memory = memory});
  }
  // The paths of one node have the first delay, and all others the second.
  void set_delays(Duration of_one, Duration of_others = kDelay, NodeId one = n1) {
    for (std::uint32_t from = 0; from < kNodes; ++from)
      for (std::uint32_t to = 0; to < kNodes; ++to)
        job->network.slow_down(NodeId{from}, NodeId{to}, from == raw(one) || to == raw(one) ? of_one : of_others);
  }
  // Ranks write to each shard in turn. Returns how often any node became or ceased to be vacating.
  int work_for(double leases) {
    int changes = 0;
    for (int step = 0; step < 8 * leases; ++step) {
      for (Process& process : job->processes)
        if (process.is_idle() && writes(process.rank))
          for (int i = 0; i < 4; ++i)
            issue(process.rank, put, hot_rank.value_or(Rank(puts_[raw(process.rank)]++ % job->processes.size())));
      pass(kLease / 8);
      if (busy_node) job->agent(*busy_node).memory.header().inboxes[0].busy_ns += kLease / 8 / 1ns;
      for (std::uint32_t node = 0; node < job->nodes(); ++node) {
        const bool is_vacating = job->view().is_vacating(NodeId{node});
        changes += std::exchange(was_vacating_[node], is_vacating) != is_vacating;
      }
    }
    return changes;
  }
  // Until the first test of node 1 has begun, its link seems to carry that much more in each step.
  void work_until_first_test(std::uint64_t bytes) {
    NodeHeader& header = job->agent(n1).memory.header();
    for (int step = 0; step < 8 * 12 && header.link.saturate_until.load() == Instant{}; ++step) {
      header.inboxes[0].bytes_received += bytes;
      work_for(0.125);
    }
  }
  Instant end_of_test(NodeId node) { return job->agent(node).memory.header().link.saturate_until; }
  void start_with_hot_n1() {  // All links are alike.
    start_six();
    hot_rank = r2;
    set_delays(kDelay);
  }
  int roles_of(NodeId node) {
    return std::ranges::count_if(job->processes, [&](const Process& process) {
      return placement(process.rank).primary == node || placement(process.rank).mirror == node;
    });
  }

  std::function<bool(Rank)> writes = [](Rank) { return true; };
  std::optional<NodeId> busy_node;  // Its first lane says that it works all the time.
  std::optional<Rank> hot_rank;     // Every write goes there.

 private:
  bool was_vacating_[kNodes] = {};
  std::size_t puts_[2 * kNodes] = {};  // By rank.
};
INSTANTIATE_TEST_SUITE_P(, Shedding, testing::Combine(testing::Range(1, 3), testing::Values(true)));

TEST_P(Shedding, ASlowNodeShedsItsRolesStaysSoWhileIdleAndReturnsOnceMended) {
  start_six();
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(6), 1);
  EXPECT_EQ(work_for(40), 0);
  EXPECT_EQ(roles_of(n1), 0);
  set_delays(kDelay);
  EXPECT_EQ(work_for(50), 1);
  EXPECT_EQ(placement(r2).primary, n1);
  EXPECT_EQ(job->view().failovers(), 0u);
}

// Its agent is kept from running as its first test ends, as on a crowded machine.
TEST_P(Shedding, ATestThatMeasuredNothingDoesNotPutOffAReturn) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  set_delays(kDelay);
  const auto& test_end = job->agent(n1).memory.header().link.saturate_until;
  const Instant last = test_end;
  for (int step = 0; step < 16 * 16 && test_end.load() == last; ++step) pass(kLease / 16);
  ASSERT_NE(test_end.load(), last);
  pass(kLease * 5 / 8);
  job->pause(n1, kLease / 2);
  EXPECT_EQ(work_for(14), 1);
}

// Its probes compete with all the job's traffic, so now and then a mended link tests as badly as a slow one.
TEST_P(Shedding, OneBadTestDoesNotPutOffAReturn) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  const auto& test_end = job->agent(n1).memory.header().link.saturate_until;
  const Instant last = test_end;
  for (int step = 0; step < 16 * 16 && test_end.load() == last; ++step) pass(kLease / 16);
  ASSERT_NE(test_end.load(), last);
  pass(kLease);
  set_delays(kDelay);
  EXPECT_EQ(work_for(14), 1);
}

// Its references do not probe it. If they filled their links meanwhile, it would measure only its share of those.
TEST_P(Shedding, AShedNodeIsTestedWhileItsReferencesHaveRoom) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  set_delays(kDelay);
  const auto test_ends = [&] {
    std::vector<Instant> ends;
    for (std::uint32_t node = 0; node < kNodes; ++node)
      ends.push_back(job->agent(NodeId{node}).memory.header().link.saturate_until);
    return ends;
  };
  std::vector<Instant> expected = test_ends();
  for (int step = 0; step < 16 * 16 && test_ends()[1] == expected[1]; ++step) {
    expected = test_ends();
    pass(kLease / 16);
  }
  ASSERT_NE(test_ends()[1], expected[1]);
  expected[1] = test_ends()[1];
  pass(kLease / 2);
  EXPECT_EQ(test_ends(), expected);
  EXPECT_EQ(work_for(10), 1);
}

// Its link dropped packets while it was full, and it has sent too few since then for another reading.
TEST_P(Shedding, OneOldReadingOfLossesDoesNotPutOffAReturn) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  LinkGauge& gauge = job->agent(n1).memory.header().link;
  gauge.lossy = true;
  gauge.lossy_readings = 1;
  set_delays(kDelay);
  EXPECT_EQ(work_for(20), 1);
}

TEST_P(Shedding, ALinkThatHasBegunToKeepLosingPacketsStaysShed) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  LinkGauge& gauge = job->agent(n1).memory.header().link;
  gauge.lossy = true;
  gauge.lossy_readings = 3;
  set_delays(kDelay);
  EXPECT_EQ(work_for(20), 0);
}

// The view says that it has shed, but only the agent that died knew why.
TEST_P(Shedding, ALossyLinkStaysShedWhenItsAgentIsRestarted) {
  const auto lose_packets = [&](std::uint32_t readings) {
    LinkGauge& gauge = job->agent(n1).memory.header().link;
    gauge.lossy = readings > 0;
    gauge.lossy_readings = readings;
  };
  start_six();
  set_delays(kDelay * 5 / 2);
  lose_packets(3);
  ASSERT_EQ(work_for(8), 1);
  set_delays(kDelay);
  job->crash(n1, true);
  pass(4 * kLease);
  job->restart(n1);
  pass(kLease);
  ASSERT_TRUE(job->view().is_live(n1));
  lose_packets(1);
  EXPECT_EQ(work_for(20), 0);
  lose_packets(0);
  EXPECT_EQ(work_for(40), 1);
}

TEST_P(Shedding, LossesDoNotCountWhileOthersWaitLongerForAnotherNode) {
  start_six();
  set_delays(kDelay * 5 / 2);
  busy_node = NodeId{5};
  for (NodeId from{0}; raw(from) < kNodes; from = NodeId{raw(from) + 1})
    job->network.slow_down(from, *busy_node, 8 * kDelay);
  EXPECT_EQ(work_for(2), 0);
  LinkGauge& gauge = job->agent(n1).memory.header().link;
  gauge.lossy = true;
  gauge.lossy_readings = 3;
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Shedding, ALinkThatStaysUnderHalfAsFastStaysShed) {
  start_six();
  set_delays(6 * kDelay);
  ASSERT_EQ(work_for(6), 1);
  set_delays(kDelay * 5 / 2);
  EXPECT_EQ(work_for(50), 0);
}

TEST_P(Shedding, ASlowNodeWhoseOwnRanksAreIdleShedsToo) {
  start_six();
  writes = [&](Rank rank) { return job->view().layout().home(rank) != n1; };
  set_delays(10 * kDelay);  // Without a bandwidth, the probes of its primaries add to what its link seems to carry.
  EXPECT_EQ(work_for(12), 1);
  EXPECT_TRUE(job->view().is_vacating(n1));
}

// Half of each partner's logs go to it, so on average they lag over half as much as it does.
TEST_P(Shedding, TheLagThatItCausesDoesNotHideASlowNode) {
  start({.node_of = {0, 0, 1, 1, 2, 2}, .latency = 20us});
  set_delays(9 * kDelay);
  EXPECT_EQ(work_for(7), 1);
  EXPECT_TRUE(job->view().is_vacating(n1));
}

// Its link slows just as its own inquiry begins.
TEST_P(Shedding, TrafficFromBeforeAnInquiryDoesNotBeginARest) {
  start_six();
  set_delays(16 * kDelay);
  work_until_first_test(2 * MiB);
  EXPECT_EQ(work_for(7), 1);
}

// In every third test the link seems nearly half as fast as the others, as if TCP had held bytes back until then.
TEST_P(Shedding, ALuckyTestDoesNotClearASlowLink) {
  start_six();
  set_delays(16 * kDelay);
  NodeHeader& header = job->agent(n1).memory.header();
  Instant test_end;
  for (int step = 0, tests = 0; step < 8 * 12 && !job->view().is_vacating(n1); ++step) {
    work_for(0.125);
    tests += std::exchange(test_end, header.link.saturate_until) != header.link.saturate_until.load();
    if (tests % 3 == 0) header.inboxes[0].bytes_received += 384 * KiB;
  }
  EXPECT_TRUE(job->view().is_vacating(n1));
}

TEST_P(Shedding, NothingMovesWhenAllAreEquallySlow) {
  start_six();
  set_delays(6 * kDelay, 6 * kDelay);
  EXPECT_EQ(work_for(20), 0);
}

TEST_P(Shedding, NothingMovesForALittleOverAFactorOfTwo) {
  start_six();
  set_delays(kDelay * 5 / 2);
  EXPECT_EQ(work_for(20), 0);
  EXPECT_EQ(job->agent(n1).memory.header().link.saturate_until.load(), Instant{});
}

// The slowest link is full of the job's own traffic, and then another is.
TEST_P(Shedding, OneInquirySparesAllLinksThatAreFastEnough) {
  start_six();
  set_delays(kDelay * 5 / 2);
  const auto work_hard_for = [this](int leases) {
    for (int step = 0; step < 8 * leases; ++step, work_for(0.125))
      for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1})
        job->agent(node).memory.header().inboxes[0].bytes_received += 768 * KiB;
  };
  work_hard_for(6);
  for (const NodeId slowest : {n1, n0}) {
    set_delays(kDelay * 5 / 2, kDelay, slowest);
    NodeHeader& header = job->agent(slowest).memory.header();
    const Instant last_test = header.link.saturate_until;
    work_hard_for(20);
    EXPECT_EQ(header.link.saturate_until.load(), last_test);
  }
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(7), 1);
}

TEST_P(Shedding, NothingMovesWhenTheOthersLackRoom) {
  start_six(std::vector<std::uint64_t>(kNodes, 4 * kPageBytes));
  ASSERT_EQ(job->process(r0).allocations().size(), 1u);
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(20), 0);
}

TEST_P(Shedding, NodesThatShareAMachineNeverTestItsLink) {
  start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}, .nodes_per_machine = 2, .latency = 20us});
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(10), 0);
  EXPECT_EQ(job->agent(n1).memory.header().link.saturate_until.load(), Instant{});
}

TEST_P(Shedding, AMomentOfSlownessMovesNothing) {
  start_six();
  for (int i = 0; i < 4; ++i) {
    set_delays(6 * kDelay);
    EXPECT_EQ(work_for(2), 0);
    set_delays(kDelay);
    EXPECT_EQ(work_for(4), 0);
  }
}

// All links are alike. Each in turn has a bad spell, which outlasts three tests.
TEST_P(Shedding, NothingMovesWhenAllAreEquallyNoisy) {
  start_six();
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    set_delays(6 * kDelay, kDelay, NodeId{node});
    EXPECT_EQ(work_for(4), 0);
    set_delays(kDelay);
    EXPECT_EQ(work_for(2), 0);
  }
}

// Its link is good enough, though it lags enough to be tested. The probes go nowhere while it cannot connect.
TEST_P(Shedding, ANodeWithoutDescriptorsIsNotTakenForASlowLink) {
  start_six();
  set_delays(kDelay * 5 / 2);
  EXPECT_EQ(work_for(1), 0);
  job->network.deny_descriptors(n1, true);
  for (LaneThread& lane : job->agent(n1).lanes) job->network.reset_all_of(lane.port);
  EXPECT_EQ(work_for(6), 0);
  job->network.deny_descriptors(n1, false);
  EXPECT_EQ(work_for(12), 0);
}

// As when it takes gigabytes from a kernel that is slow to give them. Its link is not even tested.
TEST_P(Shedding, ABusyNodeIsNotTakenForASlowLink) {
  start_six();
  set_delays(6 * kDelay);
  busy_node = n1;
  EXPECT_EQ(work_for(12), 0);
  EXPECT_EQ(job->agent(n1).memory.header().link.saturate_until.load(), Instant{});
  busy_node.reset();
  EXPECT_EQ(work_for(8), 1);
}

TEST_P(Shedding, ATestCountsForNothingIfTheNodeWasBusy) {
  start_six();
  set_delays(6 * kDelay);
  work_until_first_test(0);
  ASSERT_NE(job->agent(n1).memory.header().link.saturate_until.load(), Instant{});
  busy_node = n1;
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Shedding, ANodeThatAllWriteToIsTestedAndStays) {
  start_with_hot_n1();
  EXPECT_EQ(work_for(8), 0);
  EXPECT_NE(end_of_test(n1), Instant{});
}

TEST_P(Shedding, AHotNodeIsNotTestedAgainWhileItCarriesEnough) {
  start_with_hot_n1();
  work_until_first_test(2 * MiB);
  const Instant first = end_of_test(n1);
  for (int step = 0; step < 8 * 16; ++step) {
    job->agent(n1).memory.header().inboxes[0].bytes_received += 2 * MiB;
    EXPECT_EQ(work_for(0.125), 0);
  }
  EXPECT_EQ(end_of_test(n1), first);
}

TEST_P(Shedding, OneBadTestDoesNotShedALinkThatHasJustCarriedMuch) {
  start_with_hot_n1();
  work_until_first_test(2 * MiB);
  set_delays(16 * kDelay);
  EXPECT_EQ(work_for(0.75), 0);
  set_delays(kDelay);
  EXPECT_EQ(work_for(6), 0);
}

TEST_P(Shedding, AHotNodeWithoutDescriptorsIsNotTakenForASlowLink) {
  start_with_hot_n1();
  work_until_first_test(0);
  job->network.deny_descriptors(n1, true);
  for (LaneThread& lane : job->agent(n1).lanes) job->network.reset_all_of(lane.port);
  EXPECT_EQ(work_for(3), 0);
  job->network.deny_descriptors(n1, false);
  EXPECT_EQ(work_for(6), 0);
}

// Neither knows of the other's verdict when it comes to its own.
TEST_P(Shedding, NoMoreThanAThirdShed) {
  start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4}, .latency = 20us});
  for (const NodeId node : {n1, n2})
    job->agent(node).conductor.propose({.kind = EventKind::vacate, .subject = node, .status = raw(Vacancy::slow)});
  EXPECT_EQ(work_for(1), 1);
}

TEST_P(Shedding, ANodeBeyondTheThirdIsNotEvenTested) {
  start_six();
  for (const NodeId node : {NodeId{4}, NodeId{5}})
    job->agent(node).conductor.propose({.kind = EventKind::vacate, .subject = node, .status = raw(Vacancy::drained)});
  ASSERT_EQ(work_for(4), 2);
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(12), 0);
  EXPECT_EQ(end_of_test(n1), Instant{});
}

TEST_P(Shedding, LossesThatAreCommonBeginNoTest) {
  start_six();
  set_delays(kDelay * 5 / 2);
  for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1}) {
    LinkGauge& gauge = job->agent(node).memory.header().link;
    gauge.lossy = true;
    gauge.lossy_readings = 3;
  }
  EXPECT_EQ(work_for(8), 0);
  EXPECT_EQ(end_of_test(n1), Instant{});
}

TEST_P(Shedding, ANodeThatKeepsItsRolesIsNotEvenTested) {
  start_six();
  job->agent(n1).memory.header().keeps_roles = true;
  set_delays(6 * kDelay);
  EXPECT_EQ(work_for(8), 0);
  EXPECT_EQ(end_of_test(n1), Instant{});
}

}  // namespace
}  // namespace ferry::sim
