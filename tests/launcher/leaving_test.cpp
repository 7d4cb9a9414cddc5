// Warnings, and machines that leave a job which goes on. Nobody is ever expelled for silence alone in these jobs.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <deque>
#include <future>
#include <thread>

#include "inspect/inquiry.h"
#include "launcher/rig.h"
#include "net/socket.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

const std::string kWithoutEtcd = "FERRY_KEEPERS=one";

std::string deaf(const std::string& program) { return "/bin/sh -c 'trap \"\" TERM; exec " + program + "'"; }

TEST(AWarning, ReachesTheRanksAndLeavesThemTheirAgents) {
  const Barriers program{};
  const Scratch scratch;
  const std::string script = scratch.write("rank", fmt::format(R"(
    trap '' TERM USR1 USR2
    {} &
    for name in TERM USR1 USR2; do trap "echo rank ${{FERRY_CONNECT%@*}} got $name" $name; done
    while kill -0 $! 2>/dev/null; do wait; done)",
                                                               program.command()));
  Launcher job("--nodes 2", "sh " + script);
  await_ranks(job, 0, 1);
  for (const auto& [number, name] : {std::pair(SIGUSR1, "USR1"), {SIGUSR2, "USR2"}, {SIGTERM, "TERM"}}) {
    job.signal(number);
    for (int rank : {0, 1}) job.await_output(fmt::format("rank {} got {}", rank, name));
  }
  program.finish();
  job.expect_end(0, "rank 1 is done");
}

