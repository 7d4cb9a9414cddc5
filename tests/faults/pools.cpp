// Pools of tasks in which ranks and nodes fail. Node n starts out mirrored on node n + 1, and rank 0 has the counter.
#include <gmock/gmock.h>
#include <signal.h>

#include <fstream>
#include <random>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// A region is one accumulate of two pieces and five blocks, of which each may go to a partial sum.
constexpr size_t kRegion = 300 * KiB, kPart = 2 * MiB;
constexpr int kTerms = 6;

Shape ring(int nodes, int ranks_per_node, std::string expel = "10min") {
  return {
      nodes, ranks_per_node, {"FERRY_LEASE=500ms", "FERRY_EXPEL=" + expel, "FERRY_MIRROR_WIDTH=1", "FERRY_TIMEOUT=1s"}};
}

// The rank's own. The board counts how often each task has been handed out.
ferry_tasks pool;
int64_t task;

int target_of(int64_t some_task, int term) { return (term % 2 == 0 ? 0 : some_task + term / 2) % ferry_size(); }

// Random, so that a lost term and a doubled one cannot cancel.
uint64_t identity(int64_t some_task, int term) { return std::mt19937_64(some_task * kTerms + term)(); }

void add_terms(ferry_segment output, int terms = kTerms) {
  for (int term = 0; term < terms; ++term)
    add_pattern({output, target_of(task, term), 0}, kRegion, identity(task, term));
}

void audit(ferry_segment output, int64_t tasks) {
  std::vector<uint64_t> sums(ferry_size());
  for (int64_t each = 0; each < tasks; ++each)
    for (int term = 0; term < kTerms; ++term) sums[target_of(each, term)] += identity(each, term);
  for (int rank = 0; rank < ferry_size(); ++rank)
    EXPECT_TRUE(holds_pattern({output, rank, 0}, kRegion, sums[rank])) << rank;
}

void begin(ferry_segment output, int64_t tasks) {
  EXPECT_PRED1(is_done, patiently([&] { return ferry_tasks_begin(tasks, &output, 1, &pool); }));
}
ferry_status try_next() {
  const ferry_status status = patiently([] { return ferry_tasks_next(pool, &task); });
  if (task >= 0) ++board->claims[task];
  return status;
}
bool next() {
  EXPECT_OK(try_next());
  return task >= 0;
}
ferry_status end() {
  return patiently([] { return ferry_tasks_end(pool); });
}
void work(ferry_segment output) {
  while (next()) {
    add_terms(output);
    ++board->rounds[ferry_rank()];
  }
}

int64_t claimed() {
  ferry_tasks_report report{.size = sizeof report};
  EXPECT_OK(ferry_tasks_progress(pool, &report));
  return report.claimed;
}

int repeats(int64_t tasks) {
  int total = 0;
  for (int64_t each = 0; each < tasks; ++each) total += std::max(board->claims[each] - 1, 0);
  return total;
}

void expect_complete(Job& job, ferry_segment output, int64_t tasks) {
  job.finish_all();
  job.on_all([=] {
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    audit(output, tasks);
  });
}

// A rank stops itself where the test is to kill it, and says on the board which rank it is.
void stop_here() {
  board->stopped_rank = ferry_rank() + 1;
  raise(SIGSTOP);
}
void crash_the_rank_that_stops(Job& job) {
  await("a rank to stop", [] { return board->stopped_rank != 0; });
  const int rank = board->stopped_rank.exchange(0) - 1;
  job.await_paused(rank);
  job.crash_rank(rank);
}

TEST(Pool, ACrashOfTheCountersNodeCostsOnlyItsRunningTasks) {
  Job job(ring(4, 2));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 60); });
  for (const int rank : {0, 1})
    job.on(rank, [=] {
      for (int i = 0; i < 5 && next(); ++i) add_terms(output, i < 4 ? kTerms : 3 + ferry_rank());
      if (ferry_rank() == 0) flush(0);
    });
  job.crash_node(0);
  job.start_all([=] { work(output); });
  expect_complete(job, output, 60);
  EXPECT_EQ(repeats(60), 2);
}

