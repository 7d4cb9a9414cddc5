// Accesses in the caller's own memory, as Python's blocks are, and how they catch up with other ranks' writes.
#include <algorithm>
#include <atomic>
#include <thread>

#include "behaviour/fixture.h"
#include "lib/api/for_python.h"

namespace ferry::test {
namespace {

constexpr size_t kWords = 600'000;  // More than is fetched in one step.

// The next rank writes the memory on which this one has its access.
TEST_P(OnEveryPath, AnOwnCopyCatchesUpAndKeepsItsStores) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(kWords * 8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  std::vector<int64_t> copy(kWords);
  ASSERT_OK(ferry_access_begin_copy(at(0), kWords * 8, 8, FERRY_WRITE, copy.data()));
  copy[1] = -1;
  for (int64_t round = 1; round <= 4; ++round) {
    EXPECT_OK(ferry_access_refresh(copy.data(), false));
    EXPECT_OK(ferry_barrier());
    for (const size_t word : {size_t{0}, size_t{1}, kWords - 1})
      EXPECT_OK(ferry_put({segment, other, word * 8}, &round, 8, nullptr));
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_access_refresh(copy.data(), round % 2));
    EXPECT_EQ(copy[0], round);
    EXPECT_EQ(copy[1], -1);
    EXPECT_EQ(copy.back(), round);
  }
  copy[0] = 0;
  EXPECT_OK(ferry_access_end(copy.data()));
  EXPECT_EQ(get<int64_t>(at(0)), 0);
  EXPECT_EQ(get<int64_t>(at(8)), -1);
  EXPECT_EQ(get<int64_t>(at(kWords * 8 - 8)), 4);
}

TEST_P(OnEveryPath, AnOwnCopyLosesNoStoreOfAnotherThreadToCatchingUp) {
  constexpr int64_t kRounds = 20, kStored = 64;
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(2 * kStored * 8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  std::vector<int64_t> copy(2 * kStored);
  ASSERT_OK(ferry_access_begin_copy(at(0), copy.size() * 8, 8, FERRY_WRITE, copy.data()));
  std::atomic<bool> done = false;
  int64_t passes = 0;
  std::thread storing([&] {
    for (; !done; ++passes, std::this_thread::yield())
      for (int64_t i = 0; i < kStored; ++i) ++copy[2 * i];
  });
  for (int64_t round = 1; round <= kRounds; ++round) {
    EXPECT_OK(ferry_put({segment, other, size_t(2 * round + 1) * 8}, &round, 8, nullptr));
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_access_refresh(copy.data(), round % 2));
    EXPECT_EQ(copy[2 * round + 1], round);
  }
  done = true;
  storing.join();
  EXPECT_OK(ferry_access_end(copy.data()));
  for (size_t i = 0; i < kStored; ++i) EXPECT_EQ(get<int64_t>(at(2 * i * 8)), passes);
}

// A store counts at the end of the access, so it wins over a write that was fenced before that.
TEST_P(OnEveryPath, AnOwnCopyKeepsAStoreToTheVeryElementThatIsCatchingUp) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(kWords * 8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  std::vector<int64_t> copy(kWords);
  ASSERT_OK(ferry_access_begin_copy(at(0), kWords * 8, 8, FERRY_WRITE, copy.data()));
  EXPECT_OK(ferry_barrier());
  EXPECT_OK(ferry_put({segment, other, 0}, std::vector<int64_t>(kWords, 5).data(), kWords * 8, nullptr));
  EXPECT_OK(ferry_barrier());
  std::atomic<bool> done = false;
  size_t stored = 0;
  std::thread storing([&] {
    for (; !done && stored < kWords; std::this_thread::sleep_for(std::chrono::microseconds(100)))
      std::atomic_ref(copy[stored++]).store(-1);
  });
  EXPECT_OK(ferry_access_refresh(copy.data(), true));
  done = true;
  storing.join();
  EXPECT_OK(ferry_access_end(copy.data()));
  EXPECT_OK(ferry_get(copy.data(), at(0), kWords * 8, nullptr));
  EXPECT_EQ(size_t(std::ranges::count(copy, -1)), stored);
}

TEST_P(OnEveryPath, AnOwnCopyCatchesUpWithStoresMadeInPlace) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  alignas(16) int64_t copy = 0;
  ASSERT_OK(ferry_access_begin_copy(at(0), 8, 8, FERRY_WRITE, &copy));
  EXPECT_OK(ferry_access_refresh(&copy, false));
  EXPECT_OK(ferry_barrier());
  void* word = nullptr;
  ASSERT_OK(ferry_access_begin({segment, other, 0}, 8, FERRY_WRITE, &word));
  *static_cast<int64_t*>(word) = 5;
  EXPECT_OK(ferry_access_end(word));
  EXPECT_OK(ferry_barrier());
  EXPECT_OK(ferry_access_refresh(&copy, false));
  EXPECT_EQ(copy, 5);
  EXPECT_OK(ferry_access_end(&copy));
}

TEST_P(OnEveryPath, OnlyAnOpenOwnCopyCanCatchUp) {
  expose(64);
  void* data = nullptr;
  EXPECT_STATUS(ferry_access_refresh(&data, true), FERRY_ERR_ARGUMENT);
  ASSERT_OK(ferry_access_begin(at(0), 8, FERRY_READ, &data));
  EXPECT_STATUS(ferry_access_refresh(data, true), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_access_end(data));
}

// The copy stands for the first element, and the target for the second.
TEST_P(OnEveryPath, ASumInAnOwnCopyIsWarnedOnlyOfTheBytesThatStay) {
  expose(16, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double huge = 1e300, ones[2] = {1, 1};
  for (const size_t huge_at : {0, 1, 2}) {
    std::vector<double> copy(2);
    EXPECT_OK(ferry_fill(at(0), 16, FERRY_DOUBLE, nullptr, nullptr));
    if (huge_at < 2) {
      EXPECT_OK(ferry_put(at(8 * huge_at), &huge, 8, nullptr));
    }
    ASSERT_OK(ferry_access_begin_copy(at(0), 16, 8, FERRY_WRITE, copy.data()));
    copy[0] = huge_at == 2 ? huge : 5;
    EXPECT_OK(ferry_accumulate(at(0), ones, 16, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_access_end(copy.data()));
    EXPECT_STATUS(ferry_flush(target), huge_at == 0 ? FERRY_OK : FERRY_ERR_INEXACT) << huge_at;
    EXPECT_EQ(get<double>(at(0)), huge_at == 2 ? huge : 6);
  }
}

}  // namespace
}  // namespace ferry::test
