// A node for which messages wait loses the copies that are in use. The simulated network has delays and no bandwidth,
// so the stories say how long each link's queue is, and what it carries.
#include "memory/node/quick_holders.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Shedding : public Scenario {
 protected:
  static constexpr Duration kDelay = kLease / 256;
  // Times the usual delay. With the first a round trip takes half a lease.
  static constexpr int kFarBehind = 64, kBehind = 6;
  static constexpr NodeId n3{3}, n4{4}, n5{5};

  // In percent of what a healthy link can carry.
  struct Load {
    std::uint64_t sent, received, of_others;
  };
  static constexpr Load kEven{100, 100, 100}, kStarved{10, 10, 40}, kQuiet{1, 1, 1};

  void start_six(Config config = {}) {
    if (config.node_of.size() == 3) config.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5};
    config.latency = 20us;
    start(config);
    set_lag({}, 1);
    ASSERT_EQ(work_for(3, kEven), 0U);
  }
  void set_lag(const std::set<NodeId>& slow, int lag, int of_others = 1) {
    for (const NodeId from : nodes())
      for (const NodeId to : nodes())
        job->network.slow_down(from, to, (slow.contains(from) || slow.contains(to) ? lag : of_others) * kDelay);
  }
  // Ranks keep writing. Returns how many holders were evicted.
  std::uint64_t work_for(double leases, Load load = kStarved) {
    const std::uint64_t before = job->view().evictions();
    for (int step = 0; step < 8 * leases; ++step) {
      for (Process& process : job->processes) {
        if (!process.is_idle() || process.agent().node == idle_node) continue;
        for (int i = 0; i < 4; ++i) issue(process.rank, put, target(process.rank, puts_[raw(process.rank)]++));
        if (all_read_from) process.give({get, read_segment, *all_read_from});
      }
      for (int moment = 0; moment < 8; ++moment) pass(kLease / 64), expect_two_copies();
      for (const NodeId node : nodes()) {
        Inbox& lane = job->agent(node).memory.header().inboxes[0];
        lane.bytes_sent += (node == n1 ? load.sent : load.of_others) * bytes_a_percent;
        lane.bytes_received += (node == n1 ? load.received : load.of_others) * bytes_a_percent;
        for (const NodeId to : nodes()) count_packets(node, to, packets_a_step, percent_lost(node, to));
      }
    }
    return job->view().evictions() - before;
  }
  void count_packets(NodeId from, NodeId to, std::uint64_t sent, std::uint64_t percent) {
    PacketCounts& counts = job->agent(from).lanes[0].counted[to];
    counts.sent += sent;
    counts.lost += sent * percent / 100;
  }
  void set_losses_of_n1(int percent) {
    percent_lost = [=](NodeId from, NodeId) { return from == n1 ? percent : 0; };
  }
  void expect_two_copies() {
    for (const Process& process : job->processes) {
      const Placement shard = placement(process.rank);
      EXPECT_TRUE(has_faults || (shard.serves() && shard.mirror != kNoNode) || shard.previous != kNoNode);
    }
    EXPECT_TRUE(has_faults || (job->view().failovers() == 0 && job->view().failures() == 0));
  }
  void shed_n1() {
    start_six();
    set_lag({n1}, kFarBehind);
    ASSERT_EQ(work_for(4), 4U);
    ASSERT_EQ(roles_of(n1), 0U);
  }
  void start_large(ShardKind kind = ShardKind::general) {
    bytes_a_percent = KiB;
    start_six();
    segment = {.id = SegmentId{kSegmentSlots + 2}, .extra = MiB, .mirrored_kind = kind};
    if (kind != ShardKind::general) {
      job->agent(n0).conductor.propose(about(shard_of(r0, kind), {.kind = EventKind::open_shards}));
      pass(kLease);
    }
    job->give_all({alloc, segment});
    ASSERT_EQ(work_for(4, kEven), 0U);
  }
  void set_pool_open(bool is_open) {
    for (const NodeId node : nodes()) job->agent(node).memory.header().shift.is_open = is_open;
  }
  void fall_silent(int times) {
    for (int time = 0; time < times; ++time) {
      job->pause(n1, 2 * kLease);
      pass(6 * kLease);
    }
  }
  void wait_for_room(NodeId node, int leases) {
    for (int step = 0; step < 8 * leases; ++step, work_for(0.125)) ++job->agent(node).memory.header().room_waits;
  }
  std::vector<NodeId> nodes() {
    std::vector<NodeId> all;
    for (NodeId node{0}; raw(node) < job->nodes(); node = NodeId{raw(node) + 1}) all.push_back(node);
    return all;
  }
  std::uint32_t roles_of(NodeId node) { return job->view().roles_of(node); }
  bool is_slow(NodeId node) { return job->view().node(node).is_slow; }
  std::uint32_t verdicts() {  // How often any node has said that it is slow, or well again.
    std::uint32_t sum = 0;
    for (const NodeId node : nodes()) sum += job->view().node(node).verdicts;
    return sum;
  }

  bool has_faults = false;
  std::uint64_t bytes_a_percent = 64 * KiB;  // In each eighth of a lease.
  std::uint64_t packets_a_step = 100;        // On each connection.
  std::function<int(NodeId from, NodeId to)> percent_lost = [](NodeId, NodeId) { return 0; };
  NodeId idle_node = kNoNode;
  std::optional<Rank> all_read_from;
  Segment read_segment = segment;
  // Of a rank's put with that number.
  std::function<Rank(Rank, std::uint32_t)> target = [this](Rank rank, std::uint32_t number) {
    return Rank((4 * raw(rank) + number) % job->processes.size());
  };

 private:
  std::uint32_t puts_[kMostRanks] = {};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Shedding, testing::Combine(testing::Range(1, 4), testing::Values(true)));

