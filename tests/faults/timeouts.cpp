// Stopped processes that nobody takes over from: callers get errors in time, and can complete their work later.
#include <algorithm>
#include <atomic>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

// Node n is mirrored on node n + 1, and no lease runs out.
Shape without_failover(int nodes, int ranks_per_node) {
  return {nodes,
          ranks_per_node,
          {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_STAGING=1MiB",
           "FERRY_LANES=1"}};
}

TEST(StoppedRank, ItsMemoryIsStillServed) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_address memory = {job.allocate(MiB), 1, 0};
  job.pause_rank(1);
  for (int rank : {0, 2}) job.on(rank, [=] { add_pattern(memory, MiB, 1 << rank), flush(1); });
  for (int rank : {0, 3}) job.on(rank, [=] { EXPECT_TRUE(holds_pattern(memory, MiB, 0b101)); });
  job.resume(0);
}

TEST(StoppedRank, IsNamed) {
  Job job(without_failover(2, 2));
  job.pause_rank(1);
  await("the rank to be named", [&] { return job.output().find("node 0: rank 1 (pid ") != std::string::npos; });
  job.resume(0);
}

TEST(StoppedNode, IsNamed) {
  Job job({.nodes = 2, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=1s", "FERRY_EXPEL=1h"}});
  job.pause_node(1);
  await("the node to be named", [&] { return job.output().find("node 1 does not answer") != std::string::npos; });
  job.resume(1);
}

TEST(StoppedRank, ACollectiveWaitsForItAndALockSaysToCallAgain) {
  Job job(without_failover(2, 2));
  const ferry_address mutex = {job.allocate(8), 2, 0};
  job.on(1, [=] { EXPECT_OK(patiently([&] { return ferry_lock(mutex); })); });
  const uint64_t held = job.on(1, [=] { return get(mutex); });
  job.pause_rank(1);
  for (int rank : {2, 3}) job.start(rank, [] { EXPECT_OK(ferry_barrier()); });
  job.on(0, [=] {
    for (int call = 0; call < 2; ++call) {
      const auto start = std::chrono::steady_clock::now();
      expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_lock(mutex); });
      EXPECT_GE(std::chrono::steady_clock::now() - start, 1s);
      EXPECT_PRED_FORMAT2(testing::IsSubstring, "rank 1 ", ferry_last_error());
      EXPECT_EQ(get(mutex), held);
    }
  });
  for (int rank : {2, 3}) EXPECT_FALSE(job.has_finished(rank));
  job.resume(0);
  job.on(1, [=] { EXPECT_OK(patiently([&] { return ferry_unlock(mutex); })); });
  job.on(0, [=] {
    flush(2);
    EXPECT_EQ(get(mutex), 0u) << "a call that gave up took the mutex later";
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_NE(get(mutex), 0u);
  });
  // A call that is waiting when the holder lets go takes the mutex, and not before.
  job.start(1, [=] { EXPECT_OK(patiently([&] { return ferry_lock(mutex); })); });
  std::this_thread::sleep_for(200ms);
  EXPECT_FALSE(job.has_finished(1));
  job.on(0, [=] { EXPECT_OK(patiently([&] { return ferry_unlock(mutex); })); });
  job.finish(1);
  for (int rank : {0, 1}) job.start(rank, [] { EXPECT_OK(patiently(ferry_barrier)); });
  job.finish_all();
}

