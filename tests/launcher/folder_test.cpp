// Jobs whose machines meet in a folder, and keep their own log.
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <deque>
#include <thread>

#include "launcher/rig.h"
#include "net/socket.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;

const std::string kQuick = "FERRY_LEASE=500ms FERRY_EXPEL=2s FERRY_TIMEOUT=1s ";

class Folder : public testing::Test {
 protected:
  Launcher& start(int machine, const std::string& options = "--survive", const std::string& environment = "") {
    return machines.emplace_back(fmt::format("--meet-in {} --interface lo --job job --machines {} --machine {} {}",
                                             shared.path(), count, machine, options),
                                 program.command(), environment + (has_etcd ? "" : " FERRY_KEEPERS=one"));
  }
  void start_all(const std::string& options = "--survive", const std::string& environment = "") {
    const std::size_t first = machines.size();
    for (int machine = 0; machine < count; ++machine) start(machine, options, environment);
    for (int machine = 0; machine < count; ++machine) await_ranks(machines[first + machine], machine, machine);
    // The pid file can come after the ranks' output, and a launcher that a test has stopped would never write it.
    for (int machine = 0; machine < count; ++machine) machines[first + machine].node(0);
  }
  void expect_success_on(std::initializer_list<int> indices) {
    program.finish();
    for (int index : indices) machines[index].expect_end(0);
    EXPECT_TRUE(fs::is_empty(private_folder));
  }
  nlohmann::json decision() const {
    return nlohmann::json::parse(shell("cat " + private_folder + "/job-job.*/.call"))["decision"];
  }

  bool has_etcd = false;
  int count = 3;
  const Scratch shared;
  const std::string private_folder = shared / fmt::format(".ferry-{}", geteuid());
  const Barriers program;
  std::deque<Launcher> machines;
};

// Each rank has finalised, and then waits until the test gives it a status to exit with.
class AfterTheJob : public Folder {
 protected:
  void finalise_all(const std::string& options, const std::string& expel = "FERRY_EXPEL=4s") {
    program.finish();
    const std::string rank = fmt::format("sh -c '{} && until test -s {}; do sleep 0.02; done; exit $(cat {})'",
                                         program.command(), scratch / "$M", scratch / "$M");
    for (int machine = 0; machine < 3; ++machine)
      machines.emplace_back(fmt::format("--meet-in {} --interface lo --job job --machines 3 --machine {} {}",
                                        shared.path(), machine, options),
                            rank, fmt::format("FERRY_LEASE=1s {} M={}", expel, machine));
    for (Launcher& machine : machines) machine.await_output("is done");
    for (Launcher& machine : machines) {
      const std::string agent = fmt::format("/proc/{}", machine.node(0)["agent"].get<pid_t>());
      await("the agent to end", [&] { return !fs::exists(agent); });
    }
  }
  void let_exit(int machine, int status) { scratch.write(std::to_string(machine), std::to_string(status)); }

  const Scratch scratch;
};

TEST_F(AfterTheJob, ARejoinDoesNotSpeakForAMachineThatIsStillThere) {
  finalise_all("--survive");
  start(2, "--survive --rejoin").expect_end(1, "nothing to rejoin");
  for (int machine : {0, 1, 2}) let_exit(machine, 0);
  for (int machine : {0, 1, 2}) {
    machines[machine].expect_end(0);
    EXPECT_THAT(machines[machine].output(), Not(HasSubstr("did not survive")));
  }
}

TEST_F(AfterTheJob, ARankThatFailsGivesEveryMachineItsStatus) {
  finalise_all("");
  let_exit(0, 0), let_exit(1, 0), let_exit(2, 3);
  for (Launcher& machine : machines) machine.expect_end(3, "rank 2");
}

TEST_F(AfterTheJob, ARankThatFailsLetsTheFiltersOfOtherMachinesFinish) {
  const auto once = [&](const char* name) {
    return fmt::format("until test -e {}; do sleep 0.02; done", scratch / name);
  };
  const std::string endings[] = {
      fmt::format("exec 3> >(cat; echo alone; {}; sleep 0.2; echo filtered)", once("finish")),
      once("fail") + "; exit 3"};
  program.finish();
  for (int machine : {0, 1})
    machines.emplace_back(
        fmt::format("--meet-in {} --interface lo --job job --machines 2 --machine {}", shared.path(), machine),
        fmt::format("bash -c '{}; {}'", program.command(), endings[machine]));
  machines[0].await_output("alone");
  const std::string agent = fmt::format("/proc/{}", machines[0].node(0)["agent"].get<pid_t>());
  await("the agent to end", [&] { return !fs::exists(agent); });
  scratch.write("fail", "");
  machines[0].await_output("has ended the job");
  scratch.write("finish", "");
  machines[0].expect_end(3, "filtered\n");
  machines[1].expect_end(3);
}

