// Broadcasts, allgathers and long reductions whose ranks fail.
#include "support/vectors.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr std::array kGroup{5, 0, 2, 3, 4};
constexpr int kMembers = kGroup.size();

std::vector<int> counted_members() {
  std::vector<int> members(kGroup.begin(), kGroup.end());
  std::ranges::replace_if(members, ferry_rank_failed, -1);
  return members;
}

// Each checks its data against the ranks that are then reported as failed.
ferry_status broadcast(size_t bytes, int root) {
  auto data = block_of(ferry_rank(), bytes);
  const ferry_status status = ferry_broadcast_group(kGroup.data(), kMembers, data.data(), bytes, root);
  EXPECT_EQ(status == FERRY_ERR_LOST, ferry_rank_failed(root) != 0);
  EXPECT_TRUE(data == block_of(is_done(status) ? root : ferry_rank(), bytes));
  return status;
}

ferry_status allgather(size_t bytes, int /*root*/) {
  auto all = block_of(0, bytes / kMembers * kMembers);
  const auto mine = block_of(ferry_rank(), bytes / kMembers);
  const ferry_status status = ferry_allgather_group(kGroup.data(), kMembers, mine.data(), all.data(), mine.size());
  EXPECT_TRUE(all == blocks_of(counted_members(), mine.size()));
  return status;
}

ferry_status allreduce(size_t bytes, int /*root*/) {
  std::vector<int32_t> values(bytes / 4, 1 << ferry_rank());
  const ferry_status status =
      ferry_allreduce_group(kGroup.data(), kMembers, values.data(), values.size(), FERRY_INT32, FERRY_SUM);
  EXPECT_EQ(std::ranges::count(values, 0b111101 & ~failed_ranks()), std::ssize(values));
  return status;
}

constexpr std::array kCalls{broadcast, allgather, allreduce};

TEST(ABroadcast, WhoseRootHasFailedIsAnErrorEveryTime) {
  Job job({.nodes = 3, .ranks_per_node = 2});
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  job.dismiss(2);
  job.on_all([] {
    int word = ferry_rank();
    EXPECT_STATUS(ferry_broadcast(&word, sizeof word, 2), FERRY_ERR_LOST);
    EXPECT_NE(std::string(ferry_last_error()).find("the root, rank 2, has failed"), std::string::npos);
    EXPECT_EQ(word, ferry_rank());
    if (ferry_rank() == 1) return;
    EXPECT_STATUS(allgather(40, 0), FERRY_ERR_RANKS_FAILED);
    for (const size_t bytes : {size_t{40}, MiB}) {
      EXPECT_STATUS(broadcast(bytes, 2), FERRY_ERR_LOST);
      for (const auto call : kCalls) EXPECT_OK(call(bytes, 3));
    }
  });
}

// The call, the victim, which is also the root, and whether its whole node goes.
class ALongCollective : public testing::TestWithParam<std::tuple<int, int, bool>> {};
INSTANTIATE_TEST_SUITE_P(Of, ALongCollective,
                         testing::Combine(testing::Range(0, 3), testing::Values(0, 3), testing::Bool()));

TEST_P(ALongCollective, GivesAllSurvivorsOneWholeOutcomeWhenARankDiesInIt) {
  const auto [which, victim, is_node] = GetParam();
  Job job({.nodes = 3, .ranks_per_node = 2});
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  job.start_all([call = which, root = victim] {
    int64_t calls = 0;
    for (; ferry_rank() != 1 && ferry_rank_failed(root) == 0; ++calls) kCalls[call](3 * MiB, root);
    return calls;
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(60));
  is_node ? job.crash_node(victim / 2) : job.crash_rank(victim);
  const int64_t calls = job.finish(5);
  for (const int rank : job.survivors()) EXPECT_EQ(rank == 5 ? calls : job.finish(rank), rank == 1 ? 0 : calls);
  job.expect_failures_reported();
}

// A get that is damaged and then given up leaves anything in its buffer, and the slower way would send that to all.
// It takes more than eight nodes for a rank's own block to come by way of others.
TEST(ALongAllgather, NeverStoresIntoTheBlockThatItSends) {
  Job job({.nodes = 10, .ranks_per_node = 1, .settings = {"FERRY_LEASE=1h", "FERRY_TIMEOUT=5min"}});
  job.on_all([] {
    constexpr size_t kBytes = 64 * KiB;
    const auto expected = blocks_of({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, kBytes);
    auto* const all = static_cast<uint8_t*>(
        mmap(nullptr, expected.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    uint8_t* const mine = all + ferry_rank() * kBytes;
    std::ranges::copy(block_of(ferry_rank(), kBytes), mine);
    EXPECT_EQ(mprotect(mine, kBytes, PROT_READ), 0);
    EXPECT_OK(ferry_allgather(mine, all, kBytes));
    EXPECT_TRUE(std::equal(expected.begin(), expected.end(), all));
  });
}

// Whether ranks share the work, or the agents' tree carries all of it, shows in what its root sends.
int64_t bytes_sent_in_a_long_sum() {
  std::vector<int32_t> values(MiB, ferry_rank());
  EXPECT_OK(ferry_barrier());
  const uint64_t before = node_counters().bytes_sent;
  EXPECT_OK(ferry_allreduce(values.data(), values.size(), FERRY_INT32, FERRY_SUM));
  EXPECT_EQ(std::ranges::count(values, ferry_size() * (ferry_size() - 1) / 2), std::ssize(values));
  return static_cast<int64_t>(node_counters().bytes_sent - before);
}

TEST(ALongSum, PutsAboutTwiceItsBytesOnAnyLink) {
  Job job({.nodes = 16, .ranks_per_node = 1, .settings = {"FERRY_LEASE=1h", "FERRY_TIMEOUT=5min"}});
  job.on_all([] { EXPECT_LT(bytes_sent_in_a_long_sum(), 10 << 20); });
}

TEST(ALongSum, TakesNoRoomThatAnAllocationOrARepairNeeds) {
  Job job(
      {.nodes = 4, .ranks_per_node = 1, .settings = {"FERRY_LEASE=1h", "FERRY_TIMEOUT=5min", "FERRY_MEMORY=64MiB"}});
  for (const size_t bytes : {32 * MiB, 20 * MiB})
    job.on_all([=] {
      EXPECT_LT(bytes_sent_in_a_long_sum(), 10 << 20);
      ferry_segment most;
      EXPECT_OK(ferry_alloc(bytes, nullptr, &most));
      EXPECT_EQ(bytes_sent_in_a_long_sum() > 10 << 20, ferry_rank() == 0);
      EXPECT_OK(ferry_free(most));
    });
}

// Its gets time out, though nobody fails.
TEST(ALongSum, OutlastsAPause) {
  Job job({.nodes = 3, .ranks_per_node = 2, .settings = {"FERRY_TIMEOUT=100ms", "FERRY_EXPEL=10min"}});
  job.on_all([] { EXPECT_OK(patiently(ferry_barrier)); });
  job.start_all([] {
    for (int turn = 0; ferry_rank() != 1 && turn < 12; ++turn) EXPECT_OK(kCalls[turn % 3](3 * MiB, 3));
  });
  for (int pause = 0; pause < 3; ++pause) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    job.pause_node(1);
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
    job.resume(1);
  }
  job.finish_all();
}

}  // namespace
}  // namespace ferry::test
