// Ranks that are started again while a pool is open.
#include <latch>
#include <numeric>
#include <thread>

#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

ferry_segment sums;

// Each task adds to every rank, and the terms of no two tasks cancel.
int64_t term_of(int64_t some) { return (some + 1) * (some + 1); }
void run(int64_t some, int targets = kMostRanks) {
  ++board->claims[some];
  for (int rank = 0; rank < std::min(targets, ferry_size()); ++rank) EXPECT_OK(add({sums, rank, 0}, term_of(some)));
}
void take(int64_t expected) { ASSERT_TRUE(next() && task == expected) << task; }
void work() {
  while (next()) run(task);
}

ferry_tasks_report progress() {
  ferry_tasks_report report{.size = sizeof report};
  EXPECT_OK(ferry_tasks_progress(pool, &report));
  return report;
}

class OpenPool : public Job {
 public:
  OpenPool(int nodes, int ranks_per_node, int64_t count, std::vector<std::string> settings = {})
      : Job({nodes, ranks_per_node, std::move(settings), true}), count_(count) {
    on_all([count] { EXPECT_OK(enter(count)); });
  }

  static void pass_entry_point() {
    const ferry_saved* saved = nullptr;
    EXPECT_OK(ferry_declare_inputs(nullptr, 0));
    EXPECT_OK(ferry_catch_up(nullptr, &saved));
    EXPECT_OK(saved ? ferry_saved_restore(saved, 0, &sums) : ferry_alloc(8, nullptr, &sums));
    ferry_saved_close(saved);
    EXPECT_OK(ferry_admit(&sums, 1, nullptr, 0));
  }
  static ferry_status enter(int64_t count) { return pass_entry_point(), ferry_tasks_begin(count, &sums, 1, &pool); }
  void let_in(int rank) {
    await_newcomer(rank);
    on(rank, [count = count_] { EXPECT_OK(enter(count)); });
  }
  void replace(int rank) { crash_rank(rank), let_in(rank); }

  // Once all have been given -1.
  void expect_right_sums() {
    on_all([] {
      int64_t sum = 0;
      for (int64_t each = progress().claimed; each-- > 0;) sum += term_of(each);
      EXPECT_PRED1(is_done, end());
      EXPECT_EQ(failed_ranks(), 0);
      EXPECT_EQ(get({sums, ferry_rank(), 0}), sum);
    });
  }
  void finish_with(int repeats) {
    on_all([] { work(); });
    expect_right_sums();
    EXPECT_EQ(std::accumulate(board->claims, board->claims + count_, 0), count_ + repeats);
  }

 private:
  const int64_t count_;
};

class Newcomer : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, Newcomer, testing::Values(1, 3), testing::PrintToStringParamName());

TEST_P(Newcomer, FinishesTheTaskOfItsPredecessorsFirst) {
  OpenPool job(GetParam(), 3 / GetParam(), 10);
  for (const int targets : {1, 2}) {
    job.on(1, [=] { take(0), run(task, targets); });
    job.replace(1);
  }
  job.finish_with(2);
}

TEST_P(Newcomer, EndsAPoolWhoseFirstRanksHaveAllGone) {
  OpenPool job(GetParam(), 3 / GetParam(), 10);
  for (int rank = 0; rank < 3; ++rank) {
    job.on(rank, [] { next(), run(task, 2), ferry_fence(); });
    job.await_mirrors();
    GetParam() == 1 ? job.crash_rank(rank) : job.crash_node(rank);
    job.let_in(rank);
  }
  job.finish_with(3);
}

TEST_P(Newcomer, DoesNotKeepATaskAliveThatKillsEachOfThem) {
  OpenPool job(GetParam(), 3 / GetParam(), 10);
  for (int death = 0; death < 3; ++death) {
    job.on(1, [] { take(0); });
    job.replace(1);
  }
  job.on_all([] {
    while (ask() == FERRY_OK && task > 0) run(task);
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("task 0 was begun 3 times"));
  });
}

// Rank 2 dies while its agent misses the outcome of that round of the job. A newcomer then joins the pool.
// Returns the status of the pool's beginning, if that has such a round.
std::optional<ferry_status> die_after(uint64_t round) {
  Job job({3, 1, {"LD_PRELOAD=" MISSED_OUTCOMES_LIBRARY, "ASAN_OPTIONS=verify_asan_link_order=0"}, true});
  job.on_all([] { OpenPool::pass_entry_point(); });
  board->missed_round = round;
  board->deaf_agents[0] = job.agent(2);
  job.start_all([] { return ferry_tasks_begin(3, &sums, 1, &pool); });
  await("the round", [&] { return board->outcomes_missed > 0 || job.has_finished(2); });
  const bool has_round = board->outcomes_missed > 0;
  if (has_round) job.crash_rank(2);
  board->missed_round = 0;
  const auto status = ferry_status(job.finish(0));
  EXPECT_EQ(job.finish(1), status);
  has_round ? job.await_newcomer(2) : void(job.finish(2));
  if (has_round) job.on(2, [] { EXPECT_OK(OpenPool::enter(3)); });
  const ferry_status due = has_round && status == FERRY_OK ? FERRY_ERR_RANKS_FAILED : FERRY_OK;
  job.on_all([=] {
    work();
    EXPECT_STATUS(end(), due) << "after round " << round;
    EXPECT_EQ(get({sums, ferry_rank(), 0}), term_of(0) + term_of(1) + term_of(2));
  });
  return has_round ? std::optional(status) : std::nullopt;
}

