// Signals, waits and try-locks among nodes that pause and crash.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"
#include "memory/shard/gate.h"

namespace ferry::test {
namespace {

ferry_status await_signal(ferry_address word, int64_t least, int sender, double seconds = FERRY_FOREVER) {
  return ferry_wait_until(word, FERRY_INT64, FERRY_GE, least, sender, seconds, nullptr);
}

// The signal is the part's first word, and the pattern follows it.
ferry_status send_pattern(ferry_address signal, size_t bytes, uint64_t identity, ferry_signal_op op) {
  return ferry_put_signal({signal.segment, signal.rank, 8}, pattern(bytes, identity).data(), bytes, signal,
                          op == FERRY_SIGNAL_SET ? int64_t(identity) : 1, op);
}

Shape without_failover() {
  return {3, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_STAGING=1MiB"}};
}

TEST(Signals, AWriteWakesWhoeverSleepsOnItsStripe) {
  const auto gate = std::make_unique<Gate>();
  std::atomic<bool> has_woken = false;
  const std::jthread sleeper([&] {
    while (gate->stripes[0].version == 0) gate->stripes[0].sleep_while_at(0, 2 * kPatience);
    has_woken = true;
  });
  await("the sleeper's mark", [&] { return gate->stripes[0].watched != 0; });
  std::this_thread::sleep_for(20ms);
  EXPECT_TRUE(gate->try_lock(1, Holder::lane));
  gate->begin_write(1), gate->end_write(1), gate->unlock(1);
  await("the sleeper", [&] { return has_woken.load(); });
}

// Ranks 0 and 1 play ping-pong in rank 2's memory, which fails over in a pause, goes home, and fails over in a crash.
TEST(Signals, ComeAfterTheirDataThroughFailovers) {
  Job job({4, 1, {"FERRY_TIMEOUT=1min"}});
  const ferry_address ping{job.allocate(MiB), 2, 0}, pong{ping.segment, 2, MiB - 8};
  for (const int rank : {0, 1})
    job.start(rank, [=] {
      for (int64_t turn = 1; !testing::Test::HasFailure(); ++turn, ++board->rounds[rank]) {
        const size_t bytes = turn % 3 == 0 ? 600 * KiB : KiB;
        if (rank == 0) {
          EXPECT_OK(send_pattern(ping, bytes, turn, turn % 2 == 0 ? FERRY_SIGNAL_SET : FERRY_SIGNAL_ADD));
          EXPECT_OK(await_signal(pong, turn, 1));
        } else {
          EXPECT_OK(await_signal(ping, turn, 0));
          EXPECT_TRUE(holds_pattern({ping.segment, 2, 8}, bytes, turn));
          EXPECT_EQ(get(ping), uint64_t(turn));
          put(pong, board->stop ? INT64_MAX : turn);
        }
        if (get(pong) == INT64_MAX) return;
      }
    });
  job.await_rounds(20, {2, 3});
  job.pause_node(2);
  job.await_rounds(20, {2, 3});
  job.resume(2);
  job.await_rounds(200, {2, 3});
  job.crash_node(2);
  job.await_rounds(20, {2, 3});
  board->stop = true;
  job.finish(0), job.finish(1);
  job.expect_failures_reported();
}

class ADeadSender : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(AloneOrWithItsNode, ADeadSender, testing::Bool());

TEST_P(ADeadSender, EndsOnlyTheWaitsThatItHasLeftUnmet) {
  Job job({3, 2, {"FERRY_TIMEOUT=1min"}});
  const ferry_address flag{job.allocate(KiB), 0, 0};
  job.on(4, [=] {
    EXPECT_OK(send_pattern(flag, 8, 1, FERRY_SIGNAL_SET));
    flush(0);
  });
  job.start(0, [=] { EXPECT_STATUS(await_signal(flag, 2, 4), FERRY_ERR_DEAD_RANK); });
  job.start(1, [=] { EXPECT_OK(await_signal(flag, 2, 0)); });
  job.start(2, [=] { EXPECT_STATUS(await_signal(flag, 2, FERRY_ANY_RANK), FERRY_ERR_DEAD_RANK); });
  await("the wait to show", [&] { return job.status("").find("for a value") != std::string::npos; });
  GetParam() ? job.crash_node(2) : job.crash_rank(4);
  job.finish(0), job.finish(2);
  job.on(0, [=] {
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("rank 4 is dead"));
    EXPECT_TRUE(ferry_rank_dead(4) && !ferry_rank_dead(3) && !ferry_rank_failed(4));
    EXPECT_OK(await_signal(flag, 1, 4));
    put(flag, 2);
  });
  job.finish(1);
  job.expect_failures_reported();
  job.on(0, [=] {
    EXPECT_STATUS(await_signal(flag, 3, 4), FERRY_ERR_DEAD_RANK);
    EXPECT_STATUS(await_signal(flag, 3, FERRY_ANY_RANK, 0.01), FERRY_ERR_TIMEOUT);
  });
}

// The word's agent is paused, so it has yet to read the last signals when the other nodes hear of the death.
TEST_P(ADeadSender, HasNoSignalThatLandsAfterItsDeathHasEndedAWait) {
  Job job({3, 2, {"FERRY_TIMEOUT=1min", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const std::array<ferry_address, 2> flags{
      {{job.allocate(KiB), 0, 0}, {job.allocate(KiB, {.unmirrored = true}), 1, 0}}};
  const auto send = [=] {
    for (int i = 0; i < 16; ++i) EXPECT_OK(send_pattern(flags.at(i % 2), 8, 1, FERRY_SIGNAL_ADD));
  };
  job.on(4, [=] { send(), flush(0), flush(1); });
  job.pause_agent(0);
  job.on(4, send);
  for (const int rank : {0, 1, 2, 3})
    job.start(rank, [=] {
      int64_t seen = 0;
      await("the news", [] { return ferry_rank_dead(4) != 0; });
      ++board->rounds[rank];
      EXPECT_STATUS(ferry_wait_until(flags.at(rank % 2), FERRY_INT64, FERRY_LT, 0, 4, 0, &seen), FERRY_ERR_DEAD_RANK);
      return seen;
    });
  GetParam() ? job.crash_node(2) : job.crash_rank(4);
  if (GetParam()) await("the first waits", [] { return board->rounds[2] + board->rounds[3] == 2; });
  std::this_thread::sleep_for(100ms);
  job.resume(0);
  const std::array seen{job.finish(0), job.finish(1), job.finish(2), job.finish(3)};
  job.expect_failures_reported();
  for (const int rank : {0, 1, 2, 3}) EXPECT_EQ(job.on(rank, [=] { return get(flags.at(rank % 2)); }), seen.at(rank));
}

TEST(Signals, ALongWaitSeldomWakes) {
  Job job({2, 1, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address flag{job.allocate(8), 0, 0};
  job.on_all([=] {
    rusage before{}, after{};
    getrusage(RUSAGE_THREAD, &before);
    const std::clock_t began = std::clock();
    EXPECT_STATUS(await_signal(flag, 1, FERRY_ANY_RANK, 1), FERRY_ERR_TIMEOUT);
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 300);
    EXPECT_LT(std::clock() - began, CLOCKS_PER_SEC / 4);
  });
}

TEST(Signals, ToAPausedNodeAreAcceptedWithTheirDataOrNotAtAll) {
  Job job(without_failover());
  const ferry_address flag{job.allocate(9 * MiB, {.unmirrored = true}), 1, 0};
  job.pause_node(1);
  job.start(2, [=] { expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return await_signal(flag, 1, 0); }); });
  job.on(0, [=] {
    EXPECT_STATUS(send_pattern(flag, 8 * MiB, 1, FERRY_SIGNAL_ADD), FERRY_ERR_TIMEOUT);
    EXPECT_STATUS(send_pattern(flag, KiB, 2, FERRY_SIGNAL_ADD), FERRY_ERR_UNREACHABLE);
  });
  job.finish(2);
  job.resume(1);
  job.start(0, [] { flush(1); });
  job.on(2, [=] {
    EXPECT_OK(patiently([&] { return await_signal(flag, 1, 0); }));
    EXPECT_TRUE(holds_pattern({flag.segment, 1, 8}, 8 * MiB, 1));
  });
  job.finish(0);
  EXPECT_EQ(job.on(2, [=] { return get(flag); }), 1);
}

TEST(Signals, AValueThatNeverCameFailsAPool) {
  Job job({2, 1, {}});
  const ferry_address flag{job.allocate(8), 0, 0};
  job.on_all([=] {
    ferry_tasks pool;
    EXPECT_OK(ferry_tasks_begin(1, nullptr, 0, &pool));
    for (int64_t task = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) await_signal(flag, 1, 0, 0.01);
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_TASK);
  });
}

TEST(Signals, ADeadSenderHidesNoLossFromAPool) {
  Job job({3, 1, {"FERRY_TIMEOUT=1min"}});
  const ferry_segment segment = job.allocate(8, {.unmirrored = true});
  job.crash_node(2);
  job.expect_failures_reported();
  job.on_all([=] {
    ferry_tasks pool;
    EXPECT_OK(ferry_tasks_begin(1, nullptr, 0, &pool));
    const bool is_first = ferry_rank() == 0;
    EXPECT_STATUS(await_signal({segment, is_first ? 2 : 1, 0}, 1, 2), is_first ? FERRY_ERR_LOST : FERRY_ERR_DEAD_RANK);
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_LOST);
  });
}

TEST(RequestLists, TellAHealthyTargetFromAPausedAndALostOne) {
  Job job(without_failover());
  const ferry_segment segment = job.allocate(8, {.unmirrored = true});
  static std::array<ferry_request, 3> requests;
  static std::array<uint64_t, 3> words;
  job.pause_node(1);
  job.on(0, [=] {
    put({segment, 2, 0}, 7);
    for (const int i : {0, 1, 2}) EXPECT_OK(ferry_get(&words.at(i), {segment, i == 0 ? 1 : 2, 0}, 8, &requests.at(i)));
    int index = -1;
    EXPECT_OK(patiently([&] { return ferry_wait_any(requests.data(), 2, &index); }));
    EXPECT_EQ(index, 1);
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_wait_any(requests.data(), 2, &index); });
    EXPECT_EQ(index, -1);
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_wait_all(requests.data(), 3, nullptr); });
    EXPECT_NE(requests[2].id, 0U);
  });
  job.crash_node(1);
  job.on(0, [] {
    std::array<ferry_status, 3> statuses{};
    EXPECT_STATUS(patiently([&] { return ferry_wait_all(requests.data(), 3, statuses.data()); }), FERRY_ERR_LOST);
    EXPECT_EQ(statuses, (std::array{FERRY_ERR_LOST, FERRY_OK, FERRY_OK}));
    EXPECT_EQ(words, (std::array<uint64_t, 3>{0, 7, 7}));
  });
  job.expect_failures_reported();
}

TEST(TryLocks, TakeNothingFromAPausedNodeAndTakeOverFromTheDead) {
  Job job(without_failover());
  const ferry_address mutex{job.allocate(8), 1, 0};
  static int taken;
  const auto attempt = [=] { return ferry_try_lock(mutex, &taken); };
  job.pause_agent(1);
  EXPECT_EQ(job.on(0, [=] { return expect_timeout(FERRY_ERR_UNREACHABLE, attempt), taken; }), 0);
  job.resume(1);
  job.on(0, [] { flush(1); });
  EXPECT_TRUE(job.on(2, [=] { return patiently(attempt) == FERRY_OK && taken; }));
  job.crash_rank(2);
  job.expect_failures_reported();
  EXPECT_TRUE(job.on(0, [=] { return patiently(attempt) == FERRY_ERR_RANKS_FAILED && taken; }));
}

}  // namespace
}  // namespace ferry::test
