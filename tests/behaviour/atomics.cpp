// Atomics and mutexes.
#include <algorithm>
#include <numeric>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

TEST_P(OnEveryPath, AtomicsReturnTheOldValueAndWrapRound) {
  expose(32);
  for (ferry_type type : {FERRY_INT32, FERRY_INT64}) {
    const ferry_address word = at(type == FERRY_INT32 ? 4 : 16);
    const int64_t largest = type == FERRY_INT32 ? INT32_MAX : INT64_MAX;
    int64_t old = -1;
    EXPECT_OK(ferry_fetch_add(word, type, largest, &old, nullptr));
    EXPECT_EQ(old, 0);
    EXPECT_OK(ferry_fetch_add(word, type, 1, &old, nullptr));
    EXPECT_EQ(old, largest);
    EXPECT_OK(ferry_swap(word, type, -5, &old, nullptr));
    EXPECT_EQ(old, -largest - 1);
    EXPECT_OK(ferry_compare_swap(word, type, 5, 9, &old, nullptr));
    EXPECT_EQ(old, -5);
    EXPECT_OK(ferry_compare_swap(word, type, -5, 9, &old, nullptr));
    EXPECT_EQ(old, -5);
    EXPECT_OK(ferry_fetch_add(word, type, -2, nullptr, nullptr));
    model[word.offset] = 7;
  }
  expect_model();
}

TEST_P(OnEveryPath, OutstandingAtomicsKeepTheirOrderAmongAccumulates) {
  expose(8);
  std::vector<int64_t> olds(3000);
  std::vector<ferry_request> requests(olds.size());
  const int64_t ten = 10;
  for (size_t i = 0; i < olds.size(); ++i) {
    EXPECT_OK(ferry_fetch_add(at(0), FERRY_INT64, 1, &olds[i], &requests[i]));
    EXPECT_OK(ferry_accumulate(at(0), &ten, 8, FERRY_INT64, nullptr, nullptr));
  }
  for (size_t i = olds.size(); i-- > 0;) {
    EXPECT_OK(ferry_wait(&requests[i]));
    EXPECT_EQ(olds[i], 11 * static_cast<int64_t>(i));
  }
}

TEST_F(InJob, ASharedCounterHandsOutEachNumberOnce) {
  for (bool unmirrored : {false, true}) {
    const ferry_address counter = {allocate(8, {.unmirrored = unmirrored}), ranks - 1, 0};
    std::vector<int64_t> tickets(400);
    for (size_t i = 0; i < tickets.size(); i += 2) {
      EXPECT_OK(ferry_fetch_add(counter, FERRY_INT64, 1, &tickets[i], nullptr));
      int64_t& seen = tickets[i + 1] = tickets[i] + 1;
      for (int64_t expected = -1; seen != expected;) {
        expected = seen;
        EXPECT_OK(ferry_compare_swap(counter, FERRY_INT64, expected, expected + 1, &seen, nullptr));
      }
    }
    std::vector<int64_t> all = gather(tickets), each(all.size());
    std::ranges::sort(all);
    std::iota(each.begin(), each.end(), 0);
    EXPECT_EQ(all, each);
  }
}

TEST_F(InJob, AMutexProtectsDataOnAnotherRank) {
  constexpr int kRounds = 40;
  for (bool unmirrored : {false, true}) {
    const ferry_segment segment = allocate(16, {.unmirrored = unmirrored});
    const ferry_address mutex = {segment, 0, 0}, total = {segment, ranks - 1, 8};
    for (int round = 0; round < kRounds; ++round) {
      EXPECT_OK(ferry_lock(mutex));
      const int64_t next = get<int64_t>(total) + 1;
      EXPECT_OK(ferry_put(total, &next, 8, nullptr));
      EXPECT_OK(ferry_unlock(mutex));
    }
    EXPECT_OK(ferry_barrier());
    EXPECT_EQ(get<int64_t>(total), kRounds * ranks);
  }
}

TEST_F(InJob, OnlyItsHolderUnlocksAMutex) {
  const ferry_address mutex = {allocate(8), 0, 0};
  if (me == 0) {
    EXPECT_OK(ferry_lock(mutex));
  }
  EXPECT_OK(ferry_barrier());
  const int64_t held = get<int64_t>(mutex);
  if (me != 0) {
    EXPECT_NE(ferry_unlock(mutex), FERRY_OK);
  }
  EXPECT_EQ(get<int64_t>(mutex), held);
  EXPECT_OK(ferry_barrier());
  if (me == 0) {
    EXPECT_OK(ferry_unlock(mutex));
  }
}

}  // namespace
}  // namespace ferry::test
