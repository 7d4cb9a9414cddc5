// Pools on nodes that are nearly full.
#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

TEST(Room, APoolWithTwoOutputsBeginsWithoutPartialSums) {
  Job job({4, 1, {"FERRY_MEMORY=16MiB", "FERRY_PHASE_EXACT=on"}});
  job.on_all([] {
    const ferry_alloc_options exact{.size = sizeof exact, .sums = FERRY_SUMS_EXACT};
    ferry_segment outputs[2], filler{}, next;
    ASSERT_EQ(ferry_alloc(192 * KiB, &exact, &outputs[0]), FERRY_OK);
    ASSERT_EQ(ferry_alloc(4 * KiB, nullptr, &outputs[1]), FERRY_OK);
    while (ferry_alloc(256 * KiB, nullptr, &next) == FERRY_OK) filler = next;
    EXPECT_OK(ferry_free(filler));

    ferry_tasks pool;
    ASSERT_EQ(ferry_tasks_begin(0, outputs, 2, &pool), FERRY_OK) << ferry_last_error();
    EXPECT_OK(ferry_tasks_end(pool));
    double sum;
    EXPECT_OK(ferry_get(&sum, {outputs[0], 0, 0}, sizeof sum, nullptr));
  });
}

TEST(Room, ReceiptsAreCountedAndAPoolIsRefusedIfTheyWouldNotFit) {
  Job job({2, 1, {"FERRY_MEMORY=4MiB"}});
  job.on_all([] {
    ferry_segment output, next;
    std::vector<ferry_segment> fillers;
    ASSERT_EQ(ferry_alloc(4 * KiB, nullptr, &output), FERRY_OK);
    for (const size_t bytes : {256 * KiB, 4 * KiB})
      while (ferry_alloc(bytes, nullptr, &next) == FERRY_OK) fillers.push_back(next);
    ferry_tasks pool;
    EXPECT_STATUS(ferry_tasks_begin(2, &output, 1, &pool), FERRY_ERR_NO_MEMORY);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("receipts"));

    EXPECT_OK(ferry_free(fillers.front()));
    EXPECT_OK(ferry_barrier());
    for (int round = 0; round < 100; ++round) {  // Each must give back what its receipts took.
      ASSERT_EQ(ferry_tasks_begin(2, &output, 1, &pool), FERRY_OK) << ferry_last_error();
      for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;)
        add_pattern({output, int(task), 0}, 8, 1);
      EXPECT_OK(ferry_tasks_end(pool));
    }
    EXPECT_OK(ferry_alloc(256 * KiB, nullptr, &next));
  });
}

// Collective. The most that one rank's node could still take.
size_t room_of(int rank) {
  const ferry_alloc_options unmirrored{.size = sizeof unmirrored, .unmirrored = 1};
  size_t fits = 0;
  for (size_t step = 8 * MiB; step >= 4 * KiB; step /= 2) {
    ferry_segment probe;
    EXPECT_PRED1(is_done, ferry_barrier());  // Now every rank's last probe is gone.
    if (!is_done(ferry_alloc(ferry_rank() == rank ? fits + step : 0, &unmirrored, &probe))) continue;
    fits += step;
    EXPECT_PRED1(is_done, ferry_free(probe));
  }
  return fits;
}

// Collective.
void fill_node_of(int rank, size_t left) {
  const ferry_alloc_options unmirrored{.size = sizeof unmirrored, .unmirrored = 1};
  const size_t bytes = room_of(rank) - left;
  ferry_segment filler;
  ASSERT_EQ(ferry_alloc(ferry_rank() == rank ? bytes : 0, &unmirrored, &filler), FERRY_OK);
}

ferry_tasks pool;

void add_to_all(ferry_segment output) {
  for (int rank = 0; rank < ferry_size(); ++rank) add_pattern({output, rank, 0}, 8, 1);
}

void work(ferry_segment output) {
  for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) add_to_all(output);
}

