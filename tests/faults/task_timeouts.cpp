// When a task's calls time out, the pool's sums are right whether or not the program looks at them.
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

ferry_tasks pool;
int64_t task;

void begin(Job& job, ferry_segment output) {
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(1, &output, 1, &pool); })); });
}
bool next() {
  EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); }));
  return task >= 0;
}
ferry_status add(ferry_address to, int64_t term) {
  return ferry_accumulate(to, &term, sizeof term, FERRY_INT64, nullptr, nullptr);
}
void expect_end(Job& job, ferry_address sum, uint64_t total, int64_t repeats) {
  job.on_all([=] {
    EXPECT_FALSE(next());
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    EXPECT_EQ(report.repeated, repeats);
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), total);
  });
}

// One of two nodes is paused while rank 0 has the only task. So writes wait, and the input cannot be read.
class TaskInAPause : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    job.on(0, [input = input] { put(input, 42), flush(1); });
    begin(job, sum.segment);
    job.on(0, [sum = sum] {
      EXPECT_TRUE(next());
      EXPECT_OK(add(sum, 1000));
    });
    job.pause_node(1);
    await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 2; });
  }

  Job job{{2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s", "FERRY_STAGING=1MiB"}}};
  const ferry_address sum = {job.allocate(MiB, {.unmirrored = GetParam()}), GetParam() ? 1 : 0, 0};
  const ferry_address input = {job.allocate(8, {.unmirrored = true}), 1, 0};
};
INSTANTIATE_TEST_SUITE_P(Unmirrored, TaskInAPause, testing::Bool());

int64_t first, second;

TEST_P(TaskInAPause, IsRunAgainIfItPassesOverAGetThatFailed) {
  job.on(0, [input = input] {
    expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return ferry_get(&first, input, 8, nullptr); });
  });
  job.resume(1);
  job.on(0, [sum = sum, input = input] {
    const auto rest = [=] {
      EXPECT_OK(patiently([=] { return ferry_get(&second, input, 8, nullptr); }));
      EXPECT_OK(add(sum, first + second));
    };
    rest();
    ASSERT_TRUE(next());
    EXPECT_OK(add(sum, 1000));
    EXPECT_OK(patiently([=] { return ferry_get(&first, input, 8, nullptr); }));
    rest();
  });
  expect_end(job, sum, 1084, 1);
}

// The fence that an unlock begins with cannot pass the put. Other ranks' tasks would wait for the mutex for good.
TEST(ATaskThatPassesOver, ARefusedUnlockOrEndOfAnAccessIsRunAgain) {
  for (const bool unlocks : {true, false}) {
    Job job({3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
    const ferry_address sum = {job.allocate(8), 0, 0}, mutex = {job.allocate(8), 0, 0};
    const ferry_segment notes = job.allocate(32 * MiB, {.unmirrored = true});
    static void* note;
    const auto open = [=] {
      return unlocks ? ferry_lock(mutex) : ferry_access_begin({notes, 2, 0}, 8, FERRY_WRITE, &note);
    };
    const auto close = [=] { return unlocks ? ferry_unlock(mutex) : ferry_access_end(note); };
    begin(job, sum.segment);
    job.on(0, [=] {
      EXPECT_TRUE(next());
      EXPECT_OK(open());
    });
    job.pause_node(2);
    job.on(0, [=] {
      const std::vector<char> bulk(31 * MiB);
      EXPECT_STATUS(ferry_put({notes, 2, MiB}, bulk.data(), bulk.size(), nullptr), FERRY_ERR_TIMEOUT);
      EXPECT_STATUS(close(), FERRY_ERR_UNREACHABLE);
    });
    job.resume(2);
    job.on(0, [=] {
      EXPECT_OK(add(sum, 60));
      ASSERT_TRUE(next());
      EXPECT_OK(patiently(close));
      EXPECT_OK(add(sum, 100));
    });
    expect_end(job, sum, 100, 1);
  }
}

TEST_P(TaskInAPause, IsRunAgainIfItPassesOverAWait) {
  job.on(0, [sum = sum, input = input] {
    ferry_request request;
    EXPECT_OK(ferry_get(&second, input, 8, &request));
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_wait(&request); });
    EXPECT_OK(add(sum, second));
    EXPECT_TRUE(next());
  });
  job.resume(1);
  job.on(0, [sum = sum, input = input] {
    EXPECT_OK(add(sum, 1000));
    EXPECT_OK(patiently([=] { return ferry_get(&first, input, 8, nullptr); }));
    EXPECT_OK(add(sum, first));
    EXPECT_EQ(second, 0);  // The get that was passed over must not land in this run.
  });
  expect_end(job, sum, 1042, 1);
}

