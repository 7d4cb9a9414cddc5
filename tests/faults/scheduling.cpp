// How ranks and lanes share cores.
#include <filesystem>

#include "base/spinner.h"
#include "base/time_slice.h"
#include "core/view/lane_count.h"
#include "faults/job.h"

namespace ferry::test {
namespace {

TEST(Scheduling, EveryThreadOfAnAgentHasAShortSliceAndNoRankHas) {
  const std::optional<SchedulingAttributes> usual = scheduling_of(0);
  if (!usual || usual->policy != SCHED_OTHER || usual->slice_ns == 0) GTEST_SKIP() << "no short slices here";
  Job job({2, 1, {"FERRY_LANES=2"}});
  job.allocate(8);
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(job.agent(0)) + "/task")) {
    const SchedulingAttributes thread = scheduling_of(std::stoi(task.path().filename())).value();
    EXPECT_EQ(Duration(thread.slice_ns), kShortSlice);
    EXPECT_EQ(thread.nice, usual->nice);
  }
  EXPECT_EQ(scheduling_of(job.process_of(0))->slice_ns, usual->slice_ns);
}

TEST(Scheduling, OnlyAJobWithinOneMachineGetsALaneForEachRank) {
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 8, .links_are_cores = true}), 8u);
  EXPECT_EQ(default_lanes({.cores = 2, .ranks = 16, .links_are_cores = true}), 1u);
  EXPECT_EQ(default_lanes({.cores = 0, .ranks = 16, .links_are_cores = true}), 1u);
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 16}), 2u);
  EXPECT_EQ(default_lanes({.cores = 128, .ranks = 128}), 4u);
}

TEST(Scheduling, RanksThatOutnumberTheCoresNeverPoll) {
  const auto polls = [](const MachineUse& machine) {
    return Spinner().spin(1s, polling_for(machine).rank_patience, [] { return true; });
  };
  EXPECT_TRUE(polls({.cores = 32, .ranks = 32, .lanes = 32}));
  EXPECT_FALSE(polls({.cores = 32, .ranks = 33, .lanes = 4}));
}

}  // namespace
}  // namespace ferry::test
