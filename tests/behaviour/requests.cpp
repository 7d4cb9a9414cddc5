// Requests, and the order of one rank's operations.
#include <algorithm>
#include <array>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

TEST_P(OnEveryPath, ThousandsOfRequestsMayBeOutstanding) {
  constexpr size_t kCount = 5000, kBytes = 520;
  expose(kCount * kBytes);
  std::vector<ferry_request> requests(kCount);
  const auto wait_in_any_order = [&] {
    std::ranges::shuffle(requests, random);
    for (ferry_request& request : requests) {
      EXPECT_OK(ferry_wait(&request));
      EXPECT_EQ(request.id, 0u);
    }
  };
  model = random_bytes(random, model.size());
  for (size_t i = 0; i < kCount; ++i) EXPECT_OK(ferry_put(at(i * kBytes), &model[i * kBytes], kBytes, &requests[i]));
  wait_in_any_order();
  Bytes back(model.size());
  for (size_t i = 0; i < kCount; ++i) EXPECT_OK(ferry_get(&back[i * kBytes], at(i * kBytes), kBytes, &requests[i]));
  wait_in_any_order();
  EXPECT_TRUE(same_bits(back, model));
}

TEST_P(OnEveryPath, TestingAloneCompletesARequest) {
  fill(3 * MiB);
  Bytes back(model.size());
  ferry_request request;
  EXPECT_OK(ferry_get(back.data(), at(0), back.size(), &request));
  for (int done = 0; !done; std::this_thread::yield()) EXPECT_OK(ferry_test(&request, &done));
  EXPECT_EQ(request.id, 0u);
  EXPECT_TRUE(same_bits(back, model));
  EXPECT_OK(ferry_wait(&request));
}

TEST_P(OnEveryPath, GetsThatNobodyWaitsForHoldUpNothing) {
  fill(MiB);
  std::vector<Bytes> backs(12, Bytes(MiB / 2 + 1));
  std::vector<ferry_request> requests(backs.size());
  for (size_t i = 0; i < backs.size(); ++i) EXPECT_OK(ferry_get(backs[i].data(), at(0), backs[i].size(), &requests[i]));
  put(MiB - 64 * KiB, random_bytes(random, 64 * KiB));
  EXPECT_OK(ferry_barrier());
  for (size_t i = 0; i < backs.size(); ++i) {
    EXPECT_OK(ferry_wait(&requests[i]));
    EXPECT_TRUE(same_bits(backs[i], {model.begin(), model.begin() + backs[i].size()}));
  }
}

TEST_P(OnEveryPath, GetsThatAreOpenWhenTheirSegmentIsFreedGiveItsBytes) {
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = unmirrored()};
  for (int64_t round = 1; round <= 10; ++round) {
    ferry_segment doomed;
    ASSERT_OK(ferry_alloc(MiB, &options, &doomed));
    EXPECT_OK(ferry_fill({doomed, me, 0}, MiB, FERRY_INT64, &round, nullptr));
    EXPECT_OK(ferry_barrier());
    std::array<ferry_request, 8> requests;
    std::vector<int64_t> words(requests.size() * MiB / 8);
    for (size_t i = 0; i < requests.size(); ++i)
      EXPECT_OK(ferry_get(&words[i * MiB / 8], {doomed, target, 0}, MiB, &requests[i]));
    EXPECT_OK(ferry_free(doomed));
    for (ferry_request& request : requests) EXPECT_OK(ferry_wait(&request));
    EXPECT_EQ(size_t(std::ranges::count(words, round)), words.size());
  }
}

TEST_P(OnEveryPath, AbandoningGivesTheBufferBack) {
  expose(2 * MiB);
  Bytes buffer = random_bytes(random, 2 * MiB);
  ferry_request request;
  put(0, buffer, &request);
  EXPECT_OK(ferry_abandon(&request));
  std::ranges::fill(buffer, 1);

  EXPECT_OK(ferry_get(buffer.data(), at(0), buffer.size(), &request));
  EXPECT_OK(ferry_abandon(&request));
  EXPECT_EQ(request.id, 0u);
  std::ranges::fill(buffer, 2);
  expect_model();
  EXPECT_TRUE(same_bits(buffer, Bytes(buffer.size(), 2)));
}

