// A pool must warn of an inexact sum, even if the only rank that was told of it has failed.
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

ferry_tasks pool;

bool next() {
  int64_t task;
  EXPECT_OK(patiently([&] { return ferry_tasks_next(pool, &task); }));
  return task >= 0;
}

// The fence keeps terms from merging, and cancelling.
void add(ferry_address to, double term) {
  EXPECT_OK(ferry_accumulate(to, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
  patiently(ferry_fence);
}

// The sum should be 1. But it passes 2^53, where the 1 is rounded away, and ends as an innocent 0.
void leave_the_range_and_return(ferry_address to) {
  for (const double term : {1.0, 0x1p54, -0x1p54}) add(to, term);
}

// One task, which rank 1 takes.
ferry_segment begin(Job& job) {
  const ferry_segment output = job.allocate(KiB, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  job.on_all([=] { EXPECT_OK(ferry_tasks_begin(1, &output, 1, &pool)); });
  job.on(1, [] { EXPECT_TRUE(next()); });
  return output;
}

void expect_warning(Job& job, ferry_address to) {
  job.on_all([=] {
    while (next()) leave_the_range_and_return(to);
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_INEXACT);
  });
}

TEST(InexactPool, WarnsThoughTheRankDiesAfterItsLoop) {
  Job job({3, 1});
  const ferry_address to{begin(job), 2, 0};
  job.on(1, [=] { leave_the_range_and_return(to); });
  job.on_all([] { EXPECT_FALSE(next()); });
  job.crash_rank(1);
  expect_warning(job, to);
}

TEST(InexactPool, WarnsOfAnUnfinishedRunOnOneNode) {
  Job job({1, 3});
  const ferry_address to{begin(job), 2, 0};
  job.on(1, [=] { leave_the_range_and_return(to); });
  job.crash_rank(1);
  expect_warning(job, to);
}

// The sum is made by the rank itself, or by another node's lane. No term goes to a partial sum.
class InexactPoolAt : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Rank, InexactPoolAt, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(InexactPoolAt, WarnsOfAnUnfinishedRun) {
  Job job({3, 1, {"FERRY_PHASE_NODES=100"}});
  const ferry_address to{begin(job), GetParam(), 0};
  job.on(1, [=] { leave_the_range_and_return(to); });
  job.crash_rank(1);
  expect_warning(job, to);
}

TEST_P(InexactPoolAt, WarnsOnceBothHoldersOfTheSumHaveCrashed) {
  Job job({5, 1, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=100"}});
  const ferry_address to{begin(job), GetParam(), 0};
  job.on(1, [=] { leave_the_range_and_return(to); });
  job.crash_rank(1);
  for (const int node : {GetParam(), GetParam() + 1}) {
    const uint64_t before = job.counter(0, &ferry_counters::failovers);
    job.crash_node(node);
    await("the failover", [&] { return job.counter(0, &ferry_counters::failovers) >= before + 2; });
    job.await_mirrors();
  }
  expect_warning(job, to);
}

// Rank 1 stops inside the write that leaves the range, so the lane must complete that.
ferry_address stall_inside_own_sum(Job& job) {
  const ferry_address to{job.allocate(KiB, {.sums = FERRY_SUMS_EXACT, .quantum = 1}), 1, 0};
  void* const page = reinterpret_cast<void*>(job.on(1, [=] {
    void* address;
    EXPECT_OK(ferry_access_begin(to, sizeof(double), FERRY_READ, &address));
    EXPECT_OK(ferry_access_end(address));
    return reinterpret_cast<int64_t>(address);
  }));
  job.on_all([=] { EXPECT_OK(ferry_tasks_begin(1, &to.segment, 1, &pool)); });
  job.start(1, [=] {
    next(), add(to, 1);
    stop_at_first_store(page);
    add(to, 0x1p54);
  });
  job.await_paused(1);
  return to;
}

TEST(InexactPool, WarnsThoughTheRankDiesInsideItsOwnSum) {
  Job job({3, 1, {"FERRY_PHASE_NODES=100"}});
  const ferry_address to = stall_inside_own_sum(job);
  job.crash_rank(1);
  expect_warning(job, to);
}

TEST(InexactPool, WarnsOfASumThatWasUnderWayWhenARepairBegan) {
  Job job({5, 1, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=100"}});
  const ferry_address to = stall_inside_own_sum(job);
  job.crash_node(2);
  await("the failover", [&] { return job.counter(0, &ferry_counters::failovers) >= 2; });
  job.await_mirrors();
  job.crash_node(1);
  expect_warning(job, to);
}

// Only node 1 has the sum, and no lane has computed it. Node 2 takes over, and crashes when node 3 has only the first
// blocks. So the sum comes in a block of the old copy.
TEST(InexactPool, WarnsOfASumThatComesBackInAMerge) {
  constexpr size_t kPart = 128 * MiB;
  Job job({5,
           1,
           {"FERRY_LEASE=1s", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1", "FERRY_MERGE=0", "FERRY_PHASE_NODES=100"}});
  const ferry_address word{job.allocate(8), 1, 0};
  job.on_all([] {
    ferry_segment ballast;
    EXPECT_OK(ferry_alloc(ferry_rank() == 1 ? kPart : 0, nullptr, &ballast));
    if (ferry_rank() == 1) put_pattern({ballast, 1, 0}, kPart, 1);
  });
  const ferry_address to{begin(job), 1, 0};
  job.pause_agent(1);
  job.on(1, [=] {
    for (const double term : {1.0, 0x1p54, -0x1p54})
      EXPECT_OK(ferry_accumulate(to, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
  });
  job.crash_rank(1);
  job.on(0, [=] { put(word, 1), flush(1); });
  job.crash_node(2);
  // Node 1 had five shards: those of ranks 0 and 1, general and for sums, and the ledger's.
  await("the failover", [&] { return job.counter(0, &ferry_counters::failovers) >= 5 + 2; });
  job.resume(1);
  expect_warning(job, to);
}

// The target is paused, so the terms wait together, and are merged as far as their range allows.
TEST(InexactPool, WarnsOfASumWhoseTermsWaitToBeMerged) {
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_PHASE_NODES=100"}});
  const ferry_address to{begin(job), 3, 0};
  const auto run = [to] {
    for (const double term : {0.0, 1.0, 2.0, 0x1p54, 1.0, -0x1p54, 1.0, 2.0})
      EXPECT_OK(ferry_accumulate(to, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
  };
  job.pause_agent(3);
  job.on(1, run);
  await("the merges", [&] { return job.counter(1, &ferry_counters::merges) == 2; });
  job.resume(3);
  job.on(1, [] { patiently(ferry_fence); });
  job.crash_rank(1);
  job.on_all([=] {
    while (next()) run();
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_INEXACT);
  });
}

// Rank 1 sleeps through the pool's last round and then dies, so it never tells its shard to forget the pool.
TEST(InexactPool, DoesNotWarnTheNextPool) {
  Job job({3, 1, {"FERRY_PHASE_NODES=100"}});
  const ferry_address to{begin(job), 1, 0};
  job.on(1, [=] { leave_the_range_and_return(to); });
  job.on_all([] { EXPECT_FALSE(next()); });
  const auto end = [] { return int64_t{patiently([] { return ferry_tasks_end(pool); })}; };
  const auto let_it_wait = [] { std::this_thread::sleep_for(std::chrono::milliseconds(300)); };
  job.start(0, end), job.start(2, end), let_it_wait();
  job.pause_rank(0);
  job.start(1, end), let_it_wait();
  job.pause_rank(1);
  job.resume(0), let_it_wait();
  job.crash_rank(1);
  job.finish(0), job.finish(2);

  job.on_all([=] {
    patiently(ferry_barrier);
    EXPECT_OK(ferry_tasks_begin(1, &to.segment, 1, &pool));
  });
  job.on(0, [] {
    EXPECT_TRUE(next());
    EXPECT_OK(ferry_tasks_give_back(pool));
  });
  job.on_all([=] {
    while (next()) add(to, 1);
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
  });
}

}  // namespace
}  // namespace ferry::test
