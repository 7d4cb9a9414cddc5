// Concurrent sums: serial, exact and relaxed.
#include <algorithm>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

TEST_P(OnEveryPath, ExactSumsRoundBothTerms) {
  for (ferry_type type : kTypes) {
    const bool single = alignment_of(type) == 4;
    fill(96 * KiB, type, {.sums = FERRY_SUMS_EXACT, .quantum = single ? 0x1p-12 : 0});
    for (int i = 0; i < 6; ++i) {
      const Bytes scale = random_values(random, type, size_of(type));
      add(16, random_values(random, type, 80 * KiB), type, i % 2 ? scale.data() : nullptr);
    }
    expect_model();
  }
}

TEST_P(OnEveryPath, AnExactSumOutOfRangeWarnsOnce) {
  const auto overflow = [&](ferry_type type, auto half_the_range) {
    expose(64, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
    const auto add_half = [&] {
      EXPECT_OK(ferry_accumulate(at(8), &half_the_range, sizeof half_the_range, type, nullptr, nullptr));
    };
    add_half();
    EXPECT_OK(ferry_flush(target));
    add_half();
    EXPECT_STATUS(ferry_flush(target), FERRY_ERR_INEXACT);
    EXPECT_OK(ferry_flush(target));
    EXPECT_EQ(get<decltype(half_the_range)>(at(8)), 2 * half_the_range);
    EXPECT_OK(ferry_barrier());
    if (me == 0) add_half();
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_INEXACT) << "every rank hears of it";
    EXPECT_OK(ferry_barrier());
  };
  overflow(FERRY_DOUBLE, 0x1.2p52);
  overflow(FERRY_FLOAT, -0x1.2p23f);
}