TEST(Pool, ReceiptsSurviveTheCrashOfBothTheirHoldersInTurn) {
  Job job(ring(4, 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 8); });
  job.on(1, [=] {
    next();
    add_terms(output, 2);
    EXPECT_OK(patiently(ferry_fence));
  });
  for (const int node : {0, 1}) {
    const int witness = node + 1;  // The one that await_mirrors asks. Another's node may hear of the crash before it.
    const uint64_t before = job.counter(witness, &ferry_counters::failovers);
    job.crash_node(node);
    await("the failover", [&] { return job.counter(witness, &ferry_counters::failovers) >= before + 2; });
    job.await_mirrors();
  }
  job.start_all([=] { work(output); });
  expect_complete(job, output, 8);
}

// Two threads of rank 0, which has the counter, finish their tasks. The claim of one is in shared memory and never
// reaches the mirror, while the other's fence returns. Nothing may be forgotten on the word of that claim.
TEST(Pool, AClaimThatIsNotYetMirroredErasesNoReceipt) {
  Job job({5, 1, {"FERRY_LEASE=2s", "FERRY_MIRROR_WIDTH=1", "FERRY_TIMEOUT=10s"}});
  const ferry_segment output = job.allocate(KiB), other = job.allocate(64 * KiB);
  const ferry_segment plain = job.allocate(8, {.unmirrored = 1});
  const auto run = [output](int64_t some) {
    for (int i = 0; i < (some == 0 ? 5000 : 1); ++i) add_pattern({output, 2, 8 * size_t(some)}, 8, 1);
  };
  static std::atomic<int> ready, released;
  job.on_all([=] { begin(output, 100); });
  for (const int slow : {3, 2})  // The rank that the thread's fence must wait for.
    job.on(0, [=] {
      std::thread([=] {
        int64_t mine;
        do ferry_tasks_next(pool, &mine), run(mine);
        while (slow == 2 && mine < 20);
        ferry_fence(), ++ready;
        while (released != slow) std::this_thread::sleep_for(1ms);
        ferry_put({plain, slow, 0}, &mine, sizeof mine, nullptr);
        ferry_tasks_next(pool, &mine);
        pause();
      }).detach();
      while (ready != 4 - slow) std::this_thread::sleep_for(1ms);
    });
  for (const int node : {1, 2, 3}) job.pause_agent(node);
  job.start(4, [=] {  // This fills the link from node 0 to its mirror.
    static const std::byte block[64 * KiB] = {};
    for (int i = 0; i < 256; ++i) patiently([&] { return ferry_put({other, 0, 0}, block, sizeof block, nullptr); });
  });
  for (const int slow : {3, 2}) job.on(0, [=] { released = slow, std::this_thread::sleep_for(50ms); });
  for (const int node : {3, 2}) job.resume(node), std::this_thread::sleep_for(100ms);
  job.crash_node(0);
  job.resume(1);
  job.finish(4);
  job.on_all([=] {
    while (next()) run(task);
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(holds_pattern({output, 2, 0}, 8, 5000));
  });
}

// One node has no log, so there the write is taken back. On several, it is completed.
class PoolOnNodes : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, PoolOnNodes, testing::Values(1, 3), testing::PrintToStringParamName());

TEST_P(PoolOnNodes, ARankDiesHalfwayThroughALocalAccumulate) {
  Job job(ring(GetParam(), 3));
  const ferry_segment output = job.allocate(kPart);
  void* const page = reinterpret_cast<void*>(job.on(1, [=] {
    void* address;
    EXPECT_OK(patiently([&] { return ferry_access_begin({output, 1, 100 * KiB}, 4096, FERRY_READ, &address); }));
    EXPECT_OK(ferry_access_end(address));
    return reinterpret_cast<int64_t>(address);
  }));
  job.on_all([=] { begin(output, 20); });
  job.start(1, [=] {
    stop_at_first_store(page);
    work(output);
  });
  job.await_paused(1);
  job.crash_rank(1);
  job.start_all([=] { work(output); });
  expect_complete(job, output, 20);
  EXPECT_EQ(repeats(20), 1);
}

TEST_P(PoolOnNodes, ASecondRankDiesWhileItRunsTheTaskAgain) {
  Job job(ring(GetParam(), GetParam() == 1 ? 4 : 3));  // The last rank would be kept from the task.
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 20); });
  job.start_all([=] {
    while (next()) {
      const bool dies = task == 7 && board->claims[7] < 3;
      add_terms(output, dies ? 2 * board->claims[7] : kTerms);
      if (dies) stop_here();
    }
  });
  for (int death = 0; death < 2; ++death) crash_the_rank_that_stops(job);
  expect_complete(job, output, 20);
  EXPECT_EQ(repeats(20), 2);
}

