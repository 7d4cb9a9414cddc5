// When a task's calls time out, the pool's sums are right whether or not the program looks at them.
#include <thread>

#include "faults/task_steps.h"
#include "support/scattered.h"

namespace ferry::test::tasks {
namespace {

using namespace std::chrono_literals;

// The rank's step must outlast three timeouts of 1 s, and end once the node is resumed.
void sit_out_pause(Job& job, int rank, int node, auto step) {
  job.start(rank, step);
  std::this_thread::sleep_for(3500ms);
  EXPECT_FALSE(job.has_finished(rank));
  job.resume(node);
  job.finish(rank);
}

// One of two nodes is paused while rank 0 has the only task. So writes wait, and the input cannot be read.
class TaskInAPause : public testing::TestWithParam<bool> {
 protected:
  void pause_in_task(decltype(begin) begin_pool = begin) {
    job.on(0, [input = input] { put(input, 42), flush(1); });
    begin_pool(job, sum.segment, 1);
    job.on(0, [sum = sum] {
      EXPECT_TRUE(next());
      EXPECT_OK(add(sum, 1000));
    });
    job.pause_node(1);
    const uint64_t shards = GetParam() ? 2 : 3;  // A mirrored pool has one for its ledger.
    await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= shards; });
  }

  Job job{{2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s", "FERRY_STAGING=1MiB"}}};
  const ferry_address sum = {job.allocate(MiB, {.unmirrored = GetParam()}), GetParam() ? 1 : 0, 0};
  const ferry_address input = {job.allocate(8, {.unmirrored = true}), 1, 0};
};
INSTANTIATE_TEST_SUITE_P(Unmirrored, TaskInAPause, testing::Bool());

int64_t first;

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
ferry_status fetch_first(ferry_address from) { return ferry_fetch_add(from, FERRY_INT64, 1, &first, nullptr); }
constexpr std::array kReads = {get_first, wait_for_first, access_first, fetch_first};

TEST_P(TaskInAPause, SitsOutEveryKindOfReadAndRunsOnce) {
  pause_in_task();
  for (size_t read = 0; read < kReads.size(); ++read) {
    if (read > 0) job.pause_node(1);
    sit_out_pause(job, 0, 1, [read, sum = sum, input = input] {
      first = 0;
      EXPECT_OK(kReads[read](input));
      EXPECT_OK(add(sum, first));
    });
  }
  expect_end(job, sum, 1000 + 4 * 42);
  job.on(0, [input = input] { EXPECT_EQ(get(input), 43u); });
}

TEST_P(TaskInAPause, FailsItsPoolIfAnotherThreadsReadTimesOut) {
  pause_in_task();
  job.on(0, [input = input] {
    std::jthread([=] { expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return get_first(input); }); }).join();
  });
  job.resume(1);
  job.on(0, [sum = sum] { EXPECT_STATUS(add(sum, first), FERRY_ERR_TASK); });
  expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_UNREACHABLE);
}

TEST_P(TaskInAPause, HasTheUsualTimeoutsIfItsRankIsUnwatched) {
  pause_in_task(begin_unwatched);
  job.on(0, [input = input] {
    expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return get_first(input); });
    expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return access_first(input); });
    expect_timeout(FERRY_ERR_TIMEOUT, [=] { return wait_for_first(input); });
  });
  job.resume(1);
  job.on(0, [sum = sum, input = input] {
    EXPECT_OK(patiently([=] { return wait_for_first(input); }));
    EXPECT_OK(add(sum, first));
  });
  expect_end(job, sum, 1042);
}

TEST_P(TaskInAPause, SitsOutItsAccumulatesAndItsFence) {
  pause_in_task();
  sit_out_pause(job, 0, 1, [sum = sum] {
    const std::vector<int64_t> ones(MiB / 8, 1);
    for (const size_t bytes : {MiB, 128 * KiB})
      for (int call = 0; call < 8; ++call)
        EXPECT_OK(ferry_accumulate(sum, ones.data(), bytes, FERRY_INT64, nullptr, nullptr));
    EXPECT_OK(ferry_fence());
  });
  expect_end(job, sum, 1016);
}

