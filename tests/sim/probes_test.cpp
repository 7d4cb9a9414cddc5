// Probes must not fill the link that they try, and must still find a half-failure on a machine of many nodes.
#include <ranges>

#include "sim/machine_faults.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using enum Cluster::Half;

constexpr std::size_t kProbe = 200 * KiB;
constexpr Duration kShardsMoveWithin = 13 * kLease;  // As the documents say.
constexpr std::uint32_t kNodesEach = 4, kLastMachine = 2, kFirstThere = kLastMachine * kNodesEach;

// Three machines. Rank r is on node r.
class Probes : public Scenario {
 protected:
  void start_machines() {
    Config config{.node_of = {}, .nodes_per_machine = kNodesEach, .trial_bytes = kProbe};
    for (std::uint32_t node = 0; node < kFirstThere + kNodesEach; ++node) config.node_of.push_back(node);
    start(config);
  }
  // Every answer from another machine is late there. The delay grows by steps, so that nobody falls silent.
  void crowd_links_of(std::uint32_t first, std::uint32_t end) {
    for (const int sixteenths : {2, 4, 5}) {
      for (NodeId one{first}; raw(one) < end; one = NodeId{raw(one) + 1})
        for (NodeId other{0}; raw(other) < job->nodes(); other = NodeId{raw(other) + 1}) {
          if (!job->view().are_apart(one, other)) continue;
          job->network.slow_down(one, other, kLease * sixteenths / 16);
          job->network.slow_down(other, one, kLease * sixteenths / 16);
        }
      pass(kLease);
    }
  }
  void read_last_machine(Rank reader) {
    for (std::uint32_t rank = kFirstThere; rank < job->nodes(); ++rank) issue(reader, get, Rank{rank});
  }
  // The large ones that the node's lane sends to that machine.
  std::uint64_t probes_within(Duration time, NodeId from, std::uint32_t machine) {
    auto& sent = job->agent(from).lanes[0].probe_bytes;
    sent.clear();
    pass(time);
    std::uint64_t bytes = 0;
    for (const NodeId node : MachineFaults(*job).nodes_of(machine)) bytes += sent[node];
    return bytes / kProbe;
  }
  void expect_shards_to_move(std::uint32_t first, std::uint32_t end) {
    const auto has_moved = [this](std::uint32_t rank) { return raw(placement(Rank{rank}).primary) != rank; };
    EXPECT_TRUE(job->run_until([&] { return std::ranges::all_of(std::views::iota(first, end), has_moved); },
                               kShardsMoveWithin));
    for (std::uint32_t rank = 0; rank < job->nodes(); ++rank)
      EXPECT_EQ(has_moved(rank), rank >= first && rank < end) << "rank " << rank;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Probes, testing::Combine(testing::Range(1, 5), testing::Bool()));

TEST_P(Probes, NoneIsLargeWhileTheConnectionLasts) {
  segment.unmirrored = true;
  start_machines();
  issue(r0, accumulate);
  run_to(r0, Point::half_applied);
  issue(r4, get);
  EXPECT_EQ(probes_within(20 * kLease, NodeId{4}, 0), 0U);
  EXPECT_FALSE(is_idle(r4));
}

TEST_P(Probes, TheFullLinksOfOthersDoNotHideASickNode) {
  start_machines();
  crowd_links_of(0, job->nodes());
  job->half_fail(NodeId{kFirstThere}, loses_large, 20 * kLease, {.out = seed() % 3 != 0, .in = seed() % 3 != 1});
  issue(r0, get, Rank{kFirstThere});
  issue(Rank{kFirstThere}, get, r0);
  EXPECT_TRUE(
      job->run_until([&] { return raw(placement(Rank{kFirstThere}).primary) != kFirstThere; }, kShardsMoveWithin));
}

TEST_P(Probes, AMachineThatLosesLargePacketsLosesItsShardsInTime) {
  start_machines();
  const bool in = seed() % 3 != 0, out = seed() % 3 != 1;
  MachineFaults(*job).half_fail(kLastMachine, loses_large, 20 * kLease, {.out = out, .in = in});
  read_last_machine(r0);
  for (std::uint32_t rank = kFirstThere; rank < job->nodes(); ++rank) issue(Rank{rank}, get, r0);
  expect_shards_to_move(kFirstThere, job->nodes());
}

TEST_P(Probes, ItsNeighboursDoNotHideOneSickNode) {
  start_machines();
  const std::uint32_t sick = kFirstThere + seed() % kNodesEach;
  job->half_fail(NodeId{sick}, loses_large, 20 * kLease, {});
  read_last_machine(r0);
  expect_shards_to_move(sick, sick + 1);
}

}  // namespace
}  // namespace ferry::sim
