// Exact sums travel packed. That must save bytes, and change nothing else.
#include <limits>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

template <class T>
void store(Bytes& values, size_t index, T value) {
  std::memcpy(&values[index * sizeof value], &value, sizeof value);
}

template <class T>
void scatter_extremes(Bytes& values) {
  using Limits = std::numeric_limits<T>;
  size_t index = 700;
  for (const T extreme : {-T{0}, Limits::denorm_min(), Limits::infinity(), Limits::quiet_NaN(), T(0x1p70)})
    store(values, index += 1100, extreme);
}

TEST_P(OnEveryPath, ExactSumsCarryExtremeValues) {
  for (const ferry_type type : {FERRY_FLOAT, FERRY_DOUBLE, FERRY_COMPLEX_FLOAT, FERRY_COMPLEX_DOUBLE}) {
    fill(200 * KiB, type, {.sums = FERRY_SUMS_EXACT, .quantum = 0x1p-12});
    Bytes values = random_values(random, type, 192 * KiB);
    alignment_of(type) == 4 ? scatter_extremes<float>(values) : scatter_extremes<double>(values);
    EXPECT_OK(ferry_accumulate(at(16), values.data(), values.size(), type, nullptr, nullptr));
    EXPECT_STATUS(ferry_flush(target), FERRY_ERR_INEXACT);
    const ferry_type component = alignment_of(type) == 4 ? FERRY_FLOAT : FERRY_DOUBLE;
    accumulate(&model[16], values.data(), values.size(), component, nullptr, 0x1p-12);
    expect_model();
  }
}

TEST_P(OnEveryPath, StridedExactSumsKeepTheirBits) {
  for (const size_t row : {16, 208, 8208}) {
    fill(400 * KiB, FERRY_DOUBLE, {.sums = FERRY_SUMS_EXACT});
    const ferry_shape shape = {2, {row, 100 * KiB / row}, {0, row}, {0, row + 48}};
    const Bytes values = random_values(random, FERRY_DOUBLE, 100 * KiB),
                scale = random_values(random, FERRY_DOUBLE, 16);
    EXPECT_OK(ferry_accumulate_strided(at(0), values.data(), &shape, FERRY_COMPLEX_DOUBLE, scale.data(), nullptr));
    for_each_row(shape, [&](size_t local, size_t remote) {
      accumulate(&model[remote], &values[local], row, FERRY_COMPLEX_DOUBLE, scale.data(), 0x1p-30);
    });
    expect_model();
  }
}

// Most of these are whole quanta, and the others must not be rounded.
TEST_P(OnEveryPath, PutsAmongExactSumsKeepEveryBit) {
  const auto put_some = [&]<class T>(T inexact) {
    expose(200 * KiB, {.sums = FERRY_SUMS_EXACT, .quantum = 0.25});
    Bytes values(192 * KiB);
    for (size_t i = 0; i < values.size() / sizeof(T); ++i) store(values, i, T(below(1000)) / 4 - 100);
    scatter_extremes<T>(values);
    store(values, 20'000, inexact);
    put(0, values);
    expect_range(0, model.size());
    put(3, values);
    expect_model();
  };
  put_some(0.1);
  put_some(0.1f);
}

// The bytes that the job sends for one array of small whole numbers from each rank, as a multiple of their size.
class Traffic : public InJob {
 protected:
  double cost_of(ferry_sums sums, int distance, auto transfer) {
    std::vector<double> values(128 * KiB);
    for (double& value : values) value = below(1 << 16);
    const size_t bytes = values.size() * sizeof(double);
    const ferry_address there = {allocate(bytes, {.sums = sums, .quantum = 1}), (me + distance) % ranks, 0};
    EXPECT_OK(ferry_put(there, values.data(), bytes, nullptr));
    const uint64_t before = bytes_sent_by_all_nodes();
    EXPECT_OK(transfer(there, values.data(), bytes));
    return double(bytes_sent_by_all_nodes() - before) / (ranks * bytes);
  }
  static ferry_status add(ferry_address to, double* values, size_t bytes) {
    return ferry_accumulate(to, values, bytes, FERRY_DOUBLE, nullptr, nullptr);
  }
  static ferry_status put(ferry_address to, double* values, size_t bytes) {
    return ferry_put(to, values, bytes, nullptr);
  }

  static ferry_status get(ferry_address from, double* values, size_t bytes) {
    return ferry_get(values, from, bytes, nullptr);
  }

  const int next_node = ranks_per_node();
};
using WithPacking = Traffic;
using WithPackedReplies = Traffic;
using WithoutPacking = Traffic;

TEST_F(WithPacking, SumsShrinkOnTheirWayToThePrimaryAndTheMirror) {
  EXPECT_LT(cost_of(FERRY_SUMS_EXACT, next_node, add), 2 * 0.3);
  EXPECT_LT(cost_of(FERRY_SUMS_EXACT, 0, add), 0.3);
  EXPECT_LT(cost_of(FERRY_SUMS_EXACT, next_node, put), 2 * 0.3);
}

TEST_F(WithPacking, OtherSegmentsAreNeverPacked) {
  EXPECT_GE(cost_of(FERRY_SUMS_SERIAL, next_node, put), 2);
  EXPECT_GE(cost_of(FERRY_SUMS_RELAXED, next_node, add), 2);
}

TEST_F(WithPackedReplies, OnlySegmentsWithAQuantumShrink) {
  EXPECT_LT(cost_of(FERRY_SUMS_EXACT, next_node, get), 0.3);
  EXPECT_GE(cost_of(FERRY_SUMS_SERIAL, next_node, get), 1);
}

TEST_F(WithoutPacking, SumsTravelWhole) {
  EXPECT_GE(cost_of(FERRY_SUMS_EXACT, next_node, add), 2);
  EXPECT_GE(cost_of(FERRY_SUMS_EXACT, next_node, get), 1);
}

}  // namespace
}  // namespace ferry::test
