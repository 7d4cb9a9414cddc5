// Several accesses to the same bytes, and the rank's own transfers under them. The results are the same on every path.
#include <atomic>
#include <map>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

// The model is one array. A write access shows all of it, and a read access all but the stores made since it began,
// which it gets as their accesses end.
class Nesting {
 public:
  Nesting(ferry_address part, Bytes& model, Random& random) : part_(part), model_(model), random_(random) {}

  void step() {
    const size_t choice = below(12);
    if (choice < 2 && open_.size() < 5) return begin();
    if (choice < 4 && !open_.empty()) return end(below(open_.size()));
    if (choice < 7 && !open_.empty()) return store(open_[below(open_.size())]);
    const auto [offset, bytes] = some_range();
    if (choice == 7) return expect_get(offset, bytes);
    if (choice == 8) return atomic(offset);
    write(offset, bytes);
  }
  void end_all() {
    while (!open_.empty()) end(below(open_.size()));
  }

 private:
  struct Open {
    size_t offset, bytes;
    ferry_access mode;
    unsigned char* data;
    Bytes shown;  // Of a read access, indexed like the model.
  };

  size_t below(size_t limit) { return random_() % limit; }
  ferry_address at(size_t offset) const { return {part_.segment, part_.rank, offset}; }
  // There are few of them, so that many begin at the same address.
  std::pair<size_t, size_t> some_range() {
    const size_t step = model_.size() / 4, first = below(4);
    return {first * step, below(3) == 0 ? 8 : (1 + below(4 - first)) * step};
  }

  void begin() {
    const auto [offset, bytes] = some_range();
    const ferry_access mode = below(2) ? FERRY_READ : FERRY_WRITE;
    if (below(2)) {  // Or it may have to be a copy.
      EXPECT_OK(ferry_flush(part_.rank));
    }
    void* data = nullptr;
    ASSERT_OK(ferry_access_begin(at(offset), bytes, mode, &data));
    open_.push_back({offset, bytes, mode, static_cast<unsigned char*>(data), model_});
    expect_shown(offset, bytes);
  }

  void end(size_t index) {
    const Open ended = open_[index];
    open_.erase(open_.begin() + index);
    EXPECT_OK(ferry_access_end(ended.data));
    if (ended.mode == FERRY_READ) return;
    show_in_read_accesses(ended.offset, ended.bytes);
    expect_shown(ended.offset, ended.bytes);
  }

  void store(const Open& access) {
    if (access.mode == FERRY_READ) return;
    const size_t offset = access.offset + below(std::min<size_t>(access.bytes / 8, 3)) * 8;
    // Between two calls, an element is stored to through one pointer only.
    const auto last = last_stores_.find(offset);
    if (last != last_stores_.end() && last->second != access.data) expect_get(offset, 8);
    last_stores_[offset] = access.data;
    const uint64_t value = below(2) ? below(3) : random_();
    std::memcpy(access.data + (offset - access.offset), &value, 8);
    std::memcpy(&model_[offset], &value, 8);
  }

  void expect_get(size_t offset, size_t bytes) {
    EXPECT_TRUE(same_bits(get(at(offset), bytes), Bytes(&model_[offset], &model_[offset] + bytes)));
    expect_shown(offset, bytes);
  }

  void write(size_t offset, size_t bytes) {
    const Bytes values = random_bytes(random_, bytes);
    const ferry_shape every_other = {2, {8, (bytes + 8) / 16}, {0, 16}, {0, 16}};
    const size_t kind = below(4);
    if (kind == 0) {
      EXPECT_OK(ferry_put(at(offset), values.data(), bytes, nullptr));
    }
    if (kind == 1) {
      EXPECT_OK(ferry_fill(at(offset), bytes, FERRY_INT64, values.data(), nullptr));
    }
    if (kind == 2) {
      EXPECT_OK(ferry_accumulate(at(offset), values.data(), bytes, FERRY_INT64, nullptr, nullptr));
    }
    if (kind == 3) {
      EXPECT_OK(ferry_put_strided(at(offset), values.data(), &every_other, nullptr));
    }
    const auto apply = [&](Bytes& to) {
      if (kind == 2) return accumulate(&to[offset], values.data(), bytes, FERRY_INT64, nullptr);
      for (size_t i = 0; i < bytes; i += kind == 3 ? 16 : 8)
        std::memcpy(&to[offset + i], &values[kind == 1 ? 0 : i], 8);
    };
    apply(model_);
    for (Open& access : open_) apply(access.shown);
    expect_shown(offset, kind == 3 ? 8 : bytes);
  }

