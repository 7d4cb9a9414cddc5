// An overloaded machine keeps its nodes, and what the job sends it because of that does not add to its load.
#include <numeric>

#include "sim/scenario.h"

namespace ferry::sim {
namespace {

Config job_of(std::uint32_t nodes, std::uint32_t on_each_machine) {
  Config config{.node_of = std::vector<std::uint32_t>(nodes), .nodes_per_machine = on_each_machine};
  std::iota(config.node_of.begin(), config.node_of.end(), 0);
  return config;
}

// Four machines of two nodes. Rank r is on node r, and n0 and n1 share a link.
class Strained : public Scenario {
 protected:
  static constexpr std::uint32_t kNodes = 8;

  void start_with_delay(Duration delay) {
    start(job_of(kNodes, 2));
    for (const NodeId node : {n0, n1})
      for (std::uint32_t other = 2; other < kNodes; ++other) job->network.slow_down(node, NodeId{other}, delay);
    pass(2 * kLease);
  }
  bool has_moved() { return placement(r0).primary != n0; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Strained, testing::Combine(kSeeds, testing::Values(true)));

TEST_P(Strained, ANodeThatIsLongInAnsweringKeepsItsShards) {
  start_with_delay(kLease / 4);
  job->pause(n0, 3 * kLease);
  pass(6 * kLease);
  EXPECT_EQ(job->view().failovers(), 0U);
}

TEST_P(Strained, ButNotForEver) {
  start_with_delay(kLease / 4);
  job->pause(n0, kLong);
  pass(5 * kLease);
  EXPECT_TRUE(has_moved());
}

TEST_P(Strained, AWholeMachineIsMissedAsSoonAsEver) {
  start_with_delay(kLease / 4);
  for (const NodeId node : {n0, n1}) job->pause(node, kLong);
  pass(kLease * 7 / 4);
  EXPECT_TRUE(has_moved());
}

TEST_P(Strained, AHealthyMachineVouchesForNobody) {
  start_with_delay({});
  job->pause(n0, kLong);
  pass(kLease * 3 / 2);
  EXPECT_TRUE(has_moved());
}

// The conductor of node 0 in a job of 16 machines, 256 nodes and 4,096 ranks. All pings are answered after a delay.
class AmongMany : public testing::Test, protected Outbox {
 protected:
  static constexpr std::uint32_t kNodes = 256, kEach = 16;
  static constexpr Duration kLongLease = 2s;

  static Event join_of(std::uint32_t node) {
    return {.kind = EventKind::join,
            .author = NodeId{node},
            .incarnation = Incarnation{1},
            .machine = node / kEach,
            .cores = 8,
            .rules = {1, kEach, kLongLease, 15 * kLongLease}};
  }
  static View empty_job() {
    std::vector<std::uint32_t> node_of;
    for (std::uint32_t node = 0; node < kNodes; ++node) node_of.insert(node_of.end(), kEach, node);
    return View(node_of);
  }

  void SetUp() override {
    std::vector<Event> joins(kNodes);
    for (std::uint32_t node = 0; node < kNodes; ++node) joins[node] = join_of(node);
    conductor.on_events(joins);
  }

  Instant now() override { return time; }
  void send(NodeId to, const Message& message, Bytes /*payload*/) override {
    const auto ping = message.as<wire::Ping>();
    if (!ping) return;
    ++pings[to];
    if (raw(to) / kEach != lost_machine && to != unreachable) unanswered.emplace_back(to, *ping);
  }
  bool congested(NodeId /*node*/) override { return false; }
  void wake(Op& /*op*/) override {}
  void propose(Event event) override { proposed.insert(event.kind); }
  void confirm(Instant /*asked*/) override {}

  void step(Duration length) {
    time += length;
    for (; !unanswered.empty() && time - unanswered.front().second.sent_at >= delay; unanswered.pop_front()) {
      const auto& [node, ping] = unanswered.front();
      const wire::Pong pong{.ping_sent_at = ping.sent_at,
                            .grants_lease = true,
                            .answers_repeat = ping.is_repeat,
                            .store_is_silent = lacks_store};
      conductor.on_message(node, pong, {});
    }
    Inbox& lane = memory.header().inboxes[0];
    lane.view_version = conductor.view().version();
    lane.answered_call = memory.header().roll_call.load();
    conductor.poll(time);
  }
  // Counts only the pings of that time.
  void pass(int leases) {
    pings.clear();
    for (int tick = 0; tick < 16 * leases; ++tick) conductor.on_confirmed(time), step(kLongLease / 16);
  }
  void set_trials(bool open) {
    for (std::uint32_t node = kEach; node < kNodes; ++node) memory.entry(NodeId{node}).on_trial = open;
  }

