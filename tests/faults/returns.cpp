// Nodes that go away and come back, from a pause or from empty. Node n starts out mirrored on node n + 1.
#include <bit>
#include <csignal>
#include <thread>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

Shape ring(int nodes, int ranks_per_node, const std::string& expel = "10min") {
  return {nodes, ranks_per_node, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1", "FERRY_EXPEL=" + expel}};
}

TEST(Pause, UnderLoadTheShardsMoveAndComeBack) {
  Job job(ring(3, 2));
  Load load(job);
  for (int node : {0, 1, 0}) {
    job.pause_node(node);
    job.await_rounds(30, {2 * node, 2 * node + 1});
    job.resume(node);
    job.await_rounds(30);
  }
  load.stop();
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  for (int rank = 0; rank < 6; ++rank) job.await_home({load.segment(), rank, 0}, (rank + 2) % 6);
  load.audit();
  job.crash_node(0);  // The mirrors that were rebuilt hold the same.
  job.expect_failures_reported();
  load.audit();
}

TEST(Pause, OfAnAgentAloneWhileItsRanksKeepWriting) {
  Job job(ring(3, 2));
  Load load(job);
  for (int node : {0, 2}) {
    job.pause_agent(node);
    job.await_rounds(30, {2 * node, 2 * node + 1});
    job.resume(node);
    job.await_rounds(30);
  }
  load.stop();
  load.audit();
}

// A rank goes on adding to its node's copy after that was deposed. Only the copy that counts may say what left its
// range.
TEST(Pause, AWarningComesFromTheCopyThatTheSumEndsUpIn) {
  Job job(ring(3, 1));
  const ferry_address sum = {job.allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1}), 0, 0};
  static constexpr double kLarge = 0x1.8p52;
  const auto store = [=](double value) { put(sum, std::bit_cast<uint64_t>(value)), flush(0); };
  const auto add = [=] { EXPECT_OK(ferry_accumulate(sum, &kLarge, 8, FERRY_DOUBLE, nullptr, nullptr)); };
  for (const double deposed : {kLarge, 0.0}) {
    job.await_home(sum, 2);
    job.on(0, [=] { store(deposed); });
    job.pause_agent(0);
    job.on(2, [=] { store(kLarge - deposed); });
    job.on(0, add);
    job.resume(0);
    job.on(0, [=] {
      EXPECT_STATUS(patiently(ferry_fence), deposed == 0 ? FERRY_ERR_INEXACT : FERRY_OK);
      EXPECT_EQ(std::bit_cast<double>(get(sum)), 2 * kLarge - deposed);
    });
  }
}

// Pauses of about one lease end at every stage of a takeover.
TEST(Pause, AgainAndAgainAroundTheLengthOfALease) {
  Shape shape = ring(3, 2);
  shape.settings.push_back("FERRY_LEASE=200ms");
  Job job(shape);
  Load load(job);
  for (int i = 0; i < 12; ++i) {
    job.pause_node(i % 3);
    std::this_thread::sleep_for(150ms + i * 15ms);
    job.resume(i % 3);
    job.await_rounds(3);
  }
  load.stop();
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  load.audit();
}

TEST(Pause, Trap1ADeposedPrimaryNeverAnswersItsOwnRanks) {
  Shape shape = ring(3, 2);
  shape.settings.push_back("FERRY_TIMEOUT=1s");
  Job job(shape);
  const ferry_address word = {job.allocate(8), 2, 0};
  job.on(2, [=] { put(word, 1), flush(2); });
  job.pause_agent(1);
  job.on(0, [=] { put(word, 2), flush(2); });
  job.start(2, [=] {
    uint64_t value;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&value, word, 8, nullptr); });
  });
  job.on(3, [=] {
    void* pointer;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_access_begin(word, 8, FERRY_READ, &pointer); });
  });
  job.finish(2);
  job.start(2, [=] { EXPECT_EQ(get(word), 2u); });
  job.resume(1);
  job.finish(2);
}

