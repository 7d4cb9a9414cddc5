// A recall of a node's surplus, while ranks are at work in it.
#include "memory/node/surplus.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <deque>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "lib/node/op_pool.h"
#include "memory/node/cache.h"
#include "memory/node/node_file.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNodeOf[] = {0};

class Surplus : public testing::Test {
 protected:
  Surplus() { memory.header().exposed = 32 * MiB; }

  std::uint64_t taken() const {
    struct stat about {};
    fstat(file.fd(), &about);
    return about.st_blocks * 512;
  }
  void recall() {
    recall_surplus(memory);
    while (file.heap().sweep()) continue;
  }
  void borrow_buffers() {
    ASSERT_TRUE(reserve_pages(memory.at(memory.staging(0)), kHugePageBytes));
    extra.lendable = kHugePageBytes / kMaxPayload;
  }

  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{MiB}, .cache = Size{8 * MiB}, .memory = Size{GiB}}};
  const NodeMemory& memory = file.memory();
  ExtraBuffers& extra = memory.local_rank(0).extra_buffers;
  Cache cache{memory, [](SegmentId, std::uint64_t) { return false; }};
};

TEST_F(Surplus, GoesBackToTheMachine) {
  const std::uint64_t before = taken();
  borrow_buffers();
  cache.grow();
  EXPECT_GE(taken(), before + 6 * MiB);
  recall();
  EXPECT_LT(taken(), before + 64 * KiB);
  EXPECT_EQ(cache.bytes() + extra.bytes(), 0u);
}

TEST_F(Surplus, LeavesBuffersThatAreInUseToTheirRank) {
  borrow_buffers();
  extra.state = ExtraBuffers::in_use;
  *memory.at(memory.staging(0)) = std::byte{7};
  recall();
  EXPECT_EQ(*memory.at(memory.staging(0)), std::byte{7});
  EXPECT_EQ(extra.state, ExtraBuffers::recalled);
}

TEST_F(Surplus, IsNotBorrowedWhileARepairLacksRoom) {
  memory.header().repair_lacks_room = true;
  cache.grow();
  EXPECT_EQ(cache.bytes(), 0u);
}

TEST_F(Surplus, NoReaderTakesADiscardedLineForData) {
  const std::vector<std::byte> line(Cache::kLineBytes, std::byte{7});
  const CacheKey key{SegmentId{1}, 1, 0, 0};
  const auto fill = [&] {
    cache.grow();
    for (int misses = 0; misses < 4; ++misses) ASSERT_FALSE(cache.read(key, [](const std::byte*) {}));
    cache.insert(key, line);
    ASSERT_TRUE(cache.read(key, [](const std::byte*) {}));
  };
  fill();
  EXPECT_FALSE(cache.read(key, [&](const std::byte*) { recall(); }));
  fill();  // It begins with misses, in the set that held the line.
}

// It starts with 4 MiB, which are 64 lines. Each block is full of its own number.
class CrowdedCache : public testing::Test {
 protected:
  explicit CrowdedCache(std::uint32_t nodes_on_machine = 2) {
    for (std::uint32_t node = 0; node < nodes_on_machine; ++node) memory.entry(NodeId{node}).same_machine = true;
    memory.header().exposed = 32 * MiB;
    cache.grow();
  }

  // Returns whether it was a hit.
  bool get(std::uint64_t block, bool may_insert = true) {
    if (is_hurried) memory.header().cache_grows_at = Instant{};
    const CacheKey key{SegmentId{1}, sealing, block * Cache::kLineBytes, 0};
    const std::vector<std::uint64_t> words(Cache::kLineBytes / 8, block + 1);
    std::vector<std::uint64_t> copy(words.size());
    const bool hit = cache.read(key, [&](const std::byte* line) { std::memcpy(copy.data(), line, Cache::kLineBytes); });
    EXPECT_TRUE(!hit || copy == words) << block;
    if (!hit && may_insert) cache.insert(key, std::as_bytes(std::span(words)));
    return hit;
  }
  int hits_in_last_of(int sweeps, int blocks) {
    int hits = 0;
    for (int i = 0; i < sweeps * blocks; ++i) hits += get(i % blocks) && i / blocks == sweeps - 1;
    return hits;
  }

