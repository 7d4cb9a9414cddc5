// Allocation, groups, barriers and reductions.
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <span>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

TEST_F(InJob, RanksAreNumberedNodeByNode) {
  const auto all = gather({me});
  for (int rank = 0; rank < ranks; ++rank) {
    EXPECT_EQ(all[rank], rank);
    EXPECT_EQ(ferry_node_of(rank), rank / ranks_per_node());
    EXPECT_FALSE(ferry_rank_failed(rank));
  }
  EXPECT_EQ(ferry_node_of(-1), -1);
  EXPECT_EQ(ferry_node_of(ranks), -1);
}

TEST_F(InJob, ABarrierWaitsForEveryRanksWrites) {
  const ferry_address total = {allocate(8), 0, 0};
  const int64_t one = 1;
  for (int round = 1; round <= 100; ++round) {
    EXPECT_OK(ferry_accumulate(total, &one, 8, FERRY_INT64, nullptr, nullptr));
    EXPECT_OK(ferry_barrier());
    EXPECT_GE(get<int64_t>(total), round * ranks);
  }
}

TEST_F(InJob, AllreduceOfEveryTypeAndLength) {
  for (ferry_type type : kTypes)
    for (ferry_reduction reduction : {FERRY_SUM, FERRY_MIN, FERRY_MAX}) {
      if (is_complex(type) && reduction != FERRY_SUM) continue;
      for (size_t count : {0ul, 1ul, 1000ul, reduction == FERRY_SUM ? 100'003ul : 9ul})
        with_component(type, [&]<class T>(T) {
          using Value =
              std::conditional_t<std::is_integral_v<T>, std::conditional_t<sizeof(T) == 4, int32_t, int64_t>, T>;
          const auto term = [](int rank, size_t i) { return Value((i * 31 + rank * 977) % 2003) - 1000; };
          std::vector<Value> values(count * size_of(type) / sizeof(T)), expected = values;
          for (size_t i = 0; i < values.size(); ++i) {
            values[i] = term(me, i);
            Value& all = expected[i] = term(0, i);
            for (int rank = 1; rank < ranks; ++rank) {
              const Value next = term(rank, i);
              all = reduction == FERRY_SUM   ? all + next
                    : reduction == FERRY_MIN ? std::min(all, next)
                                             : std::max(all, next);
            }
          }
          EXPECT_OK(ferry_allreduce(values.data(), count, type, reduction));
          EXPECT_TRUE(values == expected) << count << " of type " << type << ", reduction " << reduction;
        });
    }
}

TEST_F(InJob, AllreduceGivesEveryRankTheSameBits) {
  std::vector<int64_t> bits(500);
  std::memcpy(bits.data(), random_values(random, FERRY_DOUBLE, 4000).data(), 4000);
  EXPECT_OK(ferry_allreduce(bits.data(), bits.size(), FERRY_DOUBLE, FERRY_SUM));
  const auto all = gather(bits);
  EXPECT_TRUE(std::equal(bits.begin(), bits.end(), all.begin()));
}

TEST_F(InJob, RanksWhoseCollectivesDifferAreAllRefused) {
  if (ranks == 1) GTEST_SKIP() << "this job has one rank";
  const ferry_segment first = allocate(8), second = allocate(8);
  for (bool odd : {me == 0, me == ranks - 1}) {
    int64_t values[2] = {1, 1};
    ferry_segment unused;
    const ferry_alloc_options options = {.size = sizeof options, .unmirrored = odd};
    for (ferry_status status :
         {odd ? ferry_barrier() : ferry_allreduce(values, 1, FERRY_INT64, FERRY_SUM),
          ferry_allreduce(values, odd ? 1 : 2, FERRY_INT64, FERRY_SUM),
          ferry_allreduce(values, 1, odd ? FERRY_DOUBLE : FERRY_INT64, FERRY_SUM),
          ferry_allreduce(values, 1, FERRY_INT64, odd ? FERRY_MIN : FERRY_SUM), ferry_alloc(8, &options, &unused),
          odd ? ferry_alloc(8, nullptr, &unused) : ferry_barrier(), ferry_free(odd ? first : second),
          odd ? ferry_seal(first) : ferry_free(first)})
      EXPECT_EQ(status, FERRY_ERR_ARGUMENT);
    for (ferry_segment intact : {first, second}) EXPECT_OK(ferry_put({intact, me, 0}, values, 8, nullptr));
    EXPECT_OK(ferry_barrier());
  }
}

TEST_F(InJob, AnAllocationThatDoesNotFitIsRefusedOnEveryRank) {
  for (size_t absurd : {SIZE_MAX, SIZE_MAX - 4095, size_t{1} << 62, size_t{1} << 45})
    for (bool unmirrored : {false, true}) {
      const ferry_alloc_options options = {.size = sizeof options, .unmirrored = unmirrored};
      ferry_segment segment;
      EXPECT_STATUS(ferry_alloc(me == ranks - 1 ? absurd : MiB, &options, &segment), FERRY_ERR_NO_MEMORY) << absurd;
    }
  void* buffer;
  EXPECT_STATUS(ferry_buffer_alloc(SIZE_MAX, &buffer), FERRY_ERR_NO_MEMORY);
  EXPECT_STATUS(ferry_buffer_alloc(size_t{1} << 45, &buffer), FERRY_ERR_NO_MEMORY);
  allocate(MiB);
}

TEST_F(InJob, ASmallSegmentGetsTheZeroedPagesOfAFreedOne) {
  const auto cycle = [&] {
    constexpr size_t kBytes = 1 << 20;
    const ferry_alloc_options options{.size = sizeof options, .unmirrored = 1};
    ferry_segment segment;
    void* pointer = nullptr;
    EXPECT_OK(ferry_alloc(kBytes, &options, &segment));
    EXPECT_OK(ferry_pointer({segment, me, 0}, &pointer));
    const std::span words(static_cast<int64_t*>(pointer), kBytes / 8);
    for (size_t i = 0; i < words.size(); i += 512) words[i] = 1;  // A first load would map many pages at once.
    EXPECT_EQ(std::ranges::count(words, 0), std::ssize(words) - 256);
    std::ranges::fill(words, -1);
    EXPECT_OK(ferry_free(segment));
  };
  rusage before{}, after{};
  getrusage(RUSAGE_SELF, &before);
  for (int i = 0; i < 40; ++i) cycle();
  getrusage(RUSAGE_SELF, &after);
  EXPECT_LT(after.ru_minflt - before.ru_minflt, 20 * 256);
}

TEST_F(InJob, SegmentsComeAndGoWithoutATrace) {
  const auto descriptors = [] { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); };
  const auto before = descriptors();
  std::set<uint64_t> ids;
  for (int cycle = 0; cycle < 300; ++cycle) {
    const ferry_alloc_options options = {.size = sizeof options, .unmirrored = cycle % 3 == 0};
    ferry_segment segment;
    EXPECT_OK(ferry_alloc(8 + below(100 * KiB), &options, &segment));
    EXPECT_TRUE(ids.insert(segment.id).second);
    const ferry_address word = {segment, (me + cycle) % ranks, 0};
    EXPECT_EQ(get<int64_t>(word), 0);
    EXPECT_OK(ferry_put(word, &segment.id, 8, nullptr));
    EXPECT_OK(ferry_free(segment));
  }
  EXPECT_LE(descriptors(), before + 8);
}

TEST_F(InJob, HundredsOfSegmentsLiveAtOnce) {
  std::vector<ferry_segment> segments;
  for (int i = 0; i < 200; ++i) segments.push_back(allocate(8));
  for (ferry_segment segment : segments) EXPECT_OK(ferry_put({segment, (me + 1) % ranks, 0}, &segment.id, 8, nullptr));
  EXPECT_OK(ferry_barrier());
  for (ferry_segment segment : segments) EXPECT_EQ(get<uint64_t>({segment, ranks - 1 - me, 0}), segment.id);
}

TEST_F(InJob, DisjointGroupsAllocateAtTheSameTime) {
  const ferry_segment everyones = allocate(8);
  // Groups across nodes, groups within a node, and groups of one.
  for (const auto& [divisor, modulus] : {std::pair{1, 2}, {2, ranks}, {1, ranks}}) {
    const auto colour = [&](int rank) { return rank / divisor % modulus; };
    std::vector<int> group;
    for (int rank = 0; rank < ranks; ++rank)
      if (colour(rank) == colour(me)) group.push_back(rank);
    std::ranges::shuffle(group, random);
    for (int round = 0; round < 3 + colour(me); ++round) {
      const ferry_alloc_options options = {.size = sizeof options, .unmirrored = round % 2};
      ferry_segment segment;
      EXPECT_OK(ferry_alloc_group(group.data(), group.size(), 8 + me, &options, &segment));
      const int64_t bit = int64_t{1} << me;
      int64_t members = 0;
      for (int rank : group) {
        EXPECT_OK(ferry_accumulate({segment, rank, 0}, &bit, 8, FERRY_INT64, nullptr, nullptr));
        members += int64_t{1} << rank;
      }
      EXPECT_OK(ferry_seal(segment));
      for (int rank = 0; rank < ranks; ++rank) {
        size_t size;
        EXPECT_OK(ferry_segment_size(segment, rank, &size));
        EXPECT_EQ(size, colour(rank) == colour(me) ? 8u + rank : 0u);
        if (size > 0) {
          EXPECT_EQ(get<int64_t>({segment, rank, 0}), members);
        }
      }
      EXPECT_OK(ferry_unseal(segment));
      EXPECT_OK(ferry_free(segment));
    }
    const auto ids = gather({static_cast<int64_t>(allocate(8).id)});
    EXPECT_EQ(std::ranges::count(ids, ids[0]), ranks);
    EXPECT_EQ(get<int64_t>({everyones, 0, 0}), 0);
  }
}

// With 80 ranks these make a table with an entry for each rank, one that ends early, one of steps, and a short one.
TEST_F(InJob, EveryRankKnowsEverySizeWhateverTheirPattern) {
  for (int pattern = 0; pattern < 4; ++pattern) {
    const auto size_of = [=](int rank) {
      const int sizes[] = {rank * 7 % 5, rank < 50 ? rank : 0, rank >= 44 ? rank : 0, rank / 20};
      return size_t(sizes[pattern]);
    };
    ferry_segment segment;
    ASSERT_OK(ferry_alloc(size_of(me), nullptr, &segment));
    for (int rank = 0; rank < ranks; ++rank) {
      size_t size;
      EXPECT_OK(ferry_segment_size(segment, rank, &size));
      EXPECT_EQ(size, size_of(rank));
    }
    EXPECT_OK(ferry_free(segment));
  }
}

// With 80 ranks the sizes are in a table that the agent keeps, and whose place the next table would take.
TEST_F(InJob, EverySizeOutlastsAFreeThatIsRefused) {
  const ferry_segment output = allocate(8 * (me + 1));
  ferry_tasks pool;
  ASSERT_OK(ferry_tasks_begin(0, &output, 1, &pool));
  EXPECT_STATUS(ferry_free(output), FERRY_ERR_STATE);
  EXPECT_OK(ferry_tasks_end(pool));
  allocate(8 * (ranks - me));
  for (int rank = 0; rank < ranks; ++rank) {
    size_t size;
    EXPECT_OK(ferry_segment_size(output, rank, &size));
    ASSERT_EQ(size, 8 * (rank + 1));
  }
}

// With 80 ranks each table takes a page. Under `ferry run`, the agent leads its node's process group.
TEST_F(InJob, EverySizeOfARefusedAllocationIsForgotten) {
  if (ranks < 80) GTEST_SKIP() << "the sizes of this job need no table";
  constexpr int kTries = 64;
  const auto agents_kib_after_refusals = [&] {
    ferry_segment segment;
    for (int i = 0; i < kTries; ++i)
      EXPECT_STATUS(ferry_alloc(me % 2 * (4 * MiB + me), nullptr, me == 0 ? nullptr : &segment), FERRY_ERR_ARGUMENT);
    std::ifstream status("/proc/" + std::to_string(getpgrp()) + "/status");
    for (std::string word; status >> word && word != "RssShmem:";) continue;
    int kib = 0;
    EXPECT_TRUE(status >> kib);
    return kib;
  };
  // The agent also touches other pages for the first time, but not in every batch.
  const int first = agents_kib_after_refusals(), second = agents_kib_after_refusals();
  EXPECT_LT(std::min(second - first, agents_kib_after_refusals() - second), kTries * 3);
}

TEST_F(InJob, OneRankWithoutMemoryRefusesAnAllreduceOnEveryRank) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer ends the process instead";
#endif
  std::vector<int64_t> values(9 << 20, 1);  // More than an arena of malloc's holds.
  rlimit usual;
  getrlimit(RLIMIT_AS, &usual);
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit tight{pages * getpagesize() + (8 << 20), usual.rlim_max};
  if (me == ranks - 1) setrlimit(RLIMIT_AS, &tight);
  EXPECT_STATUS(ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM), FERRY_ERR_NO_MEMORY);
  setrlimit(RLIMIT_AS, &usual);
  EXPECT_OK(ferry_allreduce(values.data(), 1, FERRY_INT64, FERRY_SUM));
  EXPECT_EQ(values[0], ranks);
  EXPECT_EQ(values[1], 1);
}

}  // namespace
}  // namespace ferry::test
