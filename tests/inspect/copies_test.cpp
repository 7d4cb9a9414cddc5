// No command calls memory mirrored unless it has two copies.
#include "inspect/headroom.h"
#include "inspect/stage.h"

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

// Node 2 mirrors rank 0's shard, which node 0 is copying to node 1. That has taken all of node 1's room.
TEST(Room, ThatAMoveHasTakenIsNotMissed) {
  inspect::Snapshot job;
  for (const std::uint32_t node : {0, 1, 2}) job.nodes[node].host = std::to_string(node);
  job.nodes[0].copies[0] = job.nodes[2].copies[0] = MiB;
  EXPECT_EQ(inspect::bytes_without_room(job, {0, 1}), MiB);
  job.nodes[0].repairs[0] = {.total_bytes = MiB};
  EXPECT_EQ(inspect::bytes_without_room(job, {0, 1}), 0);
}

}  // namespace
}  // namespace ferry::test