// Rank 0 stops inside an accumulate into its own memory. Rank 3 then sends that memory more than any buffer holds.
TEST(StoppedRank, Trap5HoldingALockItDelaysOnlyThatShard) {
  for (bool unmirrored : {false, true}) {
    Job job(without_failover(2, 3));
    const ferry_segment segment = job.allocate(64 * KiB, {.unmirrored = unmirrored});
    const ferry_address locked = {segment, 0, 0}, neighbour = {segment, 1, 0};
    job.start(0, [=] { stop_at_first_store({segment, 0, 8192}), add_pattern(locked, 64 * KiB, 1); });
    job.await_paused(0);

    const auto flood = [=] {
      uint64_t accepted = 0;
      for (uint64_t identity = 2; identity < 1000; ++identity) {
        const size_t bytes = 64 * KiB - identity % 2 * 8;  // Unequal ranges do not merge.
        std::vector<uint64_t> words = pattern(64 * KiB, identity);
        const ferry_status status = ferry_accumulate(locked, words.data(), bytes, FERRY_INT64, nullptr, nullptr);
        if (status != FERRY_ERR_UNREACHABLE) accepted += identity;
        if (status != FERRY_OK) break;
      }
      add_pattern(neighbour, 64 * KiB, 1 << ferry_rank());
      flush(1);
      return accepted;
    };
    for (int rank : {2, 3}) job.start(rank, flood);
    const uint64_t accepted = job.finish(2) + job.finish(3);
    job.on(4, [=] { EXPECT_TRUE(holds_pattern(neighbour, 64 * KiB, 0b1100)); });

    job.resume(0);
    job.finish(0);
    job.on_all([=] {
      EXPECT_OK(patiently(ferry_barrier));
      EXPECT_TRUE(holds_pattern(locked, 64 * KiB - 8, 1 + accepted));
    });
  }
}

TEST(StoppedAgent, CallersGetErrorsOthersCarryOnAndASecondFlushSucceeds) {
  Job job(without_failover(4, 1));
  const ferry_segment segment = job.allocate(8 * KiB);
  const ferry_address stopped = {segment, 1, 0}, healthy = {segment, 2, 0};
  job.pause_agent(1);
  job.on(3, [=] {
    add_pattern(stopped, 4 * KiB, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_flush(1); });
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "node 1", ferry_last_error());
    add_pattern(healthy, 4 * KiB, 2);
    flush(2);
    EXPECT_TRUE(holds_pattern(healthy, 4 * KiB, 2));
    add_pattern(stopped, 4 * KiB, 4);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_barrier);
  });
  job.resume(1);
  job.on(3, [] { flush(1); });
  job.on_all([=] { EXPECT_TRUE(holds_pattern(stopped, 4 * KiB, 5)); });
}

// Node 1 stays stopped. Nodes 2 to 7 come back one by one, each within a timeout of the last, so a fence that took
// their answers for progress would end only after all of them. In the second round node 2 has a large write to finish.
TEST(StoppedAgent, AnswersFromOtherNodesDoNotProlongAFence) {
  for (size_t bytes : {size_t{8}, 8 * MiB}) {
    Job job(without_failover(8, 1));
    const ferry_segment segment = job.allocate(bytes, {.unmirrored = true});
    for (int node = 1; node < 8; ++node) job.pause_agent(node);
    job.on(0, [=] {
      for (int rank = 1; rank < 8; ++rank) put({segment, rank, 0}, 0);
      const std::vector<uint64_t> words = pattern(bytes, 1);
      EXPECT_STATUS(ferry_put({segment, 2, 0}, words.data(), bytes, nullptr), bytes > 8 ? FERRY_ERR_TIMEOUT : FERRY_OK);
    });
    job.start(0, [] {
      EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT);
      EXPECT_PRED_FORMAT2(testing::IsSubstring, "node 1", ferry_last_error());
    });
    int node = 2;
    for (; node < 8 && (std::this_thread::sleep_for(600ms), !job.has_finished(0)); ++node) job.resume(node);
    EXPECT_LT(node, 8) << "the fence lasted for 3.6 timeouts";
    job.finish(0);
    for (node = 1; node < 8; ++node) job.resume(node);
    job.on(0, [] { EXPECT_OK(patiently(ferry_fence)); });
    job.on(1, [=] { EXPECT_TRUE(holds_pattern({segment, 2, 0}, bytes, 1)); });
  }
}

TEST(StoppedAgent, AFlushWaitsForTheMirrorOnEveryPath) {
  Job job(without_failover(3, 2));
  const ferry_segment segment = job.allocate(64);
  job.pause_agent(1);
  for (int rank : {0, 1, 4})
    job.start(rank, [=] {
      void* word;
      if (rank == 1 && ferry_access_begin({segment, 1, 0}, 8, FERRY_WRITE, &word) == FERRY_OK)
        EXPECT_OK(ferry_access_end(word));
      else
        put({segment, rank % 4, 8ul * rank}, 1);
      expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
    });
  for (int rank : {0, 1, 4}) job.finish(rank);
  job.resume(1);
  job.on_all([] { EXPECT_OK(patiently(ferry_fence)); });
}