  static constexpr std::uint32_t kNodes = 1000;
  static Layout layout() {
    std::vector<std::uint32_t> node_of(kNodes);
    std::iota(node_of.begin(), node_of.end(), 0);
    return Layout(node_of);
  }

  NodeFile file{NodeId{0}, layout(), {.staging = Size{MiB}, .cache = Size{GiB}, .memory = Size{GiB}}};
  const NodeMemory& memory = file.memory();
  std::uint64_t sealing = 1;
  bool is_hurried = true;
  Cache cache{memory, [this](SegmentId id, std::uint64_t its) { return id == SegmentId{1} && its == sealing; }};
};

TEST_F(CrowdedCache, GrowsOnlyWhileMissesFindItFull) {
  EXPECT_GE(hits_in_last_of(30, 160), 2 * 64);
  EXPECT_LT(cache.bytes(), 32 * MiB);
}

TEST_F(CrowdedCache, LosesNoLineByGrowingAndStopsAtWhatTheNodeExposes) {
  hits_in_last_of(1, 200);
  std::vector<int> held;
  for (int block = 0; block < 200; ++block)
    if (get(block, false)) held.push_back(block);
  ASSERT_GE(held.size(), 64u);
  for (int block = 200; block < 5000; ++block) {
    for (int i = 0; i < 4; ++i) ASSERT_TRUE(get(held[(4 * block + i) % held.size()], false));
    get(block, block > 1000);
  }
  EXPECT_EQ(cache.bytes(), 32 * MiB);
}

TEST_F(CrowdedCache, GrowsByNoMoreThanFourStepsInASecond) {
  is_hurried = false;
  const Instant began = Clock::now();
  hits_in_last_of(3, 400);
  EXPECT_GT(cache.bytes(), 4 * MiB);
  EXPECT_LE(cache.bytes(), 4 * MiB + (1 + (Clock::now() - began) / 250ms) * 8 * MiB);
}

TEST_F(CrowdedCache, DoesNotGrowForNewSealingsOfTheSameFewBlocks) {
  for (; sealing < 200; ++sealing) hits_in_last_of(1, 8);
  EXPECT_EQ(cache.bytes(), 4 * MiB);
}

TEST_F(CrowdedCache, TakesOnlyItsShareOfAMachineWithManyNodes) {
  for (std::uint32_t node = 0; node < kNodes; ++node) memory.entry(NodeId{node}).same_machine = true;
  cache.grow();
  hits_in_last_of(10, 400);
  EXPECT_LE(cache.bytes(), 4 * MiB + slack_of_memory() / 2 / kNodes);
}

TEST_F(CrowdedCache, GoesBackAndStaysAwayWhileARepairLacksRoom) {
  hits_in_last_of(10, 400);
  ASSERT_GT(cache.bytes(), 16 * MiB);
  memory.header().repair_lacks_room = true;
  recall_surplus(memory);
  while (file.heap().sweep()) hits_in_last_of(1, 400);
  EXPECT_EQ(hits_in_last_of(3, 400), 0);
  EXPECT_EQ(cache.bytes(), 0u);
}

// It may have 128 MiB, of which all beyond the first 32 are excess.
class CacheOfALoneNode : public CrowdedCache {
 protected:
  CacheOfALoneNode() : CrowdedCache(1) { is_hurried = false; }
  void SetUp() override {
    bool are_huge;
    ASSERT_TRUE(reserve_pages(memory.at(memory.cache()), kHugePageBytes, are_huge));
    if (!are_huge) GTEST_SKIP() << "this kernel gives no huge pages";
  }
};

// 1,000 blocks are 62 MiB, and the least misses are one for each.
TEST_F(CacheOfALoneNode, KeepsUpWithBlocksThatAreAskedForAgain) {
  std::vector<double> popularity(1000);
  for (std::size_t block = 0; block < popularity.size(); ++block) popularity[block] = 1.0 / (block + 1);
  std::discrete_distribution<int> zipf(popularity.begin(), popularity.end());
  std::mt19937 random(popularity.size());
  std::set<int> asked;
  std::size_t misses = 0;
  for (int i = 0; i < 10000; ++i) misses += !get(*asked.insert(zipf(random)).first);
  EXPECT_LT(misses, asked.size() * 3 / 2);
  EXPECT_GT(cache.excess(), 0u);
}

