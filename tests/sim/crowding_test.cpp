// On full links, a connection that starves blames nobody, and a real half-failure is still found in time.
#include <ranges>

#include "sim/machine_faults.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

constexpr std::uint32_t kNodesEach = 3, kNodes = 3 * kNodesEach;
constexpr NodeId kFar{2 * kNodesEach};  // The first node of the last machine.
constexpr int kLeasesToMove = 13;       // As the documents say.

// Three machines. Rank r is on node r.
class FullLinks : public Scenario {
 protected:
  // Every write to another machine is late, and its connection crawls. The delay grows by steps, so that nobody falls
  // silent.
  void start_crawling() {
    Config config{.node_of = {}, .nodes_per_machine = kNodesEach};
    for (std::uint32_t node = 0; node < kNodes; ++node) config.node_of.push_back(node);
    start(config);
    for (const int sixteenths : {2, 4, 5}) {
      for_pairs_apart([&](NodeId from, NodeId to) { job->network.slow_down(from, to, kLease * sixteenths / 16); });
      pass(kLease);
    }
    for (std::uint32_t node = 0; node < kNodes; ++node) lane(NodeId{node}).trickle = 64 * KiB;
    work_until([] { return false; }, 4);
  }
  // Ranks write to the other machines' in turn, but for those to which a fault has dried up their connection.
  bool work_until(const std::function<bool()>& happened, int leases) {
    for (int step = 0; step < 4 * leases && !happened(); ++step, pass(kLease / 4))
      for_pairs_apart([&](NodeId from, NodeId to) {
        const bool has_turn = (raw(from) + raw(to) + step) % kNodes < kNodesEach;
        if (has_turn && is_idle(Rank{raw(from)}) && !lane(from).dry.contains(to) &&
            !lane(to).dry.contains(placement(Rank{raw(to)}).mirror))
          issue(Rank{raw(from)}, Order::accumulate, Rank{raw(to)});
      });
    return happened();
  }
  void dry_up(NodeId node, NodeId peer, Cluster::Reach reach) {
    reach.peer = peer;
    job->half_fail(node, Cluster::Half::loses_large, Cluster::kForGood, reach);
    lane(peer).dry.insert(node);
    if (!reach.spares_own_dials) lane(node).dry.insert(peer);
  }
  // The last machine's first `count` nodes, toward the job's first `peers`. Then data meets the fault, either way.
  void strike(std::uint32_t count, std::uint32_t peers) {
    const Cluster::Reach reach{.out = seed() != 1, .in = seed() != 2, .spares_own_dials = seed() == 3};
    for (std::uint32_t node = raw(kFar); node < raw(kFar) + count; ++node)
      for (std::uint32_t peer = 0; peer < peers; ++peer) dry_up(NodeId{node}, NodeId{peer}, reach);
    // One reply in four rides on the other connection, which the fault may spare.
    for (int get = 0; get < 8; ++get) issue(r0, Order::get, Rank{raw(kFar)});
    issue(Rank{raw(kFar)}, Order::get, r0);
  }
  void for_pairs_apart(const std::function<void(NodeId, NodeId)>& visit) {
    for (std::uint32_t from = 0; from < kNodes; ++from)
      for (std::uint32_t to = 0; to < kNodes; ++to)
        if (job->view().are_apart(NodeId{from}, NodeId{to})) visit(NodeId{from}, NodeId{to});
  }
  LaneThread& lane(NodeId node) { return job->agent(node).lanes[0]; }
  bool is_blocked() { return job->agent(n0).memory.entry(kFar).blocked; }
  void expect_shards_to_move(std::uint32_t count) {
    const auto sick = std::views::iota(raw(kFar), raw(kFar) + count);
    const auto has_moved = [this](std::uint32_t rank) { return raw(placement(Rank{rank}).primary) != rank; };
    EXPECT_TRUE(work_until([&] { return std::ranges::all_of(sick, has_moved); }, kLeasesToMove));
    EXPECT_EQ(std::ranges::count_if(std::views::iota(0U, kNodes), has_moved), count);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullLinks, testing::Combine(testing::Range(1, 5), testing::Values(true)));

TEST_P(FullLinks, AStarvedConnectionIsExcusedButNotForEver) {
  start_crawling();
  strike(1, 1);
  EXPECT_FALSE(work_until([&] { return is_blocked() || job->view().failovers() > 0; }, 50));
  EXPECT_TRUE(work_until([&] { return is_blocked(); }, kLeasesToMove));
}

TEST_P(FullLinks, DoNotHideASickNode) {
  start_crawling();
  strike(1, raw(kFar));
  expect_shards_to_move(1);
}

TEST_P(FullLinks, DoNotHideASickMachine) {
  start_crawling();
  strike(kNodesEach, raw(kFar));
  expect_shards_to_move(kNodesEach);
}

// As when replies still leave a machine that large requests cannot reach.
TEST_P(FullLinks, ThatCarryOnlyOneWayExcuseNothing) {
  start_crawling();
  const bool outward = seed() % 2 == 0;
  for_pairs_apart([&](NodeId from, NodeId to) {
    if (to < kFar) return;
    job->half_fail(to, Cluster::Half::loses_large, Cluster::kForGood, {.out = outward, .in = !outward, .peer = from});
    lane(from).way[to] = outward ? 1 : -1;
    lane(to).way[from] = outward ? -1 : 1;
  });
  lane(n0).dry.insert(kFar);
  issue(r0, outward ? Order::get : Order::accumulate, Rank{raw(kFar)});
  EXPECT_TRUE(work_until([&] { return is_blocked(); }, kLeasesToMove - 1));
}

TEST_P(FullLinks, DoNotHideAFaultBetweenTwoMachines) {
  start_crawling();
  strike(kNodesEach, kNodesEach);
  EXPECT_TRUE(work_until([&] { return is_blocked(); }, kLeasesToMove - 1));
}

// Its replies are held up for good, and the connection never ends.
TEST_P(FullLinks, TheBytesOfEmptyProbesAreNoMovement) {
  start();
  job->agent(n1).lanes[0].pause_until(job->world.now() + kLong);
  lane(n0).trickle = 8 * sizeof(Message);
  issue(r0, Order::get, r2);
  pass(2 * kLease);
  job->agent(n0).conductor.pause_until(job->world.now() + 8 * kLease);  // It would clear the report.
  pass(7 * kLease);
  EXPECT_NE(job->agent(n0).memory.entry(n1).on_trial, 0U);
  EXPECT_EQ(job->agent(n0).memory.entry(n1).moved, 0U);
}

}  // namespace
}  // namespace ferry::sim
