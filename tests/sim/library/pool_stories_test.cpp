// Fixed stories about pools, on the shipped library. Random jobs seldom aim so many faults at one task.
#include "lib/api/for_bindings.h"
#include "sim/library/pool_user.h"
#include "sim/scenario.h"

// A process keeps its notes of saves until it ends (lib/saves/missed_saves.cpp), and a simulated one ends before we do.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] const char* __lsan_default_suppressions() { return "leak:with_notes\n"; }

namespace ferry::sim {
namespace {

class PoolStory : public Scenario {
 protected:
  ~PoolStory() override {
    job->close_lanes();
    for (Threads& rank : ranks_) rank.expel();
  }

  // Each task adds to every rank, and thinks before each term.
  void prepare(std::vector<std::uint32_t> node_of, std::size_t tasks, Duration thinking) {
    Config config{.node_of = std::move(node_of), .library_ops = 1024};
    config.ranks_return = true;
    build(config);
    const std::uint32_t ranks = job->processes.size();
    Random random(seed());
    PoolScript script(random, ranks, kLease, false);
    script.outputs.resize(1);
    script.outputs[0].options.unmirrored = false;
    script.threads.assign(ranks, 1);
    script.give_back_odds = script.leaving_odds = script.stop_odds = 0;
    script.tasks.assign(tasks, {});
    for (std::vector<PoolScript::Term>& terms : script.tasks)
      for (std::uint32_t target = 0; target < ranks; ++target)
        terms.push_back({0, target, random.between(1, 1 << 30), random.one_in(2), thinking});
    const std::vector<std::uint32_t> never(tasks);
    record.emplace(PoolRecord{.script = script, .begun = never, .given_back = never});
  }
  void (*progress)() = nullptr;  // Of every rank.
  void launch(Process& process) {
    const std::size_t index = ranks_.size();
    const std::vector<std::string> settings{"FERRY_SPIN=0", "FERRY_LOG=error", "FERRY_LEASE=40ms",
                                            fmt::format("FERRY_TALLIES={}", resident_cells)};
    ranks_.emplace_back(job->agent(job->view().layout().home(process.rank)), process, settings, [=, this, &process] {
      if (progress != nullptr) ferry_set_progress(progress);
      bool is_owed_warning = false;
      PoolUser(*job, process, ranks_[index], *record, is_owed_warning).run();
    });
  }
  void launch_all() {
    for (Process& process : job->processes) launch(process);
  }

  // As a launcher would, for every rank that is vacant.
  void replace_the_dead() {
    const View& view = job->view();
    for (Rank rank{0}; raw(rank) < job->ranks() && !view.over(); rank = Rank{raw(rank) + 1}) {
      if (!view.is_vacant(rank) || !job->process(rank).is_halted()) continue;
      job->restart(view.layout().home(rank));
      Agent& agent = job->agent(view.layout().home(rank));
      agent.conductor.callers.try_emplace(view.layout().local_rank(rank), [this, &agent, rank] {
        Process& process = job->add_process(agent, rank);
        process.admission = agent.memory.local_rank(process.local_rank).admission;
        launch(process);
      });
      agent.conductor.ring();
    }
  }
  // Until every rank is back and every shard has two copies, or the pool is over.
  void await_full_strength() {
    const auto is_whole = [this](const Process& first) {
      const Placement shard = placement(first.rank);
      return !job->process(first.rank).is_halted() && shard.serves() && shard.primary != kNoNode &&
             (shard.mirror != kNoNode || job->nodes() == 1);
    };
    EXPECT_TRUE(job->run_until([&] {
      replace_the_dead();
      return !record->endings.empty() || std::ranges::all_of(job->processes, is_whole);
    }));
  }

  // Gives the rank that is running it.
  Rank await_run(std::int64_t task, std::uint32_t number) {
    EXPECT_TRUE(job->run_until([&] { return record->begun[task] >= number; }));
    return record->runner[task];
  }
  void expect_ending(ferry_status status) {
    job->finish();
    EXPECT_FALSE(record->endings.empty());
    for (const auto& [rank, ending] : record->endings) EXPECT_EQ(ending.status, status);
  }
  void TearDown() override { EXPECT_EQ(job->world.violation(), ""); }

