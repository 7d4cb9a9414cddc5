// Agents that are seen to exit, with no launcher left to say so.
#include "sim/machine_faults.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using Machines = std::set<std::uint32_t>;

// Machines of two nodes. Rank r is on node r.
class Exits : public Scenario {
 protected:
  void start_machines(std::uint32_t count) {
    Config config{.node_of = {}, .nodes_per_machine = 2, .rules = {.lease = kLease, .expel = 1500ms}};
    for (std::uint32_t node = 0; node < 2 * count; ++node) config.node_of.push_back(node);
    start(config);
  }
  MachineFaults machines() { return MachineFaults(*job); }
  void show_exit(std::uint32_t machine, std::uint32_t to_machine) {
    for (const NodeId watcher : machines().nodes_of(to_machine))
      for (const NodeId node : machines().nodes_of(machine)) job->agent(watcher).conductor.seen_to_exit.insert(node);
  }
  void show_exit_to_all(std::uint32_t machine) {
    for (std::uint32_t other = 0; other < machines().count(); ++other)
      if (other != machine) show_exit(machine, other);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Exits, testing::Combine(testing::Range(1, 4), testing::Bool()));

TEST_P(Exits, CollectivesDoNotWaitForAKilledMachine) {
  start_machines(1 + seed());
  machines().crash(1);
  show_exit_to_all(1);
  job->give_all({Order::allreduce});
  EXPECT_TRUE(job->run_until([&] { return is_idle(r0); }, kLease + 1s));
  EXPECT_EQ(machines().with_failed_ranks(), Machines{1});
  EXPECT_FALSE(machines().has_lost_data());
}

// As behind a proxy that ends. The audit finds any read that a lease should have prevented.
TEST_P(Exits, AMachineThatSeesAllOthersExitExpelsNobody) {
  start_machines(4);
  machines().isolate(1, 1s);
  show_exit_to_all(1);
  for (const std::uint32_t other : {0, 2, 3}) show_exit(other, 1);
  issue(r0, Order::accumulate, r2);
  issue(r2, Order::get, r2);
  pass(1s);
  EXPECT_EQ(machines().with_failed_ranks(), Machines{1});
  EXPECT_FALSE(machines().has_lost_data());
}

TEST_P(Exits, ALastCopyIsNotGivenUpAtOnce) {
  start_machines(6);
  for (const std::uint64_t machine : {std::uint64_t{0}, job->view().node(placement(r0).mirror).machine}) {
    machines().pause(machine, 1s);
    show_exit_to_all(machine);
  }
  pass(900ms);
  EXPECT_GT(job->view().failures(), 0);
  EXPECT_FALSE(machines().has_lost_data());
  for (std::uint32_t node = 0; node < job->nodes(); ++node) job->agent(NodeId{node}).conductor.seen_to_exit.clear();
}

}  // namespace
}  // namespace ferry::sim
