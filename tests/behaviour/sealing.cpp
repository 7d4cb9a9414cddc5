// Sealed segments, and the cache that they allow.
#include <array>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

ferry_counters counters() {
  ferry_counters counters = {sizeof counters};
  EXPECT_OK(ferry_node_counters(&counters));
  return counters;
}

TEST_P(OnEveryPath, ASealedSegmentRefusesEveryWrite) {
  fill(KiB);
  EXPECT_OK(ferry_seal(segment));
  int64_t word = 1;
  void* pointer;
  const ferry_shape shape = {1, {8}};
  const ferry_piece piece = {&word, 0, 8};
  for (ferry_status status :
       {ferry_put(at(0), &word, 8, nullptr), ferry_accumulate(at(0), &word, 8, FERRY_INT64, nullptr, nullptr),
        ferry_put_strided(at(0), &word, &shape, nullptr), ferry_put_vector(at(0), &piece, 1, nullptr),
        ferry_accumulate_strided(at(0), &word, &shape, FERRY_INT64, nullptr, nullptr),
        ferry_accumulate_vector(at(0), &piece, 1, FERRY_INT64, nullptr, nullptr),
        ferry_fetch_add(at(0), FERRY_INT64, 1, &word, nullptr), ferry_swap(at(0), FERRY_INT64, 1, &word, nullptr),
        ferry_compare_swap(at(0), FERRY_INT64, 0, 1, &word, nullptr), ferry_lock(at(0)),
        ferry_access_begin(at(0), 8, FERRY_WRITE, &pointer)})
    EXPECT_EQ(status, FERRY_ERR_STATE);
  expect_model();
}

TEST_P(OnEveryPath, EachSealingShowsItsOwnBytes) {
  fill(4 * MiB + 1234);
  for (int sealing = 0; sealing < 4; ++sealing) {
    EXPECT_OK(ferry_seal(segment));
    for (int i = 0; i < 60; ++i) expect_range(below(64 * KiB), 1 + below(i % 2 ? 100 : 140 * KiB));
    expect_range(model.size() - 2000, 2000);
    if (sealing == 2) expect_range(0, model.size());  // More than the cache holds.

    const ferry_shape shape = {2, {100, 150}, {0, 100}, {0, 1001}};
    Bytes rows(100 * 150), expected = rows;
    EXPECT_OK(ferry_get_strided(rows.data(), at(3), &shape, nullptr));
    for_each_row(shape, [&](size_t l, size_t r) { std::memcpy(&expected[l], &model[3 + r], 100); });
    EXPECT_TRUE(same_bits(rows, expected));

    EXPECT_OK(ferry_unseal(segment));
    put(0, random_bytes(random, 256 * KiB));
    put(model.size() - 100, random_bytes(random, 100));
    expect_range(0, 64 * KiB);
  }
}

TEST_F(InJob, AGetThatIsCollectedAfterUnsealingGivesTheSealedBytes) {
  constexpr size_t kBlock = 64 * KiB, kBlocks = 4;
  const ferry_segment segment = allocate(4 * MiB);
  const ferry_address far = {segment, (me + ranks_per_node()) % ranks, 0};
  for (int round = 0; round < 20; ++round) {
    const Bytes sealed = random_bytes(random, kBlocks * kBlock), later(sealed.size());
    EXPECT_OK(ferry_put(far, sealed.data(), sealed.size(), nullptr));
    EXPECT_OK(ferry_seal(segment));
    Bytes seen(sealed.size());
    ferry_request request;
    EXPECT_OK(ferry_get(seen.data(), far, seen.size(), &request));
    EXPECT_OK(ferry_unseal(segment));
    EXPECT_OK(ferry_put(far, later.data(), later.size(), nullptr));
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_wait(&request));
    EXPECT_TRUE(same_bits(seen, sealed));
  }
}

