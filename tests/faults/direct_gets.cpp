// Gets that a rank sends on a connection of its own, and what becomes of them when that goes wrong.
#include <algorithm>
#include <thread>

#include "faults/agent_memory.h"
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

Shape with_direct_gets(int nodes, int ranks_per_node, const std::string& lease = "10min") {
  return {nodes,
          ranks_per_node,
          {"FERRY_DIRECT_GETS=64", "FERRY_TIMEOUT=1s", "FERRY_LEASE=" + lease, "FERRY_EXPEL=1h", "FERRY_LANES=1",
           "FERRY_MIRROR_WIDTH=1"}};
}

// Whether this rank's agent sent nothing during a get. The job must be quiet.
bool goes_direct(ferry_address from) {
  const uint64_t before = node_counters().bytes_sent;
  get(from);
  return node_counters().bytes_sent == before;
}

void await_connection(Job& job, int rank, ferry_address from) {
  await("a direct get", [&] { return job.on(rank, [=] { return goes_direct(from); }) != 0; });
}

ferry_address filled(Job& job, int rank, size_t bytes, ferry_alloc_options options = {}) {
  const ferry_address memory = {job.allocate(bytes, options), rank, 0};
  job.on(rank, [=] { put_pattern(memory, bytes, 7), flush(rank); });
  return memory;
}

TEST(DirectGets, AJobBeyondTheBudgetRelays) {
  Job job({2, 2, {"FERRY_DIRECT_GETS=1", "FERRY_LANES=1"}});
  const ferry_address memory = filled(job, 2, 8);
  job.on(0, [=] {
    for (int i = 0; i < 100; ++i) {
      EXPECT_FALSE(goes_direct(memory));
      std::this_thread::sleep_for(1ms);
    }
  });
}

// Or a node whose ranks fill its link would take that link for a slow one.
TEST(DirectGets, CountAsTrafficOfTheNodesLink) {
  Job job(with_direct_gets(2, 1));
  await_connection(job, 0, filled(job, 1, 8));
  with_memory_of(job.agent(0), [](const NodeMemory& memory) { EXPECT_GE(memory.header().ranks_received, 8u); });
}

TEST(DirectGets, WindowsOfSmallGetsAreLeftToTheAgent) {
  Job job(with_direct_gets(2, 1));
  const ferry_address memory = filled(job, 1, 8);
  await_connection(job, 0, memory);
  job.on(0, [=] {
    uint64_t words[32];
    ferry_request requests[32];
    for (int i = 0; i < 32; ++i) EXPECT_OK(ferry_get(&words[i], memory, 8, &requests[i]));
    for (ferry_request& request : requests) EXPECT_OK(patiently([&] { return ferry_wait(&request); }));
    EXPECT_FALSE(goes_direct(memory));
  });
  await_connection(job, 0, memory);
}

TEST(DirectGets, AGetNeverOvertakesItsRanksWrite) {
  Job job(with_direct_gets(2, 1));
  const ferry_address memory = filled(job, 1, 8);
  await_connection(job, 0, memory);
  job.pause_agent(0);
  job.start(0, [=] {
    put(memory, 42);
    EXPECT_EQ(get(memory), 42u);
  });
  std::this_thread::sleep_for(200ms);
  EXPECT_FALSE(job.has_finished(0));
  job.resume(0);
  job.finish(0);
}

TEST(DirectGets, AGetShowsNoWriteThatIsNotMirrored) {
  Job job(with_direct_gets(3, 1));
  const ferry_address memory = filled(job, 1, 8);
  await_connection(job, 0, memory);
  job.pause_agent(2);
  job.on(1, [=] { put(memory, 42); });
  job.on(0, [=] {
    uint64_t word;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&word, memory, 8, nullptr); });
  });
  job.resume(2);
  job.on(0, [=] { EXPECT_EQ(get(memory), 42u); });
}

// Between machines, only a trusted clock lets gets of mirrored memory that is not sealed take the rank's socket.
TEST(DirectGets, BetweenTrustedMachinesShowOnlyWhatOutlastsThePrimary) {
  Shape shape = with_direct_gets(3, 1, "2s");
  shape.settings.emplace_back("FERRY_TRUST_CLOCK=on");
  shape.apart = true;
  Job job(shape);
  const ferry_address memory = filled(job, 1, 8);
  await_connection(job, 0, memory);
  job.on(1, [=] { put(memory, 42), flush(1); });
  job.pause_agent(2);
  job.on(1, [=] { put(memory, 43); });
  job.start(0, [=] { return int64_t(get(memory)); });
  job.crash_node(1);
  job.resume(2);
  const int64_t seen = job.finish(0);
  EXPECT_TRUE(seen == 42 || seen == 43) << seen;
  job.expect_failures_reported();
  job.on(0, [=] { EXPECT_GE(int64_t(get(memory)), seen); });
  job.await_mirrors();
  job.on(2, [=] { put(memory, 44), flush(1); });
  job.on(0, [=] { EXPECT_EQ(get(memory), 44U); });
}

