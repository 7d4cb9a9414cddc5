// Jobs on several machines, each of which is a launcher on this one.
#include <deque>
#include <thread>

#include "launcher/rig.h"
#include "memory/node/welcome.h"
#include "store/etcd_cluster.h"
#include "store/relay.h"

namespace ferry::test {
namespace {

const std::string kSecretText = "open sesame, and be quick about it";

class Machines : public testing::Test {
 protected:
  explicit Machines(int members = 1, EtcdCluster::Security security = {}) : etcd(members, security) {}

  std::string common_options() const {
    return fmt::format("--nodes 2 --interface lo --secret-file {} {}", secret_file, etcd.options());
  }
  Launcher& start(int machine, const std::string& options, const std::string& environment = "") {
    return machines.emplace_back(
        fmt::format("{} --job job --machines 3 --machine {} {}", common_options(), machine, options), program.command(),
        environment);
  }
  void start_all(const std::string& options = "", const std::string& environment = "") {
    for (int machine = 0; machine < 3; ++machine) start(machine, options, environment);
    for (int machine = 0; machine < 3; ++machine) await_ranks(machines[machine], 2 * machine, 2 * machine + 1);
  }
  void expect_success_on(std::initializer_list<int> indices, const std::string& message = "") {
    program.finish();
    for (int index : indices) machines[index].expect_end(0, message);
    EXPECT_TRUE(etcd.keys().empty());
  }