  std::optional<PoolRecord> record;
  int resident_cells = 1536;

 private:
  std::deque<Threads> ranks_;
};
INSTANTIATE_TEST_SUITE_P(, PoolStory, testing::Combine(kSeeds, testing::Values(true)));

TEST_P(PoolStory, ATaskOutlivesFiveNodes) {
  prepare({0, 1, 2, 3, 4, 5, 6}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 5; ++run) {
    const Rank runner = await_run(0, run);
    pass(job->world.random.up_to(6 * kLease));
    job->crash(job->view().layout().home(runner), run % 2 == 0);
  }
  expect_ending(FERRY_OK);
}

TEST_P(PoolStory, ATaskThatKillsSixNodesEndsThePool) {
  prepare({0, 1, 2, 3, 4, 5, 6, 7}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 6; ++run) job->crash(job->view().layout().home(await_run(0, run)), run % 2 == 0);
  expect_ending(FERRY_ERR_TASK);
  EXPECT_EQ(record->begun[0], 6);
}

TEST_P(PoolStory, ATaskThatKillsThreeRanksEndsThePool) {
  prepare({0, 0, 1, 1, 2}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 3; ++run) job->kill(await_run(0, run));
  expect_ending(FERRY_ERR_TASK);
  EXPECT_EQ(record->begun[0], 3);
}

TEST_P(PoolStory, ATaskThatKillsTwoNodesOfThreeEndsThePool) {
  prepare({0, 1, 2}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 2; ++run) job->crash(job->view().layout().home(await_run(0, run)), run % 2 == 0);
  expect_ending(FERRY_ERR_TASK);
  EXPECT_EQ(record->begun[0], 2);
}

TEST_P(PoolStory, ATaskOutlivesTwoNodesOfFour) {
  prepare({0, 1, 2, 3}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 2; ++run) job->crash(job->view().layout().home(await_run(0, run)), run % 2 == 0);
  expect_ending(FERRY_OK);
}

TEST_P(PoolStory, ATaskThatKillsEachNewcomerEndsThePool) {
  prepare({0, 0, 1, 1, 2}, 40, kLease);
  record->script.admits = true;
  launch_all();
  for (std::uint32_t run = 1; run <= 3; ++run) job->kill(await_run(0, run)), await_full_strength();
  expect_ending(FERRY_ERR_TASK);
  EXPECT_EQ(record->begun[0], 3);
}

// 24 tasks are in hand at once, and each adds to every shard. A local rank may go beyond the places with each thread.
TEST_P(PoolStory, ACopyHasOnlyAFewTalliesHoweverManyTasksAddToIt) {
  prepare({0, 1, 2, 3, 4, 5, 6, 7}, 100, kLease / 8);
  record->script.threads.assign(8, 3);
  resident_cells = 8;
  launch_all();
  std::size_t most = 0;
  const auto is_half_done = [&] {
    for (const Process& process : job->processes)
      for (const ShardKind kind : kMirroredKinds)
        if (const auto& lane = process.agent().lanes[0].lane; lane && lane->copy_of(shard_of(process.rank, kind)))
          most = std::max(most, lane->copy_of(shard_of(process.rank, kind))->receipts().size());
    return record->begun[50] > 0;
  };
  EXPECT_TRUE(job->run_until(is_half_done));
  EXPECT_GE(most, 8 + 4);
  EXPECT_LE(most, 8 + 4 + 3);
  job->crash(NodeId(seed() % 8), true);
  expect_ending(FERRY_OK);
}

// Rank 2 hears nothing of the task for a while, and the others get parts that lie far beyond those which it lacks.
TEST_P(PoolStory, AVisitorsLongTaskCountsOnceThoughOneTargetLagged) {
  prepare({0, 1, 2, 3}, 4, {});
  for (std::vector<PoolScript::Term>& terms : record->script.tasks) {
    terms.assign(700, {0, 0, 1, false, {}});
    terms[300] = {0, 2, 1, false, 2 * kLease};
    terms.back().thinking = 10 * kLease;
  }
  resident_cells = 2;
  launch_all();
  await_run(3, 1);
  pass(kLease);
  job->cut(NodeId{3}, n2, kLong);
  pass(8 * kLease);
  job->crash(NodeId{3}, true);
  expect_ending(FERRY_OK);
}

// The task's other parts go to its own node, and it dies before a failover lets the one for rank 1 through.
TEST_P(PoolStory, AWindowDoesNotMovePastAPartThatIsStuck) {
  prepare({0, 1, 2, 3}, 4, {});
  std::vector<PoolScript::Output>& outputs = record->script.outputs;
  outputs[0].type = FERRY_DOUBLE;
  outputs.push_back(outputs[0]);
  outputs[0].options.sums = FERRY_SUMS_RELAXED;  // These may be diverted, and so move the window.
  outputs[1].options.sums = FERRY_SUMS_SERIAL;   // These must go to their home.
  for (std::vector<PoolScript::Term>& terms : record->script.tasks) {
    terms.assign(600, {0, 3, 1, false, {}});
    terms.front() = {1, 1, 1, false, 2 * kLease};
    terms.back().thinking = 10 * kLease;
  }
  launch_all();
  await_run(3, 1);
  pass(7 * kLease / 4);
  job->cut(NodeId{3}, n1, kLong);
  pass(kLease);
  job->crash(NodeId{3}, true);
  expect_ending(FERRY_OK);
}

// Rank 2 is in repair for some of a long task's parts, and serves again for the rest.
TEST_P(PoolStory, PartsThatWereHeldBackAreNotTakenForAdded) {
  prepare({0, 1, 2, 3}, 4, {});
  record->script.depth = 1;
  for (std::vector<PoolScript::Term>& terms : record->script.tasks) {
    terms.assign(300, {0, 0, 1, false, {}});
    terms.resize(700, {0, 2, 1, false, kLease / 100});
    terms.back().thinking = 10 * kLease;
  }
  launch_all();
  await_run(3, 1);
  pass(kLease);
  job->crash(n2, true);
  pass(6 * kLease);
  job->kill(r1);
  expect_ending(FERRY_OK);
}

// The task has a few more parts for rank 2 than may be sent and held while that is cut off. It then thinks, and dies.
TEST_P(PoolStory, APartDoesNotPassThoseThatAreHeld) {
  prepare({0, 1, 2, 3}, 4, {});
  for (std::vector<PoolScript::Term>& terms : record->script.tasks) {
    terms.assign(1096, {0, 2, 1, false, {}});
    terms[0].thinking = 2 * kLease;
    terms[1].thinking = kLease / 4;
    terms.back().thinking = 40 * kLease;
  }
  record->script.outputs[0].type = FERRY_DOUBLE;
  record->script.outputs[0].options.sums = FERRY_SUMS_SERIAL;
  launch_all();
  await_run(3, 1);
  pass(19 * kLease / 10);
  job->cut(NodeId{3}, n2, 3 * kLease);
  pass(20 * kLease);
  job->crash(NodeId{3}, true);
  expect_ending(FERRY_OK);
}

// SIM_POOL_SEEDS lengthens it.
using PoolCampaign = PoolStory;
int campaign_seeds() { return std::getenv("SIM_POOL_SEEDS") ? std::stoi(std::getenv("SIM_POOL_SEEDS")) : 40; }
INSTANTIATE_TEST_SUITE_P(, PoolCampaign, testing::Combine(testing::Range(0, campaign_seeds()), testing::Values(true)));

// Faults follow each other at any distance, so they meet newcomers as they join, and meetings, and repeats.
TEST_P(PoolCampaign, RanksAndNodesAreReplacedAgainAndAgain) {
  Random random(seed() + 1);
  const std::vector<std::uint32_t> shapes[] = {{0, 0, 0}, {0, 1, 2}, {0, 0, 1, 1, 2}, {0, 1, 2, 3}};
  prepare(shapes[random.below(4)], random.one_of({3, 10, 60}), random.one_of<Duration>({kLease / 8, kLease}));
  record->script.admits = true;
  record->script.give_back_odds = random.one_of({0, 0, 12});
  record->script.stop_odds = random.one_of({0, 0, 0, 8});
  for (std::uint32_t& threads : record->script.threads) threads = random.between(1, 3);
  resident_cells = random.one_of({1, 4, 1536});
  record->script.depth = random.one_of({0, 2, 16});
  launch_all();
  await_run(0, 1);
  while (record->endings.empty() && job->processes.size() < 40 && !HasFailure()) {
    const Rank victim{random.below(job->ranks())};
    job->nodes() > 1 && random.one_in(2) ? job->crash(job->view().layout().home(victim), true) : job->kill(victim);
    pass(random.any_scale_up_to(4 * kLease));
    await_full_strength();
    pass(random.any_scale_up_to(4 * kLease));
  }
  job->finish();
  ASSERT_FALSE(record->endings.empty());
  for (const auto& [rank, ending] : record->endings) EXPECT_EQ(ending.status, record->endings.begin()->second.status);
}

// A node's writes get no further than its buddies, while it finishes task after task. Then it dies, and so perhaps does
// whoever delivers its copies. Some tasks go beyond their window, and some repeat one sum, which a lane merges.
TEST_P(PoolCampaign, ParkedSumsOutliveTheirNode) {
  Random random(seed() + 2);
  const std::vector<std::uint32_t> shapes[] = {{0, 1, 2, 3, 4, 5}, {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5}};
  prepare(shapes[random.below(2)], 120, kLease / 100);
  PoolScript& script = record->script;
  for (std::vector<PoolScript::Term>& terms : script.tasks) {
    const PoolScript::Term repeated{0, terms[random.below(terms.size())].target, 1, true, {}};
    terms.insert(terms.begin(), random.one_of({0, 0, 0, 0, 5, 5, 5, 300}), repeated);
  }
  script.admits = random.one_in(2);
  script.fence_odds = random.one_of({0, 4, 100});
  script.give_back_odds = random.one_of({0, 0, 0, 30});
  for (std::uint32_t& threads : script.threads) threads = random.between(1, 2);
  resident_cells = random.one_of({4, 1536});
  launch_all();
  await_run(0, 1);
  const NodeId victim{random.between(1, 5)}, silent{random.below(6)};
  job->cut(victim, silent, kLong);
  pass(random.up_to(kLease));
  job->crash(victim, true);
  if (script.admits) await_full_strength();
  pass(random.any_scale_up_to(4 * kLease));
  if (random.one_in(2)) job->kill(script.admits ? job->view().layout().ranks_on(victim).front() : r0);
  job->finish();
  ASSERT_FALSE(record->endings.empty());
  for (const auto& [rank, ending] : record->endings) EXPECT_EQ(ending.status, record->endings.begin()->second.status);
}

// Five nodes have four ranks each, and all that the last of them sends or is sent takes a quarter of a lease longer.
class SlowNodeInAPool : public PoolStory {
 protected:
  static constexpr NodeId kSlow{4};
  static constexpr std::uint32_t kRanksOfNode = 4;

