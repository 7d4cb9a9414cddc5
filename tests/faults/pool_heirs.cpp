// All ranks die in an open pool. An heir's read has all that was confirmed, in order and with its warnings, or is
// refused. Node n is mirrored on node n + 1. Rank 1 runs the tasks, and they add to rank 3, whose node falls silent.
#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr size_t kBlock = 64 * KiB;
// Their sums are several times what the rank's bounce buffers can take. So some have never left the rank when it dies.
constexpr int64_t kSums = 40;

std::array<ferry_segment, 2> segments;
auto& [sums, flags] = segments;
ferry_type type;

struct Kind {
  ferry_type type;
  ferry_sums sums;
  const char* setting;
};
constexpr Kind kSerial{FERRY_DOUBLE, FERRY_SUMS_SERIAL, "FERRY_PACK=off"};
constexpr Kind kHot{FERRY_INT64, FERRY_SUMS_SERIAL, "FERRY_PACK=off"};
constexpr Kind kPacked{FERRY_DOUBLE, FERRY_SUMS_EXACT, "FERRY_PACK=on"};
constexpr Kind kOfVisitors{FERRY_DOUBLE, FERRY_SUMS_RELAXED, "FERRY_TALLIES=2"};
constexpr Kind kNeverParked{FERRY_DOUBLE, FERRY_SUMS_SERIAL, "FERRY_PHASE_NODES=100"};
constexpr Kind kExactNeverParked{FERRY_DOUBLE, FERRY_SUMS_EXACT, "FERRY_PHASE_NODES=100"};

// Each sum is the only one to add to its word. They lie across the end of the first block.
ferry_address range() { return {sums, 3, kBlock / 2}; }
ferry_status add_to_word(int64_t word, double term = 1) {
  std::vector<int64_t> terms(kBlock / 8);
  terms[word * 200] = type == FERRY_DOUBLE ? std::bit_cast<int64_t>(term) : int64_t(term);
  if (word % 3 != 2) return ferry_accumulate(range(), terms.data(), kBlock, type, nullptr, nullptr);
  // Its second row adds only zeros.
  const ferry_address own{sums, 3, kBlock / 2 + 1600 * uint64_t(word)};
  std::swap(terms[0], terms[word * 200]);
  const ferry_shape rows{2, {kBlock / 2, 2}, {0, kBlock}, {0, kBlock}};
  terms.resize(kBlock / 4);
  return ferry_accumulate_strided(own, terms.data(), &rows, type, nullptr, nullptr);
}

void add_all() {
  for (int64_t word = 0; word < kSums; ++word) EXPECT_OK(add_to_word(word));
}

void expect_added(int64_t count) {
  std::vector<int64_t> words(kBlock / 8);
  ASSERT_OK(patiently([&] { return ferry_get(words.data(), range(), kBlock, nullptr); }));
  for (int64_t at = 0; at < std::ssize(words); ++at)
    ASSERT_EQ(type == FERRY_DOUBLE ? std::bit_cast<double>(words[at]) : words[at], at % 200 == 0 && at / 200 < count)
        << at;
}

class Doomed : public Job {
 public:
  // The barrier keeps newcomers out of the pool, so that they all become heirs.
  explicit Doomed(Kind kind, const char* setting = "FERRY_TIMEOUT=60s", int nodes = 6)
      : Job({nodes,
             nodes == 1 ? 4 : 1,
             {kind.setting, setting, "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1",
              "FERRY_STAGING=1MiB"},
             true}),
        kind_(kind) {
    on_all([terms = kind.type, of = kind.sums] {
      type = terms;
      const ferry_saved* saved = nullptr;
      const ferry_alloc_options options{.size = sizeof options, .sums = of, .quantum = of == FERRY_SUMS_EXACT ? 1. : 0};
      EXPECT_OK(ferry_declare_inputs(nullptr, 0));
      EXPECT_OK(ferry_catch_up(nullptr, &saved));
      EXPECT_OK(patiently([&] { return ferry_alloc(4 * kBlock, &options, &sums); }));
      EXPECT_OK(patiently([] { return ferry_alloc(8, nullptr, &flags); }));
      EXPECT_OK(patiently([] { return ferry_admit(segments.data(), 2, nullptr, 0); }));
      EXPECT_OK(patiently(ferry_barrier));
    });
  }

  void open_pool() {
    on_all([] {
      EXPECT_OK(patiently([] { return ferry_tasks_begin(2 * kSums, &sums, 1, &pool); }));
      EXPECT_OK(ferry_tasks_unwatch(pool));
    });
  }

  void kill_the_rest() {
    expect_heirs();
    for (const int rank : survivors()) crash_rank(rank);
  }

  void inherit(int rank, ferry_status expected = FERRY_OK) {
    await_newcomer(rank);
    on(rank, [expected, terms = kind_.type] {
      type = terms;
      const ferry_saved* saved = nullptr;
      EXPECT_STATUS(ferry_catch_up(nullptr, &saved), expected);
      ASSERT_TRUE(saved != nullptr && ferry_rank_dead(ferry_rank()));
      for (int index = 0; index < 2; ++index) EXPECT_OK(ferry_saved_restore(saved, index, &segments.at(index)));
      ferry_saved_close(saved);
    });
  }

  // Those that nobody has called would keep the job from ending.
  void inherit_all(ferry_status expected = FERRY_OK) {
    kill_the_rest();
    for (int rank = 0; rank < ranks(); ++rank) inherit(rank, expected);
  }

 private:
  Kind kind_;
};

auto name_of(const testing::TestParamInfo<Kind>& info) { return std::to_string(info.index); }

