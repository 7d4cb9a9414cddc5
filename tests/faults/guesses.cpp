// Gets that come with a guess at their bytes: what they save, and that a guess never shows.
#include <numeric>

#include "faults/job.h"
#include "faults/steps.h"
#include "lib/api/for_armci.h"
#include "memory/ops/guess.h"

namespace ferry::test {
namespace {

Action get_with_guess(Bytes guess, std::uint64_t seed) {
  Action get{.bytes = std::uint32_t(guess.size()), .verb = Verb::get};
  attach_guess(get, guess, seed);
  return get;
}

TEST(Fingerprints, NoticeAChangeOfAnyByte) {
  for (const std::size_t size : {1UL, 7UL, 8UL, 33UL, 4 * KiB - 1, 4 * KiB, 8 * KiB + 41}) {
    std::vector<std::byte> bytes(size);
    const Action get = get_with_guess(bytes, size);
    ASSERT_TRUE(is_well_formed(get, {}));
    ASSERT_TRUE(has_guessed(get, bytes));
    for (std::size_t at = 0; at < size; ++at) {
      bytes[at] = std::byte(1 << at % 8);
      ASSERT_FALSE(has_guessed(get, bytes)) << "byte " << at << " of " << size;
      bytes[at] = {};
    }
  }
}

TEST(Fingerprints, NoticeWordsThatChangePlaces) {
  std::vector<double> numbers(kMaxPayload / sizeof(double));
  std::iota(numbers.begin(), numbers.end(), 0);
  const Bytes bytes = std::as_bytes(std::span(numbers));
  const Action get = get_with_guess(bytes, 1);
  for (std::size_t distance = 1; distance < numbers.size(); distance *= 2) {
    std::swap(numbers.back(), numbers.rbegin()[distance]);
    EXPECT_FALSE(has_guessed(get, bytes)) << distance;
    std::swap(numbers.back(), numbers.rbegin()[distance]);
  }
  EXPECT_TRUE(has_guessed(get, bytes));
}

// Two such flips cancel in any sum of words.
TEST(Fingerprints, NoticeTwoSignsThatFlip) {
  std::vector<double> zeros(kMaxPayload / sizeof(double));
  const Bytes bytes = std::as_bytes(std::span(zeros));
  const Action get = get_with_guess(bytes, 0);
  zeros[0] = -0.0;
  for (std::size_t other = 1; other < zeros.size(); other *= 2) {
    zeros[other] = -0.0;
    EXPECT_FALSE(has_guessed(get, bytes)) << other;
    zeros[other] = 0.0;
  }
}

TEST(Fingerprints, DependOnTheirSeedAndMatchNothingWithoutAGuess) {
  const std::vector<std::byte> bytes(64);
  EXPECT_NE(get_with_guess(bytes, 1).receipt.task, get_with_guess(bytes, 2).receipt.task);
  EXPECT_FALSE(has_guessed({.bytes = 64, .verb = Verb::get}, bytes));
  EXPECT_FALSE(has_guessed(get_with_guess(bytes, 1), {}));
}

constexpr std::size_t kBytes = 200 * KiB + 8;  // Several lines of the cache, and a part of one.

struct Route {
  bool is_direct, is_unmirrored;
};

// Rank 0 reads memory of rank 2. That shard is not in the lane of rank 0's number, so a direct get asks another.
class Guesses : public testing::TestWithParam<Route> {
 protected:
  Guesses() {
    job.on(0, [] { ferry_want_guesses(); });
    job.on(2, [memory = memory] { put_pattern(memory, kBytes, 1), flush(2); });
  }

  ferry_segment allocate() { return job.allocate(32 * MiB, {.unmirrored = GetParam().is_unmirrored ? 1 : 0}); }

  // What the holder's node sends for so many gets. All must bring that pattern.
  std::uint64_t bytes_for_gets(int count, std::uint64_t identity) {
    const std::uint64_t before = job.counter(2, &ferry_counters::bytes_sent);
    job.on(0, [=, memory = memory] {
      const std::vector<std::uint64_t> right = pattern(kBytes, identity);
      for (int get = 0; get < count; ++get) {
        std::vector<std::uint64_t> found(right.size());
        EXPECT_OK(patiently([&] { return ferry_get(found.data(), memory, kBytes, nullptr); }));
        EXPECT_TRUE(found == right);
      }
    });
    return job.counter(2, &ferry_counters::bytes_sent) - before;
  }
  void await_guesses(std::uint64_t identity) {
    await("gets without data", [&] { return bytes_for_gets(8, identity) < kBytes; });
  }

