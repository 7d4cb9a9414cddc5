// Accumulate-only phases. FERRY_PHASE_NODES decides whether a job uses partial sums.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

constexpr size_t kBlock = 64 * KiB;

class InPhase : public InJob {
 protected:
  // Random contiguous, strided and vector accumulates, mostly into the first blocks of the first and last rank.
  void add_at_random(ferry_segment segment, size_t size, ferry_type type) {
    Random mine(me);
    const size_t element = size_of(type), alignment = alignment_of(type);
    for (int i = 0; i < 90; ++i) {
      const int target = i % 4 == 0 ? mine() % ranks : i % 2 * (ranks - 1);
      const size_t count = 1 + mine() % (i % 3 == 0 ? 3 * kBlock / element : 400), bytes = count * element;
      const size_t room = (i % 5 == 0 ? size : 4 * kBlock) - bytes - (i % 3 == 0 ? 0 : 2 * bytes);
      const ferry_address to = {segment, target, i % 10 == 0 ? room : mine() % room / alignment * alignment};
      Bytes values = random_values(mine, type, bytes), scale = random_values(mine, type, element);
      const ferry_shape shape = {2, {element, count}, {0, element}, {0, 3 * element}};
      const ferry_piece pieces[] = {{values.data(), bytes, bytes}, {values.data(), element, bytes}};
      if (i % 3 == 0) {
        ASSERT_OK(ferry_accumulate(to, values.data(), bytes, type, scale.data(), nullptr));
      }
      if (i % 3 == 1) {
        ASSERT_OK(ferry_accumulate_strided(to, values.data(), &shape, type, nullptr, nullptr));
      }
      if (i % 3 == 2) {
        ASSERT_OK(ferry_accumulate_vector(to, pieces, 2, type, scale.data(), nullptr));
      }
    }
  }
};

// What is there beforehand is not rounded to the quantum, and must stay so wherever nothing is added.
TEST_F(InPhase, SumsHaveTheSameBitsAsWithout) {
  const size_t size = 40 * kBlock + 48;
  for (ferry_type type : kTypes)
    for (bool unmirrored : {false, true}) {
      const ferry_alloc_options options = {.unmirrored = unmirrored, .sums = FERRY_SUMS_EXACT, .quantum = 0x1p-8};
      const ferry_segment plain = allocate(size, options), phased = allocate(size, options);
      const Bytes before = random_values(random, type, size);
      for (ferry_segment segment : {plain, phased})
        ASSERT_OK(ferry_put({segment, me, 0}, before.data(), size, nullptr));
      ASSERT_OK(ferry_accumulate_begin(phased));
      for (ferry_segment segment : {plain, phased}) add_at_random(segment, size, type);
      ASSERT_OK(ferry_accumulate_end(phased));
      EXPECT_TRUE(same_bits(get({phased, me, 0}, size), get({plain, me, 0}, size))) << type;
    }
}