// The launcher's messages go to a full pipe. That makes a copy no second warning, and a second warning no copy.
TEST(AWarning, IsCountedRightlyThoughNobodyReadsOfIt) {
  for (int scenes = 0, tries = 0; scenes < 2; ++tries) {
    ASSERT_LT(tries, 30) << "no second signal could be sent soon enough to be a copy";
    const Barriers program{};
    const Scratch scratch;
    shell("mkfifo " + scratch / "pipe");
    const Fd pipe(open((scratch / "pipe").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
    Launcher job("--nodes 2", deaf(program.command()) + " 2>" + scratch / "pipe", "FERRY_LOG=info");
    await_ranks(job, 0, 1);
    char byte = 0;
    while (write(pipe.get(), &byte, 1) == 1) continue;
    const Instant began = Clock::now();
    job.signal(SIGTERM);
    const std::string status = fmt::format("/proc/{}/status", job.pid());
    while (read_file(status).find("ShdPnd:\t0000000000000000") == std::string::npos) continue;
    job.signal(SIGTERM);
    if (Clock::now() - began >= 50ms) continue;  // That may have been a second warning, so this job shows nothing.
    const bool is_repeated = scenes++ == 1;
    std::this_thread::sleep_for(200ms);
    if (is_repeated) {
      await("the job to end", [&] { return job.processes() <= 1 || (job.signal(SIGTERM), false); });
    } else {
      program.finish();
      job.await_output("rank 1 is done");
    }
    while (read(pipe.get(), &byte, 1) == 1) continue;
    job.expect_end(is_repeated ? 128 + SIGTERM : 0);
  }
}

TEST(AWarning, CountsOnceThoughItsCopyIsReadAfterAPause) {
  const Barriers program{};
  Launcher job("--nodes 2", deaf(program.command()));
  await_ranks(job, 0, 1);
  const Instant began = Clock::now();
  job.signal(SIGTERM);
  std::this_thread::sleep_for(35ms);
  for (const int signal : {SIGSTOP, SIGTERM}) job.signal(signal);
  const bool is_copy = Clock::now() - began < 50ms;
  std::this_thread::sleep_for(200ms);
  job.signal(SIGCONT);
  program.finish();
  if (!is_copy) GTEST_SKIP() << "the second signal was sent too late to be a copy";
  job.expect_end(0, "rank 1 is done");
}

class Leaving : public testing::Test {
 protected:
  Launcher& start(int machine, const std::string& options = "") {
    return machines.emplace_back(
        fmt::format("--meet-in {} --interface lo --survive --job {} --machines {} --machine {} {}", shared.path(), job,
                    count, machine, options),
        command, "FERRY_EXPEL=1h " + environment);
  }
  void start_all(int machine_count, const std::string& settings = "", const std::string& other_program = "") {
    count = machine_count;
    environment = settings;
    command = other_program.empty() ? program.command() : other_program;
    for (int machine = 0; machine < count; ++machine) start(machine);
    for (Launcher& machine : machines) machine.node(0);
    if (command.find(BARRIERS_PROGRAM) != command.npos)
      for (int machine = 0; machine < count; ++machine) await_ranks(machines[machine], machine, machine);
  }
  // As Slurm does.
  void warn_every_process_of(int machine) const {
    const pid_t launcher = machines[machine].pid();
    shell(fmt::format("kill -TERM $(pgrep -P {0}) {0} || true", launcher));
  }
  void expect_to_leave(std::initializer_list<int> leavers) {
    for (int machine : leavers) warn_every_process_of(machine);
    for (int machine : leavers) machines[machine].expect_end(143, "nothing is left here that the others need");
  }
  void signal_member(int machine, int number) const {
    kill(std::stoi(shell(fmt::format("pgrep -x etcd -P {}", machines[machine].pid()))), number);
  }
  // With its disk, or its launcher would start it again if etcd happened to be silent for two seconds.
  void destroy_member(int machine) const {
    shell(
        fmt::format("pid=$(pgrep -x etcd -P {}) && disk=$(readlink -e /proc/$pid/cwd) && kill -STOP $pid && "
                    "rm -rf $disk/etcd && kill -KILL $pid",
                    machines[machine].pid()));
  }
  json ask_member(int machine, const std::string& question) const {
    const json decision = json::parse(shell("cat " + shared / ".ferry-*/*/.call"))["decision"];
    const Scratch files;
    return json::parse(
        shell(fmt::format("curl -sk --noproxy '*' --cert {} --key {} -d {{}} https://127.0.0.1:{}/v3/{}",
                          files.write("certificate", decision["certificate"]), files.write("key", decision["key"]),
                          decision["keepers"][machine]["port"].get<int>(), question)));
  }
  json members_known_to(int machine) const { return ask_member(machine, "cluster/member/list").at("members"); }
  bool leads_etcd(int machine) const {
    const json member = ask_member(machine, "maintenance/status");
    return member.value("leader", "") == member.at("header").at("member_id");
  }
  // The job starts as soon as most of them do.
  void await_all_members_working() const {
    for (int machine = 0; machine < count; ++machine)
      await("a member to know its leader", [&] {
        try {
          return ask_member(machine, "maintenance/status").contains("leader");
        } catch (const std::runtime_error&) {
          return false;  // It does not listen yet.
        }
      });
  }
  json status() const { return json::parse(shell(FERRY_PROGRAM " status --json " + job)); }
  void await_outlook(const std::string& any) const {
    await("the job to outlive " + any, [&] { return status()["outlives"]["any"] == any; });
  }
  void await_leaving(int node) const {
    await("a node to be leaving", [&] { return !status()["nodes"][node].value("vacating", json()).empty(); });
  }
  // Its launcher reports the node's death first, since nobody is expelled here.
  void crash(int machine, int witness, const std::string& report = "died") {
    machines[machine].signal_node(0, SIGKILL);
    machines[witness].await_output(fmt::format("node {} has {}", machine, report));
    machines[machine].signal(SIGKILL);
    machines[machine].wait();
  }
  void await_two_copies() const {
    await("every shard to have two copies", [&] {
      const json shards = status()["shards"];
      return std::ranges::all_of(shards, [](const json& shard) { return shard["state"] == "moved"; });
    });
  }
  int await_keeper() {
    const auto has_log = [](const Launcher& one) { return one.output().find("taken over") != std::string::npos; };
    await("the log to move", [&] { return std::ranges::any_of(machines, has_log); });
    return std::ranges::find_if(machines, has_log) - machines.begin();
  }
  void expect_log_in_etcd() {
    for (Launcher& machine : machines) EXPECT_THAT(machine.output(), Not(HasSubstr("taken over")));
  }
  void expect_no_harm() const {
    const json now = status();
    EXPECT_EQ(now["failovers"], 0);
    for (const json& shard : now["shards"]) EXPECT_EQ(shard["state"], "moved");
  }
  void expect_success_on(std::initializer_list<int> indices) {
    program.finish();
    for (int index : indices) machines[index].expect_end(0);
    EXPECT_TRUE(fs::is_empty(shared / fmt::format(".ferry-{}", geteuid())));
  }

  const Scratch shared;
  const std::string job = fs::path(shared.path()).filename();
  const Barriers program{};
  int count = 0;
  std::string command, environment;
  std::deque<Launcher> machines;
};

TEST_F(Leaving, NeighboursTakeNothingOfHalcyonsWithThem) {
  start_all(4, "", HALCYON_PROGRAM " --mib-per-rank 2 --seconds 4 --iterations 1 --compute-us 1000");
  machines[0].await_output("iteration 1");
  for (int machine : {0, 1}) warn_every_process_of(machine);
  for (int machine : {2, 3}) machines[machine].expect_end(0);
  EXPECT_THAT(machines[2].output(), HasSubstr("verified=yes"));
}

TEST_F(Leaving, TheEmbeddedLogMovesAgainAndAgain) {
  start_all(5, kWithoutEtcd);
  expect_to_leave({0});
  const auto keeper = [&] {
    for (int machine = 1; machine < count; ++machine)
      if (machines[machine].is_running() && machines[machine].output().find("taken over its log") != std::string::npos)
        return machine;
    return 0;
  };
  await("a new keeper", keeper);
  const int first = keeper();
  expect_to_leave({first});
  await("another", keeper);
  expect_no_harm();

  start(0, "--rejoin").node(0);
  await("its shard to be home", [&] { return status()["shards"].size() == 1; });
  program.finish();
  for (int index = 1; index <= count; ++index)
    if (index != first) machines[index].expect_end(0);
}

TEST_F(Leaving, ALauncherThatSleptThroughTheMoveStillFindsTheLog) {
  start_all(4, kWithoutEtcd);
  machines[3].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  await("a new keeper",
        [&] { return (machines[1].output() + machines[2].output()).find("its log") != std::string::npos; });
  machines[3].signal(SIGCONT);
  machines[0].expect_end(143, "nothing is left here");
  expect_success_on({1, 2, 3});
}

// Machine 3 hears only of the first move, to a keeper that has gone by then.
TEST_F(Leaving, ALauncherThatMissedAMoveFindsTheLogInTheFolder) {
  start_all(4, kWithoutEtcd + " FERRY_LEASE=3s");
  for (int machine : {2, 3}) machines[machine].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  machines[1].await_output("taken over its log");
  machines[2].signal(SIGCONT);
  crash(0, 2, "left");
  machines[1].signal(SIGTERM);
  machines[2].await_output("taken over its log");
  crash(1, 2, "left");
  machines[3].signal(SIGCONT);
  expect_success_on({2, 3});
}

// Machine 2 announces its leaving to the old keeper, which passes that on only after machine 2's later word.
TEST_F(Leaving, AnAnnouncementThatComesAgainLateHoldsNobodyUp) {
  start_all(4, kWithoutEtcd + " FERRY_LEASE=3s", deaf(program.command()));
  for (int machine : {2, 3}) machines[machine].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  machines[1].await_output("taken over its log");
  machines[0].signal(SIGSTOP);
  machines[2].signal(SIGTERM);
  for (int machine : {2, 3}) machines[machine].signal(SIGCONT);
  await_leaving(2);
  machines[0].signal(SIGCONT);
  for (int machine : {0, 2}) machines[machine].signal_rank(0, 0, SIGKILL);
  for (int machine : {0, 2}) machines[machine].expect_end(143, "nothing is left here");
  expect_success_on({1, 3});
}

// The move comes while the launcher still lingers after its last node, and once that is over.
class LeavingAfterAnOffer : public Leaving, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, LeavingAfterAnOffer, testing::Values(200, 1000));

TEST_P(LeavingAfterAnOffer, ALauncherWhoseNodeDiesAfterItsOfferKeepsTheLog) {
  start_all(4, kWithoutEtcd + " FERRY_LEASE=3s");
  for (int machine : {1, 2, 3}) machines[machine].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  await_leaving(0);
  machines[0].signal(SIGSTOP);
  machines[1].signal(SIGCONT);
  std::this_thread::sleep_for(200ms);  // Nothing shows that it has made its offer.
  machines[1].signal_node(0, SIGKILL);
  machines[1].await_output("node 1 has died");
  std::this_thread::sleep_for(GetParam() * 1ms);  // Nor that it has found itself without work.
  for (int machine : {0, 2, 3}) machines[machine].signal(SIGCONT);
  machines[0].expect_end(143);
  expect_success_on({1, 2, 3});
}

// The folder is as if the keeper had crashed before it could note the move there. The others have seen more of the log.
TEST_F(Leaving, AKeeperThatComesBackEmptyDoesNotStartASecondLog) {
  start_all(3, kWithoutEtcd, deaf(program.command()));
  const Scratch earlier;
  shell(fmt::format("cp {}/.ferry-*/*/.call {}", shared.path(), earlier / "call"));
  machines[2].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  machines[1].await_output("taken over its log");
  machines[2].signal(SIGCONT);
  machines[1].signal(SIGKILL);
  machines[1].wait();
  shell(fmt::format("cp {} {}/.ferry-*/*/.call", earlier / "call", shared.path()));
  Launcher& again = start(1, "--rejoin");
  again.await_output("log");
  ASSERT_THAT(again.output(), Not(HasSubstr("taken over")));
  again.expect_end(1, "this machine kept the job's log");
}

// Machine 1 is warned between its offer and the move, or else while it notes the move.
class LeavingDuringAMove : public Leaving, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WarnedBeforeIt, LeavingDuringAMove, testing::Bool());