  EtcdCluster etcd;
  const Scratch scratch;
  const std::string secret_file = scratch.write("secret", kSecretText);
  const Barriers program;
  std::deque<Launcher> machines;
};

class MachinesWithThreeMembers : public Machines {
 protected:
  MachinesWithThreeMembers() : Machines(3) {}
};

class SecureMachines : public Machines {
 protected:
  SecureMachines() : Machines(1, EtcdCluster::Security::certificates_and_password) {}
};

TEST_F(Machines, AreNumberedInOrderAndKeepTheSecretToThemselves) {
  start_all();
  EXPECT_THAT(machines[2].output(), HasSubstr("rank 5 of 6 is on node 5"));
  EXPECT_EQ(machines[1].node(0)["node"], 2);

  std::string exposed;
  for (const auto& entry : etcd.keys()) exposed += entry.key + entry.value;
  for (const char* file : {"cmdline", "environ"})
    for (pid_t pid : {machines[0].node(0)["agent"], machines[0].node(0)["ranks"][0]})
      exposed += read_file(fmt::format("/proc/{}/{}", pid, file));
  EXPECT_THAT(exposed, Not(HasSubstr("sesame")));
  EXPECT_THAT(exposed, Not(HasSubstr("736573616d65")));
  expect_success_on({0, 1, 2});
}

TEST_F(Machines, OutliveAStrangerWhoDeletesOneBatchOfTheirLog) {
  start_all();
  const auto keys = etcd.keys();
  const auto batch = std::ranges::find_if(keys, [](const auto& one) {
    return one.key.find("/log/") != std::string::npos && !one.key.ends_with("/head");
  });
  ASSERT_NE(batch, keys.end());
  etcd.control("del " + batch->key);
  await("the batch", [&] { return std::ranges::count(etcd.keys(), batch->key, &EtcdClient::Entry::key) == 1; });
  expect_success_on({0, 1, 2});
}

TEST_F(SecureMachines, LogInOverTls) {
  start_all();
  expect_success_on({0, 1, 2});
}

TEST_F(Machines, TakeTheirPlacesFromSlurm) {
  for (int machine = 0; machine < 2; ++machine)
    machines.emplace_back(
        common_options(), program.command(),
        fmt::format("SLURM_JOB_ID=77 SLURM_STEP_ID=3 SLURM_STEP_NUM_NODES=2 SLURM_NODEID={}", machine));
  machines[1].await_output("rank 3 of 4");
  EXPECT_THAT(etcd.keys().at(0).key, testing::StartsWith("/ferry/slurm-77.3/"));
  expect_success_on({0, 1});
}

TEST_F(Machines, UseTheAddressAndPortsThatTheyAreGiven) {
  const std::string& url = etcd.access().urls[0];
  const std::string address = url.substr(7, url.rfind(':') - 7);  // No other test has this one.
  Launcher job(
      fmt::format("--nodes 2 --job job --machine 0 --machines 1 --interface {} --port 14000 --secret-file {} {}",
                  address, secret_file, etcd.options()),
      program.command());
  EXPECT_EQ(job.node(1)["port"], 14001);
  shell(fmt::format(": </dev/tcp/{}/14001", address));
  program.finish();
  job.expect_end(0);
}

// Otherwise a mutex that the first run saved while it was locked would seem to be held in the second.
TEST_F(Machines, GiveSegmentsNewIdsInAJobOfTheSameNameAndSecret) {
  const auto first_handle = [&] {
    Launcher job(common_options() + " --job job --machine 0 --machines 1", FIRST_SEGMENT_PROGRAM);
    const std::string words = "the handle is ";
    job.expect_end(0, words);
    return job.output().substr(job.output().find(words) + words.size(), 16);
  };
  EXPECT_NE(first_handle(), first_handle());
}

TEST_F(Machines, ADeathEndsTheJobEverywhere) {
  start_all();
  machines[1].signal_rank(1, 0, SIGKILL);
  for (Launcher& machine : machines) machine.expect_end(137, "rank 3 (node 3)");
  EXPECT_TRUE(etcd.keys().empty());
}

TEST_F(Machines, ADestroyedMachinePreventsNeitherTheEndNorTheCleanUp) {
  start_all("--survive", "FERRY_LEASE=1s FERRY_EXPEL=4s");
  machines[0].signal(SIGKILL);
  machines[1].await_output("node 0 has been expelled");
  expect_success_on({1, 2}, "ranks 0-1 did not survive");
}

TEST_F(Machines, AMachineThatShutsDownLeavesTheOthersRunning) {
  start_all("--survive");
  machines[2].signal(SIGTERM);
  machines[2].expect_end(143, "this machine leaves the job");
  expect_success_on({0, 1}, "ranks 4-5 did not survive");
}

TEST_F(Machines, AMachineRejoinsEmpty) {
  start_all("--survive");
  machines[1].signal(SIGKILL);
  await("the machine to be down", [&] { return machines[1].has_left_nothing(); });
  EXPECT_TRUE(start(1, "--survive --rejoin").node(1)["ranks"].empty());
  expect_success_on({0, 2, 3}, "ranks 2-3 did not survive");
}

// With a node each, two launchers would not know that the other still needs their copies.
TEST_F(Machines, OneThatStillHasANodeDoesNotRejoin) {
  start_all("--survive");
  machines[1].signal_node(1, SIGKILL);
  machines[0].await_output("node 3 has died");
  start(1, "--survive --rejoin").expect_end(1, "node 2 is still running");
  expect_success_on({0, 1, 2}, "rank 3 did not survive");
}

// The others are paused for a moment, so that the machine that rejoins is the first to reach etcd.
TEST_F(Machines, OneThatRejoinsLetsTheOthersPutBackWhatEtcdHasLost) {
  start_all("--survive");
  etcd.back_up(0);
  for (int node : {0, 1}) machines[2].signal_node(node, SIGKILL);
  for (int node : {4, 5}) machines[0].await_output(fmt::format("node {} has died", node));
  machines[2].wait();
  for (int machine : {0, 1}) machines[machine].signal(SIGSTOP);
  etcd.kill(0);
  etcd.restore(0);
  etcd.start(0);
  Launcher& again = start(2, "--survive --rejoin", "FERRY_LOG=info");
  again.await_output("looking for earlier agents");
  std::this_thread::sleep_for(200ms);
  for (int machine : {0, 1}) machines[machine].signal(SIGCONT);
  again.node(0);
  expect_success_on({0, 1, 3}, "ranks 4-5 did not survive");
}

// The backup has just what machine 0 knows. The others answer it, but do not reach etcd for a long time.
TEST_F(Machines, OneThatWasExpelledDoesNotBelieveAnEtcdThatHasForgottenIt) {
  Relay relay(etcd.access().urls[0]);
  for (int machine = 0; machine < 3; ++machine)
    machines.emplace_back(
        fmt::format("--interface lo --secret-file {} --etcd {} --job job --machines 3 --machine {} --survive",
                    secret_file, machine == 0 ? etcd.access().urls[0] : relay.url(), machine),
        program.command(), "FERRY_LEASE=2s FERRY_EXPEL=4s");
  for (int machine = 0; machine < 3; ++machine) await_ranks(machines[machine], machine, machine);
  machines[0].node(0);
  machines[0].signal(SIGSTOP);
  etcd.back_up(0);
  relay.hang_up();
  etcd.kill(0);  // No news waits in its sockets.
  // So that it has something to append. The others see this at once, so it must follow the backup.
  machines[0].signal_node(0, SIGKILL);
  etcd.start(0);
  for (int machine : {1, 2}) machines[machine].await_output("node 0 has been expelled");
  relay.cut();
  etcd.kill(0);
  etcd.restore(0);
  etcd.start(0);
  machines[0].signal(SIGCONT);
  machines[0].await_output("waits for what others know (machines 1, 2)");
  relay.heal();
  machines[1].await_output("putting it back");
  expect_success_on({1, 2}, "rank 0 did not survive");
}

// Most of them have deputies. With this lease, nobody may have to wait for another.
TEST_F(Machines, ManyGoOnAtOnceAfterARestartOfEtcd) {
  constexpr int kMachines = 10;
  for (int machine = 0; machine < kMachines; ++machine)
    machines.emplace_back(
        fmt::format("--interface lo --secret-file {} {} --job job --machines {} --machine {} --survive", secret_file,
                    etcd.options(), kMachines, machine),
        program.command(), "FERRY_LEASE=10min FERRY_EXPEL=1h");
  for (int machine = 0; machine < kMachines; ++machine) await_ranks(machines[machine], machine, machine);
  etcd.kill(0);
  etcd.start(0);
  expect_success_on({0, 1, 2, 3, 4, 5, 6, 7, 8, 9});
}

TEST_F(MachinesWithThreeMembers, OutliveOneMemberAndWaitForAll) {
  start_all("--survive");
  etcd.signal(0, SIGSTOP);
  machines[0].signal_node(0, SIGKILL);
  machines[2].await_output("node 0 has died");

  for (int member = 0; member < 3; ++member) etcd.kill(member);
  machines[1].await_output("no member of etcd answers");
  program.finish();
  for (int member = 0; member < 3; ++member) etcd.start(member);
  expect_success_on({0, 1, 2}, "rank 0 did not survive");
}

TEST_F(Machines, DoNotWaitForEverForLastWordsThatEtcdCannotCarry) {
  program.finish();
  const std::string rank =
      fmt::format("sh -c '{} && until test -e {}; do sleep 0.02; done'", program.command(), scratch / "exit");
  for (int machine = 0; machine < 2; ++machine)
    machines.emplace_back(fmt::format("{} --job job --machines 2 --machine {}", common_options(), machine), rank,
                          "FERRY_LEASE=1s FERRY_EXPEL=3s");
  for (Launcher& machine : machines) machine.await_output("is done");
  for (Launcher& machine : machines) {
    const std::string agent = fmt::format("/proc/{}", machine.node(0)["agent"].get<pid_t>());
    await("the agent to end", [&] { return !std::filesystem::exists(agent); });
  }
  etcd.kill(0);
  scratch.write("exit", "");
  for (Launcher& machine : machines) machine.expect_end(1, "not known here");
}

// Two builds of one version may differ in it.
TEST_F(Machines, MustAgreeOnTheProtocol) {
  start(0, "");
  start(1, "--survive");
  for (Launcher& machine : machines) machine.expect_end(1, fmt::format("protocol {})", kProtocolVersion & 0xffff));
}

TEST_F(Machines, SayWhyTheyCannotStart) {
  start(0, "");
  start(1, "--ranks-per-node 2");
  for (Launcher& machine : machines) machine.expect_end(1, "the machines disagree");
  start(0, "--start-timeout 1s").expect_end(1, "machines 1, 2 of job job did not turn up");
  start(1, "--survive --rejoin").expect_end(1, "nothing to rejoin");
  start(3, "").expect_end(2, "less than --machines 3");

  Launcher& waiting = start(0, "");
  await("machine 0 to wait", [&] { return !etcd.keys().empty(); });
  waiting.signal(SIGINT);
  waiting.expect_end(130, "interrupted");
  EXPECT_TRUE(etcd.keys().empty());

  etcd.kill(0);
  start(0, "--start-timeout 1s").expect_end(1, "etcd at " + etcd.access().urls[0]);
}

}  // namespace
}  // namespace ferry::test