// Rank 2 stays stopped inside its write while its shard moves away, is written there, and may come back.
TEST(Pause, Trap2ARankPausedInsideAWriteDoesNotScribble) {
  Job job(ring(3, 2));
  const ferry_address memory = {job.allocate(32 * KiB), 3, 0};
  job.start(2, [=] { stop_at_first_store({memory.segment, 3, 8192}), add_pattern(memory, 32 * KiB, 1), flush(3); });
  job.await_paused(2);
  job.pause_agent(1);
  job.on(0, [=] { add_pattern(memory, 32 * KiB, 4), flush(3); });
  kill(job.agent(1), SIGCONT);
  job.on(3, [=] { add_pattern(memory, 32 * KiB, 16), flush(3); });
  std::this_thread::sleep_for(1500ms);  // Time to come home, unless the agent prefers to wait for the rank.
  job.resume(1);
  job.finish(2);
  job.await_home(memory, 0);
  const auto check = [=] {  // The pages of the old copy could have gone to any part.
    for (int rank = 0; rank < 6; ++rank)
      EXPECT_TRUE(holds_pattern({memory.segment, rank, 0}, 32 * KiB, rank == 3 ? 21 : 0));
  };
  job.on_all(check);
  job.crash_node(1);
  job.on_all(check);
}

TEST(Pause, Trap2ADirectAccessOutlastsAMoveAndAReturn) {
  Job job(ring(3, 2));
  const ferry_segment segment = job.allocate(8 * KiB);
  const ferry_address opened = {segment, 2, 0}, beside = {segment, 2, 1000};
  static uint64_t* words;
  job.on(2, [=] {
    ASSERT_OK(ferry_access_begin(opened, 1000, FERRY_WRITE, reinterpret_cast<void**>(&words)));
    std::memcpy(words, pattern(1000, 1).data(), 496);
  });
  job.pause_node(1);
  job.on(0, [=] { put_pattern(beside, 7000, 2), flush(2); });
  job.resume(1);
  job.await_home(beside, 0);
  job.on(2, [=] {
    std::memcpy(words + 62, pattern(1000, 1).data() + 62, 504);
    EXPECT_OK(ferry_access_end(words));
    flush(2);
  });
  const auto check = [=] { EXPECT_TRUE(holds_pattern(opened, 1000, 1) && holds_pattern(beside, 7000, 2)); };
  job.on_all(check);
  job.crash_node(1);
  job.on_all(check);
}

// Only the pages of open accesses are left of the old copy, and nothing is applied to them any more.
TEST(Pause, AccessesOnAnOldCopyKeepTheirBytesAndShowTheRanksOwnWrites) {
  constexpr size_t kBytes = 6 * MiB;
  Job job(ring(3, 2));
  const ferry_segment segment = job.allocate(kBytes + KiB);
  const ferry_address read = {segment, 2, 0}, written = {segment, 2, kBytes}, beside = {segment, 2, kBytes + 512};
  static void *whole, *words;
  job.on(2, [=] {
    void* first;
    put_pattern(read, kBytes, 1), flush(2);
    await_in_place(read);
    ASSERT_OK(ferry_access_begin(read, 8, FERRY_READ, &first));
    ASSERT_OK(ferry_access_begin(read, kBytes, FERRY_READ, &whole));
    EXPECT_OK(ferry_access_end(first));
    ASSERT_OK(ferry_access_begin(written, 256, FERRY_WRITE, &words));
    std::memcpy(words, pattern(256, 1).data(), 256);
  });
  job.pause_node(1);
  job.on(0, [=] { put(beside, 1), flush(2); });
  job.resume(1);
  job.await_home(beside, 0);
  job.on(2, [=] {
    EXPECT_EQ(std::memcmp(whole, pattern(kBytes, 1).data(), kBytes), 0);
    add_pattern(read, kBytes, 2), add_pattern(written, 256, 2);
    EXPECT_EQ(std::memcmp(whole, pattern(kBytes, 3).data(), kBytes), 0);
    EXPECT_TRUE(holds_pattern(written, 256, 3));
    EXPECT_OK(ferry_access_end(whole));
    EXPECT_OK(ferry_access_end(words));
    flush(2);
  });
  const auto check = [=] { EXPECT_TRUE(holds_pattern(read, kBytes, 3) && holds_pattern(written, 256, 3)); };
  job.on(0, check);
  job.crash_node(1);
  job.on(0, check);
}