TEST_P(TaskInAPause, FailsThePoolIfItsNextRunDiffers) {
  job.on(0, [sum = sum, input = input] {
    EXPECT_STATUS(ferry_get(&first, input, 8, nullptr), FERRY_ERR_UNREACHABLE);
    EXPECT_TRUE(next());
    EXPECT_STATUS(add({sum.segment, sum.rank, 8}, 1000), FERRY_ERR_TASK);
  });
  job.resume(1);
  job.on_all([] {
    EXPECT_STATUS(patiently([] { return ferry_tasks_next(pool, &task); }), FERRY_ERR_TASK);
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_TASK);
  });
}

TEST_P(TaskInAPause, MayDifferInAStrideThatIsNotUsed) {
  job.on(0, [sum = sum] {
    const int64_t term = 1;
    const ferry_shape shape{2, {8, 1}, {0, 8}, {0, 8}};
    const ferry_status status = ferry_accumulate_strided(sum, &term, &shape, FERRY_INT64, nullptr, nullptr);
    EXPECT_TRUE(status == FERRY_OK || status == FERRY_ERR_TIMEOUT) << ferry_last_error();
  });
  job.on(0, [input = input] { EXPECT_STATUS(ferry_get(&first, input, 8, nullptr), FERRY_ERR_UNREACHABLE); });
  job.resume(1);
  job.on(0, [sum = sum] {
    const int64_t term = 1;
    const ferry_shape shape{2, {8, 1}, {0, 8}, {0, 12345}};
    ASSERT_TRUE(next());
    EXPECT_OK(add(sum, 1000));
    EXPECT_OK(ferry_accumulate_strided(sum, &term, &shape, FERRY_INT64, nullptr, nullptr));
  });
  expect_end(job, sum, 1001, 1);
}

ferry_status get_first(ferry_address from) { return ferry_get(&first, from, 8, nullptr); }
ferry_status wait_for_first(ferry_address from) {
  static ferry_request request;
  const ferry_status status = request.id == 0 ? ferry_get(&first, from, 8, &request) : FERRY_OK;
  return status != FERRY_OK ? status : ferry_wait(&request);
}
ferry_status access_first(ferry_address from) {
  void* bytes;
  if (const ferry_status status = ferry_access_begin(from, 8, FERRY_READ, &bytes)) return status;
  first = *static_cast<int64_t*>(bytes);
  return ferry_access_end(bytes);
}

// Each read looks as if it were made up for, but the task may have used the bytes that never came.
TEST_P(TaskInAPause, IsRunAgainWhateverFollowsAReadThatFailed) {
  static constexpr std::array kReads = {get_first, wait_for_first, access_first};
  for (size_t read = 0; read < kReads.size(); ++read) {
    if (read > 0) job.pause_node(1);
    job.on(0, [read, input = input] { EXPECT_NE(kReads[read](input), FERRY_OK); });
    job.resume(1);
    job.on(0, [read, sum = sum, input = input] {
      EXPECT_OK(patiently([=] { return kReads[read](input); }));
      EXPECT_OK(add(sum, first));
      ASSERT_TRUE(next());
      EXPECT_OK(add(sum, 1000));
    });
  }
  job.on(0, [sum = sum] { EXPECT_OK(add(sum, 84)); });
  expect_end(job, sum, 1084, 3);
}

