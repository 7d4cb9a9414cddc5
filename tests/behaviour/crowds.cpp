// The cost of a call must not grow with the number of threads, open accesses or rivals for a mutex.
// These compare processor time or count requests. A starved mutex is asked for more often, so they need free cores.
#include <ctime>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

std::clock_t processor_time_of(auto work) {
  const std::clock_t start = std::clock();
  work();
  return std::clock() - start;
}

void share_among_threads(int threads, int steps, auto step) {
  std::vector<std::jthread> all(threads);
  for (std::jthread& thread : all)
    thread = std::jthread([&] {
      for (int i = 0; i < steps / threads; ++i) step();
    });
}

uint64_t requests_served() {
  ferry_counters counters{.size = sizeof counters};
  EXPECT_OK(ferry_node_counters(&counters));
  return counters.requests_served;
}

class WithManyRanks : public InJob {
 protected:
  // The mutex is the last rank's, and guards a counter. Each turn takes four requests if nobody else wants it.
  void expect_few_requests_for(int64_t all_turns, int my_turns, int threads) {
    const ferry_address mutex{allocate(16), ranks - 1, 0}, counter{mutex.segment, mutex.rank, 8};
    const uint64_t before = requests_served();
    share_among_threads(threads, my_turns, [&] {
      ASSERT_OK(ferry_lock(mutex));
      const int64_t next = get<int64_t>(counter) + 1;
      EXPECT_OK(ferry_put(counter, &next, sizeof next, nullptr));
      EXPECT_OK(ferry_unlock(mutex));
    });
    EXPECT_OK(ferry_barrier());
    if (me != mutex.rank) return;
    EXPECT_EQ(get<int64_t>(counter), all_turns);
    EXPECT_LT((requests_served() - before) / all_turns, 25u);
  }
};
using WithACrowdedRank = WithManyRanks;

TEST_F(WithManyRanks, AMutexIsNotAskedForMoreOften) { expect_few_requests_for(int64_t{20} * ranks, 20, 1); }

TEST_F(WithACrowdedRank, AMutexIsNotAskedForMoreOften) { expect_few_requests_for(1600, me == 0 ? 1600 : 0, 160); }

TEST_F(WithACrowdedRank, ThreadsDoNotFightForBuffers) {
  const Bytes block(64 * KiB);
  const ferry_address to{allocate(block.size()), 1, 0};
  if (me != 0) return;
  const auto cost = [&](int threads) {
    return processor_time_of([&] {
      share_among_threads(threads, 16000, [&] { EXPECT_OK(ferry_put(to, block.data(), block.size(), nullptr)); });
      EXPECT_OK(ferry_fence());
    });
  };
  EXPECT_LT(cost(160), 5 * cost(4));
}

TEST_F(WithACrowdedRank, OpenAccessesDoNotSlowEachOther) {
  constexpr size_t kTile = 64, kMost = 20000;
  const ferry_segment segment = allocate(2 * kTile * kMost, {.unmirrored = true});
  const auto cost = [&](size_t count) {
    std::vector<void*> open;
    const auto begin = [&](size_t offset, size_t bytes, ferry_access mode) {
      EXPECT_OK(ferry_access_begin({segment, me, offset}, bytes, mode, &open.emplace_back()));
    };
    return processor_time_of([&] {
      begin(0, kTile * kMost, FERRY_READ);  // A long one lies before all tiles.
      for (size_t i = 0; i < count; ++i) {
        const ferry_address tile{segment, me, kTile * (kMost + i)};
        begin(kTile, kTile, FERRY_READ);
        begin(tile.offset, kTile, FERRY_WRITE);
        EXPECT_OK(ferry_put(tile, &i, sizeof i, nullptr));
        EXPECT_EQ(++*static_cast<size_t*>(open.back()), i + 1);
        EXPECT_EQ(get<size_t>(tile), i + 1);
      }
      for (; !open.empty(); open.pop_back()) EXPECT_OK(ferry_access_end(open.back()));
    });
  };
  EXPECT_LT(cost(kMost), 160 * cost(kMost / 40));
}

}  // namespace
}  // namespace ferry::test
