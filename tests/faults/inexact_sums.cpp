// An exact sum that has left its range is reported, even if ranks fail meanwhile.
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr ferry_alloc_options kWholeNumbers{.sums = FERRY_SUMS_EXACT, .quantum = 1};
constexpr double kTooLarge = 0x1p60;

ferry_tasks pool;
int64_t task;

void add(ferry_address to, double term) {
  EXPECT_OK(ferry_accumulate(to, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
}

bool next() {
  EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); }));
  return task >= 0;
}

// Rank 1 is the one that fails.
class InexactSums : public testing::TestWithParam<int> {
 protected:
  void begin_pool() {
    job.on_all([output = output] { EXPECT_OK(ferry_tasks_begin(4, &output, 1, &pool)); });
  }
  // Only task 0 leaves the range.
  static void run_task(ferry_segment output) { add({output, 0, 8 * size_t(task)}, task == 0 ? kTooLarge : 1); }
  void expect_both_reported() {
    job.on_all([output = output] {
      while (next()) run_task(output);
      EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_INEXACT);
      double sums[4];
      EXPECT_OK(ferry_get(sums, {output, 0, 0}, sizeof sums, nullptr));
      EXPECT_EQ(std::vector(sums, sums + 4), (std::vector<double>{kTooLarge, 1, 1, 1}));
      EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
      EXPECT_OK(patiently(ferry_barrier));
    });
  }

  Job job{{GetParam(), 3 / GetParam()}};
  const ferry_segment output = job.allocate(KiB, kWholeNumbers);
};
INSTANTIATE_TEST_SUITE_P(OnNodes, InexactSums, testing::Values(1, 3), testing::PrintToStringParamName());

TEST_P(InexactSums, AreLeftToTheNextFenceByACollectiveThatReportsAFailure) {
  job.on(2, [output = output] { add({output, 0, 0}, kTooLarge); });
  job.crash_rank(1);
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
    EXPECT_OK(patiently(ferry_barrier));
  });
}

// The sum comes back into its range, so nothing in the memory shows that it was rounded.
void round_and_return(ferry_address to) {
  for (const double term : {1.0, kTooLarge, -kTooLarge}) add(to, term), patiently(ferry_fence);
}

TEST(AnInexactSum, OfAFailedRankIsReportedOnce) {
  for (const auto& [nodes, unmirrored] : {std::pair{1, false}, {3, false}, {3, true}}) {
    Job job({nodes, 3 / nodes});
    const ferry_segment sums = job.allocate(KiB, {.unmirrored = unmirrored, .sums = FERRY_SUMS_EXACT, .quantum = 1});
    job.on(1, [=] { round_and_return({sums, 1, 0}); });
    for (const int victim : {1, 2}) {
      job.crash_rank(victim);
      job.on_all([=] {
        EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
        EXPECT_STATUS(ferry_fence(), victim == 1 ? FERRY_ERR_INEXACT : FERRY_OK);
      });
    }
  }
}

// The access is to the rank's own part.
TEST(AnInexactSum, UnderAnAccessOfAFailedRankIsReported) {
  for (const auto& [nodes, with_node] : {std::pair{1, false}, {3, false}, {3, true}}) {
    SCOPED_TRACE(testing::Message() << nodes << " nodes, and the rank's own crashes: " << with_node);
    Job job({nodes, 3 / nodes});
    const ferry_address sum{job.allocate(8, kWholeNumbers), 1, 0};
    job.on(1, [=] {
      void* pointer;
      await_in_place(sum);
      ASSERT_OK(ferry_access_begin(sum, 8, FERRY_WRITE, &pointer));
      round_and_return(sum);
      EXPECT_OK(ferry_access_end(pointer));
      flush(1);
    });
    with_node ? job.crash_node(1) : job.crash_rank(1);
    job.on_all([] {
      EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
      EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
    });
  }
}

