// Pools whose ranks run ahead of their fences. Node n is mirrored on node n + 1, and rank 0 has the counter.
#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr size_t kBlock = 64 * KiB;

// Rank 0 runs the tasks, and each adds to ranks 0 and 2. Node 2 is silent, and nobody takes over from it.
class SilentTarget : public Job {
 public:
  SilentTarget(int64_t count, int depth, const std::string& staging = "8MiB")
      : Job({4,
             1,
             {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=99",
              "FERRY_STAGING=" + staging}}),
        sums_(allocate(kBlock)),
        count_(count) {
    begin_unwatched(*this, sums_, count);
    on_all([=] { EXPECT_OK(ferry_tasks_run_ahead(pool, depth)); });
    pause_agent(2);
  }

  // Gives how many it has run to their end before a call timed out.
  int64_t run_at_most(int64_t most) {
    return on(0, [sums = sums_, most] {
      int64_t done = 0;
      while (done < most && ferry_tasks_next(pool, &task) == FERRY_OK && run(sums) == FERRY_OK) ++done;
      return done;
    });
  }
  void finish_with(int64_t repeats) {
    resume(2);
    on_all([sums = sums_, count = count_, repeats] {
      while (next()) run(sums);
      ferry_tasks_report report{.size = sizeof report};
      EXPECT_OK(ferry_tasks_progress(pool, &report));
      EXPECT_EQ(report.repeated, repeats);
      EXPECT_PRED1(is_done, end());
      for (const int rank : {0, 2}) EXPECT_TRUE(holds_pattern({sums, rank, 0}, 8, count * (count + 1) / 2));
    });
  }

 private:
  static ferry_status run(ferry_segment sums) {
    const std::vector<int64_t> terms(kBlock / 8, task + 1);
    ferry_accumulate({sums, 0, 0}, terms.data(), 8, FERRY_INT64, nullptr, nullptr);
    return ferry_accumulate({sums, 2, 0}, terms.data(), kBlock, FERRY_INT64, nullptr, nullptr);
  }

  const ferry_segment sums_;
  const int64_t count_;
};

TEST(RunningAhead, StopsAtItsDepth) {
  SilentTarget job(20, 5);
  EXPECT_EQ(job.run_at_most(20), 6);
  job.finish_with(0);
}

// Their writes for the silent node are twice as large as all the rank's bounce buffers.
TEST(RunningAhead, GoesOnBeyondTheBounceBuffers) {
  SilentTarget job(300, 1000);
  EXPECT_EQ(job.run_at_most(256), 256);
  job.finish_with(0);
}

TEST(RunningAhead, StopsAtItsBudget) {
  SilentTarget job(200, 1000, "1MiB");
  const int64_t done = job.run_at_most(200);
  EXPECT_GE(done, 4 * MiB / kBlock - 1);
  EXPECT_LE(done, 5 * MiB / kBlock);
  job.finish_with(0);
}

TEST(RunningAhead, LeavesAllItsOpenTasksToBeRunAgain) {
  SilentTarget job(50, 100);
  EXPECT_EQ(job.run_at_most(30), 30);
  job.crash_node(0);
  job.finish_with(30);
}

TEST(RunningAhead, KeepsItsOpenTasksWhenItGivesOneBack) {
  SilentTarget job(50, 100);
  EXPECT_EQ(job.run_at_most(30), 30);
  job.on(0, [] { EXPECT_OK(ferry_tasks_give_back(pool)); });
  job.finish_with(1);
}

// A put has no receipt. So its task is run again, for as long as it may not have arrived.
TEST(RunningAhead, KeepsATaskOpenForItsPutsToo) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_segment results = job.allocate(8 * sizeof task);
  const auto run = [results] { put({results, 2, size_t(task) * sizeof task}, task + 1); };
  job.on_all([] {
    EXPECT_OK(ferry_tasks_begin(8, nullptr, 0, &pool));
    EXPECT_STATUS(ferry_tasks_run_ahead(pool, -1), FERRY_ERR_ARGUMENT);
    EXPECT_OK(ferry_tasks_run_ahead(pool, 8));
  });
  job.pause_agent(2);
  job.on(0, [=] {
    for (int i = 0; i < 4; ++i) next(), run();
  });
  job.crash_node(0);
  job.resume(2);
  job.on_all([=] {
    while (next()) run(), ++board->claims[task];
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
  });
  for (int each = 0; each < 8; ++each) EXPECT_EQ(board->claims[each], 1) << each;
}

}  // namespace
}  // namespace ferry::test::tasks