// Rank 0 has handed the bytes over with the mutex, so its death must not have them fetched back from under rank 1.
TEST(StoppedAgent, AnAccessWhoseEndTimedOutIsOverAndItsPutIsAccepted) {
  Job job(without_failover(3, 2));
  const ferry_segment segment = job.allocate(4 * MiB + 8);
  const ferry_address memory = {segment, 0, 0}, mutex = {segment, 0, 4 * MiB};
  static void* pointer;
  const auto store = [=](uint64_t identity) {
    EXPECT_OK(patiently([&] { return ferry_lock(mutex); }));
    ASSERT_OK(patiently([&] { return ferry_access_begin(memory, 4 * MiB, FERRY_WRITE, &pointer); }));
    std::memcpy(pointer, pattern(4 * MiB, identity).data(), 4 * MiB);
  };
  job.on(0, [=] { store(1); });
  job.pause_agent(1);
  job.on(0, [] {
    EXPECT_STATUS(ferry_access_end(pointer), FERRY_ERR_TIMEOUT);
    EXPECT_STATUS(ferry_access_end(pointer), FERRY_ERR_ARGUMENT);
  });
  job.resume(1);
  job.on(0, [=] { EXPECT_OK(patiently([&] { return ferry_unlock(mutex); })); });
  job.on(4, [=] { EXPECT_TRUE(holds_pattern(memory, 4 * MiB, 1)); });
  job.on(1, [=] { store(2); });
  job.crash_rank(0);
  job.expect_failures_reported();
  job.on(4, [=] { EXPECT_NE(get(mutex), 0u); });
  job.on(1, [] { (void)ferry_access_end(pointer), flush(0); });
  job.on(4, [=] { EXPECT_TRUE(holds_pattern(memory, 4 * MiB, 2)); });
}

TEST(StoppedAgent, AnAtomicThatTimedOutIsResumed) {
  Job job(without_failover(2, 1));
  const ferry_address counter = {job.allocate(8), 1, 0};
  static int64_t old;
  job.on(0, [=] { put(counter, 40), flush(1); });
  job.pause_agent(1);
  job.on(0, [=] {
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_fetch_add(counter, FERRY_INT64, 2, &old, nullptr); });
  });
  job.resume(1);
  job.on(0, [=] {
    ferry_request request;
    EXPECT_OK(ferry_resume(&request));
    EXPECT_OK(patiently([&] { return ferry_wait(&request); }));
    EXPECT_EQ(old, 40);
    EXPECT_EQ(get(counter), 42u);
  });
}

// The caller's variable may have been on a stack that has unwound since.
TEST(StoppedAgent, AnAtomicThatIsNotResumedLeavesItsOldValueAlone) {
  Job job(without_failover(2, 1));
  const ferry_address counter = {job.allocate(8), 1, 0};
  static int64_t old;
  job.pause_agent(1);
  job.on(0, [=] {
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_fetch_add(counter, FERRY_INT64, 2, &old, nullptr); });
    old = 99;
  });
  job.resume(1);
  job.on(0, [=] {
    flush(1);
    EXPECT_EQ(get(counter), 2u);
    EXPECT_EQ(old, 99);
  });
}

TEST(StoppedAgent, ItsOwnRanksDoNotJustBlameTheTarget) {
  Job job({2, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=1s", "FERRY_EXPEL=10min", "FERRY_DIRECT_GETS=0"}});
  const ferry_address word = {job.allocate(8, {.unmirrored = 1}), 0, 0};
  job.pause_agent(1);
  job.on(1, [=] {
    uint64_t value;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&value, word, 8, nullptr); });
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "own agent, on node 1, is silent", ferry_last_error());
  });
  job.resume(1);
}

TEST(StoppedAgent, ALockThatTimedOutIsTakenByTheSameCall) {
  Job job(without_failover(2, 1));
  const ferry_address mutex = {job.allocate(8), 1, 0};
  for (auto call : {0, 1}) {
    const auto lock_or_unlock = [=] { return call == 0 ? ferry_lock(mutex) : ferry_unlock(mutex); };
    job.pause_agent(1);
    job.on(0, [=] { EXPECT_FALSE(is_done(lock_or_unlock())); });
    job.resume(1);
    job.on(0, [=] { EXPECT_OK(patiently(lock_or_unlock)); });
  }
  job.on(1, [=] { EXPECT_EQ(get(mutex), 0u); });
}