// A pipe in place of its draft holds machine 1's note up, as a shared folder that hangs would.
TEST_P(LeavingDuringAMove, AKeepersSlowNoteOfAMoveDoesNotOverwriteItsSuccessors) {
  start_all(4, kWithoutEtcd + " FERRY_LEASE=3s");
  const fs::path run = *fs::directory_iterator(shared / fmt::format(".ferry-{}", geteuid()));
  const auto in_run = [&](const std::string& line) { return shell(fmt::format("cd {} && {}", run.string(), line)); };
  in_run("mkfifo .pipe && ln .pipe ..call && cp .call .stale");
  const bool is_warned_before = GetParam();
  for (int machine : {2, 3}) machines[machine].signal(SIGSTOP);
  if (is_warned_before) machines[1].signal(SIGSTOP);
  machines[0].signal(SIGTERM);
  if (is_warned_before) {
    await_leaving(0);
    machines[0].signal(SIGSTOP);
    machines[1].signal(SIGCONT);
    std::this_thread::sleep_for(200ms);  // Nothing shows that it has made its offer.
  } else {
    machines[1].await_output("taken over its log");
  }
  machines[1].signal(SIGTERM);
  machines[1].await_output("passing SIGTERM on");
  machines[0].signal(SIGCONT);
  machines[1].await_output("taken over its log");
  std::this_thread::sleep_for(200ms);  // Nothing shows that it waits for the pipe.
  in_run("rm ..call");
  for (int machine : {2, 3}) machines[machine].signal(SIGCONT);
  std::this_thread::sleep_for(1s);  // Time for a successor that comes too early.
  in_run("mv .stale ..call && timeout 5 cat .pipe; rm .pipe");
  for (int machine : {0, 1}) machines[machine].expect_end(143, "nothing is left here");
  EXPECT_EQ(json::parse(in_run("cat .call"))["decision"]["moves"], 2);
  expect_success_on({2, 3});
}

TEST_F(Leaving, AStrangerCannotTakeASparesPorts) {
  start_all(4, "FERRY_LEASE=3s FERRY_LOG=info");
  const json spare = json::parse(shell("cat " + shared / ".ferry-*/*/.call"))["decision"]["spares"].at(0);
  for (const char* port : {"port", "peer_port"})
    EXPECT_THROW(listen_tcp({kLoopback, spare[port].get<std::uint32_t>()}), std::system_error);
  crash(0, 1);
  machines[3].await_output("now runs a member");
  expect_success_on({1, 2, 3});
}

// The system may give the ports of a machine that is down to anybody, such as another job.
TEST(APort, CanBeHeldAsSoonAsAnotherJobHasDoneWithIt) {
  Fd listener = listen_tcp({kLoopback, 0}), call;
  const Endpoint port = local_endpoint(listener.get());
  const Fd caller = dial_tcp(port);
  await("the call", [&] { return bool(call = accept_tcp(listener.get())); });
  call = {}, listener = {};
  shutdown(caller.get(), SHUT_WR);  // The kernel remembers this connection for a minute.
  EXPECT_NO_THROW(hold_port(port));
}