TEST_F(AfterTheJob, AMachineThatDiesIsNotTakenForASuccess) {
  finalise_all("");
  machines[2].signal(SIGKILL);
  let_exit(0, 0), let_exit(1, 0);
  for (int machine : {0, 1}) machines[machine].expect_end(1, "not known");
}

TEST_F(AfterTheJob, NoMachineSucceedsIfEveryRankIsKilled) {
  finalise_all("--survive");
  for (Launcher& machine : machines) machine.signal_rank(0, 0, SIGKILL);
  for (Launcher& machine : machines) machine.expect_end(1, "no rank survived");
}

TEST_F(AfterTheJob, OneSurvivorIsEnoughForEveryMachine) {
  finalise_all("--survive");
  machines[0].signal(SIGKILL);
  machines[1].signal_rank(0, 0, SIGKILL);
  let_exit(2, 0);
  for (int machine : {1, 2}) machines[machine].expect_end(0, "ranks 0-1 did not survive");
}

TEST_F(AfterTheJob, AMachineWhoseRanksAWarningHasEndedHasLeft) {
  finalise_all("--survive");
  machines[2].signal(SIGTERM);
  machines[2].await_output("passing SIGTERM on");
  let_exit(0, 0), let_exit(1, 0);
  for (int machine : {0, 1}) machines[machine].expect_end(0);
  machines[2].expect_end(143);
}

// The log shows all these ranks as failed, since none calls ferry_finalize.
TEST_F(Folder, ARankThatDoesNotFinaliseIsASurvivorForEveryMachine) {
  for (int machine = 0; machine < 3; ++machine)
    machines.emplace_back(fmt::format("--meet-in {} --interface lo --job job --machines 3 --machine {} --survive",
                                      shared.path(), machine),
                          machine == 0 ? "sh -c 'kill -KILL $$'" : program.command(fmt::format("{} 0", machine)),
                          "FERRY_KEEPERS=one");
  for (Launcher& machine : machines) machine.expect_end(0, "ferry: rank 0 did not survive");
}

// Its launcher is paused, as if cut off, after its last word and before that of the others.
TEST_F(AfterTheJob, TheLogStaysForAMachineThatHasYetToHearTheOthers) {
  finalise_all("", "FERRY_EXPEL=1h");
  let_exit(2, 0);
  await("its processes to end", [&] { return machines[2].processes() <= 2; });
  std::this_thread::sleep_for(1s);  // Nothing shows that it has said so.
  machines[2].signal(SIGSTOP);
  let_exit(0, 0), let_exit(1, 0);
  std::this_thread::sleep_for(12s);  // Longer than the wait after an abort.
  EXPECT_TRUE(machines[0].is_running());
  machines[2].signal(SIGCONT);
  for (Launcher& machine : machines) machine.expect_end(0);
}

TEST_F(Folder, NoMachineSucceedsIfTheOthersHaveCrashedUnnoticed) {
  start_all("--survive", "FERRY_LEASE=1s FERRY_EXPEL=3s");
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has died");
  machines[2].signal(SIGKILL);
  await("its processes to end", [&] { return machines[2].processes() == 0; });
  machines[1].signal_node(0, SIGKILL);
  for (int machine : {0, 1}) machines[machine].expect_end(1);
}

TEST_F(Folder, EmptyAgentsAreNotStartedForEver) {
  start_all("--survive --restart-agents", "FERRY_LEASE=2s FERRY_EXPEL=7s");
  for (int machine : {1, 2}) machines[machine].signal(SIGKILL);
  machines[0].signal_node(0, SIGKILL);
  machines[0].expect_end(1, "no other machine answers");
}

TEST_F(Folder, NoMachineSucceedsIfNoAgentStarts) {
  has_etcd = true;
  for (int machine = 0; machine < 3; ++machine) start(machine, "--survive", "FERRY_AGENT=/bin/false");
  for (Launcher& machine : machines) machine.expect_end(1, "no rank survived");
}

// Machine 2 is slow to hear of the last deaths, and the other two would take etcd with them.
TEST_F(Folder, TheLogStaysForAMachineThatHasYetToHearThatNobodySurvived) {
  has_etcd = true;
  const Scratch scratch;
  const std::string agent = scratch.write(
      "agent",
      fmt::format("#!/bin/sh\nuntil test -e {0}/go || ! test -d {0}; do sleep 0.02; done\nexit 1\n", scratch.path()));
  fs::permissions(agent, fs::perms::owner_all);
  for (int machine = 0; machine < 3; ++machine)
    start(machine, "--survive", "FERRY_AGENT=" + (machine < 2 ? agent : "/bin/false"));
  machines[0].await_output("node 2 has died");
  machines[2].signal(SIGSTOP);
  scratch.write("go", "");
  machines[0].await_output("node 1 has died");
  machines[1].await_output("node 0 has died");
  std::this_thread::sleep_for(3s);  // Nothing shows that they wait.
  EXPECT_TRUE(machines[0].is_running() && machines[1].is_running());
  machines[2].signal(SIGCONT);
  for (Launcher& machine : machines) machine.expect_end(1, "no rank survived");
}

