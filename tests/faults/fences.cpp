// A fence speaks of the moment at which it returns, also for writes that were confirmed long before.
// Node n is mirrored on node n + 1.
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

Shape ring(int nodes, int ranks_per_node) {
  return {
      nodes, ranks_per_node, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1", "FERRY_EXPEL=10min", "FERRY_TIMEOUT=1s"}};
}

// A get shows a write only once that is mirrored.
void put_without_fence(ferry_address word, uint64_t value) {
  put(word, value);
  EXPECT_EQ(get(word), value);
}

// Until node 0 knows of every shard that its other holder is silent.
void await_alone(Job& job) {
  await("node 0 to go on alone",
        [&] { return job.counter(0, &ferry_counters::shards_at_risk) == size_t(job.ranks()); });
}

void expect_lost(ferry_address word) {
  uint64_t value;
  EXPECT_STATUS(patiently([&] { return ferry_get(&value, word, sizeof value, nullptr); }), FERRY_ERR_LOST);
}

// Both holders of rank 0's memory, in a ring of four nodes.
void lose_rank_0(Job& job, ferry_address word) {
  job.pause_store();
  for (const int node : {0, 1}) job.pause_node(node);
  for (const int node : {0, 1}) job.crash_node(node);
  job.resume_store();
  job.on_all([=] { expect_lost(word); });
}

// Nodes 0 and 1 confirm each other's writes. But they miss the log and node 2, which may have given them up.
TEST(Fence, WithAWarningAlsoNeedsTheRightToConfirm) {
  Job job({3, 1, {"FERRY_LEASE=1s", "FERRY_MIRROR_WIDTH=1", "FERRY_EXPEL=6s", "FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1}), 0, 0};
  const auto add = [=](double term) { EXPECT_OK(ferry_accumulate(sum, &term, 8, FERRY_DOUBLE, nullptr, nullptr)); };
  job.pause_store();
  job.pause_node(2);
  await("the right to confirm to end", [&] {
    return job.on(0, [=] {
      add(1);
      return ferry_fence() == FERRY_ERR_TIMEOUT && std::strstr(ferry_last_error(), "long missed the log") != nullptr;
    });
  });
  job.on(0, [=] {
    add(0x1p60);
    for (int call = 0; call < 2; ++call) EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT);
  });
  job.resume(2);
  job.on(0, [] { EXPECT_STATUS(patiently(ferry_fence), FERRY_ERR_INEXACT); });
  job.resume_store();
}

// Rank 4 is stopped in its fence, so that the mirror crashes before that returns. The new one can only be on node 1.
TEST(Fence, WaitsForACopyThatWasLostWhileItWaitedForAnotherTarget) {
  Job job(ring(3, 2));
  const ferry_address word = {job.allocate(8), 4, 0}, other = {job.allocate(8, {.unmirrored = 1}), 2, 0};
  job.on(5, [=] { put(word, 1), flush(4); });
  job.on(4, [=] { put_without_fence(word, 2); });
  job.pause_agent(1);
  job.on(4, [=] { put(other, 3); });
  job.start(4, [] { EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT); });
  std::this_thread::sleep_for(200ms);  // A fence that begins later must wait just the same.
  job.pause_rank(4);
  job.resume(1);
  await("the other put", [&] { return job.on(5, [=] { return get(other); }) == 3; });
  job.pause_node(1);
  job.crash_node(0);
  await("a fence that waits", [&] { return job.on(5, [] { return ferry_fence(); }) == FERRY_ERR_TIMEOUT; });
  job.resume(2);
  job.finish(4);
  job.resume(1);
  job.on(4, [] { EXPECT_OK(patiently(ferry_fence)); });
}

// Nothing tells that node from one that has lost power. What was fenced before holds nobody up.
TEST(Fence, WaitsForASilentHolderOfWritesThatNoneHasCovered) {
  Job job(ring(2, 2));
  const ferry_address word = {job.allocate(8), 0, 0};
  job.on(1, [=] { put(word, 1), flush(0); });
  job.on(0, [=] { put_without_fence(word, 2); });
  job.pause_node(1);
  await_alone(job);
  job.on(1, [] { EXPECT_OK(ferry_fence()); });
  job.on(0, [] {
    EXPECT_OK(ferry_flush(1));
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
  });
  job.resume(1);
  job.on(0, [] { EXPECT_OK(patiently(ferry_fence)); });
}

// The rank's own write is in both copies, so its gets have nothing to follow.
TEST(Fence, ThatHasTimedOutHoldsUpNoGet) {
  Job job(ring(2, 1));
  const ferry_address word = {job.allocate(8), 0, 0};
  job.on(0, [=] { put_without_fence(word, 2); });
  job.pause_node(1);
  await_alone(job);
  const auto try_fence = [] { EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT); };
  const auto try_get = [=] {
    uint64_t value;
    return ferry_get(&value, word, sizeof value, nullptr) == FERRY_OK && value == 2;
  };
  job.on(0, try_fence);
  await("a get", [&] { return job.on(0, try_get); });
  job.on(0, try_fence);
  job.resume(1);
  job.on(0, [] { EXPECT_OK(patiently(ferry_fence)); });
}

// The last term stays in a partial sum in rank 0's own memory. The flush of that shows that it has been confirmed.
void expect_wait_for_partial_sum(bool is_fence) {
  Shape shape = ring(2, 1);
  shape.settings.push_back("FERRY_PHASE_NODES=2");
  Job job(shape);
  const ferry_address hot = {job.allocate(2 * MiB), 1, 0}, own = {job.allocate(8), 0, 0};
  job.on_all([=] { EXPECT_OK(patiently([=] { return ferry_accumulate_begin(hot.segment); })); });
  job.on(0, [=] {
    for (int term = 0; term < 8; ++term) flush(1), add_pattern(hot, 64 * KiB, 1);
    put(own, 1), flush(0);
  });
  job.pause_node(1);
  await_alone(job);
  job.on(0, [=] { expect_timeout(FERRY_ERR_TIMEOUT, [=] { return is_fence ? ferry_fence() : ferry_flush(1); }); });
  job.resume(1);
  job.on_all([=] {
    EXPECT_OK(patiently([=] { return ferry_accumulate_end(hot.segment); }));
    EXPECT_TRUE(holds_pattern(hot, 64 * KiB, 8));
  });
}

TEST(Fence, AFlushWaitsForASilentHolderOfAPartialSum) { expect_wait_for_partial_sum(false); }
TEST(Fence, WaitsForASilentHolderOfAPartialSum) { expect_wait_for_partial_sum(true); }

TEST(Fence, ReportsTheLossOfAWriteThatNoneHasCovered) {
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8), 0, 0};
  job.on(3, [=] { put(word, 1), flush(0); });
  job.on(2, [=] { put_without_fence(word, 2); });
  lose_rank_0(job, word);
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 2 ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_OK(patiently(ferry_fence));
  });
}

