// Nodes that answer pings and move no data. Node n starts out mirrored on node n + 1.
#include <fmt/format.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

Shape ring(int nodes, const std::string& expel) {
  return {
      nodes,
      1,
      {"FERRY_LEASE=300ms", "FERRY_EXPEL=" + expel, "FERRY_MIRROR_WIDTH=1", "FERRY_LANES=2", "FERRY_DIRECT_GETS=0"}};
}

bool succeeds(const std::string& command) { return std::system(command.c_str()) == 0; }

void await_status(Job& job, const std::string& line) {
  const auto launcher = job.on(0, [] { return getppid(); });
  const auto command = fmt::format(BINARY_DIRECTORY "/ferry status local-{} | grep -F '{}' >/dev/null", launcher, line);
  await(line, [&] { return succeeds(command); });
}

// Everybody runs the step, and then barriers, until the others hear that the sick node alone has failed.
void expect_expulsion(Job& job, int sick, auto step) {
  job.start_all([=] {
    ferry_status status = step();
    while (status == FERRY_OK) status = ferry_barrier();
    return status;
  });
  for (int rank = 0; rank < job.ranks(); ++rank)
    EXPECT_TRUE(rank == sick || job.finish(rank) == FERRY_ERR_RANKS_FAILED) << "rank " << rank;
  job.note_crash(sick);
  job.on_all([=] { EXPECT_EQ(failed_ranks(), 1u << sick); });
}

// The test, and so its job, runs in a network namespace of its own.
class Network : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0 || !succeeds("ip link set lo up mtu 9000 && nft add table ip ferry"))
      GTEST_SKIP() << "this needs root, network namespaces and nftables";
  }
  void TearDown() override {
    setns(outside_, CLONE_NEWNET);
    close(outside_);
  }

  // Of the connections that others have dialled to that port.
  static void lose_large_packets(int port) {
    ASSERT_TRUE(
        succeeds(fmt::format("nft 'table ip ferry {{ chain in {{ type filter hook input priority 0;"
                             " th dport {0} meta length > 1500 drop; th sport {0} meta length > 1500 drop; }}; }}'",
                             port)));
  }
  static void mend() { ASSERT_TRUE(succeeds("nft flush table ip ferry")); }

 private:
  const int outside_ = open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
};
using BlackHole = Network;
using SlowLink = Network;
using UnreachableNode = Network;

TEST_F(BlackHole, TheEndOfAPhaseDoesNotHang) {
  Job job(ring(4, "3s"));
  const ferry_segment segment = job.allocate(64 * KiB);
  job.on_all([=] {
    EXPECT_OK(ferry_accumulate_begin(segment));
    for (int i = 0; i < 20; ++i) add_pattern({segment, 2, 0}, 64 * KiB, 1);
    EXPECT_OK(patiently(ferry_barrier));
  });
  lose_large_packets(job.port(2));
  expect_expulsion(job, 2, [=] { return ferry_accumulate_end(segment); });
  job.on_all([=] { EXPECT_TRUE(holds_pattern({segment, 2, 0}, 64 * KiB, 80)); });
}

// No node is better off than another, so nothing moves. The README's loop makes none of these calls twice.
TEST_F(BlackHole, BetweenAllNodesOnlyDelaysAPool) {
  Job job({3, 1, {"FERRY_LEASE=1s", "FERRY_TIMEOUT=1s", "FERRY_EXPEL=10min"}});
  const ferry_address sums = {job.allocate(64 * KiB), 1, 0}, other = {job.allocate(64 * KiB), 1, 0};
  static ferry_tasks pool;
  static int64_t task;
  const auto in_an_outage = [&](ferry_address to, auto step) {
    for (int node = 0; node < 3; ++node) lose_large_packets(job.port(node));
    job.on(0, [=] { add_pattern(to, 64 * KiB, 1); });
    job.start_all(step);
    std::this_thread::sleep_for(std::chrono::seconds(2));
    mend();
    job.finish_all();
  };
  in_an_outage(other, [=] { ASSERT_OK(ferry_tasks_begin(1, &sums.segment, 1, &pool)); });
  job.on(0, [] { EXPECT_OK(ferry_tasks_next(pool, &task)); });
  in_an_outage(sums, [] {
    ASSERT_OK(ferry_tasks_next(pool, &task));
    EXPECT_EQ(task, -1);
  });
  in_an_outage(other, [] { ASSERT_OK(ferry_tasks_end(pool)); });
  job.on(1, [=] { EXPECT_TRUE(holds_pattern(sums, 64 * KiB, 1)); });
}

TEST_F(BlackHole, ALargeCollectiveDoesNotHang) {
  for (int sick : {0, 2}) {  // The root of the tree, and a leaf.
    Job job(ring(4, "3s"));
    job.on_all([] { EXPECT_OK(ferry_barrier()); });
    lose_large_packets(job.port(sick));
    expect_expulsion(job, sick, [] {
      std::vector<int64_t> values(4096);
      return ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM);
    });
    mend();
  }
}

TEST_F(BlackHole, TheShardsMoveAndComeBackWhenItIsMended) {
  Job job(ring(4, "10min"));
  const ferry_address far = {job.allocate(64 * KiB), 2, 0};
  lose_large_packets(job.port(2));
  job.on(0, [=] { add_pattern(far, 64 * KiB, 1), flush(2); });
  await_status(job, "node 2 is half-failed: pings pass, but large messages to or from nodes 0-1, 3 do not");
  mend();
  job.await_home(far, 0);
  job.on_all([=] {
    EXPECT_OK(patiently(ferry_barrier));
    EXPECT_TRUE(holds_pattern(far, 64 * KiB, 1));
  });
}