// Machine 2 reads of the deaths together with the others' last words.
TEST_F(Folder, ANodeThatHasDiedIsNotSaidToHaveLeft) {
  has_etcd = true;
  start_all();
  machines[2].signal_node(0, SIGKILL);
  for (int machine : {0, 1}) machines[machine].await_output("node 2 has died");
  machines[2].signal(SIGSTOP);
  for (int machine : {0, 1}) machines[machine].signal_node(0, SIGKILL);
  for (int machine : {0, 1}) machines[machine].await_output(fmt::format("node {} has ", 1 - machine));
  std::this_thread::sleep_for(500ms);  // Nothing shows that they have said them.
  machines[2].signal(SIGCONT);
  for (Launcher& machine : machines) machine.expect_end(1, "no rank survived");
  for (Launcher& machine : machines) EXPECT_THAT(machine.output(), Not(HasSubstr("has left")));
}

class FolderWithEtcd : public Folder {
 protected:
  FolderWithEtcd() { has_etcd = true; }

  int call_member(int member, const std::string& options) const {
    return Child(fmt::format("curl --silent --fail --insecure --noproxy '*' {} https://127.0.0.1:{}/version", options,
                             decision()["keepers"][member]["port"].get<int>()))
        .wait();
  }
  std::string id_of_member(int member) const {
    const std::string status =
        shell(fmt::format("curl -sk --noproxy '*' {} -d {{}} https://127.0.0.1:{}/v3/maintenance/status", with_key(),
                          decision()["keepers"][member]["port"].get<int>()));
    return nlohmann::json::parse(status).at("header").at("member_id");
  }
  std::string with_key() const {
    return fmt::format("--cert {} --key {}", shared.write("certificate", decision()["certificate"]),
                       shared.write("key", decision()["key"]));
  }
};

TEST_F(Folder, IsPrivateAndLeftEmpty) {
  start_all();
  EXPECT_THAT(machines[0].output(), HasSubstr("this job cannot outlive machine 0 ("));
  constexpr fs::perms kOthers = fs::perms::group_all | fs::perms::others_all;
  for (const auto& entry : fs::recursive_directory_iterator(shared.path()))
    EXPECT_EQ(entry.status().permissions() & kOthers, fs::perms::none) << entry.path();
  expect_success_on({0, 1, 2});
}

// Each machine would call itself in place of the others.
TEST_F(Folder, AnAddressThatNamesNoMachineIsRefused) {
  Launcher(fmt::format("--meet-in {} --interface 0.0.0.0 --job job --machines 1 --machine 0", shared.path()), "true")
      .expect_end(1, "no interface 0.0.0.0");
}

TEST_F(Folder, ThatOthersCanEnterIsRefused) {
  const Scratch elsewhere;
  fs::create_directory_symlink(elsewhere.path(), private_folder);
  start(0).expect_end(1, "nobody else can enter");
  fs::remove(private_folder);
  fs::create_directory(private_folder);
  chmod(private_folder.c_str(), 0750);
  start(1).expect_end(1, "nobody else can enter");
  EXPECT_TRUE(fs::is_empty(private_folder) && fs::is_empty(elsewhere.path()));
}

TEST_F(Folder, OfAnEarlierJobIsNotBelieved) {
  start_all();
  const auto old_secret = decision()["secret"];
  for (Launcher& machine : machines) machine.signal(SIGSTOP);
  for (Launcher& machine : machines) machine.signal(SIGKILL);
  start(1, "--survive --start-timeout 300ms").expect_end(1, "machine 0 of job job did not turn up");

  for (int machine : {2, 1, 0}) start(machine);
  await_ranks(machines.back(), 0, 0);
  EXPECT_NE(decision()["secret"], old_secret);
  expect_success_on({4, 5, 6});
}

TEST_F(Folder, OfAnEarlierJobThatNeverStartedIsNotBelieved) {
  const auto answers = [&] { return shell(fmt::format("find {} -name '[0-2]-*' | wc -l", shared.path())); };
  start(0);
  start(1);
  await("two answers", [&] { return answers() == "2\n"; });
  for (Launcher& machine : machines) machine.signal(SIGKILL);
  start(2);
  await("an answer to the dead call", [&] { return answers() == "3\n"; });
  start(0);
  start(1);
  expect_success_on({2, 3, 4});
}

TEST_F(Folder, ALauncherThatIsKilledWhileItWaitsCanComeAgain) {
  const auto answers = [&] { return shell(fmt::format("find {} -name '1-*'", shared.path())); };
  start(0);
  start(1);
  await("its answer", [&] { return !answers().empty(); });
  const std::string of_the_dead = answers();
  machines[1].signal(SIGKILL);
  machines[1].wait();
  start(1);
  await("a new answer", [&] { return !machines[0].is_running() || (!answers().empty() && answers() != of_the_dead); });
  start(2, "--survive --start-timeout 30s");
  expect_success_on({0, 2, 3});
}