TEST(Fence, ReportsTheLossOfAnAtomicThatGaveNoOldValue) {
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8), 0, 0};
  for (const int rank : {2, 3})
    job.on(rank, [=] {
      int64_t old;
      ferry_request request;
      ASSERT_OK(ferry_fetch_add(word, FERRY_INT64, 1, rank == 3 ? &old : nullptr, &request));
      EXPECT_EQ(get(word), uint64_t(rank - 1));
      EXPECT_OK(rank == 3 ? patiently([&] { return ferry_wait(&request); }) : ferry_abandon(&request));
    });
  lose_rank_0(job, word);
  job.on_all([] { EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 2 ? FERRY_ERR_LOST : FERRY_OK); });
}

// It is a write like any other until a wait has given that value. A flush that has covered it does as well.
TEST(Fence, ReportsTheLossOfAnAtomicWhoseOldValueWasNotTaken) {
  enum { abandons = 4, keeps, flushes_and_abandons, waits };
  Job job(ring(4, 2));
  const ferry_address word = {job.allocate(8), 0, 0};
  for (const int rank : {abandons, keeps, flushes_and_abandons, waits})
    job.on(rank, [=] {
      static int64_t old;
      ferry_request request;
      ASSERT_OK(ferry_fetch_add(word, FERRY_INT64, 1, &old, &request));
      EXPECT_EQ(get(word), uint64_t(rank - 3));
      if (rank == flushes_and_abandons) flush(0);
      if (rank == keeps) return;
      EXPECT_OK(rank == waits ? patiently([&] { return ferry_wait(&request); }) : ferry_abandon(&request));
    });
  lose_rank_0(job, word);
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() <= keeps ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_OK(patiently(ferry_fence));
  });
}

