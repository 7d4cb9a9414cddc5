// A rank writes to bytes that it has open on its own node, while the agents that should apply the write are paused.
#include <array>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

class UnderAnAccess : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kWords = 8;
  static inline uint64_t* words;
  static inline int64_t old;

  // Rank 0 opens all words but the first and the last.
  void open(ferry_access mode) {
    job.on(0, [=, memory = memory] {
      await_in_place(memory);
      ASSERT_OK(ferry_access_begin(word(memory, 1), 8 * (kWords - 2), mode, reinterpret_cast<void**>(&words)));
      --words;
    });
  }
  void expect_words(int rank, std::array<uint64_t, kWords> expected) {
    job.on(rank, [=, memory = memory] {
      for (size_t i = 0; i < kWords; ++i) EXPECT_EQ(get(word(memory, i)), expected[i]) << "word " << i;
    });
  }
  static ferry_address word(ferry_address memory, size_t index) { return {memory.segment, memory.rank, 8 * index}; }

  Job job{{3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}}};
  const ferry_address memory = {job.allocate(4 * KiB), 0, 0};
};

INSTANTIATE_TEST_SUITE_P(OwnAgentOrMirror, UnderAnAccess, testing::Values(0, 1));

TEST_P(UnderAnAccess, WritesReturnInTimeAndLandOnNoLaterStore) {
  open(FERRY_WRITE);
  job.pause_agent(GetParam());
  job.on(0, [memory = memory] {
    const uint64_t seven = 7, ones[kWords] = {1, 1, 1, 1, 1, 1, 1, 1};
    void* inner;
    EXPECT_OK(ferry_fill(memory, sizeof ones, FERRY_INT64, &seven, nullptr));
    words[1] = 10;
    EXPECT_OK(ferry_accumulate(memory, ones, sizeof ones, FERRY_INT64, nullptr, nullptr));
    words[2] += 20;
    EXPECT_OK(ferry_put(word(memory, 3), &seven, 8, nullptr));
    words[3] += 30;
    words[4] = 40;
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_fetch_add(word(memory, 4), FERRY_INT64, 2, &old, nullptr); });
    words[4] += 400;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_access_begin(word(memory, 5), 8, FERRY_WRITE, &inner); });
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
  });
  job.resume(GetParam());
  job.on(0, [] {
    ferry_request request;
    EXPECT_OK(ferry_resume(&request));
    EXPECT_OK(patiently([&] { return ferry_wait(&request); }));
    EXPECT_EQ(old, 40);
    flush(0);
    EXPECT_OK(ferry_access_end(words + 1));
    flush(0);
  });
  expect_words(2, {8, 11, 28, 37, 442, 8, 8, 8});
  job.crash_node(0);
  expect_words(2, {8, 11, 28, 37, 442, 8, 8, 8});
}

TEST_P(UnderAnAccess, ItsEndFollowsThePutUnderIt) {
  open(FERRY_WRITE);
  job.pause_agent(GetParam());
  job.on(0, [memory = memory] {
    put(word(memory, 1), 1), put(word(memory, 2), 20);
    words[2] = 22;
    EXPECT_OK(ferry_access_end(words + 1));
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
  });
  job.resume(GetParam());
  job.on(0, [] { flush(0); });
  job.crash_node(0);
  expect_words(2, {0, 1, 22, 0, 0, 0, 0, 0});
}

TEST_P(UnderAnAccess, AStoreThatASumHasMetReachesTheMirrorWithTheEnd) {
  open(FERRY_WRITE);
  job.on(0, [memory = memory] {
    const int64_t two = 2;
    words[1] = 40;
    EXPECT_OK(ferry_accumulate(word(memory, 1), &two, 8, FERRY_INT64, nullptr, nullptr));
    flush(0);
  });
  job.pause_agent(GetParam());
  job.on(0, [] {
    EXPECT_OK(ferry_access_end(words + 1));
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
  });
  job.resume(GetParam());
  job.on(0, [] { flush(0); });
  job.crash_node(0);
  expect_words(2, {0, 42, 0, 0, 0, 0, 0, 0});
}

