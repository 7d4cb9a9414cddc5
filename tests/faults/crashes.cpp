// Ranks, agents and whole nodes die. In every job here, node n starts out mirrored on node n + 1.
#include <bit>
#include <csignal>
#include <thread>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

Shape ring(int nodes, int ranks_per_node) {
  return {nodes, ranks_per_node, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1"}};
}

class CrashOfNode : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, CrashOfNode, testing::Range(0, 4), testing::PrintToStringParamName());

TEST_P(CrashOfNode, UnderLoadLosesNothingAndThenItsHeirMayCrash) {
  Job job(ring(4, 2));
  Load load(job);
  for (int node : {GetParam(), (GetParam() + 1) % 4}) {
    job.crash_node(node);
    job.await_rounds(50);
    load.stop();
    job.expect_failures_reported();
    load.audit();
    job.await_mirrors();
    load.start();
  }
  load.stop();
  load.audit();
}

// The survivors must agree on every outcome, which the next reduction checks.
TEST_P(CrashOfNode, AmidCollectivesAndAllocationsIsReportedAlike) {
  Job job(ring(4, 2));
  job.start_all([] {
    const int me = ferry_rank();
    int64_t history = 0, reports = 0;
    const auto note = [&](ferry_status status) {
      reports += status == FERRY_ERR_RANKS_FAILED;
      history = (history * 31 + status + failed_ranks()) % 1'000'000'007;
      return status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED ? FERRY_OK : status;
    };
    for (int64_t stop = 0; !stop; ++board->rounds[me]) {
      ferry_segment segment;
      ASSERT_OK(note(ferry_alloc(64 * KiB, nullptr, &segment)));
      put_pattern({segment, me, 0}, 64 * KiB, segment.id);
      ASSERT_OK(note(ferry_seal(segment)));
      for (int rank = 0; rank < ferry_size(); ++rank)
        ASSERT_TRUE(ferry_rank_failed(rank) || holds_pattern({segment, rank, 0}, 64 * KiB, segment.id));
      int64_t present = 1 << me;
      ASSERT_OK(note(ferry_allreduce(&present, 1, FERRY_INT64, FERRY_SUM)));
      ASSERT_EQ(present, 0xFF ^ failed_ranks());
      ASSERT_OK(note(ferry_free(segment)));
      int64_t all[] = {history, -history, board->stop && std::popcount(failed_ranks()) == 2};
      ASSERT_OK(note(ferry_allreduce(all, 3, FERRY_INT64, FERRY_MAX)));
      ASSERT_EQ(all[0], -all[1]);
      stop = all[2];
    }
    EXPECT_GE(reports, 1);
  });
  job.await_rounds(5);
  job.crash_node(GetParam());
  board->stop = true;
  job.finish_all();
}

TEST_P(CrashOfNode, WhileTheOthersWaitInAnAllocationLeavesItsPartsEmpty) {
  Job job(ring(4, 1));
  const int victim = GetParam();
  for (int rank = 0; rank < 4; ++rank) {
    if (rank == victim) continue;
    job.start(rank, [=] {
      ferry_segment segment;
      size_t size;
      EXPECT_STATUS(ferry_alloc(MiB, nullptr, &segment), FERRY_ERR_RANKS_FAILED);
      EXPECT_OK(ferry_segment_size(segment, victim, &size));
      EXPECT_EQ(size, 0u);
      add_pattern({segment, (victim + 3) % 4, 0}, MiB, 1 << rank);
      EXPECT_OK(ferry_barrier());
      EXPECT_TRUE(holds_pattern({segment, (victim + 3) % 4, 0}, MiB, 0xF ^ 1 << victim));
    });
  }
  std::this_thread::sleep_for(100ms);
  job.crash_node(victim);
  job.finish_all();
}

TEST(Crash, OfOneRankUnderLoad) {
  Job job(ring(3, 2));
  Load load(job);
  for (int rank : {0, 3, 1}) {
    job.crash_rank(rank);
    job.await_rounds(30);
  }
  load.stop();
  job.expect_failures_reported();
  load.audit();
}

