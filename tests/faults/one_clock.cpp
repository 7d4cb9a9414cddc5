// A call has one timeout, however many things it waits for in turn.
#include <gmock/gmock.h>

#include <thread>

#include "faults/agent_memory.h"
#include "faults/job.h"
#include "faults/steps.h"
#include "lib/api/for_bindings.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

void expect_end_within(std::chrono::milliseconds most, auto call) {
  const auto start = std::chrono::steady_clock::now();
  EXPECT_THAT(call(), testing::AnyOf(FERRY_ERR_TIMEOUT, FERRY_ERR_UNREACHABLE));
  EXPECT_LT((std::chrono::steady_clock::now() - start) / 1ms, most.count());
}

TEST(OneClock, ForAThreadThatWaitsBehindAnother) {
  Job job({2, 1, {"FERRY_TIMEOUT=3s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address memory = {job.allocate(16 * MiB, {.unmirrored = true}), 1, 0};
  job.pause_node(1);
  job.on(0, [=] {
    EXPECT_STATUS(ferry_put(memory, pattern(16 * MiB, 1).data(), 16 * MiB, nullptr), FERRY_ERR_TIMEOUT);
    const auto get_word = [=] {
      uint64_t word;
      expect_end_within(4800ms, [&] { return ferry_get(&word, memory, sizeof word, nullptr); });
    };
    const std::jthread first(get_word);
    std::this_thread::sleep_for(200ms);
    get_word();
  });
  job.resume(1);
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, 16 * MiB, 1)); });
}

TEST(OneClock, ForAnAtomicBehindAWriteThatAFailoverCompletes) {
  Job job({3, 1, {"FERRY_TIMEOUT=5s", "FERRY_LEASE=4s", "FERRY_EXPEL=1h"}});
  const ferry_address mirrored = {job.allocate(8), 1, 0}, unmirrored = {job.allocate(8, {.unmirrored = true}), 1, 0};
  job.on(0, [=] { put(mirrored, 1), flush(1); });
  job.pause_node(1);
  job.on(0, [=] {
    put(mirrored, 2);
    expect_end_within(7500ms, [=] { return ferry_fetch_add(unmirrored, FERRY_INT64, 1, nullptr, nullptr); });
  });
  job.resume(1);
}

// Rank 0's get is the oldest request, and is answered when the mirror has taken over. The others are younger, and wait
// for the paused node all the same: a flush, a fence, an atomic, and a get that follows its own rank's put.
TEST(OneClock, ForHeldWritesBehindAGetThatAFailoverCompletes) {
  Job job({2, 4, {"FERRY_TIMEOUT=7s", "FERRY_LEASE=5s", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(16), 4, 0}, beside = {word.segment, 4, 8};
  job.pause_node(1);
  job.start(0, [=] {
    uint64_t value;
    EXPECT_OK(patiently([&] { return ferry_get(&value, beside, sizeof value, nullptr); }));
  });
  std::this_thread::sleep_for(200ms);
  job.start(1, [=] {
    put(word, 1);
    const std::jthread other([] { expect_end_within(10500ms, ferry_fence); });
    expect_end_within(10500ms, [] { return ferry_flush(4); });
  });
  job.start(2, [=] {
    int64_t old;
    expect_end_within(10500ms, [&] { return ferry_fetch_add(word, FERRY_INT64, 1, &old, nullptr); });
  });
  job.start(3, [=] {
    uint64_t value;
    put(word, 1);
    expect_end_within(10500ms, [&] { return ferry_get(&value, word, sizeof value, nullptr); });
  });
  for (const int rank : {1, 2, 3}) job.finish(rank);
  job.resume(1);
  job.finish(0);
}

// A signal is deferred behind its data, which goes to the paused node's unmirrored memory. Its own shard has moved,
// and answers a neighbour all the while.
TEST(OneClock, ForAThreadBehindAWriteThatWaitsForAnotherShard) {
  Job job({3, 2, {"FERRY_TIMEOUT=4s", "FERRY_LEASE=500ms", "FERRY_EXPEL=1h"}});
  const ferry_address sum = {job.allocate(8), 2, 0}, word = {job.allocate(8), 2, 0};
  const ferry_address unmirrored = {job.allocate(8, {.unmirrored = true}), 2, 0};
  static constexpr int64_t kOne = 1;
  job.pause_node(1);
  job.on(0, [=] {
    EXPECT_STATUS(ferry_put_signal(unmirrored, &kOne, sizeof kOne, sum, 1, FERRY_SIGNAL_ADD), FERRY_ERR_TIMEOUT);
  });
  job.start(0, [=] {
    const auto put_word = [=] { expect_end_within(6500ms, [=] { return ferry_put(word, &kOne, 8, nullptr); }); };
    const std::jthread first(put_word);
    std::this_thread::sleep_for(200ms);
    const std::jthread second(put_word);
  });
  while (!job.has_finished(0)) job.on(1, [=] { put(word, 1), flush(2), std::this_thread::sleep_for(20ms); });
  job.finish(0);
  job.resume(1);
  job.on_all([=] {
    EXPECT_OK(patiently(ferry_barrier));
    EXPECT_EQ(get(sum), 1u);
    EXPECT_EQ(get(unmirrored), 1u);
  });
}

void change_entry(pid_t agent, Rank owner, void (*change)(ShardEntry&)) {
  with_memory_of(agent, [&](const NodeMemory& memory) { change(memory.entry(shard_of(owner))); });
}

// Tells the ranks of that agent what it would if a repair had advanced. No real fault ends a repair at a set time.
void report_repair_step(pid_t agent, Rank owner) {
  change_entry(agent, owner, [](ShardEntry& entry) { ++entry.repair_news; });
}

TEST(OneClock, RunsThroughARepairForAFenceButNotForABarrier) {
  Job job({3, 1, {"FERRY_TIMEOUT=3s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(8), 1, 0};
  const pid_t agent = job.agent(0);
  job.pause_node(1);
  job.on(0, [=] { put(word, 1); });
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_holder = true; });
  job.start(0, [] { expect_end_within(30s, ferry_fence); });
  for (int step = 0; step < 400 && !job.has_finished(0); ++step)
    report_repair_step(agent, Rank{1}), std::this_thread::sleep_for(100ms);
  job.finish(0);
  job.start(0, [] {
    const auto start = std::chrono::steady_clock::now();
    if (ferry_barrier() == FERRY_OK) return;
    EXPECT_GT(std::chrono::steady_clock::now() - start, 3500ms);  // Only once the repair is over.
    EXPECT_OK(patiently(ferry_barrier));
  });
  for (int step = 0; step < 40; ++step) report_repair_step(agent, Rank{1}), std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(job.has_finished(0));
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_holder = false; });
  job.resume(1);
  for (const int rank : {1, 2}) job.start(rank, [] { EXPECT_OK(ferry_barrier()); });
  for (const int rank : {0, 1, 2}) job.finish(rank);
}

TEST(OneClock, ForAGetBehindAnswersWhileAHolderIsAwaited) {
  Job job({3, 1, {"FERRY_TIMEOUT=3s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(8), 1, 0};
  const pid_t agent = job.agent(0);
  job.pause_node(1);
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_holder = true; });
  job.start(0, [=] {
    uint64_t value = 0;
    expect_end_within(30s, [&] { return ferry_get(&value, word, sizeof value, nullptr); });
  });
  for (int step = 0; step < 400 && !job.has_finished(0); ++step, std::this_thread::sleep_for(100ms))
    change_entry(agent, Rank{1}, [](ShardEntry& entry) { ++entry.queue_news; });
  job.finish(0);
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_holder = false; });
  job.resume(1);
}