// An agent that waits while the file `hold` exists, as in a pause or a cut.
std::string agent_that_waits(const Scratch& scratch) {
  const std::string script = scratch.write(
      "agent", fmt::format("#!/bin/sh\n: >{}\nwhile test -e {}; do sleep 0.02; done\nexec {}\n", scratch / "started",
                           scratch / "hold", (fs::path(FERRY_PROGRAM).parent_path() / "ferry-agent").string()));
  fs::permissions(script, fs::perms::owner_all);
  return "FERRY_AGENT=" + script;
}

TEST_F(Folder, OfTwoLaunchersForOneMachineTheEarlierGoes) {
  const std::string options = "--survive --restart-agents";
  start_all(options, kQuick);
  machines[2].signal(SIGSTOP);
  machines[2].signal_node(0, SIGSTOP);
  machines[1].await_output("node 2 has been expelled");
  start(2, options + " --rejoin", kQuick).node(0);
  machines[2].signal_node(0, SIGCONT);
  machines[2].signal(SIGCONT);
  machines[2].expect_end(0, "another launcher has rejoined");
  EXPECT_THAT(machines[2].output(), Not(HasSubstr("starting an empty agent")));
  expect_success_on({0, 1, 3});
}

// The log, which outlives the others in the folder, has their nodes alive for ever.
TEST_F(Folder, ALauncherThatWasReplacedDoesNotOutliveTheJob) {
  count = 2, has_etcd = true;
  const std::string options = "--survive --restart-agents";
  start_all(options, kQuick);
  machines[1].signal(SIGSTOP);
  machines[1].signal_node(0, SIGKILL);
  start(1, options + " --rejoin", kQuick).node(0);
  for (int other : {0, 2}) machines[other].signal(SIGKILL);
  machines[1].signal(SIGCONT);
  machines[1].expect_end(1, "what became of the job is not known");
}

TEST_F(Folder, AKeeperThatWasReplacedLeavesWhenItIsWarned) {
  count = 2, has_etcd = true;
  start_all();
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has died");
  start(0, "--survive --rejoin").node(0);
  machines[0].await_output("another launcher has rejoined");
  machines[0].signal(SIGTERM);
  machines[0].expect_end(128 + SIGTERM);
  expect_success_on({1, 2});
}

// The first has found the place free, and is then paused. Its agent is ready before that of the second.
TEST_F(Folder, TwoRejoinsAtOnceGiveAMachineOneLauncher) {
  count = 2, has_etcd = true;
  const Scratch one, other;
  for (const Scratch* scratch : {&one, &other}) scratch->write("hold", "");
  start_all("--survive", kQuick);
  machines[1].signal(SIGKILL);
  machines[0].await_output("node 1 has been expelled");
  Launcher& first = start(1, "--survive --rejoin", kQuick + agent_that_waits(one));
  await("its agent", [&] { return fs::exists(one / "started"); });
  first.signal(SIGSTOP);
  Launcher& second = start(1, "--survive --rejoin", kQuick + agent_that_waits(other));
  await("its agent", [&] { return fs::exists(other / "started"); });
  fs::remove(one / "hold");
  first.signal(SIGCONT);
  first.expect_end(0, "another launcher has rejoined");
  fs::remove(other / "hold");
  second.node(0);
  expect_success_on({0, 3});
}

TEST_F(Folder, ARestartedAgentThatComesLateDoesNotDeposeItsReplacement) {
  const Scratch scratch;
  for (int machine : {0, 1}) start(machine);
  Launcher& old = start(2, "--survive --restart-agents", agent_that_waits(scratch));
  await_ranks(old, 2, 2);
  scratch.write("hold", "");
  old.signal_node(0, SIGKILL);
  old.await_output("starting an empty agent");
  old.signal(SIGSTOP);
  Launcher& replacement = start(2, "--survive --rejoin");
  replacement.node(0);
  fs::remove(scratch / "hold");
  old.signal(SIGCONT);
  old.expect_end(0, "another launcher has rejoined");
  EXPECT_THAT(replacement.output(), Not(HasSubstr("without this node")));
  expect_success_on({0, 1, 3});
}

TEST_F(Folder, ARejoinIsVoidForAnAgentThatAnswers) {
  start_all();
  const auto tickets = [&] { return shell(fmt::format("find {} -name '2-*'", shared.path())); };
  const std::string before = tickets();
  start(2, "--survive --rejoin").expect_end(1, "node 2 is still running");
  EXPECT_EQ(tickets(), before);
  expect_success_on({0, 1, 2});
  machines[2].expect_end(0, "rank 2 is done");
}

TEST_F(Folder, ARejoinDoesNotTakeASilentAgentForDead) {
  start_all("--survive", "FERRY_EXPEL=600s");
  machines[2].signal_node(0, SIGSTOP);
  Launcher& again = start(2, "--survive --rejoin", "FERRY_LOG=info");
  again.await_output("looking for earlier agents");
  std::this_thread::sleep_for(6s);
  machines[2].signal_node(0, SIGCONT);
  again.expect_end(1, "node 2 is still running");
  expect_success_on({0, 1, 2});
  machines[2].expect_end(0, "rank 2 is done");
}