  Instant time{1h};
  Duration delay{};
  bool lacks_store = false;
  std::optional<std::uint32_t> lost_machine;
  NodeId unreachable = kNoNode;
  std::set<EventKind> proposed;
  std::map<NodeId, int> pings;
  std::deque<std::pair<NodeId, wire::Ping>> unanswered;

  const View first_view = empty_job();
  const NodeShape shape{.ranks = kNodes * kEach, .nodes = kNodes, .local_ranks = kEach};
  std::vector<std::byte> bytes = std::vector<std::byte>(NodeMemory::bytes_needed(shape) + kPageBytes);
  const NodeMemory memory = NodeMemory::format(&bytes[-reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageBytes],
                                               shape, first_view.layout());
  Heap heap{memory, 0};
  Conductor conductor{memory, heap, *this, first_view, join_of(0)};
};

TEST_F(AmongMany, LateAnswersBringFewRepeats) {
  delay = kLongLease / 2;
  pass(2);
  pass(4);
  for (const auto& [node, count] : pings) EXPECT_TRUE(raw(node) < kEach || count <= 4 * (4 + 2)) << count;
}

TEST_F(AmongMany, TrialsOverStrainedLinksBringPingsOnlyForOneNodeOfEachMachineAndAFewMore) {
  delay = kLongLease / 4;
  pass(2);
  const std::size_t partners = pings.size();
  set_trials(true);
  pass(6);
  EXPECT_GT(pings.size(), partners);
  EXPECT_LE(pings.size(), partners + kNodes / kEach + 8);
}

TEST_F(AmongMany, NodesThatLackTheStoreOverStrainedLinksAreNotWatchedForThat) {
  pass(2);
  const std::size_t partners = pings.size();
  set_trials(lacks_store = true);
  pass(1);
  EXPECT_GE(pings.size(), kNodes - kEach);
  set_trials(false);
  delay = kLongLease / 4;
  pass(2);
  pass(1);
  EXPECT_EQ(pings.size(), partners);
}

TEST_F(AmongMany, OnlyAStrainedNodeTakesOverWhileTheStoreIsLate) {
  for (const bool is_strained : {false, true}) {
    delay = is_strained ? kLongLease / 4 : Duration{};
    lost_machine.reset();
    pass(6);
    for (int tick = 0; tick < 3 * 16; ++tick) {
      if (tick == 16) lost_machine = 15;
      step(kLongLease / 16);
    }
    EXPECT_EQ(proposed.contains(EventKind::promote), is_strained);
    lost_machine.reset();
    for (int tick = 0; tick < 16; ++tick) step(kLongLease / 16);
  }
}

TEST_F(AmongMany, ANodeThatFellSilentUnderStrainIsAskedForThoughTheStrainHasPassed) {
  delay = kLongLease / 4;
  pass(6);
  unreachable = conductor.view().buddy(r3);
  pass(8);
  delay = {};
  pass(12);  // It was vouched for during three of its 15 leases.
  EXPECT_TRUE(proposed.contains(EventKind::miss));
  EXPECT_FALSE(proposed.contains(EventKind::expel));
}

TEST_F(AmongMany, AFloodOfEventsMakesFewViewsAndAnAnswerOfTheStoreWaitsForNone) {
  constexpr std::uint32_t kEvents = 1000;
  const std::uint64_t first = conductor.view().version();
  std::set<std::uint64_t> views;
  const auto toggle = [this](std::uint32_t count) {
    const Event event{.kind = count % 2 == 0 ? EventKind::vacate : EventKind::reoccupy,
                      .author = n1,
                      .incarnation = Incarnation{1},
                      .subject = n1,
                      .status = raw(Vacancy::drained)};
    conductor.on_events({&event, 1});
  };
  for (std::uint32_t count = 0; count < kEvents; ++count) {
    toggle(count);
    step(1ms);
    views.insert(conductor.view().version());
  }
  EXPECT_LE(views.size(), 40U);
  step(kLongLease / 16);
  EXPECT_EQ(conductor.view().version(), first + kEvents);
  toggle(0), toggle(1);
  conductor.on_confirmed(time);
  EXPECT_EQ(conductor.view().version(), first + kEvents + 2);
}

}  // namespace
}  // namespace ferry::sim