// The access is a copy, so the target lacks the store that takes the sum out of its range. The last term is merged.
TEST(AnInexactSum, WithAStoreOfAFailedRankIsReported) {
  Job job({3, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address sum{job.allocate(8, kWholeNumbers), 2, 0};
  static void* pointer;
  job.on(1, [=] { ASSERT_OK(ferry_access_begin(sum, 8, FERRY_WRITE, &pointer)); });
  job.pause_agent(2);
  job.on(1, [=] {
    add(sum, 1), add(sum, 1);
    *static_cast<double*>(pointer) = kTooLarge;
    add(sum, 1);
  });
  await("a merge", [&] { return job.counter(1, &ferry_counters::merges) > 0; });
  job.resume(2);
  job.on(1, [] {
    EXPECT_OK(ferry_access_end(pointer));
    EXPECT_STATUS(patiently(ferry_fence), FERRY_ERR_INEXACT);
  });
  job.crash_rank(1);
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
}

TEST_P(InexactSums, OfAFailedRankInAPhaseAreReported) {
  job.on_all([output = output] { EXPECT_OK(ferry_accumulate_begin(output)); });
  job.on(1, [output = output] { round_and_return({output, 2, 0}); });
  job.crash_rank(1);
  job.on_all([output = output] {
    EXPECT_STATUS(patiently([=] { return ferry_accumulate_end(output); }), FERRY_ERR_RANKS_FAILED);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
}

TEST(AnInexactSum, OutlastsItsWriterAndBothItsHolders) {
  Job job({.nodes = 5, .ranks_per_node = 1, .settings = {"FERRY_MIRROR_WIDTH=1"}});
  const ferry_address sum{job.allocate(8, kWholeNumbers), 1, 0};
  job.on(1, [=] { round_and_return(sum); });
  for (const int node : {1, 2}) {
    job.crash_node(node);
    job.on(0, [=] { add(sum, 0), patiently(ferry_fence); });
    job.await_mirrors();
  }
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
}

TEST_P(InexactSums, OfASurvivorAreReportedByItsPool) {
  begin_pool();
  job.on(2, [output = output] {
    next();
    run_task(output);
  });
  job.crash_rank(1);
  expect_both_reported();
}

TEST_P(InexactSums, OfATaskThatAFailedRankHadFinishedAreReported) {
  begin_pool();
  job.on(1, [output = output] {
    next();
    run_task(output);
    next();
  });
  job.crash_rank(1);
  expect_both_reported();
}

TEST_P(InexactSums, OfAFinishedTaskAreReportedThoughAnotherThreadsFenceTookTheWarning) {
  begin_pool();
  job.on(1, [output = output] {
    next();
    run_task(output);
    std::jthread([] { EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT); }).join();
    next();
  });
  job.crash_rank(1);
  expect_both_reported();
}

TEST_P(InexactSums, OfATaskThatAFailedRankLeftUnfinishedAreReported) {
  begin_pool();
  job.on(1, [output = output] {
    next();
    run_task(output);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
  job.crash_rank(1);
  expect_both_reported();
}

// The loss is known before the unlock, or is found by it.
TEST(AnInexactSum, IsLeftToALaterFenceByAnUnlockOfALostMutex) {
  for (const bool is_known : {true, false}) {
    Job job({.nodes = 3, .ranks_per_node = 1});
    const ferry_address sum{job.allocate(8, kWholeNumbers), 0, 0}, mutex{job.allocate(8, {.unmirrored = true}), 2, 0};
    job.on(0, [=] { EXPECT_OK(ferry_lock(mutex)); });
    if (is_known) {
      job.crash_node(2);
      job.expect_failures_reported();
    } else {
      job.pause_node(2);
    }
    job.start(0, [=] {
      add(sum, kTooLarge);
      EXPECT_STATUS(patiently([=] { return ferry_unlock(mutex); }), FERRY_ERR_LOST);
      ferry_status status = patiently(ferry_fence);
      if (status == FERRY_ERR_LOST) status = patiently(ferry_fence);
      EXPECT_STATUS(status, FERRY_ERR_INEXACT);
    });
    if (!is_known) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      job.crash_node(2);
    }
    job.finish(0);
    if (!is_known) job.expect_failures_reported();
  }
}

// The unlock leaves the warning with the mutex's rank.
TEST(AnInexactSum, IsLeftToALaterFenceByAFlushOfALostRank) {
  Job job({.nodes = 4, .ranks_per_node = 1});
  const ferry_address sum{job.allocate(8, kWholeNumbers), 0, 0}, mutex{job.allocate(8), 1, 0};
  job.on(0, [=] { EXPECT_OK(ferry_lock(mutex)); });
  for (const int node : {1, 2}) job.pause_node(node);
  for (const int node : {1, 2}) job.crash_node(node);
  job.expect_failures_reported();
  job.await_mirrors();
  job.on(0, [=] {
    add(sum, kTooLarge);
    EXPECT_STATUS(patiently([=] { return ferry_unlock(mutex); }), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_flush(1), FERRY_ERR_LOST);
    EXPECT_STATUS(patiently(ferry_fence), FERRY_ERR_INEXACT);
    EXPECT_OK(patiently(ferry_fence));
  });
}

// The barrier tells of the first sum. It had begun before the second.
TEST(AnInexactSum, ThatComesDuringACollectiveIsLeftToALaterFence) {
  static std::thread other;
  Job job({.nodes = 2, .ranks_per_node = 1});
  const ferry_address first = {job.allocate(16, kWholeNumbers), 1, 0}, second = {first.segment, 1, 8};
  const auto barrier = [] { EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_INEXACT); };
  job.on(0, [=] { add(first, kTooLarge), get(first), other = std::thread(barrier); });
  await("the barrier", [&] { return job.status("").find("ferry_barrier") != std::string::npos; });
  job.on(0, [=] { add(second, kTooLarge), get(second); });
  job.on_all([=] { ferry_rank() == 0 ? other.join() : barrier(); });
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 0 ? FERRY_ERR_INEXACT : FERRY_OK);
    EXPECT_OK(patiently(ferry_fence));
  });
}