TEST_P(OnEveryPath, WritesApplyInOrderAndGetsSeeThem) {
  for (ferry_sums sums : {FERRY_SUMS_SERIAL, FERRY_SUMS_EXACT}) {
    fill(256 * KiB, FERRY_DOUBLE, {.sums = sums});
    for (int step = 0; step < 600; ++step) {
      // Few distinct ranges, so that many writes could merge, and many must not.
      const size_t offset = below(4) * 32 * KiB, bytes = std::array{8ul, 4096ul, 64 * KiB}[below(3)];
      const size_t choice = below(20);
      if (choice == 0)
        expect_range(offset, bytes);
      else if (choice < 5)
        put(offset, random_values(random, FERRY_DOUBLE, bytes));
      else
        add(offset, random_values(random, FERRY_DOUBLE, bytes), FERRY_DOUBLE);
    }
    expect_model();
  }
}

// A reader who sees the flag must see the data, which was written earlier to the same target.
TEST_P(OnEveryPath, WritesToOneTargetAreOrderedAcrossSegments) {
  constexpr int64_t kRounds = 150;
  expose(256 * KiB);
  const int reader = (me + 1) % ranks, watched = static_cast<int>(gather({target})[reader]);
  for (bool flag_unmirrored : {false, true}) {
    const ferry_segment flags = allocate(8, {.unmirrored = flag_unmirrored});
    const int64_t first = flag_unmirrored * kRounds + 1, last = first + kRounds - 1;
    std::jthread watcher([&] {
      for (int64_t flag = 0; flag < last; std::this_thread::yield()) {
        flag = get<int64_t>({flags, watched, 0});
        EXPECT_GE(get<int64_t>({segment, watched, model.size() - 8}), flag);
      }
    });
    for (int64_t round = first; round <= last; ++round) {
      const std::vector<int64_t> data(model.size() / 8, round);
      EXPECT_OK(ferry_put(at(0), data.data(), model.size(), nullptr));
      EXPECT_OK(ferry_put({flags, target, 0}, &round, 8, nullptr));
    }
    EXPECT_OK(ferry_flush(target));
  }
}

// The flag goes to another target, so only the flush orders it after the data.
TEST_P(OnEveryPath, AFlushMakesWritesVisibleToEveryone) {
  expose(128 * KiB);
  const ferry_segment flags = allocate(8);
  const int next = (me + 1) % ranks, watched = static_cast<int>(gather({target})[(me + ranks - 1) % ranks]);
  const std::vector<int64_t> ones(model.size() / 8, 1);
  for (int64_t round = 1; round <= 40; ++round) {
    EXPECT_OK(ferry_accumulate(at(0), ones.data(), model.size(), FERRY_INT64, nullptr, nullptr));
    EXPECT_OK(round % 2 ? ferry_flush(target) : ferry_fence());
    EXPECT_OK(ferry_swap({flags, next, 0}, FERRY_INT64, round, nullptr, nullptr));
    while (get<int64_t>({flags, me, 0}) < round) std::this_thread::yield();
    EXPECT_GE(get<int64_t>({segment, watched, model.size() - 8}), round);
  }
}

TEST_P(OnEveryPath, ThreadsShareARank) {
  constexpr size_t kThreads = 4, kShare = 200 * KiB, kRounds = 40;
  expose(kThreads * kShare + 8);
  std::vector<std::jthread> threads;
  for (size_t t = 0; t < kThreads; ++t)
    threads.emplace_back([&, base = t * kShare, own = Random(random())]() mutable {
      for (size_t round = 0; round < kRounds; ++round) {
        const Bytes values = random_values(own, FERRY_DOUBLE, 8 * (1 + own() % (kShare / 8)));
        ferry_request request;
        add(base, values, FERRY_DOUBLE, nullptr, &request);
        EXPECT_OK(ferry_fetch_add(at(kThreads * kShare), FERRY_INT64, 1, nullptr, nullptr));
        EXPECT_OK(ferry_wait(&request));
        expect_range(base, kShare);
        if (round % 8 == 0) {
          EXPECT_OK(ferry_fence());
        }
      }
    });
  for (int i = 0; i < 10; ++i) EXPECT_OK(ferry_barrier());
  threads.clear();
  model[kThreads * kShare] = kThreads * kRounds;
  expect_model();
}

}  // namespace
}  // namespace ferry::test
