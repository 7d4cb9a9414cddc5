// Jobs whose ranks come back, and jobs that grow.
#include <deque>

#include "launcher/fingerprint.h"
#include "launcher/rank_starts.h"
#include "launcher/rig.h"
#include "store/etcd_cluster.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;

enum class Store { one_keeper, folder, own_etcd, users_etcd };

std::size_t count_of(const std::string& part, const std::string& text) {
  std::size_t count = 0;
  for (std::size_t at = 0; (at = text.find(part, at)) != text.npos; ++at) ++count;
  return count;
}

class Newcomers : public testing::Test {
 protected:
  Launcher& launch(const std::string& options, const std::string& environment = "") {
    if (store == Store::users_etcd && !etcd) etcd = std::make_unique<EtcdCluster>(1);
    if (etcd && !fs::exists(scratch / secret)) scratch.write(secret, secret);  // Another launcher may be reading it.
    const std::string place =
        etcd ? etcd->options() + " --secret-file " + scratch / secret : "--meet-in " + shared.path();
    const char* keepers = store == Store::one_keeper ? "FERRY_KEEPERS=one" : store == Store::folder ? "PATH=/none" : "";
    return machines.emplace_back(fmt::format("{} --interface lo --job job --survive {}", place, options), program,
                                 environment + ' ' + keepers);
  }
  Launcher& start(int machine, const std::string& options = "", const std::string& environment = "") {
    return launch(fmt::format("--machines 3 --machine {} {}", machine, options), environment);
  }
  void start_all(const std::string& options = "") {
    for (int machine = 0; machine < 3; ++machine) start(machine, options);
    for (const Launcher& machine : machines) machine.await_output(" works");
  }
  static void let_leave(Launcher& machine) {
    machine.signal(SIGTERM);
    machine.expect_end(128 + SIGTERM, "this machine leaves the job");
  }
  void finish() const { scratch.write("finish", ""); }
  void expect_success_on(std::initializer_list<int> indices) {
    finish();
    for (const int index : indices) machines[index].expect_end(0, "finds the sum right");
    EXPECT_TRUE(etcd ? etcd->keys().empty() : fs::is_empty(shared / fmt::format(".ferry-{}", geteuid())));
  }

  Store store = Store::folder;
  const Scratch shared, scratch;
  std::string program = ADMITS_PROGRAM " " + scratch / "finish", secret = "open-sesame-and-be-quick-about-it";
  std::unique_ptr<EtcdCluster> etcd;
  std::deque<Launcher> machines;
};