// Only rank 0 has exact sums, so only it finds what the failed rank has left.
TEST(InexactSumsOfAFailedRank, GiveTheMembersOfAnotherGroupOneOutcome) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment mutexes = job.allocate(8);  // Taking one over shows that a node knows of the failure.
  static ferry_segment sums, table;
  job.on_all([] {
    const int adders[] = {0, 2}, sealers[] = {0, 1};
    ferry_alloc_options exact = kWholeNumbers;
    exact.size = sizeof exact;
    EXPECT_OK(ferry_rank() == 1 ? FERRY_OK : ferry_alloc_group(adders, 2, 8, &exact, &sums));
    EXPECT_OK(ferry_rank() == 2 ? FERRY_OK : ferry_alloc_group(sealers, 2, 8, nullptr, &table));
  });
  job.on(2, [=] {
    for (int rank : {0, 1}) EXPECT_OK(ferry_lock({mutexes, rank, 0}));
    add({sums, 0, 0}, kTooLarge);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
  job.crash_rank(2);
  job.on_all([=] {
    EXPECT_STATUS(patiently([&] { return ferry_lock({mutexes, ferry_rank(), 0}); }), FERRY_ERR_RANKS_FAILED);
    EXPECT_OK(patiently([] { return ferry_seal(table); }));
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 0 ? FERRY_ERR_INEXACT : FERRY_OK);
  });
}

TEST(InexactSumsOfAFailedRank, AreToldToAllAtTheEndOfTheJob) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  static ferry_segment sums;
  job.on_all([] {
    const int adders[] = {0, 2};
    ferry_alloc_options exact = kWholeNumbers;
    exact.size = sizeof exact;
    EXPECT_OK(ferry_rank() == 1 ? FERRY_OK : ferry_alloc_group(adders, 2, 8, &exact, &sums));
  });
  job.on(2, [] {
    add({sums, 0, 0}, kTooLarge);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_INEXACT);
  });
  job.crash_rank(2);
  for (int node : {0, 1, 2}) job.note_crash(node);  // The test ends the job itself, so the rig must not.
  for (int rank : {0, 1}) job.start(rank, [] { EXPECT_STATUS(patiently(ferry_finalize), FERRY_ERR_INEXACT); });
  for (int rank : {0, 1}) job.finish(rank);
  for (int rank : {0, 1}) job.dismiss(rank);
  EXPECT_EQ(job.await_exit(), 0);
}

}  // namespace
}  // namespace ferry::test
