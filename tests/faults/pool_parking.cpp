// Fences that park late sums. Node n is mirrored on node n + 1, and rank 0 has the counter. Rank 1 runs the tasks, and
// so parks on nodes 1 and 2. They add to rank 3, whose node is silent, and nobody takes over from it.
#include <thread>

#include "faults/failing_heap.h"
#include "faults/task_steps.h"
#include "support/scattered.h"

namespace ferry::test::tasks {
namespace {

constexpr size_t kBlock = 64 * KiB;
// Their sums are several times what the rank's bounce buffers can take. So some have never left the rank when it dies.
constexpr int64_t kParked = 40, kTasks = 100;

ferry_segment sums;
ferry_type type;

// Each is the only one to add to its word of the block.
ferry_status add_for(int64_t some, int turns = 1) {
  ++board->claims[some];
  std::vector<int64_t> terms(kBlock / 8);
  terms[some] = type == FERRY_DOUBLE ? std::bit_cast<int64_t>(1.0) : 1;
  ferry_status status = FERRY_OK;
  for (int turn = 0; turn < turns && status == FERRY_OK; ++turn)
    status = ferry_accumulate({sums, 3, 0}, terms.data(), kBlock, type, nullptr, nullptr);
  return status;
}

void expect_counted(int64_t tasks, int turns = 1) {
  std::vector<int64_t> words(kBlock / 8);
  EXPECT_OK(patiently([&] { return ferry_get(words.data(), {sums, 3, 0}, kBlock, nullptr); }));
  for (int64_t each = 0; each < std::ssize(words); ++each)
    ASSERT_EQ(type == FERRY_DOUBLE ? std::bit_cast<double>(words[each]) : words[each], each < tasks ? turns : 0)
        << each;
}

class SilentHome : public Job {
 public:
  explicit SilentHome(ferry_type terms, std::vector<std::string> more = {}, bool admits = false)
      : Job({6, 1, with_usual(std::move(more)), admits}) {
    on_all([=] { enter(terms, admits); });
    pause_agent(3);
  }

  // ferry_tasks_begin gets only so many `allocations`, unless that is negative.
  static void enter(ferry_type terms, bool admits, long allocations = -1) {
    type = terms;
    const ferry_saved* saved = nullptr;
    if (admits) {
      EXPECT_OK(ferry_declare_inputs(nullptr, 0));
      EXPECT_OK(ferry_catch_up(nullptr, &saved));
    }
    EXPECT_OK(saved ? ferry_saved_restore(saved, 0, &sums)
                    : ferry_alloc(ferry_rank() == 3 ? 2 * kBlock : 0, nullptr, &sums));
    ferry_saved_close(saved);
    if (admits) {
      EXPECT_OK(ferry_admit(&sums, 1, nullptr, 0));
    }
    EXPECT_OK(with_allocations(allocations, [] { return ferry_tasks_begin(kTasks, &sums, 1, &pool); }));
    EXPECT_OK(ferry_tasks_unwatch(pool));
  }

  // Rank 1 finishes so many tasks, and is then given one more.
  void park(int64_t tasks, int turns = 1) {
    on(1, [=] {
      while (next() && task < tasks) EXPECT_OK(add_for(task, turns));
    });
  }

  // Rank 0's node may hear of the crash late.
  void lose_and_repair(int node) {
    crash_node(node);
    if (node != 3) resume(3);
    await("the failover", [this] { return counter(0, &ferry_counters::failovers) >= 2; });
    await_mirrors();
  }

  void finish_with(std::optional<int64_t> repeats, int turns = 1) {
    on_all([=] {
      while (next()) EXPECT_OK(add_for(task, turns));
      ferry_tasks_report report{.size = sizeof report};
      EXPECT_OK(ferry_tasks_progress(pool, &report));
      EXPECT_EQ(report.repeated, repeats.value_or(report.repeated));
      EXPECT_PRED1(is_done, end());
      expect_counted(kTasks, turns);
    });
  }

  // No survivor asks for a task, so none can be run again.
  void end_without_reruns(int64_t counted, int turns = 1) {
    on_all([=] {
      EXPECT_STATUS(end(), FERRY_ERR_TASK);
      expect_counted(counted, turns);
    });
  }

