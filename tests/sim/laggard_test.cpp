// A node that lags far behind stops serving, whatever it lacks. The simulated network has delays and no bandwidth, so
// the stories say what each link carries. The lane of n1 is mostly busy, so its link is not tested while it serves.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

class Laggards : public Scenario {
 protected:
  static constexpr std::uint32_t kNodes = 6, kRanks = 12;
  static constexpr Duration kDelay = kLease / 256;

  // In percent of what a healthy link can carry.
  struct Load {
    std::uint64_t sent, received, of_others;
  };
  static constexpr Load kEven{100, 100, 100}, kStarved{10, 45, 40};

  void start_six(std::vector<std::uint64_t> memory = {}) {
    start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}, .latency = 20us, .memory = std::move(memory)});
    set_lag(1);
    ASSERT_EQ(work_for(3, kEven), 0);
  }
  void set_lag(int of_n1, int of_others = 1) {
    for (NodeId from{0}; raw(from) < kNodes; from = NodeId{raw(from) + 1})
      for (NodeId to{0}; raw(to) < kNodes; to = NodeId{raw(to) + 1})
        job->network.slow_down(from, to, (from == n1 || to == n1 ? of_n1 : of_others) * kDelay);
  }
  void slow_down(NodeId slow) {
    for (NodeId other{0}; raw(other) < kNodes; other = NodeId{raw(other) + 1}) {
      job->network.slow_down(slow, other, 16 * kDelay);
      job->network.slow_down(other, slow, 16 * kDelay);
    }
  }
  // Ranks keep writing. Returns how often any node became or ceased to be vacating.
  int work_for(double leases, Load load) {
    int changes = 0;
    for (int step = 0; step < 8 * leases; ++step) {
      for (const Process& process : job->processes) {
        if (!process.is_idle()) continue;
        for (int i = 0; i < 4; ++i) issue(process.rank, Order::put, target(process.rank, puts_[raw(process.rank)]++));
        if (all_read_from) job->process(process.rank).give({Order::get, read_segment, *all_read_from});
      }
      pass(kLease / 8);
      for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1}) {
        Inbox& lane = job->agent(node).memory.header().inboxes[0];
        const bool has_load = node == n1 || node == carries_like_n1;
        lane.bytes_sent += (has_load ? load.sent : load.of_others) * 64 * KiB;
        lane.bytes_received += (has_load ? load.received : load.of_others) * 64 * KiB;
        if (node == n1 && is_n1_busy) lane.busy_ns += kLease / 8 / 1ns;
        const bool is_vacating = job->view().is_vacating(node);
        changes += std::exchange(was_vacating_[raw(node)], is_vacating) != is_vacating;
      }
      for (const Process& process : job->processes)
        EXPECT_TRUE(placement(process.rank).serves() && placement(process.rank).mirror != kNoNode);
    }
    return changes;
  }
  void shed_n1() {
    start_six();
    set_lag(16);
    ASSERT_EQ(work_for(8, kStarved), 1);
  }
  void fall_silent(int times) {
    for (int time = 0; time < times; ++time) {
      job->pause(n1, 2 * kLease);
      pass(6 * kLease);
    }
  }
  bool was_any_link_tested() {
    for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1})
      if (job->agent(node).memory.header().link.saturate_until.load() != Instant{}) return true;
    return false;
  }

  bool is_n1_busy = true;
  std::optional<Rank> all_read_from;
  Segment read_segment = segment;
  NodeId carries_like_n1 = kNoNode;
  // Of a rank's put with that number.
  std::function<Rank(Rank, std::uint32_t)> target = [](Rank, std::uint32_t put) { return Rank{put % kRanks}; };

 private:
  std::uint32_t puts_[kRanks] = {};
  bool was_vacating_[kNodes] = {};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Laggards, testing::Combine(testing::Range(1, 3), testing::Values(true)));

TEST_P(Laggards, OneGivesUpAllItsShardsAndGetsNoneBackUntilItHasMended) {
  shed_n1();
  EXPECT_NE(placement(r2).primary, n1);
  EXPECT_NE(placement(r3).primary, n1);
  EXPECT_EQ(work_for(30, {10, 10, 100}), 0);
  EXPECT_EQ(job->view().roles_of(n1), 0U);
  set_lag(1);
  EXPECT_EQ(work_for(50, kEven), 1);
  EXPECT_EQ(placement(r2).primary, n1);
  EXPECT_EQ(job->view().failovers(), 0U);
}

