// Without a launcher, as under MPI: agents end within 5 s of their job, and not before it.
#include <deque>
#include <thread>

#include "lifetimes/scripts.h"
#include "net/local.h"
#include "net/socket.h"

namespace ferry::test {
namespace {

class Unlaunched : public testing::Test {
 protected:
  ~Unlaunched() override {
    if (const pid_t pid = standby()) kill(pid, SIGKILL);
    for (int rank = 0; rank < std::ssize(ranks); ++rank)
      if (const pid_t pid = agent(rank)) kill(pid, SIGKILL);
  }

  // Nobody is ever expelled, as under libarmci. A later setting overrides an earlier one.
  void start_rank(int count, const std::string& settings = "", const std::string& fatal_step = "") {
    ranks.emplace_back(fmt::format(
        "{} FERRY_EXPEL=1h FERRY_LEASE=500ms FERRY_RANKS_PER_NODE=1 {} exec {} " RANK_PROGRAM " {} {} {} {}",
        mark(ranks.size()), settings, wrapper, scratch.path(), ranks.size(), count, fatal_step));
  }
  void start(int count) {
    for (int rank = 0; rank < count; ++rank) start_rank(count);
    for (const Child& rank : ranks) rank.await_output("ready");
  }
  void tell(int rank, const std::string& verb) const { scratch.write(fmt::format("{}-{}", verb, rank), ""); }
  void kill_rank(int rank) {
    if (ranks[rank].is_running()) ranks[rank].signal(SIGKILL);
    ranks[rank].wait();
  }

  // The one that this rank started, or 0.
  pid_t agent(int rank) const { return started_by(rank, "ferry-agent"); }
  pid_t standby() const { return started_by(0, "ferry-standby"); }
  pid_t started_by(int rank, const std::string& name) const {
    for (const auto& process : std::filesystem::directory_iterator("/proc"))
      if (read_file(process.path() / "comm") == name + '\n' &&
          read_file(process.path() / "environ").find(mark(rank)) != std::string::npos)
        return std::stoi(process.path().filename());
    return 0;
  }
  void signal_agent(int rank, int number) const {
    const pid_t pid = agent(rank);
    ASSERT_NE(pid, 0) << "the agent of rank " << rank << " has ended";
    kill(pid, number);
  }
  void end_job() {
    for (int rank = 0; rank < std::ssize(ranks); ++rank) kill_rank(rank);
    const Instant limit = Clock::now() + 5s;
    // A process that is just being started has no name yet, so one look does not show that there is none.
    for (int misses = 0; misses < 2; std::this_thread::sleep_for(20ms)) {
      const std::string left = what_is_left();
      ASSERT_TRUE(left.empty() || Clock::now() < limit) << left << " is left";
      misses = left.empty() ? misses + 1 : 0;
    }
  }
  std::string what_is_left() const {
    for (int rank = 0; rank < std::ssize(ranks); ++rank)
      if (agent(rank) != 0) return fmt::format("the agent of rank {}", rank);
    return standby() != 0 ? "the standby" : "";
  }

  const Scratch scratch;
  std::deque<Child> ranks;
  std::string wrapper;  // Of the ranks that are started from now on.

