// Accumulates of minimum and maximum.
#include <gmock/gmock.h>

#include <limits>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

// Ascending. The NaNs come last, and differ in sign and payload.
template <class T>
std::vector<T> notable() {
  using Limits = std::numeric_limits<T>;
  if constexpr (std::is_integral_v<T>)
    return {Limits::min(), -1, 0, 1, Limits::max()};
  else
    return {-Limits::infinity(),
            T(-0.1),
            -Limits::denorm_min(),
            -T{0},
            0,
            Limits::denorm_min(),
            T(1e30),
            Limits::infinity(),
            -Limits::quiet_NaN(),
            Limits::signaling_NaN()};
}

template <class T>
void try_all_pairs(ferry_address at, ferry_type type, ferry_reduction which) {
  const std::vector<T> values = notable<T>();
  std::vector<T> old, terms, expected;
  for (size_t i = 0; i < values.size(); ++i)
    for (size_t j = 0; j < values.size(); ++j) {
      old.push_back(values[i]), terms.push_back(values[j]);
      const T number = values[which == FERRY_MIN ? std::min(i, j) : std::max(i, j)];
      expected.push_back(std::isnan(values[std::max(i, j)]) ? std::numeric_limits<T>::quiet_NaN() : number);
    }
  const size_t count = old.size(), bytes = count * sizeof(T);
  const ferry_shape evens{2, {sizeof(T), (count + 1) / 2}, {0, 2 * sizeof(T)}, {0, 2 * sizeof(T)}};
  std::vector<ferry_piece> odds;
  for (size_t i = 1; i < count; i += 2) odds.push_back({&terms[i], i * sizeof(T), sizeof(T)});
  const auto expect_extremes_of = [&](auto calls) {
    EXPECT_OK(ferry_put(at, old.data(), bytes, nullptr));
    calls();
    const auto* bits = reinterpret_cast<const unsigned char*>(expected.data());
    EXPECT_TRUE(same_bits(get(at, bytes), Bytes(bits, bits + bytes))) << "type " << type << ", reduction " << which;
    EXPECT_OK(ferry_flush(at.rank));
  };
  expect_extremes_of([&] { EXPECT_OK(ferry_combine(at, terms.data(), bytes, type, which, nullptr)); });
  expect_extremes_of([&] {
    EXPECT_OK(ferry_combine_strided(at, terms.data(), &evens, type, which, nullptr));
    EXPECT_OK(ferry_combine_vector(at, odds.data(), odds.size(), type, which, nullptr));
  });
  expect_extremes_of([&] {
    for (size_t i = 0; i < count; ++i)
      EXPECT_OK(ferry_combine({at.segment, at.rank, i * sizeof(T)}, &terms[i], sizeof(T), type, which, nullptr));
  });
}

TEST_P(OnEveryPath, ExtremesOrderZerosGiveOneNaNAndRoundNothing) {
  for (const ferry_sums sums : {FERRY_SUMS_SERIAL, FERRY_SUMS_EXACT}) {
    expose(KiB, {.sums = sums});
    for (const ferry_reduction which : {FERRY_MIN, FERRY_MAX}) {
      try_all_pairs<int32_t>(at(0), FERRY_INT32, which), try_all_pairs<int64_t>(at(0), FERRY_INT64, which);
      try_all_pairs<float>(at(0), FERRY_FLOAT, which), try_all_pairs<double>(at(0), FERRY_DOUBLE, which);
    }
  }
}

// Each kind may be merged or batched with its like, and with no other.
TEST_P(OnEveryPath, SumsAndExtremesKeepTheirOrder) {
  expose(16);
  int64_t words[2] = {};
  ferry_reduction which = FERRY_SUM;
  for (int call = 1; call <= 3000; ++call) {
    if (below(4) == 0) which = ferry_reduction(below(3));
    const size_t word = below(2);
    const int64_t step = int64_t(below(200)) - 100, term = which == FERRY_SUM ? step : words[word] + step;
    EXPECT_OK(ferry_combine(at(8 * word), &term, 8, FERRY_INT64, which, nullptr));
    if (which == FERRY_SUM || (which == FERRY_MIN) == (step < 0)) words[word] += step;
    if (call % 30 != 0) continue;
    ASSERT_EQ(get<int64_t>(at(8 * word)), words[word]);
  }
}

TEST_P(OnEveryPath, AnExtremeMeetsTheStoresOfAnOpenAccess) {
  expose(16);
  const int64_t terms[] = {5, 5}, stored[] = {3, 9}, expected[] = {5, 9};
  void* open = nullptr;
  ASSERT_OK(ferry_access_begin(at(0), 16, FERRY_WRITE, &open));
  std::memcpy(open, stored, 16), std::memcpy(model.data(), expected, 16);
  EXPECT_OK(ferry_combine(at(0), terms, 16, FERRY_INT64, FERRY_MAX, nullptr));
  EXPECT_EQ(std::memcmp(open, expected, 16), 0);
  EXPECT_OK(ferry_access_end(open));
  expect_model();
}

TEST_F(InJob, AMisusedExtremeChangesNothing) {
  const ferry_address next{allocate(16), (me + 1) % ranks, 0};
  const double terms[] = {1, 2};
  const auto raise = [&](ferry_type type, size_t bytes = 16) {
    return ferry_combine(next, terms, bytes, type, FERRY_MAX, nullptr);
  };
  EXPECT_STATUS(raise(FERRY_COMPLEX_DOUBLE), FERRY_ERR_ARGUMENT);
  EXPECT_THAT(ferry_last_error(), testing::HasSubstr("complex numbers have no minimum or maximum"));
  EXPECT_STATUS(raise(FERRY_DOUBLE, 12), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_combine(next, terms, 16, FERRY_DOUBLE, ferry_reduction(3), nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_combine_strided(next, terms, nullptr, FERRY_DOUBLE, FERRY_MAX, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_combine_vector(next, nullptr, 1, FERRY_DOUBLE, FERRY_MAX, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_accumulate_begin(next.segment));
  EXPECT_STATUS(raise(FERRY_DOUBLE), FERRY_ERR_STATE);
  EXPECT_THAT(ferry_last_error(), testing::HasSubstr("needs no phase or output"));
  EXPECT_OK(ferry_accumulate_end(next.segment));
  EXPECT_TRUE(same_bits(get(next, 16), Bytes(16)));
}

}  // namespace
}  // namespace ferry::test