// The fence that an unlock begins with cannot pass the put, and nor can the end of an access. If either were left
// undone, other ranks' tasks would wait for the mutex, or this rank would go on seeing its old store.
TEST(ATaskBehindAStuckPut, SitsOutAnUnlockOrTheEndOfAnAccess) {
  for (const bool unlocks : {true, false}) {
    Job job({3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
    const ferry_address sum = {job.allocate(8), 0, 0}, mutex = {job.allocate(8), 0, 0};
    const ferry_address note = {job.allocate(32 * MiB, {.unmirrored = true}), 2, 0};
    static void* stores;
    job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(1, &sum.segment, 1, &pool); })); });
    job.on(0, [=] {
      EXPECT_TRUE(next());
      EXPECT_OK(unlocks ? ferry_lock(mutex) : ferry_access_begin(note, 8, FERRY_WRITE, &stores));
      if (!unlocks) *static_cast<int64_t*>(stores) = 7;
    });
    job.pause_node(2);
    sit_out_pause(job, 0, 2, [=] {
      const std::vector<char> bulk(31 * MiB);
      ferry_request accepted;
      EXPECT_OK(ferry_put({note.segment, 2, MiB}, bulk.data(), bulk.size(), &accepted));
      EXPECT_OK(unlocks ? ferry_unlock(mutex) : ferry_access_end(stores));
      EXPECT_OK(add(sum, 100));
    });
    expect_end(job, sum, 100);
    job.on(1, [=] {
      EXPECT_OK(patiently([=] { return ferry_lock(mutex); }));
      EXPECT_OK(patiently([=] { return ferry_unlock(mutex); }));
      EXPECT_EQ(get(note), unlocks ? 0u : 7u);
      put(note, 100), flush(2);
    });
    job.on(0, [=] { EXPECT_EQ(get(note), 100u); });
  }
}

// Each takes two mutexes in turn, in opposite orders, and looks at no status.
TEST(TasksInAPause, LeaveNoMutexHeldForEachOther) {
  Job job({4, 1, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0}, note = {job.allocate(8, {.unmirrored = true}), 3, 0};
  const ferry_segment table = job.allocate(16);
  begin(job, sum.segment, 2);
  for (const int rank : {0, 1}) job.on(rank, [] { EXPECT_TRUE(next()); });
  job.pause_node(3);
  const auto run = [=] {
    for (const size_t step : {0, 1}) {
      const ferry_address mutex = {table, 0, 8 * ((task + step) % 2)};
      ferry_lock(mutex);
      ferry_put(note, &task, 8, nullptr);
      ferry_unlock(mutex);
    }
    add(sum, 1);
  };
  job.start(1, run);
  sit_out_pause(job, 0, 3, run);
  job.finish(1);
  expect_end(job, sum, 2);
}

// The call must give up FERRY_GIVE_UP=3s after its first timeout of 1 s.
void expect_to_give_up(ferry_status expected, auto call) {
  const auto start = std::chrono::steady_clock::now();
  EXPECT_STATUS(call(), expected);
  EXPECT_THAT(ferry_last_error(), testing::HasSubstr("gave up after FERRY_GIVE_UP"));
  EXPECT_GE(std::chrono::steady_clock::now() - start, 3500ms);
  EXPECT_LT(std::chrono::steady_clock::now() - start, 9s);
}

// The get stands behind a write, which waits for the paused node.
TEST(ATaskInALongPause, GivesUpAtTheLimitAndFailsItsPool) {
  for (const bool unmirrored : {false, true}) {
    Job job({2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s", "FERRY_GIVE_UP=3s"}});
    const ferry_address sum = {job.allocate(8), 0, 0}, input = {job.allocate(8, {.unmirrored = unmirrored}), 1, 0};
    begin(job, sum.segment);
    job.on(0, [] { EXPECT_TRUE(next()); });
    job.pause_node(1);
    job.on(0, [=] {
      EXPECT_OK(ferry_put(input, &task, 8, nullptr));
      expect_to_give_up(FERRY_ERR_UNREACHABLE, [=] { return get_first(input); });
      expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return get_first(input); });
    });
    job.resume(1);
    expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_UNREACHABLE);
  }
}