 private:
  std::string mark(int rank) const { return fmt::format("TEST_RANK={}/{}", scratch.path(), rank); }
};

// The first agent waits until a stranger has read the name of its socket, and has guessed at that of the second.
TEST_F(Unlaunched, OneSocketsNameDoesNotGiveAwayTheNext) {
  const std::string slow_agent = scratch.write("slow-agent", fmt::format(R"(#!/bin/sh
      awk -v inode=$(stat -Lc %i /proc/$$/fd/4) '$7 == inode {{ print $8 }}' /proc/net/unix >{0}/name
      until test -e {0}/taken || ! test -d {0}; do sleep 0.02; done
      exec {1})",
                                                                         scratch.path(), AGENT_PROGRAM));
  std::filesystem::permissions(slow_agent, std::filesystem::perms::owner_all);
  start_rank(2, "FERRY_AGENT=" + slow_agent);
  start_rank(2);
  std::string name;
  await("the name", [&] { return (name = read_file(scratch / "name")).ends_with("-0\n"); });
  const Fd taken = listen_for_ranks(name.substr(1, name.size() - 3) + '1');
  scratch.write("taken", "");
  for (const Child& rank : ranks) rank.await_output("ready\n");
  end_job();
}

// The agent of a job that has just been finalised keeps its port for a moment.
TEST_F(Unlaunched, APortThatIsAboutToBeFreeIsWaitedFor) {
  Fd earlier = listen_tcp({kLoopback, 0});
  start_rank(1, fmt::format("FERRY_PORT={}", local_endpoint(earlier.get()).port));
  std::this_thread::sleep_for(1s);  // Nothing shows that it has tried.
  earlier = {};
  ranks[0].await_output("ready\n");
  end_job();
}

// mpirun kills the process groups of the ranks that have not crashed, and their agents with them.
TEST_F(Unlaunched, TheFirstAgentDoesNotOutliveTheOthers) {
  start(3);
  signal_agent(1, SIGKILL);
  signal_agent(2, SIGKILL);
  end_job();
}

TEST_F(Unlaunched, TheOthersDoNotOutliveTheFirstAgent) {
  for (int rank = 0; rank < 3; ++rank) start_rank(3, "FERRY_LEASE=1min");
  for (const Child& rank : ranks) rank.await_output("ready");
  signal_agent(0, SIGKILL);
  end_job();
}

TEST_F(Unlaunched, TheStandbyDoesNotOutliveAllAgents) {
  start(3);
  ASSERT_NE(standby(), 0);
  for (int rank : {0, 1, 2}) signal_agent(rank, SIGKILL);
  end_job();
}

TEST_F(Unlaunched, AJobNeedsNoStandbyWhileItsFirstAgentLives) {
  start(2);
  const pid_t pid = standby();
  ASSERT_NE(pid, 0);
  kill(pid, SIGKILL);
  tell(1, "read");
  EXPECT_EQ(ranks[1].wait(), 0);
  end_job();
}

TEST_F(Unlaunched, AStoppedStandbyEndsWithTheJob) {
  start(2);
  const pid_t pid = standby();
  ASSERT_NE(pid, 0);
  kill(pid, SIGSTOP);
  end_job();
}

TEST_F(Unlaunched, AJobOfOneNodeHasNoStandby) {
  for (int rank = 0; rank < 2; ++rank) start_rank(2, "FERRY_RANKS_PER_NODE=2");
  for (const Child& rank : ranks) rank.await_output("ready");
  EXPECT_EQ(standby(), 0);
  end_job();
}

TEST_F(Unlaunched, TheOthersWaitLongerForAFirstAgentThatIsOnlyPaused) {
  for (int rank = 0; rank < 2; ++rank) start_rank(2, "FERRY_EXPEL=2s");
  for (const Child& rank : ranks) rank.await_output("ready");
  signal_agent(0, SIGSTOP);
  std::this_thread::sleep_for(6s);
  signal_agent(0, SIGCONT);
  tell(1, "read");
  EXPECT_EQ(ranks[1].wait(), 0);
  end_job();
}

TEST_F(Unlaunched, TheyWaitForItHoweverLongThePauseLasts) {
  for (int rank = 0; rank < 2; ++rank) start_rank(2, "FERRY_EXPEL=2s");
  for (const Child& rank : ranks) rank.await_output("ready");
  signal_agent(0, SIGSTOP);
  std::this_thread::sleep_for(23s);
  signal_agent(0, SIGCONT);
  tell(1, "read");
  EXPECT_EQ(ranks[1].wait(), 0);
  end_job();
}

TEST_F(Unlaunched, WritesThatCannotBeDeliveredKeepNoAgent) {
  start(3);
  signal_agent(2, SIGKILL);
  for (int rank : {0, 1}) {
    tell(rank, "put");
    ranks[rank].await_output("has put");
  }
  end_job();
}

TEST_F(Unlaunched, AgentsWithoutRanksStayForAPausedNode) {
  start(3);
  kill_rank(0);
  kill_rank(1);
  for (int paused : {2, 0}) {
    signal_agent(paused, SIGSTOP);
    std::this_thread::sleep_for(2500ms);
    signal_agent(paused, SIGCONT);
  }
  tell(2, "read");
  EXPECT_EQ(ranks[2].wait(), 0);
  end_job();
}

TEST_F(Unlaunched, AgentsOutliveWarnings) {
  start(2);
  for (const int number : {SIGHUP, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU, SIGXFSZ, SIGPROF, SIGIO, SIGRTMIN})
    for (int rank : {0, 1}) signal_agent(rank, number);
  tell(0, "read");
  EXPECT_EQ(ranks[0].wait(), 0);
  end_job();
}

TEST_F(Unlaunched, AHardLimitOnOneAgentsTimeFailsEveryRank) {
  start_rank(2);
  wrapper = "prlimit --cpu=3600";
  start_rank(2);
  for (int rank : {0, 1}) tell(rank, "read");
  for (Child& rank : ranks) {
    EXPECT_EQ(rank.wait(), 7);
    EXPECT_THAT(rank.output(), HasSubstr("ulimit -Ht"));
  }
  end_job();
}

TEST_F(Unlaunched, RanksThatDisagreeOnEncryptionAllFail) {
  start_rank(2, "FERRY_ENCRYPT=off");
  start_rank(2);
  for (int rank : {0, 1}) tell(rank, "read");
  for (Child& rank : ranks) {
    EXPECT_EQ(rank.wait(), 7);
    EXPECT_THAT(rank.output(), HasSubstr("disagrees with rank 0 on FERRY_ENCRYPT"));
  }
  end_job();
}

TEST_F(Unlaunched, ALimitOnTimeMayBeSoftOrAccepted) {
  wrapper = "prlimit --cpu=3600:unlimited";
  start_rank(2);
  wrapper = "prlimit --cpu=3600";
  start_rank(2, "FERRY_ACCEPT_CPU_LIMIT=on");
  for (const Child& rank : ranks) rank.await_output("ready");
  end_job();
}

TEST_F(Unlaunched, AJobOfOneNodeRunsUnderAHardLimitOnTime) {
  wrapper = "prlimit --cpu=3600";
  for (int rank = 0; rank < 2; ++rank) start_rank(2, "FERRY_RANKS_PER_NODE=2");
  for (const Child& rank : ranks) rank.await_output("ready");
  end_job();
}

TEST_F(Unlaunched, AnAgentKilledBeforeItJoinsFailsEveryRank) {
  // While the store is stopped, the second agent has its memory and its port, but cannot join.
  const std::string held = write_script(
      scratch, "agent", fmt::format("touch held; until [ -e go ]; do sleep 0.01; done; exec " AGENT_PROGRAM));
  start_rank(2);
  start_rank(2, "FERRY_AGENT=" + held);
  await("the second agent", [&] { return std::filesystem::exists(scratch / "held"); });
  signal_agent(0, SIGSTOP);
  scratch.write("go", "");
  await("the second agent", [&] { return agent(1) != 0; });
  std::this_thread::sleep_for(500ms);
  signal_agent(1, SIGKILL);
  signal_agent(0, SIGCONT);
  for (Child& rank : ranks) {
    EXPECT_EQ(rank.wait(), 7);
    EXPECT_THAT(rank.output(), HasSubstr("ferry-agent did not start"));
  }
  end_job();
}

TEST_F(Unlaunched, AStoreKilledBeforeTheOthersJoinFailsEveryRank) {
  const std::string held = write_script(
      scratch, "agent", fmt::format("touch held; until [ -e go ]; do sleep 0.01; done; exec " AGENT_PROGRAM));
  start_rank(2);
  start_rank(2, "FERRY_AGENT=" + held);
  await("the second agent", [&] { return std::filesystem::exists(scratch / "held"); });
  signal_agent(0, SIGKILL);
  scratch.write("go", "");
  for (Child& rank : ranks) EXPECT_EQ(rank.wait(), 7);
  end_job();
}

// The parameters are the rank, which leads its node or does not, and the exchange after which it dies.
class ARankKilledWhileJoining : public Unlaunched, public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, ARankKilledWhileJoining, testing::Combine(testing::Values(0, 1), testing::Range(6, 9)));

TEST_P(ARankKilledWhileJoining, LeavesNoAgent) {
  const auto [victim, step] = GetParam();
  for (int rank = 0; rank < 4; ++rank)
    start_rank(4, "FERRY_RANKS_PER_NODE=2", rank == victim ? std::to_string(step) : "");
  EXPECT_EQ(ranks[victim].wait(), 128 + SIGKILL);
  end_job();
}

}  // namespace
}  // namespace ferry::test
