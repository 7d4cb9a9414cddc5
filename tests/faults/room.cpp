// Jobs whose memory is nearly full. Every node holds its own shards and as many mirrors, and has room for no more.
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kPart = 4 * MiB;

Shape filled_to(int percent, int nodes, int ranks_per_node) {
  const size_t limit = 2 * ranks_per_node * kPart * 100 / percent;
  return {nodes,
          ranks_per_node,
          {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_MEMORY=" + std::to_string(limit / KiB) + "KiB"}};
}

nlohmann::json status_of(Job& job) {
  const pid_t launcher = job.on(job.survivors()[0], [] { return getppid(); });
  const std::string command = BINARY_DIRECTORY "/ferry status --json local-" + std::to_string(launcher);
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(command.c_str(), "r"), pclose);
  return nlohmann::json::parse(pipe.get());
}

// `ferry status` lists only the shards that are not at home with a mirror.
void await_rest(Job& job) {
  await("every shard to be at home and mirrored", [&] { return status_of(job).at("shards").empty(); });
  for (int rank : job.survivors())
    await("a fence without a warning", [&] { return job.on(rank, [] { return ferry_fence(); }) == FERRY_OK; });
}

ferry_segment allocate_and_fill(Job& job, size_t bytes = kPart) {
  const ferry_segment segment = job.allocate(bytes);
  job.on_all([=] {
    put_pattern({segment, ferry_rank(), 0}, bytes, 1);
    EXPECT_OK(patiently(ferry_barrier));
  });
  return segment;
}

void start_adding_to_all(Job& job, int rank, ferry_segment segment) {
  job.start(rank, [=] {
    for (int target = 0; target < ferry_size(); ++target) add_pattern({segment, target, 0}, kPart, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
}

void expect_everywhere(Job& job, ferry_segment segment, uint64_t identity) {
  job.on(job.survivors()[0], [=] {
    for (int rank = 0; rank < ferry_size(); ++rank) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kPart, identity));
  });
}

uint64_t bytes_sent(Job& job, std::initializer_list<int> ranks) {
  uint64_t sum = 0;
  for (int rank : ranks) sum += job.counter(rank, &ferry_counters::bytes_sent);
  return sum;
}

// For a node that has no rank left to ask.
uint64_t bytes_sent_by_node(Job& job, int node) {
  const std::string command = BINARY_DIRECTORY "/ferry metrics " + job.name() +
                              " | grep '^ferry_sent_bytes_total.*node=\"" + std::to_string(node) + "\"'";
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(command.c_str(), "r"), pclose);
  double bytes = 0;
  EXPECT_EQ(fscanf(pipe.get(), "%*[^}]} %lf", &bytes), 1);
  EXPECT_GT(bytes, 0);
  return bytes;
}

// The percentage that is full, the nodes, and the ranks on each.
using TightMemory = testing::TestWithParam<std::tuple<int, int, int>>;
INSTANTIATE_TEST_SUITE_P(Jobs, TightMemory,
                         testing::Values(std::tuple(80, 2, 1), std::tuple(80, 3, 1), std::tuple(80, 4, 1),
                                         std::tuple(80, 4, 3), std::tuple(95, 2, 2), std::tuple(95, 3, 2),
                                         std::tuple(95, 5, 2)));

TEST_P(TightMemory, EachPauseEndsWithFullProtectionAndACrashThenLosesNothing) {
  const auto [percent, nodes, ranks_per_node] = GetParam();
  Job job(filled_to(percent, nodes, ranks_per_node));
  const ferry_segment segment = allocate_and_fill(job);
  for (int node : {0, 1}) {
    const int writer = (node + 1) % nodes * ranks_per_node;
    const uint64_t failovers = job.counter(writer, &ferry_counters::failovers);
    job.pause_node(node);
    await("the others to go on without the node",
          [&] { return job.counter(writer, &ferry_counters::failovers) >= failovers + 2 * ranks_per_node; });
    start_adding_to_all(job, writer, segment);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));  // For the writes to do what harm they can.
    job.resume(node);
    const auto returned = std::chrono::steady_clock::now();
    job.finish(writer);
    await_rest(job);
    EXPECT_LT(std::chrono::steady_clock::now() - returned, std::chrono::seconds(10));
  }
  job.crash_node(0);
  expect_everywhere(job, segment, 3);
}