// ---- Who is slow ----

TEST_P(Shedding, ASlowNodeLosesItsCopiesAndGetsNoneBackUntilItHasMended) {
  shed_n1();
  const Slowness why = job->view().node(n1).slowness;
  EXPECT_EQ(why.evictions, 4U);
  EXPECT_GE(why.wait_us, 4 * why.usual_wait_us + kLease / 4us);
  EXPECT_EQ(work_for(40), 0U);
  EXPECT_EQ(roles_of(n1), 0U);
  set_lag({}, 1);
  EXPECT_EQ(work_for(30, kEven), 0U);
  EXPECT_FALSE(is_slow(n1));
  EXPECT_EQ(job->agent(n0).memory.header().shards_astray.get(), 0U);
}

TEST_P(Shedding, NoCopyCrossesTheSlowLink) {
  start_six();
  const auto copies_begun = [&](NodeId node) { return job->agent(node).lanes[0].sent[kKindOf<wire::LogBegin>]; };
  job->on_placement = [&](const Placement& shard) { EXPECT_TRUE(shard.serves() || shard.mirror != n1); };
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(4), 4U);
  EXPECT_EQ(copies_begun(n1), 0U);
  job->on_placement = [](const Placement&) {};
}

TEST_P(Shedding, ShortWaitsCountOnlyAfterSomeLeases) {
  start_six();
  for (int spell = 0; spell < 4; ++spell) {
    set_lag({n1}, kBehind);
    EXPECT_EQ(work_for(3), 0U);
    set_lag({}, 1);
    EXPECT_EQ(work_for(2, kEven), 0U);
  }
  set_lag({n1}, kBehind);
  EXPECT_EQ(work_for(11), 4U);
}

TEST_P(Shedding, ACounterAvoidsBothCopiesOfANodeThatOnlyLags) {
  start_six();
  const auto slowness = [&](const Process& of) { return slowness_of_counter(of.agent().memory, of.rank, kLease); };
  for (const Process& process : job->processes) EXPECT_EQ(slowness(process), 0U);
  job->agent(n1).memory.header().keeps_roles = true;
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(24), 0U);
  std::set<std::uint64_t> with_n1, without;
  for (const Process& process : job->processes) {
    const Placement shard = placement(process.rank);
    (shard.primary == n1 || shard.mirror == n1 ? with_n1 : without).insert(slowness(process));
  }
  EXPECT_GT(*with_n1.begin(), *without.rbegin());
}

TEST_P(Shedding, OneThatKeepsUpAfterLosingSomeKeepsTheRest) {
  start_six();
  set_lag({n1}, kBehind);
  for (int step = 0; step < 8 * 12 && roles_of(n1) == 4; ++step) work_for(0.125);
  set_lag({}, 1);
  work_for(4, kEven);
  EXPECT_GT(roles_of(n1), 0U);
  EXPECT_LT(roles_of(n1), 4U);
}