// The holder's put waits in a socket of the paused agent, which has not heard of the crash. Rank 1 takes no mutex.
TEST(StoppedAgent, NoMutexIsTakenOverWhileItMayStillApplyAWriteOfTheHolder) {
  Job job(without_failover(4, 1));
  const ferry_segment segment = job.allocate(16, {.unmirrored = true});
  const ferry_address mutex = {segment, 0, 0}, word = {segment, 1, 0}, other = {segment, 0, 8};
  const auto load_word = [=] {
    void* pointer;
    EXPECT_OK(ferry_pointer(word, &pointer));
    return *static_cast<volatile int64_t*>(pointer);
  };
  job.on(3, [=] {
    EXPECT_OK(patiently([&] { return ferry_lock(mutex); }));
    put(word, 1), flush(1);
  });
  job.pause_agent(1);
  job.on(3, [=] { put(word, 2), put(other, 2), flush(0); });
  job.crash_node(3);
  job.on(0, [=] {
    int64_t value;
    EXPECT_STATUS(patiently([&] { return ferry_get(&value, {segment, 3, 0}, 8, nullptr); }), FERRY_ERR_LOST);
  });
  job.on(0, [=] { expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_lock(mutex); }); });
  job.resume(1);
  job.on(0, [=] { EXPECT_STATUS(patiently([&] { return ferry_lock(mutex); }), FERRY_ERR_RANKS_FAILED); });
  const int64_t at_takeover = job.on(1, load_word);
  job.expect_failures_reported();
  EXPECT_EQ(job.on(1, load_word), at_takeover);
}

// FERRY_ERR_TIMEOUT would say that a later flush completes the unlocking.
TEST(StoppedAgent, AnUnlockWhoseFenceTimedOutSaysThatItWasNotAccepted) {
  Job job(without_failover(2, 1));
  const ferry_address mutex = {job.allocate(16), 1, 0};
  job.on(0, [=] { EXPECT_OK(patiently([&] { return ferry_lock(mutex); })); });
  job.pause_agent(1);
  job.on(0, [=] {
    put({mutex.segment, 1, 8}, 1);
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_unlock(mutex); });
  });
  job.resume(1);
  job.on(0, [=] {
    flush(1);
    EXPECT_NE(get(mutex), 0u);
    EXPECT_OK(patiently([&] { return ferry_unlock(mutex); }));
  });
}

TEST(StoppedAgent, Trap8ALateReplyLeavesTheBufferAlone) {
  Job job(without_failover(2, 1));
  const ferry_address memory = {job.allocate(256 * KiB), 1, 0};
  static char plain[256 * KiB], *shared, *abandoned;
  job.on(0, [=] {
    put_pattern(memory, 256 * KiB, 1), flush(1);
    for (char** buffer : {&shared, &abandoned})
      EXPECT_OK(ferry_buffer_alloc(256 * KiB, reinterpret_cast<void**>(buffer)));
  });
  job.pause_agent(1);
  job.on(0, [=] {
    ferry_request request;
    EXPECT_OK(ferry_get(abandoned, memory, 128 * KiB, &request));
    for (char* buffer : {plain, shared})
      expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(buffer, memory, 256 * KiB, nullptr); });
    EXPECT_STATUS(ferry_wait(&request), FERRY_ERR_TIMEOUT);
    EXPECT_OK(ferry_abandon(&request));
    for (char* buffer : {plain, shared, abandoned}) std::fill_n(buffer, 256 * KiB, 'x');
  });
  job.resume(1);
  job.on(0, [=] {
    EXPECT_TRUE(holds_pattern(memory, 256 * KiB, 1));  // Answered after the earlier gets.
    for (char* buffer : {plain, shared, abandoned}) EXPECT_EQ(std::count(buffer, buffer + 256 * KiB, 'x'), 256 * 1024);
  });
}

