// No command calls memory mirrored unless it has two copies.
#include "inspect/headroom.h"
#include "inspect/outlook.h"
#include "inspect/prometheus.h"
#include "inspect/stage.h"
#include "inspect/status.h"

namespace ferry::test {
namespace {

std::string top_of(const Stage& stage) { return ferry_says("top --once " + stage.job); }

TEST(Copies, AJobWithOnlyUnmirroredMemoryHasNoShardsAndNoFailovers) {
  Stage stage(3, 1, "unmirrored", "--survive");
  EXPECT_THAT(ferry_says("status " + stage.job), Not(HasSubstr(" mirrored")));

  stage.launcher.signal_node(1, SIGKILL);
  const json status = await_status(stage.job, has("nodes", R"({"node": 1, "state": "failed"})"));
  EXPECT_EQ(status["failovers"], 0);
  EXPECT_TRUE(status["shards"].empty());
  EXPECT_EQ(status["copies"], json::parse(R"({"mirrored_bytes": 0, "unprotected_bytes": 0, "unmirrored_bytes": 8192,
                                              "unmirrored_lost": [1]})"));
  const std::string text = ferry_says("status " + stage.job);
  EXPECT_THAT(text, HasSubstr("the unmirrored memory of rank 1 is lost"));
  EXPECT_THAT(top_of(stage), HasSubstr("unmirrored"));
  for (const char* claim : {" mirrored", "moved", "failover", "at home", "repair"}) {
    EXPECT_THAT(text, Not(HasSubstr(claim)));
    EXPECT_THAT(top_of(stage), Not(HasSubstr(claim)));
  }
  EXPECT_THAT(ferry_says("metrics"), HasSubstr(fmt::format("ferry_failovers_total{{ferry_job=\"{}\"}} 0", stage.job)));
  stage.finish();
}

TEST(Copies, TheMetricsOfOnlyOneMachineCountAShardThatHasMoved) {
  for (const std::uint32_t node : {0, 1, 2}) {
    inspect::Snapshot job;
    job.job = "j";
    job.view.nodes = 3;
    job.view.shards[0] = {.home = 0, .primary = 1, .mirror = 2, .state = PlacementState::serving};
    inspect::NodeReport& report = job.nodes[node];
    report.agent = inspect::NodeReport::Agent::running;
    if (node == 0) report.ranks.emplace_back().mirrored_bytes = 512;
    if (node != 0) report.copies[shard_of(Rank{0})] = 512;
    EXPECT_THAT(inspect::prometheus_text({&job, 1}),
                HasSubstr(fmt::format("exposed_bytes{{ferry_job=\"j\",state=\"mirrored\"}} {}\n", node == 1 ? 512 : 0)));
  }
}

TEST(Copies, AMixedJobShowsBothKinds) {
  Stage stage(2, 1, "read");
  const std::string text = ferry_says("status " + stage.job);
  EXPECT_THAT(text, HasSubstr("32.0 MiB is mirrored"));
  EXPECT_THAT(text, HasSubstr("8.00 KiB is unmirrored"));
  stage.finish();
}

TEST(Copies, NothingIsMirroredOnOneNode) {
  Stage stage(1, 3, "late");
  const std::string text = ferry_says("status " + stage.job);
  EXPECT_THAT(text, HasSubstr("48.0 MiB is unprotected"));
  EXPECT_THAT(text, Not(HasSubstr(" mirrored")));
  stage.finish();
}

// The only node that can become the new mirror is stopped, so the repairs cannot end.
TEST(Copies, TheMemoryOfAFailedNodeStillCounts) {
  Stage stage(3, 1, "write", "--survive");
  stage.launcher.signal_agent(0, SIGSTOP);
  stage.launcher.signal_node(1, SIGKILL);
  const json status = await_status(stage.job, has("shards", R"({"rank": 1, "state": "repairing", "primary": 2})"));
  EXPECT_GE(status["copies"]["unprotected_bytes"], 32 * MiB);
  EXPECT_EQ(status["unprotected_ranks"], json::parse("[0, 1]"));

  stage.launcher.signal_agent(0, SIGCONT);
  await_status(stage.job, [](const json& now) {
    return now["copies"]["mirrored_bytes"] >= 48 * MiB && now["copies"]["unprotected_bytes"] == 0;
  });
  stage.finish();
}

// The launcher keeps the log, so the view cannot change while it is stopped.
TEST(Copies, OneOnASilentNodeDoesNotCount) {
  const Scene scene("write");
  Launcher launcher("--nodes 4 --survive", scene.command, "FERRY_LEASE=2s FERRY_EXPEL=300s");
  await_ranks(launcher, 0, 3);
  const pid_t keeper = inspect::find_process(launcher.node(0)["agent"])->parent;
  const std::string job = fmt::format("local-{}", keeper);
  await_status(job, [](const json& now) { return now["shards"].empty(); });
  kill(keeper, SIGSTOP);
  await("the launcher to stop", [&] { return inspect::find_process(keeper)->stopped; });
  launcher.signal_node(2, SIGKILL);
  const json status = await_status(job, has("nodes", R"({"node": 2, "state": "silent"})"));
  EXPECT_GE(status["copies"]["unprotected_bytes"], 32 * MiB);
  EXPECT_THAT(ferry_says("status " + job), HasSubstr("ranks 1-2: one copy is on a silent node"));
  kill(keeper, SIGCONT);
  scene.finish();
  launcher.expect_end(0);
}

TEST(Copies, AShardOfUnknownSizeIsNamed) {
  inspect::Snapshot job;
  job.view.nodes = job.view.ranks = 2;
  job.view.shards[1] = {.home = 1, .primary = 1, .state = PlacementState::orphaned};
  EXPECT_THAT(inspect::status_text(job, 1), HasSubstr("the memory of rank 1, of unknown size, is unprotected"));
}

// Node 0 has opened a shard for a pool's counter, and node 1 has yet to hear of it.
TEST(Outlook, CountsAShardWithOneHolderOnlyIfTheOtherMayBeGone) {
  inspect::Snapshot job;
  job.view.nodes = job.view.ranks = 3;
  for (const std::uint32_t node : {0, 1, 2}) {
    job.nodes[node].machine.number = node;
    job.nodes[node].ranks.push_back({.rank = node, .mirrored_bytes = MiB});
    job.nodes[node].copies = {{shard_of(Rank{node}), MiB}, {shard_of(Rank{(node + 2) % 3}), MiB}};
  }
  job.nodes[0].copies[shard_of(Rank{0}, ShardKind::ledger)] = 0;
  EXPECT_EQ(inspect::outlook_of(job).value().any, "machine");
  job.view.shards[0] = {.home = 0, .primary = 0, .mirror = 1, .state = PlacementState::repairing};
  EXPECT_EQ(inspect::outlook_of(job).value().any, "nothing");
  job.view.shards.clear();
  job.nodes.erase(1);
  job.nodes[0].silent_nodes.insert(1);
  job.nodes[2].copies[shard_of(Rank{0})] = job.nodes[0].copies[shard_of(Rank{1})] = MiB;
  EXPECT_EQ(inspect::outlook_of(job).value().any, "nothing");
}

// Node 2 mirrors rank 0's shard, which node 0 is copying to node 1. That has taken all of node 1's room.
TEST(Room, ThatAMoveHasTakenIsNotMissed) {
  inspect::Snapshot job;
  for (const std::uint32_t node : {0, 1, 2}) job.nodes[node].host = std::to_string(node);
  job.nodes[0].copies[shard_of(Rank{0})] = job.nodes[2].copies[shard_of(Rank{0})] = MiB;
  EXPECT_EQ(inspect::bytes_without_room(job, {0, 1}), MiB);
  job.nodes[0].repairs[0] = {.total_bytes = MiB};
  EXPECT_EQ(inspect::bytes_without_room(job, {0, 1}), 0);
}

}  // namespace
}  // namespace ferry::test