TEST(Fence, SoDoesACollective) {
  for (const bool is_flushed : {true, false}) {
    Job job(ring(4, 1));
    const ferry_address word = {job.allocate(8), 0, 0};
    job.on(2, [=] { put_without_fence(word, 2); });
    if (is_flushed) job.on(2, [] { flush(0); });
    lose_rank_0(job, word);
    job.on_all([=] {
      EXPECT_STATUS(patiently(ferry_barrier), is_flushed ? FERRY_ERR_RANKS_FAILED : FERRY_ERR_LOST);
      EXPECT_OK(patiently(ferry_fence));
    });
  }
}

TEST(Fence, ReportsTheLossOfAnUnmirroredWriteThatNoneHasCovered) {
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8, {.unmirrored = 1}), 0, 0};
  job.on(3, [=] { put(word, 1), flush(0); });
  for (const int rank : {1, 2}) job.on(rank, [=] { put_without_fence(word, rank); });
  job.crash_node(0);
  job.on_all([=] { expect_lost(word); });
  job.on(1, [] {
    EXPECT_OK(patiently([] { return ferry_flush(2); }));
    EXPECT_STATUS(patiently([] { return ferry_flush(0); }), FERRY_ERR_LOST);
  });
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 2 ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_OK(patiently(ferry_fence));
  });
}

// Such a call begins with a fence, but its own status leaves no room for what that has found.
void expect_loss_after_refusal(bool is_collective) {
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8, {.unmirrored = 1}), 0, 0}, mutex = {job.allocate(8), 2, 0};
  for (const int rank : {1, 2}) job.on(rank, [=] { put_without_fence(word, rank); });
  job.crash_node(0);
  job.on_all([=] {
    expect_lost(word);
    if (is_collective)
      EXPECT_STATUS(patiently([] { return ferry_alloc(8, nullptr, nullptr); }), FERRY_ERR_ARGUMENT);
    else
      EXPECT_STATUS(patiently([=] { return ferry_unlock(mutex); }), FERRY_ERR_STATE);
  });
  job.on(1, [] {
    EXPECT_OK(patiently([] { return ferry_flush(2); }));
    EXPECT_STATUS(patiently([] { return ferry_flush(0); }), FERRY_ERR_LOST);
  });
  job.on_all([=] {
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 2 ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_OK(patiently(ferry_fence));
    EXPECT_STATUS(patiently(ferry_barrier), is_collective ? FERRY_ERR_LOST : FERRY_ERR_RANKS_FAILED);
    EXPECT_OK(patiently(ferry_barrier));
  });
}

TEST(Fence, ReportsALossThatARefusedCollectiveCouldNot) { expect_loss_after_refusal(true); }
TEST(Fence, ReportsALossThatARefusedUnlockCouldNot) { expect_loss_after_refusal(false); }

// Rank 1 has lost a write, and another of its threads waits in a call whose opening fence has found that.
class ALossThatACallHasFound : public testing::Test {
 protected:
  ALossThatACallHasFound() {
    job.on(1, [word = word] { put_without_fence(word, 1); });
    job.crash_node(0);
    job.on_all([word = word] { expect_lost(word); });
    job.await_mirrors();
  }
  void begin_in_other_thread(const char* name, auto call) {
    job.on(1, [call] { other = std::thread(call); });
    await(name, [&] { return job.status("").find(name) != std::string::npos; });
  }

