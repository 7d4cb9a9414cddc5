// Puts with signals, waits for values and for lists of requests, and the try-lock.
#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

ferry_status await(ferry_address word, int64_t least) {
  return ferry_wait_until(word, FERRY_INT64, FERRY_GE, least, FERRY_ANY_RANK, FERRY_FOREVER, nullptr);
}

// The signal is beside its data, or in the other kind of memory. Sizes are none, one message, and several.
TEST_P(OnEveryPath, WhoeverSeesASignalSeesItsData) {
  const std::array segments{allocate(MiB, {.unmirrored = unmirrored()}), allocate(8, {.unmirrored = !unmirrored()})};
  uint8_t letter = 0;
  for (const ferry_segment flags : segments) {
    int64_t count = 0;
    for (const ferry_signal_op op : {FERRY_SIGNAL_SET, FERRY_SIGNAL_ADD})
      for (const size_t bytes : {size_t{0}, size_t{8}, size_t{4099}, 700 * KiB}) {
        const Bytes data(bytes, Bytes::value_type(++letter));
        ++count;
        ASSERT_OK(ferry_put_signal({segments[0], target, 8}, data.data(), bytes, {flags, target, 0},
                                   op == FERRY_SIGNAL_SET ? count : 1, op));
        ASSERT_OK(await({flags, me, 0}, count));
        EXPECT_TRUE(same_bits(get({segments[0], me, 8}, bytes), data));
        EXPECT_EQ(get<int64_t>({flags, target, 0}), count);
        ASSERT_OK(ferry_barrier());
      }
  }
}

TEST_P(OnEveryPath, ASignalMayLieBetweenTheRowsOfItsData) {
  expose(24);
  std::array<int64_t, 2> words{1, 3};
  const ferry_shape shape{2, {8, 2}, {0, 8}, {0, 16}};
  EXPECT_OK(ferry_put_signal_strided(at(0), words.data(), &shape, at(8), 2, FERRY_SIGNAL_SET));
  EXPECT_EQ((get<std::array<int64_t, 3>>(at(0))), (std::array<int64_t, 3>{1, 2, 3}));
  const std::array<ferry_piece, 2> pieces{{{&words.front(), 16, 8}, {&words.back(), 0, 8}}};
  EXPECT_OK(ferry_put_signal_vector(at(0), pieces.data(), 2, at(8), -7, FERRY_SIGNAL_ADD));
  EXPECT_EQ((get<std::array<int64_t, 3>>(at(0))), (std::array<int64_t, 3>{3, -5, 1}));
}

TEST_P(OnEveryPath, AWaitComparesSignedWordsOfEitherSize) {
  expose(16);
  const std::array<int32_t, 4> words{-5, -1, -5, 9};
  EXPECT_OK(ferry_put(at(0), words.data(), sizeof words, nullptr));
  const std::array<std::set<int64_t>, 6> met{{{-5}, {-6, 4}, {-6}, {-6, -5}, {4}, {-5, 4}}};
  for (const ferry_type type : {FERRY_INT64, FERRY_INT32})
    for (const ferry_comparison comparison : {FERRY_EQ, FERRY_NE, FERRY_GT, FERRY_GE, FERRY_LT, FERRY_LE})
      for (const int64_t value : {-6, -5, 4}) {
        int64_t seen = 0;
        EXPECT_STATUS(ferry_wait_until(at(type == FERRY_INT32 ? 8 : 0), type, comparison, value, me, 0, &seen),
                      met.at(comparison).contains(value) ? FERRY_OK : FERRY_ERR_TIMEOUT);
        EXPECT_EQ(seen, -5);
      }
}

TEST_P(OnEveryPath, AnyWriteEndsTheWaitsOfAllThreads) {
  expose(8);
  std::array<std::jthread, 8> threads;
  for (int64_t turn = 0; std::jthread & thread : threads)
    thread = std::jthread([this, mine = ++turn] {
      EXPECT_OK(await(at(0), mine));
      EXPECT_EQ(get<int64_t>(at(0)), mine);
      EXPECT_OK(ferry_fetch_add(at(0), FERRY_INT64, 1, nullptr, nullptr));
    });
  const auto began = std::chrono::steady_clock::now();
  EXPECT_STATUS(ferry_wait_until(at(0), FERRY_INT64, FERRY_NE, 0, me, 0.02, nullptr), FERRY_ERR_TIMEOUT);
  EXPECT_GE(std::chrono::steady_clock::now() - began, std::chrono::milliseconds(20));
  const int64_t one = 1;
  EXPECT_OK(ferry_put(at(0), &one, sizeof one, nullptr));
}