TEST_P(Shedding, NothingMovesIfAllLag) {
  start_six();
  set_lag({}, 1, kFarBehind);
  EXPECT_EQ(work_for(20), 0U);
  set_lag({}, 1);
  EXPECT_EQ(work_for(4), 0U);
}

// Each link has a mild spell in its turn, and none is slower on average.
TEST_P(Shedding, NothingMovesWhenAllAreEquallyNoisy) {
  start_six();
  for (const Load in_spell : {kEven, Load{17, 17, 17}})
    for (const NodeId node : nodes()) {
      set_lag({node}, 2 * kBehind, 2);
      ASSERT_EQ(work_for(4, in_spell), 0U);
      set_lag({}, 2, 2);
      ASSERT_EQ(work_for(2, kEven), 0U);
    }
  EXPECT_EQ(verdicts(), 0U);
}

TEST_P(Shedding, ButSuchASpellCountsIfItLasts) {
  start_six();
  set_lag({n1}, 2 * kBehind, 2);
  work_for(6, {17, 17, 100});
  EXPECT_TRUE(is_slow(n1));
}

TEST_P(Shedding, OneThatCarriesHalfAsMuchAsOthersMayWaitTwiceAsLong) {
  start_six();
  set_lag({n1}, 14, 2);
  EXPECT_EQ(work_for(20, {55, 55, 100}), 0U);
  EXPECT_EQ(verdicts(), 0U);
  set_lag({n1}, 20, 2);
  EXPECT_EQ(work_for(11, {55, 55, 100}), 4U);
}

TEST_P(Shedding, NothingMovesForThreeTimesTheUsualWait) {
  start_six();
  set_lag({n1}, 48, 16);
  EXPECT_EQ(work_for(20), 0U);
}

TEST_P(Shedding, NothingMovesForAPauseOrACutShorterThanALease) {
  start_six();
  for (int time = 0; time < 4; ++time) {
    time % 2 == 0 ? job->pause(n1, kLease * 5 / 8) : job->isolate(n1, kLease * 5 / 8);
    EXPECT_EQ(work_for(3), 0U);
  }
}

TEST_P(Shedding, AHotShardsPrimaryStays) {
  start_six();
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(12, {100, 100, 20}), 0U);
}

TEST_P(Shedding, AHotShardsMirrorStays) {
  for (const int lag : {kBehind, 16}) {
    if (job) job->finish();
    start_six();
    set_lag({n1}, lag);
    EXPECT_EQ(work_for(12, {10, 90, 20}), 0U);
  }
}

TEST_P(Shedding, OneWhoseRanksFillItsLinkWithTheirOwnGetsStays) {
  for (const int lag : {kBehind, 16}) {
    if (job) job->finish();
    start_six();
    set_lag({n1}, lag);
    for (int step = 0; step < 8 * 12; ++step) {
      job->agent(n1).memory.header().ranks_received += 85 * bytes_a_percent;
      EXPECT_EQ(work_for(0.125, {10, 10, 20}), 0U);
    }
  }
}

TEST_P(Shedding, AHotShardLeavesALinkThatIsSlowerThanOthersHaveBeen) {
  start_six();
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(5, {25, 25, 5}), 4U);
}

// Wherever it is served, it makes that node late, and the traffic does not show why.
TEST_P(Shedding, AShardThatSlowsEachOfItsPrimariesMovesEverMoreRarely) {
  target = [](Rank, std::uint32_t) { return r2; };
  start_six();
  const auto follow_for = [&](int leases) {
    std::uint64_t evictions = 0;
    for (int step = 0; step < 8 * leases; ++step) {
      set_lag({placement(r2).primary}, kFarBehind);
      evictions += work_for(0.125, {40, 40, 40});
    }
    return evictions;
  };
  EXPECT_GE(follow_for(60), 2U);
  EXPECT_LE(follow_for(60), 3U);
}