TEST_P(TaskInAPause, StillHasATimeoutForItsFence) {
  job.on(0, [sum = sum] {
    add(sum, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
  });
  job.resume(1);
  expect_end(job, sum, 1001, 0);
}

TEST_P(TaskInAPause, LosesNoAccumulateThatTimesOut) {
  const int64_t calls = job.on(0, [sum = sum] {
    const std::vector<int64_t> ones(128 * KiB / 8, 1);
    int64_t calls = 0;
    for (int timeouts = 0; timeouts < 2; ++calls) {
      const ferry_status status = ferry_accumulate(sum, ones.data(), 128 * KiB, FERRY_INT64, nullptr, nullptr);
      if (status != FERRY_OK) ++timeouts;
      EXPECT_STATUS(status, status == FERRY_OK ? FERRY_OK : FERRY_ERR_TIMEOUT);
    }
    return calls;
  });
  job.resume(1);
  expect_end(job, sum, 1000 + calls, 0);
}

TEST(TaskWithoutOutputs, RunsOnceThoughAGetTimesOut) {
  Job job({2, 1, {"FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s"}});
  const ferry_address input = {job.allocate(8, {.unmirrored = true}), 1, 0};
  job.on_all([] { ASSERT_OK(patiently([] { return ferry_tasks_begin(1, nullptr, 0, &pool); })); });
  job.on(0, [] { EXPECT_TRUE(next()); });
  job.pause_node(1);
  job.on(0, [=] { expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return ferry_get(&first, input, 8, nullptr); }); });
  job.resume(1);
  expect_end(job, input, 0, 0);
}

// The first accumulate waits with the agent, and the second is deferred behind it.
TEST(TaskBehindAStoppedRank, LosesNoneOfTwoEqualAccumulates) {
  Job job({1, 2, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(MiB), 0, 0};
  static constexpr int64_t kOne = 1;
  const auto add_one = [=] { return ferry_accumulate(sum, &kOne, sizeof kOne, FERRY_INT64, nullptr, nullptr); };
  job.on(1, [=] { stop_at_first_store(sum); });
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(2, &sum.segment, 1, &pool); })); });
  job.on_all([] { EXPECT_TRUE(next()); });
  job.start(1, [=] { EXPECT_OK(add(sum, 1000)); });
  job.await_paused(1);
  job.on(0, [=] {
    EXPECT_STATUS(add_one(), FERRY_ERR_TIMEOUT);
    EXPECT_STATUS(add_one(), FERRY_ERR_TIMEOUT);
  });
  job.resume(0);
  job.finish(1);
  job.on(0, [=] { EXPECT_OK(add_one()); });
  expect_end(job, sum, 1003, 0);
}

// The second stuck accumulate dies with its rank. That a later one has counted must not vouch for it.
TEST(TaskBehindAStoppedRank, AddsToOtherTargetsAndCountsOnceIfItsRankDies) {
  Job job({1, 3, {"FERRY_TIMEOUT=1s"}});
  const ferry_address stuck = {job.allocate(MiB), 1, 0}, own = {stuck.segment, 0, 0};
  job.on(1, [=] { stop_at_first_store(stuck); });
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(2, &own.segment, 1, &pool); })); });
  for (int rank : {0, 1}) job.on(rank, [] { EXPECT_TRUE(next()); });
  job.start(1, [=] { EXPECT_OK(add(stuck, 1000)); });
  job.await_paused(1);
  const auto run = [=](ferry_status behind_rank_1) {
    EXPECT_OK(add(own, 1));
    EXPECT_STATUS(add(stuck, 1), behind_rank_1);
    EXPECT_STATUS(add(stuck, 10), behind_rank_1);
    EXPECT_OK(add(own, 10));
  };
  job.on(0, [=] { run(FERRY_ERR_TIMEOUT); });
  job.crash_rank(0);
  job.resume(0);
  job.finish(1);
  job.on_all([=] {
    while (next()) run(FERRY_OK);
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(get(own), 11u);
    EXPECT_EQ(get(stuck), 1011u);
  });
}