// Its link passes every test, and it falls behind again as soon as it serves.
TEST_P(Laggards, OneThatLagsOnlyWhileItServesComesBackEverMoreRarely) {
  shed_n1();
  std::vector<int> leases_shed{0};
  for (int lease = 0; lease < 120; ++lease) {
    const bool is_shed = job->view().is_vacating(n1);
    set_lag(is_shed ? 1 : 16);
    leases_shed.back() += is_shed;
    if (work_for(1, is_shed ? kEven : kStarved) > 0 && is_shed) leases_shed.push_back(0);
  }
  ASSERT_EQ(leases_shed.size(), 4U);
  for (int time = 0; time < 3; ++time) EXPECT_GE(leases_shed[time], 8 << time);
}

TEST_P(Laggards, AHotShardsPrimaryStays) {
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(12, {25, 25, 5}), 0);
}

TEST_P(Laggards, AHotShardsMirrorStays) {
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(12, {10, 90, 20}), 0);
}

TEST_P(Laggards, OneWhoseRanksFillItsLinkWithTheirOwnGetsStays) {
  start_six();
  set_lag(16);
  for (int step = 0; step < 8 * 12; ++step) {
    job->agent(n1).memory.header().ranks_received += 85 * 64 * KiB;
    EXPECT_EQ(work_for(0.125, {10, 10, 20}), 0);
  }
}

TEST_P(Laggards, ALinkOfHalfTheSpeedStays) {
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(12, {45, 45, 100}), 0);
}

TEST_P(Laggards, OneThatTakesMemoryStaysMeanwhile) {
  start_six();
  set_lag(16);
  Heap& heap = job->agent(n1).heap;
  for (int lease = 0; lease < 12; ++lease) {
    Room none{};
    const Place place = heap.allocate(MiB, none);
    for (int mib = 0; mib < 64; ++mib) ASSERT_TRUE(heap.reserve(place, MiB, none));
    heap.release(place, MiB);
    EXPECT_EQ(work_for(1, kStarved), 0);
  }
  EXPECT_EQ(work_for(6, {10, 30, 40}), 1);
}

TEST_P(Laggards, ADistantNodeStaysThroughALightPhase) {
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(12, {2, 2, 3}), 0);
}

// It must send its own ranks' bytes wherever its shards are.
TEST_P(Laggards, NoLinkIsTestedWhileRanksFillTheirOwnMemory) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  is_n1_busy = false;
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(20, kStarved), 0);
  EXPECT_FALSE(was_any_link_tested());
}

TEST_P(Laggards, NoLinkIsTestedDuringCollectives) {
  is_n1_busy = false;
  start_six();
  set_lag(16);
  for (const Time end = job->world.now() + 20 * kLease; job->world.now() < end;) all(Order::allreduce);
  EXPECT_FALSE(was_any_link_tested());
}

// Its writers have slow links, and nobody else has work left.
TEST_P(Laggards, ANodeIsNotBlamedForItsSlowWriters) {
  is_n1_busy = false;
  start_six();
  const auto is_slow = [](Rank rank) { return raw(rank) < 2 || raw(rank) >= 10; };
  slow_down(n0);
  slow_down(NodeId{5});
  target = [&](Rank rank, std::uint32_t put) { return is_slow(rank) ? Rank{2 + put % 4 * 2} : rank; };
  EXPECT_EQ(work_for(2, kStarved), 0);
  target = [&](Rank rank, std::uint32_t) { return is_slow(rank) ? r2 : rank; };
  EXPECT_EQ(work_for(12, kStarved), 0);
  EXPECT_FALSE(was_any_link_tested());
}

TEST_P(Laggards, ANodeIsNotBlamedOnTheWordOfOneWriter) {
  is_n1_busy = false;
  start_six();
  target = [](Rank rank, std::uint32_t put) { return raw(rank) < 2 ? Rank{put % kRanks} : rank; };
  job->network.slow_down(n0, n1, 32 * kDelay);
  EXPECT_EQ(work_for(12, kStarved), 0);
  EXPECT_FALSE(was_any_link_tested());
}

TEST_P(Laggards, AWriteThatIsStuckCountsBeforeItEnds) {
  start_six();
  pass(kLease);
  job->pause(n1, kLease);
  issue(r0, Order::put, r2);
  TypicalWait& wait = job->agent(n0).memory.entry(n1).write_wait;
  EXPECT_TRUE(job->run_until(
      [&, longest = Duration{}]() mutable {
        longest = std::max(longest, wait.take().value_or(Duration{}));
        return longest >= kLease / 8;
      },
      kLease * 3 / 4));
}