class HeirsOfParkedSums : public testing::TestWithParam<Kind> {};
INSTANTIATE_TEST_SUITE_P(, HeirsOfParkedSums, testing::Values(kSerial, kHot, kPacked, kOfVisitors), name_of);

TEST_P(HeirsOfParkedSums, EachGetThemOnceFromFinishedAndFencedTasks) {
  for (const bool with_node : {false, true}) {
    Doomed job(GetParam());
    job.open_pool();
    job.pause_agent(3);
    job.on(1, [] {
      while (next() && task < kSums - 1) EXPECT_OK(add_to_word(task));
      EXPECT_OK(add_to_word(task));
      EXPECT_OK(ferry_fence());
    });
    with_node ? job.crash_node(1) : job.crash_rank(1);
    job.resume(3);
    job.inherit_all();
    job.on(0, [] { expect_added(kSums); });
    job.crash_rank(0);
    job.on_all([] {
      expect_added(kSums);
      void* view = nullptr;
      EXPECT_STATUS(ferry_access_begin(range(), kBlock, FERRY_READ, &view), FERRY_ERR_STATE);
    });
  }
}

TEST_P(HeirsOfParkedSums, GetWhatARankThatRanAheadHasFenced) {
  Doomed job(GetParam());
  job.open_pool();
  job.pause_agent(3);
  job.on(1, [] {
    EXPECT_OK(ferry_tasks_run_ahead(pool, kSums));
    while (next() && task < kSums) {
      EXPECT_OK(add_to_word(task));
      if (task % 4 == 3) {
        EXPECT_OK(ferry_fence());
      }
    }
  });
  job.crash_rank(1);
  job.resume(3);
  job.inherit_all();
  job.on_all([] { expect_added(kSums); });
}

class HeirsAndOrder : public testing::TestWithParam<Kind> {};
INSTANTIATE_TEST_SUITE_P(, HeirsAndOrder, testing::Values(kSerial, kPacked, kNeverParked, kExactNeverParked), name_of);

// A flag that cannot follow the sums while the target is silent is refused, and then goes after them.
TEST_P(HeirsAndOrder, AFlagComesWithTheEarlierSums) {
  Doomed job(GetParam(), "FERRY_TIMEOUT=1s");
  job.open_pool();
  job.pause_agent(3);
  const auto raise_flag = [] { return ferry_put({flags, 3, 0}, &kSums, 8, nullptr); };
  job.on(1, [] { next(), add_all(); });
  const int64_t status = job.on(1, raise_flag);
  if (status == FERRY_ERR_UNREACHABLE) {
    job.resume(3);
    job.on(1, [=] { EXPECT_OK(patiently(raise_flag)); });
  }
  job.crash_rank(1);
  job.resume(3);
  job.inherit_all();
  job.on_all([] {
    EXPECT_EQ(get({flags, 3, 0}), uint64_t{kSums});
    expect_added(kSums);
  });
}

// The put is lost with both nodes. The sum that follows it could reach a partial sum, or be parked.
TEST(HeirsOfAPool, ASumComesOnlyWithTheEarlierPut) {
  for (const Kind kind : {kHot, kSerial}) {
    Doomed job(kind, "FERRY_TIMEOUT=1s");
    job.open_pool();
    job.on(1, [] {
      for (int turn = 0; turn < 20 && next(); ++turn) EXPECT_OK(add_to_word(0, 0));
      EXPECT_OK(patiently(ferry_fence));
    });
    job.pause_agent(3);
    job.on(1, [] {
      put({flags, 3, 0}, 1);
      add_to_word(0);
      EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT);
    });
    job.crash_node(1);
    job.crash_node(3);
    job.inherit_all();
    job.on_all([] {
      EXPECT_EQ(get({flags, 3, 0}), 0U);
      expect_added(0);
    });
  }
}

// ---- Warnings ----

constexpr double kLargest = 0x1p53 - 1;

void round_in_a_task() {
  ASSERT_TRUE(next());
  EXPECT_OK(add_to_word(0, kLargest));
  EXPECT_PRED1(is_done, add_to_word(0, 2));
  EXPECT_TRUE(next());
}

void end_pool(Job& job, ferry_status expected) {
  job.on_all([=] {
    while (next()) continue;
    EXPECT_STATUS(end(), expected);
  });
}

class HeirsOfARoundedSum : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, HeirsOfARoundedSum, testing::Values(1, 4), testing::PrintToStringParamName());

TEST_P(HeirsOfARoundedSum, AreWarnedUntilTheProgramMustHaveHeard) {
  for (const int steps : {0, 1, 2}) {
    Doomed job(kPacked, "FERRY_TIMEOUT=60s", GetParam());
    job.open_pool();
    job.on(1, [] { round_in_a_task(); });
    if (steps > 0) end_pool(job, FERRY_ERR_INEXACT);
    if (steps > 1) job.open_pool(), end_pool(job, FERRY_OK);
    job.inherit_all(steps < 2 ? FERRY_ERR_INEXACT : FERRY_OK);
  }
}

TEST(HeirsOfAPool, AreRefusedASumThatAParkedTermRounds) {
  Doomed job(kPacked);
  job.open_pool();
  job.pause_agent(3);
  job.on(1, [] {
    while (next() && task < kSums) EXPECT_OK(add_to_word(0, task == 0 ? kLargest : task + 1 < kSums ? 0 : 2));
  });
  job.crash_node(1);
  job.crash_node(3);
  job.inherit_all();
  job.on_all([] {
    double sum = 0;
    EXPECT_STATUS(ferry_get(&sum, range(), sizeof sum, nullptr), FERRY_ERR_STATE);
  });
}

}  // namespace
}  // namespace ferry::test::tasks
