// Faults during an accumulate-only phase, and during the fold that ends it. Node n starts out mirrored on node n + 1.
#include <random>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBlock = 64 * KiB, kPart = 2 * MiB;
constexpr int kBlocks = 12, kTerms = 6;

Shape ring(int nodes, int ranks_per_node) {
  return {
      nodes, ranks_per_node, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=2"}};
}

Shape without_failover() {
  return {
      4, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=2"}};
}

ferry_address block(ferry_segment segment, int number) {
  return {segment, number % ferry_size(), number / ferry_size() * kBlock};
}

// Random, so that a lost term and a doubled one cannot cancel.
uint64_t identity(int rank, int number, uint64_t phase, int term) {
  return std::mt19937_64(((phase * kMostRanks + rank) * kBlocks + number) * kTerms + term)();
}

// The later terms of each block go to partial sums. The board counts the phases whose terms a rank has fenced.
void contribute(ferry_segment segment, uint64_t phase) {
  for (int term = 0; term < kTerms; ++term)
    for (int number = 0; number < kBlocks; ++number)
      add_pattern(block(segment, number), kBlock, identity(ferry_rank(), number, phase, term));
  EXPECT_OK(patiently(ferry_fence));
  board->rounds[ferry_rank()] = phase + 1;
}

void audit(ferry_segment segment) {
  for (int number = 0; number < kBlocks; ++number) {
    uint64_t sum = 0;
    for (int rank = 0; rank < ferry_size(); ++rank)
      for (uint64_t phase = 0; phase < board->rounds[rank]; ++phase)
        for (int term = 0; term < kTerms; ++term) sum += identity(rank, number, phase, term);
    EXPECT_TRUE(holds_pattern(block(segment, number), kBlock, sum)) << "block " << number;
  }
}

void begin(ferry_segment segment) {
  EXPECT_PRED1(is_done, patiently([&] { return ferry_accumulate_begin(segment); }));
}
ferry_status end(ferry_segment segment) {
  return patiently([&] { return ferry_accumulate_end(segment); });
}

TEST(Phase, KeepsAHotBlockOffItsHome) {
  Job job(ring(4, 1));
  const ferry_segment segment = job.allocate(kPart);
  const uint64_t before = job.counter(0, &ferry_counters::bytes_received);
  job.on_all([=] { begin(segment); });
  job.on(2, [=] {
    for (int i = 0; i < 100; ++i) add_pattern({segment, 0, 0}, kBlock, 1), flush(0);
  });
  job.on_all([=] { EXPECT_OK(end(segment)); });
  EXPECT_LT(job.counter(0, &ferry_counters::bytes_received) - before, 10 * kBlock);
  job.on(1, [=] { EXPECT_TRUE(holds_pattern({segment, 0, 0}, kBlock, 100)); });
}

TEST(Phase, SendsOneSumHomeForABlockThatIsHotFromTheStart) {
  Job job(ring(3, 2));
  const ferry_address hot = {job.allocate(kPart), 0, 0};
  job.on_all([=] { begin(hot.segment); });
  const uint64_t before = job.counter(0, &ferry_counters::requests_served);
  for (const int rank : {2, 3, 2, 3}) job.on(rank, [=] { add_pattern(hot, kBlock, 1), flush(0); });
  EXPECT_EQ(job.counter(0, &ferry_counters::requests_served), before + 2);  // And the block's mark.
  job.on_all([=] {
    EXPECT_OK(end(hot.segment));
    EXPECT_TRUE(holds_pattern(hot, kBlock, 4));
  });
}

// Rank 2 has stopped between taking a slot and making it ready.
class ASlotThatIsBeingTaken : public testing::Test {
 protected:
  static constexpr int kSums = 40;

  ASlotThatIsBeingTaken() {
    job.on_all([hot = hot] { begin(hot.segment); });
    job.on(2, [hot = hot] { add_pattern(hot, kBlock, 1), flush(0); });
    job.pause_agent(2);
    const uint64_t before = job.counter(3, &ferry_counters::requests_served);
    job.start(2, [hot = hot] { add_pattern(hot, kBlock, 1); });
    await("its two requests", [&] { return job.counter(3, &ferry_counters::requests_served) >= before + 2; });
    job.pause_rank(2);
    job.resume(2);
  }

  void expect_one_wait() {
    job.on(3, [hot = hot] {
      const auto start = std::chrono::steady_clock::now();
      add_pattern(hot, kBlock, 1);
      EXPECT_GE(std::chrono::steady_clock::now() - start, 500ms);
      for (int i = 1; i < kSums; ++i) add_pattern(hot, kBlock, 1);
      EXPECT_LT(std::chrono::steady_clock::now() - start, kSums * 500ms / 2);
    });
  }
  void expect_sum(uint64_t sum) {
    job.on_all([sum, hot = hot] {
      EXPECT_PRED1(is_done, end(hot.segment));
      EXPECT_TRUE(holds_pattern(hot, kBlock, sum));
    });
  }

  Job job{{3, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=2"}}};
  const ferry_address hot = {job.allocate(kPart), 0, 0};
};

TEST_F(ASlotThatIsBeingTaken, IsWaitedForOnceIfItsTakerDies) {
  job.crash_rank(2);
  expect_one_wait();
  expect_sum(1 + kSums);
}

TEST_F(ASlotThatIsBeingTaken, IsUsedWhenItsTakerWakes) {
  expect_one_wait();
  job.resume(1);
  job.finish(2);
  for (const int rank : {2, 3}) job.on(rank, [] { flush(0); });
  const uint64_t before = job.counter(0, &ferry_counters::requests_served);
  job.on(3, [hot = hot] { add_pattern(hot, kBlock, 1), flush(0); });
  EXPECT_EQ(job.counter(0, &ferry_counters::requests_served), before);
  expect_sum(3 + kSums);
}

// Finding a slot for a hot block waits for the node's own mirror. Each block of the call used to wait anew.
TEST(Phase, AnAccumulateIntoManyHotBlocksTimesOutOnce) {
  Job job(without_failover());
  const ferry_address sums = {job.allocate(8 * kPart), 0, 0};
  job.on_all([=] { begin(sums.segment); });
  job.on(2, [=] {
    for (int i = 0; i < 2; ++i) add_pattern(sums, kPart, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.pause_agent(3);
  job.on(2, [=] {
    const std::vector<uint64_t> words = pattern(kPart, 1);
    expect_timeout(FERRY_ERR_UNREACHABLE,
                   [&] { return ferry_accumulate(sums, words.data(), kPart, FERRY_INT64, nullptr, nullptr); });
    add_pattern(sums, kPart, 1), flush(0);  // It now travels home, and needs no mirror of this node's.
  });
  job.resume(3);
  job.on_all([=] {
    EXPECT_OK(end(sums.segment));
    EXPECT_TRUE(holds_pattern(sums, kPart, 3));
  });
}

// Its first block is cold and was accepted, so the rest must follow.
TEST(Phase, AnAccumulateThatTimesOutAtAHotBlockIsStillAppliedWhole) {
  Job job(without_failover());
  const ferry_address cold = {job.allocate(8 * kPart), 0, 0}, hot = {cold.segment, 0, kPart / 2};
  job.on_all([=] { begin(cold.segment); });
  job.on(2, [=] {
    for (int i = 0; i < 2; ++i) add_pattern(hot, kPart / 2, 0);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.pause_agent(3);
  job.on(2, [=] {
    const std::vector<uint64_t> words = pattern(kPart, 1);
    expect_timeout(FERRY_ERR_TIMEOUT,
                   [&] { return ferry_accumulate(cold, words.data(), kPart, FERRY_INT64, nullptr, nullptr); });
  });
  job.resume(3);
  job.on_all([=] {
    EXPECT_OK(end(cold.segment));
    EXPECT_TRUE(holds_pattern(cold, kPart, 1));
  });
}

TEST(Phase, AFlushOfTheTargetWaitsForTheMirrorOfItsPartialSum) {
  Job job(without_failover());
  const ferry_segment segment = job.allocate(kPart);
  job.on_all([=] { begin(segment); });
  job.on(2, [=] {
    for (int i = 0; i < 8; ++i) add_pattern({segment, 0, 0}, kBlock, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.pause_agent(3);
  job.on(2, [=] {
    add_pattern({segment, 0, 0}, kBlock, 1);
    EXPECT_OK(ferry_flush(1));
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(0); });
  });
  job.resume(3);
  job.on_all([=] {
    EXPECT_OK(end(segment));
    EXPECT_TRUE(holds_pattern({segment, 0, 0}, kBlock, 9));
  });
}

// If the later write of either pair were accepted, a crash of node 1 would leave it without the earlier.
TEST(Phase, NoWriteOvertakesOneThatWentTheOtherWay) {
  Job job(without_failover());
  const ferry_address hot = {job.allocate(kPart), 3, 0}, cold = {hot.segment, 3, kBlock},
                      flag = {job.allocate(8), 3, 0};
  job.on_all([=] { begin(hot.segment); });
  job.on(1, [=] {
    for (int term = 0; term < kTerms; ++term) add_pattern(hot, kBlock, 1), flush(3);
  });
  static constexpr uint64_t kOne = 1;
  job.pause_agent(3);
  job.on(1, [=] {
    add_pattern(cold, kBlock, 1);
    expect_timeout(FERRY_ERR_UNREACHABLE,
                   [&] { return ferry_accumulate(hot, &kOne, 8, FERRY_INT64, nullptr, nullptr); });
  });
  job.resume(3);
  job.on(1, [] { flush(3); });
  job.pause_agent(2);
  job.on(1, [=] {
    add_pattern(hot, kBlock, 1);
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_put(flag, &kOne, 8, nullptr); });
  });
  job.resume(2);
  job.on_all([=] {
    EXPECT_OK(end(hot.segment));
    EXPECT_TRUE(holds_pattern(hot, kBlock, kTerms + 1));
    EXPECT_TRUE(holds_pattern(cold, kBlock, 1));
    EXPECT_EQ(get(flag), 0u);
  });
}

TEST(Phase, CountsThePartialSumsOfADeadNode) {
  Job job(ring(4, 2));
  const ferry_segment segment = job.allocate(kPart);
  job.on_all([=] { begin(segment), contribute(segment, 0); });
  job.crash_node(0);
  job.on_all([=] {
    contribute(segment, 1);
    EXPECT_STATUS(end(segment), FERRY_ERR_RANKS_FAILED);
    audit(segment);
  });
}

TEST(Phase, LostPartialSumsSpoilTheirBlocks) {
  Job job(ring(5, 1));
  const ferry_segment segment = job.allocate(kPart), other = job.allocate(8);
  job.on_all([=] { begin(segment), contribute(segment, 0); });
  job.pause_node(2);  // So that it cannot hand node 1's memory on.
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([=] {
    uint64_t word;
    EXPECT_STATUS(end(segment), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_get(&word, {segment, 4, 0}, 8, nullptr), FERRY_ERR_LOST);
    EXPECT_EQ(get({other, 4, 0}), 0u);
    EXPECT_PRED1(is_done, patiently([&] { return ferry_free(segment); }));
  });
}

TEST(Phase, ATaskThatPassesOverAMutexInASpoiltBlockFailsItsPool) {
  Job job(ring(5, 1));
  const ferry_segment segment = job.allocate(kPart);
  job.on_all([=] { begin(segment), contribute(segment, 0); });
  job.pause_node(2);  // So that it cannot hand node 1's memory on.
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([=] {
    EXPECT_STATUS(end(segment), FERRY_ERR_LOST);
    ferry_segment sums;
    ferry_tasks pool;
    ASSERT_PRED1(is_done, patiently([&] { return ferry_alloc(8, nullptr, &sums); }));
    ASSERT_PRED1(is_done, patiently([&] { return ferry_tasks_begin(1, &sums, 1, &pool); }));
    for (int64_t task; patiently([&] { return ferry_tasks_next(pool, &task); }) == FERRY_OK && task >= 0;)
      EXPECT_EQ(ferry_lock({segment, 4, 0}), FERRY_ERR_LOST);
    EXPECT_STATUS(patiently([&] { return ferry_tasks_end(pool); }), FERRY_ERR_LOST);
  });
}

TEST(Phase, LostPartialSumsSpoilNoOtherBlock) {
  Job job(ring(5, 1));
  const ferry_segment segment = job.allocate(3 * kBlock);
  const ferry_address untouched = {segment, 4, 0}, hot = {segment, 4, kBlock}, cold = {segment, 4, 2 * kBlock};
  job.on(0, [=] { put_pattern(untouched, kBlock, 7); });
  job.on_all([=] { begin(segment); });
  job.on(1, [=] {
    add_pattern(cold, kBlock, 8);
    for (int term = 0; term < kTerms; ++term) add_pattern(hot, kBlock, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
  job.pause_node(2);  // So that it cannot hand node 1's memory on.
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([=] {
    uint64_t words[2];
    const ferry_shape around = {2, {8, 2}, {0, 8}, {0, 2 * kBlock}};
    EXPECT_STATUS(end(segment), FERRY_ERR_LOST);
    EXPECT_TRUE(holds_pattern(untouched, kBlock, 7));
    EXPECT_TRUE(holds_pattern(cold, kBlock, 8));
    EXPECT_OK(patiently([&] { return ferry_get_strided(words, untouched, &around, nullptr); }));
    EXPECT_STATUS(ferry_get(words, hot, 8, nullptr), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_get(words, {segment, 4, kBlock - 8}, 16, nullptr), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_fetch_add(hot, FERRY_INT64, 1, nullptr, nullptr), FERRY_ERR_LOST);
  });
}

// There is one set, which holds both blocks. Node 3 has sums for both, and the lost node for one or for none.
TEST(Phase, LostPartialSumsSpoilNoBlockThatOnlyOtherNodesHadSumsFor) {
  for (const bool adds_too : {false, true}) {
    Job job(ring(6, 1));
    const ferry_address kept = {job.allocate(2 * kBlock), 4, 0}, shared = {kept.segment, 4, kBlock};
    const auto add = [](ferry_address to) {
      for (int term = 0; term < kTerms; ++term) add_pattern(to, kBlock, 1), flush(4);
    };
    job.on(0, [=] { put_pattern(kept, kBlock, 7); });
    job.on_all([=] { begin(kept.segment); });
    job.on(3, [=] { add(kept), add(shared); });
    job.on(0, [=] { add(kept); });
    if (adds_too) job.on(1, [=] { add(shared); });
    job.pause_node(2);  // So that it cannot hand node 1's memory on.
    job.crash_node(1);
    job.crash_node(2);
    job.on_all([=] {
      uint64_t word;
      EXPECT_STATUS(end(kept.segment), FERRY_ERR_LOST);  // Rank 1's part is.
      EXPECT_TRUE(holds_pattern(kept, kBlock, 7 + 2 * kTerms));
      EXPECT_STATUS(patiently([&] { return ferry_get(&word, shared, 8, nullptr); }),
                    adds_too ? FERRY_ERR_LOST : FERRY_OK);
    });
  }
}

TEST(Phase, LostPartialSumsSpoilNoBlockOfARankThatHadFailedBefore) {
  Job job(ring(6, 1));
  const ferry_address kept = {job.allocate(kBlock), 4, 0};
  job.on(0, [=] { put_pattern(kept, kBlock, 7), flush(4); });
  job.crash_rank(4);
  job.expect_failures_reported();
  job.on_all([=] { begin(kept.segment); });
  job.on(1, [=] {
    for (int term = 0; term < kTerms; ++term) add_pattern(kept, kBlock, 1), flush(4);
  });
  job.pause_node(2);
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([=] {
    end(kept.segment);
    EXPECT_TRUE(holds_pattern(kept, kBlock, 7 + kTerms));
  });
}

TEST(Phase, HalcyonVerifiesThroughACrash) {
  Cluster job(ring(5, 2),
              {BINARY_DIRECTORY "/halcyon", "--mib-per-rank=4", "--tasks=3400", "--compute-us=1000", "--iterations=4"});
  await("an iteration", [&] { return job.has_ended() || job.output().find("iteration 2") != std::string::npos; });
  std::this_thread::sleep_for(150ms);
  job.crash_node(0);
  EXPECT_EQ(job.await_exit(), 0);
  EXPECT_NE(job.output().find("verified=yes"), std::string::npos);
  EXPECT_EQ(job.output().find("failovers=0"), std::string::npos);
}

// The victim stops as it stores the second of three totals, so the first is home already.
class HalfwayThroughTheCommit : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, HalfwayThroughTheCommit, testing::Bool(),
                         [](auto info) { return info.param ? "node" : "rank"; });

TEST_P(HalfwayThroughTheCommit, ACrashAddsNothingTwice) {
  Job job(ring(4, 1));
  const ferry_segment segment = job.allocate(3 * kBlock);  // So small that there is one set, which rank 0 folds.
  job.on(0, [=] { stop_at_first_store({segment, 0, kBlock + kBlock / 2}); });
  job.start_all([=] {
    begin(segment);
    for (int number = 0; number < 3 && ferry_rank() != 0; ++number)
      for (int term = 0; term < kTerms; ++term)
        add_pattern({segment, 0, number * kBlock}, kBlock, identity(ferry_rank(), number, 0, term));
    EXPECT_STATUS(end(segment), FERRY_ERR_RANKS_FAILED);
    for (int number = 0; number < 3; ++number) {
      uint64_t sum = 0;
      for (int i = 0; i < 3 * kTerms; ++i) sum += identity(1 + i % 3, number, 0, i / 3);
      EXPECT_TRUE(holds_pattern({segment, 0, number * kBlock}, kBlock, sum));
    }
  });
  job.await_paused(0);
  GetParam() ? job.crash_node(0) : job.crash_rank(0);
  job.finish_all();
}

// Each fault comes a little later into its fold than the one before, over the time that an undisturbed fold takes.
TEST(Phase, SurvivesCrashesAndPausesAllThroughTheFold) {
  Job job(ring(5, 3));
  const ferry_segment segment = job.allocate(kPart);
  std::chrono::steady_clock::duration length{};
  constexpr int kFaults = 12;
  for (int phase = 0; phase <= kFaults; ++phase) {
    job.on_all([=] { begin(segment), contribute(segment, phase); });
    const auto start = std::chrono::steady_clock::now();
    job.start_all([=] { EXPECT_PRED1(is_done, end(segment)); });
    std::this_thread::sleep_for(length * phase / (kFaults + 1));
    const int victim = job.survivors()[0];  // Who always has a set to fold.
    if (phase == 5 || phase == 10)
      job.crash_node(victim / 3);
    else if (phase % 4 == 3)
      job.pause_node(4), std::this_thread::sleep_for(1s), job.resume(4);
    else if (phase > 0)
      job.crash_rank(victim);
    job.finish_all();
    if (phase == 0) length = std::chrono::steady_clock::now() - start;
    job.on(job.survivors().back(), [=] { audit(segment); });
    job.await_mirrors();
  }
}

}  // namespace
}  // namespace ferry::test
