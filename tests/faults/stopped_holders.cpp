// A rank that is stopped in the middle of a write to memory on its own node. Node n starts out mirrored on node n + 1.
#include <atomic>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 32 * KiB;  // Of the stopped write. A stripe covers 64 KiB.

Shape ring(int nodes) {
  return {nodes, 2, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1"}};
}

ferry_address beyond(ferry_address start, size_t bytes) { return {start.segment, start.rank, start.offset + bytes}; }

// Rank 1 has added pattern 1 to the first quarter of the bytes.
void stop_inside_a_write(Job& job, ferry_address memory) {
  job.start(1, [=] {
    stop_at_first_store(beyond(memory, kBytes / 4));
    add_pattern(memory, kBytes, 1);
  });
  job.await_paused(1);
}

void wake(Job& job) {
  job.resume(0);
  job.finish(1);
  job.on(1, [] { flush(0); });
}

TEST(StoppedHolder, MirroredBytesAreServedWithoutAFailoverAndItsWriteCountsOnce) {
  Job job({3, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address memory = {job.allocate(MiB), 0, 0};
  stop_inside_a_write(job, memory);
  for (int rank : {0, 4}) job.on(rank, [=] { add_pattern(memory, 2 * kBytes, 2 << rank), flush(0); });
  const auto check = [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 1 + 2 + 32)); };
  for (int rank : {0, 2}) job.on(rank, check);
  wake(job);
  job.on_all(check);
  EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 0u);
  job.crash_node(0);
  job.on_all(check);
}

// The rows of the stopped accumulate overlap each other, and later writes cover both them and the gaps between them.
TEST(StoppedHolder, AStridedWriteIsCompletedRowByRow) {
  Job job(ring(2));
  const ferry_address memory = {job.allocate(64 * KiB), 0, 0};
  job.start(1, [=] {
    stop_at_first_store(beyond(memory, 8 * KiB));
    const std::vector<int64_t> ones(512, 1);
    std::vector<ferry_piece> pieces;
    for (size_t offset : {0, 2, 8, 10, 20}) pieces.push_back({(void*)ones.data(), offset * KiB, 4 * KiB});
    EXPECT_OK(ferry_accumulate_vector(memory, pieces.data(), pieces.size(), FERRY_INT64, nullptr, nullptr));
  });
  job.await_paused(1);
  job.on(2, [=] { add_pattern(memory, kBytes, 4), flush(0); });
  const auto check = [=] {
    std::vector<uint64_t> expected = pattern(kBytes, 4), words(kBytes / 8);
    for (size_t offset : {0, 2, 8, 10, 20})
      for (size_t word = 0; word < 512; ++word) ++expected[offset * KiB / 8 + word];
    EXPECT_OK(patiently([&] { return ferry_get(words.data(), memory, kBytes, nullptr); }));
    EXPECT_TRUE(words == expected);
  };
  job.on(3, check);
  wake(job);
  job.on_all(check);
}

// The range is 2^53 quanta. The stopped sum leaves it or not, and a later one takes it back, or adds nothing.
TEST(StoppedHolder, AnExactSumWarnsAsIfItHadNotBeenStopped) {
  for (bool leaves_range : {false, true}) {
    Job job(ring(2));
    const ferry_address memory = {job.allocate(MiB, {.sums = FERRY_SUMS_EXACT, .quantum = 1}), 0, 0};
    const auto add = [=](double quarters) {
      const std::vector<double> terms(kBytes / 8, quarters * 0x1p51);
      EXPECT_OK(ferry_accumulate(memory, terms.data(), kBytes, FERRY_DOUBLE, nullptr, nullptr));
      return patiently([] { return ferry_flush(0); });
    };
    job.on(1, [=] { EXPECT_OK(add(leaves_range ? 3 : 0)); });
    job.start(1, [=] {
      stop_at_first_store(memory);
      EXPECT_EQ(add(3), leaves_range ? FERRY_ERR_INEXACT : FERRY_OK);
    });
    job.await_paused(1);
    job.on(2, [=] { EXPECT_PRED1(is_done, add(leaves_range ? -7 : 0)); });
    job.resume(0);
    job.finish(1);
  }
}

TEST(StoppedHolder, TwoCrashesOneAfterTheOtherLoseNothing) {
  Job job(ring(4));
  const ferry_address memory = {job.allocate(MiB), 0, 0};
  job.on(6, [=] { put_pattern(memory, kBytes, 8), flush(0); });
  stop_inside_a_write(job, memory);
  job.crash_node(1);
  await("a failover", [&] { return job.counter(0, &ferry_counters::failovers) > 0; });
  job.await_mirrors();
  job.crash_node(0);
  job.on(6, [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 9)); });
}