TEST(Newcomers, ADeathInAnyRoundThatBeginsTheirPoolIsReportedOnce) {
  int reported_at_once = 0;
  std::optional<ferry_status> status;
  for (uint64_t round = 1; status != FERRY_OK && round < 30; ++round)
    reported_at_once += (status = die_after(round)) == FERRY_ERR_RANKS_FAILED;
  EXPECT_GE(reported_at_once, 6);
}

// Rank 0 waits in the meeting, and rank 2 keeps that from ending.
TEST(Newcomers, JoinWhileOthersWaitInAMeeting) {
  OpenPool job(3, 1, 2);
  for (const int rank : {1, 2}) job.on(rank, [=] { next(), run(task, rank == 1 ? 1 : 3); });
  job.start(0, [] { work(); });
  job.replace(1);
  job.on(1, [] { take(0), run(task); });
  for (const int rank : {1, 2}) job.start(rank, [] { EXPECT_FALSE(next()); });
  job.finish_all();
  job.finish_with(1);
}

TEST(Newcomers, LeaveATaskThatIsBeingRunAgainUntilAMeetingGivesItToThem) {
  OpenPool job(2, 1, 1);
  job.on(1, [] { next(), run(task, 1); });
  job.start(0, [] { take(0), run(task, 0); });
  job.start(1, [] { end(); });
  job.finish(0);
  job.replace(1);
  job.start(1, [] { take(0), run(task); });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_FALSE(job.has_finished(1));
  job.start(0, [] { EXPECT_PRED1(is_done, end()); });
  job.finish(1);
  job.on(1, [] {
    EXPECT_FALSE(next());
    EXPECT_EQ(progress().repeated, 2);
    EXPECT_PRED1(is_done, end());
  });
  job.finish(0);
  job.on_all([] { EXPECT_EQ(get({sums, ferry_rank(), 0}), 1); });
}

// Each process has more than half of the pool's 64 cells in hand when it dies.
TEST(Newcomers, UseTheCellsOfTheirPredecessorsThreads) {
  constexpr int kThreads = 40;
  OpenPool job(2, 8, 200, {"FERRY_MEMORY=1MiB"});
  for (int death = 0; death < 3; ++death) {
    job.on(1, [=] {
      static std::latch have_tasks(kThreads), have_others(kThreads);
      for (int thread = 0; thread < kThreads; ++thread)
        std::thread([] {
          int64_t mine = -1;
          if (ferry_tasks_next(pool, &mine) == FERRY_OK) run(mine);
          have_tasks.arrive_and_wait();
          EXPECT_OK(ferry_tasks_next(pool, &mine));
          if (mine >= 0) run(mine, 9);
          have_others.count_down();
          pause();
        }).detach();
      have_others.wait();
    });
    job.replace(1);
  }
  job.finish_with(3 * kThreads);
}

// Each process has a call fail and then writes, which puts a mark on record. The second takes its own back.
TEST(Newcomers, KeepTheMarkOfTheirPredecessor) {
  Job job({2, 1, {}, true});
  const auto fail_and_write = [] {
    static ferry_segment both[2];
    const ferry_saved* saved = nullptr;
    EXPECT_OK(ferry_declare_inputs(nullptr, 0));
    EXPECT_OK(ferry_catch_up(nullptr, &saved));
    for (const int i : {0, 1})
      EXPECT_OK(saved ? ferry_saved_restore(saved, i, &both[i]) : ferry_alloc(8, nullptr, &both[i]));
    ferry_saved_close(saved);
    EXPECT_OK(ferry_admit(both, 2, nullptr, 0));
    EXPECT_OK(ferry_tasks_begin(0, both, 1, &pool));
    EXPECT_STATUS(ferry_get(&task, {both[1], 0, 8}, 8, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_OK(ferry_put({both[1], 0, 0}, &task, 8, nullptr));
  };
  job.on_all(fail_and_write);
  job.crash_rank(1);
  job.await_newcomer(1);
  job.on(1, fail_and_write);
  job.on(1, [] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
  expect_failure(job, FERRY_ERR_TASK, FERRY_ERR_BOUNDS);
}

TEST(Newcomers, WithAnotherPoolAreTurnedAwayAndHarmNothing) {
  OpenPool job(3, 1, 10);
  job.on(1, [] { next(), run(task, 2); });
  job.crash_rank(1);
  job.await_newcomer(1);
  job.on(1, [] {
    EXPECT_STATUS(OpenPool::enter(11), FERRY_ERR_ARGUMENT);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("another count"));
  });
  job.dismiss(1);
  job.on_all([] {
    work();
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(get({sums, 1, 0}), 385);
  });
}

// Wherever they happen to be. The second death of each rank comes while it joins, or takes up its predecessor's task.
TEST_P(Newcomer, AndItsPredecessorDieUnderLoad) {
  constexpr int64_t kCount = 1 << 24;
  OpenPool job(GetParam(), 6 / GetParam(), kCount);
  const auto go_on = [] {
    EXPECT_OK(ferry_tasks_run_ahead(pool, ferry_rank() % 2 * 8));
    while (next()) {
      run(task);
      ++board->rounds[ferry_rank()];
      if (board->stop) ferry_tasks_stop(pool);
    }
  };
  job.start_all(go_on);
  for (int rank = 0; rank < 6; ++rank) {
    job.await_rounds(2);
    for (int death = 0; death < 2; ++death) {
      job.crash_rank(rank);
      job.await_newcomer(rank);
      job.start(rank, [=] { OpenPool::enter(kCount), go_on(); });
      std::this_thread::sleep_for(std::chrono::microseconds(100 << rank));
    }
  }
  board->stop = true;
  job.finish_all();
  job.expect_right_sums();
}

}  // namespace
}  // namespace ferry::test::tasks
