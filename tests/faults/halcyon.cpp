// The main job, harmed from outside in its second iteration. It checks every element of its own result.
#include <gmock/gmock.h>

#include <thread>

#include "faults/cluster.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

// The busy time makes an iteration last at least a third of a second, however fast the machine is.
class Halcyon : public Cluster {
 public:
  Halcyon(int phase_nodes, int iterations, bool restart_agents = false)
      : Cluster({4,
                 2,
                 {"FERRY_LEASE=500ms", "FERRY_EXPEL=10min", "FERRY_PHASE_NODES=" + std::to_string(phase_nodes)},
                 restart_agents},
                {BINARY_DIRECTORY "/halcyon", "--mib-per-rank=4", "--tasks=2700", "--compute-us=1000",
                 "--iterations=" + std::to_string(iterations)}) {
    await_iteration(2);
  }
  void await_iteration(int number) {
    await("an iteration",
          [&] { return has_ended() || output().find("iteration " + std::to_string(number)) != std::string::npos; });
    std::this_thread::sleep_for(50ms);
  }
  void expect_verified() {
    EXPECT_EQ(await_exit(), 0);
    EXPECT_THAT(output(), HasSubstr("verified=yes"));
  }
};

// With partial sums, and with every accumulate going to its target.
class MainJob : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(PhaseNodes, MainJob, testing::Values(2, 8), testing::PrintToStringParamName());

TEST_P(MainJob, VerifiesThroughACrashOfTheCountersNode) {
  Halcyon job(GetParam(), 4);
  job.crash_node(0);
  job.expect_verified();
  EXPECT_THAT(job.output(), Not(HasSubstr("failovers=0")));
}

TEST_P(MainJob, VerifiesThroughAPauseWithNoWorkRedone) {
  Halcyon job(GetParam(), 4);
  job.pause_node(0);
  std::this_thread::sleep_for(2s);
  job.resume(0);
  job.expect_verified();
  EXPECT_THAT(job.output(), HasSubstr("redone=0"));
  EXPECT_THAT(job.output(), Not(HasSubstr("failovers=0")));
}

TEST_P(MainJob, VerifiesThroughARestartAndAnotherCrash) {
  Halcyon job(GetParam(), 8, true);
  const pid_t old_agent = job.agent(1);
  job.crash_node(1);
  job.await_restart(1, old_agent);
  job.await_iteration(7);
  job.crash_node(2);
  job.expect_verified();
}

}  // namespace
}  // namespace ferry::test