class NewcomersWith : public Newcomers, public testing::WithParamInterface<Store> {
 protected:
  NewcomersWith() { store = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, NewcomersWith,
                         testing::Values(Store::one_keeper, Store::folder, Store::own_etcd, Store::users_etcd),
                         [](const auto& test) {
                           return (std::array{"OneKeeper", "Folder", "OwnEtcd", "UsersEtcd"}[test.index]);
                         });

TEST_P(NewcomersWith, AJobOutlivesEveryMachineThatItBeganOnTwice) {
  start_all();
  for (int old = 0; old < 6; ++old) {
    let_leave(machines[old]);
    const Launcher& successor = start(old % 3, "--rejoin");
    await_ranks(successor, old % 3, old % 3);
    EXPECT_THAT(successor.output(), Not(HasSubstr("ferry: node")));  // All that has happened to any is history.
  }
  expect_success_on({6, 7, 8});
  EXPECT_THAT(machines[8].output(), Not(HasSubstr("did not survive")));
}

TEST_P(NewcomersWith, OneCommandStartsAJobGrowsItAndReplacesItsMachines) {
  for (int machine = 0; machine < 3; ++machine) launch("--machines 3..5");
  for (const Launcher& machine : machines) machine.await_output("of 5 works");
  await_ranks(launch("--machines 3..5"), 3, 3);
  const int rank = machines[0].node(0)["node"];
  let_leave(machines[0]);
  await_ranks(launch("--machines 3..5"), rank, rank);
  expect_success_on({1, 2, 3, 4});
  for (const char* words : {"died", "did not survive"}) EXPECT_THAT(machines[1].output(), Not(HasSubstr(words)));
}

TEST_F(Newcomers, AMachineTooManyWaitsForAnotherToLeave) {
  for (int machine = 0; machine < 3; ++machine) launch("--machines 2..3");
  for (const Launcher& machine : machines) machine.await_output("of 3 works");
  launch("--machines 2..3 --start-timeout 1s").expect_end(1, "for one of the 3 machines of job job to leave");
  const Launcher& next = launch("--machines 2..3");
  let_leave(machines[1]);
  next.await_output("of 3 works");
  expect_success_on({0, 2, 4});
}

TEST_F(Newcomers, AMachineTooManyDoesNotRunTheJobAgain) {
  launch("--machines 1..1").await_output(" works");
  Launcher& spare = launch("--machines 1..1");
  spare.await_output("waiting for one of the 1 machines");
  finish();
  spare.expect_end(1, "the job has ended before this machine could join it");
  expect_success_on({0});
}

TEST_F(Newcomers, AJobKeepsItsNameThoughItsBadgesAreLost) {
  launch("--machines 1..2").await_output(" works");
  shell("rm " + shared / ".ferry-*/badge-*");
  launch("--machines 1..2").await_output("rank 1 has joined the job");
  expect_success_on({0, 1});
}

// Nobody can listen at port 0, so calls are refused as by a firewall.
TEST_F(Newcomers, AJobKeepsItsNameThoughItCannotBeCalled) {
  launch("--machines 1..2").await_output(" works");
  shell("sed -i 's/[0-9]*$/0/' " + shared / ".ferry-*/badge-*");
  for (int late = 1; late <= 3; ++late) launch("--machines 1..2 --start-timeout 4s");
  for (int late = 1; late <= 3; ++late)
    machines[late].expect_end(1, "a way to the machines of job job, which has not ended");
  expect_success_on({0});
}

TEST_F(Newcomers, AFreeNumberGoesBeforeThatOfAMachineThatRefusesCalls) {
  for (int machine = 0; machine < 2; ++machine) launch("--machines 2..3");
  for (const Launcher& machine : machines) machine.await_output(" works");
  shell("sed -i 's/[0-9]*$/0/' " + shared / ".ferry-*/badge-job.0-*");
  launch("--machines 2..3").await_output("rank 2 has joined the job");
  expect_success_on({0, 1, 2});
}

TEST_F(Newcomers, AJobThatHasLostAllItsMachinesStartsAgainByTheSameCommand) {
  for (int machine = 0; machine < 2; ++machine) launch("--machines 2..3");
  for (const Launcher& machine : machines) machine.await_output(" works");
  for (Launcher& machine : machines) machine.signal(SIGKILL), machine.wait();
  for (int machine = 0; machine < 2; ++machine) launch("--machines 2..3");
  expect_success_on({2, 3});
}

TEST_F(Newcomers, AJobThatIsPausedKeepsItsName) {
  launch("--machines 1..2").await_output(" works");
  machines[0].signal(SIGSTOP);
  await("the pause",
        [&] { return read_file(fmt::format("/proc/{}/stat", machines[0].pid())).find(") T") != std::string::npos; });
  launch("--machines 1..2", "FERRY_LOG=info").await_output("this is machine 1");
  machines[0].signal(SIGCONT);
  machines[1].await_output("rank 1 has joined the job");
  expect_success_on({0, 1});
}

TEST_F(Newcomers, OneThatDiffersIsRefusedWithTheReason) {
  store = Store::users_etcd;
  const std::string script = scratch.write("run.sh", "exec " + program);
  program = "/bin/sh " + script;
  start_all();
  let_leave(machines[2]);
  start(2, "--rejoin --ranks-per-node 2").expect_end(1, "machine 2 has --machines 3 --nodes 1 --ranks-per-node 2");
  launch("--machines 3..4 --rejoin").expect_end(1, "this one has --machines 3..4");
  program += " other";
  start(2, "--rejoin").expect_end(1, "another program, or with other arguments");
  program = "/bin/sh " + script;
  const std::string text = read_file(script);
  scratch.write("run.sh", text + " # changed");
  start(2, "--rejoin").expect_end(1, "another version of this program or script");
  scratch.write("run.sh", text);
  secret += '2';
  start(2, "--rejoin").expect_end(1, "different secret files");
  secret.pop_back();
  EXPECT_EQ(count_of("node 2", machines[0].output()), 1);
  await_ranks(start(2, "--rejoin"), 2, 2);
  expect_success_on({0, 1, 8});
}

TEST_F(Newcomers, OneOfAnotherVersionIsToldSo) {
  const fs::path run = shared / fmt::format(".ferry-{}/job-job.0123456789abcdef", geteuid());
  fs::create_directories(run);
  fs::permissions(run.parent_path(), fs::perms::owner_all);
  shared.write(fs::relative(run / ".call", shared.path()),
               R"json({"run": "0123456789abcdef", "shape": "--machines 3 (ferry 0.0.1)", "proof": "",
                       "tickets": ["0-a"], "refusal": "", "decision": {}, "signature": ""})json");
  start(2, "--rejoin").expect_end(1, "machine 0 has --machines 3 (ferry 0.0.1)");
}