// There are far more of them than a pool has cells.
TEST_P(PoolOnNodes, AnyNumberOfTasksMayBeGivenBack) {
  Job job(ring(GetParam(), 1));
  const ferry_segment output = job.allocate(kPart);
  const int64_t tasks = 1100 * GetParam();
  job.on_all([=] { begin(output, tasks); });
  job.on_all([=] {
    const int64_t one = 1;
    while (next()) {
      EXPECT_OK(ferry_accumulate({output, 0, 0}, &one, sizeof one, FERRY_INT64, nullptr, nullptr));
      if (board->claims[task] == 1) {
        EXPECT_OK(ferry_tasks_give_back(pool));
      }
    }
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    EXPECT_EQ(report.repeated, tasks);
    EXPECT_OK(end());
    int64_t sum;
    EXPECT_OK(ferry_get(&sum, {output, 0, 0}, sizeof sum, nullptr));
    EXPECT_EQ(sum, tasks);
  });
}

TEST(Pool, ATaskThatKeepsKillingItsRankIsNamed) {
  Job job(ring(3, 2));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 20); });
  job.start_all([=] {
    ferry_status status;
    while ((status = try_next()) == FERRY_OK && task >= 0)
      if (task == 7) stop_here();
    EXPECT_STATUS(status, FERRY_ERR_TASK);
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
    EXPECT_THAT(ferry_last_error(), HasSubstr("task 7 was begun 3 times"));
  });
  for (int death = 0; death < 3; ++death) crash_the_rank_that_stops(job);
  job.finish_all();
}

TEST(Pool, ARankThatIsExpelledAndWakesAddsNothingMore) {
  Job job(ring(3, 1, "3s"));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 20); });
  job.on(1, [=] {
    next();
    add_terms(output, 2);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.pause_agent(1);
  job.on(1, [=] { add_pattern({output, target_of(task, 2), 0}, kRegion, identity(task, 2)); });
  job.note_crash(1);
  job.on_all([=] { work(output); });
  job.resume(1);
  job.on(1, [] { EXPECT_STATUS(try_next(), FERRY_ERR_EXPELLED); });
  job.start_all([] {});
  expect_complete(job, output, 20);
}

TEST(Pool, ANodeCrashesDuringTheFold) {
  Job job(ring(4, 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 40); });
  job.on_all([=] { work(output); });
  job.start_all([] { EXPECT_PRED1(is_done, end()); });
  std::this_thread::sleep_for(2ms);
  job.crash_node(2);
  job.finish_all();
  job.on_all([=] {
    EXPECT_PRED1(is_done, patiently(ferry_barrier));
    audit(output, 40);
  });
}

TEST(Pool, ThreadsOfAFailedRankEachLeaveATask) {
  Job job(ring(3, 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 20); });
  job.on(2, [=] {
    for (int thread = 0; thread < 3; ++thread) {
      std::jthread([=] {
        next();
        add_terms(output, 2 * thread + 1);
      });
    }
  });
  job.crash_rank(2);
  job.start_all([=] { work(output); });
  expect_complete(job, output, 20);
  EXPECT_EQ(repeats(20), 3);
}

TEST_P(PoolOnNodes, AThreadThatExitsGivesItsTaskBack) {
  Job job(ring(GetParam(), 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 20); });
  job.on(0, [=] {
    for (int thread = 0; thread < 8; ++thread) std::jthread([=] { next(), add_terms(output, board->claims[task]); });
  });
  job.on_all([=] {
    work(output);
    EXPECT_OK(end());
    audit(output, 20);
  });
  EXPECT_EQ(repeats(20), 8);
}

TEST(Pool, SaysWhenItsOutputIsLost) {
  Job job(ring(4, 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 4); });
  job.pause_node(1);
  job.crash_node(2);
  job.crash_node(1);
  job.on_all([=] {
    while (next()) continue;
    EXPECT_STATUS(end(), FERRY_ERR_LOST);
  });
}

// No rank fails while the pool is open, and none of its fences meets the lost write.
TEST(Pool, SaysWhenItsOutputWasLostBeforeItBegan) {
  Job job(ring(4, 1));
  const ferry_segment output = job.allocate(kPart);
  job.pause_node(1);
  job.crash_node(2);
  job.crash_node(1);
  job.expect_failures_reported();
  job.on_all([=] {
    const int64_t one = 1;
    begin(output, 1);
    EXPECT_OK(ferry_tasks_unwatch(pool));  // So that the end must find the loss by itself.
    while (next()) {
      ferry_accumulate({output, 1, 0}, &one, sizeof one, FERRY_INT64, nullptr, nullptr);
      patiently(ferry_fence);
    }
    EXPECT_STATUS(end(), FERRY_ERR_LOST);
  });
}

