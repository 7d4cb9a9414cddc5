// Broadcasts and allgathers, and the collectives of groups.
#include "support/vectors.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/data/orderless_sum.h"
#include "behaviour/fixture.h"
#include "support/float_terms.h"

namespace ferry::test {
namespace {

std::vector<int> every(int step, int first = 0) {
  std::vector<int> ranks;
  for (int rank = first; rank < ferry_size(); rank += step) ranks.push_back(rank);
  return ranks;
}

TEST_F(InJob, ABroadcastOfAnyLengthFromAnyRoot) {
  for (const int root : {0, ranks / 2, ranks - 1})
    for (const size_t bytes : {0, 1, 13, 4096, 261'990, 262'144, 2'200'001}) {
      auto data = block_of(me, bytes);
      EXPECT_OK(ferry_broadcast(data.data(), bytes, root));
      EXPECT_TRUE(data == block_of(root, bytes)) << bytes;
    }
}

template <class T>
auto exact_sum_of(const std::vector<T>& terms) {
  using Fixed = FixedPoint<T>;
  using Bits = typename Fixed::Bits;
  T infinite = 0;
  typename Fixed::AllDigits total{};
  for (const T term : terms) {
    if (std::isfinite(term))
      std::ranges::transform(total, Fixed::all_digits_of(std::bit_cast<Bits>(term)), total.begin(), std::plus{});
    else
      infinite += term;
  }
  if (infinite != 0) return std::bit_cast<Bits>(std::isnan(infinite) ? std::numeric_limits<T>::quiet_NaN() : infinite);
  const bool is_minus_zero = std::ranges::all_of(terms, [](T term) { return term == 0 && std::signbit(term); });
  return is_minus_zero ? std::bit_cast<Bits>(terms[0]) : Fixed::rounded(total);
}

// A prime number of different elements repeats along the vector. Each length takes another way, or more passes.
template <class T>
void expect_exact_sums(const std::vector<int>& group, ferry_type type, size_t parts) {
  constexpr size_t kDifferent = 1009;
  const auto place = std::ranges::find(group, ferry_rank()) - group.begin();
  std::vector<T> mine;
  std::vector<typename FixedPoint<T>::Bits> expected;
  for (size_t element = 0; element < kDifferent; ++element) {
    const auto terms = terms_of<T>(element, group.size());
    mine.push_back(terms[place]);
    expected.push_back(exact_sum_of(terms));
  }
  const int longest = ferry_size() == 7 ? 800'003 : 100'003;  // One large cluster takes longer passes.
  for (const size_t count : {1, 2, 5, 10, 11, 1000, longest / static_cast<int>(parts)}) {
    std::vector<T> values(count * parts);
    for (size_t i = 0; i < values.size(); ++i) values[i] = mine[(count + i) % kDifferent];
    EXPECT_OK(ferry_allreduce_group(group.data(), group.size(), values.data(), count, type, FERRY_SUM));
    size_t wrong = 0;
    for (size_t i = 0; i < values.size(); ++i)
      wrong += std::bit_cast<typename FixedPoint<T>::Bits>(values[i]) != expected[(count + i) % kDifferent];
    EXPECT_EQ(wrong, 0U) << count << " of type " << type;
  }
}

TEST_F(InJob, AFloatSumOfAnyLengthIsExactAndRoundedOnce) {
  expect_exact_sums<double>(every(1), FERRY_DOUBLE, 1);
  expect_exact_sums<float>(every(1), FERRY_FLOAT, 1);
  expect_exact_sums<double>(every(2, me % 2), FERRY_COMPLEX_DOUBLE, 2);
  expect_exact_sums<float>(every(2, me % 2), FERRY_COMPLEX_FLOAT, 2);
}

TEST_F(InJob, TheRootOfABroadcastIsOnlyRead) {
  static constexpr std::array kConstant{1, 2, 3};
  std::array<int, 3> copy{};
  EXPECT_OK(ferry_broadcast(me == 0 ? const_cast<int*>(kConstant.data()) : copy.data(), sizeof copy, 0));
  EXPECT_TRUE(me == 0 || copy == kConstant);
}

TEST_F(InJob, AnAllgatherOfEverySizeInPlaceOrNot) {
  for (const size_t bytes : {0, 1, 13, 262'000 / ranks, 2'200'001 / ranks})
    for (const int place : {-1, me, 0}) {
      const auto mine = block_of(me, bytes);
      std::vector<uint8_t> all(bytes * ranks, 255);
      if (place >= 0) std::ranges::copy(mine, all.data() + place * bytes);
      EXPECT_OK(ferry_allgather(place < 0 ? mine.data() : all.data() + place * bytes, all.data(), bytes));
      EXPECT_TRUE(all == blocks_of(every(1), bytes)) << bytes;
    }
}

// Each member lists the group in an order of its own.
TEST_F(InJob, GroupsHaveTheirOwnCollectivesAtTheSameTime) {
  std::vector<int> group = every(2, me % 2);
  const int members = static_cast<int>(group.size()), root = group.back();
  std::ranges::shuffle(group, random);
  for (const size_t count : {3 + me % 2, 270'000 + me % 2}) {
    std::vector<int64_t> values(count, me + 1);
    EXPECT_OK(ferry_allreduce_group(group.data(), members, values.data(), count, FERRY_INT64, FERRY_SUM));
    EXPECT_TRUE(values == std::vector<int64_t>(count, std::accumulate(group.begin(), group.end(), members)));

    const size_t bytes = 5 * count;
    auto data = block_of(me, bytes), all = block_of(me, bytes * members);
    EXPECT_OK(ferry_allgather_group(group.data(), members, data.data(), all.data(), bytes));
    EXPECT_TRUE(all == blocks_of(group, bytes));
    EXPECT_OK(ferry_broadcast_group(group.data(), members, data.data(), bytes, root));
    EXPECT_TRUE(data == block_of(root, bytes));
  }
}

TEST_F(InJob, AGroupsBarrierWaitsForItsMembersWrites) {
  const std::vector<int> group = every(2, me % 2);
  const int members = static_cast<int>(group.size());
  const ferry_address total = {allocate(8), group[0], 0};
  const int64_t one = 1;
  for (int round = 1; round <= 30 + me % 2; ++round) {
    EXPECT_OK(ferry_accumulate(total, &one, 8, FERRY_INT64, nullptr, nullptr));
    EXPECT_OK(ferry_barrier_group(group.data(), members));
    EXPECT_GE(get<int64_t>(total), round * members);
  }
}

TEST_F(InJob, OneRanksMistakeInABroadcastOrAllgatherIsRefusedOnAllAndChangesNothing) {
  std::vector<int> group = every(1);
  for (int members = ranks; members >= std::max(ranks - 1, 2) && me < members; --members)
    for (const size_t bytes : {8, 600'000}) {
      const bool odd = me == members - 1;
      auto data = block_of(me, bytes), all = block_of(me, bytes * ranks);
      const auto broadcast = std::bind_front(ferry_broadcast_group, group.data(), members);
      const auto allgather = std::bind_front(ferry_allgather_group, group.data(), members);
      const auto allreduce = std::bind_front(ferry_allreduce_group, group.data(), members, data.data());
      for (const ferry_status status :
           {broadcast(data.data(), odd ? 4 : bytes, 0), broadcast(data.data(), bytes, odd ? 1 : 0),
            broadcast(odd ? nullptr : data.data(), bytes, 0), broadcast(data.data(), bytes, members),
            broadcast(data.data(), bytes, -1), allgather(data.data(), all.data(), odd ? 4 : bytes),
            allgather(data.data(), odd ? nullptr : all.data(), bytes),
            odd ? broadcast(data.data(), bytes, 0) : allgather(data.data(), all.data(), bytes),
            odd ? ferry_barrier_group(group.data(), members) : broadcast(data.data(), bytes, 0),
            allreduce(bytes / 8, odd ? FERRY_DOUBLE : FERRY_INT64, FERRY_SUM)})
        EXPECT_EQ(status, FERRY_ERR_ARGUMENT);
      EXPECT_STATUS(broadcast(data.data(), SIZE_MAX, 0), FERRY_ERR_BOUNDS);
      EXPECT_STATUS(allgather(data.data(), all.data(), SIZE_MAX / 2 + 1), FERRY_ERR_BOUNDS);
      EXPECT_TRUE(data == block_of(me, bytes) && all == block_of(me, bytes * ranks));
    }
  EXPECT_STATUS(ferry_barrier_group(nullptr, 0), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_barrier());
}

}  // namespace
}  // namespace ferry::test
