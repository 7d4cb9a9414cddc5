// Under `ferry run`.
#include <sys/resource.h>

#include <thread>

#include "base/sys/programs.h"
#include "lifetimes/scripts.h"

namespace ferry::test {
namespace {

// Node 0's process group is killed while rank 0 reads its memory, and then another rank overwrites that memory.
void overwrite_under(const std::string& wrapper, const std::string& argument, const std::string& lease) {
  const Scratch scratch;
  const std::string program = fmt::format("{} " STALE_READER_PROGRAM " {} {}", wrapper, scratch.path(), argument);
  Launcher job("--survive --nodes 3", "sh -c '" + program + "; sleep 600' sh", "FERRY_EXPEL=1h FERRY_LEASE=" + lease);
  await_ranks(job, 0, 2);
  job.signal_node(0, SIGKILL);
  job.await_output("node 0 has died");
  scratch.write("write", "");
  job.await_output("the fence gave FERRY_OK");
  if (!wrapper.empty()) job.await_output("the reader has stopped");
  EXPECT_THAT(job.output(), Not(HasSubstr("stale")));
  job.signal(SIGTERM);
  job.expect_end(143);
}

TEST(ALease, IsWaitedOutForARankInAnotherGroup) { overwrite_under("timeout 100", "", "2s"); }
TEST(ALease, IsWaitedOutForADaemon) { overwrite_under("setsid -f", "", "2s"); }
TEST(ALease, IsWaitedOutForARankThatHasOnlyItsMapping) { overwrite_under("setsid", "close", "2s"); }
TEST(ALease, IsSkippedOnceTheRanksAreDead) { overwrite_under("", "", "10min"); }

// The child stays in the node's group, and its parent, which has left, never reaps it.
TEST(TheLauncher, DoesNotWaitForSomebodyElsesZombie) {
  const Scratch scratch;
  const std::string script = write_script(scratch, "rank", R"(
    (sleep 600 & exec setsid sh -c "touch $1; exec sleep 600") &
    until [ -e $1 ]; do sleep 0.01; done)");
  Launcher("--nodes 1", script + ' ' + scratch / "left").expect_end(0);
}

// The first `count` agents that start are killed at once.
std::string doomed_agents(const Scratch& scratch, int count) {
  return "FERRY_AGENT=" + write_script(scratch, "agent",
                                       fmt::format(R"(
    for n in $(seq {}); do mkdir {}/$n 2>/dev/null && kill -9 $$; done
    exec )" AGENT_PROGRAM,
                                                   count, scratch.path()));
}

TEST(AnAgentKilledBeforeItJoins, EndsTheJob) {
  const Scratch scratch;
  Launcher job("--nodes 3", Barriers().command(), doomed_agents(scratch, 1));
  EXPECT_NE(job.wait(), 0);
  EXPECT_TRUE(job.has_left_nothing());
}

TEST(AnAgentKilledBeforeItJoins, IsSurvived) {
  const Scratch scratch;
  const Barriers program;
  program.finish();
  Launcher("--survive --nodes 3", program.command(), doomed_agents(scratch, 1)).expect_end(0, "did not survive");
}

TEST(AnAgentKilledBeforeItJoins, LeavesNoSurvivorIfAllAre) {
  const Scratch scratch;
  Launcher("--survive --nodes 3", Barriers().command(), doomed_agents(scratch, 3)).expect_end(1, "no rank survived");
}

class AnAgentWithoutDescriptors : public testing::Test {
 protected:
  // The ranks arrive only when their agent can open nothing more.
  AnAgentWithoutDescriptors() {
    program.finish();
    agent = job.node(0)["agent"];
    job.await_output("node 0: serving");
    prlimit(agent, RLIMIT_NOFILE, nullptr, &usual);
    const rlimit none{3, usual.rlim_max};
    prlimit(agent, RLIMIT_NOFILE, &none, nullptr);
    scratch.write("start", "");
  }

  const Scratch scratch;
  const Barriers program;
  Launcher job{
      "--nodes 1 --ranks-per-node 2",
      fmt::format("sh -c 'until [ -e {} ]; do sleep 0.01; done; exec {}'", scratch / "start", program.command()),
      "FERRY_LOG=info " WITHOUT_DESCRIPTORS};
  pid_t agent;
  rlimit usual;
};

TEST_F(AnAgentWithoutDescriptors, SleepsUntilItHasSome) {
  const Duration before(cpu_ns_of(agent));
  std::this_thread::sleep_for(1s);
  EXPECT_LT(Duration(cpu_ns_of(agent)) - before, 200ms);
  prlimit(agent, RLIMIT_NOFILE, &usual, nullptr);
  job.expect_end(0, "rank 1 is done");
}

TEST_F(AnAgentWithoutDescriptors, RefusesItsRanksInTheEnd) { job.expect_end(7, "cannot let its ranks in"); }

}  // namespace
}  // namespace ferry::test
