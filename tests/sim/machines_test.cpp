// Machines of several nodes, and faults that strike a whole machine or the whole network.
#include "sim/machine_faults.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using Machines = std::set<std::uint32_t>;

constexpr Duration kExpel = 8 * kLease;

// Rank r is on node r.
class WholeMachines : public Scenario {
 protected:
  void start_machines(std::uint32_t count, std::uint32_t nodes_each, Duration expel = kExpel) {
    Config config{.node_of = {}, .nodes_per_machine = nodes_each, .rules = {.lease = kLease, .expel = expel}};
    for (std::uint32_t node = 0; node < count * nodes_each; ++node) config.node_of.push_back(node);
    start(config);
    machines.emplace(*job);
  }
  void read_everything(Rank reader) {
    for (const Process& owner : job->processes) issue(reader, get, owner.rank);
  }
  void expect_loss_of_only(const Machines& failed) {
    EXPECT_EQ(machines->with_failed_ranks(), failed);
    EXPECT_FALSE(machines->has_lost_data());
  }

  std::optional<MachineFaults> machines;
};
INSTANTIATE_TEST_SUITE_P(Seeds, WholeMachines, testing::Combine(testing::Range(1, 5), testing::Bool()));

TEST_P(WholeMachines, OneOfTwoCrashesAndTheOtherTakesOverAtOnce) {
  start_machines(2, 2, 40 * kLease);
  machines->crash(1);
  read_everything(r0);
  EXPECT_TRUE(job->run_until([&] { return is_idle(r0); }, 4 * kLease));
}

TEST_P(WholeMachines, ASecondCrashIsTakenOverBeforeTheFirstIsExpelled) {
  start_machines(4, 1, 40 * kLease);
  machines->crash(1);
  pass(8 * kLease);
  machines->crash(2);
  read_everything(r0);
  EXPECT_TRUE(job->run_until([&] { return is_idle(r0); }, 10 * kLease));
}

TEST_P(WholeMachines, ACutBetweenTwoCostsTheRanksOfOne) {
  start_machines(2, 4);
  machines->cut(0, 1, Cluster::kForGood);
  pass(4 * kExpel);
  EXPECT_EQ(job->view().failures(), 4);
  EXPECT_EQ(machines->with_failed_ranks().size(), 1);
  EXPECT_FALSE(machines->has_lost_data());
}

TEST_P(WholeMachines, ASilentHolderIsNotExchangedForANeighbour) {
  start_machines(2, 4, 40 * kLease);
  machines->pause(1, 30 * kLease);
  job->pause(NodeId{4}, 35 * kLease);
  job->on_placement = [this](const Placement& shard) {
    EXPECT_TRUE(shard.mirror == kNoNode || job->view().are_apart(shard.primary, shard.mirror));
  };
  pass(50 * kLease);
  // Now the other nodes of that machine answer, but have no room.
  for (const NodeId node : machines->nodes_of(1)) job->machines[raw(node)].full_until = job->world.now() + 12 * kLease;
  job->pause(NodeId{4}, 10 * kLease);
  pass(10 * kLease);
}

TEST_P(WholeMachines, OneThatIsCutOffTakesNobodyWithIt) {
  start_machines(3, 4);
  machines->isolate(1, Cluster::kForGood);
  pass(4 * kExpel);
  expect_loss_of_only({1});
}

// Whenever the link is up, it is so for the store and for one of the other machines.
TEST_P(WholeMachines, OneWhoseLinkFlapsExpelsNobody) {
  start_machines(3, 4);
  machines->cut(1, 2, 3 * kExpel);
  machines->lose_store(2, 7 * kExpel / 4);
  for (int flap = 0; flap < 5; ++flap) {
    machines->unplug(1, 4 * kLease);
    pass(6 * kLease);
  }
  EXPECT_FALSE(machines->with_failed_ranks().contains(0));
  EXPECT_FALSE(machines->with_failed_ranks().contains(2));
  EXPECT_FALSE(machines->has_lost_data());
}

TEST_P(WholeMachines, OneThatLosesLargePacketsTakesTheBlame) {
  start_machines(3, 4);
  machines->half_fail(1, Cluster::Half::loses_large, Cluster::kForGood, {.out = false});
  for (const Process& reader : job->processes) read_everything(reader.rank);
  job->require_no_hang();
  pass(2 * kExpel);
  expect_loss_of_only({1});
}

// The first shard that leaves it brings it a new partner, of whose path nothing is known yet.
TEST_P(WholeMachines, AndTakesNoNewPartnerForASignOfHealth) {
  start_machines(3, 3, 40 * kLease);
  job->store.on_proposal = [this](const Event& event) {
    if (event.kind != EventKind::remirror && event.kind != EventKind::promote) return;
    EXPECT_NE(machines->machine_of(event.author), 0);
  };
  machines->half_fail(0, Cluster::Half::loses_large, Cluster::kForGood, {});
  issue(Rank{6}, get, r0);
  pass(seed() * kLease / 8);
  issue(r3, get, r0);  // Its mirror falls silent just after that.
  pass(13 * kLease);
  job->store.on_proposal = [](const Event&) {};
}

// The repeats of a collective must leave room for pings, or no time is counted against the paths.
TEST_P(WholeMachines, AndLosesItsShardsInTimeDuringALargeCollective) {
  start_machines(3, 4, 40 * kLease);
  const std::uint32_t sick = seed() % 3;
  for (int round = 0; round < 20; ++round) job->give_all({.what = allreduce, .padding = 512});
  pass(kLease / 8);  // A trial has just been passed.
  machines->half_fail(sick, Cluster::Half::loses_large, Cluster::kForGood, {});
  pass(12 * kLease);
  for (const NodeId node : machines->nodes_of(sick)) EXPECT_FALSE(job->view().is_primary_or_mirror(node));
}

TEST_P(WholeMachines, OneOfTwoThatHasLostTheStoreIsExpelledInTheEnd) {
  start_machines(2, 2);
  machines->lose_store(1, Cluster::kForGood);
  pass(5 * kExpel);
  expect_loss_of_only({1});
}

TEST_P(WholeMachines, TheLastOfThreeGoesOn) {
  start_machines(3, 1);
  machines->crash(1);
  pass(kExpel / 2);
  machines->crash(2);
  pass(4 * kExpel);
  expect_loss_of_only({1, 2});
}

TEST_P(WholeMachines, ABlackoutCostsOnlyTime) {
  start_machines(2 + seed() % 2, 1 + seed() / 3);
  machines->black_out(12 * kExpel, kExpel / 2);
  pass(14 * kExpel);
  expect_loss_of_only({});
}

TEST_P(WholeMachines, SoDoesOneThatLeavesAMachineWithTheStore) {
  start_machines(3, 1 + seed() % 2);
  machines->black_out(5 * kExpel, kLease, 0);
  pass(7 * kExpel);
  expect_loss_of_only({});
}

TEST_P(WholeMachines, AJobThatIsResumedOneByOneLosesNoData) {
  start_machines(3, 1);
  for (std::uint32_t machine = 0; machine < 3; ++machine) machines->pause(machine, (1 + 3 * machine) * kExpel);
  pass(9 * kExpel);
  EXPECT_FALSE(machines->has_lost_data());
  EXPECT_FALSE(machines->with_failed_ranks().contains(0));
}

}  // namespace
}  // namespace ferry::sim