// A write waits in the socket of a stopped agent while it is replayed elsewhere, and its segment is freed and replaced.
TEST(Pause, Trap10ALateMessageFindsNeitherItsEpochNorItsSegment) {
  Job job(ring(3, 2));
  job.crash_rank(2);  // Collectives must not need the stopped node's ranks.
  job.expect_failures_reported();
  const ferry_segment kept = job.allocate(KiB);
  const int group[] = {0, 3};
  static ferry_segment segment;
  const auto replace = [=] {
    if (segment.id != 0) {
      EXPECT_OK(ferry_free(segment));
    }
    EXPECT_OK(ferry_alloc_group(group, 2, KiB, nullptr, &segment));
  };
  job.start(0, replace), job.on(3, replace), job.finish(0);
  job.on(0, [] { put({segment, 3, 0}, 0), flush(3); });
  job.pause_agent(1);
  job.on(0, [=] { add_pattern({segment, 3, 0}, KiB, 1), add_pattern({kept, 3, 0}, KiB, 2), flush(3); });
  job.start(0, replace), job.start(3, replace);
  job.resume(1);
  job.finish(0), job.finish(3);
  job.await_home({kept, 3, 0}, 0);
  for (int rank : group)
    job.on(rank, [=] { EXPECT_TRUE(holds_pattern({segment, 3, 0}, KiB, 0) && holds_pattern({kept, 3, 0}, KiB, 2)); });
}

TEST(Pause, BeyondExpelTheRanksAreToldAndWriteNothingMore) {
  Job job(ring(3, 1, "4s"));
  const ferry_segment segment = job.allocate(KiB);
  job.on_all([=] {
    put_pattern({segment, ferry_rank(), 0}, KiB, 1);
    EXPECT_OK(ferry_barrier());
  });
  job.pause_agent(1);
  job.on(1, [=] { add_pattern({segment, 0, 0}, KiB, 2); });
  for (int rank : {0, 2}) job.start(rank, [] { EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED); });
  for (int rank : {0, 2}) job.finish(rank);
  job.note_crash(1);
  job.resume(1);
  job.on(1, [=] {
    char byte;
    EXPECT_STATUS(ferry_get(&byte, {segment, 1, 0}, 1, nullptr), FERRY_ERR_EXPELLED);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_EXPELLED);
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_EXPELLED);
  });
  job.on_all([=] {
    for (int rank : {0, 1, 2}) EXPECT_TRUE(holds_pattern({segment, rank, 0}, KiB, 1));
  });
}

// The job goes on without node 1, unseals and writes. Its rank still runs, with the old bytes on its node.
void expect_no_old_bytes_beyond_expel(Job& job, ferry_address far) {
  job.pause_agent(1);
  job.note_crash(1);
  job.on_all([=] { EXPECT_STATUS(ferry_unseal(far.segment), FERRY_ERR_RANKS_FAILED); });
  job.on(0, [=] { put(far, 1), flush(far.rank); });
  job.start(1, [=] {
    uint64_t word;
    EXPECT_NE(ferry_get(&word, far, 8, nullptr), FERRY_OK);
  });
  std::this_thread::sleep_for(200ms);
  job.resume(1);
  job.finish(1);
}

