// How ranks and lanes share cores.
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/sys/time_slice.h"
#include "base/time/spinner.h"
#include "core/view/lane_count.h"
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

TEST(Scheduling, EveryIdleThreadOfAnAgentHasAShortSliceAndNoRankHas) {
  const std::optional<SchedulingAttributes> usual = scheduling_of(0);
  if (!usual || usual->policy != SCHED_OTHER || usual->slice_ns == 0) GTEST_SKIP() << "no short slices here";
  Job job({2, 1, {"FERRY_LANES=2"}});
  job.allocate(8);
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(job.agent(0)) + "/task")) {
    SchedulingAttributes thread;
    for (int look = 0; look < 1000 && Duration(thread.slice_ns) != kShortSlice; ++look) {
      std::this_thread::sleep_for(5ms);  // A lane may still be polling.
      thread = scheduling_of(std::stoi(task.path().filename())).value();
    }
    EXPECT_EQ(Duration(thread.slice_ns), kShortSlice);
    EXPECT_EQ(thread.nice, usual->nice);
  }
  EXPECT_EQ(scheduling_of(job.process_of(0))->slice_ns, usual->slice_ns);
}

TEST(Scheduling, ALaneThatPollsHasTheSliceOfARank) {
  const std::optional<SchedulingAttributes> usual = scheduling_of(0);
  if (!usual || usual->policy != SCHED_OTHER || usual->slice_ns == 0) GTEST_SKIP() << "no short slices here";
  Job job({2, 1, {"FERRY_LANES=1", "FERRY_SPIN=1s"}});
  const ferry_address word = {job.allocate(8), 0, 0};
  bool seen = false;
  for (int look = 0; look < 5000 && !seen; ++look) {
    job.on(1, [=] { get(word); });
    for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(job.agent(0)) + "/task"))
      seen |=
          scheduling_of(std::stoi(task.path().filename())).value_or(SchedulingAttributes{}).slice_ns == usual->slice_ns;
  }
  EXPECT_TRUE(seen);
}

// A process keeps the page faults of its threads that have ended.
std::int64_t faults_of_ended_threads(pid_t process) {
  const auto faults_of = [](const std::filesystem::path& folder) {
    std::ifstream stat(folder / "stat");
    std::string field;
    for (int i = 0; i < 10; ++i) stat >> field;
    return std::stoll(field);
  };
  const std::filesystem::path folder = "/proc/" + std::to_string(process);
  std::int64_t faults = faults_of(folder);
  for (const auto& task : std::filesystem::directory_iterator(folder / "task")) faults -= faults_of(task);
  return faults;
}

TEST(Scheduling, MoreThreadsThanLanesTakeThePagesOfALargeSegmentAndNoneThoseOfASmallOne) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0 || CPU_COUNT(&cores) < 2) GTEST_SKIP() << "this needs two cores";
  Job job({1, 1, {"FERRY_LANES=1"}});
  job.allocate(4 * MiB);
  EXPECT_LE(faults_of_ended_threads(job.agent(0)), 0);
  job.allocate(16 * MiB);
  await("the faults of other threads", [&] { return faults_of_ended_threads(job.agent(0)) > 0; });
}

TEST(Scheduling, OnlyAJobWithinOneMachineGetsALaneForEachRank) {
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 8, .links_are_cores = true}), 8u);
  EXPECT_EQ(default_lanes({.cores = 1, .ranks = 16, .links_are_cores = true, .nodes = 4}), 1u);
  EXPECT_EQ(default_lanes({.cores = 0, .ranks = 16, .links_are_cores = true}), 1u);
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 16}), 1u);
  EXPECT_EQ(default_lanes({.cores = 16, .ranks = 16}), 2u);
  EXPECT_EQ(default_lanes({.cores = 64, .ranks = 64}), 4u);
}

TEST(Scheduling, AWideNodeGetsMoreLanesIfItHasTheCores) {
  EXPECT_EQ(default_lanes({.cores = 16, .ranks = 128, .links_are_cores = true}), 8u);
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 64, .links_are_cores = true}), 8u);
  EXPECT_EQ(default_lanes({.cores = 2, .ranks = 128}), 1u);
  EXPECT_EQ(default_lanes({.cores = 128, .ranks = 128}), 8u);
  EXPECT_EQ(default_lanes({.cores = 176, .ranks = 176}), 8u);
}

TEST(Scheduling, NodesThatShareAMachineGetMoreLanesWhileItsConnectionsStayFew) {
  const auto lanes_of = [](std::uint32_t nodes, std::uint32_t ranks) {
    return default_lanes({.cores = 32 / nodes, .ranks = ranks, .links_are_cores = true, .nodes = nodes});
  };
  EXPECT_EQ(lanes_of(4, 16), 4u);
  EXPECT_EQ(lanes_of(9, 16), 8u);
  EXPECT_EQ(lanes_of(12, 16), 4u);
  EXPECT_EQ(lanes_of(16, 16), 2u);
  EXPECT_EQ(lanes_of(256, 16), 1u);
  EXPECT_EQ(default_lanes({.cores = 8, .ranks = 16, .nodes = 4}), 1u);
}

// One wait, which takes that long if the thread sleeps.
bool polls(Spinner& spinner, Duration round_trip, Duration asleep = {}) {
  bool has_polled = false;
  spinner.wait(
      3ms, round_trip, 1s, [&] { return has_polled = true; }, [&] { std::this_thread::sleep_for(asleep); });
  return has_polled;
}

TEST(Scheduling, AThreadPollsOnlyIfItsPeersAreNear) {
  Spinner near, far;
  EXPECT_TRUE(polls(near, 499us));
  EXPECT_FALSE(polls(far, 500us));
}

TEST(Scheduling, AThreadPollsOnlyWhileItsWaitsAreShort) {
  Spinner spinner;
  for (int i = 0; i < 4; ++i) polls(spinner, 1s, 6ms);
  EXPECT_FALSE(polls(spinner, {}));
  await("polling", [&] { return polls(spinner, {}); });
}

TEST(Scheduling, AThreadWithACorePollsBesideLongerWaits) {
  Spinner spinner;
  const auto polls_within = [&](Duration spin) {
    bool has_polled = false;
    spinner.wait(
        spin, {}, 1h, [&] { return has_polled = true; }, [] {});
    return has_polled;
  };
  // No wait counts for more than twice the time to poll. So the usual one ends at 0.72 ms, however long these take.
  for (int i = 0; i < 7; ++i)
    spinner.wait(
        1ms, 1s, 1s, [] { return true; }, [] { std::this_thread::sleep_for(2ms); });
  EXPECT_FALSE(polls_within(1ms));
  spinner.set_has_core(true);
  EXPECT_TRUE(polls_within(1ms));
}

}  // namespace
}  // namespace ferry::test