TEST_P(Shedding, OneThatTakesMemoryStaysMeanwhile) {
  for (const int lag : {16, kFarBehind}) {
    if (job) job->finish();
    start_six();
    set_lag({n1}, lag);
    Heap& heap = job->agent(n1).heap;
    for (int lease = 0; lease < 12; ++lease) {
      Room none{};
      const Place place = heap.allocate(MiB, none);
      for (int mib = 0; mib < 64; ++mib) ASSERT_TRUE(heap.reserve(place, MiB, none));
      heap.release(place, MiB);
      EXPECT_EQ(work_for(1, {10, 45, 40}), 0U);
    }
    EXPECT_EQ(verdicts(), 0U);
    work_for(5, {10, 30, 40});
    EXPECT_TRUE(is_slow(n1));
    if (lag != kFarBehind) work_for(3, {10, 30, 40});
    EXPECT_EQ(job->view().evictions(), 4U);
  }
}

TEST_P(Shedding, OneThatTakesALittleMemoryForWhatItParksGoesAsSoon) {
  start_six();
  set_lag({n1}, kFarBehind);
  Heap& heap = job->agent(n1).heap;
  for (int step = 0; step < 4 * 4; ++step, work_for(0.25)) {
    Room none{};
    const Place place = heap.allocate(MiB, none);
    for (int mib = 0; mib < 4; ++mib) ASSERT_TRUE(heap.reserve(place, MiB, none));
    heap.release(place, MiB);
  }
  EXPECT_EQ(roles_of(n1), 0U);
}

TEST_P(Shedding, ADistantNodeStays) {
  start_six();
  for (const NodeId other : nodes())
    job->agent(other).conductor.round_trips[n1] = job->agent(n1).conductor.round_trips[other] = 2 * 16 * kDelay;
  set_lag({n1}, 16);
  EXPECT_EQ(work_for(12), 0U);
}

TEST_P(Shedding, ANodeIsNotBlamedForItsSlowWriters) {
  start_six();
  const auto is_writer = [](Rank rank) { return raw(rank) < 2 || raw(rank) >= 10; };
  target = [&](Rank rank, std::uint32_t) { return is_writer(rank) ? r2 : rank; };
  set_lag({n0, n5}, kFarBehind);
  work_for(12);
  EXPECT_FALSE(is_slow(n1));
  EXPECT_EQ(placement(r2).primary, n1);
}

TEST_P(Shedding, NobodyIsBlamedForOneSlowPath) {
  start_six();
  job->network.slow_down(n0, n1, 2 * kFarBehind * kDelay);
  EXPECT_EQ(work_for(12), 0U);
}

TEST_P(Shedding, ANodeIsNotBlamedForItsOnlyMirror) {
  start_six({.node_of = {0, 1, 2, 3, 4, 5}});
  const NodeId mirror = placement(r1).mirror;
  set_lag({mirror}, kFarBehind);
  EXPECT_EQ(work_for(8), 2U);
  EXPECT_EQ(roles_of(mirror), 0U);
}

TEST_P(Shedding, OneWhoseOwnRanksAreIdleIsFound) {
  start_six();
  idle_node = n1;
  set_lag({n1}, 10);
  EXPECT_EQ(work_for(12), 4U);
}

TEST_P(Shedding, OneIsFoundThoughAllWritesWaitForIt) {
  start_six();
  ASSERT_EQ(placement(r0).mirror, n1);
  const std::array held{r0, r2, r3};
  target = [=](Rank, std::uint32_t number) { return held[number % held.size()]; };
  set_lag({n1}, 16);
  EXPECT_EQ(work_for(8, {5, 5, 5}), held.size());
}

TEST_P(Shedding, AWriteThatIsStuckCountsBeforeItEnds) {
  start_six();
  pass(kLease);
  job->pause(n1, kLease);
  job->agent(n0).conductor.pause_until(job->world.now() + kLease * 3 / 4);  // It would take the figure.
  issue(r0, put, r2);
  TypicalWait& wait = job->agent(n0).memory.entry(n1).queue_wait;
  EXPECT_TRUE(job->run_until([&] { return wait.take().value_or(Duration{}) >= kLease / 8; }, kLease * 3 / 4));
}

TEST_P(Shedding, OneOfThreeMachinesIsFound) {
  start_six({.node_of = {0, 0, 1, 1, 2, 2}});
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(6), 4U);
  EXPECT_EQ(roles_of(n1), 0U);
}