TEST(Pause, BeyondExpelTheCacheAnswersNothing) {
  Job job(ring(3, 1, "4s"));
  const ferry_address far = {job.allocate(8 * MiB), 2, 0};
  job.on_all([=] { EXPECT_OK(ferry_seal(far.segment)); });
  await("a hit", [&] { return job.on(1, [=] { return get(far), node_counters().cache_hits; }) > 0; });
  expect_no_old_bytes_beyond_expel(job, far);
}

TEST(Pause, BeyondExpelTheLocalMirrorAnswersNothing) {
  Job job(ring(3, 1, "4s"));
  const ferry_address far = {job.allocate(8 * MiB), 0, 0};
  job.on_all([=] { EXPECT_OK(ferry_seal(far.segment)); });
  const auto needs_no_cache = [=] {
    const ferry_counters before = node_counters();
    get(far);
    return node_counters().cache_hits + node_counters().cache_misses == before.cache_hits + before.cache_misses;
  };
  await("a read of the mirror", [&] { return job.on(1, needs_no_cache) != 0; });
  expect_no_old_bytes_beyond_expel(job, far);
}

// Rank 0 stops inside a get from its own memory, which has no mirror then, and has one again when the get goes on.
TEST(Pause, AGetOfSealedMemoryThatOutlastsARepairLeavesNoLock) {
  Job job(ring(2, 1));
  const ferry_address memory = {job.allocate(MiB), 0, 0}, word = {job.allocate(8), 0, 0};
  job.on(0, [=] { put_pattern(memory, MiB, 1); });
  job.on_all([=] { EXPECT_OK(patiently([&] { return ferry_seal(memory.segment); })); });
  job.pause_node(1);
  await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 2; });
  job.start(0, [=] {
    alignas(4096) static uint64_t words[MiB / 8];
    get(memory);
    stop_at_first_store(words);
    EXPECT_OK(patiently([&] { return ferry_get(words, memory, MiB, nullptr); }));
    EXPECT_TRUE(std::ranges::equal(words, pattern(MiB, 1)));
  });
  job.await_paused(0);
  job.resume(1);
  await("a mirror", [&] { return job.on(1, [=] { return put(word, 1), ferry_flush(0); }) == FERRY_OK; });
  job.resume(0);
  job.finish(0);
  job.on_all([=] { EXPECT_PRED1(is_done, patiently([&] { return ferry_unseal(memory.segment); })); });
  job.on(1, [=] {
    add_pattern(memory, MiB, 2);
    EXPECT_OK(ferry_flush(0));
    EXPECT_TRUE(holds_pattern(memory, MiB, 3));
  });
}

TEST(Pause, OfOneOfTwoNodesHoldsWritesBackSoThatTheOthersCrashLosesNothing) {
  Shape shape = ring(2, 1);
  shape.settings.push_back("FERRY_TIMEOUT=1s");
  Job job(shape);
  const ferry_address fenced = {job.allocate(8), 0, 0}, late = {job.allocate(8), 0, 0};
  job.on(0, [=] { put(fenced, 42), flush(0); });
  job.pause_node(1);
  await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 2; });
  job.on(0, [=] {
    EXPECT_EQ(get(fenced), 42u);
    put(late, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
  });
  job.crash_node(0);
  job.resume(1);
  job.on(1, [=] { EXPECT_EQ(get(fenced), 42u); });
}

// The lease is long enough for the put to be applied before the pause is noticed.
TEST(Pause, OfOneOfTwoNodesHoldsUpOnlyTheGetsOfUnconfirmedBytes) {
  Shape shape = ring(2, 2);
  shape.settings.push_back("FERRY_LEASE=2s");
  Job job(shape);
  const ferry_address written = {job.allocate(16), 0, 0}, beside = {written.segment, 0, 8};
  job.on(0, [=] { put(beside, 42), flush(0); });
  job.pause_node(1);
  job.on(1, [=] { put(written, 1); });
  await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 4; });
  job.on(0, [=] { EXPECT_EQ(get(beside), 42u); });
  job.resume(1);
  job.on(1, [=] { EXPECT_EQ(get(written), 1u); });
}

