// Which unfinished runs count against their task.
#include <signal.h>

#include <thread>

#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

Shape machines(int count) {
  return {.nodes = count, .ranks_per_node = 1, .settings = {"FERRY_KEEPERS=one", "FERRY_EXPEL=1h"}, .apart = true};
}

// A pool of one task, which ranks 1, 2 and so on are given in turn. Rank 0 takes no part, and reports the end.
class OneTask {
 public:
  explicit OneTask(Job& job) : job_(job), sum_{job.allocate(8), 0, 0} {
    begin(job, sum_.segment);
    job.on(1, [] { EXPECT_TRUE(next()); });
  }

  // Calls end_run(rank) so often, each time while that rank is between the task's two terms. Every shard has just given
  // it a tally, and so has two copies.
  ferry_status interrupt(int times, const std::function<void(int)>& end_run) {
    job_.start_all([sum = sum_, times] {
      for (bool has_task = ferry_rank() == 1; ferry_rank() != 0; has_task = false) {
        if (!has_task && (ask() != FERRY_OK || task < 0)) break;
        add(sum, 1);
        if (ferry_rank() <= times) board->stopped_rank = ferry_rank() + 1, pause();
        add(sum, 10);
      }
      return end();
    });
    for (int rank = 1; rank <= times; ++rank) {
      await("the next run", [&] { return board->stopped_rank == rank + 1 || job_.has_finished(0); });
      if (job_.has_finished(0)) break;
      end_run(rank);
    }
    ferry_status status = FERRY_OK;
    for (const int rank : job_.survivors()) status = ferry_status(job_.finish(rank));
    return status;
  }
  int64_t sum() {
    return job_.on(0, [sum = sum_] { return get(sum); });
  }

 private:
  Job& job_;
  const ferry_address sum_;
};

std::vector<pid_t> launchers_of(Job& job) {
  std::vector<pid_t> launchers;
  for (const int rank : job.survivors()) launchers.push_back(pid_t(job.on(rank, [] { return getppid(); })));
  return launchers;
}

TEST(Blame, FourNodesOfSixMayBeLostUnderOneTask) {
  Job job({6, 1, {}});
  OneTask one(job);
  EXPECT_STATUS(one.interrupt(4, [&](int rank) { job.crash_node(rank); }), FERRY_ERR_RANKS_FAILED);
  EXPECT_EQ(one.sum(), 11);
}

TEST(Blame, ATaskThatWasOnFourLostNodesIsKeptFromTheLast) {
  Job job({5, 1, {}});
  OneTask one(job);
  EXPECT_STATUS(one.interrupt(4, [&](int rank) { job.crash_node(rank); }), FERRY_ERR_TASK);
  job.on(0, [] { EXPECT_THAT(ferry_last_error(), testing::HasSubstr("what kills")); });
}

// Each letter is a death of the next runner: of its node, or of its rank alone.
TEST(Blame, ATaskThatWasAtTwoDeathsIsKeptFromTheLastRankOnly) {
  for (const std::string deaths : {"nn", "nr", "rn", "rr"})
    for (const int nodes : {3, 4}) {
      SCOPED_TRACE(deaths + " of " + std::to_string(nodes));
      Job job({nodes, 1, {}});
      OneTask one(job);
      const auto kill = [&](int rank) { deaths[rank - 1] == 'n' ? job.crash_node(rank) : job.crash_rank(rank); };
      EXPECT_STATUS(one.interrupt(2, kill), nodes == 3 ? FERRY_ERR_TASK : FERRY_ERR_RANKS_FAILED);
      if (nodes == 3) job.on(0, [] { EXPECT_THAT(ferry_last_error(), testing::HasSubstr("at two deaths")); });
      EXPECT_EQ(one.sum() == 11, nodes == 4);
    }
}

// The last ask only once they can take the mutexes of the dead, and so know of both deaths. Many new tasks are left.
TEST(Blame, TheLastRankOrNodeTakesNoNewTaskAfterTwoDeaths) {
  for (const int ranks_per_node : {1, 2}) {
    Job job({3, ranks_per_node, {}});
    const ferry_segment mutexes = job.allocate(24);
    begin_unwatched(job, job.allocate(8), 100);
    for (const size_t node : {1, 2}) {
      const ferry_address mutex = {mutexes, 0, 8 * node};
      job.on(node * ranks_per_node, [=] {
        EXPECT_TRUE(next());
        EXPECT_TRUE(is_done(patiently([=] { return ferry_lock(mutex); })));
      });
      ranks_per_node == 1 ? job.crash_rank(node) : job.crash_node(node);
      job.on(0, [=] { EXPECT_TRUE(is_done(patiently([=] { return ferry_lock(mutex); }))); });
      job.await_mirrors();
    }
    job.on_all([] {
      EXPECT_STATUS(ask(), FERRY_ERR_TASK);
      EXPECT_STATUS(end(), FERRY_ERR_TASK);
      EXPECT_THAT(ferry_last_error(), testing::HasSubstr("at two deaths"));
    });
  }
}

// Each of the two that are left could take one, and both would die.
TEST(Blame, OneRankIsKeptBackFromTasksThatWereAtDeaths) {
  Job job({4, 1, {}});
  begin(job, job.allocate(8), 2);
  for (const int rank : {0, 1}) {
    job.on(rank, [] { EXPECT_TRUE(next()); });
    job.crash_rank(rank);
  }
  job.start(3, [] {
    EXPECT_STATUS(ask(), FERRY_ERR_TASK);
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
  });
  job.on(2, [] { EXPECT_TRUE(next()); });
  job.crash_rank(2);
  job.finish(3);
}

TEST(Blame, TheLastNodeMayLoseAThirdRankIfItHasAFourth) {
  Job job({1, 4, {}});
  OneTask one(job);
  EXPECT_STATUS(one.interrupt(2, [&](int rank) { job.crash_rank(rank); }), FERRY_ERR_RANKS_FAILED);
  EXPECT_EQ(one.sum(), 11);
}

TEST(Blame, AnyNumberOfMachinesMayBeWarnedUnderOneTask) {
  Job job(machines(6));
  const std::vector<pid_t> launchers = launchers_of(job);
  OneTask one(job);
  const auto warn = [&](int rank) { job.note_crash(rank), kill(launchers[rank], SIGTERM); };
  EXPECT_STATUS(one.interrupt(4, warn), FERRY_ERR_RANKS_FAILED);
  EXPECT_EQ(one.sum(), 11);
}

// Each node goes only once the next run has begun.
TEST(Blame, ARankThatDiesAheadOfItsNodeIsExcusedLater) {
  Job job({6, 1, {}});
  OneTask one(job);
  const auto crash = [&](int rank) {
    if (rank > 1) job.crash_node(rank - 1);
    job.crash_rank(rank);
  };
  EXPECT_STATUS(one.interrupt(4, crash), FERRY_ERR_RANKS_FAILED);
  EXPECT_EQ(one.sum(), 11);
}

TEST(Blame, ALostNodeDoesNotExcuseTheRanksThatATaskHasKilled) {
  Job job({6, 1, {}});
  OneTask one(job);
  const auto crash = [&](int rank) { rank == 3 ? job.crash_node(rank) : job.crash_rank(rank); };
  EXPECT_STATUS(one.interrupt(4, crash), FERRY_ERR_TASK);
  EXPECT_TRUE(job.was_killed(4));
}

}  // namespace
}  // namespace ferry::test::tasks