// Node 2 has no room for a new mirror until its ranks free their ballast.
TEST(StoppedHolder, WithNoMirrorLeftItsBytesAreServedAndProtectedAgain) {
  Shape shape = ring(3);
  shape.settings.push_back("FERRY_MEMORY=8MiB");
  Job job(shape);
  const ferry_address memory = {job.allocate(MiB), 0, 0};
  static ferry_segment ballast;
  job.on(4, [] {
    const int rank = 4;
    const ferry_alloc_options unmirrored{.size = sizeof unmirrored, .unmirrored = true};
    EXPECT_OK(ferry_alloc_group(&rank, 1, 7 * MiB / 2, &unmirrored, &ballast));
  });
  job.crash_node(1);
  await("a warning", [&] {
    return job.on(0, [=] { return put(beyond(memory, kBytes), 1), ferry_flush(0); }) == FERRY_ERR_UNPROTECTED;
  });
  stop_inside_a_write(job, memory);
  job.on(0, [=] { add_pattern(memory, kBytes, 2); });
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 3)); });
  job.on(4, [] { EXPECT_PRED1(is_done, patiently([] { return ferry_free(ballast); })); });
  await("no warning", [&] { return job.on(0, [] { return ferry_flush(0); }) == FERRY_OK; });
  job.resume(0);
  job.finish(1);
  job.on(1, [] { EXPECT_STATUS(ferry_flush(0), FERRY_ERR_UNPROTECTED); });  // As it was when the write was logged.
  job.on_all([=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 3)); });
}

// Rank 3 has a write waiting, which the column spans too.
TEST(StoppedHolder, HoldsUpNoColumnThatPassesOverItsBytes) {
  Job job(ring(2));
  const ferry_address start = {job.allocate(MiB, {.unmirrored = true}), 0, 0}, held = beyond(start, 128 * KiB);
  stop_inside_a_write(job, held);
  static constexpr ferry_shape kColumn{2, {8, 2}, {0, 8}, {0, 256 * KiB}};
  const auto expect_column = [=](uint64_t value) {
    uint64_t words[2] = {};
    EXPECT_OK(patiently([&] { return ferry_get_strided(words, start, &kColumn, nullptr); }));
    EXPECT_EQ(words[0] + words[1], 2 * value);
  };
  job.on(3, [=] {
    put(held, 7);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
    expect_column(0);
  });
  for (const int rank : {0, 2})
    job.on(rank, [=] {
      const uint64_t words[2] = {rank + 1u, rank + 1u};
      EXPECT_OK(ferry_put_strided(start, words, &kColumn, nullptr));
      flush(0);
      expect_column(rank + 1);
      uint64_t torn[2];
      const ferry_shape into_them{2, {8, 2}, {0, 8}, {0, 128 * KiB + kBytes - 8}};
      expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get_strided(torn, start, &into_them, nullptr); });
    });
  wake(job);
}

TEST(StoppedHolder, OnUnmirroredMemoryOnlyItsOwnBytesWait) {
  Job job(ring(2));
  const ferry_address memory = {job.allocate(8 * MiB, {.unmirrored = true}), 0, 0};
  const ferry_address same_stripe = beyond(memory, kBytes), alias = beyond(memory, 4 * MiB),
                      later = beyond(memory, MiB);
  stop_inside_a_write(job, memory);
  job.on(2, [=] {
    add_pattern(memory, kBytes, 2);
    put(later, 7);
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
    EXPECT_EQ(get(alias), 0u);
  });
  for (int rank : {0, 3})
    job.on(rank, [=] {
      for (ferry_address free : {same_stripe, alias}) {
        put_pattern(free, kBytes, 5 + rank), flush(0);
        EXPECT_TRUE(holds_pattern(free, kBytes, 5 + rank));
      }
      EXPECT_EQ(get(later), 0u) << "a write overtook a blocked one of the same rank";
      uint64_t word;
      expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&word, memory, sizeof word, nullptr); });
    });
  job.on(0, [=] {
    void* word;
    EXPECT_OK(ferry_pointer(same_stripe, &word));
    for (uint64_t value = 1; value < 100; ++value) {
      put(same_stripe, value);
      ASSERT_EQ(*static_cast<volatile uint64_t*>(word), value) << "a put within the node returned before it was made";
      ferry_request request;
      int64_t old = 0;
      EXPECT_OK(ferry_fetch_add(same_stripe, FERRY_INT64, 100, &old, &request));
      ASSERT_EQ(*static_cast<volatile uint64_t*>(word), value + 100) << "and so did an atomic";
      EXPECT_OK(ferry_wait(&request));
      EXPECT_EQ(uint64_t(old), value);
    }
  });
  wake(job);
  job.on(2, [] { flush(0); });
  job.on_all([=] {
    EXPECT_TRUE(holds_pattern(memory, kBytes, 3));
    EXPECT_EQ(get(later), 7u);
  });
}