// Each node has room for one more copy, and 64 KiB.
TEST(Room, APoolLeavesTheRoomThatARepairNeeds) {
  Job job({3, 1, {"FERRY_MEMORY=12352KiB", "FERRY_PHASE_NODES=8"}});
  const ferry_segment output = job.allocate(4 * MiB);
  job.on_all([=] { ASSERT_EQ(ferry_tasks_begin(1, &output, 1, &pool), FERRY_OK) << ferry_last_error(); });
  job.crash_node(2);
  job.on(0, [=] {
    int64_t task;
    EXPECT_OK(ferry_tasks_next(pool, &task));
    add_to_all(output);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.on_all([=] {
    work(output);
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_RANKS_FAILED);
  });
}

// Each node has room for three more copies, and 64 KiB. A crash would bring it one.
TEST(Room, APoolParksThoughFurtherCopiesWouldFillItsNodes) {
  Job job(
      {8,
       2,
       {"FERRY_MEMORY=57408KiB", "FERRY_TALLIES=64", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address sum = {job.allocate(8 * MiB), 10, 0};
  job.on_all([=] { ASSERT_EQ(ferry_tasks_begin(1, &sum.segment, 1, &pool), FERRY_OK) << ferry_last_error(); });
  job.pause_agent(5);
  job.on(4, [=] {
    int64_t task, one = 1;
    EXPECT_OK(ferry_tasks_unwatch(pool));
    EXPECT_OK(ferry_tasks_next(pool, &task));
    EXPECT_OK(ferry_accumulate(sum, &one, sizeof one, FERRY_INT64, nullptr, nullptr));
    EXPECT_OK(ferry_fence());
  });
  job.resume(5);
  job.on_all([=] {
    int64_t task;
    EXPECT_OK(patiently([&] { return ferry_tasks_next(pool, &task); }));
    EXPECT_EQ(task, -1);
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), 1U);
  });
}

// As the first of these, but the memory belongs to groups, so that no rank knows of all of it.
TEST(Room, APoolLeavesTheRoomThatTheRepairOfAGroupsSegmentNeeds) {
  Job job({3, 1, {"FERRY_MEMORY=12400KiB", "FERRY_PHASE_NODES=8"}});
  const ferry_segment output = job.allocate(8);
  job.on_all([=] {
    const int me = ferry_rank();
    ferry_segment own;
    EXPECT_OK(ferry_alloc_group(&me, 1, 4 * MiB, nullptr, &own));
    EXPECT_OK(ferry_barrier());
    ASSERT_EQ(ferry_tasks_begin(1, &output, 1, &pool), FERRY_OK) << ferry_last_error();
  });
  job.crash_node(2);
  job.on(0, [=] {
    int64_t task;
    EXPECT_OK(ferry_tasks_next(pool, &task));
    add_to_all(output);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.on_all([=] {
    work(output);
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_RANKS_FAILED);
  });
}

// Node 1 has 32 KiB left for its two copies, and the threads are on node 0, which has plenty.
TEST(Room, AThreadIsRefusedIfAnotherNodeHasNoRoomForItsReceipts) {
  constexpr int kTooMany = 32 * KiB / 2 / 56 + 1;
  Job job({3, 1, {"FERRY_MEMORY=4MiB"}});
  const ferry_segment output = job.allocate(8);
  job.on_all([=] {
    const ferry_alloc_options unmirrored{.size = sizeof unmirrored, .unmirrored = 1};
    const size_t bytes = room_of(1) - 32 * KiB;
    ferry_segment filler;
    ASSERT_EQ(ferry_alloc(ferry_rank() == 1 ? bytes : 0, &unmirrored, &filler), FERRY_OK);
    ASSERT_EQ(ferry_tasks_begin(kTooMany, &output, 1, &pool), FERRY_OK) << ferry_last_error();
  });
  job.on(0, [=] {
    std::latch go(1);
    std::vector<std::jthread> threads;
    ferry_status last = FERRY_OK;
    while (last == FERRY_OK && threads.size() < kTooMany) {
      std::promise<ferry_status> claimed;
      std::future<ferry_status> status = claimed.get_future();
      threads.emplace_back([&go, output, claimed = std::move(claimed)]() mutable {
        int64_t task;
        claimed.set_value(ferry_tasks_next(pool, &task));
        go.wait();
        if (task >= 0) add_to_all(output);  // Its exit gives the task back.
      });
      last = status.get();
    }
    go.count_down();
    EXPECT_STATUS(last, FERRY_ERR_NO_MEMORY);
    EXPECT_GT(threads.size(), 16);
  });
  job.on_all([=] {
    work(output);
    EXPECT_OK(ferry_tasks_end(pool));
    EXPECT_TRUE(holds_pattern({output, ferry_rank(), 0}, 8, kTooMany));
  });
}

// After the crash, each of the two nodes has a copy of all three shards. If tallies took their room only when they
// came, a node that was full by then could not count them.
void expect_room_to_be_set_aside(bool crashes_first) {
  Job job({3, 1, {"FERRY_MEMORY=16MiB", "FERRY_LEASE=500ms", "FERRY_PHASE_NODES=4"}});  // No partial sums.
  const ferry_segment output = job.allocate(8);
  const auto crash = [&] {
    job.crash_node(2);
    job.expect_failures_reported();
    job.await_mirrors();
  };
  if (crashes_first) crash();
  job.on_all([=] { ASSERT_PRED1(is_done, ferry_tasks_begin(10, &output, 1, &pool)); });
  if (!crashes_first) crash();
  job.on_all([=] {
    const size_t before_tasks = room_of(1);
    work(output);
    EXPECT_EQ(room_of(1), before_tasks);
    EXPECT_PRED1(is_done, ferry_tasks_end(pool));
    constexpr size_t kForOneCopy = (3 + 3 * 1024) * 56;
    EXPECT_GE(room_of(1), before_tasks + 3 * kForOneCopy);
    for (int rank = 0; rank < 3; ++rank) EXPECT_TRUE(holds_pattern({output, rank, 0}, 8, 10));
  });
}

TEST(Room, ACopyThatIsMadeDuringAPoolHasRoomForItsReceipts) { expect_room_to_be_set_aside(false); }
TEST(Room, TheShardOfAFailedRankHasRoomForItsReceipts) { expect_room_to_be_set_aside(true); }

TEST(Room, APoolTakesNoMoreOfANodeInALargerJob) {
  const auto taken = [](int nodes) {
    Job job({nodes, 1, {"FERRY_MEMORY=16MiB", "FERRY_PHASE_NODES=99"}});
    const ferry_segment output = job.allocate(8);
    job.start_all([=] {
      const size_t before = room_of(0);
      EXPECT_OK(ferry_tasks_begin(0, &output, 1, &pool));
      const size_t during = room_of(0);
      EXPECT_OK(ferry_tasks_end(pool));
      return before - during;
    });
    int64_t bytes = 0;
    for (const int rank : job.survivors()) bytes = job.finish(rank);
    return bytes;
  };
  EXPECT_LE(taken(8), 2 * taken(2) + int64_t(64 * KiB));
}

// Node 1 has no rank left that could say how full it is.
TEST(Room, APoolMakesDoWithLessIfItsRoomIsRefused) {
  Job job({3, 1, {"FERRY_MEMORY=4MiB"}});
  const ferry_segment output = job.allocate(8);
  job.on_all([] { fill_node_of(1, 32 * KiB); });
  job.crash_rank(1);
  job.expect_failures_reported();
  job.on_all([=] {
    ASSERT_EQ(ferry_tasks_begin(10, &output, 1, &pool), FERRY_OK) << ferry_last_error();
    work(output);
    EXPECT_OK(ferry_tasks_end(pool));
    for (int rank = 0; rank < 3; ++rank) EXPECT_TRUE(holds_pattern({output, rank, 0}, 8, 10));
  });
}

// The pool has four cells for each rank, and a rank would like to keep five tasks that it has given back.
TEST(Room, ARankOfOneThreadIsNeverRefusedForTheTasksThatItGaveBack) {
  constexpr int kTasks = 200;
  Job job({2, 8, {"FERRY_MEMORY=1MiB"}});
  const ferry_segment output = job.allocate(8);
  job.on_all([=] { ASSERT_EQ(ferry_tasks_begin(kTasks, &output, 1, &pool), FERRY_OK); });
  for (const int rank : job.survivors())
    job.on(rank, [=] {
      for (int i = 0; i < 6; ++i) {
        int64_t task;
        ASSERT_EQ(ferry_tasks_next(pool, &task), FERRY_OK) << ferry_last_error();
        add_to_all(output);
        if (++board->claims[task] == 1 || i == 5) {
          EXPECT_OK(ferry_tasks_give_back(pool));
        }
      }
    });
  job.on_all([=] {
    work(output);
    EXPECT_OK(ferry_tasks_end(pool));
    EXPECT_TRUE(holds_pattern({output, ferry_rank(), 0}, 8, kTasks));
  });
}

// The host dies while it waits for room on the shard of a rank that failed earlier, whose node is paused. If that
// request came after the next host's, it would clear the tallies that keep a task from counting twice.
TEST(Room, TheHostDiesWhileItMakesRoomForAFailedRank) {
  Job job({5, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=100"}});
  const ferry_segment output = job.allocate(8);
  job.crash_rank(3), job.crash_rank(4);
  job.expect_failures_reported();
  job.pause_agent(4);
  job.start_all([=] { EXPECT_STATUS(ferry_tasks_begin(10, &output, 1, &pool), FERRY_ERR_RANKS_FAILED); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  job.crash_rank(0);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  job.resume(4);
  job.finish_all();
  job.on(1, [=] {
    int64_t task;
    EXPECT_OK(ferry_tasks_next(pool, &task));
    add_to_all(output);
    EXPECT_OK(ferry_tasks_give_back(pool));
  });
  job.on_all([=] {
    work(output);
    EXPECT_OK(ferry_tasks_end(pool));
    for (int rank = 0; rank < 5; ++rank) EXPECT_TRUE(holds_pattern({output, rank, 0}, 8, 10));
  });
}

}  // namespace
}  // namespace ferry::test