  void atomic(size_t offset) {
    int64_t expected, old = 0;
    std::memcpy(&expected, &model_[offset], 8);
    const int64_t value = below(100);
    EXPECT_OK(ferry_compare_swap(at(offset), FERRY_INT64, expected, value, &old, nullptr));
    EXPECT_EQ(old, expected);
    std::memcpy(&model_[offset], &value, 8);
    show_in_read_accesses(offset, 8);
    expect_shown(offset, 8);
  }

  void show_in_read_accesses(size_t offset, size_t bytes) {
    for (Open& access : open_) std::memcpy(&access.shown[offset], &model_[offset], bytes);
  }

  void expect_shown(size_t offset, size_t bytes) {
    for (const Open& access : open_) {
      const size_t from = std::max(offset, access.offset), to = std::min(offset + bytes, access.offset + access.bytes);
      const Bytes& expected = access.mode == FERRY_READ ? access.shown : model_;
      if (from < to) {
        EXPECT_EQ(std::memcmp(access.data + (from - access.offset), &expected[from], to - from), 0);
      }
    }
  }

  const ferry_address part_;
  Bytes& model_;
  Random& random_;
  std::vector<Open> open_;
  std::map<size_t, const void*> last_stores_;
};

TEST_P(OnEveryPath, RandomNestingsOfAccessesAndTransfersFollowTheModel) {
  for (const auto& [bytes, steps] : {std::pair<size_t, int>{256, 1500}, {640 * KiB, 40}}) {
    fill(bytes);
    Nesting nesting(at(0), model, random);
    for (int step = 0; step < steps && !HasFailure(); ++step) nesting.step();
    nesting.end_all();
    expect_model();
    EXPECT_OK(ferry_seal(segment));  // Now the mirror answers too.
    expect_model();
  }
}

TEST_P(OnEveryPath, AWriteAccessEndsWithItsOwnEndWhicheverBeganFirst) {
  for (int order = 0; order < 2; ++order) {
    fill(4096);
    EXPECT_OK(ferry_barrier());
    void *in = nullptr, *out = nullptr;
    if (order == 0) {
      EXPECT_OK(ferry_access_begin(at(0), 4096, FERRY_READ, &in));
    }
    EXPECT_OK(ferry_access_begin(at(0), 4096, FERRY_WRITE, &out));
    if (order == 1) {
      EXPECT_OK(ferry_access_begin(at(0), 4096, FERRY_READ, &in));
    }
    if (order == 0) {
      EXPECT_OK(ferry_access_end(in));
    }
    model[9] = ++static_cast<unsigned char*>(out)[9];
    EXPECT_OK(ferry_access_end(out));
    EXPECT_OK(ferry_seal(segment));
    expect_model();
    if (order == 1) {
      EXPECT_OK(ferry_access_end(in));
    }
  }
}