TEST(Crash, OfAnAgentAloneFailsItsRanks) {
  Job job(ring(3, 2));
  Load load(job);
  job.crash_agent(1);
  job.await_rounds(30);
  load.stop();
  job.expect_failures_reported();
  load.audit();
}

TEST(Crash, Trap12TheBuddyHasWhatWasWrittenThroughSharedMemory) {
  Job job(ring(3, 2));
  const ferry_segment segment = job.allocate(3 * MiB);
  job.start(2, [=] {
    void* memory;
    EXPECT_NE(ferry_pointer({segment, 2, 0}, &memory), FERRY_OK) << "no mirror would hear of its stores";
    put_pattern({segment, 2, 0}, MiB, 1);
    add_pattern({segment, 3, 0}, MiB, 2);
    EXPECT_OK(ferry_fetch_add({segment, 3, MiB}, FERRY_INT64, 3, nullptr, nullptr));
    ASSERT_OK(ferry_access_begin({segment, 2, MiB}, 2 * MiB, FERRY_WRITE, &memory));
    std::memcpy(memory, pattern(2 * MiB, 4).data(), 2 * MiB);
    EXPECT_OK(ferry_access_end(memory));
    ASSERT_OK(ferry_fence());
    killpg(0, SIGSTOP);  // The node gets no time to send anything more.
  });
  job.await_paused(2);
  job.crash_node(1);
  job.on_all([=] {
    EXPECT_TRUE(holds_pattern({segment, 2, 0}, MiB, 1));
    EXPECT_TRUE(holds_pattern({segment, 3, 0}, MiB, 2));
    EXPECT_EQ(get({segment, 3, MiB}), 3u);
    EXPECT_TRUE(holds_pattern({segment, 2, MiB}, 2 * MiB, 4));
  });
}

// Whatever is left of the write, primary and mirror must agree on it, and no element may get it twice.
TEST(Crash, Trap3ARankDiesHalfwayThroughALocalAccumulate) {
  for (bool unmirrored : {false, true}) {
    Job job(ring(3, 2));
    const ferry_address memory = {job.allocate(32 * KiB, {.unmirrored = unmirrored}), 3, 0};
    job.on(2, [=] { put_pattern(memory, 32 * KiB, 1), flush(3); });
    job.start(2, [=] { stop_at_first_store({memory.segment, 3, 8192}), add_pattern(memory, 32 * KiB, 2); });
    job.await_paused(2);
    job.crash_rank(2);
    job.on(0, [=] { add_pattern(memory, 32 * KiB, 8), flush(3); });
    job.expect_failures_reported();

    const auto fingerprint = [=] {
      uint64_t words[4096], fingerprint = 0;
      EXPECT_OK(ferry_get(words, memory, sizeof words, nullptr));
      for (size_t i = 0; i < std::size(words); ++i) {
        EXPECT_TRUE(words[i] == 9 * (2 * i + 1) || words[i] == 11 * (2 * i + 1)) << "word " << i;
        fingerprint = fingerprint * 31 + words[i];
      }
      return fingerprint;
    };
    const int64_t before = job.on(3, fingerprint);
    job.await_mirrors();
    if (!unmirrored) job.crash_node(1);
    EXPECT_EQ(job.on(0, fingerprint), before);
  }
}

// The counter's primary applies three updates that its stopped mirror has not confirmed, and then dies.
TEST(Crash, Trap4NothingIsHandedOutThatAFailoverTakesBack) {
  Job job({.nodes = 4, .ranks_per_node = 2, .settings = {"FERRY_MIRROR_WIDTH=1"}});
  const ferry_address counter = {job.allocate(8), 0, 0};
  const auto claim = [=] {
    int64_t number = -1;
    EXPECT_OK(ferry_fetch_add(counter, FERRY_INT64, 1, &number, nullptr));
    return number;
  };
  job.on(4, claim);
  job.pause_agent(1);
  for (int rank : {1, 4, 6}) job.start(rank, claim);
  std::this_thread::sleep_for(200ms);
  job.start(5, [=] { return get(counter); });
  std::this_thread::sleep_for(100ms);
  job.pause_node(0);
  // Only if this test was held up for a whole lease can a new mirror have confirmed anything.
  const bool early = job.has_finished(1) || job.has_finished(4) || job.has_finished(6);
  EXPECT_TRUE(!early || job.counter(7, &ferry_counters::failovers) > 0);
  job.crash_node(0);
  job.resume(1);
  const std::set<int64_t> numbers = {0, job.finish(4), job.finish(6), job.on(2, claim)};
  EXPECT_EQ(numbers.size(), 4u);
  job.finish(5);
}

