// A node whose link is proved slower hands mirrors to others. The simulated network has delays and no bandwidth, so
// the stories say what each link carries.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Dealing : public Scenario {
 protected:
  static constexpr std::uint32_t kNodes = 4;
  static constexpr Duration kDelay = kLease / 128;

  void start_four(std::vector<std::uint64_t> memory = {}) {
    start({.node_of = {0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, .latency = 20us, .memory = std::move(memory)});
  }
  // The link of n1 carries so much of what the others do, and has so many times their lag.
  void set_link(std::uint64_t percent, int lag) {
    percent_ = percent;
    for (NodeId from{0}; raw(from) < kNodes; from = NodeId{raw(from) + 1})
      for (NodeId to{0}; raw(to) < kNodes; to = NodeId{raw(to) + 1})
        job->network.slow_down(from, to, from == n1 || to == n1 ? lag * kDelay : kDelay);
  }
  // Keeps every shard's log busy. Returns how often any node's deal changed.
  int work_for(double leases) {
    int changes = 0;
    for (int step = 0; step < 8 * leases; ++step) {
      for (const Process& process : job->processes)
        if (process.is_idle())
          for (int i = 0; i < 4; ++i) issue(process.rank, put, process.rank);
      pass(kLease / 8);
      for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1}) {
        job->agent(node).memory.header().inboxes[0].bytes_received += (node == n1 ? percent_ : 100) * bytes_a_percent;
        const std::int32_t dealt = job->view().node(node).dealt;
        changes += std::exchange(dealt_[raw(node)], dealt) != dealt;
      }
    }
    return changes;
  }
  void deal_all_of_n1() {
    start_four();
    set_link(55, 2);
    ASSERT_EQ(work_for(8), 1);
    ASSERT_EQ(mirrors_on(n1), 0);
  }
  std::ptrdiff_t mirrors_on(NodeId node) {
    return std::ranges::count(job->processes, node, [&](const Process& p) { return placement(p.rank).mirror; });
  }

  std::uint64_t bytes_a_percent = 64 * KiB;  // In each eighth of a lease.

 private:
  std::uint64_t percent_ = 100;
  std::int32_t dealt_[kNodes] = {};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Dealing, testing::Combine(testing::Range(1, 3), testing::Values(true)));

TEST_P(Dealing, ASlowerLinkHandsOverItsMirrorsAndTakesThemBackOnceItCarriesMore) {
  deal_all_of_n1();
  for (const NodeId node : {n0, n2, NodeId{3}}) EXPECT_EQ(mirrors_on(node), 4);
  EXPECT_EQ(placement(r3).primary, n1);
  set_link(55, 1);
  EXPECT_EQ(work_for(12), 0);
  set_link(100, 1);
  EXPECT_EQ(work_for(8), 1);
  EXPECT_EQ(mirrors_on(n1), 3);
  EXPECT_EQ(job->view().failovers(), 0U);
}

TEST_P(Dealing, ALinkThatIsALittleSlowerKeepsSome) {
  start_four();
  set_link(82, 2);
  EXPECT_EQ(work_for(16), 1);
  EXPECT_EQ(mirrors_on(n1), 2);
}

TEST_P(Dealing, AFullLinkThatCarriesAsMuchAsOthersKeepsAll) {
  start_four();
  set_link(95, 2);
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Dealing, SomeGoIfOthersCarryTheSameWithEase) {
  start_four();
  set_link(98, 5);
  EXPECT_EQ(work_for(12), 1);
  EXPECT_EQ(mirrors_on(n1), 2);
}

TEST_P(Dealing, ALinkThatLagsBecauseItCarriesMoreKeepsAll) {
  start_four();
  set_link(110, 5);
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Dealing, OneThatCarriesMoreDealsIfOthersHaveLatelyBeenFarFaster) {
  start_four();
  set_link(55, 1);
  work_for(3);
  bytes_a_percent /= 2;
  set_link(110, 2);
  EXPECT_EQ(work_for(8), 1);
  EXPECT_EQ(mirrors_on(n1), 0);
}

