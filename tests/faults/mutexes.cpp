// A mutex is held only by a call that said so.
#include <array>
#include <bit>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

// Node n is mirrored on node n + 1, and no lease runs out.
Shape without_failover(int nodes) {
  return {nodes,
          1,
          {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1", "FERRY_STAGING=1MiB"}};
}

ferry_status lock_patiently(ferry_address mutex) {
  return patiently([&] { return ferry_lock(mutex); });
}

void unlock(ferry_address mutex) {
  EXPECT_TRUE(is_done(patiently([&] { return ferry_unlock(mutex); }))) << ferry_last_error();
}

void give_up_on(ferry_address mutex) {
  expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_lock(mutex); });
}

ferry_status lock_in_new_thread(ferry_address mutex) {
  ferry_status status;
  std::thread([&] { status = ferry_lock(mutex); }).join();
  return status;
}

// Node 1 is the primary of the first two, and the mirror of the third, which rank 0 changes in shared memory.
TEST(Mutexes, ALockThatTimesOutTakesNothing) {
  Job job(without_failover(3));
  const ferry_segment mirrored = job.allocate(8), unmirrored = job.allocate(8, {.unmirrored = true});
  for (const ferry_address mutex : {ferry_address{mirrored, 1, 0}, {unmirrored, 1, 0}, {mirrored, 0, 0}}) {
    job.pause_agent(1);
    job.on(0, [=] { give_up_on(mutex); });
    job.resume(1);
    job.on(0, [=] { flush(mutex.rank); });
    ASSERT_EQ(job.on(2, [=] { return get(mutex); }), 0);
  }
}

// The attempt takes the last op that its target may have.
TEST(Mutexes, ALockThatTimesOutTakesNothingThoughNoOpIsLeft) {
  Job job(without_failover(2));
  const ferry_address mutex = {job.allocate(16), 1, 0}, word = {mutex.segment, 1, 8};
  const auto put_at_most = [=](int64_t most) {
    int64_t puts = 0;
    while (puts < most && ferry_put(word, &puts, 8, nullptr) == FERRY_OK) ++puts;
    return puts;
  };
  job.pause_agent(1);
  const int64_t share = job.on(0, [=] { return put_at_most(INT64_MAX); });
  job.resume(1);
  job.on(0, [] { flush(1); });
  job.pause_agent(1);
  job.on(0, [=] {
    EXPECT_EQ(put_at_most(share - 1), share - 1);
    give_up_on(mutex);
  });
  job.resume(1);
  job.on(0, [=] {
    flush(1);
    EXPECT_EQ(get(mutex), 0u);
  });
}

TEST(Mutexes, ALockThatTimesOutLeavesTheMutexToTheThreadThatHoldsIt) {
  Job job(without_failover(2));
  const ferry_address mutex = {job.allocate(8), 1, 0};
  const uint64_t held = job.on(0, [=] {
    EXPECT_OK(lock_patiently(mutex));
    return get(mutex);
  });
  job.pause_agent(1);
  job.on(0, [=] { EXPECT_EQ(lock_in_new_thread(mutex), FERRY_ERR_UNREACHABLE); });
  job.resume(1);
  job.on(0, [=] {
    flush(1);
    EXPECT_EQ(get(mutex), held);
    unlock(mutex);
  });
}

// Before it takes over from a failed node, a rank asks every shard in turn. Node 3 holds it up there, so that node 1
// can be paused between the attempt that finds the holder and the one that takes over.
TEST(Mutexes, ATakeoverThatTimesOutIsLeftToTheNextRank) {
  Job job(without_failover(6));
  const ferry_address mutex = {job.allocate(8), 1, 0};
  const uint64_t held = job.on(5, [=] {
    EXPECT_OK(lock_patiently(mutex));
    return get(mutex);
  });
  job.crash_node(5);
  job.expect_failures_reported();
  job.await_mirrors();
  const auto asked = [&] { return job.counter(2, &ferry_counters::requests_served); };
  const uint64_t before = asked();
  job.pause_agent(3);
  job.start(0, [=] { give_up_on(mutex); });
  await("node 2 to be asked", [&] { return asked() > before || job.has_finished(0); });
  job.pause_agent(1);
  job.resume(3);
  job.finish(0);
  job.resume(1);
  job.on(0, [] { flush(1); });
  job.on(2, [=] {
    EXPECT_EQ(get(mutex), held);
    EXPECT_STATUS(lock_patiently(mutex), FERRY_ERR_RANKS_FAILED);
    unlock(mutex);
  });
}