  // Each task adds to one rank of the first three nodes. Their blocks are hot, and so have partial sums to fold.
  void start_pool(Duration further_thinking_of_slow_node) {
    std::vector<std::uint32_t> node_of;
    for (std::uint32_t rank = 0; rank < 5 * kRanksOfNode; ++rank) node_of.push_back(rank / kRanksOfNode);
    prepare(node_of, 1500, kLease / 8);
    for (const Rank rank : job->view().layout().ranks_on(kSlow))
      record->further_thinking[rank] = further_thinking_of_slow_node;
    PoolScript& script = record->script;
    script.outputs[0].type = FERRY_INT64;
    script.outputs[0].start = 704 * KiB;  // So that every node has a share of the fold.
    for (std::size_t task = 0; task < script.tasks.size(); ++task) script.tasks[task] = {script.tasks[task][task % 12]};
    launch_all();
    await_run(0, 1);
  }
  void set_delay(Duration delay) {
    for (const NodeId other : {n0, n1, n2, NodeId{3}}) {
      job->network.slow_down(other, kSlow, delay);
      job->network.slow_down(kSlow, other, delay);
    }
  }
  std::uint32_t most_at_work() { return job->agent(kSlow).memory.header().shift.most_at_work; }
  std::vector<Rank> ranks_at_work() {
    std::vector<Rank> ranks;
    for (std::uint32_t index = 0; index < kRanksOfNode; ++index)
      if (job->agent(kSlow).memory.local_rank(index).is_at_work)
        ranks.push_back(Rank{raw(kSlow) * kRanksOfNode + index});
    return ranks;
  }
  void expect_no_rest() {
    EXPECT_TRUE(job->run_until([&] { return most_at_work() != 0 || record->begun.back() > 0; }, kLong));
    EXPECT_EQ(most_at_work(), 0);
    expect_ending(FERRY_OK);
  }
  void await_rest() {
    start_pool({});
    set_delay(kLease / 4);
    ASSERT_TRUE(job->run_until([&] { return most_at_work() == 1 && ranks_at_work().size() == 1; }, kLong));
  }
};
INSTANTIATE_TEST_SUITE_P(, SlowNodeInAPool, testing::Combine(testing::Values(1, 2, 3), testing::Values(true)));

TEST_P(SlowNodeInAPool, RunsOneRankAndLeavesTheFoldToOthers) {
  await_rest();
  EXPECT_TRUE(job->run_until([&] { return !record->endings.empty(); }, kLong));
  EXPECT_NE(most_at_work(), 0);
  expect_ending(FERRY_OK);
  EXPECT_EQ(record->endings.size(), 5 * kRanksOfNode);
}

TEST_P(SlowNodeInAPool, RunsAllAgainOnceItHasRecovered) {
  await_rest();
  set_delay({});
  EXPECT_TRUE(job->run_until([&] { return ranks_at_work().size() == kRanksOfNode && most_at_work() == 0; }, kLong));
  EXPECT_EQ(record->begun.back(), 0);
  expect_ending(FERRY_OK);
}

TEST_P(SlowNodeInAPool, GoesOnWithAnotherRankIfTheOneAtWorkDies) {
  await_rest();
  const Rank dead = ranks_at_work().front();
  job->kill(dead);
  EXPECT_TRUE(job->run_until([&] { return ranks_at_work().size() > 1; }, kLong));
  EXPECT_EQ(record->begun.back(), 0);
  expect_ending(FERRY_OK);
}

// The rank at work may be waiting for one of their messages.
TEST_P(SlowNodeInAPool, KeepsTheMessagesOfRestingRanksMoving) {
  static std::map<Rank, int> calls;
  progress = [] { ++calls[Rank(ferry_rank())]; };
  await_rest();
  calls.clear();
  const auto has_called_at_rest = [&] {
    if (record->begun.back() > 0) return true;
    for (const Rank rank : ranks_at_work()) calls[rank] = 0;
    return std::ranges::any_of(job->view().layout().ranks_on(kSlow), [](Rank rank) { return calls[rank] >= 20; });
  };
  EXPECT_TRUE(job->run_until(has_called_at_rest, kLong));
  EXPECT_EQ(record->begun.back(), 0);
  expect_ending(FERRY_OK);
}

// Every task of the last node computes for two leases, beside which its long waits are of no account.
TEST_P(SlowNodeInAPool, RestsNoRankForTasksThatCompute) {
  start_pool(2 * kLease);
  set_delay(kLease / 16);
  expect_no_rest();
}

TEST_P(SlowNodeInAPool, RestsNoRankThatComputesForOneStall) {
  start_pool(kLease * 9 / 16);
  await_run(200, 1);
  for (const NodeId other : {n0, n1, n2, NodeId{3}}) job->network.back_off(other, kSlow, 2 * kLease);
  expect_no_rest();
}

}  // namespace
}  // namespace ferry::sim
