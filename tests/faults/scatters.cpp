// Scatters, extremes and batches of small accumulates, while nodes are paused and killed.
#include <random>

#include "faults/job.h"
#include "faults/steps.h"
#include "support/scattered.h"

namespace ferry::test {
namespace {

// Pattern 1 for every rank, in a jumbled order.
Scattered<uint64_t> all_words(size_t bytes, int first_rank = 0) {
  const std::vector<uint64_t> words = pattern(bytes, 1);
  Scattered<uint64_t> all;
  for (size_t i = 0, word = 0; i < words.size(); ++i, word = (word + 4099) % words.size())
    for (int rank = 0; rank < ferry_size(); ++rank) all.add((first_rank + rank) % ferry_size(), 8 * word, words[word]);
  return all;
}

ferry_status add_all(ferry_segment segment, size_t bytes) {
  const auto all = all_words(bytes);
  return ferry_scatter_accumulate(all.in(segment), all.values.data(), FERRY_INT64, nullptr);
}

// Rank 0 begins with the paused rank 1, and has more for it than its buffers hold. The other shares come after that.
TEST(AScatter, IsAcceptedForAllRanksOrForNoneWhileOneIsPaused) {
  static constexpr size_t kBytes = MiB;
  Job job({3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_STAGING=1MiB"}});
  const ferry_segment segment = job.allocate(kBytes, {.unmirrored = 1});
  job.pause_node(1);
  job.on(0, [=] {
    auto all = all_words(kBytes, 1);
    const auto add = [&] { return ferry_scatter_accumulate(all.in(segment), all.values.data(), FERRY_INT64, nullptr); };
    expect_timeout(FERRY_ERR_TIMEOUT, add);
    expect_timeout(FERRY_ERR_UNREACHABLE, add);
    all = all_words(kBytes, 0);  // Its first share is accepted, and so all are.
    expect_timeout(FERRY_ERR_TIMEOUT, add);
    flush(2), flush(0);
  });
  job.on(2, [=] {
    for (const int rank : {0, 2}) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kBytes, 2));
    const auto some = all_words(64);
    std::vector<uint64_t> got(some.values.size());
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_gather(got.data(), some.in(segment), 8); });
    EXPECT_EQ(got, std::vector<uint64_t>(got.size()));
  });
  job.resume(1);
  job.on(0, [] { flush(1); });
  job.on(2, [=] {
    for (const int rank : {0, 1, 2}) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kBytes, 2));
  });
}

TEST(AScatter, IsRefusedIfOnePartIsKnownToBeLost) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = job.allocate(64, {.unmirrored = 1});
  job.crash_node(2);
  job.expect_failures_reported();
  job.on(0, [=] {
    auto some = all_words(64);
    EXPECT_STATUS(ferry_gather(some.values.data(), some.in(segment), 8), FERRY_ERR_LOST);
    EXPECT_STATUS(add_all(segment, 64), FERRY_ERR_LOST);
    for (const int rank : {0, 1}) EXPECT_TRUE(holds_pattern({segment, rank, 0}, 64, 0));
  });
}

