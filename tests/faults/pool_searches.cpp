// A task's sum does not wait while its block gets a slot for partial sums. Later sums go on with the search.
// Node n is mirrored on node n + 1. Rank 3 runs the only task, which adds to rank 4.
#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr size_t kBlock = 64 * KiB;
constexpr int kEarlySums = 16, kSumsUntilHot = 3, kSteps = 4;

class ALeftSearch : public testing::Test {
 protected:
  ALeftSearch() {
    begin_unwatched(job, hot.segment);
    job.on(3, [] { EXPECT_TRUE(next()); });
    add_to_cold_blocks(kEarlySums);
  }

  // Each is followed by a round trip to every holder of the search, which so can take a step at the next.
  void add_to_cold_blocks(int sums) {
    for (int sum = 0; sum < sums; ++sum)
      job.on(3, [to = ferry_address{hot.segment, 4, ++cold_blocks * kBlock}, probes = probes] {
        EXPECT_OK(add(to, 1));
        for (const int rank : {3, 4}) put({probes, rank, 0}, 1), flush(rank);
      });
  }
  void add_to_hot_block(int sums) {
    job.on(3, [sums, hot = hot] {
      for (int sum = 0; sum < sums; ++sum) EXPECT_OK(add(hot, 1));
      EXPECT_OK(patiently(ferry_fence));
    });
  }

  Job job{{6, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_MIRROR_WIDTH=1", "FERRY_PHASE_NODES=2"}}};
  const ferry_address hot = {job.allocate(64 * kBlock), 4, 0};
  const ferry_segment probes = job.allocate(8);
  size_t cold_blocks = 0;
};

// The slot is in rank 3's part, and its mirror is on node 4. So a sum that collects there is no request to that node.
TEST_F(ALeftSearch, IsFinishedBySumsToOtherBlocks) {
  add_to_hot_block(kSumsUntilHot);
  add_to_cold_blocks(8 * kSteps);
  const uint64_t before = job.counter(4, &ferry_counters::requests_served);
  add_to_hot_block(1);
  EXPECT_EQ(job.counter(4, &ferry_counters::requests_served), before);
  expect_end(job, hot, kSumsUntilHot + 1);
}

class ASearchThatIsLeftForGood : public ALeftSearch, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, ASearchThatIsLeftForGood, testing::Range(0, kSteps + 1));

// Nodes 1 and 2 take the set of the same number with them.
TEST_P(ASearchThatIsLeftForGood, LetsNoOtherNodesLossSpoilItsBlock) {
  add_to_hot_block(kSumsUntilHot);
  add_to_cold_blocks(GetParam());
  job.on_all([] { EXPECT_FALSE(next()); });
  job.pause_node(2);
  job.crash_node(1);
  job.crash_node(2);
  job.on_all([hot = hot] {
    EXPECT_STATUS(end(), FERRY_ERR_LOST);  // Rank 1's part is.
    EXPECT_EQ(get(hot), uint64_t{kSumsUntilHot});
  });
}

}  // namespace
}  // namespace ferry::test::tasks
