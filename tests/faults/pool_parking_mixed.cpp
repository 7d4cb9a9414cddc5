// Parked sums of every type, shape and kind, through deaths that a seed draws. All ranks but 0 run tasks while a node
// is silent. Then one dies, and perhaps also rank 0, in the middle of delivering what that one had parked.
#include <csignal>
#include <random>
#include <span>
#include <thread>

#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr int kNodes = 6, kTypes = 6, kOutputs = 3, kTargetNodes[] = {2, 3, 4};
constexpr size_t kTargets = std::size(kTargetNodes);
constexpr int64_t kTasks = 240;
constexpr size_t kRegion = 320 * KiB;  // Each type has one in each part. It takes more than one piece.

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  size_t below(size_t limit) { return engine_() % limit; }
  bool one_in(size_t odds) { return below(odds) == 0; }

 private:
  std::mt19937_64 engine_;
};

struct Story {
  uint64_t seed;
  int ranks_per_node, threads;
  bool admits;

  int target(size_t index) const { return kTargetNodes[index] * ranks_per_node; }
};

// ---- What a task adds ----

// A complex number counts as two numbers.
template <class Visit>
void with_number(ferry_type type, Visit visit) {
  if (type == FERRY_INT32) return visit(int32_t{});
  if (type == FERRY_INT64) return visit(int64_t{});
  return type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT ? visit(float{}) : visit(double{});
}

// It adds `term` to every number of some rows.
struct Sum {
  enum Call { contiguous, strided, vector, scattered };
  Call call;
  size_t output, target;
  ferry_type type;
  size_t offset, row, rows, stride;
  int term;

  size_t target_of(size_t index) const { return call == scattered ? (target + index) % kTargets : target; }
};

// Some repeat a sum, which a lane may merge. Some go beyond their window of receipts.
std::vector<Sum> sums_of(uint64_t seed, int64_t some) {
  Dice dice(seed << 20 | some);
  std::vector<Sum> sums;
  for (size_t left = 1 + dice.below(4); left > 0; --left) {
    Sum sum{Sum::Call(dice.below(4)), dice.below(kOutputs), dice.below(kTargets), ferry_type(dice.below(kTypes))};
    const bool is_large = sum.call == Sum::contiguous && dice.one_in(8);
    sum.row = is_large ? 300 * KiB : 16 * (1 + dice.below(sum.call == Sum::contiguous ? 512 : 8));
    sum.rows = sum.call == Sum::contiguous ? 1 : 2 + dice.below(40);
    sum.stride = 256 << dice.below(5);
    sum.offset = sum.type * kRegion + (is_large ? 0 : 16 * dice.below(6000));
    for (size_t turns = is_large || !dice.one_in(3)        ? 1
                        : dice.one_in(12) && sum.row < KiB ? 300
                                                           : 4;
         turns > 0; --turns)
      sum.term = 1 + int(dice.below(9)), sums.push_back(sum);
  }
  return sums;
}

ferry_segment outputs[kOutputs];

ferry_status issue(const Story& story, const Sum& sum, void* terms) {
  const ferry_address part{outputs[sum.output], story.target(sum.target), 0}, at{part.segment, part.rank, sum.offset};
  if (sum.call == Sum::contiguous) return ferry_accumulate(at, terms, sum.row, sum.type, nullptr, nullptr);
  const ferry_shape shape{2, {sum.row, sum.rows}, {0, sum.row}, {0, sum.stride}};
  if (sum.call == Sum::strided) return ferry_accumulate_strided(at, terms, &shape, sum.type, nullptr, nullptr);
  std::vector<ferry_piece> pieces;
  std::vector<int> ranks;
  std::vector<size_t> offsets;
  for (size_t row = sum.rows; row-- > 0;) {
    offsets.push_back(sum.offset + row * sum.stride), ranks.push_back(story.target(sum.target_of(row)));
    pieces.push_back({terms, offsets.back(), sum.row});
  }
  if (sum.call == Sum::vector)
    return ferry_accumulate_vector(part, pieces.data(), sum.rows, sum.type, nullptr, nullptr);
  return ferry_scatter_rows({part.segment, ranks.data(), offsets.data(), sum.rows}, terms, sum.row, sum.type, FERRY_SUM,
                            nullptr);
}