TEST_P(Shedding, AllNodesOfASlowMachineLoseTheirCopies) {
  start_six({.node_of = {0, 1, 2, 3, 4, 5, 6, 7}, .nodes_per_machine = 2});
  set_lag({n0, n1}, kFarBehind);
  work_for(8);
  EXPECT_EQ(roles_of(n0) + roles_of(n1), 0U);
}

// Its waits may be the fault of what ails it, and not of its link.
TEST_P(Shedding, OneThatLacksDescriptorsStaysMeanwhile) {
  for (const int lag : {kBehind, 16}) {
    if (job) job->finish();
    start_six();
    set_lag({n1}, lag);
    EXPECT_EQ(work_for(2), 0U);
    for (int step = 0; step < 10; ++step) {
      job->network.refuse_descriptor(n1);
      EXPECT_EQ(work_for(0.5), 0U);
    }
    EXPECT_EQ(work_for(5), 4U);
  }
}

TEST_P(Shedding, OneThatKeepsItsRolesIsNotEvenCalledSlow) {
  start_six();
  job->agent(n1).memory.header().keeps_roles = true;
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(8), 0U);
  EXPECT_FALSE(is_slow(n1));
}

// ---- Lost packets. No marker meets one here, so they show only in what the connections count ----

TEST_P(Shedding, OneThatAloneLosesPacketsLosesItsCopies) {
  start_six();
  set_losses_of_n1(1);
  EXPECT_EQ(work_for(4, kEven), 4U);
  EXPECT_EQ(roles_of(n1), 0U);
}

TEST_P(Shedding, NothingMovesForLossesThatAreCommon) {
  start_six();
  set_lag({n1}, 5, 2);
  for (const int percent : {1, 10, 0}) {
    percent_lost = [=](NodeId, NodeId) { return percent; };
    EXPECT_EQ(work_for(8, kEven), 0U);
  }
  EXPECT_EQ(verdicts(), 0U);
}

TEST_P(Shedding, LossesOnTheWayToAnotherNodeCountAgainstThatAlone) {
  start_six();
  set_lag({n1}, 5, 2);
  for (const NodeId from : nodes()) job->network.slow_down(from, n5, 16 * kDelay);
  percent_lost = [](NodeId, NodeId to) { return to == n5 ? 10 : 0; };
  EXPECT_EQ(work_for(14, kEven), 4U);
  EXPECT_EQ(roles_of(n5), 0U);
  EXPECT_EQ(verdicts(), job->view().node(n5).verdicts);
}

// Its link dropped packets while it was full, and it has sent too few since then for another reading.
TEST_P(Shedding, OneOldReadingOfLossesDoesNotPutOffAReturn) {
  shed_n1();
  packets_a_step = 0;
  for (const NodeId to : nodes()) count_packets(n1, to, 100, 10);
  set_lag({}, 1);
  EXPECT_EQ(work_for(20, kQuiet), 0U);
  EXPECT_FALSE(is_slow(n1));
  EXPECT_EQ(roles_of(n1), 4U);
}

TEST_P(Shedding, ALinkThatHasBegunToKeepLosingPacketsStaysShed) {
  shed_n1();
  const std::uint32_t before = verdicts();
  set_losses_of_n1(10);
  set_lag({}, 1);
  EXPECT_EQ(work_for(20, kQuiet) + work_for(20, kEven), 0U);
  EXPECT_EQ(roles_of(n1), 0U);
  EXPECT_EQ(verdicts(), before);
}

TEST_P(Shedding, ALossyLinkStaysShedWhenItsAgentIsRestarted) {
  start_six();
  set_losses_of_n1(10);
  ASSERT_EQ(work_for(8, kEven), 4U);
  const std::uint32_t before = verdicts();
  has_faults = true;
  job->crash(n1, true);
  pass(4 * kLease);
  job->restart(n1);
  pass(kLease);
  ASSERT_TRUE(job->view().is_live(n1));
  work_for(20, kEven);
  EXPECT_EQ(roles_of(n1), 0U);
  EXPECT_EQ(verdicts(), before);
  set_losses_of_n1(0);
  work_for(40, kEven);
  EXPECT_EQ(roles_of(n1), 4U);
  EXPECT_EQ(verdicts(), before + 1);
}

// ---- What leaves it ----

// It must send its own ranks' bytes wherever its shards are.
TEST_P(Shedding, NothingMovesWhileRanksFillTheirOwnMemory) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  start_six();
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(20), 0U);
  EXPECT_FALSE(is_slow(n1));
}

