// Fixed stories about pools, on the shipped library. Random jobs seldom aim so many faults at one task.
#include "sim/library/pool_user.h"
#include "sim/scenario.h"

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
    build({.node_of = std::move(node_of), .library_ops = 1024});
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
  void launch(Process& process) {
    const std::size_t index = ranks_.size();
    const std::vector<std::string> settings{"FERRY_SPIN=0", "FERRY_LOG=error", "FERRY_LEASE=40ms"};
    ranks_.emplace_back(job->agent(job->view().layout().home(process.rank)), process, settings, [=, this, &process] {
      bool is_owed_warning = false;
      PoolUser(*job, process, ranks_[index], *record, is_owed_warning).run();
    });
  }
  void launch_all() {
    for (Process& process : job->processes) launch(process);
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

 private:
  std::deque<Threads> ranks_;
};
INSTANTIATE_TEST_SUITE_P(, PoolStory, testing::Combine(kSeeds, testing::Values(true)));

TEST_P(PoolStory, ATaskOutlivesAnyNumberOfNodes) {
  prepare({0, 1, 2, 3, 4, 5, 6}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 5; ++run) {
    const Rank runner = await_run(0, run);
    pass(job->world.random.up_to(6 * kLease));
    job->crash(job->view().layout().home(runner), run % 2 == 0);
  }
  expect_ending(FERRY_OK);
}

TEST_P(PoolStory, ATaskThatKillsThreeRanksEndsThePool) {
  prepare({0, 0, 1, 1, 2}, 1, kLease);
  launch_all();
  for (std::uint32_t run = 1; run <= 3; ++run) job->kill(await_run(0, run));
  expect_ending(FERRY_ERR_TASK);
  EXPECT_EQ(record->begun[0], 3);
}

}  // namespace
}  // namespace ferry::sim