  Job job{{3,
           1,
           {GetParam().is_direct ? "FERRY_DIRECT_GETS=64" : "FERRY_DIRECT_GETS=0", "FERRY_LANES=3",
            "FERRY_MIRROR_WIDTH=1", "FERRY_EXPEL=2s"}}};
  ferry_address memory{allocate(), 2, 24};
};
INSTANTIATE_TEST_SUITE_P(Routes, Guesses,
                         testing::Values(Route{false, false}, Route{true, false}, Route{false, true},
                                         Route{true, true}));

TEST_P(Guesses, SpareTheDataOfRepeatedGetsAndFollowEveryWrite) {
  for (std::uint64_t identity = 1; identity < 4; ++identity) {
    await_guesses(identity);
    job.on(int(identity) - 1, [=, memory = memory] { put_pattern(memory, kBytes, identity + 1), flush(2); });
    EXPECT_GE(bytes_for_gets(1, identity + 1), kBytes);
  }
}

TEST_P(Guesses, DoNotHideARanksOwnWriteOfOneWord) {
  await_guesses(1);
  job.on(0, [memory = memory] {
    std::vector<std::uint64_t> right = pattern(kBytes, 1), found(right.size());
    put({memory.segment, memory.rank, memory.offset + kBytes - 8}, ++right.back());
    EXPECT_OK(patiently([&] { return ferry_get(found.data(), memory, kBytes, nullptr); }));
    EXPECT_TRUE(found == right);
  });
}

TEST_P(Guesses, FollowAStoreThroughAPointer) {
  await_guesses(1);
  job.on(2, [memory = memory] {
    void* place = nullptr;
    ASSERT_OK(patiently([&] { return ferry_access_begin(memory, kBytes, FERRY_WRITE, &place); }));
    std::memcpy(place, pattern(kBytes, 2).data(), kBytes);
    EXPECT_OK(ferry_access_end(place));
    flush(2);
  });
  bytes_for_gets(1, 2);
}

TEST_P(Guesses, DoNotOutliveTheirSegment) {
  await_guesses(1);
  job.on_all([memory = memory] { EXPECT_OK(patiently([&] { return ferry_free(memory.segment); })); });
  memory.segment = allocate();
  bytes_for_gets(1, 0);
  await_guesses(0);
}

TEST_P(Guesses, GoEachToItsOwnBufferUnlessThatIsAbandoned) {
  await_guesses(1);
  job.on(0, [memory = memory] {
    const std::vector<std::uint64_t> right = pattern(kBytes, 1), untouched(right.size(), 7);
    std::vector<std::vector<std::uint64_t>> found(4, untouched);
    std::vector<ferry_request> requests(found.size());
    for (std::size_t i = 0; i < found.size(); ++i) {
      EXPECT_OK(patiently([&] { return ferry_get(found[i].data(), memory, kBytes, &requests[i]); }));
      if (i % 2 == 0) continue;
      EXPECT_OK(ferry_abandon(&requests[i]));
      found[i] = untouched;
    }
    for (std::size_t i = 0; i < found.size(); i += 2) EXPECT_OK(patiently([&] { return ferry_wait(&requests[i]); }));
    EXPECT_TRUE(holds_pattern(memory, kBytes, 1));
    for (std::size_t i = 0; i < found.size(); ++i) EXPECT_TRUE(found[i] == (i % 2 == 0 ? right : untouched)) << i;
  });
}

TEST_P(Guesses, ServeStridedGets) {
  const auto get_every_other_row = [memory = memory] {
    constexpr std::size_t kRowWords = 128, kRows = 64;
    const ferry_shape shape{.dimensions = 2,
                            .count = {kRowWords * 8, kRows},
                            .local_stride = {0, 2 * kRowWords * 8},
                            .remote_stride = {0, 2 * kRowWords * 8}};
    std::vector<std::uint64_t> right = pattern(kBytes, 1), found(right.size());
    for (std::size_t at = 0; at < right.size(); ++at)
      if (at / kRowWords % 2 == 1 || at >= 2 * kRows * kRowWords) right[at] = 0;
    EXPECT_OK(patiently([&] { return ferry_get_strided(found.data(), memory, &shape, nullptr); }));
    EXPECT_TRUE(found == right);
  };
  await("a get without data", [&] {
    const std::uint64_t before = job.counter(2, &ferry_counters::bytes_sent);
    job.on(0, get_every_other_row);
    return job.counter(2, &ferry_counters::bytes_sent) - before < 32 * KiB;
  });
}

TEST_P(Guesses, DoNotStandInForAHolderThatHasDied) {
  await_guesses(1);
  job.crash_node(2);
  job.on(0, [memory = memory, is_lost = GetParam().is_unmirrored] {
    std::vector<std::uint64_t> found(kBytes / 8);
    const ferry_status status = patiently([&] { return ferry_get(found.data(), memory, kBytes, nullptr); });
    EXPECT_STATUS(status, is_lost ? FERRY_ERR_LOST : FERRY_OK);
    EXPECT_EQ(found == pattern(kBytes, 1), !is_lost);
  });
  job.expect_failures_reported();
}

}  // namespace
}  // namespace ferry::test