TEST(Mutexes, ALockAfterAnUnlockThatTimedOutCanBeUnlocked) {
  Job job(without_failover(2));
  const ferry_address mutex = {job.allocate(8), 1, 0};
  job.on(0, [=] { EXPECT_OK(lock_patiently(mutex)); });
  job.pause_agent(1);
  job.on(0, [=] { expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_unlock(mutex); }); });
  job.resume(1);
  job.on(0, [=] {
    EXPECT_OK(lock_patiently(mutex));
    unlock(mutex);
    EXPECT_EQ(get(mutex), 0u);
  });
}

TEST(Mutexes, ANewThreadWaitsForTheMutexOfOneThatHasEnded) {
  Job job(without_failover(1));
  const ferry_address mutex = {job.allocate(8), 0, 0};
  job.on(0, [=] {
    EXPECT_EQ(lock_in_new_thread(mutex), FERRY_OK);
    EXPECT_EQ(lock_in_new_thread(mutex), FERRY_ERR_UNREACHABLE);
    EXPECT_OK(ferry_unlock(mutex));
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_STATE);
  });
}

TEST(Mutexes, OneThatWasClearedWhileHeldCanBeUsedAgain) {
  Job job(without_failover(1));
  const ferry_address mutex = {job.allocate(8), 0, 0};
  job.on(0, [=] {
    EXPECT_EQ(lock_in_new_thread(mutex), FERRY_OK);
    put(mutex, 0);
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_OK(ferry_unlock(mutex));
    EXPECT_EQ(get(mutex), 0u);
  });
}

// The bytes travel as they would in a save, to a job that has a live rank of that number and to one that has none.
TEST(Mutexes, OneThatWasLockedInAnotherJobIsTakenOver) {
  uint64_t saved;
  {
    Job job(without_failover(2));
    const ferry_address mutex = {job.allocate(8), 0, 0};
    saved = job.on(1, [=] {
      EXPECT_OK(lock_patiently(mutex));
      return get(mutex);
    });
  }
  for (const int nodes : {2, 1}) {
    Job job(without_failover(nodes));
    const ferry_address mutex = {job.allocate(8), 0, 0};
    job.on(0, [=] {
      put(mutex, saved);
      EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_RANKS_FAILED);
      unlock(mutex);
      EXPECT_EQ(get(mutex), 0u);
      for (const uint64_t data : {uint64_t{1000}, ~uint64_t{0}, std::bit_cast<uint64_t>(-1.5)}) {
        put(mutex, data);
        EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_ARGUMENT);
      }
    });
  }
}