// The stopped rank shares a stripe with the word, so the write is left to the agent.
TEST(StoppedHolder, AWriteWithinTheNodeSaysSoIfAPausedAgentHasNotMadeIt) {
  Job job(ring(2));
  const ferry_address memory = {job.allocate(MiB, {.unmirrored = true}), 0, 0}, word = beyond(memory, kBytes);
  for (const uint64_t form : {1, 2, 3, 4}) {
    stop_inside_a_write(job, memory);
    job.pause_agent(0);
    job.on(0, [=] {
      ferry_request request{};
      expect_timeout(FERRY_ERR_TIMEOUT, [&] {
        if (form == 4) return ferry_swap(word, FERRY_INT64, form, nullptr, &request);
        if (form == 3) return ferry_fill(word, sizeof form, FERRY_INT64, &form, nullptr);
        return ferry_put(word, &form, sizeof form, form == 2 ? &request : nullptr);
      });
    });
    wake(job);
    job.on(0, [=] {
      void* pointer;
      flush(0);
      EXPECT_OK(ferry_pointer(word, &pointer));
      EXPECT_EQ(*static_cast<volatile uint64_t*>(pointer), form);
    });
  }
}

// Another thread's put gets stuck while the atomics are being made. Each is done, or leaves a request that tells of it.
TEST(StoppedHolder, AnAtomicUnderAReadAccessThatTimesOutCanBeResumed) {
  constexpr size_t kThreads = 8;
  static std::atomic<size_t> started;
  Job job(ring(2));
  const ferry_address memory = {job.allocate(MiB, {.unmirrored = true}), 0, 0}, words = beyond(memory, 64 * KiB);
  stop_inside_a_write(job, memory);
  job.pause_agent(0);
  job.on(0, [=] {
    void* data = nullptr;
    ASSERT_OK(ferry_access_begin(words, 8 * kThreads, FERRY_READ, &data));
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < kThreads; ++i)
      threads.emplace_back([word = beyond(words, 8 * i)] {
        ferry_status status;
        ++started;
        do status = ferry_fetch_add(word, FERRY_INT64, 1, nullptr, nullptr);
        while (status == FERRY_OK);
        ferry_request request{};
        if (status == FERRY_ERR_TIMEOUT) {
          EXPECT_OK(ferry_resume(&request));
        }
        EXPECT_OK(ferry_abandon(&request));
      });
    while (started < kThreads) std::this_thread::yield();
    const uint64_t value = 1;
    // On a busy machine an atomic may have been left to the agent first, and the put is then refused.
    const ferry_status status = ferry_put(beyond(memory, kBytes), &value, sizeof value, nullptr);
    EXPECT_TRUE(status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE);
    threads.clear();
    EXPECT_OK(ferry_access_end(data));
  });
  wake(job);
}

TEST(StoppedHolder, TheMutexOfARankThatDiedWithABlockedWriteIsTakenOver) {
  for (bool unmirrored : {false, true}) {
    Job job(ring(3));
    const ferry_address memory = {job.allocate(MiB, {.unmirrored = unmirrored}), 0, 0};
    const ferry_address mutex = {job.allocate(8), 5, 0};
    job.on(2, [=] { EXPECT_OK(patiently([&] { return ferry_lock(mutex); })); });
    stop_inside_a_write(job, memory);
    job.on(2, [=] { add_pattern(memory, kBytes, 2); });
    job.crash_rank(2);
    job.on(4, [=] { EXPECT_TRUE(is_done(patiently([&] { return ferry_lock(mutex); }))); });
    wake(job);
    job.expect_failures_reported();
    job.on_all([=] { EXPECT_TRUE(holds_pattern(memory, kBytes, unmirrored ? 1 : 3)); });
  }
}

TEST(StoppedHolder, InsideAnAccessItDelaysNeitherWritesNorARepair) {
  Job job(ring(3));
  const ferry_address memory = {job.allocate(MiB), 0, 0}, next = beyond(memory, 8);
  static void* word;
  job.on(1, [=] {
    EXPECT_OK(patiently([&] { return ferry_access_begin(memory, 8, FERRY_WRITE, &word); }));
    *static_cast<uint64_t*>(word) = 5;
  });
  job.pause_rank(1);
  job.crash_node(1);
  job.on(4, [=] { put(next, 6), flush(0); });
  job.await_mirrors();
  job.resume(0);
  job.on(1, [] {
    EXPECT_OK(ferry_access_end(word));
    flush(0);
  });
  job.crash_node(0);
  job.on(4, [=] { EXPECT_EQ(get(memory) + get(next), 11u); });
}

}  // namespace
}  // namespace ferry::test
