#include <thread>

#include "launcher/rig.h"
#include "net/local.h"

namespace ferry::test {
namespace {

const std::string kTwoByTwo = "--nodes 2 --ranks-per-node 2";
// One descendant stays in the node's process group, and one leaves the session.
const std::string kWithDescendants = "sh -c 'sleep 600 & setsid sleep 600 & echo started ${FERRY_CONNECT%@*}; wait'";

void await_descendants(const Launcher& job) {
  for (int rank = 0; rank < 4; ++rank) job.await_output(fmt::format("started {}", rank));
  job.node(0);
}

TEST(Run, NumbersRanksNodeByNodeAndSaysNothingOfItsOwn) {
  const Barriers program;
  Launcher job(kTwoByTwo, program.command());
  await_ranks(job, 0, 3);
  for (int n = 0; n < 2; ++n) {
    const auto node = job.node(n);
    EXPECT_EQ(getpgid(node["agent"]), node["group"]);
    for (pid_t rank : node["ranks"]) EXPECT_EQ(getpgid(rank), node["group"]);
  }
  EXPECT_NE(job.node(0)["group"], job.node(1)["group"]);
  program.finish();
  job.expect_end(0, "rank 2 of 4 is on node 1");
  EXPECT_THAT(job.output(), Not(HasSubstr("ferry")));
}

TEST(Run, SeveralJobsRunAtOnce) {
  const Barriers program;
  Launcher one(kTwoByTwo, program.command()), other(kTwoByTwo, program.command());
  await_ranks(one, 0, 3);
  await_ranks(other, 0, 3);
  program.finish();
  one.expect_end(0);
  other.expect_end(0);
}

TEST(Run, AProgramNeedNotUseFerryAndKeepsItsOptions) {
  Launcher(kTwoByTwo, "echo --nodes '' -- x").expect_end(0, "--nodes  -- x\n");
}

TEST(Run, SaysOnceThatOneNodeHasNoMirror) {
  EXPECT_EQ(shell(FERRY_PROGRAM " run --ranks-per-node 3 -- true"),
            "ferry: this job has one node, so its memory has no mirror\n");
}

TEST(Run, OnlyRankZeroReadsStandardInput) {
  EXPECT_EQ(shell("echo hello | " FERRY_PROGRAM " run --nodes 2 -- sh -c 'sed s/^/${FERRY_CONNECT%@*}:/'"),
            "0:hello\n");
}

TEST(Run, NoneOfItsDescriptorsTakesThePlaceOfAClosedStream) {
  EXPECT_EQ(shell(FERRY_PROGRAM " run --nodes 2 -- readlink /proc/self/fd/0 /proc/self/fd/2 <&- 2>&-"),
            "/dev/null\n/dev/null\n/dev/null\n/dev/null\n");
}

TEST(Run, RankZeroReadsATerminal) {
  EXPECT_THAT(
      shell("echo hello | script -qec '" FERRY_PROGRAM " run --nodes 2 -- sed -n \"s/hello/heard/p;q\"' /dev/null"),
      HasSubstr("heard"));
}

TEST(Run, AFailingRankEndsTheJobWithItsStatus) {
  Launcher(kTwoByTwo, Barriers().command("3 42")).expect_end(42, "rank 3 (node 1) exited with status 42");
}

TEST(Run, ARankMayLeaveWithoutFinalizing) {
  const Barriers program;
  program.finish();
  Launcher(kTwoByTwo, program.command("3 0")).expect_end(0, "rank 0 is done");
}

TEST(Run, ADeathBehindAWrapperEndsTheJob) {
  Launcher(kTwoByTwo, fmt::format("sh -c '{}; sleep 600'", Barriers().command("3 1")))
      .expect_end(1, "rank 3 (node 1) has left the job without calling ferry_finalize");
}

TEST(Run, AKilledRankEndsTheJobEvenIfOthersAreStopped) {
  const Barriers program;
  Launcher job(kTwoByTwo, program.command());
  await_ranks(job, 0, 3);
  job.signal_node(0, SIGSTOP);
  job.signal_rank(1, 0, SIGKILL);
  job.expect_end(137, "rank 2 (node 1) was killed by signal 9 (SIGKILL)");
}

TEST(Run, ADeadAgentEndsTheJob) {
  const Barriers program;
  Launcher job(kTwoByTwo, program.command());
  await_ranks(job, 0, 3);
  job.signal_agent(1, SIGKILL);
  job.expect_end(137, "node 1 has died: its agent was killed by signal 9");
}

TEST(Run, AnExpelledNodeEndsTheJob) {
  const Barriers program;
  Launcher job("--nodes 3", program.command(), "FERRY_LEASE=1s FERRY_EXPEL=4s");
  await_ranks(job, 0, 2);
  job.signal_node(1, SIGSTOP);
  job.expect_end(1, "node 1 has been expelled");
}

TEST(Run, CtrlCLeavesNothing) {
  Launcher job(kTwoByTwo, kWithDescendants);
  await_descendants(job);
  job.signal(SIGINT);
  job.expect_end(130, "interrupted by SIGINT");
}

TEST(Run, RanksThatIgnoreSigtermAreKilledOnTheSecond) {
  Launcher job("--nodes 1", "sh -c 'trap \"\" TERM; echo started; sleep 600'");
  job.await_output("started");
  job.signal(SIGTERM);
  job.await_output("passing SIGTERM on");
  std::this_thread::sleep_for(50ms);  // One that comes sooner counts as the same.
  job.signal(SIGTERM);
  job.expect_end(143);
}

TEST(Run, AKilledLauncherLeavesNothing) {
  Launcher job(kTwoByTwo, kWithDescendants);
  await_descendants(job);
  job.signal_node(1, SIGSTOP);
  job.signal(SIGKILL);
  await("nothing to be left", [&] { return job.has_left_nothing(); });
}

TEST(Run, ANormalEndLeavesNothing) {
  Launcher(kTwoByTwo, "sh -c 'sleep 600 & setsid sleep 600 &'").expect_end(0, "left behind");
}

// One filter stays in the node's process group, and one leaves the session. Neither writes before its rank has gone.
TEST(Run, LetsFiltersOfTheOutputFinish) {
  const std::string filter = "sh -c \"cat >/dev/null; sleep 1; echo filter $n is done\"";
  Launcher job("", fmt::format("bash -c 'n=1; exec 3> >({0}); n=2; exec 4> >(setsid {0})'", filter));
  job.expect_end(0, "filter 1 is done");
  EXPECT_THAT(job.output(), HasSubstr("filter 2 is done"));
}

// The rank writes more than a pipe holds, so its filter has started by the time that it ends.
TEST(Run, LetsTheFilterOfARankThatHasFailedFinish) {
  const std::string start = "exec 3> >(cat >/dev/null; sleep 0.2; echo filtered); head -c 200000 /dev/zero >&3";
  Launcher("", fmt::format("bash -c '{}; exit 3'", start)).expect_end(3, "filtered\n");
  Launcher("", fmt::format("bash -c '{}; kill -KILL $$'", start)).expect_end(128 + SIGKILL, "filtered\n");
}

TEST(Run, AFilterThatNeverFinishesDoesNotKeepAFailedJob) {
  Launcher job("", "bash -c 'exec 3> >(cat >/dev/null; exec sleep 600); head -c 200000 /dev/zero >&3; exit 3'");
  job.expect_end(3, "output may be cut short");
}

// The file is written again when an agent is restarted, and it names its own draft.
TEST(Run, FollowsNoLinkInPlaceOfThePidFilesDraft) {
  const Barriers program;
  const Scratch scratch;
  const std::string precious = scratch.write("precious", "unchanged");
  Launcher job("--nodes 3 --survive --restart-agents", program.command());
  await_ranks(job, 0, 2);
  const auto agent = job.node(2)["agent"];
  const std::string file =
      shell(fmt::format("tr '\\0' '\\n' </proc/{}/cmdline | grep /pids$ | tr -d '\\n'", job.pid()));
  std::filesystem::create_symlink(precious,
                                  file + '.' + nlohmann::json::parse(read_file(file))["launcher"].get<std::string>());
  job.signal_node(2, SIGKILL);
  await("a new agent", [&] { return job.node(2)["agent"] != agent; });
  EXPECT_EQ(read_file(precious), "unchanged");
  program.finish();
  job.expect_end(0);
}

TEST(Run, ARankRefusesTheSocketOfAnotherUser) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can be two users";
  const std::string name = fmt::format("stranger-{}", getpid());
  ASSERT_EQ(seteuid(4002), 0);
  const Fd listener = listen_for_ranks(name);
  ASSERT_EQ(seteuid(0), 0);
  Child rank(fmt::format("FERRY_CONNECT=0@{} exec {}", name, Barriers().command()));
  EXPECT_EQ(rank.wait(), 7);
  EXPECT_THAT(rank.output(), HasSubstr("another user"));
}

TEST(Run, WaitsLongerForAFilterThanForOtherLeftovers) {
  Launcher("", "bash -c 'exec 3> >(sleep 12; cat); echo the result >&3'").expect_end(0, "the result");
}

TEST(Run, ExplainsMistakes) {
  Launcher(kTwoByTwo, "no-such-program").expect_end(127, "cannot run no-such-program");
  Launcher(kTwoByTwo, "").expect_end(2, "which program?");
  Launcher("--nodes 0", "true").expect_end(2, "--nodes");
  Launcher("--restart-agents", "true").expect_end(2, "--survive");
  Launcher("--machines 2", "true").expect_end(2, "--etcd");
  Launcher("--start-timeout 5", "true").expect_end(2, "a time with a unit");
  Launcher(kTwoByTwo, "true", "FERRY_TIMOUT=1s").expect_end(2, "did you mean FERRY_TIMEOUT?");
  Launcher(kTwoByTwo, "true", "FERRY_AGENT=/nowhere").expect_end(1, "cannot find /nowhere");
}

TEST(Run, RefusesToExpelSoonerThanTwoLeases) {
  Launcher(kTwoByTwo, "true", "FERRY_EXPEL=200ms").expect_end(2, "healthy nodes would be expelled");
  EXPECT_THAT(shell("FERRY_LEASE=3min " FERRY_PROGRAM " run --nodes 2 -- echo ran"), HasSubstr("ran"));
}

TEST(Run, RaisesTheSoftLimitAndExplainsTheHardOne) {
  shell("ulimit -Sn 32; " FERRY_PROGRAM " run --nodes 20 -- true");
  Child job("ulimit -n 200; FERRY_LANES=2 " FERRY_PROGRAM " run --nodes 100 -- true");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.output(), HasSubstr("file descriptors in one process, but the limit is 200"));
}