TEST_F(CacheOfALoneNode, TakesNoExcessForBlocksThatAreReadOnceBesideAHotOne) {
  is_hurried = true;
  for (int block = 1; block < 10000; ++block) get(0), get(block);
  EXPECT_EQ(cache.excess(), 0u);
}

TEST_F(CacheOfALoneNode, GrowsForBlocksThatWerePopularWhileItCouldNot) {
  memory.header().repair_lacks_room = true;
  for (int i = 0; i < 100 * 800; ++i) get(i / 32 % 800);
  memory.header().cache_credit = 0;
  memory.header().repair_lacks_room = false;
  for (int i = 0; i < 32 * 800; ++i) get(i / 32, i % 32 == 31);
  EXPECT_GT(cache.bytes(), 50 * MiB);
}

TEST_F(CacheOfALoneNode, PaysBackOnlyWhatExceedsTheSpareMemoryAndRecallsNothingElse) {
  hits_in_last_of(10, 1500);
  const std::uint64_t excess = cache.excess();
  ASSERT_GT(excess, 32 * MiB);
  for (const std::uint64_t spare : {excess, 16 * MiB, 0 * MiB}) {
    cache.fit_into(spare);
    EXPECT_TRUE(may_borrow(memory, MiB));
    while (file.heap().sweep()) continue;
    EXPECT_EQ(cache.bytes(), 32 * MiB + spare);
  }
  EXPECT_GT(hits_in_last_of(1, 1500), 0);
}

// The parameter is FERRY_STAGING.
class BuffersUnderRecalls : public testing::TestWithParam<std::uint64_t> {
 protected:
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{GetParam()}, .memory = Size{GiB}}};
  const NodeMemory& memory = file.memory();
  OpPool pool{memory, 0};
  static constexpr OpUse kUses[] = {OpUse::ordinary, OpUse::get, OpUse::sealed_get};
};
INSTANTIATE_TEST_SUITE_P(Of, BuffersUnderRecalls, testing::Values(MiB, 8 * MiB, GiB));

// A rank that is refused waits for one of its ops, so there must be one.
TEST_P(BuffersUnderRecalls, AnEmptyPoolRefusesNothing) {
  recall_surplus(memory);
  for (const OpUse use : kUses)
    for (std::size_t bytes = 1; bytes <= kMaxPayload; bytes *= 2) {
      const std::optional<OpSlot> slot = pool.take(shard_of(Rank{0}), bytes, use, false);
      ASSERT_TRUE(slot) << bytes;
      pool.give_back(*slot);
    }
}

TEST_P(BuffersUnderRecalls, KeepTheirBytes) {
  const auto lane = [this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
      recall_surplus(memory);
      while (file.heap().sweep()) continue;
    }
  };
  const std::jthread one(lane), other(lane);
  std::mt19937 random(GetParam());
  std::deque<std::pair<OpSlot, std::vector<std::byte>>> ops;
  for (int step = 0; step < 20000; ++step) {
    const std::vector<std::byte> data(kMaxPayload >> random() % 8, std::byte(step | 1));
    const auto slot =
        pool.take(shard_of(Rank{0}, ShardKind(random() % 2 == 0)), data.size(), kUses[random() % 3], false);
    ASSERT_TRUE(slot || !ops.empty());
    if (slot) std::ranges::copy(ops.emplace_back(*slot, data).second, pool.buffer(*slot));
    for (const std::size_t left = random() % 16; ops.size() > left; ops.pop_front()) {
      const auto& [oldest, bytes] = ops.front();
      ASSERT_EQ(std::memcmp(pool.buffer(oldest), bytes.data(), bytes.size()), 0);
      pool.give_back(oldest);
    }
  }
}

}  // namespace
}  // namespace ferry