// The buffers have a get in common that is given up. The other get into each has arrived by then, or is still to.
TEST(StoppedAgent, AnAbandonedGetLeavesTheDataOfAnother) {
  Shape shape = without_failover(3, 1);
  shape.settings.push_back("FERRY_DIRECT_GETS=0");
  Job job(shape);
  const ferry_segment segment = job.allocate(64 * KiB, {.unmirrored = 1});
  const ferry_address stuck = {segment, 1, 0}, other = {segment, 2, 0};
  static char *early, *late;
  static ferry_request given_up[2], wanted;
  job.on(0, [=] {
    EXPECT_OK(ferry_put(other, std::string(64 * KiB, 'x').data(), 64 * KiB, nullptr));
    flush(2);
    for (char** buffer : {&early, &late}) EXPECT_OK(ferry_buffer_alloc(64 * KiB, reinterpret_cast<void**>(buffer)));
  });
  job.pause_agent(1);
  job.on(0, [=] {
    EXPECT_OK(ferry_get(early, stuck, 64 * KiB, &given_up[0]));
    EXPECT_OK(ferry_get(late, stuck, 64 * KiB, &given_up[1]));
    EXPECT_OK(ferry_get(early, other, 64 * KiB, &wanted));
    EXPECT_OK(patiently([] { return ferry_wait(&wanted); }));
  });
  job.pause_agent(2);
  job.on(0, [=] {
    EXPECT_OK(ferry_get(late, other, 64 * KiB, &wanted));
    for (ferry_request& request : given_up) EXPECT_OK(ferry_abandon(&request));
  });
  job.resume(2), job.resume(1);
  job.on(0, [] {
    EXPECT_OK(patiently([] { return ferry_wait(&wanted); }));
    for (char* buffer : {early, late}) EXPECT_EQ(std::count(buffer, buffer + 64 * KiB, 'x'), 64 * 1024);
  });
}

// While one thread's get waits for an op, another into the same buffer is issued and given up.
TEST(StoppedAgent, AnAbandonedGetLeavesTheDataOfOneThatWaitedForAnOp) {
  Shape shape = without_failover(3, 1);
  shape.settings.push_back("FERRY_DIRECT_GETS=0");
  Job job(shape);
  const ferry_segment segment = job.allocate(64 * KiB, {.unmirrored = 1});
  const ferry_address stuck = {segment, 1, 0}, other = {segment, 2, 0};
  static char *buffer, ballast[8];
  static std::thread waiter;
  static std::atomic<bool> has_begun;
  job.on(0, [=] {
    EXPECT_OK(ferry_put(other, std::string(64 * KiB, 'x').data(), 64 * KiB, nullptr));
    flush(2);
    EXPECT_OK(ferry_buffer_alloc(64 * KiB, reinterpret_cast<void**>(&buffer)));
  });
  job.pause_agent(1), job.pause_agent(2);
  job.on(0, [=] {
    ferry_request request;
    while (ferry_get(ballast, other, sizeof ballast, &request) == FERRY_OK) EXPECT_OK(ferry_abandon(&request));
    waiter = std::thread([=] {
      has_begun = true;
      ferry_request wanted;
      ferry_status status;
      do status = ferry_get(buffer, other, 64 * KiB, &wanted);
      while (status == FERRY_ERR_UNREACHABLE);
      ASSERT_EQ(status, FERRY_OK);
      EXPECT_OK(patiently([&] { return ferry_wait(&wanted); }));
    });
    while (!has_begun) std::this_thread::yield();
    std::this_thread::sleep_for(50ms);  // It only makes that order likely. Any other must give the same data.
    EXPECT_OK(ferry_get(buffer, stuck, 64 * KiB, &request));
    EXPECT_OK(ferry_abandon(&request));
  });
  job.resume(2), job.resume(1);
  job.on(0, [] {
    waiter.join();
    EXPECT_EQ(std::count(buffer, buffer + 64 * KiB, 'x'), 64 * 1024);
  });
}

TEST(StoppedAgent, Trap9ALargeWriteIsAcceptedWholeOrNotAtAll) {
  Job job(without_failover(2, 1));
  const ferry_address memory = {job.allocate(8 * MiB), 1, 0};
  job.pause_agent(1);
  const uint64_t accepted = job.on(0, [=] {
    uint64_t accepted = 0;
    for (uint64_t identity : {1, 4}) {
      std::vector<uint64_t> words = pattern(8 * MiB, identity);
      const ferry_status status = ferry_accumulate(memory, words.data(), 8 * MiB, FERRY_INT64, nullptr, nullptr);
      EXPECT_TRUE(status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE) << ferry_status_name(status);
      if (status == FERRY_ERR_TIMEOUT) accepted += identity;
      std::ranges::fill(words, 0xBAD);
    }
    return accepted;
  });
  EXPECT_EQ(accepted & 1, 1u) << "the first one found room for its beginning";
  job.resume(1);
  job.on(0, [] { flush(1); });
  job.on(1, [=] { EXPECT_TRUE(holds_pattern(memory, 8 * MiB, accepted)); });
}

