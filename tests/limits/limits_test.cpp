// Jobs under ulimit -v, ulimit -f and mlockall. They work if their needs fit, and otherwise name the limit.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <deque>

#include "launcher/rig.h"
#include "limits/shown_group.h"

namespace ferry::test {
namespace {

using testing::ContainsRegex;

constexpr char kFourRanks[] = "--nodes 2 --ranks-per-node 2";

Child start(const std::string& prefix, const std::string& scene, const std::string& options = kFourRanks) {
  return Child(fmt::format("exec {} " FERRY_PROGRAM " run {} -- " CONFINED_PROGRAM " {}", prefix, options, scene));
}

// The output of a job that must succeed.
std::string run(const std::string& prefix, const std::string& scene, const std::string& options = kFourRanks) {
  Child job = start(prefix, scene, options);
  EXPECT_EQ(job.wait(), 0) << job.output();
  return job.output();
}

struct Limit {
  const char *name, *words, *enough, *too_little;
};
void PrintTo(const Limit& limit, std::ostream* out) { *out << limit.name; }

using Under = testing::TestWithParam<Limit>;
INSTANTIATE_TEST_SUITE_P(
    Ulimit, Under,
    testing::Values(Limit{"AddressSpace", "ulimit -v", "prlimit --as=$((400 << 20))", "prlimit --as=$((120 << 20))"},
                    Limit{"FileSize", "ulimit -f", "prlimit --fsize=$((200 << 20))", "prlimit --fsize=$((4 << 20))"}));

TEST_P(Under, AJobThatFitsRuns) { run(GetParam().enough, "fit"); }

TEST_P(Under, SurvivorsReachMemoryThatMovesToTheirNode) {
  run(GetParam().enough, "outlive", "--nodes 3 --ranks-per-node 1 --survive");
}

TEST_P(Under, EveryRankIsToldWhatBoundsASegment) {
  const std::string output = run(GetParam().enough, "too-much");
  for (int rank = 0; rank < 4; ++rank)
    EXPECT_THAT(output, ContainsRegex(fmt::format("rank {}: ferry_alloc[^\n]*{}", rank, GetParam().words)));
}

TEST_P(Under, AJobThatCannotStartNamesTheLimit) {
  Child job = start(GetParam().too_little, "refused");
  EXPECT_LT(job.wait(), 128);
  EXPECT_THAT(job.output(), HasSubstr(GetParam().words));
  EXPECT_THAT(job.output(), Not(HasSubstr("not so")));
}

TEST_P(Under, ARankThatStartsItsOwnAgentNamesTheLimit) {
  Child rank(fmt::format("exec {} " CONFINED_PROGRAM " refused", GetParam().too_little));
  EXPECT_EQ(rank.wait(), 0);
  EXPECT_THAT(rank.output(), ContainsRegex(fmt::format("refused: [^\n]*{}", GetParam().words)));
}

TEST(AddressSpace, ComesBackWhenASegmentIsFreed) { run("", "give-back"); }

TEST(FreedMemory, GoesBackToTheMachineWhileTheJobRests) {
  run("env FERRY_LEASE=1h", "rest", "--nodes 2 --ranks-per-node 1");
}

TEST(AddressSpace, ARankWithoutAnyGoesThroughItsAgent) {
  const std::string output = run("", "no-addresses");
  EXPECT_THAT(output, HasSubstr("slowly, through the agent: this process has reached ulimit -v"));
  for (int rank = 0; rank < 4; ++rank)
    for (const char* call : {"ferry_pointer", "ferry_buffer_alloc"})
      EXPECT_THAT(output, ContainsRegex(fmt::format("rank {}: {}[^\n]*ulimit -v", rank, call)));
}

TEST(AgentsOutlive, ALimitOnStacksAsLargeAsThatOnAddresses) {
  run("env FERRY_LANES=4 prlimit --as=$((400 << 20)) --stack=$((400 << 20))", "fill-and-put");
}

TEST(AgentsOutlive, MoreTablesThanFit) {
  run("env FERRY_LANES=1 prlimit --fsize=$((24 << 20))", "tables", "--nodes 18 --ranks-per-node 2");
}

TEST(AgentsOutlive, APausedMirrorUnderALimitOnData) {
  run(std::string(kPatiently) + "prlimit --data=$((64 << 20))", "pause", "--nodes 8 --ranks-per-node 4");
}

TEST(AgentsOutlive, TheLastOfTheirAddresses) {
  run(std::string(kPatiently) + "prlimit --as=$((2 << 30))", "pause-without-addresses", "--nodes 8 --ranks-per-node 4");
}

TEST(AgentsOutlive, APauseAmongManyRanksUnderALimitOnData) {
  run("env FERRY_LEASE=1min FERRY_TIMEOUT=1min FERRY_LANES=1 prlimit --data=$((48 << 20))", "crowded-pause",
      "--nodes 3 --ranks-per-node 16");
}

TEST(AJob, WhoseAgentsCouldNotOutliveAPauseIsRefused) {
  Child job = start("prlimit --data=$((16 << 20))", "refused", "--nodes 2 --ranks-per-node 16");
  EXPECT_LT(job.wait(), 128);
  EXPECT_THAT(job.output(), HasSubstr("ulimit -d"));
  EXPECT_THAT(job.output(), Not(HasSubstr("not so")));
}

TEST(AJob, IsRefusedWherePagesAreLarger) {
  Child job = start("env LD_PRELOAD=" LARGE_PAGES, "refused");
  EXPECT_LT(job.wait(), 128);
  EXPECT_THAT(job.output(), HasSubstr("pages of 64 KiB"));
  EXPECT_THAT(job.output(), Not(HasSubstr("not so")));
}

TEST(AJob, OfOneNodeIsToldThatItCannotSurviveIt) {
  EXPECT_THAT(run("", "fit", "--ranks-per-node 4 --survive"), HasSubstr("its memory has one copy"));
}

TEST(AnAgent, KeepsItsQueuesSmallInANodeWithLittleMemory) {
  run(std::string(kPatiently) + "FERRY_MEMORY=4MiB", "measured-pause", "--nodes 10");
}

TEST_F(InAControlGroup, ThatIsSmallQueuesAreSmall) { run(of(256), "measured-pause", "--nodes 10"); }
TEST_F(InAControlGroup, ThatFillsUpQueuesShrink) { run(of(4096), "measured-pause-when-full", "--nodes 10"); }
TEST_F(InAControlGroup, ABusyNodeCanBeDrained) {
  run(of(768) + " env -u FERRY_LEASE DRAIN='timeout 60 " FERRY_PROGRAM " drain'", "drain",
      "--nodes 4 --ranks-per-node 2");
}
TEST_F(InAControlGroup, BounceBuffersGrowOnlyWhileThereIsRoom) {
  run(of(1024) + " env FERRY_TIMEOUT=200ms FERRY_LEASE=10min FERRY_EXPEL=1h", "bounce-buffers",
      "--nodes 4 --ranks-per-node 2");
}
// The paused node has to mirror many others, or too few writes get stuck.
TEST_F(InAControlGroup, ThatIsFullAPausedMirrorLeavesBuffersForHealthyNodes) {
  run(of(1024) + " env FERRY_MIRROR_WIDTH=16 FERRY_TIMEOUT=200ms FERRY_LEASE=10min FERRY_EXPEL=1h", "healthy-when-full",
      "--nodes 6 --ranks-per-node 4");
}
TEST_F(InAControlGroup, SmallSegmentsOfManyNodesLeaveTheSlack) { run(of(1024), "small-when-full", "--nodes 8"); }

constexpr char kCrowded[] = "--nodes 3 --ranks-per-node 8 --survive";

TEST_F(InAControlGroup, RepairsAndPoolsNeedNoRoomForBounceBuffers) {
  run(of(1024) + " env FERRY_LEASE=2s", "crash-when-full", kCrowded);
}
TEST_F(InAControlGroup, MemoryOfASilentNodeGetsNewMirrors) {
  run(of(1024) + " env FERRY_LEASE=2s FERRY_EXPEL=5min", "silence-when-full", kCrowded);
}

TEST(AnAgent, IsNotTheFirstToBeKilledForWantOfMemory) { run("", "oom-scores"); }

TEST(AJob, ThatIsToSurviveIsRefusedUnderAHardLimitOnTime) {
  Child job = start("prlimit --cpu=3600", "fit", "--nodes 2 --survive");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.output(), HasSubstr("ulimit -Ht"));
  run("prlimit --cpu=3600:unlimited", "fit", "--nodes 2 --survive");
  run("prlimit --cpu=3600", "fit", "--nodes 2");
}

// It keeps the log, and takes every node of its machine with it.
constexpr char kSurviving[] = "--nodes 3 --ranks-per-node 1 --survive";

TEST(LaunchersOutlive, AllocationsThatFail) {
  run("env LD_PRELOAD=" FAILING_MALLOC, "outlive-with-sigwinch", kSurviving);
}

TEST(LaunchersOutlive, ALimitOnTime) { run("", "outlive-with-sigxcpu", kSurviving); }

// The launcher says that a node has died, at the end of a file that may grow no more.
TEST(LaunchersOutlive, AFullLogFile) {
  run("sh -c 'log=$(mktemp); truncate -s 200M $log; exec 2>>$log; rm $log; exec \"$@\"' - "
      "prlimit --fsize=$((200 << 20))",
      "outlive", kSurviving);
}

TEST(AddressSpace, StatusNeedsLittle) {
  EXPECT_THAT(run("env STATUS='prlimit --as=200000000 " FERRY_PROGRAM " status'", "status"), HasSubstr("2 up"));
}

// Machine 0 says who keeps the log.
void expect_of_job_with_etcd(const std::string& limit, const std::string& program, const std::string& words) {
  const Scratch shared;
  std::deque<Child> machines;
  for (int machine = 0; machine < 3; ++machine)
    machines.emplace_back(fmt::format("FERRY_LOG=info exec prlimit {} " FERRY_PROGRAM
                                      " run --meet-in {} --interface lo "
                                      "--job job --machines 3 --machine {} --survive --start-timeout 30s -- {}",
                                      limit, shared.path(), machine, program));
  for (Child& machine : machines) {
    EXPECT_EQ(machine.wait(), 0);
    EXPECT_THAT(machine.output(), Not(HasSubstr("etcd has ended")));
  }
  EXPECT_THAT(machines[0].output(), HasSubstr(words));
}

TEST(OwnEtcd, RunsUnderALimitOnAddresses) {
  expect_of_job_with_etcd("--as=$((1536 << 20))", CONFINED_PROGRAM " fit", "run etcd for this job");
  expect_of_job_with_etcd("--as=$((8 << 30))", CONFINED_PROGRAM " fit", "run etcd for this job");
}

TEST(OwnEtcd, IsNotStartedUnderALimitThatWouldEndIt) {
  expect_of_job_with_etcd("--as=$((900 << 20))", "true", "keeps the log of this job");
  expect_of_job_with_etcd("--fsize=$((60 << 20))", "true", "keeps the log of this job");
}

// The parameter is the number of machines. Two keep the log in the folder, and three in etcd.
using WithoutThreads = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Machines, WithoutThreads, testing::Values(2, 3));

