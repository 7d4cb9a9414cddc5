// Accesses in the caller's own memory that own their bytes, as Python's blocks do.
#include <algorithm>
#include <atomic>
#include <thread>

#include "behaviour/fixture.h"
#include "lib/api/for_python.h"

namespace ferry::test {
namespace {

constexpr size_t kWords = 600'000;  // Many pieces.

struct OpenBlock {
  OpenBlock(ferry_address at, size_t count, ferry_access access = FERRY_WRITE) : words(count) {
    EXPECT_OK(ferry_block_begin(at, count * 8, access, words.data(), &conflict));
  }
  bool ends_in_conflict() {
    EXPECT_OK(ferry_access_end(words.data()));
    return conflict != 0;
  }

  std::vector<int64_t> words;
  int conflict = 0;
};

void add_to(ferry_address at, int64_t term) {
  EXPECT_OK(ferry_accumulate(at, &term, 8, FERRY_INT64, nullptr, nullptr));
}

// The next rank writes the memory on which this one has its block.
TEST_P(OnEveryPath, ABlockFindsAnotherRanksSumAndKeepsIt) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(kWords * 8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  for (const size_t word : {size_t{0}, kWords / 2, kWords - 1}) {
    for (const int stores : {0, 1, 2}) {  // It only reads; it may write, and changes nothing; it changes all.
      const auto before = get<int64_t>(at(word * 8));
      OpenBlock block(at(0), kWords, stores > 0 ? FERRY_WRITE : FERRY_READ);
      if (stores == 2)
        for (int64_t& value : block.words) value += 100;
      EXPECT_OK(ferry_barrier());
      add_to({segment, other, word * 8}, 1);
      EXPECT_OK(ferry_barrier());
      EXPECT_TRUE(block.ends_in_conflict());
      EXPECT_EQ(get<int64_t>(at(word * 8)), before + 1);
      EXPECT_OK(ferry_barrier());
    }
  }
}

TEST_P(OnEveryPath, ABlockFindsTheStoreOfAnotherRanksAccessAndKeepsIt) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose(8);
  const int other = int(gather({target})[(me + 1) % ranks]);
  OpenBlock block(at(0), 1);
  block.words[0] = 7;
  EXPECT_OK(ferry_barrier());
  void* word = nullptr;
  ASSERT_OK(ferry_access_begin({segment, other, 0}, 8, FERRY_WRITE, &word));
  *static_cast<int64_t*>(word) = 5;
  EXPECT_OK(ferry_access_end(word));
  EXPECT_OK(ferry_barrier());
  EXPECT_TRUE(block.ends_in_conflict());
  EXPECT_EQ(get<int64_t>(at(0)), 5);
}

TEST_P(OnEveryPath, ABlockLosesNoStoreOfAnotherThreadToTheRanksOwnCalls) {
  constexpr size_t kStored = 64;
  expose(2 * kStored * 8);
  OpenBlock block(at(0), 2 * kStored);
  std::atomic<bool> done = false;
  int64_t passes = 0;
  std::thread storing([&] {
    for (; !done; ++passes, std::this_thread::yield())
      for (size_t i = 0; i < kStored; ++i) ++block.words[2 * i];
  });
  for (size_t i = 0; i < kStored; ++i) {
    add_to(at((2 * i + 1) * 8), 3);
    EXPECT_OK(ferry_block_check(block.words.data()));
  }
  done = true;
  storing.join();
  EXPECT_FALSE(block.ends_in_conflict());
  for (size_t i = 0; i < 2 * kStored; ++i) EXPECT_EQ(get<int64_t>(at(i * 8)), i % 2 == 0 ? passes : 3);
}

TEST_P(OnEveryPath, ABlockOwnsNoNeighbouringByte) {
  if (ranks == 1) GTEST_SKIP() << "no other rank writes";
  expose((kWords + 2) * 8, {.sums = FERRY_SUMS_EXACT});  // So its puts are packed.
  const int other = int(gather({target})[(me + 1) % ranks]);
  OpenBlock block(at(8), kWords);
  std::ranges::fill(block.words, std::bit_cast<int64_t>(7.0));
  EXPECT_OK(ferry_barrier());
  for (const size_t word : {size_t{0}, kWords + 1}) add_to({segment, other, word * 8}, 1);
  EXPECT_OK(ferry_barrier());
  EXPECT_FALSE(block.ends_in_conflict());
  std::vector<double> found(kWords);
  EXPECT_OK(ferry_get(found.data(), at(8), kWords * 8, nullptr));
  EXPECT_EQ(size_t(std::ranges::count(found, 7.0)), kWords);
  EXPECT_EQ(get<int64_t>(at(0)) + get<int64_t>(at((kWords + 1) * 8)), 2);
}

// A sum that came between the comparison and the store would be missing from the total.
TEST_P(OnEveryPath, BlocksAndSumsThatRaceLoseNothing) {
  constexpr int64_t kRounds = 200;
  expose(8);
  const ferry_address counter{segment, int(gather({target})[0]), 0};
  int64_t counted = 0;
  for (int64_t round = 0; round < kRounds; ++round) {
    OpenBlock block(counter, 1);
    ++block.words[0];
    counted += block.ends_in_conflict() ? 0 : 1;
    if (round % 4 == 0) add_to(counter, 1), ++counted;
  }
  EXPECT_OK(ferry_allreduce(&counted, 1, FERRY_INT64, FERRY_SUM));
  EXPECT_EQ(get<int64_t>(counter), counted);
  EXPECT_GT(counted, ranks * kRounds / 4);
}

TEST_P(OnEveryPath, ABlockOverlapsNoOtherAccessUnlessBothOnlyRead) {
  expose(32);
  for (const ferry_access first : {FERRY_READ, FERRY_WRITE}) {
    OpenBlock block(at(0), 2, first);
    EXPECT_FALSE(OpenBlock(at(16), 2).ends_in_conflict());
    for (const ferry_access second : {FERRY_READ, FERRY_WRITE}) {
      const ferry_status expected = first == FERRY_READ && second == FERRY_READ ? FERRY_OK : FERRY_ERR_STATE;
      int64_t word = 0;
      int conflict = 0;
      void* pointer = nullptr;
      EXPECT_STATUS(ferry_block_begin(at(8), 8, second, &word, &conflict), expected);
      EXPECT_STATUS(ferry_access_begin(at(8), 8, second, &pointer), expected);
      if (expected != FERRY_OK) continue;
      EXPECT_OK(ferry_access_end(&word));
      EXPECT_OK(ferry_access_end(pointer));
    }
    EXPECT_FALSE(block.ends_in_conflict());
  }
}

TEST_P(OnEveryPath, OnlyAnOpenBlockCanBeChecked) {
  expose(64);
  void* data = nullptr;
  EXPECT_STATUS(ferry_block_check(&data), FERRY_ERR_ARGUMENT);
  ASSERT_OK(ferry_access_begin(at(0), 8, FERRY_READ, &data));
  EXPECT_STATUS(ferry_block_check(data), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_access_end(data));
}

// The first element has a store, and the second has none.
TEST_P(OnEveryPath, ASumInABlockIsWarnedOnlyOfTheBytesThatStay) {
  expose(16, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double huge = 1e300;
  const std::array ones{1.0, 1.0};
  for (const size_t huge_at : {0, 1, 2}) {
    EXPECT_OK(ferry_fill(at(0), 16, FERRY_DOUBLE, nullptr, nullptr));
    if (huge_at < 2) {
      EXPECT_OK(ferry_put(at(8 * huge_at), &huge, 8, nullptr));
    }
    OpenBlock block(at(0), 2);
    block.words[0] = std::bit_cast<int64_t>(huge_at == 2 ? huge : 5);
    EXPECT_OK(ferry_accumulate(at(0), ones.data(), 16, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_FALSE(block.ends_in_conflict());
    EXPECT_STATUS(ferry_flush(target), huge_at == 0 ? FERRY_OK : FERRY_ERR_INEXACT) << huge_at;
    EXPECT_EQ(get<double>(at(0)), huge_at == 2 ? huge : 6);
  }
}

}  // namespace
}  // namespace ferry::test
