// What a marked rank writes may be made of bytes that never came, and outlives it. So then its mark must too.
#include <thread>

#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

// Each leaves 7 where the task's input was meant to be kept for all ranks.
constexpr int64_t kWrong = 7;
void* stores;

ferry_status put_wrong(ferry_address to) { return ferry_put(to, &kWrong, 8, nullptr); }
ferry_status fill_wrong(ferry_address to) { return ferry_fill(to, 8, FERRY_INT64, &kWrong, nullptr); }
ferry_status add_wrong(ferry_address to) { return add(to, kWrong); }
ferry_status swap_wrong(ferry_address to) { return ferry_swap(to, FERRY_INT64, kWrong, nullptr, nullptr); }
ferry_status store_wrong(ferry_address) {
  *static_cast<int64_t*>(stores) = kWrong;
  return ferry_access_end(stores);
}
constexpr std::array kWrites = {put_wrong, fill_wrong, add_wrong, swap_wrong, store_wrong};

// Rank 2 has the only task, and rank 3 had its input.
class AMarkedRank : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    job.crash_node(3);
    job.on_all([] { EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED); });
    begin(job, sum.segment);
  }

  Job job{{4, 1}};
  const ferry_address sum = {job.allocate(8), 0, 0}, kept = {job.allocate(8), 1, 0};
  const ferry_address input = {job.allocate(8, {.unmirrored = true}), 3, 0};
};
INSTANTIATE_TEST_SUITE_P(Write, AMarkedRank, testing::Range<size_t>(0, kWrites.size()));

TEST_P(AMarkedRank, FailsItsPoolIfItWritesAndThenDies) {
  job.on(2, [write = GetParam(), kept = kept, input = input] {
    EXPECT_TRUE(next());
    if (kWrites[write] == store_wrong) {
      EXPECT_OK(ferry_access_begin(kept, 8, FERRY_WRITE, &stores));
    }
    int64_t word = 0;
    EXPECT_STATUS(ferry_get(&word, input, 8, nullptr), FERRY_ERR_LOST);
    EXPECT_OK(kWrites[write](kept));
    flush(1);
  });
  job.crash_rank(2);
  job.on_all([sum = sum, kept = kept] {
    while (ask() == FERRY_OK && task >= 0) EXPECT_OK(add(sum, int64_t(get(kept))));
  });
  expect_failure(job, FERRY_ERR_LOST, FERRY_ERR_LOST);
}

// Other threads may fail and write before the pool's own gets to unwatch. Rank 1 is forgiven that, and rank 0 may be.
TEST(AMarkedRankThatHasWritten, IsForgivenIfItIsUnwatchedThoughItThenDies) {
  for (const bool are_both_forgiven : {true, false}) {
    Job job({3, 1});
    const ferry_address sum = {job.allocate(8), 2, 0}, kept = {job.allocate(8), 2, 0};
    begin(job, sum.segment);
    for (const int rank : {0, 1})
      job.on(rank, [=] {
        EXPECT_STATUS(ferry_flush(3), FERRY_ERR_ARGUMENT);
        EXPECT_OK(put_wrong(kept));
        EXPECT_OK(rank == 1 || are_both_forgiven ? ferry_tasks_unwatch(pool) : FERRY_OK);
      });
    for (const int rank : {0, 1}) job.crash_rank(rank);
    job.on(2, [=] {
      while (ask() == FERRY_OK && task >= 0) EXPECT_OK(add(sum, 5));
      EXPECT_STATUS(end(), are_both_forgiven ? FERRY_ERR_RANKS_FAILED : FERRY_ERR_TASK);
      EXPECT_EQ(get(sum), 5u);
    });
  }
}

TEST(AMarkedRankThatCannotReachItsPool, WritesNothingUntilItCan) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0}, kept = {job.allocate(8, {.unmirrored = true}), 2, 0};
  begin(job, sum.segment);
  job.on(2, [] { EXPECT_TRUE(next()); });
  job.pause_node(0);
  job.on(2, [=] {
    EXPECT_STATUS(ferry_flush(4), FERRY_ERR_ARGUMENT);
    expect_timeout(FERRY_ERR_UNREACHABLE, [=] { return put_wrong(kept); });
    EXPECT_EQ(get(kept), 0u);
  });
  job.resume(0);
  job.on(2, [=] {
    EXPECT_OK(patiently([=] { return put_wrong(kept); }));
    EXPECT_EQ(get(kept), uint64_t(kWrong));
  });
  expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_ARGUMENT);
}