 private:
  static std::vector<std::string> with_usual(std::vector<std::string> settings) {
    settings.insert(settings.end(),
                    {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_STAGING=1MiB"});
    return settings;
  }
};

// Sums of doubles are serial. Those of integers make their block hot, and the mark of its partial sum meets the
// silence.
class Parking : public testing::TestWithParam<ferry_type> {};
INSTANTIATE_TEST_SUITE_P(, Parking, testing::Values(FERRY_DOUBLE, FERRY_INT64), testing::PrintToStringParamName());

TEST_P(Parking, LetsARankGoOnAndCountsOnceIfItLives) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.resume(3);
  job.on(1, [] { EXPECT_OK(add_for(task)); });
  job.finish_with(0);
}

TEST_P(Parking, OutlivesItsRank) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.crash_rank(1);
  job.resume(3);
  job.end_without_reruns(kParked);
}

TEST_P(Parking, OutlivesItsNode) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.crash_node(1);
  job.resume(3);
  job.end_without_reruns(kParked);
}

TEST_P(Parking, OutlivesItsBuddyAndThenItsNode) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.lose_and_repair(2);
  job.crash_node(1);
  job.end_without_reruns(kParked);
}

TEST_P(Parking, OutlivesTheSilentHomeAndThenItsNode) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.lose_and_repair(3);
  job.crash_node(1);
  job.end_without_reruns(kParked);
}

TEST_P(Parking, CostsOnlyTheTaskThatWasUnderWay) {
  SilentHome job(GetParam());
  job.park(kParked);
  job.crash_node(1);
  job.resume(3);
  job.finish_with(1);
  for (int64_t each = 0; each < kTasks; ++each) EXPECT_EQ(board->claims[each], 1) << each;
}

TEST_P(Parking, CoversWhatAnUnfinishedTaskHasFenced) {
  for (const bool is_flush : {false, true}) {
    SilentHome job(GetParam());
    job.park(kParked);
    job.on(1, [=] {
      EXPECT_OK(add_for(task));
      EXPECT_OK(is_flush ? ferry_flush(3) : ferry_fence());
    });
    job.crash_node(1);
    job.resume(3);
    job.end_without_reruns(kParked + 1);
  }
}

TEST_P(Parking, IsDeliveredByANewcomerBeforeItParksItself) {
  SilentHome job(GetParam(), {}, true);
  job.park(kParked);
  job.crash_rank(1);
  job.resume(3);
  job.await_newcomer(1);
  job.on(1, [terms = GetParam()] {
    SilentHome::enter(terms, true);
    ASSERT_TRUE(next() && task == kParked) << task;
    EXPECT_OK(add_for(task));
    EXPECT_TRUE(next());
  });
  job.pause_agent(3);
  job.on(1, [] { EXPECT_OK(add_for(task)); });
  job.park(2 * kParked);
  job.crash_node(1);
  job.resume(3);
  job.await_newcomer(1);
  job.on(1, [terms = GetParam()] { SilentHome::enter(terms, true); });
  job.finish_with(1);
  for (int64_t each = 0; each < kTasks; ++each) EXPECT_EQ(board->claims[each], 1) << each;
}

TEST_P(Parking, ServesSeveralThreads) {
  SilentHome job(GetParam());
  job.on(1, [] {
    const auto work = [] {
      for (int64_t turn = 0, mine = -1; turn < kParked / 4; ++turn) {
        EXPECT_OK(patiently([&] { return ferry_tasks_next(pool, &mine); }));
        EXPECT_OK(add_for(mine));
      }
      EXPECT_OK(ferry_fence());
    };
    const std::jthread threads[] = {std::jthread(work), std::jthread(work), std::jthread(work), std::jthread(work)};
  });
  job.crash_node(1);
  job.resume(3);
  job.end_without_reruns(kParked);
}