TEST_P(OnEveryPath, AMisusedSignalChangesNothing) {
  fill(64);
  const Bytes data(16);
  const auto send = [&](size_t offset, ferry_address signal) {
    return ferry_put_signal(at(offset), data.data(), data.size(), signal, 1, FERRY_SIGNAL_ADD);
  };
  EXPECT_STATUS(send(0, at(64)), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(send(56, at(0)), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(send(0, at(20)), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(send(1, at(16)), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(send(0, {segment, target == 0 ? 1 : 0, 32}), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(send(0, {{}, target, 32}), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_put_signal_strided(at(0), data.data(), nullptr, at(32), 1, FERRY_SIGNAL_SET), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_put_signal_vector(at(0), nullptr, 1, at(32), 1, FERRY_SIGNAL_SET), FERRY_ERR_ARGUMENT);
  const auto wait = [&](size_t offset, ferry_type type, int64_t value, int sender, double seconds) {
    return ferry_wait_until(at(offset), type, FERRY_EQ, value, sender, seconds, nullptr);
  };
  EXPECT_STATUS(wait(64, FERRY_INT64, 1, me, 1), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(wait(4, FERRY_INT64, 1, me, 1), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(wait(0, FERRY_DOUBLE, 1, me, 1), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(wait(0, FERRY_INT32, INT64_MAX, me, 1), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(wait(0, FERRY_INT64, 1, ranks, 1), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(wait(0, FERRY_INT64, 1, me, -1), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(wait(0, FERRY_INT64, 1, me, NAN), FERRY_ERR_ARGUMENT);

  void* open = nullptr;
  ASSERT_OK(ferry_access_begin(at(32), 8, FERRY_WRITE, &open));
  EXPECT_STATUS(send(0, at(32)), FERRY_ERR_STATE);
  EXPECT_STATUS(send(24, at(0)), FERRY_ERR_STATE);
  EXPECT_STATUS(wait(32, FERRY_INT64, 1, me, 1), FERRY_ERR_STATE);
  EXPECT_OK(ferry_access_end(open));
  EXPECT_OK(ferry_seal(segment));
  EXPECT_STATUS(send(0, at(32)), FERRY_ERR_STATE);
  EXPECT_STATUS(wait(32, FERRY_INT64, 1, me, 1), FERRY_ERR_STATE);
  expect_model();
}

// Some are complete from the start, on some paths.
TEST_P(OnEveryPath, AWaitForAnyGivesEachRequestOnce) {
  constexpr int kCount = 24;
  constexpr size_t kBytes = 20 * KiB;
  fill(kCount * kBytes);
  std::vector<Bytes> parts(kCount, Bytes(kBytes));
  std::vector<ferry_request> requests(kCount);
  for (size_t i = 0; i < kCount; ++i) EXPECT_OK(ferry_get(parts[i].data(), at(i * kBytes), kBytes, &requests[i]));
  std::set<int> given;
  for (int index = 0; ferry_wait_any(requests.data(), kCount, &index) == FERRY_OK && index >= 0;) {
    ASSERT_TRUE(given.insert(index).second);
    EXPECT_TRUE(std::equal(parts[index].begin(), parts[index].end(), &model[index * kBytes]));
  }
  EXPECT_EQ(given.size(), kCount);
  int done = 0;
  EXPECT_OK(ferry_test(requests.data(), &done));
  EXPECT_EQ(done, 1);
  EXPECT_OK(ferry_wait_all(requests.data(), kCount, nullptr));
}

TEST_P(OnEveryPath, AWaitForAllCompletesAllOrNone) {
  expose(8);
  std::vector<int64_t> old(3, -1);
  std::vector<ferry_request> requests(4, {.id = 0x7777777700000001});
  std::vector<ferry_status> statuses(3, FERRY_ERR_STATE);
  for (size_t i = 0; i < 3; ++i) EXPECT_OK(ferry_fetch_add(at(0), FERRY_INT64, 1, &old[i], &requests[i]));
  const ferry_request first = requests[0];
  int index = 0;
  EXPECT_STATUS(ferry_wait_all(requests.data(), 4, nullptr), FERRY_ERR_ARGUMENT);
  if (first.id != 0) requests[3] = first;
  EXPECT_STATUS(ferry_wait_any(requests.data(), 4, &index), FERRY_ERR_ARGUMENT);
  EXPECT_EQ(index, -1);
  EXPECT_STATUS(ferry_wait_any(requests.data(), 3, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_wait_all(requests.data(), -1, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_wait_all(nullptr, 1, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_EQ(requests[0].id, first.id);
  EXPECT_OK(ferry_wait_all(nullptr, 0, nullptr));
  EXPECT_OK(ferry_wait_all(requests.data(), 3, statuses.data()));
  EXPECT_EQ(old, (std::vector<int64_t>{0, 1, 2}));
  EXPECT_EQ(statuses, std::vector(3, FERRY_OK));
  EXPECT_EQ(requests[0].id | requests[1].id | requests[2].id, 0U);
}

TEST_F(InJob, OneTryOfAllRanksTakesAMutex) {
  const ferry_address mutex{allocate(8), ranks - 1, 0};
  EXPECT_STATUS(ferry_try_lock(mutex, nullptr), FERRY_ERR_ARGUMENT);
  for (int round = 0; round < 3; ++round) {
    int taken = -1;
    EXPECT_OK(ferry_try_lock(mutex, &taken));
    EXPECT_EQ(std::ranges::count(gather({taken}), 0), ranks - 1);
    int again = -1;
    EXPECT_STATUS(ferry_try_lock(mutex, &again), taken ? FERRY_ERR_STATE : FERRY_OK);
    EXPECT_EQ(again, 0);
    EXPECT_OK(ferry_barrier());
    EXPECT_STATUS(ferry_unlock(mutex), taken ? FERRY_OK : FERRY_ERR_STATE);
    EXPECT_OK(ferry_barrier());
  }
}

}  // namespace
}  // namespace ferry::test