TEST_P(Shedding, AMirrorLeavesThoughItSeesNoneOfItsWrites) {
  start_six();
  ASSERT_EQ(placement(r0).mirror, n1);
  set_lag({n1}, kFarBehind);
  auto& demand = job->agent(n1).memory.entry(shard_of(r0)).demand;
  for (Duration delay{}; delay < 4 * kLease; delay += 5us) job->world.after(delay, [&] { demand = Demand::none; });
  EXPECT_EQ(work_for(4), 4U);
}

TEST_P(Shedding, AMirrorThatNobodyWritesToStays) {
  start_six();
  ASSERT_EQ(placement(r0).mirror, n1);
  target = [](Rank, std::uint32_t) { return r2; };
  work_for(1, kEven);
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(8), 1U);
  EXPECT_EQ(placement(r0).mirror, n1);
}

TEST_P(Shedding, NothingMovesDuringCollectives) {
  start_six();
  set_lag({n1}, 16);
  for (const Time end = job->world.now() + 20 * kLease; job->world.now() < end;) all(allreduce);
  EXPECT_EQ(job->view().evictions(), 0U);
  EXPECT_FALSE(is_slow(n1));
}

TEST_P(Shedding, AShardLeavesThoughOthersOnlyReadFromIt) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  all_read_from = r2;
  start_six();
  set_lag({n1}, kFarBehind);
  work_for(6);
  EXPECT_NE(placement(r2).primary, n1);
  EXPECT_EQ(placement(r3).primary, n1);
}

TEST_P(Shedding, AShardStaysIfOthersReadOnlyWhatCannotMove) {
  target = [](Rank rank, std::uint32_t) { return rank; };
  start_six();
  read_segment = {.id = SegmentId{kSegmentSlots + 2}, .unmirrored = true};
  job->give_all({alloc, read_segment});
  all_read_from = r2;
  ASSERT_EQ(work_for(2, kEven), 0U);
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(8), 0U);
}

TEST_P(Shedding, ALargeShardServesWhileItLeavesAndNoCopyCrossesTheSlowLink) {
  start_large();
  job->on_placement = [](const Placement& shard) { EXPECT_TRUE(shard.serves() && shard.mirror != kNoNode); };
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(16), 4U);
  EXPECT_EQ(roles_of(n1), 0U);
  EXPECT_EQ(job->agent(n1).lanes[0].sent[kKindOf<wire::LogBegin>], 0U);
  set_lag({}, 1);
  EXPECT_EQ(work_for(40, kEven), 0U);
  EXPECT_EQ(placement(r2).primary, n1);
  EXPECT_EQ(roles_of(n1), 4U);
  job->on_placement = [](const Placement&) {};
}

TEST_P(Shedding, ALargeShardForSumsWaitsForItsCopyOnlyInAPool) {
  for (const bool is_open : {false, true}) {
    if (is_open) job->finish(), segment = read_segment;
    start_large(ShardKind::sums);
    set_pool_open(is_open);
    bool has_waited = false;
    job->on_placement = [&](const Placement& shard) { has_waited |= !shard.serves(); };
    set_lag({n1}, kFarBehind);
    EXPECT_EQ(work_for(16), 4U);
    EXPECT_EQ(has_waited, is_open);
    job->on_placement = [](const Placement&) {};
  }
}

TEST_P(Shedding, InAPoolAnyShardWaitsForItsCopyIfAMoveWouldTakeLonger) {
  for (const int lag : {kFarBehind, kFarBehind / 4}) {
    if (lag != kFarBehind) job->finish(), segment = read_segment;
    start_large();
    set_pool_open(true);
    bool has_waited = false;
    job->on_placement = [&](const Placement& shard) { has_waited |= !shard.serves(); };
    set_lag({n1}, lag);
    EXPECT_EQ(work_for(24), 4U);
    EXPECT_EQ(has_waited, lag == kFarBehind);
    job->on_placement = [](const Placement&) {};
  }
}

// ---- Where it goes ----

TEST_P(Shedding, NothingMovesIfTheOthersLackRoom) {
  start_six({.memory = std::vector<std::uint64_t>(6, 4 * kPageBytes)});
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(12), 0U);
}

