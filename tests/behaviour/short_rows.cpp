// Many short rows, which have loops of their own, travel as lists, and are batched if each has its own call.
#include <algorithm>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

TEST_P(OnEveryPath, VectorsOfEqualRowsApplyInOrder) {
  constexpr size_t kPart = 200 * KiB;
  for (const ferry_type type : kTypes) {
    fill(kPart, type, {.sums = type % 2 == 0 ? FERRY_SUMS_SERIAL : FERRY_SUMS_EXACT, .quantum = 0x1p-20});
    for (const size_t count : {size_t{2}, size_t{70}, size_t{10000}}) {
      const size_t bytes = size_of(type) * (count == 70 ? 3 : 1);
      Bytes local = random_values(random, type, count * bytes);
      const Bytes scale = random_values(random, type, size_of(type));
      std::vector<ferry_piece> pieces(count);
      const auto aim = [&] {
        for (size_t i = 0; i < count; ++i)
          pieces[i] = {&local[i * bytes], below(kPart - 64) / alignment_of(type) * alignment_of(type), bytes};
      };
      aim();
      EXPECT_OK(ferry_put_vector(at(0), pieces.data(), count, nullptr));
      for (const ferry_piece& piece : pieces) std::memcpy(&model[piece.offset], piece.local, bytes);
      aim();
      EXPECT_OK(ferry_accumulate_vector(at(0), pieces.data(), count, type, scale.data(), nullptr));
      for (size_t i = 0; i < count; ++i)
        accumulate(&model[pieces[i].offset], &local[i * bytes], bytes, type, scale.data(), type % 2 * 0x1p-20);
      EXPECT_OK(ferry_get_vector(at(1), pieces.data(), count, nullptr));
      for (const ferry_piece& piece : pieces) ASSERT_EQ(std::memcmp(&model[piece.offset + 1], piece.local, bytes), 0);
    }
    expect_model();
  }
}

// The first run's vector ascends. The second's is shuffled, and so long that it is sorted in halves.
TEST_F(InJob, ATasksLongVectorCountsOnceInAnyOrder) {
  constexpr size_t kWords = 600'000;
  const ferry_address sums{allocate(me == ranks - 1 ? 8 * kWords : 0), ranks - 1, 0};
  std::vector<int64_t> terms(me == 0 ? kWords : 0), found(terms.size());
  std::vector<ferry_piece> pieces;
  for (size_t word = 0; word < terms.size(); ++word)
    if (below(2) == 0) terms[word] = int64_t(word), pieces.push_back({&terms[word], 8 * word, 8});
  ferry_tasks pool;
  ASSERT_OK(ferry_tasks_begin(1, &sums.segment, 1, &pool));
  for (int64_t task = 0, runs = 0; me == 0 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    EXPECT_OK(ferry_accumulate_vector(sums, pieces.data(), pieces.size(), FERRY_INT64, nullptr, nullptr));
    if (++runs > 1) continue;
    std::ranges::shuffle(pieces, random);
    EXPECT_OK(ferry_tasks_give_back(pool));
  }
  EXPECT_OK(ferry_tasks_end(pool));
  EXPECT_OK(ferry_get(found.data(), sums, 8 * found.size(), nullptr));
  EXPECT_TRUE(found == terms);
}

// Serial sums round differently in any other order, and a sum that passed a put would be lost.
TEST_P(OnEveryPath, SmallAccumulatesKeepTheirPlaceAmongOtherWrites) {
  fill(256, FERRY_DOUBLE);
  const Bytes scale = random_values(random, FERRY_DOUBLE, 8);
  for (int call = 0; call < 6000; ++call) {
    const size_t offset = 8 * below(30), kind = call < 2000 ? 3 : below(40);
    const Bytes values = random_values(random, FERRY_DOUBLE, kind == 1 ? 16 : 8);
    if (kind == 0)
      put(offset, values);
    else
      add(offset, values, FERRY_DOUBLE, kind == 2 ? scale.data() : nullptr);
    if (call % 500 == 0) expect_range(0, 256);
  }
  expect_model();
}

TEST_P(OnEveryPath, EachThreadsSmallAccumulatesFollowItsPuts) {
  constexpr int64_t kThreads = 3, kRounds = 100, kTerms = 9, kOne = 1;
  expose(8 * kThreads * kRounds);
  std::vector<std::jthread> threads(kThreads);
  for (int64_t thread = 0; thread < kThreads; ++thread)
    threads[thread] = std::jthread([&, thread] {
      for (int64_t word = thread; word < kThreads * kRounds; word += kThreads) {
        EXPECT_OK(ferry_put(at(8 * word), &word, 8, nullptr));
        for (int term = 0; term < kTerms; ++term)
          EXPECT_OK(ferry_accumulate(at(8 * word), &kOne, 8, FERRY_INT64, nullptr, nullptr));
      }
    });
  threads.clear();
  for (int64_t word = 0, sum = kTerms; word < kThreads * kRounds; ++word, ++sum) std::memcpy(&model[8 * word], &sum, 8);
  expect_model();
}

}  // namespace
}  // namespace ferry::test