TEST_F(Folder, ARejoinReplacesASilentAgentOnceItIsExpelled) {
  start_all("--survive", "FERRY_EXPEL=6s");
  machines[2].signal(SIGSTOP);
  machines[2].signal_node(0, SIGSTOP);
  start(2, "--survive --rejoin").node(0);
  machines[2].signal_node(0, SIGCONT);
  machines[2].signal(SIGCONT);
  machines[2].await_output("node 2 has been expelled");
  expect_success_on({0, 1, 3});
}

TEST_F(Folder, ARejoinThatWasHeldUpDoesNotReplaceASilentAgentThatCameMeanwhile) {
  const Scratch scratch;
  const std::string never_joins = scratch.write("agent", "#!/bin/sh\nexec sleep 600\n");
  fs::permissions(never_joins, fs::perms::owner_all);
  const std::string lease = "FERRY_LEASE=500ms ";
  start_all("--survive", lease);
  machines[2].signal_node(0, SIGKILL);
  machines[2].wait();
  Launcher& late = start(2, "--survive --rejoin", lease + "FERRY_LOG=info FERRY_AGENT=" + never_joins);
  late.await_output("looking for earlier agents");
  late.signal(SIGSTOP);
  Launcher& replacement = start(2, "--survive --rejoin", lease);
  replacement.node(0);
  std::this_thread::sleep_for(5s);
  replacement.signal_node(0, SIGSTOP);
  late.signal(SIGCONT);
  std::this_thread::sleep_for(5s);  // Over 3 s and a lease.
  replacement.signal_node(0, SIGCONT);
  if (late.is_running()) late.signal(SIGINT);
  late.wait();
  expect_success_on({0, 1, 4});
  const std::string said = machines[0].output();
  EXPECT_EQ(said.find("node 2 has died"), said.rfind("node 2 has died")) << said;
}

TEST_F(Folder, MachinesThatDisagreeSaySo) {
  start(0);
  start(1, "--survive --ranks-per-node 2");
  for (Launcher& machine : machines) machine.expect_end(1, "the machines disagree");
  EXPECT_TRUE(fs::is_empty(private_folder));
}

TEST_F(Folder, JobOutlivesAMachineWhichThenRejoins) {
  start_all("--survive", kQuick);
  machines[2].signal(SIGKILL);
  machines[1].await_output("node 2 has been expelled");
  start(2, "--survive --rejoin", kQuick).node(0);
  expect_success_on({0, 1, 3});
}

TEST_F(Folder, AMachineThatFailsToRejoinEndsOnlyItself) {
  start_all("--survive", "FERRY_LEASE=3s");
  machines[2].signal_node(0, SIGKILL);
  machines[2].wait();
  machines[0].signal(SIGSTOP);
  Launcher& too_late = start(2, "--survive --rejoin --start-timeout 300ms");
  too_late.await_output("(--start-timeout)");
  machines[0].signal(SIGCONT);
  too_late.expect_end(1, "could not rejoin");

  Launcher& interrupted = start(2, "--survive --rejoin");
  interrupted.node(0);
  interrupted.signal(SIGINT);
  interrupted.expect_end(130, "the job goes on");
  expect_success_on({0, 1});
}

TEST_F(Folder, AMachineThatCrashedBeforeTheStartRejoinsWithoutItsRanks) {
  start(0);
  start(1);
  await("two answers", [&] { return shell(fmt::format("find {} -name '[01]-*' | wc -l", shared.path())) == "2\n"; });
  machines[1].signal(SIGKILL);
  start(2).node(0);
  start(1, "--survive --rejoin").node(0);
  expect_success_on({0, 2, 3});
}

TEST_F(Folder, KeeperStaysAfterItsNodesHaveDied) {
  start_all("--survive", kQuick);
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has died");
  machines[2].signal_node(0, SIGKILL);
  machines[1].await_output("node 2 has died");
  expect_success_on({0, 1, 2});
}

TEST_F(Folder, KeeperDoesNotStayForMachinesThatHaveVanished) {
  start_all("--survive", kQuick);
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has died");
  for (int machine : {1, 2}) machines[machine].signal(SIGKILL);
  machines[0].expect_end(1, "what became of the job is not known");
}

TEST_F(Folder, JobEndsWithItsKeeperAndSaysWhy) {
  start_all("--survive", kQuick);
  machines[0].signal(SIGKILL);
  start(0, "--survive --rejoin").expect_end(1, "has gone with it");
  for (int machine : {1, 2}) machines[machine].expect_end(1, "the job's log is kept by machine 0 (");
}

TEST_F(Folder, JobOutlastsALongPauseOfItsKeeper) {
  start_all("--survive", kQuick);
  machines[0].signal(SIGSTOP);
  std::this_thread::sleep_for(7s);  // Well over twice FERRY_EXPEL.
  machines[0].signal(SIGCONT);
  expect_success_on({0, 1, 2});
}