// The lane adds a task's repeated sums up in the buffer of one of them.
TEST(ParkedSums, AreNotThoseThatALaneHasMerged) {
  SilentHome job(FERRY_INT64, {"FERRY_PHASE_NODES=99"});
  job.park(2, 6);
  job.crash_node(1);
  job.resume(3);
  job.end_without_reruns(2, 6);
}

// Packed, each would fit into its op. But the lane unpacks one where it lies, to merge the next into it.
TEST(ParkedSums, HaveRoomToBeUnpackedWhenTheyAreDelivered) {
  Job job({6, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_PACK=on"}});
  const ferry_address sum{job.allocate(8 * KiB, {.sums = FERRY_SUMS_EXACT}), 3, 0};
  begin_unwatched(job, sum.segment);
  job.pause_agent(3);
  job.on(1, [=] {
    ASSERT_TRUE(next());
    const std::vector<double> ones(KiB, 1);
    for (int turn = 0; turn < 20; ++turn)
      EXPECT_OK(ferry_accumulate(sum, ones.data(), 8 * KiB, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_fence());
  });
  job.crash_node(1);
  job.crash_node(3);
  job.on_all([=] {
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
    std::vector<double> words(KiB);
    EXPECT_OK(patiently([&] { return ferry_get(words.data(), sum, 8 * KiB, nullptr); }));
    EXPECT_THAT(words, testing::Each(20));
  });
}

TEST(ParkedSums, AreRunAgainIfBothCopiesAreLost) {
  SilentHome job(FERRY_DOUBLE, {"FERRY_PHASE_NODES=99"});
  job.park(kParked);
  job.pause_node(2);
  job.crash_node(1);
  job.crash_node(2);
  job.resume(3);
  job.finish_with(kParked + 1);
}

TEST(ParkedSums, TakeAtMostFourTimesTheStagingAndThenAFenceWaits) {
  SilentHome job(FERRY_DOUBLE, {"FERRY_TIMEOUT=2s"});
  job.park(kParked);
  const int64_t last = job.on(1, [] {
    while (add_for(task) == FERRY_OK && ferry_fence() == FERRY_OK) next();
    return task;
  });
  EXPECT_LT(last, 4 * MiB / kBlock);
  job.resume(3);
  job.finish_with(0);
}

TEST(ParkedSums, LeaveAFenceToWaitForAPut) {
  Job job({6, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address sum{job.allocate(8), 3, 0}, flag{job.allocate(8), 3, 0};
  begin_unwatched(job, sum.segment);
  job.pause_agent(3);
  job.on(1, [=] {
    ASSERT_TRUE(next());
    EXPECT_OK(add(sum, 5));
    EXPECT_OK(patiently(ferry_fence));
    put(flag, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_tasks_next(pool, &task); });
  });
  job.resume(3);
  expect_end(job, sum, 5);
}

// Ranks 2 and 3 share node 1, and have their mirrors on nodes 2 and 3. One of those is silent, and so is the sum's
// home.
TEST(ParkedSums, GoToAnotherBuddyIfTheFirstIsSilentToo) {
  for (const int buddy : {2, 3}) {
    Job job({7, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=2"}});
    const ferry_address sum{job.allocate(8), 8, 0};
    begin_unwatched(job, sum.segment);
    job.on(2, [] { ASSERT_TRUE(next()); });
    job.pause_agent(4);
    job.pause_agent(buddy);
    job.on(2, [=] {
      EXPECT_OK(add(sum, 5));
      EXPECT_OK(ferry_fence());
    });
    job.resume(4);
    job.resume(buddy);
    expect_end(job, sum, 5);
  }
}

// ---- Without heap ----

class ParkingWithoutHeap : public testing::Test {
 protected:
  static constexpr char kPreload[] = "LD_PRELOAD=" FAILING_HEAP_LIBRARY;

  void SetUp() override {
    if (!kHeapCanFail) GTEST_SKIP() << "the sanitizers have a malloc of their own";
  }

  // Rank 1's newcomer runs out of heap as it reads the copies. So it is to run all those tasks again.
  static void fail_delivery(SilentHome& job, ferry_type terms) {
    job.park(kParked);
    job.crash_rank(1);
    job.resume(3);
    job.await_newcomer(1);
    job.on(1, [=] { SilentHome::enter(terms, true, 2 * kParked); });
  }
};

// A claim that fails as it gathers receipts leaves its task in its cell, where it is still marked as finished.
TEST_F(ParkingWithoutHeap, OverwritesNoCopyThatIsUndelivered) {
  SilentHome job(FERRY_DOUBLE, {kPreload, "FERRY_TIMEOUT=2s"}, true);
  fail_delivery(job, FERRY_DOUBLE);
  job.on(1, [] {
    while (next() && task < kParked - 10) EXPECT_OK(add_for(task));
    EXPECT_OK(ferry_tasks_give_back(pool));
    for (long allocations = 0; with_allocations(allocations, ask) == FERRY_ERR_NO_MEMORY;) ++allocations;
    while (task <= kParked && add_for(task) == FERRY_OK && next()) continue;
  });
  job.pause_agent(3);
  job.on(1, [] {
    do EXPECT_OK(add_for(task));
    while (task < 2 * kParked && ferry_tasks_next(pool, &task) == FERRY_OK);
  });
  job.resume(3);
  job.finish_with(std::nullopt);
}

// The newcomer's runs go to a partial sum, and the copies name the block's home.
TEST_F(ParkingWithoutHeap, DeliversNothingThatAnotherRunHasAddedElsewhere) {
  SilentHome job(FERRY_INT64, {kPreload}, true);
  // A rank seeks one partial sum at a time. The first process is left waiting for that of the other block.
  const auto run_first_task = [] {
    ASSERT_TRUE(next() && task == 0);
    for (int turn = 0; turn < 8; ++turn) EXPECT_OK(add({sums, 3, kBlock}, 1));
    EXPECT_OK(add_for(task));
  };
  job.on(1, run_first_task);
  fail_delivery(job, FERRY_INT64);
  job.on(1, run_first_task);
  job.on(1, [] {
    while (next() && task < kParked - 2) EXPECT_OK(add_for(task));
    ASSERT_EQ(task, kParked - 2);
    EXPECT_OK(add_for(task));
    EXPECT_OK(ferry_tasks_give_back(pool));
    ASSERT_TRUE(next());
    EXPECT_OK(add_for(task));
    EXPECT_OK(ferry_fence());
  });
  job.crash_rank(1);
  job.await_newcomer(1);
  job.on(1, [] { SilentHome::enter(FERRY_INT64, true); });
  job.finish_with(std::nullopt);
}

// A scatter runs out of heap after its share for rank 3. Its task is left open: it runs ahead, or that share is parked.
TEST_F(ParkingWithoutHeap, TakesNoTaskForFinishedWhoseScatterIsHalfDone) {
  for (const int depth : {0, 4}) {
    Job job({6, 1, {kPreload, "FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
    const ferry_segment output = job.allocate(KiB);
    begin_unwatched(job, output, 2);
    job.pause_agent(3);
    job.on(1, [=] {
      EXPECT_OK(ferry_tasks_run_ahead(pool, depth));
      ASSERT_TRUE(next());
      Scattered<int64_t> ones;
      for (size_t i = 0; i < 100; ++i) ones.add(i < 10 ? 3 : 4, 8 * (i * i % 127), 1);
      const auto scatter = [&] {
        return ferry_scatter_accumulate(ones.in(output), ones.values.data(), FERRY_INT64, nullptr);
      };
      ferry_status status;
      for (long allocations = 0; (status = with_allocations(allocations, scatter)) == FERRY_ERR_NO_MEMORY;)
        ++allocations;
      EXPECT_STATUS(status, FERRY_ERR_TASK);
      EXPECT_STATUS(ferry_tasks_next(pool, &task), FERRY_ERR_TIMEOUT);  // It takes no further task, and waits to meet.
    });
    job.resume(3);
    job.on_all([] {
      while (ask() == FERRY_OK && task >= 0) continue;
      EXPECT_STATUS(end(), FERRY_ERR_TASK);
      EXPECT_THAT(ferry_last_error(), testing::HasSubstr("task 0 lacks part of a scatter"));
    });
  }
}

}  // namespace
}  // namespace ferry::test::tasks