// Rank 0 asks lane 0 of each node, and the shards of odd ranks belong to lane 1.
class GetsFromAnotherLane : public testing::Test {
 protected:
  static Shape two_lanes(int nodes, const std::string& lease = "10min") {
    Shape shape = with_direct_gets(nodes, 2, lease);
    std::ranges::replace(shape.settings, std::string("FERRY_LANES=1"), std::string("FERRY_LANES=2"));
    return shape;
  }
};

TEST_F(GetsFromAnotherLane, ShowNoWriteThatIsNotMirrored) {
  Job job(two_lanes(3));
  const ferry_address memory = filled(job, 3, 8);
  await_connection(job, 0, memory);
  job.pause_agent(2);
  job.on(3, [=] { put(memory, 42); });
  job.on(0, [=] {
    uint64_t word;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&word, memory, 8, nullptr); });
  });
  job.resume(2);
  job.on(0, [=] { EXPECT_EQ(get(memory), 42u); });
}

TEST_F(GetsFromAnotherLane, ShowAllOfAPutWhoseRankHasStoppedHalfway) {
  Job job(two_lanes(3));
  const ferry_address memory = filled(job, 3, 64 * KiB);
  await_connection(job, 0, memory);
  job.on(3, [=] { await_in_place(memory), stop_at_first_store({memory.segment, 3, 32 * KiB}); });
  job.start(3, [=] { put_pattern(memory, 64 * KiB, 8); });
  job.await_paused(3);
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, 64 * KiB, 8)); });
  job.resume(1);
  job.finish(3);
}

TEST_F(GetsFromAnotherLane, AreNotAnsweredWithoutALease) {
  Job job(two_lanes(3, "500ms"));
  const ferry_address memory = filled(job, 3, 8);
  await_connection(job, 0, memory);
  job.pause_store();
  job.pause_agent(2);
  std::this_thread::sleep_for(600ms);
  job.on(0, [=] {
    uint64_t word;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&word, memory, 8, nullptr); });
  });
  job.resume(2);
  job.resume_store();
}

TEST_F(GetsFromAnotherLane, ShowEachChangeOfAHotBlock) {
  Job job(two_lanes(2));
  const ferry_address memory = filled(job, 3, 64 * KiB);
  await_connection(job, 0, memory);
  for (uint64_t identity = 8; identity < 12; ++identity) {
    job.on(1 + identity % 2, [=] { put_pattern(memory, 64 * KiB, identity), flush(3); });
    job.on(0, [=] {
      for (int i = 0; i < 20; ++i) EXPECT_TRUE(holds_pattern(memory, 64 * KiB, identity));
    });
  }
}

TEST_F(GetsFromAnotherLane, FollowAShardThatMovesAwayAndBack) {
  Job job(two_lanes(4, "500ms"));
  const ferry_address memory = filled(job, 3, 8);
  await_connection(job, 0, memory);
  job.pause_node(1);
  job.on(6, [=] { get(memory), put(memory, 42), flush(3); });
  job.resume(1);
  job.on(0, [=] { EXPECT_EQ(get(memory), 42u); });
  job.await_home(memory, 0);
  await_connection(job, 0, memory);
}

// The first get for a lane that has not been dialled would go through the agent.
TEST_F(GetsFromAnotherLane, NeedNoConnectionToTheLaneOfTheirShard) {
  Job job(two_lanes(2));
  const ferry_address memory = filled(job, 3, 8, {.unmirrored = true});
  await_connection(job, 0, {memory.segment, 2, 0});
  job.on(0, [=] {
    EXPECT_TRUE(goes_direct(memory));
    EXPECT_TRUE(holds_pattern(memory, 8, 7));
  });
}

TEST(DirectGets, Trap8ALateReplyLandsNowhere) {
  static std::vector<uint64_t> buffer;
  for (bool abandon : {false, true}) {
    Job job(with_direct_gets(2, 1));
    const ferry_address memory = filled(job, 1, MiB);
    await_connection(job, 0, memory);
    job.pause_agent(1);
    job.on(0, [=] {
      buffer.resize(MiB / 8);
      if (ferry_request request; abandon) {
        EXPECT_OK(ferry_get(buffer.data(), memory, MiB, &request));
        EXPECT_OK(ferry_abandon(&request));
      } else {
        expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(buffer.data(), memory, MiB, nullptr); });
      }
      std::ranges::fill(buffer, 1);
    });
    job.resume(1);
    await_connection(job, 0, memory);
    job.on(0, [=] {
      EXPECT_TRUE(holds_pattern(memory, MiB, 7));
      EXPECT_EQ(size_t(std::ranges::count(buffer, 1)), buffer.size());
    });
  }
}