TEST_F(Newcomers, OneThatDiesAsItJoinsHarmsNothing) {
  start_all();
  let_leave(machines[2]);
  for (const char* step : {"looking for earlier agents", "serving with", "has joined the job"}) {
    Launcher& victim = start(2, "--rejoin", "FERRY_LOG=info");
    victim.await_output(step);
    victim.signal(SIGKILL);
    await("its processes to end", [&] { return !victim.is_running() && victim.processes() == 0; });
  }
  await_ranks(start(2, "--rejoin"), 2, 2);
  expect_success_on({0, 1, 6});
}

TEST_F(Newcomers, OneThatIsTooLateLeavesCleanly) {
  program = "/bin/sh " + scratch.write("run.sh", "[ $SLOW ] && echo starting && exec /bin/sleep 600; exec " + program);
  start_all();
  let_leave(machines[2]);
  Launcher& late = start(2, "--rejoin", "SLOW=1");
  late.await_output("starting");
  finish();
  late.expect_end(0);
  EXPECT_THAT(late.output(), Not(HasSubstr("killed")));
  expect_success_on({0, 1});
}

TEST_F(Newcomers, OneThatWasNeverInTheJobIsNoSurvivor) {
  program = "/bin/sh " + scratch.write("run.sh", "[ $QUIT ] && echo quits && exit; exec " + program);
  start_all();
  let_leave(machines[2]);
  Launcher& last = start(2, "--rejoin", "QUIT=1");
  last.await_output("quits");
  for (const int machine : {0, 1}) machines[machine].signal(SIGTERM);
  last.expect_end(1, "no rank survived");
  EXPECT_EQ(count_of("quits", last.output()), 1);
}

TEST_F(Newcomers, TheirMachineGivesTheirStatus) {
  start_all();
  let_leave(machines[0]);
  await_ranks(start(0, "--rejoin", "STATUS=5"), 0, 0);
  finish();
  machines[3].expect_end(5, "rank 0 failed");
  expect_success_on({1, 2});
}

TEST_F(Newcomers, TheirMachineCanEndTheJob) {
  start_all();
  let_leave(machines[2]);
  await_ranks(start(2, "--rejoin"), 2, 2);
  machines[3].signal(SIGINT);
  for (const int index : {0, 1, 3}) machines[index].expect_end(128 + SIGINT);
}

TEST_F(Newcomers, ARankThatIsKilledIsStartedAgainAndSoIsANode) {
  Launcher job("--nodes 3 --ranks-per-node 2 --survive --restart-agents", program);
  await_ranks(job, 0, 5);
  job.signal_rank(1, 1, SIGKILL);
  await("rank 3", [&] { return count_of("rank 3 of", job.output()) == 2; });
  const pid_t second = job.node(1)["ranks"][1];
  EXPECT_THAT(job.output(), HasSubstr(fmt::format("rank 3 of 6 works as {}", second)));
  const auto score_of = [](pid_t pid) { return read_file(fmt::format("/proc/{}/oom_score_adj", pid)); };
  EXPECT_EQ(score_of(second), score_of(job.node(1)["ranks"][0]));
  job.signal_agent(0, SIGKILL);
  await("node 0", [&] { return count_of("rank 0 of", job.output()) + count_of("rank 1 of", job.output()) == 4; });
  finish();
  job.expect_end(0);
  EXPECT_EQ(count_of("finds the sum right", job.output()), 6);
  EXPECT_THAT(job.output(), Not(HasSubstr("did not survive")));
}

TEST_F(Newcomers, ARankThatAlwaysCrashesIsGivenUp) {
  start_all();
  let_leave(machines[2]);
  Launcher& machine = start(2, "--rejoin", "CRASH=start");
  machine.await_output("rank 2 (node 2) has been started again 3 times in 10 minutes, and is given up");
  finish();
  machine.expect_end(0, "rank 2 did not survive");
  EXPECT_EQ(count_of("was killed by signal", machine.output()), 4);
  expect_success_on({0, 1});
}

TEST(RankStarts, OnlyRecentOnesCountButARankIsGivenUpForGood) {
  RankStarts starts;
  Instant now;
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(starts.allow(Rank{0}, now += 3min));
  EXPECT_FALSE(starts.allow(Rank{0}, now));
  EXPECT_FALSE(starts.allow(Rank{0}, now + 1h));
  EXPECT_TRUE(starts.allow(Rank{1}, now));
}

TEST(Fingerprint, PassesOverWhereAProgramLiesAndWhatItsOutputHolds) {
  const Scratch one, other;
  const std::string output = one.write("output", "1");
  const std::string first = fingerprint_of({"python3", one.write("main.py", "pass"), output});
  one.write("output", "2");
  EXPECT_EQ(fingerprint_of({"python3", other.write("main.py", "pass"), output}), first);
  EXPECT_NE(fingerprint_of({"python3", other.write("main.py", "fail"), output}), first);
}

}  // namespace
}  // namespace ferry::test