TEST_F(Folder, WithoutSurviveOneDeathEndsEveryMachine) {
  start_all("");
  EXPECT_THAT(machines[0].output(), Not(HasSubstr("outlive")));
  machines[1].signal_rank(0, 0, SIGKILL);
  for (Launcher& machine : machines) machine.expect_end(128 + SIGKILL);
  EXPECT_TRUE(fs::is_empty(private_folder));
}

TEST_F(FolderWithEtcd, JobOutlivesMachineZeroWhoseMemberNeverReturns) {
  count = 5;  // With fewer, the log would leave etcd.
  start_all("--survive", "FERRY_LEASE=1s FERRY_EXPEL=3s https_proxy=http://127.0.0.1:1 ETCD_NAME=other");
  EXPECT_THAT(machines[0].output(), Not(HasSubstr("cannot outlive")));
  EXPECT_EQ(call_member(0, with_key()), 0);
  EXPECT_NE(call_member(0, ""), 0);
  const std::string first_id = id_of_member(0);

  machines[0].signal(SIGKILL);
  machines[1].await_output("node 0 has been expelled");
  start(0, "--survive --rejoin", "FERRY_LOG=info").await_output("now runs a member");
  EXPECT_NE(id_of_member(0), first_id);
  EXPECT_NE(call_member(0, ""), 0);
  expect_success_on({1, 2, 3, 4, 5});
}

TEST_F(FolderWithEtcd, CallersWithoutTheKeyAreFewAndDoNotStay) {
  start_all("--survive", "; export TEST_JOB; ulimit -n 256;");
  std::vector<Fd> idle;
  const nlohmann::json member = decision()["keepers"][1];
  for (const char* port : {"port", "peer_port"})
    for (int i = 0; i < 300; ++i) idle.push_back(dial_tcp({kLoopback, member[port]}));
  EXPECT_EQ(call_member(1, with_key() + " --max-time 8"), 0);
  await("every call to be closed", [&] {
    return std::ranges::all_of(idle, [](const Fd& call) {
      pollfd closed{call.get(), POLLRDHUP};
      return poll(&closed, 1, 0) > 0;
    });
  });
  expect_success_on({0, 1, 2});
  EXPECT_THAT(machines[1].output(), Not(HasSubstr("etcd has ended")));
}

TEST_F(FolderWithEtcd, TheNextLauncherClearsUpAfterOneThatWasKilledWithItsJanitor) {
  start_all();
  const auto child = [&](int machine, const char* name) {
    return std::stoi(shell(fmt::format("pgrep -x {} -P {}", name, machines[machine].pid())));
  };
  const auto data_of = [&](int machine) {
    const std::string all = read_file(fmt::format("/proc/{}/environ", child(machine, "etcd"))), name = "ETCD_DATA_DIR=";
    return fs::path(all.c_str() + all.find(name) + name.size());
  };
  const fs::path of_the_dead = data_of(1), of_the_living = data_of(2);
  await("both members", [&] { return fs::exists(of_the_dead) && fs::exists(of_the_living); });
  kill(child(1, "ferry-janitor"), SIGKILL);
  machines[1].signal(SIGKILL);
  await("its folder to go", [&] { return Launcher("", "true").wait(), !fs::exists(of_the_dead.parent_path()); });
  EXPECT_TRUE(fs::exists(of_the_living));
}

TEST_F(FolderWithEtcd, MachineZeroCanRejoinAfterItWasFirstStartedWithoutThatOption) {
  start_all("--survive", "FERRY_LEASE=1s FERRY_EXPEL=3s");
  machines[0].signal(SIGKILL);
  start(0, "--survive --start-timeout 300ms").expect_end(1, "use --rejoin");
  start(0, "--survive --rejoin").node(0);
  expect_success_on({1, 2, 4});
}

TEST_F(FolderWithEtcd, OutlivesTheDeathOfMostOfItsMembers) {
  start_all("--survive", kQuick);
  shell(fmt::format("kill -KILL $(pgrep -x etcd -P {},{})", machines[0].pid(), machines[1].pid()));
  expect_success_on({0, 1, 2});
}

TEST_F(FolderWithEtcd, JobEndsWithMostOfItsMembersAndTheirDisks) {
  start_all("--survive", kQuick);
  shell(fmt::format("members=$(pgrep -x etcd -P {},{}) && kill -STOP $members && "
                    "for pid in $members; do rm -rf /proc/$pid/cwd/etcd; done && kill -KILL $members",
                    machines[0].pid(), machines[1].pid()));
  for (Launcher& machine : machines) machine.expect_end(1, "this machine cannot go on");
}

TEST_F(FolderWithEtcd, OutlivesMachineZeroWithoutItOnThePath) {
  start_all("--survive", "PATH=/nowhere FERRY_LEASE=1s FERRY_EXPEL=3s");
  EXPECT_FALSE(decision().contains("certificate"));
  machines[0].signal(SIGKILL);
  expect_success_on({1, 2});
}

