// Pools of tasks in a job where nobody fails. A task that is given back is run again just as a failed rank's is.
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

using testing::HasSubstr;

constexpr size_t kBlock = 64 * 1024, kPart = 16 * kBlock, kWords = kPart / 8;
constexpr int kCalls = 6;  // In a task.

// Task t adds a number of its own to some words of some ranks, in calls of every shape. The first block of the last
// rank is hot.
class Terms {
 public:
  Terms(int64_t task, int call)
      : random_(task * kCalls + call + 1), value_(random_() % 1'000'000 + 1), rank_(random_() % ferry_size()) {
    const size_t start = random_() % (kWords / 4);
    if (call == 0) rows_ = {{start, 1 + random_() % 16}};
    if (call == 1) rows_ = {{start, kWords / 2}};
    if (call == 2) rows_ = {{0, kBlock / 8}};
    if (call == 3) rows_ = {{random_() % 64, 2 * kBlock / 8}};
    if (call == 2 || call == 3) rank_ = ferry_size() - 1;
    is_strided_ = call == 4;
    for (size_t row = 0; call == 4 && row < 80; ++row) rows_.push_back({start + row * 1000, 700});
    for (size_t row = 0; call == 5 && row < 20; ++row) rows_.push_back({random_() % 8000, 1 + random_() % 100});
  }

  template <class Element>
  ferry_status add(ferry_segment output) const {
    constexpr ferry_type kType = std::is_integral_v<Element> ? FERRY_INT64 : FERRY_DOUBLE;
    const auto [start, length] = rows_[0];
    std::vector<Element> values(std::max<size_t>(length, 100), value_);
    const ferry_address first = {output, rank_, 8 * start};
    if (rows_.size() == 1) return ferry_accumulate(first, values.data(), 8 * length, kType, nullptr, nullptr);
    const ferry_shape shape{2, {8 * length, rows_.size()}, {0, 0}, {0, 8000}};
    if (is_strided_) return ferry_accumulate_strided(first, values.data(), &shape, kType, nullptr, nullptr);
    std::vector<ferry_piece> pieces;
    for (const auto& [at, words] : rows_) pieces.push_back({values.data(), 8 * at, 8 * words});
    return ferry_accumulate_vector({output, rank_, 0}, pieces.data(), pieces.size(), kType, nullptr, nullptr);
  }

  void add_to_model(std::vector<int64_t>& mine) const {
    if (rank_ != ferry_rank()) return;
    for (const auto& [start, length] : rows_)
      for (size_t word = start; word < start + length; ++word) mine[word] += value_;
  }

 private:
  Random random_;
  int64_t value_;
  int rank_;
  std::vector<std::pair<size_t, size_t>> rows_;  // The start and length of each, in words.
  bool is_strided_;
};

template <class Element = int64_t>
void run_task(ferry_segment output, int64_t task, int calls = kCalls) {
  for (int call = 0; call < calls; ++call) EXPECT_OK(Terms(task, call).add<Element>(output));
}

template <class Element = int64_t>
void expect_sums(ferry_segment output, int64_t tasks) {
  std::vector<int64_t> model(kWords);
  for (int64_t task = 0; task < tasks; ++task)
    for (int call = 0; call < kCalls; ++call) Terms(task, call).add_to_model(model);
  std::vector<Element> sums(kWords);
  EXPECT_OK(ferry_get(sums.data(), {output, ferry_rank(), 0}, kPart, nullptr));
  EXPECT_TRUE(std::ranges::equal(sums, model));
}

class InPool : public InJob {
 protected:
  void begin(int64_t count, std::vector<ferry_segment> outputs) {
    EXPECT_OK(ferry_tasks_begin(count, outputs.data(), outputs.size(), &pool));
  }
  int64_t next() const {
    int64_t task;
    EXPECT_OK(ferry_tasks_next(pool, &task));
    return task;
  }
  ferry_tasks_report progress() const {
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    return report;
  }
  // Counts the runs of a task, in the whole job.
  int64_t earlier_runs(int64_t task) const {
    int64_t old;
    EXPECT_OK(ferry_fetch_add({runs, 0, size_t(8 * task)}, FERRY_INT64, 1, &old, nullptr));
    return old;
  }
  void expect_failure(ferry_status status, const char* words) const {
    EXPECT_STATUS(status, FERRY_ERR_TASK);
    EXPECT_THAT(ferry_last_error(), HasSubstr(words));
  }

  ferry_tasks pool{};
  const ferry_segment output = allocate(kPart), runs = allocate(8 * 4096);
};

TEST_F(InPool, EachTaskIsHandedOutOnce) {
  for (const int64_t count : {0, 1, 500}) {
    begin(count, {});
    int64_t mine = 0;
    for (int64_t task; (task = next()) >= 0; ++mine) {
      if (count == 500) {
        EXPECT_EQ(earlier_runs(task), 0);
      }
    }
    EXPECT_EQ(next(), -1);
    EXPECT_EQ(progress().claimed, count);
    EXPECT_OK(ferry_tasks_end(pool));
    EXPECT_OK(ferry_allreduce(&mine, 1, FERRY_INT64, FERRY_SUM));
    EXPECT_EQ(mine, count);
  }
}

