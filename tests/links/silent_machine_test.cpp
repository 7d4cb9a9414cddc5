// A machine that does not answer is called again no more often for having many nodes.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <fstream>
#include <list>
#include <numeric>
#include <sstream>
#include <thread>
#include <utility>

#include "net/acceptor.h"
#include "net/links.h"
#include "net/socket.h"

namespace ferry {
namespace {

// In a network namespace of the test's own. Node 0 is alone on its machine, and all others share one.
class SilentMachine : public testing::TestWithParam<std::uint32_t>, public Links::Listener {
 protected:
  static constexpr std::uint32_t kSilent = 16;
  static constexpr std::uint16_t kFirstPort = 7000;
  static constexpr const char* kDropCalls =
      "nft 'table ip ferry { chain in { type filter hook input priority 0; tcp dport 7001-7016 drop; }; }'";

  static std::array<std::uint32_t, 1 + kSilent> each_on_its_own_node() {
    std::array<std::uint32_t, 1 + kSilent> node_of{};
    std::iota(node_of.begin(), node_of.end(), 0);
    return node_of;
  }
  static Endpoint endpoint_of(std::uint32_t node) { return {kLoopback, std::uint16_t(kFirstPort + node)}; }
  static bool succeeds(const char* command) { return std::system(command) == 0; }

  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0 || !succeeds("ip link set lo up && nft add table ip ferry"))
      GTEST_SKIP() << "this needs root, namespaces and nft";
    for (std::uint32_t node = 0; node <= kSilent; ++node) {
      Event join{.kind = EventKind::join, .author = NodeId{node}, .incarnation = Incarnation{1}};
      join.endpoint = endpoint_of(node);
      join.machine = node == 0 ? 1 : 2;
      join.rules = {.lease = 1h, .expel = 9h};
      view.apply(join);
    }
    links.on_view(view);
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }
  void on_message(NodeId, const Message&, Payload) override {}

  // As the kernel counts them.
  static std::int64_t calls() {
    std::ifstream counters("/proc/thread-self/net/snmp");
    std::string line, word;
    for (int found = 0; found < 2 && std::getline(counters, line);) found += line.starts_with("Tcp:") ? 1 : 0;
    std::istringstream words(line);
    for (int column = 0; column < 6; ++column) words >> word;  // Up to ActiveOpens.
    return std::stoll(word);
  }
  void take_a_turn() {
    for (std::uint32_t node = 1; node <= kSilent; ++node) links.send(NodeId{node}, wire::Probe{}, {});
    links.flush();
    poller.wait(5ms, [] {});
  }
  void expect_few_calls() {
    const Instant start = Clock::now();
    while (Clock::now() < start + 1s) take_a_turn();
    EXPECT_GE(calls(), kSilent);
    EXPECT_LE(calls(), kSilent + 1 + (Clock::now() - start) / 100ms);
  }

  const std::array<std::uint32_t, 1 + kSilent> node_of = each_on_its_own_node();
  View view{node_of};
  NodeFile file{NodeId{0}, Layout(node_of), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  Links links{poller, secret, {NodeId{0}, GetParam(), Incarnation{1}}, file, *this};

 private:
  Fd outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};
INSTANTIATE_TEST_SUITE_P(LaneAndConductor, SilentMachine, testing::Values(0U, std::uint32_t{NodeHeader::kConductor}));

TEST_P(SilentMachine, IsSeldomCalledIfCallsVanish) {
  ASSERT_TRUE(succeeds(kDropCalls));
  expect_few_calls();
}

using ScoutedMachine = SilentMachine;
INSTANTIATE_TEST_SUITE_P(Conductor, ScoutedMachine, testing::Values(std::uint32_t{NodeHeader::kConductor}));

// The first calls are spread over a second. Where a busy host has left a gap between two, scouts may fill it.
TEST_P(ScoutedMachine, GetsNoScoutsWhileTheKernelRepeatsEnoughCalls) {
  ASSERT_TRUE(succeeds(kDropCalls));
  std::int64_t gaps = 0;
  Instant last = Clock::now();
  for (std::uint32_t node = 1; node <= kSilent; ++node, std::this_thread::sleep_for(70ms)) {
    const Instant before = std::exchange(last, Clock::now());
    links.send(NodeId{node}, wire::Probe{}, {});
    gaps += (Clock::now() - before) / 100ms;
  }
  const Instant start = Clock::now();
  while (Clock::now() < start + 900ms) take_a_turn();
  EXPECT_LE(calls(), kSilent + gaps * (2 + (Clock::now() - start) / 1s));
}

TEST_P(SilentMachine, IsSeldomCalledIfCallsAreRefused) { expect_few_calls(); }

// Turns of the loop are counted, and not time, so a busy host changes nothing.
TEST_P(SilentMachine, HasAllItsNodesCalledOnceOneAnswers) {
  expect_few_calls();
  std::vector<Fd> answered;
  std::list<Acceptor> acceptors;
  for (std::uint32_t node = 1; node <= kSilent; ++node)
    acceptors
        .emplace_back(poller, secret, endpoint_of(node),
                      [&](Fd socket, const Hello&) { answered.push_back(std::move(socket)); })
        .start(NodeId{node}, Incarnation{1});
  for (const Instant end = Clock::now() + 20s; answered.empty() && Clock::now() < end;) take_a_turn();
  for (int turn = 0; turn < 40 && answered.size() < kSilent; ++turn) take_a_turn();
  EXPECT_EQ(answered.size(), kSilent);
}

}  // namespace
}  // namespace ferry