// The pause outlasts the timeout several times, and so the loop would end early if it saw that.
TEST(Pause, OfBothHoldersLosesNothingHoweverLongItLasts) {
  Job job(ring(3, 1, "2s"));
  const ferry_address word = {job.allocate(8), 0, 0};
  job.on(2, [=] { put(word, 7), flush(0); });
  for (int node : {0, 1}) job.pause_node(node);
  std::this_thread::sleep_for(23s);
  for (int node : {0, 1}) job.resume(node);
  job.on(2, [=] { EXPECT_EQ(get(word), 7u); });
}

TEST(Pause, OfOneOfTwoNodesOnlyDelaysAPoolAndItsEnd) {
  Shape shape = ring(2, 1);
  shape.settings.push_back("FERRY_TIMEOUT=1s");
  Job job(shape);
  const ferry_address sum = {job.allocate(8), 0, 0};
  static ferry_tasks pool;
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(100, &sum.segment, 1, &pool); })); });
  job.pause_node(1);
  await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 3; });
  job.start_all([=] {
    int64_t task;
    ferry_status status;
    while ((status = ferry_tasks_next(pool, &task)) == FERRY_OK && task >= 0)
      EXPECT_OK(ferry_accumulate(sum, &task, sizeof task, FERRY_INT64, nullptr, nullptr));
    if (ferry_rank() == 0) {
      EXPECT_OK(status);
    }
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), 4950u);
  });
  std::this_thread::sleep_for(3s);
  job.resume(1);
  job.finish_all();
}

// The loop has no recovery code. Each get is behind a write that waits for the paused node.
TEST(Pause, OfOneOfTwoNodesFailsNoCallOfATask) {
  Shape shape = ring(2, 1);
  shape.settings.push_back("FERRY_TIMEOUT=2s");
  Job job(shape);
  const ferry_address sum = {job.allocate(8), 0, 0}, input = {job.allocate(8), 0, 0};
  static ferry_tasks pool;
  static int64_t task;
  job.on(0, [=] { put(input, 42), flush(0); });
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(1, &sum.segment, 1, &pool); })); });
  job.on(0, [] { EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); })); });
  job.pause_node(1);
  await("node 0 to go on alone", [&] { return job.counter(0, &ferry_counters::failovers) >= 3; });
  job.start(0, [=] {
    for (int term = 0; term < 2; ++term) {
      int64_t value = 0;
      EXPECT_OK(ferry_get(&value, input, sizeof value, nullptr));
      EXPECT_OK(ferry_accumulate(sum, &value, sizeof value, FERRY_INT64, nullptr, nullptr));
    }
  });
  std::this_thread::sleep_for(3s);
  job.resume(1);
  job.finish(0);
  job.on_all([=] {
    EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); }));
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), 84u);
  });
  job.pause_node(1);
  job.on(0, [=] { put(input, 1), expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence); });  // The task is over.
  job.resume(1);
}

// As when the machine that keeps the log is paused. Nobody can take over from its node meanwhile.
TEST(Pause, OfANodeAndTheStoreOnlyDelaysAPool) {
  Shape shape = ring(2, 1);
  shape.settings.push_back("FERRY_TIMEOUT=2s");
  Job job(shape);
  static ferry_tasks pool;
  static int64_t task;
  job.on_all([] { ASSERT_OK(patiently([] { return ferry_tasks_begin(1, nullptr, 0, &pool); })); });
  job.pause_store();
  job.pause_node(0);
  job.start(1, [] { EXPECT_OK(ferry_tasks_next(pool, &task)); });
  std::this_thread::sleep_for(3s);
  job.resume(0);
  job.resume_store();
  job.finish(1);
  job.on_all([] {
    EXPECT_OK(patiently([] { return ferry_tasks_next(pool, &task); }));
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
  });
}