  static inline std::thread other;
  Job job{ring(4, 1)};
  const ferry_address word = {job.allocate(8, {.unmirrored = 1}), 0, 0};
  const ferry_address mutex = {job.allocate(8, {.unmirrored = 1}), 2, 0};
};

TEST_F(ALossThatACallHasFound, IsToldByAFenceBesideACollectiveThatWillBeRefused) {
  const auto refused = [] {
    EXPECT_STATUS(patiently([] { return ferry_alloc(8, nullptr, nullptr); }), FERRY_ERR_ARGUMENT);
  };
  begin_in_other_thread("ferry_alloc", refused);
  job.on(1, [] { EXPECT_STATUS(patiently(ferry_fence), FERRY_ERR_LOST); });
  job.on_all([=] { ferry_rank() == 1 ? other.join() : refused(); });
  job.on_all([] {
    EXPECT_OK(patiently(ferry_fence));
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_LOST);
  });
}

TEST_F(ALossThatACallHasFound, IsToldByAFlushBesideAnUnlockThatWillBeRefused) {
  job.pause_agent(2);
  begin_in_other_thread("ferry_unlock", [mutex = mutex] {
    EXPECT_STATUS(patiently([=] { return ferry_unlock(mutex); }), FERRY_ERR_STATE);
  });
  job.on(1, [] { EXPECT_STATUS(patiently([] { return ferry_flush(0); }), FERRY_ERR_LOST); });
  job.resume(2);
  job.on(1, [] { other.join(); });
}

// A pool tells only at its end what its claims and meetings have found. Rank 0 claims, and rank 1 only meets.
TEST(Fence, ReportsALossThatAPoolHasFound) {
  static ferry_tasks pool;
  static int64_t task;
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8, {.unmirrored = 1}), 3, 0};
  const auto next = [] { EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); })); };
  job.on_all([] {
    EXPECT_OK(patiently([] { return ferry_tasks_begin(2, nullptr, 0, &pool); }));
    EXPECT_OK(ferry_tasks_unwatch(pool));
  });
  job.on(0, next);
  for (const int rank : {0, 1}) job.on(rank, [=] { put_without_fence(word, 1); });
  job.crash_node(3);
  job.on_all([=] { expect_lost(word); });
  job.on(0, [=] {
    next();
    EXPECT_STATUS(patiently(ferry_fence), FERRY_ERR_LOST);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.on_all([=] {
    next();
    EXPECT_EQ(task, -1);
    EXPECT_STATUS(patiently(ferry_fence), ferry_rank() == 1 ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_LOST);
    EXPECT_OK(patiently(ferry_fence));
  });
}

// The counter is on nodes 0 and 1, and the word on nodes 2 and 3.
TEST(Fence, ThatOfATaskKeepsTheLossOfItsPutForTheEndOfThePool) {
  static ferry_tasks pool;
  static int64_t task;
  Job job(ring(4, 1));
  const ferry_address word = {job.allocate(8), 2, 0};
  job.on_all([] { EXPECT_OK(patiently([] { return ferry_tasks_begin(2, nullptr, 0, &pool); })); });
  const auto next = [] { EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); })); };
  job.on(0, [] { EXPECT_OK(ferry_tasks_unwatch(pool)); });  // Or the get that finds the loss would fail the pool.
  job.on(0, [=] { next(), put_without_fence(word, 2); });
  job.pause_store();
  for (const int node : {2, 3}) job.pause_node(node);
  for (const int node : {2, 3}) job.crash_node(node);
  job.resume_store();
  job.on(0, [=] { expect_lost(word), next(); });
  job.on_all([=] {
    do next();
    while (task >= 0);
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_LOST);
  });
}

}  // namespace
}  // namespace ferry::test