// One thread has seen the counter run out, and waits. The other is told of the loss, and so leaves its loop.
TEST(Pool, NoThreadWaitsForOneThatWasToldOfALostCounter) {
  Job job(ring(4, 1));
  const ferry_segment output = job.allocate(kPart);
  static std::thread other;
  job.on_all([=] { begin(output, 1); });
  job.on(3, [] {
    EXPECT_TRUE(next());
    other = std::thread([] {
      int64_t none;
      EXPECT_STATUS(patiently([&] { return ferry_tasks_next(pool, &none); }), FERRY_ERR_LOST);
    });
  });
  job.pause_node(0);
  job.crash_node(1);
  job.crash_node(0);
  job.on_all([] {
    EXPECT_STATUS(try_next(), FERRY_ERR_LOST);
    if (other.joinable()) other.join();
    EXPECT_STATUS(end(), FERRY_ERR_LOST);
  });
}

// Wherever the ranks happen to be: in claims, in accumulates that are being merged, or in meetings.
TEST_P(PoolOnNodes, RanksAndANodeDieUnderLoad) {
  Job job(ring(GetParam(), 4));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 1 << 20); });
  job.start_all([=] {
    while (next()) {
      add_terms(output);
      ++board->rounds[ferry_rank()];
      if (board->stop) {
        EXPECT_OK(ferry_tasks_stop(pool));
      }
    }
  });
  for (const int rank : {1, 0}) {
    job.await_rounds(3);
    job.crash_rank(rank);
  }
  job.await_rounds(3);
  if (GetParam() > 1) job.crash_node(1);
  job.await_rounds(3);
  board->stop = true;
  job.finish_all();
  const int64_t tasks = job.on(2, [] { return claimed(); });
  job.start_all([] {});
  expect_complete(job, output, tasks);
  EXPECT_LE(repeats(tasks), 6);
}

// A task here is one word's worth, so a rank that is killed is most likely in a claim or in a write.
TEST_P(PoolOnNodes, RanksDieWhileTheyDoLittleButClaim) {
  Job job(ring(GetParam(), 15 / GetParam()));
  const ferry_segment output = job.allocate(8);
  job.on_all([=] { begin(output, int64_t{1} << 40); });
  job.start_all([=] {
    while (patiently([] { return ferry_tasks_next(pool, &task); }) == FERRY_OK && task >= 0) {
      add_pattern({output, 0, 0}, 8, (task + 1) * (task + 1));
      ++board->rounds[ferry_rank()];
      if (board->stop) {
        EXPECT_OK(ferry_tasks_stop(pool));
      }
    }
  });
  for (int rank = 0; rank < 13; ++rank) {
    job.await_rounds(1);
    job.crash_rank(rank);
  }
  board->stop = true;
  job.finish_all();
  job.on_all([=] {
    uint64_t sum = 0;
    for (uint64_t number = claimed(); number > 0; --number) sum += number * number;
    EXPECT_STATUS(end(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(holds_pattern({output, 0, 0}, 8, sum));
  });
}

// As when a machine leaves: its ranks go first.
TEST(Pool, ReportsNoFailedRanksForANodeThatHadNoneLeft) {
  Job job(ring(3, 1));
  const ferry_segment output = job.allocate(kPart);
  job.crash_rank(2);
  job.expect_failures_reported();
  job.on_all([=] { begin(output, 4); });
  job.crash_node(2);
  job.on_all([=] { work(output); });
  job.on_all([=] {
    EXPECT_OK(end());
    audit(output, 4);
  });
}

TEST(Pool, AClaimThatTimesOutSkipsNoTask) {
  Job job({3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 10); });
  job.on(2, [] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
  job.pause_agent(0);
  job.on(2, [] {
    for (int call = 0; call < 2; ++call)
      expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_tasks_next(pool, &task); });
  });
  job.resume(0);
  job.on_all([=] {
    work(output);
    EXPECT_OK(end());
    audit(output, 10);
  });
  EXPECT_EQ(repeats(10), 0);
}