// One thread waits for the rest of a large write to be accepted, for as long as the agent is stopped.
TEST(StoppedAgent, AThreadStuckOnALargeWriteHoldsUpNoOtherTarget) {
  Job job(without_failover(4, 1));
  const ferry_segment segment = job.allocate(8 * MiB);
  const ferry_address stopped = {segment, 1, 0}, healthy = {segment, 2, 0};
  job.pause_agent(1);
  job.on(3, [=] {
    const std::vector<uint64_t> words = pattern(8 * MiB, 1);
    EXPECT_STATUS(ferry_put(stopped, words.data(), 8 * MiB, nullptr), FERRY_ERR_TIMEOUT);
    std::atomic<int> timeouts = 0;
    const std::jthread flusher([&](std::stop_token stop) {
      while (!stop.stop_requested()) timeouts += ferry_flush(1) == FERRY_ERR_TIMEOUT;
    });
    int rounds = 0;
    for (; timeouts < 3 && rounds < 20; ++rounds) {
      std::this_thread::sleep_for(5ms);
      put(healthy, rounds);
    }
    EXPECT_EQ(rounds, 20) << "the puts waited for the other thread's timeouts";
  });
  job.resume(1);
  job.on(3, [] { flush(1); });
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(stopped, 8 * MiB, 1)); });
}

TEST(StoppedAgent, ItsOwnRanksGetErrorsAndShareMemoryWithoutIt) {
  Job job(without_failover(2, 2));
  const ferry_segment segment = job.allocate(KiB, {.unmirrored = true});
  job.pause_agent(0);
  job.on(0, [=] {
    add_pattern({segment, 1, 0}, KiB, 1);
    EXPECT_OK(ferry_flush(1));
    add_pattern({segment, 2, 0}, KiB, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, ferry_fence);
  });
  job.on(1, [=] { EXPECT_TRUE(holds_pattern({segment, 1, 0}, KiB, 1)); });
  job.resume(0);
  job.on(0, [] { flush(2); });
  job.on(3, [=] { EXPECT_TRUE(holds_pattern({segment, 2, 0}, KiB, 1)); });
}

TEST(StoppedAgent, ASmallWriteWithinTheNodeOvertakesNoEarlierOneToItsTarget) {
  Job job(without_failover(2, 2));
  const ferry_address data = {job.allocate(KiB), 1, 0}, flag = {job.allocate(8, {.unmirrored = true}), 1, 0};
  job.pause_agent(0);
  job.on(0, [=] {
    put_pattern(data, KiB, 1);
    const int64_t one = 1;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_put(flag, &one, sizeof one, nullptr); });
    EXPECT_EQ(get(flag), 0);
  });
  job.resume(0);
}