// The access is several pieces long, and neither begins nor ends at the edge of one.
TEST(Room, ADeathInAnAccessCostsOnlyItsBytes) {
  Job job(filled_to(90, 3, 1));
  const ferry_segment segment = allocate_and_fill(job);
  const uint64_t before = bytes_sent(job, {1, 2});
  job.start(0, [=] {
    void* memory;
    ASSERT_OK(ferry_access_begin({segment, 0, MiB + 3}, MiB + 5, FERRY_WRITE, &memory));
    std::memset(memory, 0xee, MiB + 5);
    raise(SIGSTOP);
  });
  job.await_paused(0);
  job.crash_rank(0);
  job.expect_failures_reported();
  job.on(2, [=] { EXPECT_TRUE(holds_pattern({segment, 0, 0}, 3 * MiB, 1)); });
  EXPECT_LT(bytes_sent(job, {1, 2}) - before, 2 * MiB);
  job.crash_node(1);
  expect_everywhere(job, segment, 1);
}

TEST(Room, GoingHomeAfterAPauseCopiesAShardAtMostOnce) {
  Job job({2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job);
  job.pause_node(0);
  await("node 1 to go on alone", [&] { return job.counter(1, &ferry_counters::failovers) >= 2; });
  const uint64_t before = bytes_sent(job, {1});
  job.resume(0);
  await_rest(job);
  EXPECT_LT(bytes_sent(job, {1}) - before, 2 * kPart + MiB) << "at most one copy of each of the two shards";
  EXPECT_LT(bytes_sent(job, {0}), kPart + MiB) << "only what was put before the pause";
  start_adding_to_all(job, 1, segment);
  job.finish(1);
  expect_everywhere(job, segment, 2);
}

TEST(Room, GoingHomeCopiesAShardOnce) {
  Job job({2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min"}, true});
  const ferry_segment segment = allocate_and_fill(job);
  const uint64_t before = bytes_sent(job, {1});
  const pid_t old_agent = job.agent(0);
  job.crash_node(0);
  job.await_restart(0, old_agent);
  await("a failover", [&] { return job.counter(1, &ferry_counters::failovers) > 0; });
  await_rest(job);
  EXPECT_LT(bytes_sent(job, {1}) - before, 2 * kPart + MiB) << "one copy of each of the two shards";
  EXPECT_LT(bytes_sent_by_node(job, 0), MiB) << "nothing of either shard, since its new agent began";
  expect_everywhere(job, segment, 1);
}

bool fits(Job& job, size_t bytes) {
  job.start_all([=] {
    ferry_segment segment;
    return is_done(patiently([&] { return ferry_alloc(bytes, nullptr, &segment); }));
  });
  bool everywhere = true;
  for (int rank : job.survivors()) everywhere &= job.finish(rank);
  return everywhere;
}

TEST(Room, APartIsFreedThoughItsNodeCrashesInTheFree) {
  Job job(filled_to(60, 3, 1));
  const ferry_segment segment = job.allocate(kPart);
  const auto free = [=] { EXPECT_PRED1(is_done, patiently([&] { return ferry_free(segment); })); };
  const uint64_t before = job.counter(1, &ferry_counters::failovers);
  job.start(2, free);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // Nothing shows that it has entered.
  job.pause_node(2);
  for (const int rank : {0, 1}) job.start(rank, free);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  job.crash_node(2);
  job.finish_all();
  await("a failover", [&] { return job.counter(1, &ferry_counters::failovers) > before; });
  job.on_all([] { EXPECT_PRED1(is_done, patiently(ferry_barrier)); });
  EXPECT_TRUE(fits(job, kPart * 3 / 2));
}

TEST(Room, ARefusedAllocationKeepsNoPartOfARankThatDiedInIt) {
  Job job({1, 2, {"FERRY_MEMORY=20MiB"}});
  static ferry_segment segment;
  job.start(1, [] { ferry_alloc(2 * MiB, nullptr, &segment); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));  // Nothing shows that it has entered.
  job.crash_rank(1);
  job.on(0, [] { EXPECT_STATUS(ferry_alloc(1024 * MiB, nullptr, &segment), FERRY_ERR_NO_MEMORY); });
  EXPECT_TRUE(fits(job, 19 * MiB));
}

// The others hold three copies each until the paused node has taken its two back.
TEST(Room, AnAllocationThatFitsWaitsForCopiesToGoHome) {
  Job job(filled_to(40, 3, 1));
  job.allocate(kPart);
  job.pause_node(1);
  await("a failover", [&] { return job.counter(0, &ferry_counters::failovers) > 0; });
  job.await_mirrors();
  job.resume(1);
  EXPECT_TRUE(fits(job, kPart));
  EXPECT_FALSE(fits(job, kPart));
}

TEST(Room, BarriersWarnAfterACrashUntilThereIsRoomAgain) {
  Job job(filled_to(95, 4, 1));
  const ferry_segment kept = allocate_and_fill(job, kPart / 4), freed = allocate_and_fill(job, kPart / 4 * 3);
  EXPECT_EQ(status_of(job).at("room").at("crashes"), 0);
  EXPECT_EQ(status_of(job).at("room").at("lacking_bytes"), 2 * kPart);
  job.crash_node(0);
  job.on_all([] {
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(failed_ranks(), 1u);
  });
  await("a warning", [&] { return job.on(1, [] { return ferry_fence(); }) == FERRY_ERR_UNPROTECTED; });
  job.on_all([] { EXPECT_STATUS(ferry_barrier(), FERRY_ERR_UNPROTECTED); });
  EXPECT_EQ(status_of(job).at("room").at("lacks_room_now"), true);

  job.on_all([=] { EXPECT_PRED1(is_done, patiently([&] { return ferry_free(freed); })); });
  await("new mirrors", [&] { return job.on(1, [] { return ferry_fence(); }) == FERRY_OK; });
  job.crash_node(1);
  job.on(2, [=] {
    for (int rank = 0; rank < 4; ++rank) EXPECT_TRUE(holds_pattern({kept, rank, 0}, kPart / 4, 1));
  });
}

// Four nodes that are half full have just the room to end up as two.
TEST(Room, StatusCountsTheCrashesThatThereIsRoomFor) {
  Job job(filled_to(50, 4, 2));
  const ferry_segment segment = allocate_and_fill(job);
  for (int node : {0, 1}) {
    await("the count", [&] { return status_of(job).at("room").at("crashes") == 2 - node; });
    job.crash_node(node);
    job.expect_failures_reported();
    job.await_mirrors();
    job.on_all([] { EXPECT_OK(patiently(ferry_fence)); });
  }
  job.crash_node(2);
  expect_everywhere(job, segment, 1);
}

// Rank 0 allocates alone, so no rank on the node of its mirror is asked.
TEST(Room, AnAllocationThatDoesNotFitTheMirrorFails) {
  Job job({3, 1, {"FERRY_MIRROR_WIDTH=1", "FERRY_MEMORY=8MiB"}});
  const auto allocate_alone = [](size_t bytes, bool unmirrored) {
    const int me = ferry_rank();
    const ferry_alloc_options options = {.unmirrored = unmirrored};
    ferry_segment segment;
    return ferry_alloc_group(&me, 1, bytes, &options, &segment);
  };
  for (int rank : {1, 2}) job.on(rank, [=] { EXPECT_OK(allocate_alone(7 * MiB, true)); });
  job.on(0, [=] {
    EXPECT_OK(allocate_alone(KiB, false));
    EXPECT_STATUS(allocate_alone(kPart, false), FERRY_ERR_NO_MEMORY);
    EXPECT_OK(ferry_fence());
  });
  EXPECT_EQ(status_of(job).at("failovers"), 0);
}

TEST(Room, ARepairLeavesOutPartialSumsThatWereNeverUsed) {
  Job job({3, 1, {"FERRY_MIRROR_WIDTH=1"}});
  const ferry_segment segment = allocate_and_fill(job);
  job.on_all([=] { EXPECT_OK(ferry_accumulate_begin(segment)); });
  const uint64_t before = bytes_sent(job, {1, 2});
  job.crash_node(0);
  job.expect_failures_reported();
  job.await_mirrors();
  EXPECT_LT(bytes_sent(job, {1, 2}) - before, 2 * kPart + MiB);
  job.on_all([=] { EXPECT_OK(ferry_accumulate_end(segment)); });
  expect_everywhere(job, segment, 1);
}

}  // namespace
}  // namespace ferry::test
