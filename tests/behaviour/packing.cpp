// Exact sums travel packed, and so do values with a declared precision. That must save bytes, and change nothing else.
#include <cmath>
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
    return cost_in({.sums = sums, .quantum = sums == FERRY_SUMS_EXACT ? 1.0 : 0}, distance, transfer);
  }
  double cost_in(ferry_alloc_options options, int distance, auto transfer, bool is_sealed = false) {
    std::vector<double> values(128 * KiB);
    for (double& value : values) value = below(1 << 16);
    const size_t bytes = values.size() * sizeof(double);
    const ferry_address there = {allocate(bytes, options), (me + distance) % ranks, 0};
    EXPECT_OK(ferry_put(there, values.data(), bytes, nullptr));
    EXPECT_OK(is_sealed ? ferry_seal(there.segment) : FERRY_OK);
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

TEST_F(WithPackedReplies, APrecisionShrinksPutsAndGetsButNoSums) {
  const int beyond_the_mirror = 2 * next_node;
  EXPECT_LT(cost_in({.quantum = 1}, next_node, put), 2 * 0.3);
  EXPECT_LT(cost_in({.quantum = 1}, next_node, get), 0.3);
  EXPECT_GE(cost_in({.quantum = 1}, next_node, add), 2);
  const auto sealed_gets = [&](double quantum) {
    return cost_in({.quantum = quantum}, next_node, get, true) +
           cost_in({.quantum = quantum}, beyond_the_mirror, get, true);
  };
  const double whole = sealed_gets(0);
  EXPECT_GE(whole, 0.9);
  EXPECT_LT(sealed_gets(1), 0.3 * whole);
}

// Each type has stretches that are rounded, that are not, and that are but for a few values.
class Precision : public InJob {
 protected:
  template <class T>
  static Bytes values_of(int rank) {
    std::vector<T> numbers(80 * KiB);
    for (size_t i = 0; i < numbers.size(); ++i) numbers[i] = T(std::sin(double(i + rank)) * std::exp(-double(i % 13)));
    EXPECT_OK(ferry_round(numbers.data(), 60 * KiB, sizeof(T) == 8 ? FERRY_DOUBLE : FERRY_FLOAT, kQuantum));
    Bytes values(numbers.size() * sizeof(T));
    std::memcpy(values.data(), numbers.data(), values.size());
    scatter_extremes<T>(values);
    return values;
  }

  template <class T>
  void expect_every_bit_by_every_path() {
    const Bytes mine = values_of<T>((me + 1) % ranks);
    const ferry_segment segment = allocate(mine.size(), {.quantum = kQuantum});
    EXPECT_OK(ferry_put({segment, (me + 1) % ranks, 0}, mine.data(), mine.size(), nullptr));
    EXPECT_OK(ferry_barrier());
    for (int pass = 0; pass < 4; ++pass) {
      for (int rank = 0; rank < ranks; ++rank) {
        const size_t offset = pass % 2 * 3;
        Bytes seen = values_of<T>(rank);
        std::memset(&seen[offset], 0xff, seen.size() - offset);
        EXPECT_OK(ferry_get(&seen[offset], {segment, rank, offset}, seen.size() - offset, nullptr));
        EXPECT_TRUE(seen == values_of<T>(rank)) << pass << " " << rank;
      }
      EXPECT_OK(pass == 1 ? ferry_seal(segment) : FERRY_OK);
    }
  }

  static constexpr double kQuantum = 0x1p-12;
};

TEST_F(Precision, ChangesNoBitOfWhatIsRead) {
  allocate(4 * MiB);  // Gives the node a cache.
  expect_every_bit_by_every_path<double>();
  expect_every_bit_by_every_path<float>();
}

TEST_F(Precision, DoesNotRoundSums) {
  const ferry_address there = {allocate(8 * KiB, {.quantum = 1}), (me + 1) % ranks, 0};
  const std::vector<double> terms(KiB, 0.1);
  std::vector<double> sums(KiB, 2);
  EXPECT_OK(ferry_put(there, sums.data(), 8 * KiB, nullptr));
  EXPECT_OK(ferry_accumulate(there, terms.data(), 8 * KiB, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_OK(ferry_get(sums.data(), there, 8 * KiB, nullptr));
  EXPECT_EQ(sums, std::vector<double>(KiB, 2 + 0.1));
}

TEST_F(Precision, IsAPowerOfTwoOnWhichTheRanksAgree) {
  ferry_segment segment;
  double value = 0.3;
  for (const double quantum : {1e-10, -1.0, double(NAN), double(INFINITY)}) {
    const ferry_alloc_options options{.size = sizeof options, .quantum = quantum};
    EXPECT_EQ(ferry_alloc(8, &options, &segment), FERRY_ERR_ARGUMENT);
    EXPECT_EQ(ferry_round(&value, 1, FERRY_DOUBLE, quantum), FERRY_ERR_ARGUMENT);
  }
  EXPECT_EQ(ferry_round(&value, 1, FERRY_DOUBLE, 1e-10), FERRY_ERR_ARGUMENT);
  EXPECT_TRUE(std::strstr(ferry_last_error(), "2^-34")) << ferry_last_error();
  EXPECT_EQ(ferry_round(&value, 1, FERRY_DOUBLE, 0), FERRY_ERR_ARGUMENT);
  EXPECT_EQ(ferry_round(&value, 1, FERRY_INT64, 1), FERRY_ERR_ARGUMENT);
  EXPECT_EQ(ferry_round(&value, SIZE_MAX, FERRY_DOUBLE, 1), FERRY_ERR_ARGUMENT);
  EXPECT_EQ(ferry_round(nullptr, 1, FERRY_DOUBLE, 1), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_round(nullptr, 0, FERRY_DOUBLE, 1));
  EXPECT_EQ(value, 0.3);
  const ferry_alloc_options of_one{.size = sizeof of_one, .quantum = me == 0 ? 1.0 : 0};
  EXPECT_EQ(ferry_alloc(8, &of_one, &segment), ranks > 1 ? FERRY_ERR_ARGUMENT : FERRY_OK);
  EXPECT_OK(ranks > 1 ? FERRY_OK : ferry_free(segment));
}

TEST_F(Precision, RoundingGoesToTheNearestMultipleAndLeavesNoNegativeZero) {
  std::vector<double> values{0.3, -0.1, -0.0, 0.375, -0.625, 1e300, -INFINITY, NAN};
  EXPECT_OK(ferry_round(values.data(), values.size() / 2, FERRY_COMPLEX_DOUBLE, 0.25));
  EXPECT_TRUE(std::isnan(values.back()));
  values.pop_back();
  EXPECT_EQ(values, (std::vector<double>{0.25, 0, 0, 0.5, -0.5, 1e300, -INFINITY}));
  EXPECT_FALSE(std::signbit(values[1]) || std::signbit(values[2]));
}

TEST_F(WithoutPacking, SumsTravelWhole) {
  EXPECT_GE(cost_in({.quantum = 1}, next_node, get), 1);
  EXPECT_GE(cost_of(FERRY_SUMS_EXACT, next_node, add), 2);
  EXPECT_GE(cost_of(FERRY_SUMS_EXACT, next_node, get), 1);
}

}  // namespace
}  // namespace ferry::test
