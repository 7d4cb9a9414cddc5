// `ferry status`, on jobs that are stuck in the ways that jobs get stuck.
#include <sys/socket.h>

#include <deque>

#include "inspect/inquiry.h"
#include "inspect/stage.h"
#include "inspect/survey.h"
#include "net/socket.h"
#include "store/etcd_cluster.h"

namespace ferry::test {
namespace {

TEST(Status, NamesTheRankThatHasNotEnteredABarrier) {
  Stage stage(2, 2, "late");
  const json status =
      await_status(stage.job, has("waits", R"({"ranks": [0, 1, 3], "call": "ferry_barrier", "awaited_ranks": [2]})"));
  EXPECT_TRUE(status["shards"].empty());
  EXPECT_EQ(status["ranks"][2]["pid"], stage.launcher.node(1)["ranks"][0]);
  const std::string text = ferry_says("status " + stage.job);
  EXPECT_THAT(text, HasSubstr("2 up: 0-1"));
  EXPECT_THAT(text, HasSubstr("for rank 2 (node 1, busy) to enter"));
  stage.finish();
}

TEST(Status, NamesAStoppedAgentAndAllWhoWaitForIt) {
  Stage stage(3, 1, "read");
  stage.launcher.signal_agent(1, SIGSTOP);
  const json status = await_status(
      stage.job, has("waits", R"({"ranks": [0, 2], "call": "ferry_get", "targets": [1], "awaited_nodes": [1]})"));
  EXPECT_EQ(status["nodes"][1]["state"], "stopped");
  stage.launcher.signal_agent(1, SIGCONT);
  await_status(stage.job, [](const json& now) { return now["waits"].empty() && now["nodes"][1]["state"] == "up"; });
  stage.finish();
}

TEST(Status, WorksWhenEverythingIsStopped) {
  Stage stage(2, 1, "read");
  for (int node : {0, 1}) stage.launcher.signal_node(node, SIGSTOP);
  stage.launcher.signal(SIGSTOP);
  for (int i : {0, 1}) {
    await_status(stage.job, has("nodes", fmt::format(R"({{"node": {}, "state": "stopped"}})", i)));
    await_status(stage.job, has("ranks", fmt::format(R"({{"rank": {}, "state": "stopped"}})", i)));
  }
  for (int node : {0, 1}) stage.launcher.signal_node(node, SIGCONT);
  stage.launcher.signal(SIGCONT);
  stage.finish();
}

TEST(Status, BlamesTheMirrorThatHoldsUpAFence) {
  Stage stage(3, 1, "write");
  stage.launcher.signal_agent(1, SIGSTOP);
  await_status(stage.job, has("waits", R"({"ranks": [0, 2], "call": "ferry_fence", "awaited_nodes": [1]})"));
  EXPECT_THAT(ferry_says("status " + stage.job), HasSubstr("for the mirror on node 1, whose agent is stopped"));
  stage.launcher.signal_agent(1, SIGCONT);
  stage.finish();
}

// The only node that can become the new mirror is stopped, so the repair stays where its window ends.
TEST(Status, FollowsShardsThroughARepair) {
  Stage stage(3, 1, "write", "--survive");
  stage.launcher.signal_agent(2, SIGSTOP);
  stage.launcher.signal_node(1, SIGKILL);
  const json status = await_status(stage.job, [](const json& now) {
    return has("shards", R"({"rank": 0, "state": "repairing", "mirror": 2, "total_bytes": 16777216})")(now) &&
           now["shards"][0]["sent_bytes"] > 0;
  });
  EXPECT_LT(status["shards"][0]["sent_bytes"], status["shards"][0]["total_bytes"]);
  EXPECT_EQ(status["nodes"][1]["state"], "failed");

  stage.launcher.signal_agent(2, SIGCONT);
  await_status(stage.job, [](const json& now) {
    return now["shards"].size() == 1 && has("shards", R"({"rank": 1, "state": "moved", "primary": 2})")(now);
  });
  stage.launcher.signal_node(2, SIGKILL);
  await_status(stage.job, has("shards", R"({"rank": 1, "state": "unprotected", "primary": 0, "mirror": null})"));
  stage.finish();
}

TEST(Status, NamesTheHolderOfAMutex) {
  Stage stage(3, 1, "mutex");
  await_status(stage.job, has("waits", R"({"ranks": [0, 2], "kind": "mutex", "awaited_ranks": [1]})"));
  stage.finish();
}

TEST(Status, NamesAStoppedRankThatHoldsAStripe) {
  Stage stage(2, 2, "stripes");
  await_status(stage.job, has("held_stripes", R"({"holder": 0, "target": 1, "stripes": 1})"));
  await_status(stage.job, has("waits", R"({"ranks": [1], "kind": "stripes", "awaited_ranks": [0]})"));
  await_status(stage.job, has("waits", R"({"ranks": [2, 3], "kind": "write", "awaited_ranks": [0]})"));
  stage.launcher.signal_rank(0, 0, SIGCONT);
  stage.finish();
}

// As under mpirun, the rank starts the agent, which then has no parent in the job.
TEST(Status, FindsAJobThatHasNoLauncher) {
  const Scene scene("count");
  Child rank("echo $$; exec " + scene.command);
  rank.await_output("has counted");
  std::string name;
  for (const inspect::Snapshot& job : inspect::survey({}).jobs)
    if (job.nodes.begin()->second.ranks[0].pid == std::stoi(rank.output())) name = job.job;
  ASSERT_NE(name, "");
  EXPECT_THAT(ferry_says("status " + name), HasSubstr("rank 0: unprotected, on node 0"));
  scene.finish();
  EXPECT_EQ(rank.wait(), 0);
}

TEST(Status, SaysThatThereIsNoSuchJob) {
  Child status(FERRY_PROGRAM " status nonesuch");
  EXPECT_EQ(status.wait(), 1);
  EXPECT_THAT(status.output(), HasSubstr("no job named nonesuch"));
}

TEST(Status, IsNotHeldUpByIdleConnectionsToALauncher) {
  const Scratch scratch;
  const Scene scene("late");
  std::deque<Launcher> machines;
  for (int machine = 0; machine < 2; ++machine)
    machines.emplace_back(
        fmt::format("--nodes 1 --ranks-per-node 2 --interface lo --job idle --machines 2 --machine {} --meet-in {}",
                    machine, scratch.path()),
        scene.command, "FERRY_LEASE=60s FERRY_EXPEL=300s PATH=/nowhere");
  for (int machine = 0; machine < 2; ++machine) await_ranks(machines[machine], 2 * machine, 2 * machine + 1);
  const pid_t launcher = inspect::find_process(machines[0].node(0)["agent"])->parent;
  inspect::Contacts contacts;
  await("both contacts", [&] { return (contacts = inspect::contacts_known_to(launcher)).size() == 2; });

  // More than a launcher keeps, and some have begun a question.
  std::vector<Fd> idle;
  for (int i = 0; i < 200; ++i) {
    idle.push_back(dial_tcp(contacts.at(1).endpoint));
    if (i % 2 == 1) send(idle.back().get(), "?", 1, MSG_NOSIGNAL);
  }
  EXPECT_EQ(inspect::inquire(contacts).nodes.size(), 2u);
  scene.finish();
  for (Launcher& machine : machines) machine.expect_end(0);
}

TEST(Status, AsksEveryMachineThroughEtcd) {
  const EtcdCluster etcd(1);
  const Scratch scratch;
  const Scene scene("late");
  std::deque<Launcher> machines;
  const std::string secret = scratch.write("secret", "open sesame, and be quick about it");
  for (int machine = 0; machine < 2; ++machine)
    machines.emplace_back(
        fmt::format("--nodes 2 --interface lo --secret-file {} {} --job far --machines 2 --machine {}", secret,
                    etcd.options(), machine),
        scene.command, "FERRY_LEASE=60s FERRY_EXPEL=300s");
  for (int machine = 0; machine < 2; ++machine) await_ranks(machines[machine], 2 * machine, 2 * machine + 1);

  machines[1].signal_agent(1, SIGSTOP);
  await_status(etcd.options(), has("waits", R"({"ranks": [0, 1, 3], "awaited_ranks": [2], "awaited_nodes": [3]})"));
  machines[1].signal_agent(1, SIGCONT);
  machines[1].signal(SIGSTOP);
  await_status("far " + etcd.options(), has("nodes", R"({"node": 2, "state": "unseen"})"));
  machines[1].signal(SIGCONT);

  for (const std::string& option : {std::string(), "--secret-file " + scratch.write("guess", "open barley")})
    EXPECT_NE(Child(fmt::format(FERRY_PROGRAM " drain far 2 --no-wait {} {}", etcd.options(), option)).wait(), 0);
  const std::string as_owner = etcd.options() + " --secret-file " + secret;
  EXPECT_THAT(ferry_says("drain far 3 " + as_owner), HasSubstr("node 3 is drained"));
  await_status(etcd.options(), has("nodes", R"({"node": 3, "vacating": ["drained"], "roles": 0})"));
  ferry_says("drain far 3 --undo " + as_owner);
  await_status(etcd.options(), [](const json& now) { return !now["nodes"][3].contains("vacating"); });

  scene.finish();
  for (Launcher& machine : machines) machine.expect_end(0);
  EXPECT_TRUE(etcd.keys().empty());
}

}  // namespace
}  // namespace ferry::test