TEST_P(WithoutThreads, LaunchersOutliveTheCrashOfAKeeper) {
  const Scratch shared;
  const Barriers program;
  std::deque<Launcher> machines;
  for (int machine = 0; machine < GetParam(); ++machine)
    machines.emplace_back(fmt::format("--meet-in {} --interface lo --survive --job job --machines {} --machine {}",
                                      shared.path(), GetParam(), machine),
                          program.command(), "FERRY_LEASE=2s FERRY_EXPEL=5s LD_PRELOAD=" FAILING_THREADS);
  for (int machine = 0; machine < GetParam(); ++machine) await_ranks(machines[machine], machine, machine);
  for (Launcher& machine : machines) machine.signal(SIGWINCH);
  machines[0].signal(SIGKILL);
  program.finish();
  for (int machine = 1; machine < GetParam(); ++machine) machines[machine].expect_end(0, "is done");
}

// FERRY_MEMORY keeps the machine safe, should the whole file ever be locked again. It would then take 4.5 GiB.
class Mlockall : public testing::Test {
 protected:
  static constexpr char kSafely[] = "env FERRY_MEMORY=256MiB";

  void SetUp() override {
    constexpr std::size_t kBytes = 512 << 20;
    void* probe = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
    if (probe == MAP_FAILED) GTEST_SKIP() << "ulimit -l is too low";
    munmap(probe, kBytes);
  }
};

TEST_F(Mlockall, BeforeJoining) { run(kSafely, "lock-before"); }
TEST_F(Mlockall, AfterJoining) { run(kSafely, "lock-after"); }
TEST_F(Mlockall, ALargePutTakesNoMemoryForACopy) { run(kSafely, "lock-put", "--nodes 2 --ranks-per-node 1"); }
TEST_F(Mlockall, InAPhaseFillsInNoPartialSums) { run(kSafely, "lock-in-phase", "--nodes 2 --ranks-per-node 1"); }
TEST_F(Mlockall, InTheAgentToo) { run(std::string(kSafely) + " LD_PRELOAD=" LOCK_EVERYTHING, "lock-before"); }

}  // namespace
}  // namespace ferry::test
