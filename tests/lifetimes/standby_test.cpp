// The standby for the event log: its rule for staying, and what it has after a takeover.
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <mutex>

#include "agent/config.h"
#include "agent/lifeline.h"
#include "core/liveness/vigil.h"
#include "launcher/rig.h"
#include "net/probe.h"
#include "net/socket.h"
#include "store/embedded.h"

namespace ferry::test {
namespace {

Event event_of(EventKind kind, std::uint32_t node) {
  return {.kind = kind, .author = NodeId{node}, .incarnation = Incarnation{1}, .machine = node};
}

class VigilOfThreeNodes : public testing::Test {
 protected:
  VigilOfThreeNodes() {
    for (const std::uint32_t node : {0, 1, 2}) view.apply(event_of(EventKind::join, node));
  }

  // How long it stays, up to an hour, if `speaker` answers every time.
  Duration stay(NodeId speaker = kNoNode, const std::vector<NodeId>& exited = {}) {
    const Instant from = now;
    while (now - from < 1h && vigil.stays(now += Vigil::kLookEvery, exited))
      if (speaker != kNoNode) vigil.on_word(speaker);
    return now - from;
  }

  View view{std::array{0U, 1U, 2U}};
  Instant now;
  Vigil vigil{view, now};
  const Duration limit = JobRules{}.expel + Vigil::kGrace;
};

TEST_F(VigilOfThreeNodes, LastsWhileANodeWithRanksAnswers) {
  EXPECT_EQ(stay(NodeId{2}, {NodeId{1}}), 1h);
  EXPECT_EQ(stay(), limit);
}

TEST_F(VigilOfThreeNodes, IsNotKeptByANodeWithoutRanks) {
  view.apply(event_of(EventKind::deserted, 1));
  EXPECT_EQ(stay(NodeId{1}), limit);
}

TEST_F(VigilOfThreeNodes, EndsSoonOnceNoNodeHasBothRanksAndAnAgent) {
  view.apply(event_of(EventKind::node_done, 1));
  EXPECT_EQ(stay(kNoNode, {NodeId{2}}), Vigil::kGrace);
}

TEST_F(VigilOfThreeNodes, DoesNotCountItsOwnPause) {
  EXPECT_TRUE(vigil.stays(now += 1h, {}));
  EXPECT_GE(stay(), JobRules{}.expel);
}

TEST(Vigil, IsNotKeptForAJobThatHasNotStarted) {
  View view(std::array{0U, 1U, 2U});
  for (const std::uint32_t node : {0, 1}) view.apply(event_of(EventKind::join, node));
  EXPECT_FALSE(Vigil(view, {}).stays({}, {}));
}

class Reader {
 public:
  Reader(Endpoint store, const Secret& secret)
      : log_(connect_to_log(store, secret,
                            {.on_events =
                                 [this](std::span<const Event> news) {
                                   const std::scoped_lock lock(mutex_);
                                   events_.insert(events_.end(), news.begin(), news.end());
                                 },
                             .on_confirmed = [](Instant) {}})) {}

  EventLog& log() { return *log_; }
  std::vector<Event> events() {
    const std::scoped_lock lock(mutex_);
    return events_;
  }
  bool has(const Event& event) { return std::ranges::count(events(), event) > 0; }

 private:
  std::mutex mutex_;
  std::vector<Event> events_;
  std::unique_ptr<EventLog> log_;
};

pid_t start_agent(const Fd& lifeline, const Fd& rank_listener) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  constexpr int kAside = 100;  // Either may have the other's place.
  posix_spawn_file_actions_adddup2(&files, rank_listener.get(), kAside);
  posix_spawn_file_actions_adddup2(&files, lifeline.get(), kLifelineFd);
  posix_spawn_file_actions_adddup2(&files, kAside, kRankListenerFd);
  std::string program = AGENT_PROGRAM;
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, program.c_str(), &files, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), program);
  return pid;
}

// The test plays node 1, and kills the agent amid a flood of events that mean nothing to the view.
TEST(Standby, HasEveryEventThatTheAgentHasShown) {
  auto [ours, theirs] = make_lifeline();
  const pid_t agent = start_agent(theirs, listen_for_ranks(random_name()));
  Lifeline lifeline(std::move(ours));
  theirs = {};
  lifeline.write(AgentConfig{.job = "job",
                             .secret = "secret",
                             .incarnation = 1,
                             .node_of = {0, 1},
                             .listen = {kLoopback},
                             .supervised = false,
                             .has_standby = true});
  const auto store = lifeline.read(true).value_or(nullptr).at("store").get<Endpoint>();
  const Secret secret("secret", "job");
  Fd port = listen_tcp({kLoopback});
  Event event = event_of(EventKind::join, 1);
  event.endpoint = local_endpoint(port.get());

  Reader witness(store, secret);
  Reader writer(store, secret);
  writer.log().append(event);
  await("the start", [&] { return witness.has(event); });
  event = event_of(EventKind::present, 1);
  for (; witness.events().size() < 2000; ++event.epoch) writer.log().append(event);
  kill(agent, SIGKILL);
  waitpid(agent, nullptr, 0);
  writer.log().append(event);

  Reader latecomer(store, secret);
  await("the last event", [&] { return witness.has(event) && writer.has(event) && latecomer.has(event); });
  const std::vector<Event> all = latecomer.events();
  for (Reader* reader : {&witness, &writer}) {
    const std::vector<Event> seen = reader->events();
    EXPECT_TRUE(std::equal(all.begin(), std::ranges::find(all, event), seen.begin(), std::ranges::find(seen, event)));
  }
  port = {};
  await("the standby's end", [&] { return is_free_here(store); });
}

}  // namespace
}  // namespace ferry::test
