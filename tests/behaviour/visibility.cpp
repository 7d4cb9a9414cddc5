// What a flush promises about the processor's own buffers.
#include <atomic>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

// Two threads each put the number of the round, flush, and get the other's word. Of any two puts, one was flushed
// before the get that follows the other began. So at most one of the two gets may miss.
TEST_F(InJob, AGetDoesNotPassAFlushedPut) {
  if (ranks > 1) GTEST_SKIP() << "it needs the cores to itself";
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer puts too many instructions between the store and the load";
#endif
  constexpr int64_t kRounds = 1'000'000;
  const ferry_segment segment = allocate(128 * KiB);
  // Made in advance, since reading an address that has just been stored can wait for all earlier stores.
  const std::vector<ferry_address> words{{segment, 0, 0}, {segment, 0, 64 * KiB}};
  std::vector<int64_t> seen[2] = {std::vector<int64_t>(kRounds + 1), std::vector<int64_t>(kRounds + 1)};
  std::atomic<int> errors = 0;
  const auto write = [&](int side) {
    for (int64_t round = 1; round <= kRounds; ++round)
      if (ferry_put(words[side], &round, 8, nullptr) || ferry_flush(0) ||
          ferry_get(&seen[side][round], words[1 - side], 8, nullptr))
        ++errors;
  };
  // A put stays longer in its processor while another wants the same lines.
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

}  // namespace
}  // namespace ferry::test