TEST_F(InPool, ATaskThatIsRunAgainCountsOnceInEveryKindOfSums) {
  const ferry_segment serial = allocate(kPart), exact = allocate(kPart, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const ferry_segment relaxed = allocate(kPart, {.sums = FERRY_SUMS_RELAXED});
  begin(40, {output, serial, exact, relaxed});
  for (int64_t task; (task = next()) >= 0;) {
    const int64_t earlier = earlier_runs(task);
    const int calls = earlier < task % 3 ? (task + earlier) % (kCalls + 1) : kCalls;
    run_task(output, task, calls);
    if (calls == kCalls) {
      for (const ferry_segment doubles : {serial, exact, relaxed}) run_task<double>(doubles, task);
    }
    if (earlier < task % 3) {
      EXPECT_OK(ferry_tasks_give_back(pool));
    }
  }
  EXPECT_EQ(progress().repeated, 39);
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums(output, 40);
  for (const ferry_segment doubles : {serial, exact, relaxed}) expect_sums<double>(doubles, 40);
}

TEST_F(InPool, ThreadsEachGetTasksOfTheirOwn) {
  begin(120, {output});
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < 4; ++i)
      threads.emplace_back([&] {
        for (int64_t task; (task = next()) >= 0;) {
          const bool quits = task % 5 == 0 && earlier_runs(task) == 0;
          run_task(output, task, quits ? 3 : kCalls);
          if (quits) {
            EXPECT_OK(ferry_tasks_give_back(pool));
          }
        }
      });
  }
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums(output, 120);
}

// The first task is left in its cell while far more receipts are written than a shard keeps, and has many itself.
TEST_F(InPool, ReceiptsOfAnUnfinishedTaskOutlastThoseOfLaterOnes) {
  const int64_t count = 100 * ranks, one = 1;
  begin(count, {output});
  for (int64_t task; (task = next()) >= 0;) {
    const bool quits = task == 0 && earlier_runs(task) == 0;
    for (int i = 0; i < (task > 0 ? 200 : quits ? 12'000 : 15'000); ++i)
      EXPECT_OK(ferry_accumulate({output, task == 0 ? 0 : i % ranks, task == 0 ? 0u : 8u}, &one, 8, FERRY_INT64,
                                 nullptr, nullptr));
    if (quits) {
      EXPECT_OK(ferry_tasks_give_back(pool));
    }
  }
  EXPECT_OK(ferry_tasks_end(pool));
  EXPECT_EQ(get<int64_t>({output, 0, 0}), 15'000);
}

TEST_F(InPool, ALongTaskCountsOnceWhereverItIsCutShort) {
  constexpr int64_t kTasks = 4, kSteps = 700, kOne = 1;
  const auto word_of = [](int step) { return step % 3 == 0 ? 0 : step % 16 * kBlock / 8; };
  begin(kTasks, {output});
  for (int64_t task; (task = next()) >= 0;) {
    const int64_t earlier = earlier_runs(task);
    const int steps = earlier < 2 ? 100 + 130 * task + 90 * earlier * (task % 2 ? 1 : -1) : kSteps;
    for (int step = 0; step < steps; ++step)
      EXPECT_OK(ferry_accumulate({output, step % ranks, 8 * word_of(step)}, &kOne, 8, FERRY_INT64, nullptr, nullptr));
    if (steps < kSteps) {
      EXPECT_OK(ferry_tasks_give_back(pool));
    }
  }
  EXPECT_OK(ferry_tasks_end(pool));
  std::vector<int64_t> model(kWords), sums(kWords);
  for (int step = me; step < kSteps; step += ranks) model[word_of(step)] += kTasks;
  EXPECT_OK(ferry_get(sums.data(), {output, me, 0}, kPart, nullptr));
  EXPECT_TRUE(sums == model);
}

// The call has more parts than a tally has bits, so the last ones must go home though their block is hot.
TEST_F(InPool, ALargeCallIntoAHotBlockCountsOnce) {
  std::vector<int64_t> ones(kBlock / 8, 1);
  const std::vector<ferry_piece> pieces(1200, {ones.data(), 0, kBlock});
  begin(1, {output});
  for (int64_t task; (task = next()) >= 0;) {
    const ferry_address hot{output, ranks - 1, 0};
    EXPECT_OK(ferry_accumulate_vector(hot, pieces.data(), pieces.size(), FERRY_INT64, nullptr, nullptr));
    if (earlier_runs(task) == 0) {
      EXPECT_OK(ferry_tasks_give_back(pool));
    }
  }
  EXPECT_OK(ferry_tasks_end(pool));
  EXPECT_EQ(get<int64_t>({output, ranks - 1, 0}), 1200);
}

TEST_F(InPool, TheOthersFinishTheTaskOfARankThatLeavesEarly) {
  if (ranks == 1) GTEST_SKIP();
  begin(30, {output});
  for (int64_t task; (task = next()) >= 0;) {
    run_task(output, task, me == 0 ? 3 : kCalls);
    if (me == 0) break;
  }
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums(output, 30);
}

TEST_F(InPool, IfEveryRankLeavesEarlyTheEndSaysSo) {
  begin(1000, {output});
  expect_failure(ferry_tasks_end(pool), "task 0 was never begun");
  begin(1000, {output});
  next();
  expect_failure(ferry_tasks_end(pool), "was left unfinished");
}

TEST_F(InPool, AStoppedPoolHasCountedItsFirstTasks) {
  begin(int64_t{1} << 55, {output});
  for (int64_t task; (task = next()) >= 0;) {
    run_task(output, task);
    if (task >= 20) {
      EXPECT_OK(ferry_tasks_stop(pool));
    }
  }
  const int64_t claimed = progress().claimed;
  EXPECT_EQ(claimed, 20 + ranks);
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums(output, claimed);
}

TEST_F(InPool, ATaskThatWritesElsewhereOrLessIsAnError) {
  for (const bool elsewhere : {true, false}) {
    begin(1, {output});
    int64_t task;
    ferry_status status;
    while ((status = ferry_tasks_next(pool, &task)) == FERRY_OK && task >= 0) {
      if (earlier_runs(elsewhere) == 0) {
        run_task(output, 7, 1);
        EXPECT_OK(ferry_tasks_give_back(pool));
      } else if (elsewhere) {
        expect_failure(Terms(8, 0).add<int64_t>(output), "task 0 adds to other places");
      }
    }
    expect_failure(status, "task 0 did not make the same accumulates");
    expect_failure(ferry_tasks_end(pool), "task 0 did not make the same accumulates");
  }
}

TEST_F(InPool, AnUnmirroredOutputServesUntilATaskIsLeftUnfinished) {
  const ferry_segment single = allocate(kPart, {.unmirrored = 1});
  begin(20, {single});
  for (int64_t task; (task = next()) >= 0;) run_task(single, task);
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums(single, 20);

  begin(1, {single});
  int64_t task;
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) EXPECT_OK(ferry_tasks_give_back(pool));
  expect_failure(ferry_tasks_end(pool), "unmirrored");
}