TEST_F(InPhase, ABlockMayHoldSeveralTypesAndTermsThatCancel) {
  const ferry_segment segment = allocate(kBlock, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double unrounded[] = {2.25, 2.25}, terms[] = {5, -5};
  const int64_t one = 1;
  if (me == 0) {
    ASSERT_OK(ferry_put({segment, 0, 0}, unrounded, sizeof unrounded, nullptr));
  }
  for (int phase = 1; phase <= 3; ++phase) {
    ASSERT_OK(ferry_accumulate_begin(segment));
    for (int i = 0; i < 20; ++i) {
      const size_t offset = i < 10 ? 24 : 0;  // The block is hot by the time that its first element is touched.
      if (me == ranks - 1) {
        ASSERT_OK(ferry_accumulate({segment, 0, offset}, &terms[i % 2], 8, FERRY_DOUBLE, nullptr, nullptr));
      }
      ASSERT_OK(ferry_accumulate({segment, 0, 16}, &one, 8, FERRY_INT64, nullptr, nullptr));
    }
    ASSERT_OK(ferry_accumulate_end(segment));
    EXPECT_EQ(get<double>({segment, 0, 0}), 2);
    EXPECT_EQ(get<double>({segment, 0, 8}), 2.25);
    EXPECT_EQ(get<int64_t>({segment, 0, 16}), 20 * ranks * phase);
  }
}

TEST_F(InPhase, AnExactSumOutOfRangeWarns) {
  const ferry_segment segment = allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const auto add = [&](double term) {
    EXPECT_OK(ferry_accumulate({segment, 0, 0}, &term, 8, FERRY_DOUBLE, nullptr, nullptr));
  };
  const auto warm_up = [&] {
    EXPECT_OK(ferry_accumulate_begin(segment));
    for (int i = 0; i < 8; ++i) add(0);
    EXPECT_OK(ferry_barrier());
    add(0);  // Every rank learns of its slot.
    EXPECT_OK(ferry_barrier());
  };
  warm_up();
  if (me == 0) add(0x1.2p52);
  if (me == ranks - 1) add(0x1.2p52);
  EXPECT_STATUS(ferry_accumulate_end(segment), FERRY_ERR_INEXACT) << "the total";
  EXPECT_EQ(get<double>({segment, 0, 0}), 0x1.2p53);
  EXPECT_OK(ferry_barrier());
  if (const double zero = 0; me == 0) {
    EXPECT_OK(ferry_put({segment, 0, 0}, &zero, 8, nullptr));
  }

  warm_up();
  if (me == ranks - 1) {
    add(0x1p54);
    EXPECT_STATUS(ferry_flush(0), FERRY_ERR_INEXACT) << "a partial sum, which a flush of its target covers";
    add(-0x1p54);
    ferry_flush(0);
  }
  EXPECT_OK(ferry_accumulate_end(segment));
}

// Only the barrier keeps the target in range, so a partial sum must not go on from what the target held before it.
TEST_F(InPhase, APartialSumIsNotRoundedForWhatItsTargetOnceHeld) {
  const ferry_segment segment = allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double most = 0x1p53 - 1;
  const auto add = [&](double term) {
    EXPECT_OK(ferry_accumulate({segment, 0, 0}, &term, 8, FERRY_DOUBLE, nullptr, nullptr));
  };
  EXPECT_OK(ferry_put({segment, me, 0}, &most, 8, nullptr));
  EXPECT_OK(ferry_accumulate_begin(segment));
  for (int i = 0; i < 8; ++i) add(0);
  EXPECT_OK(ferry_barrier());
  if (me == 0) add(-most);
  EXPECT_OK(ferry_barrier());
  if (me == ranks - 1) add(2);
  EXPECT_OK(ferry_accumulate_end(segment));
  EXPECT_EQ(get<double>({segment, 0, 0}), 2);
}

// A partial sum would be rounded in the first case, and the target in the second.
TEST_F(InPhase, AnExactSumThatStaysInRangeIsNotRounded) {
  if (std::getenv("FERRY_PHASE_EXACT")) GTEST_SKIP() << "this job vouches for every sum of some of its terms";
  const ferry_segment segment = allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const auto add = [&](int rank, double term) {
    if (me == rank) {
      EXPECT_OK(ferry_accumulate({segment, 0, 0}, &term, 8, FERRY_DOUBLE, nullptr, nullptr));
    }
    EXPECT_OK(ferry_barrier());
  };
  const auto expect_sum = [&](double start, double from_afar, int next_rank, double next, double sum) {
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_put({segment, me, 0}, &start, 8, nullptr));
    EXPECT_OK(ferry_accumulate_begin(segment));
    for (int i = 0; i < 8; ++i) add(ranks - 1, 0);
    add(ranks - 1, from_afar), add(next_rank, next);
    EXPECT_OK(ferry_accumulate_end(segment));
    EXPECT_EQ(get<double>({segment, 0, 0}), sum);
  };
  const double most = 0x1p53 - 1;
  expect_sum(-most, most, ranks - 1, most - 5, most - 5);
  expect_sum(most, -5, 0, 4, most - 1);
}

// The terms alone would leave the range, in one partial sum or in two. Together with the block's value they cannot.
template <class T>
void expect_terms_to_stay_exact(ferry_segment segment, ferry_type type, int me, int ranks) {
  const T range = std::ldexp(T{1}, std::numeric_limits<T>::digits), start = 1 - range, minus_four = -4;
  const ferry_address at = {segment, 0, 0};
  const auto expect_sum = [&](T sum, int times, auto add) {
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_put({segment, me, 0}, &start, sizeof(T), nullptr));
    EXPECT_OK(ferry_accumulate_begin(segment));
    const T zero = 0;
    for (int i = 0; i < 8; ++i) {
      EXPECT_OK(ferry_accumulate(at, &zero, sizeof(T), type, nullptr, nullptr));
      EXPECT_OK(ferry_barrier());
    }
    for (int i = 0; i < times; ++i) add();
    EXPECT_OK(ferry_accumulate_end(segment));
    T found;
    EXPECT_OK(ferry_get(&found, at, sizeof(T), nullptr));
    EXPECT_EQ(found, sum);
  };
  const auto add = [&](int rank, T term, const T* scale = nullptr) {
    if (me != rank) return;
    EXPECT_OK(ferry_accumulate(at, &term, sizeof(T), type, scale, nullptr));
  };
  const int last = ranks - 1;
  expect_sum(range - 6, 1, [&] { add(last, range - 1), add(last, range - 6); });
  expect_sum(range - 6, 1, [&] { add(last, range - 1), add(std::max(last - 1, 0), range - 6); });
  expect_sum(range - 6, 1, [&] { add(last, (1 - range) / 4, &minus_four), add(last, (6 - range) / 4, &minus_four); });
  expect_sum(range - 255, 256, [&] { add(last, range / 128 - 1); });
  T term = range / 128 - 1;
  const std::vector<ferry_piece> pieces(256, {&term, 0, sizeof(T)});
  expect_sum(range - 255, me == last,
             [&] { EXPECT_OK(ferry_accumulate_vector(at, pieces.data(), pieces.size(), type, nullptr, nullptr)); });
}