TEST_P(OnEveryPath, ThreadsThatOpenTheSameBytesKeepTheirOwnStores) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "beginning and ending read the words of other threads, and discard them";
#endif
  constexpr uint64_t kThreads = 3, kRounds = 100, kStores = 1000;
  expose(8 * kThreads);
  std::vector<std::thread> threads;
  for (uint64_t mine = 0; mine < kThreads; ++mine) {
    const uint64_t total = kRounds * kStores;
    std::memcpy(&model[8 * mine], &total, 8);
    threads.emplace_back([this, mine] {
      for (uint64_t round = 0; round < kRounds; ++round) {
        void* data = nullptr;
        ASSERT_OK(ferry_access_begin(at(0), 8 * kThreads, FERRY_WRITE, &data));
        volatile uint64_t& counter = static_cast<uint64_t*>(data)[mine];
        for (uint64_t store = 0; store < kStores; ++store) counter = counter + 1;
        EXPECT_OK(ferry_access_end(data));
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_OK(ferry_seal(segment));
  expect_model();
}

// Each kind of write has a word of its own, and the other thread stores to none of them.
TEST_P(OnEveryPath, AnAccessThatBeginsDuringAnotherThreadsWriteKeepsIt) {
  constexpr int64_t kRounds = 100, kOne = 1;
  expose(32);
  std::atomic<int64_t> asked = 0, ended = 0;
  std::thread opener([&] {
    for (int64_t round = 1; round <= 4 * kRounds; ended = round++, ended.notify_one()) {
      while (asked < round) std::this_thread::yield();
      void* data = nullptr;
      EXPECT_OK(ferry_access_begin(at(0), 32, FERRY_WRITE, &data));
      EXPECT_OK(ferry_access_end(data));
    }
  });
  int missed = 0;
  for (int64_t round = 1; round <= kRounds; ++round)
    for (size_t word = 0; word < 4; ++word) {
      const int64_t before = asked++;
      for (size_t turns = below(3); turns > 0; --turns) std::this_thread::yield();
      EXPECT_OK(word == 0   ? ferry_accumulate(at(0), &kOne, 8, FERRY_INT64, nullptr, nullptr)
                : word == 1 ? ferry_fetch_add(at(8), FERRY_INT64, 1, nullptr, nullptr)
                : word == 2 ? ferry_put(at(16), &round, 8, nullptr)
                            : ferry_fill(at(24), 8, FERRY_INT64, &round, nullptr));
      ended.wait(before);
      missed += get<int64_t>(at(8 * word)) != round;
      std::memcpy(&model[8 * word], &round, 8);
    }
  opener.join();
  EXPECT_EQ(missed, 0);
  expect_model();
}

// Each call is refused or counts. Were an unlock undone, the next lock would find the mutex taken.
TEST_P(OnEveryPath, AnAccessThatBeginsDuringAnotherThreadsLockOrUnlockKeepsIt) {
  constexpr int64_t kRounds = 400;
  expose(8);
  std::atomic<int64_t> asked = 0, ended = 0;
  std::thread opener([&] {
    for (int64_t round = 1; round <= kRounds; ended = round++, ended.notify_one()) {
      while (asked < round) std::this_thread::yield();
      void* data = nullptr;
      EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_WRITE, &data));
      EXPECT_OK(ferry_access_end(data));
    }
  });
  int missed = 0;
  for (int64_t round = 1; round <= kRounds; ++round) {
    const bool locks = round % 2 == 1;
    const auto call = [&] { return locks ? ferry_lock(at(0)) : ferry_unlock(at(0)); };
    const int64_t before = asked++;
    if (missed > 0) continue;
    for (size_t turns = below(3); turns > 0; --turns) std::this_thread::yield();
    const ferry_status status = call();
    ended.wait(before);
    EXPECT_OK(status == FERRY_ERR_STATE ? call() : status);
    missed += (get<int64_t>(at(0)) != 0) != locks;
  }
  opener.join();
  EXPECT_EQ(missed, 0);
}

// The read access lacks the store, so its sum is of no account.
TEST_P(OnEveryPath, AnExactSumIsNotWarnedOfWhatOnlyAReadAccessHolds) {
  expose(8, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double huge = 1e300, one = 1;
  void *read = nullptr, *written = nullptr;
  EXPECT_OK(ferry_put(at(0), &huge, 8, nullptr));
  EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_READ, &read));
  EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_WRITE, &written));
  *static_cast<double*>(written) = 0;
  EXPECT_OK(ferry_accumulate(at(0), &one, 8, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_OK(ferry_access_end(written));
  EXPECT_OK(ferry_flush(target));
  EXPECT_EQ(get<double>(at(0)), 1);

  EXPECT_OK(ferry_accumulate(at(0), &huge, 8, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_STATUS(ferry_flush(target), FERRY_ERR_INEXACT) << "a true warning stays";
  EXPECT_OK(ferry_access_end(read));
}

// The sum covers the access, or reaches beyond it.
TEST_P(OnEveryPath, AnExactSumIsNotWarnedOfBytesThatHaveBeenStoredOver) {
  expose(16, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  const double huge = 1e300, ones[2] = {1, 1};
  for (const size_t bytes : {8, 16}) {
    void* data = nullptr;
    EXPECT_OK(ferry_put(at(0), &huge, 8, nullptr));
    EXPECT_OK(ferry_flush(target));
    EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_WRITE, &data));
    *static_cast<double*>(data) = 0;
    EXPECT_OK(ferry_accumulate(at(0), ones, bytes, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_access_end(data));
    EXPECT_OK(ferry_flush(target));
    EXPECT_EQ(get<double>(at(0)), 1);
  }
  EXPECT_EQ(get<double>(at(8)), 1);
  for (const size_t offset : {0, 8}) {
    void* data = nullptr;
    EXPECT_OK(ferry_fill(at(0), 16, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_put(at(offset), &huge, 8, nullptr));
    EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_WRITE, &data));
    EXPECT_OK(ferry_accumulate(at(0), ones, 16, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_access_end(data));
    EXPECT_STATUS(ferry_flush(target), FERRY_ERR_INEXACT) << "a true warning stays, on either side";
  }
}

TEST_P(OnEveryPath, WhatAnOpenAccessCouldNotShowIsRefused) {
  expose(64);
  void* data = nullptr;
  const int64_t terms[2] = {1, 1};
  EXPECT_OK(ferry_access_begin(at(0), 12, FERRY_WRITE, &data));
  EXPECT_STATUS(ferry_accumulate(at(0), terms, 16, FERRY_INT64, nullptr, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_fetch_add(at(8), FERRY_INT64, 1, nullptr, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_lock(at(0)), FERRY_ERR_STATE);
  EXPECT_OK(ferry_access_end(data));
  expect_model();
}

TEST_P(OnEveryPath, OneRanksOpenWriteAccessRefusesAFreeOnEveryRank) {
  expose(64);
  void* data = nullptr;
  if (me == 0) {
    EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_WRITE, &data));
  }
  ASSERT_EQ(ferry_free(segment), FERRY_ERR_STATE);
  if (me == 0) {
    EXPECT_OK(ferry_access_end(data));
  }
  expect_model();
}

// In place it would show the phase's sums, or the next segment's bytes, and in a copy it would not.
TEST_P(OnEveryPath, OneRanksOpenReadAccessRefusesAFreeAPhaseAndAPoolOnEveryRank) {
  expose(64);
  void* data = nullptr;
  ferry_tasks pool;
  if (me == 0) {
    EXPECT_OK(ferry_access_begin(at(0), 8, FERRY_READ, &data));
  }
  ASSERT_EQ(ferry_free(segment), FERRY_ERR_STATE);
  ASSERT_EQ(ferry_accumulate_begin(segment), FERRY_ERR_STATE);
  ASSERT_EQ(ferry_tasks_begin(1, &segment, 1, &pool), FERRY_ERR_STATE);
  if (me == 0) {
    EXPECT_OK(ferry_access_end(data));
  }
  EXPECT_OK(ferry_accumulate_begin(segment));
  EXPECT_OK(ferry_accumulate_end(segment));
  expect_model();
}

}  // namespace
}  // namespace ferry::test