// No order of these terms leaves the range, though the last two would if they were added to each other first.
TEST_P(OnEveryPath, TermsThatWouldLeaveTheRangeAreNotMerged) {
  expose(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const float start = -12'000'000, terms[] = {0, 11'000'001, 11'000'002};
  for (int round = 0; round < 100; ++round) {
    EXPECT_OK(ferry_put(at(0), &start, sizeof start, nullptr));
    EXPECT_OK(ferry_flush(target));
    for (const float& term : terms) EXPECT_OK(ferry_accumulate(at(0), &term, 4, FERRY_FLOAT, nullptr, nullptr));
    EXPECT_OK(ferry_flush(target));
    EXPECT_EQ(get<float>(at(0)), 10'000'003);
  }
}

// The lengths reach every loop of the arithmetic. Finite terms are packed in an exact segment, and others are not.
TEST_P(OnEveryPath, EverySumThatIsNoNumberIsTheSameNaN) {
  const auto try_type = [&]<class T>(ferry_type type, T nan, ferry_sums sums) {
    const T infinity = INFINITY, scale[] = {2, 0};
    expose(16 * KiB, {.sums = sums, .quantum = sums == FERRY_SUMS_EXACT ? 1.0 : 0});
    for (const auto& [old, term] : {std::pair{nan, -nan}, {-nan, nan}, {-nan, T{1}}, {infinity, -infinity}})
      for (const size_t count : {2, 70, 1100, 2048})
        for (const T* factor : {scale, static_cast<const T*>(nullptr)}) {
          const size_t bytes = count * sizeof(T);
          EXPECT_OK(ferry_put(at(0), std::vector(count, old).data(), bytes, nullptr));
          EXPECT_OK(ferry_accumulate(at(0), std::vector(count, term).data(), bytes, type, factor, nullptr));
          EXPECT_STATUS(ferry_flush(target), sums == FERRY_SUMS_EXACT ? FERRY_ERR_INEXACT : FERRY_OK);
          EXPECT_EQ(std::memcmp(get(at(0), bytes).data(), std::vector(count, nan).data(), bytes), 0);
        }
  };
  for (const ferry_sums sums : {FERRY_SUMS_SERIAL, FERRY_SUMS_EXACT}) {
    for (const ferry_type type : {FERRY_FLOAT, FERRY_COMPLEX_FLOAT}) try_type(type, float{NAN}, sums);
    for (const ferry_type type : {FERRY_DOUBLE, FERRY_COMPLEX_DOUBLE}) try_type(type, double{NAN}, sums);
  }
}

// Every contribution is random, so a lost one and a doubled one cannot cancel.
TEST_F(InJob, AHotBlockGetsEveryContributionOnce) {
  struct Case {
    ferry_type type;
    ferry_sums sums;
  };
  for (const auto [type, sums] : {Case{FERRY_INT32, FERRY_SUMS_SERIAL},
                                  {FERRY_INT64, FERRY_SUMS_RELAXED},
                                  {FERRY_DOUBLE, FERRY_SUMS_EXACT},
                                  {FERRY_COMPLEX_DOUBLE, FERRY_SUMS_EXACT}})
    for (bool unmirrored : {false, true}) {
      const ferry_address hot = {allocate(16 * KiB, {.unmirrored = unmirrored, .sums = sums}), 0, 0};
      Bytes expected(16 * KiB);
      for (int rank = 0; rank < ranks; ++rank) {
        Random theirs(rank);
        for (int i = 1; i <= 100; ++i) {
          const Bytes values = random_values(theirs, type, expected.size()), scale = random_values(theirs, type, 16);
          accumulate(expected.data(), values.data(), values.size(), type, scale.data(), 0x1p-30);
        }
      }
      Random mine(me);
      EXPECT_OK(ferry_barrier());
      for (int i = 1; i <= 100; ++i) {
        const Bytes values = random_values(mine, type, expected.size()), scale = random_values(mine, type, 16);
        EXPECT_OK(ferry_accumulate(hot, values.data(), values.size(), type, scale.data(), nullptr));
        if (i % 16 == 0) {
          EXPECT_OK(ferry_fence());
        }
      }
      EXPECT_OK(ferry_barrier());
      EXPECT_TRUE(same_bits(get(hot, expected.size()), expected)) << "type " << type;
    }
}

// Whole numbers sum exactly in any order. Each contribution owns a digit in base 4, which counts its applications.
TEST_F(InJob, ConcurrentFloatingSumsLoseNoUpdate) {
  constexpr size_t kElements = 20'000;
  const int each = 26 / ranks;
  for (ferry_sums sums : {FERRY_SUMS_SERIAL, FERRY_SUMS_RELAXED}) {
    const ferry_address hot = {allocate(kElements * 8, {.sums = sums}), ranks - 1, 0};
    std::vector<double> values(kElements, 1);
    for (int i = 0; i < each; ++i) {
      const double digit = std::ldexp(1, 2 * (me * each + i));
      EXPECT_OK(ferry_accumulate(hot, values.data(), kElements * 8, FERRY_DOUBLE, &digit, nullptr));
    }
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_get(values.data(), hot, kElements * 8, nullptr));
    EXPECT_EQ(std::ranges::count(values, (std::ldexp(1, 2 * ranks * each) - 1) / 3), std::ssize(values));
  }
}

// 1 + 2^-53 rounds to 1 however often it is done, but any two of the small terms would survive if they merged first.
TEST_F(InJob, SerialSumsNeverMerge) {
  const ferry_address hot = {allocate(8), 0, 0};
  const double one = 1, small = 0x1p-53;
  EXPECT_OK(ferry_put(hot, &one, 8, nullptr));
  EXPECT_OK(ferry_barrier());
  for (int i = 0; i < 2000; ++i) EXPECT_OK(ferry_accumulate(hot, &small, 8, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_OK(ferry_barrier());
  EXPECT_EQ(get<double>(hot), 1);
}

TEST_F(InJob, AGetNeverShowsPartOfAnElement) {
  constexpr size_t kElements = 12'000;
  constexpr uint64_t kEveryByte = 0x0101010101010101;
  const ferry_address hot = {allocate(kElements * 8), 0, 0};
  std::vector<uint64_t> seen(kElements);
  for (uint64_t round = 0; round < 60; ++round) {
    const std::vector<uint64_t> values(kElements, below(256) * kEveryByte);
    EXPECT_OK(ferry_put(hot, values.data(), kElements * 8, nullptr));
    EXPECT_OK(ferry_get(seen.data(), hot, kElements * 8, nullptr));
    EXPECT_TRUE(std::ranges::all_of(seen, [](uint64_t value) { return value % kEveryByte == 0; }));
  }
}

}  // namespace
}  // namespace ferry::test