// A rank that has given back five tasks runs the oldest again, and asks every shard for its receipts.
TEST(Pool, ARepeatThatTimesOutDoesNotAskForItsReceiptsAgain) {
  Job job({3, 1, {"FERRY_TIMEOUT=200ms", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 10); });
  job.on(0, [] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
  const auto take_and_give_back = [] {
    EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); }));
    EXPECT_OK(ferry_tasks_give_back(pool));
  };
  for (int i = 0; i < 5; ++i) job.on(0, take_and_give_back);
  const uint64_t before = job.counter(2, &ferry_counters::requests_served);
  job.pause_agent(2);
  for (int i = 0; i < 3; ++i) job.on(0, [] { EXPECT_STATUS(ferry_tasks_next(pool, &task), FERRY_ERR_UNREACHABLE); });
  job.resume(2);
  job.on(0, [] { EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); })); });
  EXPECT_EQ(job.counter(2, &ferry_counters::requests_served) - before, 1);
  job.on(0, [] { EXPECT_OK(ferry_tasks_give_back(pool)); });
  job.on_all([=] {
    work(output);
    EXPECT_OK(end());
    audit(output, 10);
  });
}

TEST(Pool, LeavesLongSumsOfItsOwnNodeToTheLanesIfEachRankHasOne) {
  for (const int lanes : {1, 2}) {
    Job job({2, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_LANES=" + std::to_string(lanes)}});
    const ferry_segment output = job.allocate(kPart, {.sums = FERRY_SUMS_RELAXED});
    const auto served_for = [&](size_t bytes) {
      const uint64_t before = job.counter(2, &ferry_counters::requests_served);
      job.on(2, [=] {
        add_pattern({output, 3, bytes}, bytes, 7);
        EXPECT_OK(patiently(ferry_fence));
      });
      return job.counter(2, &ferry_counters::requests_served) - before;
    };
    job.on_all([=] { begin(output, 1); });
    job.on(2, [] { EXPECT_TRUE(next()); });
    EXPECT_EQ(served_for(8 * KiB), 0);
    EXPECT_EQ(served_for(16 * KiB), lanes - 1);
    job.on_all([=] {
      EXPECT_FALSE(next());
      EXPECT_OK(end());
      for (const size_t bytes : {8 * KiB, 16 * KiB}) EXPECT_TRUE(holds_pattern({output, 3, bytes}, bytes, 7));
    });
  }
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They keep freed memory.
size_t private_bytes_of(pid_t process) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  std::string word;
  while (status >> word && word != "RssAnon:") continue;
  size_t kib = 0;
  status >> kib;
  return kib * KiB;
}

// Rank 1 holds the first task all along. The receipts of the others would take 23 MiB on each node.
TEST(Pool, ReceiptsDoNotPileUpBehindASlowTask) {
  Job job(ring(2, 1));
  const ferry_segment output = job.allocate(kPart);
  job.on_all([=] { begin(output, 10'001); });
  job.on(1, [] { next(); });
  const size_t before = private_bytes_of(job.agent(1));
  job.on(0, [=] {
    for (int i = 0; i < 10'000 && next(); ++i)
      for (size_t word = 0; word < 100; ++word) add_pattern({output, 0, 8 * word}, 8, 1);
  });
  EXPECT_LT(private_bytes_of(job.agent(1)), before + 8 * MiB);
  job.on_all([] {
    EXPECT_FALSE(next());
    EXPECT_OK(end());
  });
}

// A receipt for each accumulate would take 11 MiB on each node, and 46 requests to read.
TEST(Pool, ALongTaskTakesNoMoreToRememberAndTakeUpThanAShortOne) {
  Job job(ring(2, 1));
  const ferry_segment output = job.allocate(kPart);
  const auto run = [output] {
    for (size_t i = 0; i < 500'000; ++i) add_pattern({output, 0, 8 * (i % 100)}, 8, 1);
  };
  job.on_all([=] { begin(output, 1); });
  const size_t before = private_bytes_of(job.agent(1));
  job.on(0, [=] {
    next(), run();
    EXPECT_OK(patiently(ferry_fence));
    EXPECT_OK(ferry_tasks_give_back(pool));
  });
  EXPECT_LT(private_bytes_of(job.agent(1)), before + 4 * MiB);
  const uint64_t served = job.counter(0, &ferry_counters::requests_served);
  job.on_all([=] {
    while (next()) run();
  });
  EXPECT_LT(job.counter(0, &ferry_counters::requests_served), served + 30);
  job.on_all([=] {
    EXPECT_OK(end());
    EXPECT_TRUE(holds_pattern({output, 0, 0}, 8, 5000));
  });
}
#endif

}  // namespace
}  // namespace ferry::test
