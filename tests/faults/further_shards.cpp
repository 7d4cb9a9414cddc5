// A rank's memory lies in several mirrored shards, once the job has exact or relaxed sums or a pool.
#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr ferry_alloc_options kRelaxed{.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_RELAXED};

// The data is more than a stream has under way, so a flag in another stream would pass it.
TEST(FurtherShards, AFlagFollowsDataOfTheOtherKind) {
  constexpr size_t kBytes = 16 * MiB;
  Job job({3, 1});
  const ferry_segment general = job.allocate(kBytes + 8), sums = job.allocate(kBytes + 8, kRelaxed);
  for (uint64_t round = 1; round <= 6; ++round) {
    const ferry_segment data = round % 2 == 0 ? general : sums, flag = round % 2 == 0 ? sums : general;
    job.start(2, [=] {
      while (get({flag, 2, kBytes}) != round) continue;
      EXPECT_EQ(get({data, 2, kBytes - 8}), round);
    });
    job.on(1, [=] {
      const std::vector<uint64_t> words(kBytes / 8, round);
      EXPECT_OK(ferry_put({data, 2, 0}, words.data(), kBytes, nullptr));
      put({flag, 2, kBytes}, round);
    });
    job.finish(2);
  }
}

// Rank 1 dies in a task that has added to both outputs, and every shard of its node is repaired.
TEST(FurtherShards, APoolWithOutputsOfBothKindsCountsEachTaskOnce) {
  constexpr int64_t kTasks = 12;
  Job job({4, 1});
  const ferry_segment general = job.allocate(8), sums = job.allocate(8, kRelaxed);
  const auto add_to_both = [=] {
    for (int rank = 0; rank < 4; ++rank)
      for (const ferry_segment output : {general, sums, general}) {
        const int64_t term = task + 1;
        EXPECT_TRUE(is_done(ferry_accumulate({output, rank, 0}, &term, sizeof term, FERRY_INT64, nullptr, nullptr)));
      }
  };
  job.on_all([=] {
    const ferry_segment outputs[] = {general, sums};
    EXPECT_OK(ferry_tasks_begin(kTasks, outputs, 2, &pool));
  });
  job.on(1, [=] {
    EXPECT_TRUE(next());
    add_to_both();
    EXPECT_OK(ferry_fence());
  });
  job.crash_node(1);
  job.on_all([=] {
    while (next()) add_to_both();
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_RANKS_FAILED);
    constexpr uint64_t kSum = kTasks * (kTasks + 1) / 2;
    for (int rank = 0; rank < 4; ++rank) {
      EXPECT_EQ(get({general, rank, 0}), 2 * kSum);
      EXPECT_EQ(get({sums, rank, 0}), kSum);
    }
  });
}

// Node 1 leads one shard of its rank's and mirrors one of another's, for each kind that the job has.
TEST(FurtherShards, CostNothingUntilTheyAreNeeded) {
  for (const uint64_t kinds : {1, 2}) {
    Job job({4, 1});
    job.allocate(8, kinds == 2 ? kRelaxed : ferry_alloc_options{});
    job.crash_node(1);
    job.expect_failures_reported();
    job.await_mirrors();
    EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 2 * kinds);
  }
}

}  // namespace
}  // namespace ferry::test::tasks