TEST_P(UnderAnAccess, OneToUnmirroredMemoryEndsOnlyAfterEarlierWritesToTheSameTarget) {
  const ferry_address flag = {job.allocate(8, {.unmirrored = true}), 0, 0};
  job.on(0, [=] { ASSERT_OK(ferry_access_begin(flag, 8, FERRY_WRITE, reinterpret_cast<void**>(&words))); });
  job.pause_agent(GetParam());
  job.on(0, [memory = memory] {
    put(memory, 1);
    *words = 2;
    expect_timeout(FERRY_ERR_UNREACHABLE, [] { return ferry_access_end(words); });
  });
  job.resume(GetParam());
  job.on(0, [] { EXPECT_OK(patiently([] { return ferry_access_end(words); })); });
  job.on(2, [=, memory = memory] { EXPECT_TRUE(get(flag) == 2 && get(memory) == 1); });
}

TEST_P(UnderAnAccess, AnInnerAccessEndsInTimeAndLandsOnNoLaterStore) {
  static uint64_t* inner;
  open(FERRY_WRITE);
  job.on(0, [memory = memory] {
    ASSERT_OK(patiently([&] { return ferry_access_begin(memory, 24, FERRY_WRITE, reinterpret_cast<void**>(&inner)); }));
  });
  job.pause_agent(GetParam());
  job.on(0, [] {
    inner[0] = inner[1] = inner[2] = 1;
    EXPECT_OK(ferry_access_end(inner));
    words[2] += 1;
  });
  job.resume(GetParam());
  job.on(0, [] {
    flush(0);
    EXPECT_OK(ferry_access_end(words + 1));
    flush(0);
  });
  expect_words(2, {1, 1, 2});
}

TEST_P(UnderAnAccess, AFlushedWriteOutlastsItsRankOrItsNode) {
  open(FERRY_WRITE);
  job.on(0, [memory = memory] {
    const uint64_t terms[3] = {1, 2, 3};
    for (int times = 0; times < 2; ++times)
      EXPECT_OK(ferry_accumulate(memory, terms, sizeof terms, FERRY_INT64, nullptr, nullptr));
    flush(0);
    words[1] = words[5] = 99;
  });
  GetParam() == 0 ? job.crash_rank(0) : job.crash_node(0);
  job.expect_failures_reported();
  expect_words(2, {2, 4, 6});
}

// A repeated sum goes through the agent, and the next follows it there.
TEST_P(UnderAnAccess, ForReadingASumTimesOutAndCountsOnce) {
  const auto add = [memory = memory] {
    const uint64_t one = 1;
    return ferry_accumulate(word(memory, 1), &one, 8, FERRY_INT64, nullptr, nullptr);
  };
  open(FERRY_READ);
  job.pause_agent(GetParam());
  job.on(0, [=] {
    EXPECT_OK(add());
    expect_timeout(FERRY_ERR_TIMEOUT, add);
    expect_timeout(FERRY_ERR_UNREACHABLE, add);
  });
  job.resume(GetParam());
  job.on(0, [] {
    flush(0);
    EXPECT_EQ(words[1], 2u);
    EXPECT_OK(ferry_access_end(words + 1));
  });
  expect_words(2, {0, 2});
}

// In some rounds the lane comes to the atomic only after the end, and to all that went before it sooner.
TEST(AnAtomic, GivesItsOldValueThoughItsAccessEndsFirst) {
  Job job({2, 1});
  job.on(0, [memory = ferry_address{job.allocate(8), 0, 0}] {
    await_in_place(memory);
    for (int64_t round = 0; round < 300; ++round) {
      void* pointer;
      int64_t old;
      ferry_request request;
      ASSERT_OK(ferry_access_begin(memory, 8, FERRY_WRITE, &pointer));
      ASSERT_OK(ferry_fetch_add(memory, FERRY_INT64, 1, &old, &request));
      ASSERT_OK(ferry_access_end(pointer));
      ASSERT_OK(ferry_wait(&request));
      ASSERT_EQ(old, round);
      flush(0);
    }
  });
}

