// The account of a machine's memory (memory/node/surplus.h), on real processes. The scenes are in crowded.cpp.
#include "launcher/rig.h"
#include "limits/shown_group.h"

namespace ferry::test {
namespace {

void play(const std::string& prefix, const std::string& scene, const std::string& options) {
  Child job(fmt::format("exec {} " FERRY_PROGRAM " run {} -- " CROWDED_PROGRAM " {}", prefix, options, scene));
  EXPECT_EQ(job.wait(), 0) << job.output();
  EXPECT_THAT(job.output(), HasSubstr("the scene is over"));
}

constexpr char kUsually[] = " env -u FERRY_MIRROR_WIDTH -u FERRY_LANES FERRY_LEASE=10min FERRY_EXPEL=1h ";

// Each of the nodes alone would fit.
TEST_F(InAControlGroup, WithoutRoomForTheLeastBuffersAJobIsRefused) {
  Child job(fmt::format("exec {} " FERRY_PROGRAM " run --nodes 4 --ranks-per-node 8 -- true", of(128)));
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.output(), HasSubstr("for buffers and queues, and their machine or control group can spare 94 MiB"));
}

TEST_F(InAControlGroup, WithoutRoomForTheLeastBuffersARankWithoutALauncherIsRefused) {
  Child rank(fmt::format("exec {} " CONFINED_PROGRAM " refused", of(33)));
  EXPECT_EQ(rank.wait(), 0);
  EXPECT_THAT(rank.output(), HasSubstr("can spare 0 MiB"));
}

TEST_F(InAControlGroup, ThatIsFullManyRanksStayWithinTheSlackInAPause) {
  play(of(1024) + kUsually + "FERRY_TIMEOUT=1s", "pause", "--nodes 8 --ranks-per-node 12");
}

TEST_F(InAControlGroup, WithoutSlackAPausedMirrorLeavesBuffersForHealthyNodes) {
  play(of(1024) + kUsually + "FERRY_TIMEOUT=200ms", "healthy", "--nodes 6 --ranks-per-node 4");
}

TEST_F(InAControlGroup, TheLeastBuffersOfManyRanksLeaveRoomForRepairs) {
  play(of(1024) + " env FERRY_MIRROR_WIDTH=16 FERRY_LEASE=4s FERRY_EXPEL=5min", "silence-and-crash",
       "--nodes 4 --ranks-per-node 24 --survive");
}

TEST_F(InAControlGroup, SurplusGivesWayToAnAllocation) { play(of(1024), "allocation", "--nodes 2 --ranks-per-node 4"); }

TEST_F(InAControlGroup, SurplusGivesWayWhileLanesPoll) {
  play(of(1024) + " env FERRY_SPIN=1s FERRY_LANES=1", "busy-allocation", "--nodes 2 --ranks-per-node 4");
}

TEST_F(InAControlGroup, TheCacheComesBackAfterARefusedAllocation) { play(of(1024), "refusal", "--nodes 2"); }

TEST_F(InAControlGroup, ThatIsFullAnAgentWithoutRanksCanStart) {
  play(of(1024) + " env FERRY_LEASE=4s", "restart", "--nodes 2 --ranks-per-node 4 --survive --restart-agents");
}

TEST_F(InAControlGroup, SurplusGivesWayToARepair) {
  play(of(1024) + " env FERRY_MIRROR_WIDTH=16 FERRY_LEASE=2s FERRY_EXPEL=5min", "repair",
       "--nodes 4 --ranks-per-node 8 --survive");
}

TEST_F(InAControlGroup, SurplusGivesWayToAnotherProgramUnderLoad) {
  play(of(1024) + " env FERRY_LEASE=4s", "tides", "--nodes 3 --ranks-per-node 2");
}

TEST_F(InAControlGroup, ALargeCacheGivesWayToAnotherProgramToABufferAndToAnAllocation) {
  Child job(fmt::format("exec {} " RIG_PROGRAM " --machines 2 --ranks-per-node 1 --mbit 20000 -- " CROWDED_PROGRAM
                        " large-cache",
                        of(1024)));
  const int status = job.wait();
  if (status == 77) GTEST_SKIP() << job.output();
  EXPECT_EQ(status, 0) << job.output();
}

TEST_F(InAControlGroup, ThatIsFullAnAgentMakesItselfSmall) {
  play(of(1024) + " env FERRY_LEASE=4s", "small-when-full", "--nodes 2");
}

TEST(AnAgent, AndItsLauncherLowerTheirScoresWhereTheyMay) {
  if (std::system("choom -n 1000 -- choom -n 1 true") != 0) GTEST_SKIP() << "no score can be lowered";
  play("choom -n 1000 --", "scores", "--nodes 2");
}

TEST(AnAgent, WhoseRanksWereKilledMakesItselfSmall) { play(kPatiently, "small-when-alone", "--nodes 3 --survive"); }

}  // namespace
}  // namespace ferry::test