TEST_P(Shedding, NothingMovesIntoTheRoomThatRepairsNeed) {
  start_six();
  const std::uint64_t copy = job->agent(n0).memory.entry(shard_of(r0)).copy_bytes;
  job->finish();
  start_six({.memory = std::vector<std::uint64_t>(6, 5 * copy + copy / 2)});
  set_lag({n1}, kFarBehind);
  EXPECT_EQ(work_for(8), 0U);
}

TEST_P(Shedding, NoNodeTakesOverHalfAsManyCopiesAgain) {
  start_six();
  for (const NodeId node : {n3, n4}) job->drain(node, true), work_for(4, kEven);
  const std::vector before{roles_of(n0), roles_of(n2), roles_of(n5)};
  set_lag({n1}, kFarBehind);
  work_for(8);
  EXPECT_EQ(roles_of(n3) + roles_of(n4), 0U);
  EXPECT_LE(roles_of(n0), std::max(before[0], 6U));
  EXPECT_LE(roles_of(n2), std::max(before[1], 6U));
  EXPECT_LE(roles_of(n5), std::max(before[2], 6U));
  EXPECT_GT(roles_of(n1), 0U);
}

// The hosts reach their bound while some large shards are still to leave.
TEST_P(Shedding, ADrainEndsThoughAShardShunsItsOtherHolder) {
  start_large();
  job->drain(n3, true);
  work_for(6, kEven);
  set_lag({n1}, kFarBehind);
  work_for(12);
  const View& view = job->view();
  const auto stays = [&](ShardId id) { return view.shuns(id, n1) && view.placement(id).mirror == n1; };
  const auto shard = std::ranges::find_if(view.shards(), stays);
  ASSERT_NE(shard, view.shards().end());
  const NodeId drained = view.placement(*shard).primary;
  job->drain(drained, true);
  work_for(12);
  EXPECT_EQ(roles_of(drained), 0U);
}

TEST_P(Shedding, NoCopyGoesToAnotherSlowNode) {
  start_six();
  job->on_placement = [&](const Placement& shard) {
    EXPECT_TRUE(shard.serves() || (shard.mirror != n1 && shard.mirror != n4));
  };
  set_lag({n1, n4}, kFarBehind);
  EXPECT_GE(work_for(12), 6U);
  job->on_placement = [](const Placement&) {};
}

TEST_P(Shedding, TheTwoCopiesStayInDifferentZones) {
  start_six({.zones = "aabbcc"});
  set_lag({n1}, kFarBehind);
  EXPECT_GE(work_for(6), 3U);
  for (const Process& process : job->processes)
    EXPECT_NE(job->view().node(placement(process.rank).primary).zone,
              job->view().node(placement(process.rank).mirror).zone);
}

TEST_P(Shedding, TheSlowNodesCopyTakesOverIfTheOtherHolderIsLostInTheRepair) {
  start_six();
  bool has_struck = false;
  job->on_placement = [&](const Placement&) {
    const Placement shard = placement(r2);
    if (!shard.is_being_repaired() || std::exchange(has_struck, true)) return;
    has_faults = true;
    job->world.after({}, [this, shard] { job->crash(shard.primary, true); });
  };
  set_lag({n1}, kFarBehind);
  work_for(8);
  job->on_placement = [](const Placement&) {};
  EXPECT_TRUE(has_struck);
  EXPECT_TRUE(placement(r2).serves());
}

TEST_P(Shedding, RepairsAvoidTheSlowNode) {
  shed_n1();
  has_faults = true;
  job->crash(n2, false);
  pass(4 * kLease);
  EXPECT_EQ(roles_of(n2), 0U);
  EXPECT_EQ(roles_of(n1), 0U);
}

// Its ranks read through shared memory, and nothing but the lease tells them that the shard has left.
TEST_P(Shedding, ATakeoverWaitsForTheLease) {
  start_six();
  const NodeId mirror = placement(r2).mirror;
  const auto& lease = job->agent(n1).memory.entry(mirror).lease;
  const wire::Relieve request{.shard = shard_of(r2), .epoch = placement(r2).epoch, .is_due = true};
  for (int step = 0; step < 64 * 3 && placement(r2).primary == n1; ++step, pass(kLease / 64))
    job->agent(n1).conductor.send(mirror, request, {});
  EXPECT_EQ(placement(r2).primary, mirror);
  EXPECT_LE(lease.load(), job->agent(n1).conductor.now());
}