TEST_F(Leaving, AMachineThatRejoinsSaysThatItsPortIsTakenAndWaitsForIt) {
  start_all(5, "FERRY_LEASE=3s FERRY_LOG=info");
  const json keeper = json::parse(shell("cat " + shared / ".ferry-*/*/.call"))["decision"]["keepers"].at(0);
  Fd taker = listen_on_held_port({kLoopback, keeper["peer_port"].get<std::uint32_t>()});
  crash(0, 4);
  start(0, "--rejoin").await_output("until its ports are free");
  taker = {};
  machines[5].await_output("now runs a member");
  expect_success_on({1, 2, 3, 4, 5});
}

// Observers go on calling a machine that has left, and anybody may listen at its port by then.
TEST_F(Leaving, AStrangerAtALaunchersPortCanNeitherBorrowASignatureNorAnswer) {
  start_all(2, kWithoutEtcd);
  const inspect::Contact real = inspect::contacts_known_to(machines[0].pid()).at(0);
  const Fd port = listen_tcp({kLoopback, 0}), launcher = dial_tcp(real.endpoint);
  auto seen = std::async([&] { return inspect::inquire({{0, {0, local_endpoint(port.get()), real.key}}}); });
  Fd observer;
  await("the observer", [&] { return bool(observer = accept_tcp(port.get())); });
  const auto hear = [](const Fd& from) {
    char bytes[KiB];
    pollfd ready{from.get(), POLLIN};
    poll(&ready, 1, 60'000);
    return std::string(bytes, std::max<ssize_t>(recv(from.get(), bytes, sizeof bytes, 0), 0));
  };
  const auto say = [](const Fd& to, const auto& bytes) { send(to.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); };
  say(observer, hear(launcher));
  say(launcher, hear(observer));
  EXPECT_EQ(hear(launcher).size(), 0u);
  say(observer, json::to_msgpack({{"nodes", std::string(100, 'x')}}));
  observer = {};
  EXPECT_TRUE(seen.get().nodes.empty());  // An exception would end a launcher that was looking for room.
}

TEST_F(Leaving, TheLogOutlivesEveryMemberOfEtcd) {
  start_all(5, "FERRY_LEASE=3s");
  expect_to_leave({0, 1, 2});
  expect_no_harm();
  shell(fmt::format("kill -KILL $(pgrep -x etcd -P {},{})", machines[3].pid(), machines[4].pid()));
  expect_success_on({3, 4});
}

// Had the two not given up their votes, the crash would leave two members of five.
TEST_F(Leaving, EtcdOutlivesACrashAfterTwoOfFiveMembersHaveLeft) {
  start_all(5, "FERRY_LEASE=3s");
  expect_to_leave({0, 1});
  expect_no_harm();
  machines[2].signal_node(0, SIGKILL);
  machines[3].await_output("node 2 has died");
  machines[2].signal(SIGKILL);
  expect_success_on({3, 4});
}

// Machines 0 to 2 run the members.
TEST_F(Leaving, ASpareReplacesAMemberThatLeaves) {
  start_all(4, "FERRY_LEASE=3s");
  expect_to_leave({0});
  expect_log_in_etcd();
  crash(1, 2);
  expect_success_on({2, 3});
}

TEST_F(Leaving, ASpareReplacesAMemberThatHasCrashed) {
  start_all(4, "FERRY_LEASE=3s FERRY_LOG=info");
  crash(0, 1);
  machines[3].await_output("now runs a member");
  await_two_copies();
  crash(1, 2);
  expect_success_on({2, 3});
}

TEST_F(Leaving, EtcdOutlivesTheCrashOfEachMachineInTurnIfTheyRejoin) {
  start_all(5, "FERRY_LEASE=3s FERRY_LOG=info");
  for (int machine : {0, 1, 2}) {
    crash(machine, 4);
    start(machine, "--rejoin").await_output("now runs a member");
    await("five members with votes", [&] {
      const json members = members_known_to(machine);
      return members.size() == 5 &&
             std::ranges::none_of(members, [](const json& one) { return one.value("isLearner", false); });
    });
  }
  expect_log_in_etcd();
  expect_success_on({3, 4, 5, 6, 7});
}

TEST_F(Leaving, ThreeMachinesOutliveTheCrashOfEachInTurnIfTheyRejoin) {
  start_all(3, "FERRY_LEASE=3s");
  for (int machine : {0, 1}) {
    crash(machine, 2);
    await_keeper();
    start(machine, "--rejoin").node(0);
    await("its shard to be home", [&] { return status()["shards"].empty(); });
  }
  expect_success_on({2, 3, 4});
}

class LastOfThree : public Leaving, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsTheKeeper, LastOfThree, testing::Bool());

TEST_P(LastOfThree, OutlivesTheOthersInTurn) {
  start_all(3, "FERRY_LEASE=3s");
  crash(1, 0);
  const int last = GetParam() ? await_keeper() : 2 - await_keeper();
  await_two_copies();
  crash(2 - last, last);
  expect_success_on({last});
}

TEST_F(Leaving, AfterOneCrashOfThreeNoPauseOfEtcdHoldsTheJobUp) {
  start_all(3, "FERRY_LEASE=3s");
  crash(1, 0);
  await_keeper();
  for (int machine : {0, 2}) signal_member(machine, SIGSTOP);
  expect_success_on({0, 2});
}