// Each agent needs about 1,000 descriptors, which would fit if callers that have proved nothing took none.
TEST(Run, LeavesRoomForTheDescriptorsOfStrangers) {
  Child job("ulimit -n 1200; FERRY_LANES=8 " FERRY_PROGRAM " run --nodes 60 -- true");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.output(), HasSubstr("file descriptors in one process, but the limit is 1200"));
}

// These would do for the lanes and for strangers, but not for conductors that all call each other.
TEST(Run, LeavesRoomForTheDescriptorsOfAWideCut) {
  Child job("ulimit -n 800; FERRY_LANES=1 " FERRY_PROGRAM " run --nodes 130 -- true");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.output(), HasSubstr("file descriptors in one process, but the limit is 800"));
}

TEST(Info, FailsIfItsOutputIsLost) { EXPECT_EQ(Child(FERRY_PROGRAM " info >/dev/full").wait(), 1); }

TEST(Info, ShowsValuesAndDefaults) {
  const std::string text = shell("FERRY_LEASE=500ms " FERRY_PROGRAM " info");
  EXPECT_THAT(text, HasSubstr("FERRY_LEASE=500ms  (default: 1s)\n    How long a node may be silent"));
  EXPECT_THAT(text, HasSubstr("FERRY_EXPEL=30s\n"));
}

}  // namespace
}  // namespace ferry::test
