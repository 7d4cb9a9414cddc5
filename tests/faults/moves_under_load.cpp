// Every way to use memory at once, at sizes that the simulator does not reach, while shards are repaired and moved.
#include <unistd.h>

#include <cstdlib>
#include <random>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

// Four regions: filled, written in place, added to in a phase, and added to outside one. None begins on a block.
constexpr size_t kRegion = 1200 * KiB + 8, kHot = 200 * KiB, kPart = 4 * kRegion;
constexpr size_t kFilled = 0, kInPlace = kRegion, kSummed = 2 * kRegion, kAdded = 3 * kRegion;
constexpr uint64_t kSumsPerRank = 8;

ferry_segment newest;  // The rank's own handle.

void together(auto collective) { EXPECT_PRED1(is_done, patiently(collective)); }

void store_slowly(ferry_address at, uint64_t identity) {
  void* pointer;
  ASSERT_EQ(patiently([&] { return ferry_access_begin(at, kRegion, FERRY_WRITE, &pointer); }), FERRY_OK);
  const std::vector<uint64_t> words = pattern(kRegion, identity);
  for (size_t word = 0; word < words.size(); ++word) {
    static_cast<uint64_t*>(pointer)[word] = words[word];
    if (word % 32768 == 0) std::this_thread::sleep_for(2ms);
  }
  EXPECT_OK(ferry_access_end(pointer));
}

void write_regions(ferry_segment segment, uint64_t turn) {
  const int me = ferry_rank(), next = (me + 1) % ferry_size();
  EXPECT_OK(ferry_fill({segment, next, kFilled}, kRegion, FERRY_INT64, &turn, nullptr));
  store_slowly({segment, me, kInPlace}, turn);
  for (const int target : {me, next}) add_pattern({segment, target, kAdded}, kRegion, 1);
  together([&] { return ferry_accumulate_begin(segment); });
  for (uint64_t sum = 0; sum < kSumsPerRank; ++sum)
    for (int target = 0; target < ferry_size(); ++target) add_pattern({segment, target, kSummed}, kHot, 1);
  together([&] { return ferry_accumulate_end(segment); });
}

// The segment has been written in that many turns.
void check_regions(ferry_segment segment, int rank, uint64_t turn, uint64_t turns) {
  for (const size_t offset : {kFilled, kInPlace - 8}) EXPECT_EQ(get({segment, rank, offset}), turn);
  EXPECT_TRUE(holds_pattern({segment, rank, kInPlace}, kRegion, turn));
  EXPECT_TRUE(holds_pattern({segment, rank, kSummed}, kHot, turns * kSumsPerRank * ferry_size()));
  EXPECT_TRUE(holds_pattern({segment, rank, kAdded}, kRegion, 2 * turns));
}

// Sealed, so that both copies are read.
void check_all(ferry_segment segment, uint64_t turn, uint64_t turns) {
  together([&] { return ferry_seal(segment); });
  for (int rank = 0; rank < ferry_size(); ++rank) check_regions(segment, rank, turn, turns);
  together([&] { return ferry_unseal(segment); });
}

void take_turn(ferry_segment lasting, uint64_t turn) {
  if (turn > 1) together([] { return ferry_free(newest); });
  together([] { return ferry_alloc(kPart, nullptr, &newest); });
  for (const ferry_segment segment : {newest, lasting}) write_regions(segment, turn);
  check_all(newest, turn, 1);
  check_all(lasting, turn, turn);
}

TEST(Moves, EveryKindOfWriteSurvivesPausesAndDrains) {
  constexpr int kNodes = 4;
  constexpr uint64_t kTurns = 10;
  Job job({kNodes, 1, {"FERRY_LEASE=200ms", "FERRY_EXPEL=10min"}});
  const std::string drain = BINARY_DIRECTORY "/ferry drain >/dev/null 2>&1 --no-wait --force local-" +
                            std::to_string(job.on(0, [] { return getppid(); })) + " ";
  const ferry_segment lasting = job.allocate(kPart);
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE("--gtest_random_seed=" + std::to_string(testing::UnitTest::GetInstance()->random_seed()));
  for (uint64_t turn = 1; turn <= kTurns; ++turn) {
    const int node = random() % kNodes;
    job.start_all([=] { take_turn(lasting, turn); });
    std::this_thread::sleep_for(random() % 150 * 1ms);
    if (turn % 2 == 0) {
      EXPECT_EQ(std::system((drain + std::to_string(node) + (random() % 2 == 0 ? " --undo" : "")).c_str()), 0);
    } else {
      if (random() % 2 == 0)
        job.pause_node(node);
      else
        job.pause_agent(node);
      std::this_thread::sleep_for(200ms + random() % 150 * 1ms);
      job.resume(node);
    }
    job.finish_all();
  }
  job.await_mirrors();
  job.crash_node(random() % kNodes);
  job.on_all([=] { check_all(lasting, kTurns, kTurns); });
}

}  // namespace
}  // namespace ferry::test