// A probe waits behind a whole window of writes, for nearly twice as long as a path may stand still.
TEST_F(SlowLink, IsNoHalfFailure) {
  std::ofstream("/proc/sys/net/ipv4/tcp_wmem") << "4096 32768 32768";  // So that pings do not queue for long.
  if (!succeeds("tc qdisc add dev lo root tbf rate 8mbit burst 20k latency 1s")) GTEST_SKIP() << "this needs tc's tbf";
  Job job(ring(3, "3s"));
  const ferry_address far = {job.allocate(4 * MiB, {.unmirrored = 1}), 2, 0};
  job.on(0, [=] { put_pattern(far, 4 * MiB, 1), flush(2); });
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 0);
}

// Its connections have timed out by the failover, and the new ones are refused by the network while they are dialled.
TEST_F(UnreachableNode, CostsTheOthersNoCore) {
  Job job(ring(3, "10min"));
  job.allocate(8);
  ASSERT_TRUE(
      succeeds(fmt::format("nft 'table ip ferry {{ chain in {{ type filter hook input priority 0;"
                           " th dport {0} reject with icmp type host-unreachable; th sport {0} drop; }}; }}'",
                           job.port(1))));
  await("a failover", [&] { return job.counter(0, &ferry_counters::failovers) > 0; });
  job.on(0, [] {
    const uint64_t before = node_counters().agent_cpu_ns;
    sleep(6);
    EXPECT_LT(node_counters().agent_cpu_ns - before, 600'000'000u);
  });
  mend();
}

// Stops one thread of an agent, for as long as this lives.
class StuckLane {
 public:
  StuckLane(pid_t agent, int lane) {
    await("the lane to start", [&] {
      for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", agent))) {
        std::string name;
        std::ifstream(task.path() / "comm") >> name;
        if (name == fmt::format("ferry-lane-{}", lane)) thread_ = std::stoi(task.path().filename());
      }
      return thread_ != 0;
    });
    holds_ = ptrace(PTRACE_SEIZE, thread_, 0, 0) == 0 && ptrace(PTRACE_INTERRUPT, thread_, 0, 0) == 0 &&
             waitpid(thread_, nullptr, __WALL) == thread_;
  }
  ~StuckLane() { ptrace(PTRACE_DETACH, thread_, 0, 0); }

  bool holds() const { return holds_; }
  void await_exit() const {
    await("the agent to end", [this] { return waitpid(thread_, nullptr, __WALL | WNOHANG) == thread_; });
  }

 private:
  pid_t thread_ = 0;
  bool holds_ = false;
};

TEST(HalfFailure, AStuckLaneCostsItsNodeItsShardsUntilItRunsAgain) {
  Job job(ring(3, "10min"));
  Load load(job);
  {
    const StuckLane lane(job.agent(1), 1);
    if (lane.holds()) job.await_rounds(30, {1});
  }
  job.await_rounds(30);
  load.stop();
  job.await_home({load.segment(), 1, 0}, 0);
  load.audit();
}

TEST(HalfFailure, AnAgentWithAStuckLaneIsExpelledAndEnds) {
  Job job(ring(3, "5s"));
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  const StuckLane lane(job.agent(1), 0);
  if (!lane.holds()) GTEST_SKIP() << "this system does not allow ptrace";
  await_status(job, "node 1 is half-failed: its lane 0 is stuck");
  job.note_crash(1);
  job.expect_failures_reported();
  lane.await_exit();
}

TEST(HalfFailure, AStuckLaneThatTheJobMustWaitForIsNamed) {
  Job job(ring(1, "5s"));
  job.on_all([] { EXPECT_OK(ferry_barrier()); });
  const StuckLane lane(job.agent(0), 0);
  if (!lane.holds()) GTEST_SKIP() << "this system does not allow ptrace";
  await("the agent's advice", [&] { return job.output().find("a lane is stuck; if") != std::string::npos; });
}

TEST(HalfFailure, AnAgentWithoutDescriptorsLosesItsShardsUntilItHasSome) {
  Shape shape = ring(6, "10min");
  shape.settings.push_back(WITHOUT_DESCRIPTORS);
  Job job(shape);
  const ferry_address far = {job.allocate(KiB), 4, 0};
  rlimit usual{};
  ASSERT_EQ(prlimit(job.agent(4), RLIMIT_NOFILE, nullptr, &usual), 0);
  const rlimit none{3, usual.rlim_max};
  ASSERT_EQ(prlimit(job.agent(4), RLIMIT_NOFILE, &none, nullptr), 0);
  job.on(1, [=] { add_pattern(far, KiB, 1), flush(4); });
  await_status(job, "node 4 is half-failed: it has no descriptors");
  ASSERT_EQ(prlimit(job.agent(4), RLIMIT_NOFILE, &usual, nullptr), 0);
  job.await_home(far, 1);
  job.on_all([=] {
    EXPECT_OK(patiently(ferry_barrier));
    EXPECT_TRUE(holds_pattern(far, KiB, 1));
  });
}

}  // namespace
}  // namespace ferry::test