TEST_F(Leaving, TheLogOutlivesTheMachineThatItHasMovedTo) {
  start_all(3, "FERRY_LEASE=3s");
  expect_to_leave({0});
  const int keeper = await_keeper();
  start(0, "--rejoin").node(0);
  await("its shard to be home", [&] { return status()["shards"].empty(); });
  crash(keeper, 3 - keeper);
  expect_success_on({3 - keeper, 3});
}

TEST_F(Leaving, ThreeMachinesOutliveAMemberAndThenAnotherMachine) {
  start_all(3, "FERRY_LEASE=3s");
  destroy_member(1);
  await_keeper();
  crash(0, 2);
  expect_success_on({1, 2});
}

// The pause keeps etcd silent, as a slow election does. The log may then stay in it.
TEST_F(Leaving, ThreeMachinesOutliveAnotherMachineAfterAMemberHasStartedAgain) {
  start_all(3, "FERRY_LEASE=3s FERRY_LOG=info");
  await_all_members_working();
  await("its launcher to hold its disk", [&] {
    return shell(fmt::format("ls -l /proc/{}/fd || true", machines[1].pid())).find(".wal") != std::string::npos;
  });
  signal_member(0, SIGSTOP);
  signal_member(1, SIGKILL);
  machines[1].await_output("has started its member of etcd again");
  signal_member(0, SIGCONT);
  await_outlook("machine");
  crash(0, 2);
  expect_success_on({1, 2});
}

TEST_F(Leaving, TwoMachinesOutliveTheirKeeper) {
  start_all(2, "FERRY_LEASE=1s FERRY_EXPEL=3s");
  machines[0].signal(SIGKILL);
  machines[1].await_output("node 0 has been expelled");
  start(0, "--rejoin").node(0);
  expect_success_on({1, 2});
}

// The other machine has finished the job, and removed its folder.
TEST_F(Leaving, AKeeperThatWakesAfterTheEndDoesNotGoOnAlone) {
  start_all(2, "FERRY_LEASE=1s FERRY_EXPEL=3s");
  machines[0].signal_node(0, SIGSTOP);
  machines[0].signal(SIGSTOP);
  expect_success_on({1});
  machines[0].signal(SIGCONT);
  machines[0].expect_end(1, "it has ended without this machine");
}

// The keeper knows more than that backup, but less than the machine that has finished the job.
TEST_F(Leaving, NorIfTheFolderIsThenRestored) {
  start_all(2, "FERRY_LEASE=1s FERRY_EXPEL=3s");
  const fs::path run = *fs::directory_iterator(shared / fmt::format(".ferry-{}", geteuid()));
  machines[0].signal_node(0, SIGSTOP);
  machines[0].signal(SIGSTOP);
  fs::create_directory(shared / "backup");
  for (const char* name : {".call", ".log-0"})
    fs::copy(run / name, fs::path(shared / "backup") / name, fs::copy_options::copy_symlinks);
  expect_success_on({1});
  fs::rename(shared / "backup", run);
  machines[0].signal(SIGCONT);
  machines[0].await_output("waits for what others know (machines 1)");
  EXPECT_EQ(std::ranges::count_if(fs::directory_iterator(run),
                                  [](const fs::path& file) { return file.filename().string().starts_with(".log-"); }),
            1);
  machines[0].signal(SIGINT);
  machines[0].expect_end(130);
  fs::remove_all(run);
}

TEST_F(Leaving, AnExpelledKeeperDoesNotGoOnFromAnOlderFolder) {
  start_all(2, "FERRY_LEASE=2s FERRY_EXPEL=4s");
  const fs::path run = *fs::directory_iterator(shared / fmt::format(".ferry-{}", geteuid()));
  machines[0].signal_node(0, SIGSTOP);
  machines[0].signal(SIGSTOP);
  const std::string backup = shared / "backup";
  fs::copy(run, backup, fs::copy_options::recursive | fs::copy_options::skip_symlinks);
  machines[1].await_output("node 0 has been expelled");
  ASSERT_EQ(renameat2(AT_FDCWD, backup.c_str(), AT_FDCWD, run.c_str(), RENAME_EXCHANGE), 0);
  machines[1].await_output("have been put back");
  machines[0].signal(SIGCONT);
  machines[0].await_output("node 0 has been expelled");
  expect_success_on({1});
}

// The keeper knows more than that backup. The other launcher's port accepts calls all the while.
TEST_F(Leaving, NorIfItSeesTheLossFirst) {
  start_all(2, "FERRY_LEASE=2s FERRY_EXPEL=4s");
  const fs::path run = *fs::directory_iterator(shared / fmt::format(".ferry-{}", geteuid()));
  machines[0].signal_node(0, SIGSTOP);
  machines[0].signal(SIGSTOP);
  const fs::path backup = shared / "backup";
  fs::create_directory(backup);
  for (const char* name : {".call", ".log-0"}) fs::copy(run / name, backup / name, fs::copy_options::copy_symlinks);
  machines[1].await_output("node 0 has been expelled");
  machines[1].signal(SIGSTOP);
  await("its pause",
        [&] { return read_file(fmt::format("/proc/{}/stat", machines[1].pid())).find(") T ") != std::string::npos; });
  ASSERT_EQ(renameat2(AT_FDCWD, backup.c_str(), AT_FDCWD, run.c_str(), RENAME_EXCHANGE), 0);
  machines[0].signal(SIGCONT);
  machines[0].await_output("waits for what others know (machines 1)");
  machines[1].signal(SIGCONT);
  machines[0].await_output("node 0 has been expelled");
  EXPECT_THAT(machines[0].output(), Not(HasSubstr("have been put back")));
  expect_success_on({1});
}