TEST(Mutexes, AWaiterAsksRarelyForOneThatIsKept) {
  Job job({.nodes = 2, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=2s"}});
  const ferry_address mutex = {job.allocate(8), 0, 0};
  job.on(0, [=] { EXPECT_OK(lock_patiently(mutex)); });
  const uint64_t before = job.counter(0, &ferry_counters::requests_served);
  job.on(1, [=] { give_up_on(mutex); });
  EXPECT_LT(job.counter(0, &ferry_counters::requests_served) - before, 200u);
}

// Rank 0 unlocks and is back within a microsecond, until rank 1 has been in.
TEST(Mutexes, ARankThatLocksAgainAndAgainLetsAWaiterIn) {
  Job job({.nodes = 2, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=10s"}});
  const ferry_address mutex = {job.allocate(16, {.unmirrored = true}), 0, 0}, visited = {mutex.segment, 0, 8};
  job.on(0, [=] { await_in_place(mutex); });
  for (const std::chrono::microseconds length : {100us, 20'000us, 300'000us, 2'000'000us}) {
    job.on(0, [=] {
      EXPECT_OK(lock_patiently(mutex));
      put(visited, 0);
    });
    job.start(0, [=] {
      for (; get(visited) == 0; lock_patiently(mutex)) std::this_thread::sleep_for(length), unlock(mutex);
      unlock(mutex);
    });
    const int64_t status = job.on(1, [=] {
      const ferry_status locked = ferry_lock(mutex);
      put(visited, 1), flush(0);
      if (locked == FERRY_OK) unlock(mutex);
      return locked;
    });
    job.finish(0);
    ASSERT_EQ(status, FERRY_OK) << "behind holds of " << length.count() << " us";
    EXPECT_EQ(job.on(0, [=] { return get(mutex); }), 0);
  }
}

// The ranks of a test share one clock. A step's result is a number.
int64_t now_ns() { return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }

// Rank 1 waits for a mutex on rank 0 that it will not get.
class AWaiter : public testing::Test {
 protected:
  static constexpr int64_t kSecond = 1'000'000'000;

  void launch(const std::string& timeout) {
    job.emplace(Shape{2, 1, {"FERRY_TIMEOUT=" + timeout, "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
    mutex = {job->allocate(8, {.unmirrored = true}), 0, 0};
    job->on(0, [mutex = mutex] { await_in_place(mutex); });
  }
  void begin_to_wait() {
    began = now_ns();
    job->start(1, [mutex = mutex] { return ferry_lock(mutex) == FERRY_ERR_UNREACHABLE ? now_ns() : 0; });
  }
  // Rank 0 locks. Returns the word of that hold.
  int64_t hold() {
    return job->on(0, [mutex = mutex] {
      EXPECT_OK(lock_patiently(mutex));
      return get(mutex);
    });
  }
  std::array<int64_t, 2> hold_twice() {
    const int64_t first = hold();
    job->on(0, [mutex = mutex] { unlock(mutex); });
    return {first, hold()};
  }
  // All that a waiter sees of a rank that lets go and is back before its next attempt, whoever came in between.
  void change_hold(int64_t word) {
    job->on(0, [mutex = mutex, word] {
      int64_t old;
      EXPECT_OK(ferry_swap(mutex, FERRY_INT64, word, &old, nullptr));
    });
  }
  // A busy machine may begin the hold so late that the waiter has rightly given up.
  void expect_whole_timeout_for(auto begin_hold) {
    std::this_thread::sleep_for(300ms);
    const int64_t not_yet_held = now_ns();
    begin_hold();
    const bool is_in_time = now_ns() - began < kSecond;
    EXPECT_GE(job->finish(1), (is_in_time ? not_yet_held : began) + 2 * kSecond);
  }
  // The waiter has then found rank 0 for 0.5 s. A mark is in bits 56 to 58.
  void await_highest_mark() {
    await("the waiter's mark", [&] {
      return job->on(0, [mutex = mutex] { return (get(mutex) >> 56) % 8; }) == 7 || job->has_finished(1);
    });
  }

  std::optional<Job> job;
  ferry_address mutex{};
  int64_t began = 0;
};

TEST_F(AWaiter, CountsFromAHoldThatBeganDuringItsFirstAttempt) {
  launch("2s");
  job->pause_agent(1);
  begin_to_wait();
  expect_whole_timeout_for([&] { hold(), job->resume(1); });
}

TEST_F(AWaiter, CountsFromAHoldThatFollowedAShortOneOfTheSameRank) {
  launch("2s");
  const auto words = hold_twice();
  begin_to_wait();
  expect_whole_timeout_for([&] { change_hold(words[0]); });
}

TEST_F(AWaiter, CountsFromAHoldThatFollowedOneOfMiddleLength) {
  launch("5s");
  const auto words = hold_twice();
  begin_to_wait();
  std::this_thread::sleep_for(2s);
  const int64_t not_yet_held = now_ns();
  change_hold(words[0]);
  const bool is_in_time = now_ns() - began < 4 * kSecond;
  EXPECT_GE(job->finish(1), (is_in_time ? not_yet_held : began) + 5 * kSecond);
}

TEST_F(AWaiter, CountsFromAHoldThatBeganWhileItCouldNotRun) {
  launch("5s");
  const auto words = hold_twice();
  begin_to_wait();
  std::this_thread::sleep_for(300ms);
  job->pause_rank(1);
  change_hold(words[0]);
  std::this_thread::sleep_for(2s);
  const int64_t still_paused = now_ns();
  job->resume(1);
  EXPECT_GE(job->finish(1), (still_paused - began < 4 * kSecond ? still_paused : began) + 5 * kSecond);
}

TEST_F(AWaiter, GivesNoSecondTimeoutToARankThatLocksAgainAndAgain) {
  launch("10s");
  const auto words = hold_twice();
  begin_to_wait();
  for (size_t holds = 0; !job->has_finished(1) && now_ns() - began < 17 * kSecond; ++holds) {
    change_hold(words[holds % 2]);
    std::this_thread::sleep_for(50ms);
  }
  const int64_t waited = job->finish(1) - began;
  EXPECT_GE(waited, 10 * kSecond);
  EXPECT_LT(waited, 17 * kSecond);
}

// No waiter sleeps for more than 250 ms.
TEST_F(AWaiter, KeepsTheHolderAwayUntilEveryWaiterCouldHaveAsked) {
  launch("10s");
  for (const bool only_tries : {false, true}) {
    hold();
    job->start(1, [mutex = mutex] {
      EXPECT_OK(lock_patiently(mutex));
      unlock(mutex);
    });
    await_highest_mark();
    job->on(0, [mutex = mutex, only_tries] {
      const auto still_held = std::chrono::steady_clock::now();
      unlock(mutex);
      int taken = 1;
      EXPECT_OK(only_tries ? ferry_try_lock(mutex, &taken) : lock_patiently(mutex));
      EXPECT_GE(std::chrono::steady_clock::now() - still_held, 500ms);
      if (taken) unlock(mutex);
    });
    job->finish(1);
  }
}

// The second mutex is marked by hand, and unlocked last.
TEST_F(AWaiter, KeepsTheHolderAwayThoughAnotherMutexIsMarkedToo) {
  launch("10s");
  const ferry_address other = {job->allocate(8), 0, 0};
  hold();
  job->start(1, [mutex = mutex] {
    EXPECT_OK(lock_patiently(mutex));
    unlock(mutex);
  });
  await_highest_mark();
  job->on(0, [mutex = mutex, other] {
    EXPECT_OK(lock_patiently(other));
    put(other, get(other) | int64_t{1} << 56), flush(0);
    const auto still_held = std::chrono::steady_clock::now();
    unlock(mutex), unlock(other);
    EXPECT_OK(lock_patiently(mutex));
    EXPECT_GE(std::chrono::steady_clock::now() - still_held, 500ms);
    unlock(mutex);
  });
  job->finish(1);
}

TEST(Mutexes, AThreadThatTriesAgainAndAgainLetsItsSiblingIn) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  const ferry_address mutex = {job.allocate(8, {.unmirrored = true}), 0, 0};
  job.on(0, [=] {
    await_in_place(mutex);
    std::atomic<bool> was_in = false;
    EXPECT_OK(lock_patiently(mutex));
    std::jthread sibling([&] {
      EXPECT_OK(lock_patiently(mutex));
      was_in = true;
      unlock(mutex);
    });
    for (int holds = 0; holds < 100 && !was_in; ++holds) {
      std::this_thread::sleep_for(100ms);
      unlock(mutex);
      for (int taken = 0; !taken;) ASSERT_TRUE(is_done(patiently([&] { return ferry_try_lock(mutex, &taken); })));
    }
    EXPECT_TRUE(was_in);
    unlock(mutex);
  });
}

TEST(Mutexes, OneThatAnEarlierVersionSavedWhileLockedIsTakenOver) {
  Job job(without_failover(2));
  const ferry_address mutex = {job.allocate(8), 0, 0};
  job.on(0, [=] {
    for (const uint64_t saved : {uint64_t{2}, uint64_t{0x8c12'3456'00e0'0001}, uint64_t{0x8dfe'dcba'00e0'0001}}) {
      put(mutex, saved);
      EXPECT_STATUS(ferry_lock(mutex), FERRY_ERR_RANKS_FAILED);
      EXPECT_NE(std::strstr(ferry_last_error(), "rank 1 held the mutex when it was saved"), nullptr);
      unlock(mutex);
      EXPECT_EQ(get(mutex), 0u);
    }
  });
}

}  // namespace
}  // namespace ferry::test
