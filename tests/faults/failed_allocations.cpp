// Each allocation of each public call fails in turn, on one rank: that one alone, or all from there to the call's end.
// A call that is refused is made again, and every rank must have the right results.
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "faults/failing_heap.h"
#include "faults/job.h"
#include "faults/steps.h"
#include "lib/api/for_python.h"
#include "support/scattered.h"
#include "support/vectors.h"

namespace ferry::test {
namespace {

constexpr size_t kBlock = 64 * KiB;
constexpr int kTerms = 6;  // Enough for a block to get a partial sum.

// ---- In a rank ----

long allocations_left = -1;  // Before the one that fails. Only those in the calls below count.
bool heap_stays_full = false;

ferry_status once(auto call) {
  fail_allocations_after(allocations_left, heap_stays_full);
  const ferry_status status = call();
  allocations_left = fail_allocations_after(-1, false);
  return status;
}

ferry_status alone(auto call) {
  const ferry_status status = once(call);
  if (status != FERRY_ERR_NO_MEMORY) return status;
  allocations_left = -1;
  return call();
}

// All ranks must get the same status. If that is a refusal, is_unchanged() must hold.
ferry_status together(auto call, auto is_unchanged) {
  const ferry_status status = once(call);
  int32_t extremes[] = {status, -status};
  EXPECT_PRED1(is_done, ferry_allreduce(extremes, 2, FERRY_INT32, FERRY_MAX));
  EXPECT_EQ(extremes[0], -extremes[1]) << "this rank got " << ferry_status_name(status);
  if (status != FERRY_ERR_NO_MEMORY) return status;
  allocations_left = -1;
  EXPECT_TRUE(is_unchanged());
  return call();
}
ferry_status together(auto call) {
  return together(call, [] { return true; });
}

#define ALONE(call) [&] { EXPECT_OK(alone([&] { return call; })); }()
#define TOGETHER(call) EXPECT_OK(together([&] { return call; }))

ferry_segment allocate(size_t bytes, bool unmirrored = false) {
  const ferry_alloc_options options{.size = sizeof options, .unmirrored = unmirrored};
  ferry_segment segment;
  EXPECT_PRED1(is_done, ferry_alloc(bytes, &options, &segment));
  return segment;
}

bool takes_gets(ferry_segment segment) {
  uint64_t word;
  return ferry_get(&word, {segment, ferry_rank(), 0}, sizeof word, nullptr) == FERRY_OK;
}

// ---- What every rank does ----

void transfer_to(ferry_address at) {
  constexpr size_t kBytes = 8 * kBlock, kHalf = kBytes / 2;
  std::vector<uint64_t> words = pattern(kBytes, 1), got(words.size());
  const ferry_shape rows = {2, {KiB, kBytes / KiB}, {0, KiB}, {0, KiB}};
  const auto halves = [](std::vector<uint64_t>& of) {
    return std::array<ferry_piece, 2>{{{&of[kHalf / 8], kHalf, kHalf}, {&of[0], 0, kHalf}}};
  };
  const auto expect_got = [&](uint64_t identity) {
    EXPECT_TRUE(got == pattern(kBytes, identity));
    std::ranges::fill(got, 0);
  };
  ALONE(ferry_put(at, words.data(), kBytes, nullptr));
  ALONE(ferry_accumulate(at, words.data(), kBytes, FERRY_INT64, nullptr, nullptr));
  ALONE(ferry_get(got.data(), at, kBytes, nullptr));
  expect_got(2);
  ALONE(ferry_put_strided(at, words.data(), &rows, nullptr));
  ALONE(ferry_accumulate_strided(at, words.data(), &rows, FERRY_INT64, nullptr, nullptr));
  ALONE(ferry_flush(at.rank));
  ferry_request request;
  ALONE(ferry_get_strided(got.data(), at, &rows, &request));
  for (int done = 0; !done && !testing::Test::HasFailure();) ALONE(ferry_test(&request, &done));
  expect_got(2);
  ALONE(ferry_put_vector(at, halves(words).data(), 2, nullptr));
  ALONE(ferry_accumulate_vector(at, halves(words).data(), 2, FERRY_INT64, nullptr, nullptr));
  ALONE(ferry_fence());
  ALONE(ferry_get_vector(at, halves(got).data(), 2, &request));
  ALONE(ferry_wait(&request));
  expect_got(2);

  void* buffer = nullptr;
  ALONE(ferry_buffer_alloc(kBytes, &buffer));
  ALONE(ferry_get(buffer, at, kBytes, nullptr));
  std::memcpy(got.data(), buffer, kBytes);
  expect_got(2);
  ALONE(ferry_get(buffer, at, kBytes, &request));
  ALONE(ferry_abandon(&request));
  ALONE(ferry_buffer_free(buffer));
  ALONE(ferry_fill(at, kBytes, FERRY_INT64, nullptr, nullptr));
  EXPECT_TRUE(holds_pattern(at, kBytes, 0));
}

void update(ferry_address at) {
  int64_t old = -1;
  ALONE(ferry_lock(at));
  EXPECT_NE(get(at), 0u);
  ALONE(ferry_unlock(at));
  ALONE(ferry_fetch_add(at, FERRY_INT64, 5, &old, nullptr));
  EXPECT_EQ(old, 0);
  ALONE(ferry_compare_swap(at, FERRY_INT64, 5, 6, &old, nullptr));
  EXPECT_EQ(old, 5);
  ALONE(ferry_swap(at, FERRY_INT64, 7, &old, nullptr));
  EXPECT_EQ(old, 6);

  void* pointer = nullptr;
  ALONE(ferry_access_begin(at, 8, FERRY_WRITE, &pointer));
  ++*static_cast<uint64_t*>(pointer);
  const ferry_status ended = alone([&] { return ferry_access_end(pointer); });
  EXPECT_OK(ended == FERRY_ERR_UNREACHABLE ? ferry_access_end(pointer) : ended);
  EXPECT_EQ(get(at), 8u);
}

void signal(ferry_address at) {
  constexpr size_t kBytes = 5 * kBlock;
  const ferry_address flag = {at.segment, at.rank, at.offset + kBytes};
  std::vector<uint64_t> words = pattern(kBytes, 1), got(words.size());
  const ferry_shape rows = {2, {KiB, kBytes / KiB}, {0, KiB}, {0, KiB}};
  const ferry_piece piece = {words.data(), 0, kBytes};
  int answer = -1;
  ALONE(ferry_try_lock(flag, &answer));
  ALONE(ferry_unlock(flag));
  ALONE(ferry_put_signal(at, words.data(), kBytes, flag, 1, FERRY_SIGNAL_ADD));
  ALONE(ferry_put_signal_strided(at, words.data(), &rows, flag, 1, FERRY_SIGNAL_ADD));
  ALONE(ferry_put_signal_vector(at, &piece, 1, flag, 1, FERRY_SIGNAL_ADD));
  ALONE(ferry_wait_until(flag, FERRY_INT64, FERRY_EQ, 3, FERRY_ANY_RANK, 0, nullptr));
  EXPECT_STATUS(alone([&] { return ferry_wait_until(flag, FERRY_INT64, FERRY_GT, 3, 0, 1e-4, nullptr); }),
                FERRY_ERR_TIMEOUT);
  ferry_request requests[2];
  ALONE(ferry_get(got.data(), at, kBytes, &requests[0]));
  ALONE(ferry_swap(flag, FERRY_INT64, 0, nullptr, &requests[1]));
  ALONE(ferry_wait_any(requests, 2, &answer));
  ALONE(ferry_wait_all(requests, 2, nullptr));
  EXPECT_TRUE(got == words);
}

void transfer() {
  for (const bool unmirrored : {false, true}) {
    const ferry_segment segment = allocate(ferry_size() * MiB, unmirrored);
    for (const int rank : {ferry_rank(), (ferry_rank() + 1) % ferry_size()}) {
      update({segment, rank, ferry_rank() * MiB});
      transfer_to({segment, rank, ferry_rank() * MiB});
      signal({segment, rank, ferry_rank() * MiB});
    }
    void* pointer;
    size_t bytes;
    ferry_counters counters{.size = sizeof counters};
    if (unmirrored) ALONE(ferry_pointer({segment, ferry_rank(), 0}, &pointer));
    ALONE(ferry_segment_size(segment, 0, &bytes));
    ALONE(ferry_node_counters(&counters));
    TOGETHER(ferry_free(segment));
  }
}

// The rank has no addresses left for its own part, so it tries to map that at every step.
void lock_unmapped() {
  const ferry_segment segment = allocate(16 * MiB);
  const ferry_address mutex = {segment, ferry_rank(), 0};
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit before;
  getrlimit(RLIMIT_AS, &before);
  const rlimit less{pages * getpagesize() + 8 * MiB, before.rlim_max};
  setrlimit(RLIMIT_AS, &less);
  ALONE(ferry_lock(mutex));
  EXPECT_NE(get(mutex), 0u);
  ALONE(ferry_unlock(mutex));
  EXPECT_EQ(get(mutex), 0u);
  setrlimit(RLIMIT_AS, &before);
  EXPECT_OK(ferry_free(segment));
}

// Another thread has locked, so unlocking needs the heap. The warning of its fence must come from the call that
// succeeds.
void unlock_after_an_inexact_sum() {
  const ferry_alloc_options exact{.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  ferry_segment segment;
  EXPECT_OK(ferry_alloc(16, &exact, &segment));
  const ferry_address mutex = {segment, ferry_rank(), 0}, sum = {segment, ferry_rank(), 8};
  const double term = 0x1p60;
  std::thread([=] { EXPECT_OK(ferry_lock(mutex)); }).join();
  EXPECT_OK(ferry_accumulate(sum, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_STATUS(alone([&] { return ferry_unlock(mutex); }), FERRY_ERR_INEXACT);
  EXPECT_OK(ferry_free(segment));
}

// A refused write must leave nothing, in the access or beside it.
void write_under_an_access() {
  const ferry_segment segment = allocate(4 * kBlock);
  const std::vector<uint64_t> words = pattern(4 * kBlock, 1);
  const ferry_address part = {segment, ferry_rank(), 0}, middle = {segment, ferry_rank(), kBlock};
  void *outer = nullptr, *inner = nullptr;
  int64_t old;
  await_in_place(part);
  EXPECT_OK(ferry_access_begin(middle, kBlock, FERRY_WRITE, &outer));
  ALONE(ferry_fill(part, 4 * kBlock, FERRY_INT64, nullptr, nullptr));
  ALONE(ferry_accumulate(part, words.data(), 4 * kBlock, FERRY_INT64, nullptr, nullptr));
  ALONE(ferry_fetch_add(middle, FERRY_INT64, 1, &old, nullptr));
  ALONE(ferry_access_begin(part, 2 * kBlock, FERRY_WRITE, &inner));
  --static_cast<uint64_t*>(inner)[kBlock / 8];
  for (void* pointer : {inner, outer}) {
    const ferry_status ended = once([&] { return ferry_access_end(pointer); });
    EXPECT_OK(ended == FERRY_ERR_UNREACHABLE ? ferry_access_end(pointer) : ended);
  }
  EXPECT_TRUE(holds_pattern(part, 4 * kBlock, 1));
  EXPECT_OK(ferry_free(segment));
}

// Each rank has a block on the next one's part, and writes under it.
void own_a_block() {
  const ferry_segment segment = allocate(2 * kBlock);
  const ferry_address next = {segment, (ferry_rank() + 1) % ferry_size(), 0};
  std::vector<uint64_t> copy(2 * kBlock / 8), expected = pattern(2 * kBlock, 1);
  int conflict = 0;
  ALONE(ferry_block_begin(next, 2 * kBlock, FERRY_WRITE, copy.data(), &conflict));
  ALONE(ferry_put(next, expected.data(), 2 * kBlock, nullptr));
  copy[1] = expected[1] = 7;
  ALONE(ferry_block_check(copy.data()));
  EXPECT_TRUE(copy == expected);
  copy[0] = expected[0] = 0;
  const ferry_status ended = once([&] { return ferry_access_end(copy.data()); });
  EXPECT_OK(ended == FERRY_ERR_UNREACHABLE ? ferry_access_end(copy.data()) : ended);
  EXPECT_EQ(conflict, 0);
  EXPECT_OK(ferry_get(copy.data(), next, 2 * kBlock, nullptr));
  EXPECT_TRUE(copy == expected);
  EXPECT_OK(ferry_free(segment));
}

void pass_vectors() {
  const std::vector<int> group{2, 0, 1};
  for (const size_t bytes : {8, 600'000}) {
    const auto mine = block_of(ferry_rank(), bytes), blank = block_of(0, 3 * bytes);
    auto data = mine, all = blank;
    EXPECT_OK(together([&] { return ferry_broadcast(data.data(), bytes, 1); }, [&] { return data == mine; }));
    EXPECT_TRUE(data == block_of(1, bytes));
    EXPECT_OK(together([&] { return ferry_allgather(mine.data(), all.data(), bytes); }, [&] { return all == blank; }));
    EXPECT_TRUE(all == blocks_of({0, 1, 2}, bytes));
    TOGETHER(ferry_allgather_group(group.data(), 3, mine.data(), all.data(), bytes));
    EXPECT_TRUE(all == blocks_of(group, bytes));
    data = mine;
    TOGETHER(ferry_broadcast_group(group.data(), 3, data.data(), bytes, 2));
    TOGETHER(ferry_allreduce_group(group.data(), 3, data.data(), bytes / 8, FERRY_INT64, FERRY_MAX));
    EXPECT_TRUE(data == block_of(2, bytes));
  }
  EXPECT_OK(once([&] { return ferry_barrier_group(group.data(), 3); }));
}

void meet() {
  std::vector<int64_t> values(65504), sums(values.size());  // Two whole rounds.
  std::iota(values.begin(), values.end(), 0);
  std::ranges::transform(values, sums.begin(), [](int64_t value) { return value * ferry_size(); });
  TOGETHER(ferry_barrier());
  TOGETHER(ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM));
  EXPECT_TRUE(values == sums);

  ferry_segment small, large, of_group, none;
  const int group[] = {2, 0, 1};
  TOGETHER(ferry_alloc(kBlock, nullptr, &small));
  TOGETHER(ferry_alloc(ferry_rank() == 1 ? 3 * MiB : 8, nullptr, &large));
  TOGETHER(ferry_alloc_group(group, 3, kBlock, nullptr, &of_group));
  EXPECT_STATUS(
      together([&] { return ferry_alloc(ferry_rank() == 1 ? 8 : 0, nullptr, ferry_rank() ? &none : nullptr); }),
      FERRY_ERR_ARGUMENT);
  for (const ferry_segment segment : {small, large, of_group}) {
    put({segment, ferry_rank(), 0}, ferry_rank() + 1);
    TOGETHER(ferry_seal(segment));
    for (int rank = 0; rank < ferry_size(); ++rank) {
      uint64_t word = 0;
      ALONE(ferry_get(&word, {segment, rank, 0}, sizeof word, nullptr));
      EXPECT_EQ(word, rank + 1u);
    }
    TOGETHER(ferry_unseal(segment));
    EXPECT_OK(together([&] { return ferry_free(segment); }, [&] { return takes_gets(segment); }));
  }
}

void add_to_all(ferry_segment segment, uint64_t identity) {
  const std::vector<uint64_t> words = pattern(2 * kBlock, identity);
  for (int rank = 0; rank < ferry_size(); ++rank)
    ALONE(ferry_accumulate({segment, rank, 0}, words.data(), 2 * kBlock, FERRY_INT64, nullptr, nullptr));
}

void expect_sums_and_free(ferry_segment segment, uint64_t identity) {
  for (int rank = 0; rank < ferry_size(); ++rank) EXPECT_TRUE(holds_pattern({segment, rank, 0}, 2 * kBlock, identity));
  EXPECT_OK(ferry_free(segment));
}

void add_in_a_phase() {
  const ferry_segment sums = allocate(2 * kBlock);
  EXPECT_OK(together([&] { return ferry_accumulate_begin(sums); }, [&] { return takes_gets(sums); }));
  for (int term = 0; term < kTerms; ++term) add_to_all(sums, 1);
  EXPECT_OK(together([&] { return ferry_accumulate_end(sums); }, [&] { return !takes_gets(sums); }));
  expect_sums_and_free(sums, kTerms * ferry_size());
}

// Rank 0 gives a task back half done, so that there is a meeting of several rounds.
void add_in_a_pool() {
  constexpr int kTasks = kTerms * 2;
  const ferry_segment outputs[] = {allocate(2 * kBlock), allocate(2 * kBlock)};
  ferry_tasks pool;
  EXPECT_OK(together([&] { return ferry_tasks_begin(kTasks, outputs, 2, &pool); },
                     [&] { return takes_gets(outputs[0]) && takes_gets(outputs[1]); }));
  bool gives_back = ferry_rank() == 0;
  for (int64_t task = 0; task >= 0;) {
    ALONE(ferry_tasks_next(pool, &task));
    if (task >= 0) add_to_all(outputs[0], task);
    if (std::exchange(gives_back, false))
      ALONE(ferry_tasks_give_back(pool));
    else if (task >= 0)
      add_to_all(outputs[1], task);
  }
  ferry_tasks_report report{.size = sizeof report};
  ALONE(ferry_tasks_progress(pool, &report));
  ALONE(ferry_tasks_stop(pool));
  EXPECT_OK(together([&] { return ferry_tasks_end(pool); }, [&] { return !takes_gets(outputs[0]); }));
  for (const ferry_segment output : outputs) expect_sums_and_free(output, kTasks * (kTasks - 1) / 2);
}

// Every word of two blocks on every rank, with its term of pattern 1.
struct AllWords : Scattered<uint64_t> {
  AllWords() {
    const std::vector<uint64_t> words = pattern(2 * kBlock, 1);
    for (size_t i = 0; i < words.size(); ++i)
      for (int rank = 0; rank < ferry_size(); ++rank)
        add(rank, 8 * (i * 5 % words.size()), words[i * 5 % words.size()]);
  }
};

void scatter_and_gather() {
  const ferry_segment segment = allocate(2 * kBlock);
  const AllWords all;
  std::vector<uint64_t> got(all.values.size());
  ALONE(ferry_scatter(all.in(segment), all.values.data(), 8));
  ALONE(ferry_scatter_combine(all.in(segment), all.values.data(), FERRY_INT64, FERRY_MAX));
  ALONE(ferry_combine({segment, 0, 0}, all.values.data(), 8, FERRY_INT64, FERRY_MIN, nullptr));
  ALONE(ferry_gather(got.data(), all.in(segment), 8));
  EXPECT_TRUE(got == all.values);
  EXPECT_OK(ferry_barrier());
  ALONE(ferry_scatter_accumulate(all.in(segment), all.values.data(), FERRY_INT64, nullptr));
  EXPECT_OK(ferry_barrier());
  expect_sums_and_free(segment, 1 + ferry_size());
}

// A run that lacks memory halfway through the call is given back.
void scatter_in_a_pool() {
  const ferry_segment output = allocate(2 * kBlock);
  const AllWords all;
  ferry_tasks pool;
  EXPECT_OK(ferry_tasks_begin(1, &output, 1, &pool));
  EXPECT_OK(ferry_tasks_unwatch(pool));
  const bool is_victim = allocations_left >= 0;
  for (int64_t task; is_victim && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    const ferry_status status =
        alone([&] { return ferry_scatter_accumulate(all.in(output), all.values.data(), FERRY_INT64, nullptr); });
    if (status == FERRY_ERR_TASK) allocations_left = -1;
    EXPECT_OK(status == FERRY_ERR_TASK ? ferry_tasks_give_back(pool) : status);
  }
  EXPECT_OK(ferry_tasks_end(pool));
  expect_sums_and_free(output, 1);
}

const std::string& folder() {
  static const std::string folder = std::getenv(kDirectoryVariable) + std::string("/saves");
  return folder;
}

uint64_t saved_word() {
  const ferry_saved* saved = nullptr;
  uint64_t word = 0;
  ALONE(ferry_saved_open(folder().c_str(), FERRY_SAVED_ALONE | FERRY_SAVED_OPTIONAL, &saved));
  if (saved != nullptr) ALONE(ferry_saved_read(saved, 0, ferry_rank(), 0, &word, sizeof word));
  ferry_saved_close(saved);
  return word;
}

void save() {
  const char* const path = folder().c_str();
  const ferry_segment segment = allocate(8);
  if (ferry_rank() == 0) std::filesystem::remove_all(path);  // Or what earlier tries left would add to the allocations.
  put({segment, ferry_rank(), 0}, 1);
  EXPECT_OK(ferry_save(segment, path));
  put({segment, ferry_rank(), 0}, 2);
  EXPECT_OK(together([&] { return ferry_save(segment, path); }, [&] { return saved_word() == 1; }));
  EXPECT_EQ(saved_word(), 2u);
  EXPECT_OK(ferry_free(segment));
}

void restore() {
  const char* const path = folder().c_str();
  const std::string missing = folder() + "/missing";
  ferry_segment segments[2];
  const ferry_saved* saved = nullptr;
  if (static bool has_saved = false; !std::exchange(has_saved, true)) {
    segments[0] = allocate(kBlock);
    put_pattern({segments[0], ferry_rank(), 0}, kBlock, ferry_rank());
    EXPECT_OK(ferry_save(segments[0], path));
  }
  TOGETHER(ferry_restore(path, &segments[0]));
  TOGETHER(ferry_saved_open(path, 0, &saved));
  TOGETHER(ferry_saved_restore(saved, 0, &segments[1]));
  ferry_saved_close(saved);
  for (const ferry_segment segment : segments) {
    for (int rank = 0; rank < ferry_size(); ++rank) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kBlock, rank));
    EXPECT_OK(ferry_free(segment));
  }
  EXPECT_STATUS(together([&] { return ferry_restore(missing.c_str(), &segments[0]); }), FERRY_ERR_DISK);
}

// ---- In the test ----

class AFailedAllocation : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have a malloc of their own";
#endif
  }