// Rank 2's agent is paused while it adds, so its accumulates could all travel as one.
TEST(SmallAccumulates, WaitForAStoppedRankOnlyFromTheFirstOnItsBytes) {
  Job job({2, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_segment segment = job.allocate(MiB, {.unmirrored = 1});
  const auto word = [=](size_t number) { return ferry_address{segment, 0, number * 64 * KiB}; };
  job.start(1, [=] {
    stop_at_first_store(word(3));
    add_pattern(word(3), 8, 1);
  });
  job.await_paused(1);
  job.pause_agent(1);
  job.on(2, [=] {
    for (const size_t number : {0, 1, 3, 4}) add_pattern(word(number), 8, 2);
  });
  job.resume(1);
  for (const int rank : {2, 0})
    job.on(rank, [=] {
      for (const size_t number : {1, 2}) {
        uint64_t seen = 0;
        EXPECT_OK(ferry_get(&seen, word(number), sizeof seen, nullptr));
        EXPECT_EQ(seen, number == 1 ? pattern(8, 2)[0] : 0);
      }
    });
  job.resume(0);
  job.finish(1);
  job.on(2, [=] { EXPECT_TRUE(holds_pattern(word(3), 8, 3) && holds_pattern(word(4), 8, 2)); });
}

// What was sent to the paused node, or waits for it as a mirror, is unconfirmed when it crashes, and is sent again.
TEST(AScatter, AndSmallAccumulatesCountOnceThroughACrash) {
  static constexpr size_t kBytes = 16 * KiB;
  Job job({.nodes = 3, .ranks_per_node = 2});
  const ferry_segment segment = job.allocate(kBytes);
  job.pause_node(1);
  for (const int rank : {0, 1, 4, 5}) {
    job.on(rank, [=] { EXPECT_OK(add_all(segment, kBytes)); });
    job.start(rank, [=] {
      const auto all = all_words(kBytes);
      for (size_t i = 0; i < all.values.size(); ++i)
        EXPECT_OK(ferry_accumulate({segment, all.ranks[i], all.offsets[i]}, &all.values[i], 8, FERRY_INT64, nullptr,
                                   nullptr));
    });
  }
  job.crash_node(1);
  job.finish_all();
  job.expect_failures_reported();
  const auto expect_sums = [=] {
    for (int rank = 0; rank < ferry_size(); ++rank) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kBytes, 8));
  };
  job.on(0, expect_sums);
  job.await_mirrors();
  job.crash_node(2);
  job.on(0, expect_sums);
  job.on_all([] { EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED); });
}

// One op each would fill the rank's share long before the last. Nothing has to send the batches on their way.
TEST(SmallAccumulates, AreBatchedWhileTheLaneIsAwayAndNeedNoFlush) {
  static constexpr size_t kBytes = 32 * KiB;
  Job job({2, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address memory{job.allocate(kBytes), 1, 0};
  job.pause_agent(0);
  job.on(0, [=] {
    const std::vector<uint64_t> words = pattern(kBytes, 1);
    for (size_t i = 0; i < words.size(); ++i)
      ASSERT_OK(ferry_accumulate({memory.segment, 1, 8 * i}, &words[i], 8, FERRY_INT64, nullptr, nullptr));
  });
  job.resume(0);
  await("the sums", [&] { return job.on(1, [=] { return bool(holds_pattern(memory, kBytes, 1)); }) != 0; });
  job.on(0, [] { flush(1); });
}

TEST(Extremes, LeaveTheSameBitsInBothCopies) {
  static constexpr size_t kCount = 512;
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_address memory{job.allocate(8 * kCount, {.sums = FERRY_SUMS_EXACT}), 1, 0};
  job.on_all([=] {
    std::mt19937_64 random(ferry_rank());
    for (const ferry_reduction which : {FERRY_MIN, FERRY_MAX, FERRY_MIN}) {
      std::vector<uint64_t> terms(kCount);  // Zeros and the least denormals of either sign, and a few NaNs.
      for (uint64_t& term : terms) term = random() % 40 == 0 ? random() | 0x7ff1ULL << 48 : random() & (1ULL << 63 | 1);
      EXPECT_OK(ferry_combine(memory, terms.data(), 8 * kCount, FERRY_DOUBLE, which, nullptr));
    }
    EXPECT_OK(ferry_barrier());
  });
  const auto digest = [=] {
    std::string bytes(8 * kCount, 0);
    EXPECT_OK(ferry_get(bytes.data(), memory, bytes.size(), nullptr));
    EXPECT_NE(bytes, std::string(8 * kCount, 0));
    return int64_t(std::hash<std::string>()(bytes));
  };
  const int64_t of_primary = job.on(0, digest);
  job.crash_node(1);
  EXPECT_EQ(job.on(0, digest), of_primary);
  job.expect_failures_reported();
}

}  // namespace
}  // namespace ferry::test