TEST_F(Leaving, TheJobOutlivesItsKeeperAfterTheFolderHasBeenRemoved) {
  start_all(2, "FERRY_LEASE=2s FERRY_EXPEL=4s");
  const fs::path run = *fs::directory_iterator(shared / fmt::format(".ferry-{}", geteuid()));
  fs::rename(run, shared / "away");
  machines[0].await_output("have been put back");
  machines[0].signal(SIGSTOP);
  machines[0].signal_node(0, SIGSTOP);
  machines[1].await_output("node 0 has been expelled");
  machines[0].signal(SIGCONT);
  machines[0].await_output("node 0 has been expelled");
  expect_success_on({1});
}

TEST_F(Leaving, StatusFindsEveryVoteAgainAfterALivingMemberWasReplaced) {
  start_all(4, "FERRY_LEASE=3s");
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has died");
  await_two_copies();
  start(0, "--rejoin").node(0);
  machines[0].expect_end(0, "another launcher has rejoined");
  await_outlook("machine");
  expect_success_on({1, 2, 3, 4});
}

// The keeper's limit on files does what a full folder does, at the next event.
TEST_F(Leaving, AJobDoesNotComeToNeedAKeeperThatCanWriteNoFile) {
  start_all(2);
  await_outlook("machine");
  shell(fmt::format("prlimit --fsize=100: --pid {}", machines[0].pid()));
  machines[1].signal_rank(0, 0, SIGKILL);
  await("its event",
        [&] { return !shell(fmt::format("find {} -name '.log-*' -type l || true", shared.path())).empty(); });
  await("the job to need machine 0 only for its last rank", [&] {
    json outlook = status()["outlives"];
    return outlook["program_needs"]["machines"] == json::array({0}) && outlook["log_needs"]["machines"].empty() &&
           outlook["memory_needs"]["machines"].empty();
  });
  shell(fmt::format("prlimit --fsize=unlimited: --pid {}", machines[0].pid()));
  expect_success_on({0, 1});
}

TEST_F(Leaving, EtcdOutlivesThreeCrashesInTurnOnFiveMachines) {
  start_all(5, "FERRY_LEASE=3s");
  for (int machine : {0, 1}) {
    crash(machine, 4);
    await("its vote to be removed", [&] { return members_known_to(4).size() == 4u - machine; });
  }
  crash(2, 4);
  expect_success_on({3, 4});
}

// Machines 0, 1, 3, 4 and 6 run the members, and the three others are spares.
TEST_F(Leaving, TheLogStaysInEtcdWhenAllItsFirstMembersLeave) {
  start_all(8, "FERRY_LEASE=3s");
  expect_to_leave({0, 1, 3, 4, 6});
  expect_log_in_etcd();
  start(0, "--rejoin").node(0);
  crash(2, 5);
  expect_success_on({5, 7, 8});
}

// With the vote of the dead still counted, the crash would leave two members of four.
TEST_F(Leaving, EtcdOutlivesACrashAfterOneMemberHasDiedAndOneHasLeft) {
  start_all(5, "FERRY_LEASE=3s");
  destroy_member(4);
  expect_to_leave({0});
  await("three members", [&] { return members_known_to(1).size() == 3; });
  crash(1, 2);
  expect_success_on({2, 3, 4});
}

TEST_F(Leaving, TheLogStaysInEtcdIfTwoMembersAreOnlySlow) {
  start_all(5, "FERRY_LEASE=3s");
  for (int machine : {3, 4}) signal_member(machine, SIGSTOP);
  expect_to_leave({0});
  for (int machine : {3, 4}) signal_member(machine, SIGCONT);
  expect_log_in_etcd();
  crash(1, 2);
  expect_success_on({2, 3, 4});
}

// As logind empties /dev/shm when the user logs out. A member then ends itself within 30 s.
TEST_F(Leaving, TheLogLeavesMembersWhoseFilesHaveBeenRemoved) {
  start_all(3, "FERRY_LEASE=3s");
  await_all_members_working();
  for (int machine : {0, 1})
    shell(
        fmt::format("it=$(readlink /proc/$(pgrep -x etcd -P {})/cwd) && test -e $it/key.pem && mv $it $it- && "
                    "rm -r $it-",
                    machines[machine].pid()));
  await_keeper();
  for (int machine : {0, 1}) shell(fmt::format("kill -KILL $(pgrep -x etcd -P {}) || true", machines[machine].pid()));
  expect_success_on({0, 1, 2});
}

// Otherwise a program that fills /dev/shm would end them all at the next failover, when their databases grow.
TEST_F(Leaving, MembersKeepRoomForTheirDatabases) {
  start_all(3, "FERRY_LEASE=3s");
  std::string path;
  const auto has_room = [&] {
    struct stat database;
    return stat(path.c_str(), &database) == 0 && database.st_blocks * 512 >= 16 << 20;
  };
  for (Launcher& machine : machines)
    await("the room", [&] {
      const pid_t member = std::stoi(shell(fmt::format("pgrep -x etcd -P {} || echo 0", machine.pid())));
      path = fmt::format("/proc/{}/cwd/etcd/member/snap/db", member);
      return has_room();
    });
  shell(fmt::format("echo >{0}.new && mv {0}.new {0}", path));  // As a member does with a snapshot.
  await("room for the new file", has_room);
  expect_success_on({0, 1, 2});
}

// As systemd signals every process of a session that it ends.
TEST_F(Leaving, MembersOutliveAHangUp) {
  start_all(3, "FERRY_LEASE=3s");
  for (int machine : {0, 1}) signal_member(machine, SIGHUP);
  expect_success_on({0, 1, 2});
}