TEST(Crash, AMutexIsTakenOverFromADeadHolder) {
  Job job(ring(3, 1));
  const ferry_address mutex = {job.allocate(8), 0, 0};
  job.on(0, [=] { EXPECT_OK(ferry_lock(mutex)); });
  job.start(1, [=] { EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_RANKS_FAILED); });
  job.crash_node(0);
  job.finish(1);
  job.start(2, [=] { EXPECT_OK(ferry_lock(mutex)); });
  job.on(1, [=] { EXPECT_OK(ferry_unlock(mutex)); });
  job.finish(2);
}

TEST(Crash, OfBothHoldersGivesLostAndNeverWrongBytes) {
  Job job(ring(4, 1));
  const ferry_segment segment = job.allocate(MiB);
  job.on_all([=] {
    put_pattern({segment, ferry_rank(), 0}, MiB, 1 + ferry_rank());
    EXPECT_OK(ferry_barrier());
  });
  for (int node : {1, 2}) job.pause_node(node);
  job.on(0, [=] { put({segment, 1, 0}, 9); });
  for (int node : {1, 2}) job.crash_node(node);
  job.on(0, [] { EXPECT_STATUS(ferry_flush(1), FERRY_ERR_LOST); });
  job.on_all([=] {
    int64_t word;
    EXPECT_STATUS(ferry_get(&word, {segment, 1, 0}, 8, nullptr), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_fetch_add({segment, 1, 0}, FERRY_INT64, 1, &word, nullptr), FERRY_ERR_LOST);
    for (int rank : {0, 2, 3}) EXPECT_TRUE(holds_pattern({segment, rank, 0}, MiB, 1 + rank));
    const ferry_status status = ferry_barrier();
    EXPECT_TRUE(status == FERRY_ERR_RANKS_FAILED || status == FERRY_ERR_LOST) << ferry_last_error();
    EXPECT_EQ(failed_ranks(), 0b0110u);
    EXPECT_OK(ferry_free(segment));
  });
  job.allocate(MiB);
}

TEST(Crash, UnmirroredMemoryIsLostWithItsNodeButNotWithItsRank) {
  Job job(ring(3, 1));
  const ferry_address memory = {job.allocate(KiB, {.unmirrored = true}), 1, 0};
  job.on(1, [=] { put_pattern(memory, KiB, 1), flush(1); });
  job.crash_rank(1);
  job.expect_failures_reported();
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, KiB, 1)); });
  job.crash_agent(1);
  job.on_all([=] {
    char byte;
    EXPECT_STATUS(ferry_get(&byte, memory, 1, nullptr), FERRY_ERR_LOST);
  });
}

TEST(Crash, TheLastNodeCarriesOnUnprotected) {
  Job job(ring(2, 1));
  const ferry_segment segment = job.allocate(KiB);
  job.on_all([=] { put_pattern({segment, ferry_rank(), 0}, KiB, 1), flush(ferry_rank()); });
  job.crash_node(0);
  job.on(1, [=] {
    for (int target : {0, 1}) {
      add_pattern({segment, target, 0}, KiB, 2);
      EXPECT_STATUS(ferry_flush(target), FERRY_ERR_UNPROTECTED);
      EXPECT_STATUS(ferry_flush(target), FERRY_ERR_UNPROTECTED) << "FERRY_OK would say that it is mirrored now";
      EXPECT_STATUS(ferry_fence(), FERRY_ERR_UNPROTECTED);
      EXPECT_TRUE(holds_pattern({segment, target, 0}, KiB, 3));
    }
  });
}

}  // namespace
}  // namespace ferry::test
