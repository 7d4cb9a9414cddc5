// A rank's memory lies in several mirrored shards, once the job has exact or relaxed sums or a pool.
#include <thread>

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

// Rank 1's sums find no room for a new mirror, and go with a second crash. Its other memory has found room.
class OnlySumsAreLost : public testing::Test {
 protected:
  void SetUp() override {
    job.on(0, [to = ferry_address{sums, 1, 0}] { put(to, 1), flush(1); });
    job.on(3, [to = ferry_address{general, 1, 0}] { put(to, 2), flush(1); });
    job.crash_node(1);
    job.on_all([] { EXPECT_TRUE(is_done(patiently(ferry_barrier))); });
    job.await_mirrors();
    job.crash_node(2);
    job.on_all([general = general, sums = sums] {
      uint64_t word;
      EXPECT_STATUS(patiently([&] { return ferry_get(&word, {sums, 1, 0}, sizeof word, nullptr); }), FERRY_ERR_LOST);
      EXPECT_EQ(get({general, 1, 0}), 2);
    });
  }
  static ferry_status flush_rank_1() {
    return patiently([] { return ferry_flush(1); });
  }

  Job job{{5, 1, {"FERRY_MEMORY=10MiB"}}};
  const ferry_segment general = job.allocate(8), sums = job.allocate(4 * MiB, kRelaxed);
};

TEST_F(OnlySumsAreLost, AFlushSaysSoOnlyToWhoHasLostAWrite) {
  job.on(3, [] { EXPECT_OK(flush_rank_1()); });
  job.on(0, [] { EXPECT_STATUS(flush_rank_1(), FERRY_ERR_LOST); });
  job.on_all([sums = sums] {
    EXPECT_TRUE(is_done(patiently([=] { return ferry_free(sums); })));
    EXPECT_TRUE(is_done(flush_rank_1()));
  });
}

TEST_F(OnlySumsAreLost, ALaterPoolWithOutputsOfBothKindsWorks) {
  job.on_all([sums = sums] {
    EXPECT_TRUE(is_done(patiently([=] { return ferry_free(sums); })));
    ferry_segment outputs[2];
    ASSERT_TRUE(is_done(patiently([&] { return ferry_alloc(8, nullptr, &outputs[0]); })));
    ASSERT_TRUE(is_done(patiently([&] { return ferry_alloc(8, &kRelaxed, &outputs[1]); })));
    ASSERT_TRUE(is_done(patiently([&] { return ferry_tasks_begin(10, outputs, 2, &pool); })));
    while (next())
      for (const ferry_segment output : outputs) EXPECT_TRUE(is_done(add({output, 4, 0}, task + 1)));
    EXPECT_TRUE(is_done(end()));
    for (const ferry_segment output : outputs) EXPECT_EQ(get({output, 4, 0}), 55);
  });
}

// The death comes a little later in each round, and in some it is that of the host.
TEST(FurtherShards, APoolWithOutputsOfBothKindsBeginsThoughRanksDie) {
  constexpr int kRanks = 8;
  constexpr int64_t kTasks = 12;
  Job job({4, 2});
  const ferry_segment general = job.allocate(8), sums = job.allocate(8, kRelaxed);
  for (int round = 1; round <= 5; ++round) {
    job.start_all([=] {
      const ferry_segment outputs[] = {general, sums};
      ASSERT_TRUE(is_done(patiently([&] { return ferry_tasks_begin(kTasks, outputs, 2, &pool); })));
    });
    std::this_thread::sleep_for(std::chrono::microseconds(100 * round * round));
    job.crash_rank(round * 3 % 5);
    job.finish_all();
    job.on_all([=] {
      while (next())
        for (int rank = 0; rank < kRanks; ++rank)
          for (const ferry_segment output : {general, sums}) EXPECT_TRUE(is_done(add({output, rank, 0}, task + 1)));
      EXPECT_TRUE(is_done(end()));
      for (int rank = 0; rank < kRanks; ++rank)
        for (const ferry_segment output : {general, sums})
          EXPECT_EQ(get({output, rank, 0}), round * kTasks * (kTasks + 1) / 2);
      EXPECT_TRUE(is_done(patiently(ferry_barrier)));
    });
  }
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
