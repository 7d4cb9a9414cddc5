// A call that fails while a pool is open never leaves a wrong sum that the pool vouches for.
#include <thread>

#include "faults/failing_heap.h"
#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

int64_t word;

// ---- Lost input ----

ferry_status get_word(ferry_address from) { return ferry_get(&word, from, 8, nullptr); }
ferry_status get_and_log(ferry_address from) {
  const ferry_status status = get_word(from);
  EXPECT_THAT(ferry_last_error(), testing::HasSubstr("FERRY_ERR_LOST"));
  return status;
}
ferry_status get_in_another_thread(ferry_address from) {
  ferry_status status = FERRY_OK;
  std::jthread([&] { status = get_word(from); }).join();
  return status;
}
ferry_status get_and_wait(ferry_address from) {
  ferry_request request;
  const ferry_status status = ferry_get(&word, from, 8, &request);
  return status != FERRY_OK ? status : ferry_wait(&request);
}
ferry_status access_word(ferry_address at) {
  void* never = nullptr;
  return ferry_access_begin(at, 8, FERRY_READ, &never);
}
ferry_status fetch_word(ferry_address at) { return ferry_fetch_add(at, FERRY_INT64, 0, &word, nullptr); }
constexpr std::array kReads = {get_word,   get_and_log, get_in_another_thread, get_and_wait, access_word,
                               fetch_word, ferry_lock};

// Rank 2 has the only task, and rank 3 had its input.
class TaskWithLostInput : public testing::Test {
 protected:
  void SetUp() override {
    job.crash_node(3);
    job.on_all([] { EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED); });
  }

  Job job{{4, 1}};
  const ferry_address sum = {job.allocate(8), 0, 0}, input = {job.allocate(8, {.unmirrored = true}), 3, 0};
  const ferry_address mutex = {job.allocate(8), 0, 0};
};

TEST_F(TaskWithLostInput, AddsNothingMoreAndFailsItsPoolHoweverItRead) {
  for (size_t read = 0; read < kReads.size(); ++read) {
    begin(job, sum.segment);
    job.on(2, [read, sum = sum, input = input] {
      EXPECT_TRUE(next());
      EXPECT_STATUS(kReads[read](input), FERRY_ERR_LOST);
      EXPECT_STATUS(add(sum, 1), FERRY_ERR_TASK);
    });
    expect_failure(job, FERRY_ERR_LOST, FERRY_ERR_LOST);
    job.on(0, [sum = sum] { EXPECT_EQ(get(sum), 0u); });
  }
}

TEST_F(TaskWithLostInput, MayMakeUpForItIfItsRankIsUnwatched) {
  for (size_t read = 0; read < kReads.size(); ++read) {
    begin(job, sum.segment);
    job.on(2, [read, sum = sum, input = input] {
      EXPECT_STATUS(get_in_another_thread(input), FERRY_ERR_LOST);  // No thread can know when the pool has begun.
      EXPECT_OK(ferry_tasks_unwatch(pool));
      EXPECT_TRUE(next());
      EXPECT_STATUS(kReads[read](input), FERRY_ERR_LOST);
      EXPECT_OK(add(sum, 1));
    });
    expect_end(job, sum, read + 1);
  }
}

TEST_F(TaskWithLostInput, IsWatchedAgainInTheNextPoolAndCannotChangeThatMidway) {
  begin_unwatched(job, sum.segment, 0);
  expect_end(job, sum, 0);
  begin(job, sum.segment);
  job.on(2, [input = input] {
    EXPECT_TRUE(next());
    EXPECT_STATUS(get_word(input), FERRY_ERR_LOST);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("ferry_tasks_unwatch"));
    EXPECT_STATUS(ferry_tasks_unwatch(pool), FERRY_ERR_STATE);
  });
  expect_failure(job, FERRY_ERR_LOST, FERRY_ERR_LOST);
}