// The access is never ended, so the last copy has only what the sums brought it, and what the repair did.
TEST(Repair, CountsEachSumUnderAWriteAccessOnce) {
  constexpr size_t kBytes = 600 * KiB;
  Job job({4, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address memory = {job.allocate(kBytes), 0, 0}, stop = {memory.segment, 3, 0};
  job.on(0, [=] {
    void* pointer;
    await_in_place(memory);
    ASSERT_OK(patiently([&] {
      return ferry_access_begin({memory.segment, 0, KiB}, kBytes / 2, FERRY_WRITE, &pointer);
    }));
  });
  job.start(0, [=] {
    int64_t sums = 0;
    do add_pattern(memory, kBytes, 1), ++sums;
    while (get(stop) == 0);
    flush(0);
    return sums;
  });
  job.crash_node(1);
  job.on(3, [=] { put({memory.segment, 1, 0}, 1), flush(1); });  // This waits for the failover and a repair.
  job.on(3, [=] { put(stop, 1), flush(3); });
  const int64_t sums = job.finish(0);
  job.await_mirrors();
  job.crash_node(0);
  job.on(3, [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, sums)); });
}

TEST(AnAccessThatOutlastsARepair, ShowsItsStoreOnlyOnceItHasEnded) {
  Job job({3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_address at = {job.allocate(16), 0, 0};
  static uint64_t* word;
  job.on(0, [=] {
    await_in_place(at);
    ASSERT_OK(ferry_access_begin(at, 8, FERRY_WRITE, reinterpret_cast<void**>(&word)));
    *word = 7;
  });
  job.crash_node(1);
  job.on(0, [=] { put({at.segment, 0, 8}, 1), flush(0); });
  job.await_mirrors();
  job.on(2, [=] { EXPECT_EQ(get(at), 0u); });
  job.pause_agent(2);
  job.on(0, [] {
    EXPECT_OK(ferry_access_end(word));
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
  });
  job.resume(2);
  job.on(0, [] { flush(0); });
  job.crash_node(0);
  job.on(2, [=] { EXPECT_EQ(get(at), 7u); });
}

// A repeated sum goes by the agent, and so does the put behind it. The flag is unmirrored, so it is raised at once.
TEST(AnEndedAccess, UndoesNoAtomicThatHasSeenItsStore) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment data = job.allocate(16), flags = job.allocate(8, {.unmirrored = true});
  job.on_all([=] {
    const ferry_address at = {data, 0, 0}, count = {data, 0, 8}, flag = {flags, 1, 0};
    for (int64_t value = 1000; value <= 100'000; value += 1000) {
      int64_t *mine, one = 1, old = 0;
      if (ferry_rank() == 0) {
        ASSERT_OK(ferry_access_begin(at, 8, FERRY_WRITE, reinterpret_cast<void**>(&mine)));
        *mine = value;
        for (int i = 0; i < 2; ++i) EXPECT_OK(ferry_accumulate(count, &one, 8, FERRY_INT64, nullptr, nullptr));
        EXPECT_OK(ferry_access_end(mine));
        put(flag, value);
      } else if (ferry_rank() == 1) {
        while (get(flag) != uint64_t(value)) continue;
        EXPECT_OK(ferry_fetch_add(at, FERRY_INT64, 1, &old, nullptr));
      }
      EXPECT_OK(ferry_barrier());
      if (old == value) EXPECT_EQ(get(at), uint64_t(value + 1));
      EXPECT_OK(ferry_barrier());
    }
  });
}

}  // namespace
}  // namespace ferry::test