// The store stays away for longer than a timeout and twice FERRY_EXPEL together. The pool's counter is on node 0.
TEST(Pause, OfTheStoreForLongOnlyDelaysAPool) {
  Job job({2, 1, {"FERRY_LEASE=500ms", "FERRY_TIMEOUT=500ms", "FERRY_EXPEL=3s"}});
  static ferry_tasks pool;
  job.on_all([] { ASSERT_OK(patiently([] { return ferry_tasks_begin(1, nullptr, 0, &pool); })); });
  job.pause_store();
  job.crash_node(0);
  job.start(1, [] {
    int64_t task;
    ASSERT_OK(ferry_tasks_next(pool, &task));
    EXPECT_EQ(task, 0);
    ASSERT_OK(ferry_tasks_next(pool, &task));
    EXPECT_EQ(ferry_tasks_end(pool), FERRY_ERR_RANKS_FAILED);
  });
  std::this_thread::sleep_for(8s);
  job.resume_store();
  job.finish(1);
}

// Rank 1's timeout runs out before anybody suspects node 0, which has the pool's counter.
TEST(Pause, OnlyDelaysAPoolWhoseTimeoutIsBelowALease) {
  Job job({3, 1, {"FERRY_LEASE=2s", "FERRY_TIMEOUT=200ms", "FERRY_EXPEL=10min"}});
  static ferry_tasks pool;
  static int64_t task;
  job.on_all([] { ASSERT_OK(patiently([] { return ferry_tasks_begin(1, nullptr, 0, &pool); })); });
  job.pause_node(0);
  job.on(1, [] {
    EXPECT_OK(ferry_tasks_next(pool, &task));
    EXPECT_EQ(task, 0);
  });
  job.resume(0);
  job.on_all([] {
    while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) continue;
    EXPECT_OK(ferry_tasks_end(pool));
  });
}

// The new mirror of rank 4 can only be on node 1, which is paused. One put is confirmed before the crash.
TEST(Repair, NoFenceSucceedsOrWarnsWhileASecondCopyIsToCome) {
  Shape shape = ring(3, 2);
  shape.settings.push_back("FERRY_TIMEOUT=1s");
  Job job(shape);
  const ferry_address word = {job.allocate(8), 4, 0};
  job.on(4, [=] { put(word, 1), flush(4); });
  job.pause_node(1);
  job.crash_node(0);
  await("a fence that waits", [&] { return job.on(4, [] { return ferry_fence(); }) == FERRY_ERR_TIMEOUT; });
  job.on(5, [=] { put(word, 2), expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence); });
  job.resume(1);
  for (const int rank : {4, 5}) job.on(rank, [] { EXPECT_OK(patiently(ferry_fence)); });
  job.crash_node(2);
  job.on(2, [=] { EXPECT_EQ(get(word), 2u); });
}

