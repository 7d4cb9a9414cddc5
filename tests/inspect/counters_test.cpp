// The counters, as `ferry top` and `ferry metrics` show them.
#include "inspect/node_reader.h"
#include "inspect/prometheus.h"
#include "inspect/stage.h"
#include "inspect/survey.h"
#include "inspect/words.h"

namespace ferry::test {
namespace {

using testing::ContainsRegex;

TEST(Histogram, PutsEveryTimeBetweenTheEndsOfItsBucket) {
  for (Duration time = 32ns; time < 30s; time += time / 37 + 1ns) {
    EXPECT_LE(Histogram::start_of(Histogram::bucket_of(time)), time);
    EXPECT_GT(Histogram::start_of(Histogram::bucket_of(time) + 1), time);
  }
  EXPECT_EQ(Histogram::bucket_of(-1ns), 0);
  EXPECT_EQ(Histogram::bucket_of(1h), Histogram::kBuckets - 1);
}

TEST(Histogram, GivesQuantilesToWithinABucket) {
  inspect::Latencies latencies;
  for (int us = 1; us <= 1000; ++us) ++latencies.buckets[Histogram::bucket_of(us * 1us)];
  EXPECT_NEAR(latencies.quantile(0.5), 500e-6, 50e-6);
  EXPECT_NEAR(latencies.quantile(0.99), 990e-6, 99e-6);
}

TEST(Counters, AreExactAcrossThreadsAndSamplesStandForAllCalls) {
  Stage stage(2, 1, "count");
  stage.launcher.await_output("rank 1 has counted");
  const inspect::Calls gets = inspect::survey({stage.job}).jobs.at(0).nodes.at(1).counts.calls[raw(CallKind::get)];
  EXPECT_EQ(gets.count, 80'000);
  EXPECT_EQ(gets.bytes, 640'000);
  EXPECT_LE(gets.latency.count(), gets.count);
  EXPECT_GE(gets.latency.count(), gets.count - 4 * 1024);  // Each thread may be in the middle of a gap.
  stage.finish();
}

TEST(Metrics, AreServedOverHttp) {
  Stage stage(2, 1, "count");
  stage.launcher.await_output("rank 1 has counted");
  Child server(FERRY_PROGRAM " metrics --port 0 " + stage.job);
  server.await_output("/metrics\n");
  const std::string scrape = "curl --silent --fail --noproxy '*' " + server.output().substr(std::strlen("serving "));
  const std::string metrics = shell(scrape);
  EXPECT_THAT(metrics, HasSubstr("ferry_calls_total{ferry_job=\"" + stage.job + "\",node=\"1\",call=\"get\"} 80000\n"));
  EXPECT_THAT(metrics, HasSubstr("# TYPE ferry_call_seconds histogram\n"));
  stage.finish();
  EXPECT_EQ(shell(scrape), "");
}

TEST(Metrics, ShowANodeWithoutAReportAsDownIfItHasFailedOrIsSilent) {
  inspect::Snapshot job;
  job.job = "j";
  job.view.nodes = 5;
  job.view.failed_nodes = {1, 3};
  job.view.vacant_nodes = {3};
  job.nodes[0].agent = inspect::NodeReport::Agent::running;
  job.nodes[0].silent_nodes = {2};
  EXPECT_THAT(inspect::prometheus_text({&job, 1}), HasSubstr(R"(
ferry_node_up{ferry_job="j",node="0"} 1
ferry_node_up{ferry_job="j",node="1"} 0
ferry_node_up{ferry_job="j",node="2"} 0
#)"));
}

TEST(Waits, ForATallyOrAFlushAreNotForACollective) {
  using enum inspect::Waiter::For;
  EXPECT_EQ(inspect::purpose_of({.bytes = 8, .verb = Verb::get, .flags = Action::receipts}), read);
  EXPECT_EQ(inspect::purpose_of({.verb = Verb::drop}), write);
  EXPECT_EQ(inspect::purpose_of({.bytes = 8}), collective);
}

TEST(Names, KeepEveryScriptButNoControlOrMalformedByte) {
  EXPECT_EQ(inspect::printable("Fock 密度 é 🙂 \\"), "Fock 密度 é 🙂 \\");
  EXPECT_EQ(inspect::printable("\t\x7f\xc2\x9b\xe2\x80\xa8"), R"(\x09\x7f\xc2\x9b\xe2\x80\xa8)");
  EXPECT_EQ(inspect::printable("\xc0\xa2\xed\xa0\x80\xe9t\xe5\xaf"), R"(\xc0\xa2\xed\xa0\x80\xe9t\xe5\xaf)");
}

TEST(Names, StayTextInStatusTopAndMetrics) {
  const std::string name = R"(ψ "{}" %s\\x0a\x1b[2J\xff)";
  Stage stage(2, 1, "names");
  stage.launcher.await_output("rank 0 has named");
  EXPECT_EQ(json::parse(ferry_says("status --json " + stage.job))["arrays"],
            json({{{"name", name}, {"bytes", 32 << 20}}, {{"name", std::string(64, 'n')}, {"bytes", 8192}}}));
  EXPECT_THAT(ferry_says("status " + stage.job), HasSubstr("Arrays   32.0 MiB in " + name + "\n"));
  EXPECT_THAT(ferry_says("metrics " + stage.job), HasSubstr(R"(array="ψ \"{}\" %s\\\\x0a\\x1b[2J\\xff"} 16777216)"));
  await("the name", [&] { return testing::Value(ferry_says("top --interval 200ms " + stage.job), HasSubstr(name)); });
  const pid_t agent = stage.launcher.node(1)["agent"];
  kill(agent, SIGSTOP);
  await_status(stage.job, has("waits", json{{"call", "ferry_get"}, {"array", name}}.dump()));
  kill(agent, SIGCONT);
  stage.finish();
}

TEST(Top, ShowsTheHottestBlock) {
  Stage stage(2, 2, "read");
  await("the block", [&] {
    return testing::Value(ferry_says("top --interval 200ms " + stage.job), ContainsRegex("get +[0-9]+ +1 +4096 "));
  });
  stage.finish();
}

TEST(Top, FollowsAJobInATerminalUntilItEnds) {
  Stage stage(2, 2, "late");
  const Scratch scratch;
  const std::string tmux = "tmux -S " + scratch / "socket" + " ";
  shell(fmt::format("{} new-session -d -x 80 -y 24 '" FERRY_PROGRAM " top --interval 100ms {}; sleep 10'", tmux,
                    stage.job));
  const auto await_screen = [&](const std::string& text) {
    await(text, [&] { return shell(tmux + "capture-pane -p").find(text) != std::string::npos; });
  };
  await_screen("for rank 2 (node 1, busy) to enter");
  shell(tmux + "send-keys s");
  await_screen("(by calls)");
  shell(tmux + "resize-window -x 10 -y 3");
  await_screen("q: quit");
  shell(tmux + "resize-window -x 80 -y 24");
  stage.finish();
  await_screen("has ended");
  shell(tmux + "kill-server");
}

}  // namespace
}  // namespace ferry::test