// Its lag may be the fault of what ails it, and not of its link.
TEST_P(Laggards, OneThatLacksDescriptorsStaysMeanwhile) {
  start_six();
  set_lag(16);
  EXPECT_EQ(work_for(2, kStarved), 0);
  for (int step = 0; step < 10; ++step) {
    job->network.refuse_descriptor(n1);
    EXPECT_EQ(work_for(0.5, kStarved), 0);
  }
  EXPECT_EQ(work_for(2, kStarved), 1);
}

TEST_P(Laggards, ANodeIsNotBlamedForItsSlowMirror) {
  start({.node_of = {0, 1, 2, 3, 4, 5}, .latency = 20us});
  target = [](Rank, std::uint32_t put) { return Rank{put % kNodes}; };
  set_lag(1);
  ASSERT_EQ(work_for(3, kEven), 0);
  const NodeId mirror = placement(r1).mirror;
  slow_down(mirror);
  carries_like_n1 = mirror;
  EXPECT_EQ(work_for(12, kStarved), 1);
  EXPECT_TRUE(job->view().is_vacating(mirror));
}

// Writes to the shards that it mirrors take over half as long as writes to its own.
TEST_P(Laggards, OneIsFoundThoughAllWritesWaitForIt) {
  is_n1_busy = false;
  start_six();
  std::vector<Rank> held;
  for (const Process& process : job->processes)
    if (placement(process.rank).needs(n1)) held.push_back(process.rank);
  target = [&](Rank, std::uint32_t put) { return held[put % held.size()]; };
  set_lag(16);
  EXPECT_EQ(work_for(8, {5, 5, 5}), 1);
  EXPECT_TRUE(job->view().is_vacating(n1));
}

TEST_P(Laggards, OneIsFoundThoughOthersOnlyReadFromIt) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  all_read_from = r2;
  shed_n1();
  EXPECT_TRUE(job->view().is_vacating(n1));
}

TEST_P(Laggards, OneStaysIfOthersReadOnlyWhatCannotMove) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  start_six();
  read_segment = {.id = SegmentId{kSegmentSlots + 2}, .unmirrored = true};
  job->give_all({Order::alloc, read_segment});
  all_read_from = r2;
  ASSERT_EQ(work_for(2, kEven), 0);
  set_lag(16);
  EXPECT_EQ(work_for(8, kStarved), 0);
}

TEST_P(Laggards, OneThatKeepsFallingSilentGetsItsShardsBackOnlyWhenThatEnds) {
  start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}, .latency = 20us});
  fall_silent(2);
  EXPECT_EQ(placement(r2).primary, n1);
  fall_silent(1);
  const auto failovers = job->view().failovers();
  fall_silent(10);
  EXPECT_EQ(job->view().roles_of(n1), 0U);
  EXPECT_EQ(job->view().failovers(), failovers);
  pass(34 * kLease);
  EXPECT_EQ(placement(r2).primary, n1);
  pass(32 * kLease);
  fall_silent(1);
  EXPECT_EQ(placement(r2).primary, n1);
}

TEST_P(Laggards, OneThatKeptFallingSilentGetsThemAtOnceIfAnAllocationWaits) {
  start_six();
  fall_silent(5);
  ASSERT_EQ(job->view().roles_of(n1), 0U);
  for (NodeId node{0}; raw(node) < kNodes; node = NodeId{raw(node) + 1})
    job->agent(node).memory.header().link.room_is_awaited = true;
  pass(3 * kLease);
  EXPECT_EQ(job->agent(n0).memory.header().shards_astray.get(), 0U);
}

TEST_P(Laggards, NothingMovesIfAllLag) {
  start_six();
  set_lag(16, 16);
  EXPECT_EQ(work_for(12, kStarved), 0);
}

TEST_P(Laggards, NothingMovesForShortSpells) {
  start_six();
  for (int spell = 0; spell < 4; ++spell) {
    set_lag(16);
    EXPECT_EQ(work_for(3, kStarved), 0);
    set_lag(1);
    EXPECT_EQ(work_for(2, kEven), 0);
  }
}

TEST_P(Laggards, NothingMovesIfTheOthersLackRoom) {
  start_six(std::vector<std::uint64_t>(kNodes, 4 * kPageBytes));
  set_lag(16);
  EXPECT_EQ(work_for(12, kStarved), 0);
}

}  // namespace
}  // namespace ferry::sim