TEST_F(TaskWithLostInput, FailsItsPoolIfItWasReadAheadOfTheLoop) {
  begin(job, sum.segment);
  job.on(2, [input = input] { EXPECT_STATUS(get_word(input), FERRY_ERR_LOST); });
  job.start(2, [] { EXPECT_STATUS(ask(), FERRY_ERR_LOST); });
  job.on(0, [] { EXPECT_TRUE(next()); });
  for (const int rank : {0, 1}) job.start(rank, [] { EXPECT_STATUS(ask(), FERRY_ERR_LOST); });
  job.finish_all();
  expect_failure(job, FERRY_ERR_LOST, FERRY_ERR_LOST);
}

// The first task is neither finished nor followed by another, and the term without its input is refused.
TEST_F(TaskWithLostInput, FailsItsPoolThoughItsRankThenDies) {
  begin(job, sum.segment, 2);
  job.on(2, [sum = sum, input = input, mutex = mutex] {
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_TRUE(next());
    EXPECT_OK(add(sum, 100));
    EXPECT_STATUS(get_word(input), FERRY_ERR_LOST);
    EXPECT_STATUS(add(sum, 1), FERRY_ERR_TASK);
    flush(0);
  });
  job.start(2, [] { ask(); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  job.crash_rank(2);
  // The rank has entered the meeting with its mark, and counts there until its death is known. A takeover shows that.
  job.on(0, [mutex = mutex] { EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_RANKS_FAILED); });
  job.on_all([sum = sum] {
    while (ask() == FERRY_OK && task >= 0)
      for (const int64_t term : {100, 5}) EXPECT_OK(add(sum, term));
    EXPECT_STATUS(end(), FERRY_ERR_LOST);
    EXPECT_EQ(get(sum), 205u);
  });
}

// ---- Calls that are refused for good ----

TEST(ATaskThatPassesOver, AnAccumulateThatIsOutOfBoundsOrOfAnotherThreadFailsItsPool) {
  Job job({2, 1});
  const ferry_address sum = {job.allocate(8), 0, 0};
  for (const ferry_status cause : {FERRY_ERR_BOUNDS, FERRY_ERR_STATE}) {
    begin(job, sum.segment);
    job.on(1, [=] {
      EXPECT_TRUE(next());
      if (cause == FERRY_ERR_BOUNDS) {
        EXPECT_STATUS(add({sum.segment, 0, 8}, 1), cause);
      } else {
        std::jthread([=] { EXPECT_STATUS(add(sum, 1), cause); }).join();
      }
    });
    expect_failure(job, FERRY_ERR_TASK, cause);
  }
}

// ---- No room ----

// Rows that overlap in the caller's memory need a private copy, so this needs the heap every time.
ferry_status get_twice(ferry_address from) {
  const ferry_shape shape{2, {8, 2}, {0, 0}, {0, 0}};
  return ferry_get_strided(&word, from, &shape, nullptr);
}
ferry_status get_without_heap(ferry_address from, bool for_good) {
  word = 0;
  fail_allocations_after(0, for_good);
  const ferry_status status = get_twice(from);
  fail_allocations_after(-1, false);
  return status;
}

// Rank 0 has the only task.
class TaskWithoutRoom : public testing::Test {
 protected:
  void SetUp() override {
    if (!kHeapCanFail) GTEST_SKIP() << "the sanitizers have a malloc of their own";
    owned_job = std::make_unique<Job>(Shape{2, 1, {"LD_PRELOAD=" FAILING_HEAP_LIBRARY, "FERRY_TIMEOUT=1s"}});
    sum = {job().allocate(8), 0, 0}, input = {job().allocate(8), 1, 0};
    job().on(0, [input = input] { put(input, 5); });
  }
  Job& job() { return *owned_job; }

  std::unique_ptr<Job> owned_job;
  ferry_address sum{}, input{};
};

TEST_F(TaskWithoutRoom, SitsOutAShortageThatPasses) {
  begin(job(), sum.segment);
  job().on(0, [sum = sum, input = input] {
    EXPECT_TRUE(next());
    EXPECT_OK(get_without_heap(input, false));
    EXPECT_OK(add(sum, word));
  });
  expect_end(job(), sum, 5);
}

// The second get may be another try, or the task's next step.
TEST_F(TaskWithoutRoom, FailsItsPoolThoughItsNextCallIsTheSame) {
  begin(job(), sum.segment);
  job().on(0, [sum = sum, input = input] {
    EXPECT_TRUE(next());
    expect_timeout(FERRY_ERR_NO_MEMORY, [=] { return get_without_heap(input, true); });
    const int64_t first = word;
    EXPECT_OK(patiently([=] { return get_twice(input); }));
    EXPECT_STATUS(add(sum, first + word), FERRY_ERR_TASK);
  });
  expect_failure(job(), FERRY_ERR_TASK, FERRY_ERR_NO_MEMORY);
}

// Without heap, the rank may be unable to tell the ledger.
TEST_F(TaskWithoutRoom, FailsItsPoolThoughItsRankThenDies) {
  begin(job(), sum.segment, 0);
  job().on(0, [input = input] { EXPECT_STATUS(get_without_heap(input, true), FERRY_ERR_NO_MEMORY); });
  job().crash_rank(0);
  expect_failure(job(), FERRY_ERR_TASK, FERRY_ERR_NO_MEMORY);
}

TEST_F(TaskWithoutRoom, MayTryAgainIfItsRankIsUnwatched) {
  begin_unwatched(job(), sum.segment);
  job().on(0, [sum = sum, input = input] {
    EXPECT_TRUE(next());
    EXPECT_STATUS(get_without_heap(input, false), FERRY_ERR_NO_MEMORY);
    EXPECT_OK(patiently([=] { return get_twice(input); }));
    EXPECT_OK(add(sum, word));
  });
  expect_end(job(), sum, 5);
}

TEST_F(TaskWithoutRoom, MayBeLeftToAnotherRankIfItsOwnIsUnwatched) {
  begin_unwatched(job(), sum.segment);
  job().on(0, [input = input] {
    EXPECT_TRUE(next());
    EXPECT_STATUS(get_without_heap(input, true), FERRY_ERR_NO_MEMORY);
  });
  job().on_all([sum = sum] {
    while (ferry_rank() == 1 && next()) EXPECT_OK(add(sum, 5));
    EXPECT_OK(end());
    EXPECT_EQ(get(sum), 5u);
  });
}

// The first run's two terms count. The second makes them in the other order, and so adds nothing before it is told.
// The third would find all well.
TEST(TaskThatWasSeenToDiffer, FailsItsPoolWhateverItsRankDoesNext) {
  for (const bool is_watched : {true, false})
    for (const bool dies : {true, false}) {
      Job job({5, 1});
      const ferry_segment output = job.allocate(8);
      (is_watched ? begin : begin_unwatched)(job, output, 1);
      const auto run = [=](int first) {
        const ferry_status status = add({output, first, 0}, 1);
        return status == FERRY_OK ? add({output, 7 - first, 0}, 1) : status;
      };
      job.on(1, [=] {
        EXPECT_TRUE(next());
        EXPECT_OK(run(3));
        EXPECT_OK(patiently(ferry_fence));
      });
      job.crash_rank(1);
      for (const int rank : {2, 3, 4})
        job.start(rank, [=] {
          while (ask() == FERRY_OK && task >= 0) EXPECT_OK(run(3));
          EXPECT_STATUS(end(), FERRY_ERR_TASK);
          EXPECT_THAT(ferry_last_error(), testing::HasSubstr("task 0 did not make the same accumulates"));
        });
      job.on(0, [=] {
        EXPECT_TRUE(next());
        EXPECT_STATUS(run(4), FERRY_ERR_TASK);
      });
      if (dies)
        job.crash_rank(0);
      else
        job.on(0, [] {
          EXPECT_OK(ferry_tasks_give_back(pool));
          EXPECT_STATUS(end(), FERRY_ERR_TASK);
        });
      for (const int rank : {2, 3, 4}) job.finish(rank);
    }
}

}  // namespace
}  // namespace ferry::test::tasks
