// What a flush and an atomic promise about the processor's own buffers.
#include <atomic>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

// Two threads each write the number of the round, and get the other's word. Of any two writes, one was complete
// before the get that follows the other began. So at most one of the two gets may miss.
void expect_no_get_to_pass(ferry_segment segment, auto complete_write) {
  if (ferry_size() > 1) GTEST_SKIP() << "it needs the cores to itself";
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer puts too many instructions between the store and the load";
#endif
  constexpr int64_t kRounds = 1'000'000;
  // Made in advance, since reading an address that has just been stored can wait for all earlier stores.
  const std::vector<ferry_address> words{{segment, 0, 0}, {segment, 0, 64 * KiB}};
  std::vector<int64_t> seen[2] = {std::vector<int64_t>(kRounds + 1), std::vector<int64_t>(kRounds + 1)};
  std::atomic<int> errors = 0;
  const auto write = [&](int side) {
    for (int64_t round = 1; round <= kRounds; ++round)
      if (complete_write(words[side], round) || ferry_get(&seen[side][round], words[1 - side], 8, nullptr)) ++errors;
  };
  // A write stays longer in its processor while another wants the same lines.
  const auto watch = [&](std::stop_token stop, int side) {
    for (int64_t word; !stop.stop_requested();) errors += ferry_get(&word, words[side], 8, nullptr) != FERRY_OK;
  };
  {
    const std::jthread watchers[] = {std::jthread(watch, 0), std::jthread(watch, 1)};
    const std::jthread writers[] = {std::jthread(write, 0), std::jthread(write, 1)};
  }
  int both_missed = 0;
  for (int64_t round = 1; round <= kRounds; ++round) {
    const int64_t missed = seen[0][round] + 1;
    both_missed += missed <= kRounds && seen[1][missed] < round;
  }
  EXPECT_EQ(errors, 0);
  EXPECT_EQ(both_missed, 0);
}

TEST_F(InJob, AGetDoesNotPassAFlushedPut) {
  expect_no_get_to_pass(allocate(128 * KiB), [](const ferry_address& word, const int64_t& value) {
    return ferry_put(word, &value, 8, nullptr) || ferry_flush(0);
  });
}

TEST_F(InJob, AGetDoesNotPassAnAtomicThatHasGivenItsOldValue) {
  expect_no_get_to_pass(allocate(128 * KiB), [](const ferry_address& word, int64_t value) {
    int64_t old;
    return ferry_swap(word, FERRY_INT64, value, &old, nullptr);
  });
}

}  // namespace
}  // namespace ferry::test