TEST_F(FolderWithEtcd, DoesWithoutItWhereDevShmIsSmall) {
  if (Child("unshare -rm mount -t tmpfs none /dev/shm").wait() != 0) GTEST_SKIP() << "no mount namespaces";
  std::deque<Child> small;
  for (int machine = 0; machine < 3; ++machine)
    small.emplace_back(fmt::format(
        "FERRY_LEASE=1s FERRY_EXPEL=3s exec unshare -rm sh -c 'mount -t tmpfs -o size=64m none /dev/shm && exec {} run "
        "--meet-in {} --interface lo --job job --machines 3 --machine {} --survive --start-timeout 20s -- {}'",
        FERRY_PROGRAM, shared.path(), machine, program.command()));
  for (Child& machine : small) machine.await_output("is on node");
  small[0].signal(SIGKILL);
  program.finish();
  for (int machine : {1, 2}) EXPECT_EQ(small[machine].wait(), 0) << small[machine].output();
  EXPECT_TRUE(fs::is_empty(private_folder));
}

void expect_job_to_outlive_full_folder(const std::string& limit, const std::string& filling) {
  if (Child("unshare -rm mount -t tmpfs none /dev/shm").wait() != 0) GTEST_SKIP() << "no mount namespaces";
  const Scratch scratch, shared;
  const Barriers program{};
  const std::string script =
      fmt::format(R"(
    cd {0} && mount -t tmpfs -o {4} none {1} || exit
    for machine in 0 1; do
      {2} run --meet-in {1} --interface lo --job job --machines 2 --machine $machine --survive -- {3} >$machine 2>&1 &
    done
    until grep -qs 'is on node' 0 && grep -qs 'is on node' 1; do sleep 0.02; done
    (cd {1} && {5}); echo filled; wait; cat 0 1)",
                  scratch.path(), shared.path(), FERRY_PROGRAM, program.command(), limit, filling);
  Child job("exec unshare -rm sh " + scratch.write("job", script));
  job.await_output("filled");
  program.finish();
  job.wait();
  for (const char* text : {"rank 0 is done", "rank 1 is done"}) EXPECT_THAT(job.output(), HasSubstr(text));
  EXPECT_THAT(job.output(), Not(HasSubstr("cannot outlive")));
}

TEST_F(FolderWithEtcd, AFolderThatFillsUpDoesNotStopTheLog) {
  expect_job_to_outlive_full_folder("size=4m", "cat /dev/zero >filler");
}

TEST_F(FolderWithEtcd, NorDoesOneThatTakesNoMoreFiles) {
  expect_job_to_outlive_full_folder("nr_inodes=64", "seq 64 | xargs touch");
}

// Machine 1 takes to the folder while the keeper is paused. It cannot write there, so its events land only if it
// turns to the keeper again.
TEST_F(FolderWithEtcd, AMachineThatCannotWriteToItGoesBackToTheKeeper) {
  if (Child("unshare -rm mount -t tmpfs none /dev/shm").wait() != 0) GTEST_SKIP() << "no mount namespaces";
  const Scratch scratch, second_mount;
  const std::string script =
      fmt::format(R"(
    cd {0} && mount --bind {1} {2} || exit
    start() {{
      exec {3} run --meet-in $2 --interface lo --job job --machines 2 --machine $1 --survive -- {4} >$1 2>&1
    }}
    start 0 {1} & keeper=$!
    start 1 {2} & other=$!
    until grep -qs 'is on node' 0 && grep -qs 'is on node' 1; do sleep 0.02; done
    until mount -o remount,bind,ro {2}; do sleep 0.02; done
    kill -STOP $keeper; sleep 5; kill -CONT $keeper
    echo resumed; wait $other; echo "status $?"; wait; cat 0 1)",
                  scratch.path(), shared.path(), second_mount.path(), FERRY_PROGRAM, program.command());
  Child job("FERRY_LEASE=3s FERRY_EXPEL=8s exec unshare -rm sh " + scratch.write("job", script));
  job.await_output("resumed");
  program.finish();
  job.wait();
  EXPECT_THAT(job.output(), HasSubstr("status 0"));
  EXPECT_THAT(job.output(), Not(HasSubstr("expelled")));
}