// A second timeout would end after 21 s.
TEST(OneClock, IsNotRestartedByARepairThatSticksNorByAnAnswer) {
  Job job({3, 2, {"FERRY_TIMEOUT=12s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(8), 2, 0};
  const pid_t agent = job.agent(0);
  job.pause_node(1);
  job.on(0, [=] { put(word, 1); });
  change_entry(agent, Rank{2}, [](ShardEntry& entry) { entry.awaits_holder = true; });
  job.start(0, [] { expect_end_within(16s, ferry_fence); });
  job.start(1, [=] {
    uint64_t value = 0;
    expect_end_within(16s, [&] { return ferry_get(&value, word, sizeof value, nullptr); });
  });
  std::this_thread::sleep_for(9s);
  change_entry(agent, Rank{2}, [](ShardEntry& entry) { ++entry.repair_news, ++entry.queue_news; });
  for (const int rank : {0, 1}) job.finish(rank);
  change_entry(agent, Rank{2}, [](ShardEntry& entry) { entry.awaits_holder = false; });
  job.resume(1);
}

// Fortran and watched tasks repeat the fence only for that reason.
TEST(OneClock, BlamesTheRepairThatLeftTheNextTooLittleTime) {
  Job job({3, 1, {"FERRY_TIMEOUT=10s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address first = {job.allocate(8), 2, 0}, second = {first.segment, 1, 0};
  const pid_t agent = job.agent(0);
  job.on(0, [=] { put(second, 1), flush(1); });
  job.pause_node(1), job.pause_node(2);
  job.on(0, [=] { put(first, 1); });
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_second_copy = true; });
  with_memory_of(agent, [](const NodeMemory& memory) { memory.header().shards_at_risk.set(2); });
  job.start(0, [] {
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_TIMEOUT);
    EXPECT_NE(ferry_was_only_queued(), 0);
  });
  for (int step = 0; step < 60; ++step) report_repair_step(agent, Rank{2}), std::this_thread::sleep_for(100ms);
  job.resume(2);
  job.finish(0);
  change_entry(agent, Rank{1}, [](ShardEntry& entry) { entry.awaits_second_copy = false; });
  job.resume(1);
}

TEST(OneClock, ForTheSilenceBeforeARepairAndAfterIt) {
  Job job({3, 1, {"FERRY_TIMEOUT=5s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address word = {job.allocate(8), 1, 0};
  job.pause_node(1);
  job.on(0, [=] { put(word, 1); });
  job.start(0, [] { expect_end_within(7500ms, ferry_fence); });
  std::this_thread::sleep_for(4s);
  report_repair_step(job.agent(0), Rank{1});
  job.finish(0);
  job.resume(1);
}

}  // namespace
}  // namespace ferry::test