void expect_sums(const Story& story) {
  std::vector<std::byte> wanted(kOutputs * kTargets * kTypes * kRegion), found(wanted.size());
  const auto part_in = [](auto& all, size_t output, size_t target) {
    return all.data() + (kTargets * output + target) * kTypes * kRegion;
  };
  for (int64_t each = 0; each < kTasks; ++each)
    for (const Sum& sum : sums_of(story.seed, each))
      for (size_t row = 0; row < sum.rows; ++row)
        with_number(sum.type, [&]<class Number>(Number) {
          std::byte* const at = part_in(wanted, sum.output, sum.target_of(row)) + sum.offset + row * sum.stride;
          for (Number& number : std::span(reinterpret_cast<Number*>(at), sum.row / sizeof(Number))) number += sum.term;
        });
  for (size_t output = 0; output < kOutputs; ++output)
    for (size_t target = 0; target < kTargets; ++target) {
      const ferry_address part{outputs[output], story.target(target), 0};
      EXPECT_OK(patiently([&] { return ferry_get(part_in(found, output, target), part, kTypes * kRegion, nullptr); }));
    }
  const size_t same = std::ranges::mismatch(wanted, found).in1 - wanted.begin();
  EXPECT_EQ(same, wanted.size()) << "in part " << same / kRegion / kTypes << ", of type " << same / kRegion % kTypes;
}

// ---- In a rank ----

std::atomic<uint8_t>& is_finished(int64_t some) { return board->claims[some]; }
std::atomic<uint8_t>& was_given_back(int64_t some) { return board->claims[kTasks + some]; }
std::atomic<uint8_t>& has_last_begun() { return board->claims[2 * kTasks]; }

void enter(const Story& story) {
  const ferry_saved* saved = nullptr;
  if (story.admits) {
    EXPECT_OK(ferry_declare_inputs(nullptr, 0));
    EXPECT_OK(ferry_catch_up(nullptr, &saved));
  }
  bool is_target = false;
  for (size_t i = 0; i < kTargets; ++i) is_target |= ferry_rank() == story.target(i);
  for (int i = 0; i < kOutputs; ++i) {
    const auto kind = ferry_sums((story.seed + (story.seed % 4 == 0 ? 0 : i)) % 3);  // All of one kind, or one of each.
    const ferry_alloc_options options{
        .size = sizeof options, .sums = kind, .quantum = kind == FERRY_SUMS_EXACT ? 1.0 : 0};
    EXPECT_OK(saved ? ferry_saved_restore(saved, i, &outputs[i])
                    : ferry_alloc(is_target ? kTypes * kRegion : 0, &options, &outputs[i]));
  }
  ferry_saved_close(saved);
  if (story.admits) {
    EXPECT_OK(ferry_admit(outputs, kOutputs, nullptr, 0));
  }
  EXPECT_OK(ferry_tasks_begin(kTasks, outputs, kOutputs, &pool));
}

// Gives whether it has made all of the task's sums.
bool run_task(const Story& story, int64_t some, Dice& dice) {
  const bool gives_back = dice.one_in(20) && !was_given_back(some).exchange(true);
  for (const Sum& sum : sums_of(story.seed, some)) {
    with_number(sum.type, [&]<class Number>(Number) {
      std::vector<Number> terms(sum.row * sum.rows / sizeof(Number), sum.term);
      EXPECT_OK(issue(story, sum, terms.data()));
    });
    if (dice.one_in(30)) {
      EXPECT_OK(dice.one_in(2) ? ferry_fence() : ferry_flush(story.target(sum.target)));
    }
    if (gives_back && dice.one_in(2)) return ferry_tasks_give_back(pool), false;
  }
  return true;
}

// Until the test says so, the last task keeps the pool open.
void work(const Story& story, uint64_t seed, bool runs_ahead) {
  Dice dice(seed);
  for (int64_t last = -1, mine = -1;;) {
    EXPECT_OK(ferry_tasks_next(pool, &mine));
    if (last >= 0 && !runs_ahead) is_finished(last) = true;
    if (mine < 0) return;
    EXPECT_FALSE(is_finished(mine)) << "task " << mine << " is run again";
    if (mine == kTasks - 1) has_last_begun() = true;
    while (mine == kTasks - 1 && !board->stop) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    last = run_task(story, mine, dice) ? mine : -1;
    ++board->rounds[ferry_rank()];
  }
}

