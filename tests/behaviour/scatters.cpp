// Gathers and scatters over all ranks.
#include <gmock/gmock.h>

#include <span>
#include <utility>

#include "behaviour/fixture.h"
#include "support/scattered.h"

namespace ferry::test {
namespace {

using testing::HasSubstr;
using Words = Scattered<int64_t>;

// Many repeat, and most are on low ranks.
Words any_addresses(Random& random, size_t count, size_t end, size_t alignment) {
  Words some;
  for (size_t i = 0; i < count; ++i) {
    const auto rank = int(std::min(random() % ferry_size(), random() % ferry_size()));
    some.add(rank, random() % end / alignment * alignment, int64_t(i + 1));
  }
  return some;
}

Words first_word_of_each(int64_t value) {
  Words each;
  for (int rank = 0; rank < ferry_size(); ++rank) each.add(rank, 0, value);
  return each;
}

TEST_F(InJob, ScattersApplyInOrderAndAGatherSeesThem) {
  constexpr size_t kPart = 100 * KiB;
  for (const ferry_type type : kTypes) {
    const ferry_segment segment = allocate(kPart, {.unmirrored = type % 2});
    std::vector<Bytes> parts(ranks, Bytes(kPart));
    for (const size_t count : {size_t{1}, size_t{50}, size_t{30000}}) {
      if (me != int(type) % ranks) break;
      const size_t size = size_of(type), bytes = count == 50 ? 3 * size : size;
      const Bytes values = random_values(random, type, count * bytes), scale = random_values(random, type, size);
      Words to = any_addresses(random, count, kPart - bytes, alignment_of(type));
      EXPECT_OK(ferry_scatter(to.in(segment), values.data(), bytes));
      for (size_t i = 0; i < count; ++i) std::memcpy(&parts[to.ranks[i]][to.offsets[i]], &values[i * bytes], bytes);
      to = any_addresses(random, count, kPart - bytes, alignment_of(type));
      EXPECT_OK(ferry_scatter_accumulate(to.in(segment), values.data(), type, scale.data()));
      for (size_t i = 0; i < count; ++i)
        accumulate(&parts[to.ranks[i]][to.offsets[i]], &values[i * size], size, type, scale.data());

      const Words from = any_addresses(random, count, kPart - bytes, 1);
      Bytes got(values.size()), expected(values.size());
      EXPECT_OK(ferry_gather(got.data(), from.in(segment), bytes));
      for (size_t i = 0; i < count; ++i)
        std::memcpy(&expected[i * bytes], &parts[from.ranks[i]][from.offsets[i]], bytes);
      EXPECT_TRUE(same_bits(got, expected));
      for (int rank = 0; rank < ranks; ++rank) EXPECT_TRUE(same_bits(get({segment, rank, 0}, kPart), parts[rank]));
    }
  }
}

TEST_F(InJob, AScatteredElementMayBeLargerThanAPiece) {
  constexpr size_t kBytes = 300 * KiB + 1;
  const ferry_segment segment = allocate(2 * kBytes);
  if (me != 0) return;
  Words some;
  some.add(ranks - 1, kBytes), some.add(0, 0);
  const Bytes values = random_bytes(random, 2 * kBytes);
  Bytes got(values.size());
  EXPECT_OK(ferry_scatter(some.in(segment), values.data(), kBytes));
  EXPECT_OK(ferry_gather(got.data(), some.in(segment), kBytes));
  EXPECT_TRUE(same_bits(got, values));
}

// Once as it is, once in a phase, and once in a pool in which two ranks give a task back half done.
TEST_F(InJob, AllRanksScatterIntoOneHistogram) {
  constexpr size_t kBins = 500;
  const int tasks = 6 * ranks;
  const ferry_segment bins = allocate(8 * kBins);
  const auto terms_of = [](int64_t task, int call) {
    Random same(2 * task + call);
    return any_addresses(same, call == 0 ? 40 : 2000, 8 * kBins, 8);
  };
  const auto add = [&](int64_t task, int call) {
    const Words terms = terms_of(task, call);
    EXPECT_OK(ferry_scatter_combine(terms.in(bins), terms.values.data(), FERRY_INT64, FERRY_SUM));
  };
  for (int task = me; task < tasks; task += ranks) add(task, 0), add(task, 1);
  EXPECT_OK(ferry_accumulate_begin(bins));
  for (int task = me; task < tasks; task += ranks) add(task, 0), add(task, 1);
  EXPECT_OK(ferry_accumulate_end(bins));
  ferry_tasks pool;
  ASSERT_OK(ferry_tasks_begin(tasks, &bins, 1, &pool));
  bool gives_back = me < 2;
  for (int64_t task = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    add(task, 0);
    if (std::exchange(gives_back, false))
      EXPECT_OK(ferry_tasks_give_back(pool));
    else
      add(task, 1);
  }
  EXPECT_OK(ferry_tasks_end(pool));

  std::vector<int64_t> expected(kBins), got(kBins);
  for (int call = 0; call < 2 * tasks; ++call) {
    const Words terms = terms_of(call / 2, call % 2);
    for (size_t i = 0; i < terms.ranks.size(); ++i)
      if (terms.ranks[i] == me) expected[terms.offsets[i] / 8] += 3 * terms.values[i];
  }
  EXPECT_OK(ferry_get(got.data(), {bins, me, 0}, 8 * kBins, nullptr));
  EXPECT_EQ(got, expected);
}

// Rows that repeat and overlap, some longer than a piece. A task that is given back adds its rows twice.
TEST_F(InJob, AllRanksScatterRows) {
  for (const size_t width : {size_t{3}, size_t{64}, 40 * KiB + 1}) {
    const size_t elements = 2 * width + 50, count = width > KiB ? 3 : 700;
    const ferry_segment table = allocate(8 * elements);
    std::vector<int64_t> values(count * width), expected(elements), got(elements);
    std::iota(values.begin(), values.end(), -5);
    const auto places_of = [&](int64_t task) {
      Random same(task);
      return any_addresses(same, count, 8 * (elements - width + 1), 8);
    };
    const auto add = [&](int64_t task, size_t bytes, ferry_reduction reduction, const int64_t* scale) {
      return ferry_scatter_rows(places_of(task).in(table), values.data(), bytes, FERRY_INT64, reduction, scale);
    };
    const int64_t two = 2;
    EXPECT_STATUS(add(me, 8 * width - 4, FERRY_SUM, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(add(me, 8 * width, FERRY_MAX, &two), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(add(me, 8 * elements + 8, FERRY_SUM, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_OK(add(me, 8 * width, FERRY_MAX, nullptr));
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(add(me, 8 * width, FERRY_SUM, &two));
    ferry_tasks pool;
    ASSERT_OK(ferry_tasks_begin(ranks, &table, 1, &pool));
    bool gives_back = me == 0;
    for (int64_t task = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
      EXPECT_OK(add(task, 8 * width, FERRY_SUM, nullptr));
      if (std::exchange(gives_back, false)) {
        EXPECT_OK(ferry_tasks_give_back(pool));
      }
    }
    EXPECT_OK(ferry_tasks_end(pool));

    const auto apply = [&](auto combine) {
      for (int task = 0; task < ranks; ++task) {
        const Words places = places_of(task);
        for (size_t i = 0; i < values.size(); ++i)
          if (places.ranks[i / width] == me) combine(expected[places.offsets[i / width] / 8 + i % width], values[i]);
      }
    };
    apply([](int64_t& element, int64_t value) { element = std::max(element, value); });
    apply([](int64_t& element, int64_t value) { element += 3 * value; });
    EXPECT_OK(ferry_get(got.data(), {table, me, 0}, 8 * elements, nullptr));
    EXPECT_EQ(got, expected);
  }
}

TEST_F(InJob, AllRanksScatterExtremes) {
  const ferry_segment least = allocate(8), greatest = allocate(8);
  const Words low = first_word_of_each(-me - 1), high = first_word_of_each(me + 1);
  EXPECT_OK(ferry_scatter_combine(low.in(least), low.values.data(), FERRY_INT64, FERRY_MIN));
  EXPECT_OK(ferry_scatter_combine(high.in(greatest), high.values.data(), FERRY_INT64, FERRY_MAX));
  EXPECT_OK(ferry_barrier());
  EXPECT_EQ(get<int64_t>({least, me, 0}), -ranks);
  EXPECT_EQ(get<int64_t>({greatest, me, 0}), ranks);
}

TEST_F(InJob, OneWrongAddressRefusesAllOfAScatter) {
  const ferry_segment segment = allocate(16);
  const auto expect_refused = [&](int rank, size_t offset, ferry_status status, const std::string& words) {
    Words some = first_word_of_each(7);
    some.add(rank, offset, 7);
    EXPECT_STATUS(ferry_scatter_accumulate(some.in(segment), some.values.data(), FERRY_INT64, nullptr), status);
    EXPECT_THAT(ferry_last_error(), HasSubstr(words));
    if (offset == 4) return;
    EXPECT_STATUS(ferry_scatter(some.in(segment), some.values.data(), 8), status);
    EXPECT_STATUS(ferry_gather(some.values.data(), some.in(segment), 8), status);
    EXPECT_THAT(some.values, testing::Each(7));
  };
  expect_refused(-1, 0, FERRY_ERR_ARGUMENT, "there is no rank -1");
  expect_refused(ranks, 0, FERRY_ERR_ARGUMENT, "there is no rank");
  expect_refused(me, 4, FERRY_ERR_ARGUMENT, "misaligned");
  expect_refused(me, 16, FERRY_ERR_BOUNDS, "on rank " + std::to_string(me));
  expect_refused(me, SIZE_MAX - 7, FERRY_ERR_BOUNDS, "overflow");

  Words each = first_word_of_each(7);
  EXPECT_STATUS(ferry_scatter(each.in(segment), nullptr, 8), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_scatter(each.in({}), each.values.data(), 8), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_scatter(each.in(segment), each.values.data(), SIZE_MAX), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(ferry_scatter({segment, nullptr, nullptr, 1}, each.values.data(), 8), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_scatter_combine(each.in(segment), each.values.data(), FERRY_COMPLEX_FLOAT, FERRY_MIN),
                FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_scatter({segment, nullptr, nullptr, 0}, nullptr, 8));
  EXPECT_OK(ferry_seal(segment));
  EXPECT_STATUS(ferry_scatter(each.in(segment), each.values.data(), 8), FERRY_ERR_STATE);
  EXPECT_OK(ferry_gather(each.values.data(), each.in(segment), 8));
  EXPECT_THAT(each.values, testing::Each(0));
}

TEST_F(InJob, AGatherSeesAnOpenAccessAndAScatterStaysOffIt) {
  const ferry_segment segment = allocate(24);
  if (me != 0) return;
  void* middle = nullptr;
  ASSERT_OK(ferry_access_begin({segment, me, 8}, 8, FERRY_WRITE, &middle));
  *static_cast<int64_t*>(middle) = 5;
  Words some = first_word_of_each(1);
  some.add(me, 16, 1);
  EXPECT_OK(ferry_scatter_accumulate(some.in(segment), some.values.data(), FERRY_INT64, nullptr));
  some.add(me, 8, 5);
  EXPECT_STATUS(ferry_scatter_accumulate(some.in(segment), some.values.data(), FERRY_INT64, nullptr), FERRY_ERR_STATE);
  EXPECT_THAT(ferry_last_error(), HasSubstr("access open"));
  std::vector<int64_t> got(some.values.size());
  EXPECT_OK(ferry_gather(got.data(), some.in(segment), 8));
  EXPECT_EQ(got, some.values);
  EXPECT_OK(ferry_access_end(middle));
}

TEST_F(InJob, AScatterAndAGatherMayPermuteTheirOwnBuffer) {
  const ferry_segment segment = allocate(24, {.unmirrored = 1});
  void* memory = nullptr;
  ASSERT_OK(ferry_pointer({segment, me, 0}, &memory));
  const std::span words(static_cast<int64_t*>(memory), 3);
  Words turned;
  for (int i = 0; i < 3; ++i) words[i] = i, turned.add(me, sizeof(int64_t) * ((i + 1) % 3));
  EXPECT_OK(ferry_scatter(turned.in(segment), memory, 8));
  EXPECT_THAT(std::vector(words.begin(), words.end()), testing::ElementsAre(2, 0, 1));
  EXPECT_OK(ferry_gather(memory, turned.in(segment), 8));
  EXPECT_THAT(std::vector(words.begin(), words.end()), testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace ferry::test