  static Shape shape(int nodes, int ranks_per_node = 1) {
    return {nodes,
            ranks_per_node,
            {"LD_PRELOAD=" FAILING_HEAP_LIBRARY, "FERRY_TIMEOUT=1min", "FERRY_LEASE=1min", "FERRY_EXPEL=1h"}};
  }

  // Gives whether the victim has come as far as that allocation.
  template <void (*kScenario)()>
  bool run(Job& job, int victim, long number) {
    SCOPED_TRACE("allocation " + std::to_string(number) + " of rank " + std::to_string(victim));
    job.on_all([=, all = GetParam()] {
      allocations_left = ferry_rank() == victim ? number : -1;
      heap_stays_full = all;
      kScenario();
    });
    return job.on(victim, [] { return allocations_left <= 0; });
  }

  // Rank 0 does more than its share of a meeting or a save.
  template <void (*kScenario)()>
  void sweep() {
    Job job(shape(3));
    for (const int victim : {0, 1})
      for (long number = 0; run<kScenario>(job, victim, number);) ++number;
  }
};
INSTANTIATE_TEST_SUITE_P(, AFailedAllocation, testing::Bool(),
                         [](auto info) { return info.param ? "and_all_later" : "alone"; });

// The library keeps most of what a transfer allocates, so each allocation needs a new job.
TEST_P(AFailedAllocation, SpoilsNoTransfer) {
  for (long number = 0;; ++number) {
    Job job(shape(2));
    const bool has_failed = run<transfer>(job, 0, number);
    if (!has_failed) break;
  }
}

TEST_P(AFailedAllocation, SpoilsNeitherJoiningNorLeaving) {
  Shape without_heap = shape(2);
  without_heap.settings.push_back("FAULTS_JOIN_WITHOUT_HEAP=1");
  Job job(without_heap);
  job.on_all([] { add_in_a_phase(); });
  for (const int node : {0, 1}) job.note_crash(node);  // The test ends the job itself, so the rig must not.
  for (const int rank : {0, 1})
    job.start(rank, [all = GetParam()] {
      allocations_left = 0;
      heap_stays_full = all;
      EXPECT_OK(once(ferry_finalize));
    });
  for (const int rank : {0, 1}) job.finish(rank);
  for (const int rank : {0, 1}) job.dismiss(rank);
  EXPECT_EQ(job.await_exit(), 0);
}

TEST_P(AFailedAllocation, KeepsNoRankFromFailing) {
  Job job(shape(2));
  job.start(0, [] {
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(ferry_rank_failed(1));
  });
  job.on(1, [all = GetParam()] {
    allocations_left = 0;
    heap_stays_full = all;
    EXPECT_STATUS(once([] { return ferry_fail(), ferry_finalize(); }), FERRY_ERR_EXPELLED);
  });
  job.finish(0);
  job.crash_rank(1);
}

TEST_P(AFailedAllocation, AddsNoBlockToThoseThatAPhaseHasLost) {
  Shape ring = shape(5);
  ring.settings.push_back("FERRY_MIRROR_WIDTH=1");
  Job job(ring);
  const ferry_segment segment = job.allocate(2 * kBlock);
  const ferry_address untouched = {segment, 4, 0}, hot = {segment, 4, kBlock};
  job.on(0, [=] { put_pattern(untouched, kBlock, 7); });
  job.on_all([=] { EXPECT_OK(ferry_accumulate_begin(segment)); });
  job.on(1, [=] {
    for (int term = 0; term < kTerms; ++term) add_pattern(hot, kBlock, 1);
    EXPECT_OK(ferry_fence());
  });
  job.pause_node(2);  // So that it cannot hand node 1's memory on.
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([=, all = GetParam()] {
    uint64_t word;
    allocations_left = 0;
    heap_stays_full = all;
    EXPECT_STATUS(once([&] { return ferry_accumulate_end(segment); }), FERRY_ERR_LOST);
    EXPECT_TRUE(holds_pattern(untouched, kBlock, 7));
    EXPECT_STATUS(ferry_get(&word, hot, sizeof word, nullptr), FERRY_ERR_LOST);
  });
}

TEST_P(AFailedAllocation, LeavesNoScatterHalfDone) { sweep<scatter_and_gather>(); }
TEST_P(AFailedAllocation, LetsAnotherRunFinishAScatter) { sweep<scatter_in_a_pool>(); }
TEST_P(AFailedAllocation, SpoilsNoMutex) { sweep<lock_unmapped>(); }
TEST_P(AFailedAllocation, HidesNoWarningOfAnUnlock) { sweep<unlock_after_an_inexact_sum>(); }
TEST_P(AFailedAllocation, SpoilsNoWriteUnderAnAccess) { sweep<write_under_an_access>(); }
TEST_P(AFailedAllocation, SpoilsNoBlock) { sweep<own_a_block>(); }
TEST_P(AFailedAllocation, SpoilsNoCollective) { sweep<meet>(); }
TEST_P(AFailedAllocation, SpoilsNoBroadcastOrAllgather) { sweep<pass_vectors>(); }
TEST_P(AFailedAllocation, SpoilsNoPhase) { sweep<add_in_a_phase>(); }
TEST_P(AFailedAllocation, SpoilsNoPool) { sweep<add_in_a_pool>(); }
TEST_P(AFailedAllocation, SpoilsNoSave) { sweep<save>(); }
TEST_P(AFailedAllocation, SpoilsNoRestore) { sweep<restore>(); }

}  // namespace
}  // namespace ferry::test