// The keeper still answers, so only the events that do not land can tell machine 1 to try the folder.
TEST_F(FolderWithEtcd, TakesTheEventsThatTheKeeperCannotWrite) {
  if (Child("unshare -rm mount -t tmpfs none /dev/shm").wait() != 0) GTEST_SKIP() << "no mount namespaces";
  const Scratch scratch, second_mount;
  const std::string script =
      fmt::format(R"(
    cd {0} && mount --bind {1} {2} || exit
    {3} run --meet-in {2} --interface lo --job job --machines 2 --machine 0 --survive -- {4} >0 2>&1 &
    {3} run --meet-in {1} --interface lo --job job --machines 2 --machine 1 --survive -- {4} >1 2>&1 &
    until grep -qs 'is on node' 0 && grep -qs 'is on node' 1; do sleep 0.02; done
    until mount -o remount,bind,ro {2}; do sleep 0.02; done
    batches() {{ ls {1}/.ferry-*/*/.log-* | wc -l; }}
    before=$(batches); echo read-only
    until [ $(batches) -gt $before ]; do sleep 0.02; done
    mount -o remount,bind,rw {2}; wait; cat 0 1)",
                  scratch.path(), shared.path(), second_mount.path(), FERRY_PROGRAM, program.command());
  Child job("exec unshare -rm sh " + scratch.write("job", script));
  job.await_output("read-only");
  program.finish();
  job.wait();
  for (const char* text : {"rank 0 is done", "rank 1 is done"}) EXPECT_THAT(job.output(), HasSubstr(text));
}

// The keeper dies just after machine 1 has turned to it. The log is in the folder all the same, which recovers.
TEST_F(FolderWithEtcd, AMachineThatItHasFailedOutlivesTheKeeper) {
  if (Child("unshare -rm mount -t tmpfs none /dev/shm").wait() != 0) GTEST_SKIP() << "no mount namespaces";
  const Scratch scratch, second_mount;
  const std::string script =
      fmt::format(R"(
    cd {0} && mount --bind {1} {2} || exit
    start() {{
      exec {3} run --meet-in $2 --interface lo --job job --machines 2 --machine $1 --survive -- {4} >$1 2>&1
    }}
    start 0 {1} & keeper=$!
    start 1 {2} & other=$!
    until grep -qs 'rank 0 of' 0 && grep -qs 'rank 1 of' 1; do sleep 0.02; done
    mount -o remount,bind,ro {2}
    kill -STOP $keeper
    until grep -qs 'turns to the keeper' 1; do sleep 0.02; done
    kill -KILL $keeper
    mount -o remount,bind,rw {2}
    echo recovered; wait $other; echo "status $?"; cat 1)",
                  scratch.path(), shared.path(), second_mount.path(), FERRY_PROGRAM, program.command());
  Child job("FERRY_LOG=debug FERRY_LEASE=1s FERRY_EXPEL=2s exec unshare -rm sh " + scratch.write("job", script));
  job.await_output("recovered");
  program.finish();
  job.wait();
  EXPECT_THAT(job.output(), HasSubstr("status 0"));
  EXPECT_THAT(job.output(), HasSubstr("rank 1 is done"));
}

// Machine 1 hangs in the folder for longer than it would wait for a keeper that has gone, and then finds a damaged
// file.
TEST_F(FolderWithEtcd, AMachineThatItSendsBackLateDoesNotTakeTheKeeperForDead) {
  count = 2;
  start_all("--survive", "FERRY_LEASE=1s FERRY_EXPEL=3s");
  machines[0].signal(SIGSTOP);
  const fs::path run = *fs::directory_iterator(private_folder);
  std::vector<fs::path> pipes;
  for (int place = 99; !fs::exists(fs::symlink_status(run / fmt::format(".log-{}", place))); --place)
    mkfifo(pipes.emplace_back(run / fmt::format(".log-{}", place)).c_str(), S_IRWXU);
  std::this_thread::sleep_for(9s);
  for (const fs::path& pipe : pipes) {
    const Fd writer(open(pipe.c_str(), O_RDWR | O_CLOEXEC));
    fs::remove(pipe);
  }
  std::this_thread::sleep_for(2s);  // Nothing shows that it waits.
  machines[0].signal(SIGCONT);
  program.finish();
  machines[1].expect_end(0, "rank 1 is done");
}

TEST(PidFile, IsRemovedOnlyIfThisJobWroteIt) {
  const Scratch folder;
  const std::string run = fmt::format(FERRY_PROGRAM " run --pid-file {} -- ", folder / "pids");
  folder.write("pids.new", "the user's");
  EXPECT_EQ(Child(run + "true").wait(), 0);
  EXPECT_EQ(read_file(folder / "pids.new"), "the user's");

  folder.write("pids", "another job's");
  EXPECT_NE(Child(fmt::format(FERRY_PROGRAM " run --pid-file {} --meet-in {} --interface lo --job job --machines 2 "
                                            "--machine 1 --start-timeout 100ms -- true",
                              folder / "pids", folder.path()))
                .wait(),
            0);
  EXPECT_EQ(read_file(folder / "pids"), "another job's");
}

TEST(EmptyEtcd, IsCalledEmpty) {
  for (const char* command :
       {"run --etcd '' -- true", "run --etcd '' --secret-file /dev/null -- true", "status --etcd ''"}) {
    Child ferry(FERRY_PROGRAM " " + std::string(command));
    EXPECT_EQ(ferry.wait(), 2);
    EXPECT_THAT(ferry.output(), HasSubstr("--etcd: it is empty"));
  }
}

}  // namespace
}  // namespace ferry::test