// systemd sends SIGHUP right after SIGTERM. A full pipe for its messages keeps the launcher busy with the first.
TEST_F(Leaving, AHangUpRightAfterAWarningIsTheSameWarning) {
  const Scratch scratch;
  shell("mkfifo " + scratch / "pipe");
  const Fd pipe(open((scratch / "pipe").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  count = 3;
  environment = kWithoutEtcd + " FERRY_LEASE=30s FERRY_LOG=info";
  for (int machine = 0; machine < count; ++machine) {
    command = program.command() + (machine == 2 ? " 2>" + scratch / "pipe" : "");
    start(machine);
  }
  for (int machine = 0; machine < count; ++machine) await_ranks(machines[machine], machine, machine);
  char byte = '\n';
  while (write(pipe.get(), &byte, 1) == 1) continue;
  machines[2].signal(SIGTERM);
  await("the warning to be taken", [&] {
    const std::string status = read_file(fmt::format("/proc/{}/status", machines[2].pid()));
    return status.find("ShdPnd:\t0000000000000000") != std::string::npos;
  });
  std::this_thread::sleep_for(200ms);
  machines[2].signal(SIGHUP);
  std::string said;
  await("the machine to leave", [&] {
    const bool has_ended = !machines[2].is_running();
    while (read(pipe.get(), &byte, 1) == 1) said += byte;
    return has_ended;
  });
  EXPECT_THAT(said.substr(said.find("warned by")), HasSubstr("nothing is left here that the others need"));
  expect_success_on({0, 1});
}

// The launcher reads both signals in one go, and its message about the first has to wait for a full pipe.
TEST_F(Leaving, WarningsThatAreReadTogetherCountOnce) {
  const Scratch scratch;
  shell("mkfifo " + scratch / "pipe");
  const Fd pipe(open((scratch / "pipe").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  count = 3;
  environment = kWithoutEtcd + " FERRY_LEASE=30s FERRY_LOG=warn";
  for (int machine = 0; machine < count; ++machine) {
    command = program.command() + (machine == 2 ? " 2>" + scratch / "pipe" : "");
    start(machine);
  }
  for (int machine = 0; machine < count; ++machine) await_ranks(machines[machine], machine, machine);
  char byte = '\n';
  while (write(pipe.get(), &byte, 1) == 1) continue;
  const auto shows = [&](const char* line) {
    return read_file(fmt::format("/proc/{}/status", machines[2].pid())).find(line) != std::string::npos;
  };
  machines[2].signal(SIGSTOP);
  await("the launcher to stop", [&] { return shows("State:\tT"); });
  for (const int signal : {SIGTERM, SIGHUP, SIGCONT}) machines[2].signal(signal);
  std::this_thread::sleep_for(1s);  // Much longer than the time within which a second warning counts as the same.
  std::string said;
  await("the machine to leave", [&] {
    const bool has_ended = !machines[2].is_running();
    while (read(pipe.get(), &byte, 1) == 1) said += byte;
    return has_ended;
  });
  EXPECT_THAT(said.substr(said.find_first_not_of('\n')), HasSubstr("nothing is left here that the others need"));
  expect_success_on({0, 1});
}

TEST_F(Leaving, AMemberCountsThoughItsMachinesAgentHasDied) {
  start_all(5, "FERRY_LEASE=3s");
  for (int machine : {3, 4}) {
    machines[machine].signal_node(0, SIGKILL);
    machines[1].await_output(fmt::format("node {} has died", machine));
    await_two_copies();
  }
  expect_to_leave({0});
  expect_log_in_etcd();
  expect_success_on({1, 2, 3, 4});
}

// The others need a moment to clear the meeting away, and may wait for ten seconds.
TEST_F(Leaving, ALauncherThatStaysForItsMemberIsToldOfTheEnd) {
  start_all(5, "FERRY_LEASE=3s");
  machines[4].signal_node(0, SIGKILL);
  machines[1].await_output("node 4 has died");
  await_two_copies();
  machines[4].signal(SIGSTOP);
  program.finish();
  const auto tickets = [&](const char* whose) {
    return shell(fmt::format("ls {}/.ferry-*/*/{}-* 2>/dev/null || true", shared.path(), whose));
  };
  await("the others to need the log no more", [&] { return tickets("[0-3]").empty(); });
  std::this_thread::sleep_for(500ms);
  ASSERT_NE(tickets("4"), "");
  machines[4].signal(SIGCONT);
  expect_success_on({0, 1, 2, 3, 4});
}

// Their machines are still in the view, as are those that crashed a moment ago.
TEST_F(Leaving, TheLogMovesIfTheMembersThatStayAreDead) {
  start_all(5, "FERRY_LEASE=3s");
  for (int machine : {3, 4}) destroy_member(machine);
  expect_to_leave({0});
  expect_success_on({1, 2, 3, 4});
}

// The first two keep the warned machine from withdrawing before the stall, which lasts for three calls and more.
TEST_F(Leaving, TheLogStaysInAnEtcdThatStallsAsAWhole) {
  start_all(5, "FERRY_LEASE=3s");
  for (int machine : {3, 4}) signal_member(machine, SIGSTOP);
  warn_every_process_of(0);
  await("its memory to move", [&] { return status()["nodes"][0].value("roles", 1) == 0; });
  for (int machine : {1, 2}) signal_member(machine, SIGSTOP);
  std::this_thread::sleep_for(5s);
  for (int machine : {4, 3, 2, 1}) signal_member(machine, SIGCONT);
  machines[0].expect_end(143, "nothing is left here");
  expect_success_on({1, 2, 3, 4});
  for (Launcher& machine : machines) EXPECT_THAT(machine.output(), Not(HasSubstr("taken over")));
}

TEST_F(Leaving, EtcdsLeaderHandsOverToAMemberThatAnswers) {
  start_all(5, "FERRY_LEASE=3s");
  await_all_members_working();
  int leader = 0;
  await("a leader", [&] { return leads_etcd(leader = (leader + 1) % count); });
  destroy_member(leader == 0 ? 1 : 0);
  expect_to_leave({leader});
  program.finish();
  for (int machine = 0; machine < count; ++machine)
    if (machine != leader) machines[machine].expect_end(0);
  for (Launcher& machine : machines) EXPECT_THAT(machine.output(), Not(HasSubstr("taken over")));
}

TEST_F(Leaving, AJobThatIsWarnedAsAWholeKeepsItsAgentsAndItsLog) {
  start_all(3, "", deaf(program.command()));
  for (int machine = 0; machine < count; ++machine)
    shell(fmt::format("kill -TERM $(pgrep -P {})", machines[machine].pid()));
  for (Launcher& machine : machines) machine.signal(SIGTERM);
  for (Launcher& machine : machines) machine.await_output("passing SIGTERM on");
  expect_success_on({0, 1, 2});
  for (Launcher& machine : machines) EXPECT_THAT(machine.output(), Not(HasSubstr("member of etcd has ended")));
}

TEST_F(Leaving, MachinesWhoseRanksStayToTheEndTakeNoMirroredMemoryWithThem) {
  start_all(4, "FERRY_EXPEL=5s " + kWithoutEtcd, deaf(program.command()));
  for (int machine : {2, 3}) machines[machine].signal(SIGTERM);
  await("their memory to move", [&] {
    const json nodes = status()["nodes"];
    return nodes[2].value("roles", 1) == 0 && nodes[3].value("roles", 1) == 0;
  });
  for (int machine : {2, 3}) machines[machine].signal(SIGKILL);
  expect_success_on({0, 1});
}

TEST_F(Leaving, AMachineWhoseMemoryFitsNowhereSaysSoAndServesOn) {
  start_all(3, kWithoutEtcd + " FERRY_MEMORY=40MiB",
            HALCYON_PROGRAM " --mib-per-rank 8 --seconds 3 --iterations 1 --compute-us 1000");
  machines[0].await_output("iteration 1");
  machines[2].signal(SIGTERM);
  machines[2].await_output("keeps serving it: the other nodes have no room");
  machines[0].expect_end(0, "failovers=0");
  EXPECT_THAT(machines[0].output(), HasSubstr("verified=yes"));
}

// It is the keeper of the log, and nobody stays who could take that over. So it is there until the job ends.
TEST_F(Leaving, AMachineWhoseNodeDiesAfterAWarningHasLeft) {
  start_all(2, kWithoutEtcd, deaf(program.command()));
  for (int machine : {1, 0}) {
    machines[machine].signal(SIGTERM);
    await_leaving(machine);
  }
  machines[0].signal_node(0, SIGKILL);
  machines[1].await_output("node 0 has left");
  program.finish();
  machines[0].expect_end(143);
  machines[1].expect_end(0);
}

// The filter writes nothing before its rank has gone.
TEST_F(Leaving, AFilterOfTheOutputMayFinishFirst) {
  const Scratch scratch;
  const std::string rank = scratch.write(
      "rank", "exec 3> >(trap '' TERM; cat; sleep 2; echo the filter is done); exec " + program.command());
  start_all(3, kWithoutEtcd, "bash " + rank);
  for (int machine = 0; machine < count; ++machine) await_ranks(machines[machine], machine, machine);
  machines[2].signal(SIGTERM);
  machines[2].expect_end(143, "the filter is done");
  expect_success_on({0, 1});
}

TEST_F(Leaving, AHangUpIsNoSecondSigterm) {
  start_all(3, kWithoutEtcd, deaf(program.command()));
  machines[2].signal(SIGTERM);
  await("its memory to move", [&] { return status()["nodes"][2].value("roles", 1) == 0; });
  for (int i = 0; i < 10 && machines[2].is_running(); ++i)
    machines[2].signal(SIGHUP), std::this_thread::sleep_for(100ms);
  ASSERT_TRUE(machines[2].is_running());
  machines[2].terminate_until_it_ends();
  machines[2].expect_end(143, "interrupted by SIGTERM");
  expect_success_on({0, 1});
}

TEST_F(Leaving, ASigtermAfterAHangUpIsNoSecondOne) {
  signal(SIGHUP, SIG_DFL);  // Under nohup the launchers would ignore it.
  start_all(3, kWithoutEtcd, deaf(program.command()));
  machines[2].signal(SIGHUP);
  machines[2].await_output("passing SIGTERM on");
  machines[2].signal(SIGTERM);
  machines[2].signal_rank(0, 0, SIGKILL);
  machines[2].expect_end(129, "nothing is left here that the others need");
  expect_success_on({0, 1});
}

TEST_F(Leaving, ASecondSigtermCountsAfterAHangUpToo) {
  signal(SIGHUP, SIG_DFL);
  start_all(3, kWithoutEtcd, deaf(program.command()));
  machines[2].signal(SIGHUP);
  await("its memory to move", [&] { return status()["nodes"][2].value("roles", 1) == 0; });
  machines[2].terminate_until_it_ends();
  machines[2].expect_end(143, "this machine leaves the job at once");
  expect_success_on({0, 1});
}

TEST_F(Leaving, ASecondSigtermEndsTheMachineAtOnce) {
  start_all(3, kWithoutEtcd, deaf(program.command()));
  machines[2].signal(SIGTERM);
  await("its memory to move", [&] { return status()["nodes"][2].value("roles", 1) == 0; });
  machines[2].terminate_until_it_ends();
  machines[2].expect_end(143, "this machine leaves the job at once");
  expect_success_on({0, 1});
}

}  // namespace
}  // namespace ferry::test