TEST_F(InPool, AnEndThatIsRefusedMayBeCalledAgain) {
  if (ranks == 1) GTEST_SKIP() << "this job has one rank";
  for (const bool has_output : {false, true}) {
    begin(20, std::vector(has_output, output));
    for (int64_t task; (task = next()) >= 0;)
      if (has_output) run_task(output, task);
    EXPECT_STATUS(me == 0 ? ferry_tasks_end(pool) : ferry_barrier(), FERRY_ERR_ARGUMENT);
    ASSERT_OK(ferry_tasks_end(pool));
  }
  expect_sums(output, 20);

  begin(0, {output});  // Here the end is refused earlier, while the ranks still look for unfinished tasks.
  EXPECT_STATUS(me == 0 ? ferry_tasks_end(pool) : ferry_barrier(), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_tasks_end(pool));
}

TEST_F(InPool, RefusesWhatItCannotPromise) {
  EXPECT_STATUS(ferry_tasks_begin(-1, &output, 1, &pool), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_tasks_begin(1, nullptr, 1, &pool), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_tasks_begin(1, &output, 1, me == 0 ? nullptr : &pool), FERRY_ERR_ARGUMENT);
  if (ranks > 1) {
    EXPECT_STATUS(ferry_tasks_begin(me, &output, 1, &pool), FERRY_ERR_ARGUMENT);
    ferry_segment own;
    EXPECT_OK(ferry_alloc_group(&me, 1, 8, nullptr, &own));
    EXPECT_STATUS(ferry_tasks_begin(1, &own, 1, &pool), FERRY_ERR_ARGUMENT);
    EXPECT_THAT(ferry_last_error(), HasSubstr("group"));
    EXPECT_OK(ferry_free(own));
  }
  EXPECT_OK(ferry_seal(runs));
  const ferry_segment both[] = {output, runs};
  EXPECT_STATUS(ferry_tasks_begin(1, both, 2, &pool), FERRY_ERR_STATE);
  EXPECT_EQ(get<int64_t>({output, 0, 0}), 0);  // No phase was begun.

  begin(0, {output});
  EXPECT_OK(ferry_tasks_unwatch(pool));
  ferry_tasks second;
  EXPECT_STATUS(ferry_tasks_begin(1, nullptr, 0, &second), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_free(output), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_accumulate_end(output), FERRY_ERR_STATE);
  EXPECT_STATUS(Terms(0, 0).add<int64_t>(output), FERRY_ERR_STATE);
  EXPECT_OK(ferry_tasks_end(pool));
  int64_t task;
  EXPECT_STATUS(ferry_tasks_next(pool, &task), FERRY_ERR_ARGUMENT);
}

}  // namespace
}  // namespace ferry::test