TEST_F(InJob, AllRanksReadSealedPartsOfUnevenSizes) {
  for (int generation = 0; generation < 3; ++generation) {
    const auto part_of = [&](int rank) {
      Random theirs(generation * ranks + rank);
      return random_bytes(theirs, std::array{2 * MiB + 1, 100ul, 0ul, 64 * KiB, 64 * KiB + 8}[rank % 5]);
    };
    const Bytes mine = part_of(me);
    ferry_segment segment;
    EXPECT_OK(ferry_alloc(mine.size(), nullptr, &segment));
    if (!mine.empty()) {
      EXPECT_OK(ferry_put({segment, me, 0}, mine.data(), mine.size(), nullptr));
    }
    EXPECT_OK(ferry_seal(segment));
    for (int rank = 0; rank < ranks; ++rank) {
      const Bytes part = part_of(rank);
      size_t size;
      EXPECT_OK(ferry_segment_size(segment, rank, &size));
      EXPECT_EQ(size, part.size());
      char byte;
      EXPECT_STATUS(ferry_get(&byte, {segment, rank, size}, 1, nullptr), FERRY_ERR_BOUNDS);
      for (int again = 0; size > 0 && again < 2; ++again) EXPECT_TRUE(same_bits(get({segment, rank, 0}, size), part));
    }
    EXPECT_OK(ferry_free(segment));  // Still sealed: the next generation must not find its blocks.
  }
}

// The popular blocks keep changing, so lines are replaced while other threads and ranks copy from them. Meanwhile
// another segment is sealed and unsealed, which makes its lines worthless.
TEST_F(InJob, ThreadsReadASealedSegmentWhileItsCacheChurns) {
  constexpr size_t kBlock = 64 * KiB, kBlocks = 48;
  const ferry_segment segment = allocate(kBlocks * kBlock), other = allocate(kBlock);
  const auto block_of = [](size_t rank, size_t block) { return std::vector<uint64_t>(kBlock / 8, rank << 32 | block); };
  for (size_t block = 0; block < kBlocks; ++block)
    EXPECT_OK(ferry_put({segment, me, block * kBlock}, block_of(me, block).data(), kBlock, nullptr));
  EXPECT_OK(ferry_seal(segment));
  std::vector<std::jthread> threads;
  for (int t = 0; t < 3; ++t)
    threads.emplace_back([&, own = Random(random())]() mutable {
      std::vector<uint64_t> seen(kBlock / 8);
      for (size_t i = 0; i < 600; ++i) {
        const int rank = own() % ranks;
        const size_t block = (i / 10 + own() % 4) % kBlocks;
        EXPECT_OK(ferry_get(seen.data(), {segment, rank, block * kBlock}, kBlock, nullptr));
        EXPECT_TRUE(seen == block_of(rank, block));
      }
    });
  for (int round = 0; round < 20; ++round) {
    EXPECT_OK(ferry_seal(other));
    for (int i = 0; i < 8; ++i) get({other, (me + i) % ranks, 0}, kBlock);
    EXPECT_OK(ferry_unseal(other));
  }
}

TEST_F(InJob, OnlySealedMemoryIsCached) {
  if (ranks == ranks_per_node()) GTEST_SKIP() << "this job has one node";
  for (const bool unmirrored : {true, false}) {
    const ferry_address far = {allocate(8 * MiB, {.unmirrored = unmirrored}), (me + ranks_per_node()) % ranks, 0};
    const auto reread = [&] {
      const ferry_counters before = counters();
      for (int i = 0; i < 50; ++i) get(far, 64 * KiB);
      return std::pair(counters().cache_hits - before.cache_hits, counters().cache_misses - before.cache_misses);
    };
    EXPECT_EQ(reread().first, 0u);
    EXPECT_OK(ferry_seal(far.segment));
    // One rank at a time, since the counters are the node's.
    for (int turn = 0; turn < ranks_per_node(); ++turn) {
      if (turn == me % ranks_per_node()) {
        const auto [hits, misses] = reread();
        // The part of a node's first rank is mirrored further on, unless there is only one other node.
        const bool may_be_mirrored_here = !unmirrored && (turn > 0 || ranks == 2 * ranks_per_node());
        const bool read_own_mirror = may_be_mirrored_here && misses == 0;
        EXPECT_TRUE(hits > 0 || read_own_mirror);
      }
      EXPECT_OK(ferry_barrier());
    }
  }
  EXPECT_OK(ferry_barrier());
  EXPECT_GT(counters().requests_served, 0u);
  EXPECT_GT(counters().bytes_sent, 64 * KiB);
}

}  // namespace
}  // namespace ferry::test