TEST_P(Dealing, ALinkThatHasLittleToCarryKeepsAll) {
  start_four();
  set_link(30, 1);
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Dealing, AMomentOfSlownessMovesNothing) {
  start_four();
  for (int moment = 0; moment < 3; ++moment) {
    set_link(55, 2);
    EXPECT_EQ(work_for(2), 0);
    set_link(100, 1);
    EXPECT_EQ(work_for(2), 0);
  }
}

// A usual link carries one copy in each lease, and a node has three.
TEST_P(Dealing, NothingMovesUntilAUsualLinkHasCarriedTwiceWhatWould) {
  segment.extra = 800 * KiB;
  bytes_a_percent = KiB;
  start_four();
  set_link(55, 2);
  EXPECT_EQ(work_for(6), 0);
  EXPECT_EQ(work_for(3), 1);
}

TEST_P(Dealing, NothingComesBackWhileAllCarryEquallyLittle) {
  deal_all_of_n1();
  set_link(100, 1);
  bytes_a_percent /= 2;
  EXPECT_EQ(work_for(12), 0);
}

TEST_P(Dealing, NothingComesBackToALinkThatStillLags) {
  deal_all_of_n1();
  set_link(100, 2);
  EXPECT_EQ(work_for(8), 0);
}

TEST_P(Dealing, MirrorsComeToRestThoughTheSpeedSwings) {
  start_four();
  for (int swing = 0; swing < 5; ++swing) {
    set_link(55, 2);
    int changes = work_for(5);
    set_link(100, 1);
    changes += work_for(5);
    EXPECT_EQ(changes, swing == 0 ? 2 : 0);
  }
}

TEST_P(Dealing, NothingMovesIntoTheRoomThatRepairsNeed) {
  start_four();
  const std::uint64_t copy = job->agent(n0).memory.entry(shard_of(r0)).copy_bytes;
  start_four(std::vector(kNodes, 9 * copy));
  set_link(55, 2);
  EXPECT_EQ(work_for(8), 0);
}

TEST_P(Dealing, AnAllocationThatLacksRoomEndsAllDealsAndCanWaitForThat) {
  deal_all_of_n1();
  NodeHeader& header = job->agent(n2).memory.header();
  EXPECT_EQ(header.shards_astray.get(), 3U);
  header.link.room_is_awaited = true;
  EXPECT_EQ(work_for(12), 1);
  EXPECT_EQ(mirrors_on(n1), 3);
  EXPECT_EQ(header.shards_astray.get(), 0U);
}

TEST_P(Dealing, RepairsAvoidTheSlowLink) {
  deal_all_of_n1();
  job->crash(n2, false);
  pass(4 * kLease);
  EXPECT_EQ(job->view().roles_of(n2), 0U);
  EXPECT_EQ(mirrors_on(n1), 0);
}

TEST_P(Dealing, ASlowLinkSendsNoCopyForAnothersDeal) {
  start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}});
  ASSERT_EQ(placement(r2).mirror, n2);
  for (const NodeId node : {n1, n2}) {
    job->agent(node).conductor.propose({.kind = EventKind::deal, .status = 16});
    pass(3 * kLease);
  }
  EXPECT_EQ(placement(r2).mirror, n2);
  EXPECT_EQ(mirrors_on(n2), 1);
}

TEST_P(Dealing, ANewAgentGetsTheMirrorsOfItsNode) {
  deal_all_of_n1();
  job->crash(n1, true);
  pass(2 * kLease);
  job->restart(n1);
  await([&] { return mirrors_on(n1) == 3 && placement(r3).primary == n1; });
  EXPECT_FALSE(job->view().has_deals());
}

}  // namespace
}  // namespace ferry::sim