TEST_F(InPhase, AnExactSumIsNotRoundedIfNoOrderOfItsTermsLeavesTheRange) {
  const ferry_segment segment = allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  expect_terms_to_stay_exact<float>(segment, FERRY_FLOAT, me, ranks);
  expect_terms_to_stay_exact<double>(segment, FERRY_DOUBLE, me, ranks);
}

// Each large term is taken back at home before the next comes. Neither place alone would stay in range.
TEST_F(InPhase, AnExactSumIsNotRoundedWhileItStaysWithinHalfTheRange) {
  const ferry_segment segment = allocate(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const auto add = [&](int rank, double term) {
    if (me == rank) {
      EXPECT_OK(ferry_accumulate({segment, 0, 0}, &term, 8, FERRY_DOUBLE, nullptr, nullptr));
    }
    EXPECT_OK(ferry_barrier());
  };
  EXPECT_OK(ferry_accumulate_begin(segment));
  for (int i = 0; i < 8; ++i) add(ranks - 1, 1);
  for (int i = 0; i < 40; ++i) add(ranks - 1, 0x1p48 - 1), add(0, -0x1p48);
  EXPECT_OK(ferry_accumulate_end(segment));
  EXPECT_EQ(get<double>({segment, 0, 0}), -32);
}

TEST_F(InPhase, AllElseIsRefused) {
  ferry_segment segment;
  ASSERT_OK(ferry_alloc(8, nullptr, &segment));
  const ferry_address at = {segment, 0, 0};
  int64_t word = 1;
  void* pointer;
  size_t size;
  EXPECT_OK(ferry_accumulate_end(segment));
  EXPECT_OK(ferry_seal(segment));
  EXPECT_STATUS(ferry_accumulate_begin(segment), FERRY_ERR_STATE);
  EXPECT_OK(ferry_unseal(segment));
  for (int twice = 0; twice < 2; ++twice) EXPECT_OK(ferry_accumulate_begin(segment));
  EXPECT_STATUS(ferry_get(&word, at, 8, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_put(at, &word, 8, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_fetch_add(at, FERRY_INT64, 1, nullptr, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_lock(at), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_access_begin(at, 8, FERRY_READ, &pointer), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_seal(segment), FERRY_ERR_STATE);
  EXPECT_OK(ferry_segment_size(segment, 0, &size));
  for (int i = 0; i < 8; ++i) EXPECT_OK(ferry_accumulate(at, &word, 8, FERRY_INT64, nullptr, nullptr));
  EXPECT_OK(ferry_free(segment));
  EXPECT_STATUS(ferry_accumulate_end(segment), FERRY_ERR_ARGUMENT);
}

TEST_F(InPhase, AGroupHasItsOwn) {
  std::vector<int> group;
  for (int rank = me % 2; rank < ranks; rank += 2) group.push_back(rank);
  ferry_segment segment;
  ASSERT_OK(ferry_alloc_group(group.data(), group.size(), 8, nullptr, &segment));
  const int64_t term = me + 1;
  EXPECT_OK(ferry_accumulate_begin(segment));
  for (int i = 0; i < 10; ++i)
    EXPECT_OK(ferry_accumulate({segment, group[0], 0}, &term, 8, FERRY_INT64, nullptr, nullptr));
  EXPECT_OK(ferry_accumulate_end(segment));
  int64_t expected = 0;
  for (int rank : group) expected += 10 * (rank + 1);
  EXPECT_EQ(get<int64_t>({segment, group[0], 0}), expected);
  EXPECT_OK(ferry_free(segment));
}

}  // namespace
}  // namespace ferry::test
