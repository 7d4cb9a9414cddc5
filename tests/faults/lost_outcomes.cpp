// Both nodes that hold the outcome of a round crash, after their ranks have acted on it. The survivors never hear of
// it, and decide that round afresh. No memory is lost, since nodes 0 and 2 are mirrored on nodes 1 and 3.
#include <random>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBlock = 64 * KiB;
constexpr int64_t kTasks = 60;
constexpr uint64_t kAskedAgain = 8;  // By then the victims have most likely done all that they can.

uint64_t identity(int64_t task) { return std::mt19937_64(task)(); }

// Every task adds to the same block of two ranks, so nodes make partial sums.
void run_pool(ferry_segment output) {
  ferry_tasks pool;
  EXPECT_PRED1(is_done, patiently([&] { return ferry_tasks_begin(kTasks, &output, 1, &pool); }));
  for (int64_t task; patiently([&] { return ferry_tasks_next(pool, &task); }) == FERRY_OK && task >= 0;) {
    add_pattern({output, 1, 0}, kBlock, identity(task));
    const bool will_crash = ferry_rank() % 2 == 0 && board->outcomes_missed > 0;
    if (will_crash && task >= kTasks / 2) std::this_thread::sleep_for(kPatience);
    add_pattern({output, 2, 0}, kBlock, identity(task));
  }
  EXPECT_PRED1(is_done, patiently([&] { return ferry_tasks_end(pool); }));
}

void audit(ferry_segment output) {
  uint64_t sum = 0;
  for (int64_t task = 0; task < kTasks; ++task) sum += identity(task);
  for (const int rank : {1, 2}) EXPECT_TRUE(holds_pattern({output, rank, 0}, kBlock, sum)) << rank;
}

// Counts rounds from 1, in the whole job. Returns false if there is no such round.
bool lose_outcome_of(uint64_t round) {
  Job job({4,
           1,
           {"FERRY_LEASE=400ms", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1", "LD_PRELOAD=" MISSED_OUTCOMES_LIBRARY,
            "ASAN_OPTIONS=verify_asan_link_order=0"}});
  const ferry_segment output = job.allocate(2 * MiB);
  board->missed_round = round;
  board->deaf_agents[0] = job.agent(1);
  board->deaf_agents[1] = job.agent(3);
  job.start_all([=] { run_pool(output); });
  await("the round", [&] { return board->outcomes_missed >= kAskedAgain || job.has_finished(1); });
  const bool has_round = board->outcomes_missed > 0;
  if (has_round) {
    for (const int node : {0, 2}) job.pause_agent(node);
    for (const int node : {0, 2}) job.crash_node(node);
  }
  board->missed_round = 0;
  job.finish_all();
  job.on_all([=] { audit(output); });
  return has_round;
}

TEST(LostOutcome, EveryTaskOfAPoolCountsOnceWhicheverRoundItIs) {
  constexpr uint64_t kBeforeThePool = 4, kFewestOfAPool = 8;
  uint64_t last_found = 0;
  for (uint64_t round = 1; round <= std::max(kBeforeThePool, last_found) + 1; ++round) {
    std::printf("losing the outcome of round %d\n", int(round));
    if (lose_outcome_of(round)) last_found = round;
  }
  EXPECT_GT(last_found, kFewestOfAPool);
}

}  // namespace
}  // namespace ferry::test
