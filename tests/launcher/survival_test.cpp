#include "launcher/rig.h"

namespace ferry::test {
namespace {

class Survive : public testing::Test {
 protected:
  Launcher& start(const std::string& options = "", const std::string& environment = "") {
    job_.emplace("--survive --nodes 3 --ranks-per-node 2 " + options, program.command(), environment);
    await_ranks(*job_, 0, 5);
    return *job_;
  }
  const Barriers program;

 private:
  std::optional<Launcher> job_;
};

TEST_F(Survive, AKilledRank) {
  Launcher& job = start();
  job.signal_rank(0, 0, SIGKILL);
  job.await_output("rank 0 (node 0) was killed by signal 9");
  program.finish();
  job.expect_end(0, "rank 0 did not survive");
}

TEST_F(Survive, AKilledNode) {
  Launcher& job = start();
  job.signal_node(1, SIGKILL);
  job.await_output("node 1 has died");
  program.finish();
  job.expect_end(0, "ranks 2-3 did not survive");
}

TEST_F(Survive, TheRanksOfADeadAgentMayFail) {
  Launcher& job = start();
  job.signal_agent(1, SIGKILL);
  job.await_output("gives up");
  program.finish();
  job.expect_end(0, "ranks 2-3 did not survive");
}

TEST_F(Survive, AnExpelledNodeThatStaysStoppedIsKilled) {
  Launcher& job = start("", "FERRY_LEASE=1s FERRY_EXPEL=4s");
  job.signal_node(2, SIGSTOP);
  job.await_output("node 2 has been expelled");
  program.finish();
  job.expect_end(0, "ranks 4-5 did not survive");
}

TEST_F(Survive, AnAgentIsRestartedEachTime) {
  Launcher& job = start("--restart-agents");
  for (int round = 0; round < 2; ++round) {
    const pid_t before = job.node(1)["agent"];
    job.signal_node(1, SIGKILL);
    await("a new agent", [&] { return job.node(1)["agent"] != before; });
    EXPECT_TRUE(job.node(1)["ranks"].empty());
  }
  program.finish();
  job.expect_end(0, "ranks 2-3 did not survive");
}

TEST_F(Survive, AnAgentThatCannotBeRestartedIsTriedAgain) {
  const Scratch scratch;
  const std::string link = scratch / "ferry-agent";
  const auto agent = std::filesystem::path(FERRY_PROGRAM).replace_filename("ferry-agent");
  std::filesystem::create_symlink(agent, link);
  Launcher& job = start("--restart-agents", "FERRY_AGENT=" + link);
  const pid_t before = job.node(1)["agent"];
  std::filesystem::remove(link);
  job.signal_node(1, SIGKILL);
  job.await_output("cannot start " + link);
  std::filesystem::create_symlink(agent, link);
  await("a new agent", [&] { return job.node(1)["agent"] != before; });
  program.finish();
  job.expect_end(0, "ranks 2-3 did not survive");
}

TEST_F(Survive, NoSurvivorIsAFailure) {
  Launcher& job = start("--restart-agents");
  const std::array nodes{job.node(0), job.node(1), job.node(2)};
  for (const auto& node : nodes) kill(-node["group"].get<pid_t>(), SIGKILL);
  job.expect_end(1, "no rank survived");
}

TEST_F(Survive, ASurvivorThatFailsFailsTheJobButDoesNotEndIt) {
  Launcher job("--survive --nodes 2", program.command("1 42"));
  job.await_output("rank 1 (node 1) exited with status 42");
  program.finish();
  job.expect_end(42, "rank 0 is done");
}

}  // namespace
}  // namespace ferry::test
