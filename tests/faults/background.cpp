// Repairs and moves that go on while the job runs. The simulator has the cases that need a fault at an exact step.
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kPart = 16 * MiB;

std::pair<int, std::string> run_ferry(Job& job, const std::string& command, const std::string& arguments) {
  const std::string line = BINARY_DIRECTORY "/ferry " + command + " " + job.name() + " " + arguments + " 2>&1";
  FILE* pipe = popen(line.c_str(), "r");
  std::string output;
  for (int letter; (letter = fgetc(pipe)) != EOF;) output += letter;
  return {WEXITSTATUS(pclose(pipe)), output};
}

nlohmann::json shards_of(Job& job) {
  return nlohmann::json::parse(run_ferry(job, "status", "--json").second).at("shards");
}

ferry_segment allocate_and_fill(Job& job) {
  const ferry_segment segment = job.allocate(kPart);
  job.on_all([=] {
    put_pattern({segment, ferry_rank(), 0}, kPart, 1);
    EXPECT_OK(patiently(ferry_barrier));
  });
  return segment;
}

TEST(Return, FetchesOnlyWhatChanged) {
  Job job({3, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job);
  job.pause_node(0);
  job.on(1, [=] {
    for (int target : {0, 2}) add_pattern({segment, target, 0}, MiB, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
  await("new mirrors", [&] { return job.counter(1, &ferry_counters::shards_at_risk) == 0; });
  const auto sent = [&] {
    return job.counter(1, &ferry_counters::bytes_sent) + job.counter(2, &ferry_counters::bytes_sent);
  };
  const uint64_t before = sent();
  job.resume(0);
  await("the way home", [&] { return shards_of(job).empty(); });
  EXPECT_LT(sent() - before, kPart / 2);
  job.crash_node(1);
  job.on(2, [=] { EXPECT_TRUE(holds_pattern({segment, 0, 0}, MiB, 2)); });
}

// The read access is never ended, and keeps its pages in the node's old copy.
void open_in_place_and_for_writing(ferry_address word, void** stores) {
  void* in_place;
  await_in_place(word);
  ASSERT_OK(ferry_access_begin(word, 8, FERRY_READ, &in_place));
  ASSERT_OK(ferry_access_begin(word, 8, FERRY_WRITE, stores));
}

TEST(Return, AnOpenAccessCostsOnlyItsOwnSegment) {
  Job job({3, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job), accessed = job.allocate(8);
  static void* word;
  job.on(0, [=] { open_in_place_and_for_writing({accessed, 0, 0}, &word); });
  job.pause_node(0);
  job.on(1, [=] {
    for (int target : {0, 2}) add_pattern({segment, target, 0}, MiB, 1);
    EXPECT_OK(patiently(ferry_fence));
  });
  await("new mirrors", [&] { return job.counter(1, &ferry_counters::shards_at_risk) == 0; });
  const auto sent = [&] {
    return job.counter(1, &ferry_counters::bytes_sent) + job.counter(2, &ferry_counters::bytes_sent);
  };
  const uint64_t before = sent();
  job.resume(0);
  await("the way home", [&] { return shards_of(job).empty(); });
  EXPECT_LT(sent() - before, kPart / 2);
  job.on(0, [=] {
    *static_cast<int64_t*>(word) = 7;
    EXPECT_OK(ferry_access_end(word));
    EXPECT_OK(patiently(ferry_fence));
  });
  job.crash_node(1);
  job.on(2, [=] {
    EXPECT_TRUE(holds_pattern({segment, 0, 0}, MiB, 2));
    int64_t stored = 0;
    EXPECT_OK(patiently([&] { return ferry_get(&stored, {accessed, 0, 0}, 8, nullptr); }));
    EXPECT_EQ(stored, 7);
  });
}

TEST(Return, AnOpenAccessCostsOnlyItsOwnPages) {
  Job job({3, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job);
  const ferry_address middle = {segment, 0, kPart / 2}, last = {segment, 0, kPart - MiB};
  static void* word;
  job.on(0, [=] { open_in_place_and_for_writing(middle, &word); });
  job.pause_node(0);
  job.on(1, [=] {
    for (int target : {0, 2}) add_pattern({segment, target, 0}, MiB, 1);
    put_pattern(last, MiB, 5);
    EXPECT_OK(patiently(ferry_fence));
  });
  await("new mirrors", [&] { return job.counter(1, &ferry_counters::shards_at_risk) == 0; });
  const auto digest_of_part = [=] {
    std::string bytes(kPart, 0);
    EXPECT_OK(patiently([&] { return ferry_get(bytes.data(), {segment, 0, 0}, kPart, nullptr); }));
    return std::hash<std::string>()(bytes.replace(middle.offset, 8, 8, 0));
  };
  static size_t digest;
  job.on(2, [=] { digest = digest_of_part(); });
  const auto sent = [&] {
    return job.counter(1, &ferry_counters::bytes_sent) + job.counter(2, &ferry_counters::bytes_sent);
  };
  const uint64_t before = sent();
  job.resume(0);
  await("the way home", [&] { return shards_of(job).empty(); });
  EXPECT_LT(sent() - before, kPart);
  job.on(0, [=] {
    *static_cast<int64_t*>(word) = 7;
    EXPECT_OK(ferry_access_end(word));
    EXPECT_OK(patiently(ferry_fence));
  });
  job.crash_node(1);
  job.on(2, [=] {
    EXPECT_EQ(digest_of_part(), digest);
    EXPECT_EQ(get(middle), 7u);
  });
}

TEST(Drain, EmptiesANodeUnderLoadSoThatItAndAnotherMayCrash) {
  Job job({4, 1, {"FERRY_LEASE=10s", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job);
  job.start(3, [=] {
    for (int round = 0; round < 8; ++round) {
      for (int target = 0; target < ferry_size(); ++target) add_pattern({segment, target, 0}, kPart, 1);
      EXPECT_OK(patiently(ferry_fence));
    }
  });
  const auto [status, output] = run_ferry(job, "drain", "1");
  EXPECT_EQ(status, 0) << output;
  job.finish(3);
  EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 0u);
  job.crash_node(1);
  job.crash_node(2);
  job.on(0, [=] {
    for (int rank = 0; rank < ferry_size(); ++rank) EXPECT_TRUE(holds_pattern({segment, rank, 0}, kPart, 9));
  });
}

// It neither serves nor mirrors the shard of rank 2 while it is paused. But whoever switched it off would lose that.
TEST(Drain, IsNotOverWhileTheNodeHasACopyThatIsStillNeeded) {
  Job job({5, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1"}});
  const ferry_segment segment = allocate_and_fill(job);
  job.pause_node(3);
  job.crash_node(2);
  EXPECT_EQ(run_ferry(job, "drain", "3 --force --no-wait").first, 0);
  job.on(0, [=] {
    put({segment, 3, 0}, 7);
    flush(3);
  });
  await("the other repairs", [&] { return job.counter(0, &ferry_counters::shards_at_risk) == 1; });
  EXPECT_THAT(run_ferry(job, "status", "").second, testing::HasSubstr("has yet to give up"));

  job.resume(3);
  EXPECT_EQ(run_ferry(job, "drain", "3 --force").first, 0);
  job.crash_node(3);
  job.on(0, [=] { EXPECT_TRUE(holds_pattern({segment, 2, 0}, kPart, 1)); });
}

// A node reaches the store through its launcher. Node 1 is the mirror of rank 0, and hears of the swap only from
// agents.
TEST(Drain, SwapsWithAMirrorThatHasLostTheStore) {
  Job job({.nodes = 3,
           .ranks_per_node = 1,
           .settings = {"FERRY_EXPEL=10min", "LD_PRELOAD=" RESETS_LIBRARY, "ASAN_OPTIONS=verify_asan_link_order=0"},
           .apart = true});
  const ferry_segment segment = job.allocate(64 * KiB);
  // A put that cannot reach the mirror holds the swap up until the store is lost.
  board->damage_from_bytes = 32 * KiB;
  board->damage_one_send_in = 1;
  job.on(0, [=] { put_pattern({segment, 0, 0}, 64 * KiB, 1); });
  await("damage", [] { return board->damaged > 0; });
  const auto [status, output] = run_ferry(job, "drain", "0 --force --no-wait");
  ASSERT_EQ(status, 0) << output;
  job.on(1, [] { kill(getppid(), SIGSTOP); });
  board->damage_one_send_in = 0;
  await("node 1 to serve rank 0", [&] {
    const uint64_t served = job.counter(1, &ferry_counters::requests_served);
    job.on(2, [=] { put({segment, 0, 0}, 7), flush(0); });
    return job.counter(1, &ferry_counters::requests_served) > served;
  });
  job.on_all([=] { EXPECT_EQ(get({segment, 0, 0}), 7); });
  job.on(1, [] { kill(getppid(), SIGCONT); });
}

TEST(Drain, CanBeUndone) {
  Job job({3, 2, {"FERRY_LEASE=1s", "FERRY_EXPEL=10min"}});
  const ferry_segment segment = allocate_and_fill(job);
  EXPECT_EQ(run_ferry(job, "drain", "0").first, 0);
  EXPECT_THAT(run_ferry(job, "status", "").second, testing::HasSubstr("node 0 is drained, and holds no shard"));
  EXPECT_THAT(run_ferry(job, "drain", "1").second, testing::HasSubstr("two other nodes are needed"));
  job.on(0, [=] { add_pattern({segment, 0, 0}, kPart, 1); });
  EXPECT_EQ(run_ferry(job, "drain", "0 --undo").first, 0);
  await("the way home", [&] { return shards_of(job).empty(); });
  job.on(0, [=] { EXPECT_TRUE(holds_pattern({segment, 0, 0}, kPart, 2)); });
}

TEST(Drain, IsRefusedIfTheOthersLackTheRoom) {
  Job job({3, 1, {"FERRY_MEMORY=40MiB"}});
  allocate_and_fill(job);
  const auto [status, output] = run_ferry(job, "drain", "2");
  EXPECT_EQ(status, 1);
  EXPECT_THAT(output, testing::HasSubstr("node 2 cannot be drained: the other nodes have no room for 32"));
  EXPECT_TRUE(shards_of(job).empty());
}

}  // namespace
}  // namespace ferry::test