void finish_pool(const Story& story) {
  const bool runs_ahead = Dice(story.seed + ferry_rank()).one_in(6);
  if (runs_ahead) {
    EXPECT_OK(ferry_tasks_run_ahead(pool, 8));
  }
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < story.threads; ++i)
      threads.emplace_back(work, story, story.seed << 20 | ferry_rank() << 4 | i, runs_ahead);
  }
  EXPECT_PRED1(is_done, end()) << ferry_last_error();
}

// Rank 0 takes no task, so its node sends little but what it delivers.
void end_or_halt(uint64_t bytes) {
  const uint64_t limit = node_counters().bytes_sent + bytes;
  const std::jthread watcher([=](const std::stop_token& stop) {
    while (bytes > 0 && !stop.stop_requested()) {
      if (node_counters().bytes_sent > limit) {
        board->stopped_rank = 1;
        raise(SIGSTOP);
      }
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  });
  EXPECT_PRED1(is_done, end()) << ferry_last_error();
}

// ---- The story ----

std::vector<std::string> draw_settings(const Story& story, Dice& dice) {
  std::vector<std::string> settings{"FERRY_EXPEL=1h", "FERRY_TIMEOUT=10min"};
  settings.push_back("FERRY_MIRROR_WIDTH=" + std::to_string(story.ranks_per_node));
  settings.emplace_back(dice.one_in(3) ? "FERRY_LEASE=500ms" : "FERRY_LEASE=6s");
  for (const char* setting : {"FERRY_STAGING=2MiB", "FERRY_TALLIES=4", "FERRY_PACK=on", "FERRY_PHASE_EXACT=on",
                              "FERRY_PHASE_NODES=99", "FERRY_LANES=2"})
    if (dice.one_in(2)) settings.emplace_back(setting);
  return settings;
}

class MixedParking : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, MixedParking, testing::Range(1, 13), testing::PrintToStringParamName());

TEST_P(MixedParking, CountsOnceAndRepeatsNoFinishedTask) {
  Dice dice(GetParam());
  const Story story{uint64_t(GetParam()), 1 + int(dice.below(2)), 1 + int(dice.below(3)), dice.one_in(3)};
  Job job({kNodes, story.ranks_per_node, draw_settings(story, dice), story.admits});
  job.on_all([=] { enter(story); });
  std::set<int> working;
  const auto set_to_work = [&](int rank) {
    if (rank != 0 && working.insert(rank).second) job.start(rank, [=] { finish_pool(story); });
  };

  // The victim may have to wait sooner, as for room or to move a window. The outcome must be right in any case.
  const int silent = 3 + int(dice.below(2)), node = dice.one_in(2) ? 1 : 5, victim = node * story.ranks_per_node;
  job.pause_agent(silent);
  set_to_work(victim);
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  await("some tasks", [&, runs = 3 + dice.below(25)] {
    return board->rounds[victim] >= runs || std::chrono::steady_clock::now() > until;
  });
  for (const int rank : job.survivors())
    if (dice.one_in(2)) set_to_work(rank);

  dice.one_in(2) ? job.crash_node(node) : job.crash_rank(victim);
  job.resume(silent);
  for (int rank = 0; rank < job.ranks() && story.admits; ++rank) {
    if (!job.was_killed(rank)) continue;
    job.await_newcomer(rank);
    job.on(rank, [=] { enter(story); });
    working.erase(rank);
  }
  board->stop = true;
  for (const int rank : job.survivors()) set_to_work(rank);
  await("the last task", [] { return bool(has_last_begun()); });

  const uint64_t bytes = story.admits ? 0 : 10 * KiB + dice.below(200 * KiB);
  job.start(0, [=] { end_or_halt(bytes); });
  await("rank 0", [&] { return job.has_finished(0) || board->stopped_rank != 0; });
  if (board->stopped_rank != 0) job.crash_rank(0);
  job.finish_all();
  job.on(job.survivors().back(), [=] { expect_sums(story); });
}

}  // namespace
}  // namespace ferry::test::tasks