// The two agents never run at once, so the copy advances by one window in each turn.
TEST(Repair, OneThatAdvancesOutlastsTheTimeoutOfAFenceAndAGet) {
  constexpr size_t kBytes = 128 * MiB;
  Job job({3, 2, {"FERRY_LEASE=8s", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1", "FERRY_LANES=1", "FERRY_TIMEOUT=3s"}});
  const ferry_address word = {job.allocate(8), 0, 0};
  job.on_all([] {
    ferry_segment ballast;
    ASSERT_OK(patiently([&] { return ferry_alloc(ferry_rank() == 0 ? kBytes : 0, nullptr, &ballast); }));
    for (size_t at = 0; ferry_rank() == 0 && at < kBytes; at += MiB) put_pattern({ballast, 0, at}, MiB, 1);
    ASSERT_OK(patiently(ferry_barrier));
  });
  job.pause_agent(2);
  job.crash_node(1);
  await("a failover", [&] { return job.counter(0, &ferry_counters::failovers) > 0; });
  job.start(0, [=] {
    put(word, 42);
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT);
  });
  job.start(1, [=] {
    uint64_t value = 0;
    ferry_status status = FERRY_OK;
    // The failover is counted before the lane closes the gate, so an early get may still read the old value.
    while (status == FERRY_OK && value == 0) status = ferry_get(&value, word, sizeof value, nullptr);
    EXPECT_STATUS(status, FERRY_ERR_UNREACHABLE);
  });
  const auto have_given_up = [&] { return job.has_finished(0) && job.has_finished(1); };
  for (int turn = 0; turn < 10 || (turn < 20 && !have_given_up()); ++turn) {
    job.pause_agent(0), job.resume(2), std::this_thread::sleep_for(100ms);
    job.pause_agent(2), job.resume(0), std::this_thread::sleep_for(300ms);
  }
  EXPECT_TRUE(have_given_up()) << "the calls wait for as long as the repair advances";
  for (const int rank : {0, 1}) job.finish(rank);
  job.resume(2);
  job.on(0, [] { EXPECT_OK(patiently(ferry_fence)); });
  job.on(1, [=] { EXPECT_EQ(get(word), 42u); });
}

TEST(Restart, AnEmptyAgentEndsTheLackOfProtection) {
  Shape shape = ring(2, 1);
  shape.restart_agents = true;
  Job job(shape);
  const ferry_address memory = {job.allocate(MiB), 1, 0};
  job.on(1, [=] { put_pattern(memory, MiB, 1), flush(1); });
  const pid_t old_agent = job.agent(1);
  job.crash_node(1);
  job.await_restart(1, old_agent);
  uint64_t added = 1;
  await("a flush without a warning", [&] {
    ++added;
    return job.on(0, [=] { return add_pattern(memory, MiB, 1), ferry_flush(1); }) == FERRY_OK;
  });
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, MiB, added)); });
}

// No lease runs out here. So only the proof that the old agent's processes have gone lets node 2 take over.
class RestartBeforeTakeover : public testing::Test {
 protected:
  RestartBeforeTakeover() {
    job.on(1, [word = word] { put(word, 42), flush(1); });
  }
  void expect_takeover() {
    job.on(0, [word = word] {
      uint64_t value = 0;
      EXPECT_OK(patiently([&] { return ferry_get(&value, word, sizeof value, nullptr); }));
      EXPECT_EQ(value, 42u);
    });
    job.await_mirrors();
  }

  Job job{{4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}, true}};
  const ferry_address word{job.allocate(8), 1, 0};
  const pid_t old_agent = job.agent(1);
};

TEST_F(RestartBeforeTakeover, CostsNoLeaseIfTheMirrorHearsOfBothAtOnce) {
  job.pause_agent(2);
  job.crash_node(1);
  job.await_restart(1, old_agent);
  job.resume(2);
  expect_takeover();
}

TEST_F(RestartBeforeTakeover, CostsNoLeaseIfAnOldRankLastsUntilAfterIt) {
  const pid_t old_rank = job.process_of(1);
  job.pause_rank(1);
  job.crash_agent(1);
  job.await_restart(1, old_agent);
  await("the mirror to wait for that rank", [&] { return job.counter(2, &ferry_counters::shards_at_risk) > 0; });
  kill(old_rank, SIGKILL);
  expect_takeover();
}

// In the end, two of the three agents have only what they caught up on.
TEST(Restart, EmptyAgentsCatchUpUnderLoad) {
  Shape shape = ring(3, 2);
  shape.restart_agents = true;
  Job job(shape);
  Load load(job);
  for (int node : {0, 1, 0}) {
    const pid_t old_agent = job.agent(node);
    job.crash_node(node);
    job.await_restart(node, old_agent);
    job.await_rounds(100);
    load.stop();
    job.on_all([] { EXPECT_PRED1(is_done, ferry_barrier()); });
    job.await_mirrors();
    load.audit();
    load.start();
  }
  load.stop();
  load.audit();
}

}  // namespace
}  // namespace ferry::test