// Rank 2's node dies before the counter has answered, though the record may already be in the counter's socket.
TEST(AMarkedRankThatCannotReachItsPool, FailsItThoughItsNodeThenDiesButNotTheNext) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0};
  begin(job, sum.segment);
  job.on(2, [] { EXPECT_TRUE(next()); });
  for (const int node : {0, 1}) job.pause_node(node);
  job.on(2, [] { expect_timeout(FERRY_ERR_ARGUMENT, [] { return ferry_flush(4); }); });
  job.crash_node(2);
  for (const int node : {0, 1}) job.resume(node);
  expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_ARGUMENT);
  begin(job, sum.segment);
  job.on(3, [] { EXPECT_TRUE(next()); });
  job.crash_rank(3);
  job.on_all([=] {
    while (ask() == FERRY_OK && task >= 0) EXPECT_OK(add(sum, 5));
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(get(sum), 5u);
  });
}

// The record waits behind a put that no socket has room for, and dies with its node. Only the event log has the mark.
TEST(AMarkedRankThatCannotReachItsPool, FailsItByTheEventLogAlone) {
  constexpr size_t kBytes = 32 << 20;
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0}, ahead = {job.allocate(kBytes), 0, 0};
  begin(job, sum.segment);
  job.on(2, [] { EXPECT_TRUE(next()); });
  for (const int node : {0, 1}) job.pause_node(node);
  job.on(2, [=] {
    const std::vector<char> bytes(kBytes, 1);
    std::jthread([&] { EXPECT_STATUS(ferry_put(ahead, bytes.data(), kBytes, nullptr), FERRY_ERR_TIMEOUT); }).join();
  });
  job.crash_node(2);
  for (const int node : {0, 1}) job.resume(node);
  expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_TIMEOUT);
}

TEST(AMarkedRankThatCannotReachItsPool, IsForgivenByTheEventLogTooIfItIsUnwatched) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8), 0, 0};
  begin(job, sum.segment);
  job.pause_node(0);
  job.on(2, [] { EXPECT_STATUS(ferry_flush(4), FERRY_ERR_ARGUMENT); });
  job.resume(0);
  job.on(2, [] { EXPECT_OK(patiently([] { return ferry_tasks_unwatch(pool); })); });
  job.crash_rank(2);
  job.on_all([=] {
    while (ask() == FERRY_OK && task >= 0) EXPECT_OK(add(sum, 5));
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(get(sum), 5u);
  });
}

// With only FERRY_TIMEOUT set, the error comes though nobody hears. Its agent, or else its launcher, passes the note
// on.
TEST(AMarkedRankThatNobodyHears, FailsItsPoolByItsLastWord) {
  for (const auto crash : {&Job::crash_rank, &Job::crash_agent, &Job::crash_node})
    for (const bool has_failed : {true, false}) {
      Job job({4, 1, {"FERRY_EXPEL=1h", "FERRY_TIMEOUT=1min", "env", "--unset=FERRY_GIVE_UP"}});
      const ferry_address sum = {job.allocate(8), 0, 0};
      begin(job, sum.segment);
      job.on(2, [] { EXPECT_TRUE(next()); });
      job.pause_agent(2);
      job.on(2, [=] { EXPECT_STATUS(has_failed ? ferry_flush(4) : FERRY_ERR_ARGUMENT, FERRY_ERR_ARGUMENT); });
      (job.*crash)(2);
      if (crash == &Job::crash_rank) job.resume(2);
      if (has_failed)
        expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_ARGUMENT);
      else
        job.on_all([=] {
          while (ask() == FERRY_OK && task >= 0) EXPECT_OK(add(sum, 5));
          EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
          EXPECT_EQ(get(sum), 5u);
        });
    }
}

// It never claims a task, but is handed one that another rank has given back.
TEST(ARankThatHasStopped, CannotBeUnwatchedInATaskEither) {
  Job job({2, 1});
  const ferry_address sum = {job.allocate(8), 0, 0};
  begin(job, sum.segment);
  job.on(0, [] { EXPECT_TRUE(next()); });
  job.start(0, [] { EXPECT_STATUS(end(), FERRY_ERR_TASK); });
  job.on(1, [=] {
    EXPECT_OK(ferry_tasks_stop(pool));
    EXPECT_TRUE(next());
    EXPECT_STATUS(ferry_flush(2), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(add(sum, 1), FERRY_ERR_TASK);
    EXPECT_STATUS(ferry_tasks_unwatch(pool), FERRY_ERR_STATE);
    EXPECT_STATUS(ask(), FERRY_ERR_TASK);
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
  });
  job.finish(0);
}

}  // namespace
}  // namespace ferry::test::tasks
