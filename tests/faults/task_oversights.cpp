// A task that passes over a call which found no room, or no input, never leaves a wrong sum that its pool vouches for.
#include <dlfcn.h>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

ferry_tasks pool;
int64_t task, word;

void begin(Job& job, ferry_segment output, int64_t count = 1) {
  job.on_all([=] { ASSERT_TRUE(is_done(patiently([=] { return ferry_tasks_begin(count, &output, 1, &pool); }))); });
}
ferry_status ask() {
  return patiently([] { return ferry_tasks_next(pool, &task); });
}
bool next() {
  EXPECT_OK(ask());
  return task >= 0;
}
ferry_status add(ferry_address to, int64_t term) {
  return ferry_accumulate(to, &term, sizeof term, FERRY_INT64, nullptr, nullptr);
}
void expect_end(Job& job, ferry_status status, ferry_address sum, uint64_t total) {
  job.on_all([=] {
    EXPECT_FALSE(next());
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), status);
    EXPECT_EQ(get(sum), total);
  });
}

// ---- Lost input ----

ferry_status get_word(ferry_address from) { return ferry_get(&word, from, 8, nullptr); }
ferry_status access_word(ferry_address at) {
  void* never;
  return ferry_access_begin(at, 8, FERRY_READ, &never);
}

// Rank 2 has the only task, and rank 3 had its input.
class TaskWithLostInput : public testing::Test {
 protected:
  void SetUp() override {
    job.crash_node(3);
    job.on_all([] { EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED); });
  }
  void begin_task() {
    begin(job, sum.segment);
    job.on(2, [] { EXPECT_TRUE(next()); });
  }

  Job job{{4, 1}};
  const ferry_address sum = {job.allocate(8), 0, 0}, input = {job.allocate(8, {.unmirrored = true}), 3, 0};
};

TEST_F(TaskWithLostInput, FailsItsPoolUnlessItAsksAboutTheError) {
  uint64_t total = 0;
  for (const bool gets : {true, false})
    for (const bool asks : {false, true}) {
      begin_task();
      job.on(2, [=, sum = sum, input = input] {
        EXPECT_EQ(gets ? get_word(input) : access_word(input), FERRY_ERR_LOST);
        if (asks) ferry_last_error();
        EXPECT_OK(add(sum, 1));
        ferry_last_error();  // Too late.
      });
      expect_end(job, asks ? FERRY_OK : FERRY_ERR_LOST, sum, ++total);
    }
}

TEST_F(TaskWithLostInput, FailsItsPoolThoughItsRankThenDies) {
  begin(job, sum.segment, 2);
  job.on(2, [sum = sum, input = input] {
    EXPECT_TRUE(next());
    EXPECT_EQ(get_word(input), FERRY_ERR_LOST);
    EXPECT_OK(add(sum, 1));
    EXPECT_TRUE(next());
  });
  job.crash_rank(2);
  job.on_all([] {
    while (next()) EXPECT_EQ(task, 1);
  });
  expect_end(job, FERRY_ERR_LOST, sum, 1);
}

TEST_F(TaskWithLostInput, FailsItsPoolThoughItsRankDiesInItAndTheNextRunHasTheInput) {
  begin_task();
  job.on(2, [sum = sum, input = input] {
    EXPECT_EQ(get_word(input), FERRY_ERR_LOST);
    EXPECT_OK(add(sum, 1));
    flush(0);
  });
  job.crash_rank(2);
  job.on_all([sum = sum] {
    while (next()) EXPECT_OK(add(sum, 5));
  });
  expect_end(job, FERRY_ERR_LOST, sum, 1);
}

TEST_F(TaskWithLostInput, FailsItsPoolIfThatIsItsMutex) {
  begin_task();
  job.on(2, [sum = sum, input = input] {
    EXPECT_EQ(ferry_lock(input), FERRY_ERR_LOST);
    EXPECT_OK(add(sum, 1));
  });
  expect_end(job, FERRY_ERR_LOST, sum, 1);
}

// ---- No room ----

ferry_status without_heap(auto call) {
  static const auto fail_after = reinterpret_cast<long (*)(long, bool)>(dlsym(RTLD_DEFAULT, "fail_allocations_after"));
  fail_after(0, true);
  const ferry_status status = call();
  fail_after(-1, false);
  return status;
}

// Rows that overlap in the caller's memory need a private copy, so this needs the heap every time.
ferry_status get_twice(ferry_address from) {
  const ferry_shape shape{2, {8, 2}, {0, 0}, {0, 0}};
  return ferry_get_strided(&word, from, &shape, nullptr);
}
void fail_to_get(ferry_address from) {
  word = 0;
  EXPECT_EQ(without_heap([=] { return get_twice(from); }), FERRY_ERR_NO_MEMORY);
}

// Rank 0 has the only task.
class TaskWithoutRoom : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have a malloc of their own";
#endif
    job.emplace(Shape{2, 1, {"LD_PRELOAD=" FAILING_HEAP_LIBRARY}});
    sum = {job->allocate(8), 0, 0}, input = {job->allocate(8), 1, 0};
    job->on(0, [input = input] { put(input, 5); });
    begin(*job, sum.segment);
    job->on(0, [] { EXPECT_TRUE(next()); });
  }

  std::optional<Job> job;
  ferry_address sum{}, input{};
};

TEST_F(TaskWithoutRoom, IsRunAgainIfItPassesOverAGet) {
  job->on(0, [sum = sum, input = input] {
    for (int run = 0; run < 2; ++run) {
      fail_to_get(input);
      EXPECT_OK(add(sum, word));
      ASSERT_TRUE(next());
    }
    EXPECT_OK(get_twice(input));
    EXPECT_OK(add(sum, word));
  });
  expect_end(*job, FERRY_OK, sum, 5);
}

TEST_F(TaskWithoutRoom, IsRunOnlyOnceMoreIfItTriesAgain) {
  job->on(0, [sum = sum, input = input] {
    for (int run = 0; run < 2; ++run) {
      ASSERT_TRUE(run == 0 || next());
      fail_to_get(input);
      EXPECT_OK(get_twice(input));
      EXPECT_OK(add(sum, word));
    }
  });
  expect_end(*job, FERRY_OK, sum, 5);
}

TEST_F(TaskWithoutRoom, GoesOnIfItAsksAboutTheError) {
  job->on(0, [sum = sum, input = input] {
    fail_to_get(input);
    ferry_last_error();
    EXPECT_OK(add(sum, 5));
  });
  expect_end(*job, FERRY_OK, sum, 5);
}

TEST_F(TaskWithoutRoom, IsLeftToAnotherRankAfterThreeRuns) {
  job->on(0, [sum = sum, input = input] {
    for (int run = 0; run < 3; ++run) {
      ASSERT_TRUE(run == 0 || next());
      fail_to_get(input);
      EXPECT_OK(add(sum, word));
    }
    EXPECT_STATUS(ask(), FERRY_ERR_NO_MEMORY);
  });
  job->on_all([sum = sum] {
    while (ferry_rank() == 1 && next()) EXPECT_OK(add(sum, 5));
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), 5u);
  });
}

}  // namespace
}  // namespace ferry::test