// The window of parts that may go to partial sums cannot move while the first write is stuck.
TEST(TaskBesideAPause, AddsToHealthyNodesWithoutAnError) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=3s", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address own = {job.allocate(MiB), 0, 0}, far = {own.segment, 2, 0};
  begin(job, own.segment);
  job.on(0, [] { EXPECT_TRUE(next()); });
  job.pause_node(2);
  job.on(0, [=] {
    EXPECT_OK(add(far, 1));
    for (int term = 0; term < 1000; ++term) ASSERT_OK(add(own, 1));
  });
  job.resume(2);
  expect_end(job, own, 1000, 0);
}

// That write never arrives. Had the window moved, the later parts would say that it has.
TEST(TaskBesideAPause, CountsAWriteThatWasStuckWhenItsRankDied) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=3s", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address own = {job.allocate(MiB), 0, 0}, far = {own.segment, 2, 0};
  const auto run = [=] {
    EXPECT_OK(add(far, 1));
    for (int term = 0; term < 1000; ++term) ASSERT_OK(add(own, 1));
  };
  begin(job, own.segment);
  job.on(0, [] { EXPECT_TRUE(next()); });
  job.pause_node(2);
  job.on(0, [=] { run(), flush(0); });
  job.crash_node(0);
  job.crash_node(2);
  job.on_all([=] {
    while (next()) run();
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(get(own), 1000u);
    EXPECT_EQ(get(far), 1u);
  });
}

TEST(ATaskWhoseLockIsRefused, IsRunAgainUnlessItLocksAgainAtOnce) {
  for (const bool passes_over : {true, false}) {
    Job job({2, 1, {"FERRY_TIMEOUT=1s"}});
    const ferry_address sum = {job.allocate(8), 0, 0}, mutex = {job.allocate(8), 0, 0};
    job.on(1, [=] { EXPECT_OK(patiently([=] { return ferry_lock(mutex); })); });
    begin(job, sum.segment);
    job.on(0, [=] {
      EXPECT_TRUE(next());
      EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_UNREACHABLE);
    });
    job.on(1, [=] { EXPECT_OK(patiently([=] { return ferry_unlock(mutex); })); });
    job.on(0, [=] {
      if (passes_over) {
        EXPECT_OK(add(sum, 60));
        ASSERT_TRUE(next());
      }
      EXPECT_OK(patiently([=] { return ferry_lock(mutex); }));
      EXPECT_OK(patiently([=] { return ferry_unlock(mutex); }));
      EXPECT_OK(add(sum, 100));
    });
    expect_end(job, sum, 100, passes_over);
  }
}

TEST(ARepeatedTask, MayAddFromRowsWithAnotherStride) {
  for (const int nodes : {1, 2})
    for (const size_t rows : {size_t{2}, size_t{40'000}}) {
      Job job({nodes, 1});
      const ferry_address sums = {job.allocate(MiB), 0, 0};
      begin(job, sums.segment);
      job.on(0, [=] {
        const std::vector<int64_t> ones(2 * rows, 1);
        EXPECT_TRUE(next());
        const ferry_shape sparse{2, {8, rows}, {0, 16}, {0, 8}};
        EXPECT_OK(ferry_accumulate_strided(sums, ones.data(), &sparse, FERRY_INT64, nullptr, nullptr));
        EXPECT_OK(ferry_tasks_give_back(pool));
      });
      job.on_all([=] {
        const std::vector<int64_t> ones(rows, 1);
        const ferry_shape dense{2, {8, rows}, {0, 8}, {0, 8}};
        while (next()) EXPECT_OK(ferry_accumulate_strided(sums, ones.data(), &dense, FERRY_INT64, nullptr, nullptr));
      });
      expect_end(job, {sums.segment, 0, 8 * (rows - 1)}, 1, 1);
    }
}

}  // namespace
}  // namespace ferry::test