TEST(DirectGets, ARankThatStopsReadingHoldsUpNobody) {
  constexpr size_t kBytes = 32 * MiB;
  static std::vector<uint64_t> buffer;
  static ferry_request request;
  Job job(with_direct_gets(2, 2));
  const ferry_address memory = filled(job, 2, kBytes);
  for (int rank : {0, 1}) await_connection(job, rank, memory);
  job.on(0, [=] {
    buffer.resize(kBytes / 8);
    EXPECT_OK(patiently([&] { return ferry_get(buffer.data(), memory, kBytes, &request); }));
  });
  job.pause_rank(0);
  job.on(1, [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 7)); });
  job.resume(0);
  job.on_all([] { EXPECT_OK(patiently(ferry_barrier)); });
  job.on(0, [=] {
    EXPECT_OK(patiently([] { return ferry_wait(&request); }));
    EXPECT_TRUE(buffer == pattern(kBytes, 7));
  });
}

// The connection to the deposed primary stays open, and its copy is stale.
TEST(DirectGets, TheyFollowAShardThatMovesAwayAndBack) {
  Job job(with_direct_gets(4, 1, "500ms"));
  const ferry_address memory = filled(job, 1, 8);
  for (int rank : {0, 3}) await_connection(job, rank, memory);
  job.pause_node(1);
  job.on(3, [=] { get(memory), put(memory, 42), flush(1); });
  job.resume(1);
  job.on(0, [=] { EXPECT_EQ(get(memory), 42u); });
  job.await_home(memory, 0);
  for (int rank : {0, 3}) await_connection(job, rank, memory);
}

TEST(DirectGets, TheyGoOnAfterTheirTargetCrashes) {
  Job job(with_direct_gets(4, 1, "500ms"));
  const ferry_address memory = filled(job, 1, MiB), unmirrored = filled(job, 1, 8, {.unmirrored = true});
  await_connection(job, 0, unmirrored);
  job.crash_node(1);
  job.on(0, [=] {
    uint64_t word;
    EXPECT_TRUE(holds_pattern(memory, MiB, 7));
    EXPECT_STATUS(patiently([&] { return ferry_get(&word, unmirrored, 8, nullptr); }), FERRY_ERR_LOST);
  });
  job.expect_failures_reported();
  await_connection(job, 0, memory);
}

// The reply waits in the rank's socket, and borrows pages that the others write to once they have gone on without it.
TEST(DirectGets, AnExpelledRankTakesNoLentReply) {
  static std::vector<uint64_t> buffer;
  static ferry_request request;
  Job job({3, 1, {"FERRY_DIRECT_GETS=64", "FERRY_LEASE=500ms", "FERRY_EXPEL=3s", "FERRY_LANES=1"}});
  const ferry_address memory = filled(job, 1, 4 * MiB);
  await_connection(job, 0, memory);
  job.on_all([=] { EXPECT_OK(ferry_seal(memory.segment)); });
  job.on(0, [=] {
    buffer.resize(64 * KiB / 8);
    EXPECT_OK(ferry_get(buffer.data(), memory, 64 * KiB, &request));
  });
  job.pause_agent(0);
  job.note_crash(0);
  job.on_all([=] { EXPECT_STATUS(patiently([&] { return ferry_unseal(memory.segment); }), FERRY_ERR_RANKS_FAILED); });
  job.on(2, [=] { put_pattern(memory, 64 * KiB, 8), flush(1); });
  job.on(0, [] {
    int done = 0;
    if (ferry_test(&request, &done) == FERRY_OK && done) {
      EXPECT_TRUE(buffer == pattern(64 * KiB, 7));
    }
  });
  job.crash_node(0);
}

// Without the store no node knows that it is a member, which must not matter to a reply.
TEST(DirectGets, SealedOnesAreNotFetchedTwiceWhileTheStoreIsDown) {
  Job job(with_direct_gets(2, 1, "2s"));
  const ferry_address memory = filled(job, 1, 4 * MiB);
  await_connection(job, 0, memory);
  job.on_all([=] { EXPECT_OK(patiently([&] { return ferry_seal(memory.segment); })); });
  job.pause_store();
  std::this_thread::sleep_for(2s);
  await("a sealed get that is served once", [&] {
    const uint64_t before = job.counter(1, &ferry_counters::requests_served);
    job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, 64 * KiB, 7)); });
    return job.counter(1, &ferry_counters::requests_served) == before + 1;
  });
  job.resume_store();
}

}  // namespace
}  // namespace ferry::test