TEST(APoolInALongOutage, GivesUpAtTheLimitAndCanGoOn) {
  Job job({2, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s", "FERRY_GIVE_UP=3s"}});
  const ferry_address sum = {job.allocate(8), 1, 0};
  begin(job, sum.segment);
  job.on(0, [] { EXPECT_TRUE(next()); });
  for (const int node : {0, 1}) job.pause_agent(node);
  job.on(0, [=] {
    EXPECT_OK(add(sum, 1));
    expect_to_give_up(FERRY_ERR_TIMEOUT, [] { return ferry_tasks_next(pool, &task); });
  });
  for (const int node : {0, 1}) job.resume(node);
  expect_end(job, sum, 1);
}

TEST_P(TaskInAPause, StillHasATimeoutForItsFenceIfItsRankIsUnwatched) {
  pause_in_task(begin_unwatched);
  job.on(0, [sum = sum] {
    add(sum, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
  });
  job.resume(1);
  expect_end(job, sum, 1001, 0);
}

TEST_P(TaskInAPause, LosesNoAccumulateThatTimesOutIfItsRankIsUnwatched) {
  pause_in_task(begin_unwatched);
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

// Rank 3's cell is a visitor, so its task must wait for its first 256 shares. Each scatter has three.
TEST(VisitingTask, HasAllOfAScatterAcceptedThatTimesOutHalfway) {
  for (const int later_calls : {0, 1}) {
    Job job({4, 1, {"FERRY_TALLIES=1", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s"}});
    const ferry_segment output = job.allocate(8);
    begin_unwatched(job, output);
    job.on(3, [] { EXPECT_TRUE(next()); });
    job.pause_node(2);
    const auto scatter = [=] {
      Scattered<int64_t> ones;
      for (const int rank : {0, 1, 2}) ones.add(rank, 0, 1);
      return ferry_scatter_accumulate(ones.in(output), ones.values.data(), FERRY_INT64, nullptr);
    };
    const int64_t calls = job.on(3, [=] {
      int64_t accepted = 0;
      ferry_status status;
      while ((status = scatter()) == FERRY_OK || status == FERRY_ERR_TIMEOUT) ++accepted;
      EXPECT_STATUS(status, FERRY_ERR_UNREACHABLE);
      EXPECT_STATUS(ferry_flush(0), FERRY_ERR_TIMEOUT);
      return accepted;
    });
    job.resume(2);
    job.on(3, [=] { EXPECT_OK(later_calls > 0 ? patiently(scatter) : FERRY_OK); });
    job.on_all([=] {
      EXPECT_FALSE(next());
      EXPECT_OK(end());
      for (const int rank : {0, 1, 2}) EXPECT_EQ(get({output, rank, 0}), uint64_t(calls + later_calls));
    });
  }
}

TEST(TaskWithoutOutputs, RunsOnceThoughAGetTimesOut) {
  Job job({2, 1, {"FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s"}});
  const ferry_address input = {job.allocate(8, {.unmirrored = true}), 1, 0};
  job.on_all([] { ASSERT_OK(patiently([] { return ferry_tasks_begin(1, nullptr, 0, &pool); })); });
  job.on(0, [] { EXPECT_TRUE(next()); });
  job.pause_node(1);
  sit_out_pause(job, 0, 1, [=] { EXPECT_OK(get_first(input)); });
  expect_end(job, input, 0, 0);
}

// The first accumulate waits with the agent, and the second is deferred behind it.
TEST(TaskBehindAStoppedRank, LosesNoneOfTwoEqualAccumulates) {
  Job job({1, 2, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(MiB), 0, 0};
  static constexpr int64_t kOne = 1;
  const auto add_one = [=] { return ferry_accumulate(sum, &kOne, sizeof kOne, FERRY_INT64, nullptr, nullptr); };
  job.on(1, [=] { stop_at_first_store(sum); });
  begin_unwatched(job, sum.segment, 2);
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

TEST(TaskBehindAStoppedRank, SitsItOutIfItsRankIsWatched) {
  Job job({1, 2, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(MiB), 0, 0};
  job.on(1, [=] { stop_at_first_store(sum); });
  begin(job, sum.segment, 2);
  job.on_all([] { EXPECT_TRUE(next()); });
  job.start(1, [=] { EXPECT_OK(add(sum, 1000)); });
  job.await_paused(1);
  sit_out_pause(job, 0, 0, [=] {
    for (int call = 0; call < 3; ++call) EXPECT_OK(add(sum, 1));
  });
  job.finish(1);
  expect_end(job, sum, 1003, 0);
}

// The second stuck accumulate dies with its rank. That a later one has counted must not vouch for it.
TEST(TaskBehindAStoppedRank, AddsToOtherTargetsAndCountsOnceIfItsRankDies) {
  Job job({1, 3, {"FERRY_TIMEOUT=1s"}});
  const ferry_address stuck = {job.allocate(MiB), 1, 0}, own = {stuck.segment, 0, 0};
  job.on(1, [=] { stop_at_first_store(stuck); });
  begin_unwatched(job, own.segment, 2);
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
  begin_unwatched(job, own.segment);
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
  begin_unwatched(job, own.segment);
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

TEST(ATaskWhoseMutexIsKept, WaitsForItAndRunsOnce) {
  Job job({2, 1, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0}, mutex = {job.allocate(8), 0, 0};
  job.on(1, [=] { EXPECT_OK(patiently([=] { return ferry_lock(mutex); })); });
  begin(job, sum.segment);
  job.on(1, [] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
  job.start(0, [=] {
    EXPECT_TRUE(next());
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_OK(ferry_unlock(mutex));
    EXPECT_OK(add(sum, 100));
  });
  std::this_thread::sleep_for(3500ms);
  EXPECT_FALSE(job.has_finished(0));
  job.on(1, [=] { EXPECT_OK(patiently([=] { return ferry_unlock(mutex); })); });
  job.finish(0);
  expect_end(job, sum, 100);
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
}  // namespace ferry::test::tasks