// A buffer of 33 pages leaves no room for one of 32 beside it. And each node may take half of what the last has left.
TEST(PausedNodes, LeaveBuffersForAHealthyOne) {
  for (const auto& [nodes, ranks_per_node] : {std::pair(4, 3), std::pair(7, 2), std::pair(14, 1)}) {
    Job job({nodes, ranks_per_node, {"FERRY_TIMEOUT=200ms", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
    const ferry_segment segment = job.allocate(MiB, {.unmirrored = true});
    const int healthy = job.ranks() - ranks_per_node;
    for (int node = 1; node < nodes - 1; ++node) job.pause_node(node);
    job.on(0, [=, first = ranks_per_node] {
      std::vector<std::byte> data(MiB);
      for (int rank = first; rank < healthy; ++rank)
        while (ferry_put({segment, rank, 0}, data.data(), 132 * KiB, nullptr) == FERRY_OK) continue;
      ferry_status status = FERRY_ERR_UNREACHABLE;
      for (int tries = 0; tries < 30 && status != FERRY_OK; ++tries)
        status = ferry_get(data.data(), {segment, healthy, 0}, 256 * KiB, nullptr);
      EXPECT_OK(status);
    });
    for (int node = 1; node < nodes - 1; ++node) job.resume(node);
    job.on_all([] { EXPECT_OK(patiently(ferry_barrier)); });
  }
}

// Stuck puts leave room for small gets, but not for a large one. Those of another thread bring it no nearer.
TEST(PausedNodes, AWaitForTheirBuffersEndsThoughAnotherThreadGetsAnswers) {
  Job job(
      {5,
       3,
       {"FERRY_TIMEOUT=200ms", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_STAGING=1MiB", "FERRY_DIRECT_GETS=0"}});
  const ferry_address healthy = {job.allocate(MiB, {.unmirrored = true}), 12, 0};
  for (const int node : {1, 2, 3}) job.pause_node(node);
  job.on(0, [=] {
    std::vector<std::byte> data(256 * KiB);
    for (const auto& [rank, bytes] : {std::pair(3, 256 * KiB), {6, 256 * KiB}, {7, 128 * KiB}, {9, 8}, {10, 64 * KiB}})
      EXPECT_OK(ferry_put({healthy.segment, rank, 0}, data.data(), bytes, nullptr));
    std::atomic<bool> has_returned = false;
    const std::jthread other([&] {
      for (const auto end = std::chrono::steady_clock::now() + 20s; !has_returned;) {
        ASSERT_LT(std::chrono::steady_clock::now(), end) << "the large get still waits";
        get(healthy);
      }
    });
    EXPECT_STATUS(ferry_get(data.data(), healthy, data.size(), nullptr), FERRY_ERR_UNREACHABLE);
    has_returned = true;
  });
  for (const int node : {1, 2, 3}) job.resume(node);
  job.on_all([] { EXPECT_OK(patiently(ferry_barrier)); });
}

// Rank 0's writes to the unmirrored memory of a paused node are stuck, and so is a thread's call that must follow them.
// That is for mirrored memory, which has moved and answers rank 1 all the while. A call behind it has one timeout.
void expect_one_timeout_behind_a_thread(bool ends_an_access) {
  Job job({3, 2, {"FERRY_TIMEOUT=4s", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(4 * KiB), 4, 0}, beside = {word.segment, 4, 2 * KiB};
  const ferry_address stuck = {job.allocate(4 * MiB, {.unmirrored = true}), 4, 0};
  job.pause_node(2);
  job.on(0, [=] { put(word, 1), flush(4); });
  job.start(1, [=] {
    for (; get({word.segment, 1, 0}) == 0; std::this_thread::sleep_for(20ms)) put(beside, 1);
  });
  job.on(0, [=] {
    void* stores = nullptr;
    if (ends_an_access) EXPECT_OK(patiently([&] { return ferry_access_begin(word, 8, FERRY_WRITE, &stores); }));
    const std::vector<std::byte> data(ends_an_access ? 64 * KiB : 4 * MiB);
    while (ferry_put(stuck, data.data(), data.size(), nullptr) == FERRY_OK) continue;
    const auto add = [&] { return ferry_accumulate(word, data.data(), 8, FERRY_INT64, nullptr, nullptr); };
    std::jthread ahead([&] { EXPECT_NE(ends_an_access ? ferry_access_end(stores) : add(), FERRY_OK); });
    std::this_thread::sleep_for(200ms);
    const auto start = std::chrono::steady_clock::now();
    void* loads = nullptr;
    if (ends_an_access)
      EXPECT_NE(add(), FERRY_OK);
    else if (ferry_access_begin(word, 8, FERRY_READ, &loads) == FERRY_OK)
      EXPECT_OK(ferry_access_end(loads));
    EXPECT_LT(std::chrono::steady_clock::now() - start, 7s);
  });
  job.on(2, [=] { put({word.segment, 1, 0}, 1), flush(1); });
  job.finish(1);
  job.resume(2);
  job.on_all([] { EXPECT_OK(patiently(ferry_barrier)); });
}

TEST(PausedNodes, ACallBehindAThreadsStuckAccessHasOneTimeout) { expect_one_timeout_behind_a_thread(true); }
TEST(PausedNodes, AnAccessBehindAThreadsStuckWriteHasOneTimeout) { expect_one_timeout_behind_a_thread(false); }

}  // namespace
}  // namespace ferry::test