// ---- Coming back ----

TEST_P(Shedding, CopiesComeBackSoonerWhenTheJobIsQuiet) {
  shed_n1();
  set_lag({}, 1);
  EXPECT_EQ(work_for(12, kEven), 0U);
  EXPECT_EQ(roles_of(n1), 0U);
  work_for(7, kQuiet);
  EXPECT_EQ(roles_of(n1), 4U);
  EXPECT_EQ(placement(r2).primary, n1);
}

TEST_P(Shedding, ButNotJustBeforeTheFoldOfAPool) {
  shed_n1();
  const Shift& shift = job->agent(n1).memory.header().shift;
  EXPECT_TRUE(shift.is_late);
  set_pool_open(true);
  set_lag({}, 1);
  work_for(19, kQuiet);
  EXPECT_EQ(roles_of(n1), 0U);
  EXPECT_TRUE(shift.is_late);
  work_for(2, kEven);
  EXPECT_FALSE(shift.is_late);
}

// It looks well whenever it holds nothing.
TEST_P(Shedding, OneThatLagsOnlyWhileItServesComesBackEverMoreRarely) {
  shed_n1();
  std::vector<int> leases_away{0};
  for (int lease = 0; lease < 200; ++lease) {
    const bool was_slow = is_slow(n1);
    set_lag({n1}, roles_of(n1) == 0 ? 1 : kFarBehind);
    leases_away.back() += was_slow;
    work_for(1);
    if (was_slow && !is_slow(n1)) leases_away.push_back(0);
  }
  ASSERT_EQ(leases_away.size(), 4U);
  for (int time = 0; time < 3; ++time) EXPECT_GE(leases_away[time], 24 << time);
}

TEST_P(Shedding, OneThatHasMendedTakesCopiesFromTheNextSlowNode) {
  shed_n1();
  set_lag({}, 1);
  work_for(5, kEven);
  set_lag({n3}, kFarBehind);
  work_for(6, kEven);
  EXPECT_EQ(roles_of(n3), 0U);
  EXPECT_GT(roles_of(n1), 0U);
}

TEST_P(Shedding, AnAllocationThatLacksRoomGetsAllCopiesBackAndCanWaitForThat) {
  start_six();
  set_lag({n1}, 16);
  ASSERT_EQ(work_for(7), 4U);
  const Counter& strays = job->agent(n2).memory.header().shards_astray;
  EXPECT_EQ(strays.get(), 4U);
  wait_for_room(n2, 12);
  EXPECT_EQ(strays.get(), 0U);
  EXPECT_EQ(job->view().evictions(), 4U);
  EXPECT_EQ(work_for(8), 4U);
}

TEST_P(Shedding, ANewAgentGetsTheCopiesOfItsNode) {
  shed_n1();
  has_faults = true;
  set_lag({}, 1);
  job->crash(n1, true);
  pass(2 * kLease);
  job->restart(n1);
  await([&] { return roles_of(n1) == 4 && placement(r3).primary == n1; });
  EXPECT_FALSE(job->view().has_slow_nodes());
}

TEST_P(Shedding, OneThatKeepsFallingSilentGetsItsShardsBackOnlyWhenThatEnds) {
  start({.node_of = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}, .latency = 20us});
  fall_silent(2);
  EXPECT_EQ(placement(r2).primary, n1);
  fall_silent(1);
  const auto failovers = job->view().failovers();
  fall_silent(10);
  EXPECT_EQ(roles_of(n1), 0U);
  EXPECT_EQ(job->view().failovers(), failovers);
  pass(34 * kLease);
  EXPECT_EQ(placement(r2).primary, n1);
  pass(32 * kLease);
  fall_silent(1);
  EXPECT_EQ(placement(r2).primary, n1);
}

TEST_P(Shedding, OneThatKeptFallingSilentGetsThemAtOnceIfAnAllocationWaits) {
  start_six();
  fall_silent(5);
  ASSERT_EQ(roles_of(n1), 0U);
  for (const NodeId node : nodes()) ++job->agent(node).memory.header().room_waits;
  pass(3 * kLease);
  EXPECT_EQ(job->agent(n0).memory.header().shards_astray.get(), 0U);
}

}  // namespace
}  // namespace ferry::sim
