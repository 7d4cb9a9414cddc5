// What the links ask of TCP.
#include "net/links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/sys/newer_linux.h"
#include "net/socket.h"

namespace ferry {
namespace {

struct Deaf : Links::Listener {
  void on_message(NodeId, const Message&, Payload) override {}
};

TEST(Links, WaitAtMostASecondBeforeALostPacketIsSentAgain) {
  constexpr std::uint32_t kNodeOf[] = {0, 1};
  View view{kNodeOf};
  for (std::uint32_t id : kNodeOf)
    view.apply({.kind = EventKind::join, .author = NodeId{id}, .incarnation = Incarnation{1}});
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  Deaf listener;
  Links links{poller, secret, {NodeId{0}, 0, Incarnation{1}}, file, listener};
  links.on_view(view);

  const Fd connection(socket(AF_INET, SOCK_STREAM, 0));
  links.adopt(Fd(dup(connection.get())), {.from = {NodeId{1}, 0, Incarnation{1}}});
  int most_ms = 0;
  socklen_t size = sizeof most_ms;
  if (getsockopt(connection.get(), IPPROTO_TCP, newer_linux::kTcpRtoMaxMs, &most_ms, &size) != 0) GTEST_SKIP();
  EXPECT_EQ(most_ms, 1000);
}

TEST(Links, GoUnpacedOnlyUnderBbrWithinOneKernel) {
  constexpr std::uint32_t kNodeOf[] = {0, 1, 2};
  View view{kNodeOf};
  for (std::uint32_t id : kNodeOf)
    view.apply({.kind = EventKind::join, .author = NodeId{id}, .incarnation = Incarnation{1}, .kernel = id / 2});
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  const Fd port = listen_tcp({kLoopback});
  Poller poller;
  Deaf listener;
  for (const std::string_view control : {"reno", "bbr"})
    for (const std::uint32_t peer : {1, 2}) {
      Links links{poller, secret, {NodeId{0}, 0, Incarnation{1}}, file, listener};
      links.on_view(view);
      const Fd connection = dial_tcp(local_endpoint(port.get()));
      if (setsockopt(connection.get(), IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size()) != 0) GTEST_SKIP();
      links.adopt(Fd(dup(connection.get())), {.from = {NodeId{peer}, 0, Incarnation{1}}});
      unsigned rate = 1;
      socklen_t size = sizeof rate;
      getsockopt(connection.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, &size);
      EXPECT_EQ(rate, control == "bbr" && peer == 1 ? 0 : ~0u) << control << peer;
    }
}

// Node 0 shares its machine with node 1. Node 2 is on another, and so is node 3, whose port refuses every call.
class LinksAtTheStart : public testing::Test, public Links::Listener {
 protected:
  static constexpr std::uint32_t kNodeOf[] = {0, 1, 2, 3};

  LinksAtTheStart() {
    for (Fd& port : ports) port = listen_tcp({kLoopback});
    for (std::uint32_t id : kNodeOf)
      view.apply({.kind = EventKind::join,
                  .author = NodeId{id},
                  .incarnation = Incarnation{1},
                  .endpoint = local_endpoint(ports[id].get()),
                  .machine = std::max(id, 1u)});
    ports[3] = {};
  }
  void on_message(NodeId, const Message&, Payload) override {}
  void on_reset(NodeId node) override { resets.push_back(node); }

  Fd take_call(std::uint32_t node, int patience_ms) {
    pollfd called{.fd = ports[node].get(), .events = POLLIN};
    return poll(&called, 1, patience_ms) == 1 ? Fd(accept(called.fd, nullptr, nullptr)) : Fd();
  }
  void await_resets(Links& links, std::size_t count) {
    for (links.flush(); resets.size() < count; links.flush()) ASSERT_TRUE(poller.wait(60s, [] {}));
  }

  Fd ports[4];
  View view{kNodeOf};
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  std::vector<NodeId> resets;
};

TEST_F(LinksAtTheStart, ALaneDialsOtherMachinesOnceAndThenOnDemand) {
  Links links{poller, secret, {NodeId{0}, 0, Incarnation{1}}, file, *this};
  links.on_view(view);
  ASSERT_TRUE(take_call(2, 60'000));  // And we hang up, as an agent does that has not heard of the caller yet.
  await_resets(links, 2);
  links.on_view(view);
  EXPECT_FALSE(links.flush());
  for (const std::uint32_t node : {0, 1, 2}) EXPECT_FALSE(take_call(node, 0)) << node;
  std::ranges::sort(resets);
  EXPECT_EQ(resets, (std::vector{NodeId{2}, NodeId{3}}));

  links.send(NodeId{2}, wire::Get{}, {});
  EXPECT_TRUE(take_call(2, 60'000));
}

TEST_F(LinksAtTheStart, TheConductorDialsNobody) {
  Links links{poller, secret, {NodeId{0}, NodeHeader::kConductor, Incarnation{1}}, file, *this};
  links.on_view(view);
  for (const std::uint32_t node : {0, 1, 2}) EXPECT_FALSE(take_call(node, 0)) << node;
}

// Node 1's first agent has failed, and the view has yet to show its second.
class EarlyCalls : public testing::Test, public Links::Listener {
 protected:
  static constexpr std::uint32_t kNodeOf[] = {0, 1};
  static constexpr NodeId kPeer{1};

  EarlyCalls() {
    for (std::uint32_t id : kNodeOf)
      view.apply({.kind = EventKind::join, .author = NodeId{id}, .incarnation = Incarnation{1}});
    fail(Incarnation{1});
  }
  void on_message(NodeId, const Message& message, Payload) override { pings += message.is<wire::Ping>(); }

  void join(Incarnation agent) {
    view.apply({.kind = EventKind::join, .author = kPeer, .incarnation = agent, .epoch = view.node(kPeer).joins});
  }
  void fail(Incarnation agent) {
    view.apply({.kind = EventKind::node_gone, .subject = kPeer, .subject_incarnation = agent});
  }
  // Returns the caller's end, which has sent a ping.
  Fd call(Incarnation agent, NodeId node = kPeer) {
    int pair[2];
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair), 0);
    const Message ping = header_for(wire::Ping{}, {});
    EXPECT_EQ(write(pair[1], &ping, sizeof ping), ssize_t(sizeof ping));
    links.adopt(Fd(pair[0]), {.from = {node, NodeHeader::kConductor, agent}});
    return Fd(pair[1]);
  }
  int pings_after_view() {
    links.on_view(view);
    poller.wait({}, [] {});
    return pings;
  }
  static bool has_ended(const Fd& end) {
    pollfd look{.fd = end.get(), .events = POLLRDHUP};
    return poll(&look, 1, 0) == 1;
  }

  View view{kNodeOf};
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  Links links{poller, secret, {NodeId{0}, NodeHeader::kConductor, Incarnation{1}}, file, *this};
  int pings = 0;
};

TEST_F(EarlyCalls, AreReadOnceTheViewHasTheirAgentAndNotBefore) {
  links.on_view(view);
  const Fd early = call(Incarnation{3});
  EXPECT_TRUE(has_ended(call(Incarnation{1})));
  EXPECT_TRUE(has_ended(call(Incarnation{3}, NodeId{2})));
  EXPECT_EQ(pings_after_view(), 0);
  join(Incarnation{3});
  EXPECT_EQ(pings_after_view(), 1);
  EXPECT_FALSE(has_ended(early));
}

TEST_F(EarlyCalls, EndUnreadAtTheNodesNextCallOrTheirAgentsFailure) {
  links.on_view(view);
  const Fd first = call(Incarnation{3}), second = call(Incarnation{3});
  EXPECT_TRUE(has_ended(first));
  EXPECT_FALSE(has_ended(second));
  join(Incarnation{3});
  fail(Incarnation{3});
  EXPECT_EQ(pings_after_view(), 0);
  EXPECT_TRUE(has_ended(second));
}

// The end of the other connection would lose it, and nothing would then move the requests that wait for it.
TEST(Links, AGrantTakesTheConnectionOfItsWantAndRidesOnNoOther) {
  constexpr std::uint32_t kNodeOf[] = {0, 1};
  constexpr NodeId kPeer{1};
  const Fd port = listen_tcp({kLoopback});
  View view{kNodeOf};
  for (std::uint32_t id : kNodeOf)
    view.apply({.kind = EventKind::join,
                .author = NodeId{id},
                .incarnation = Incarnation{1},
                .endpoint = local_endpoint(port.get()),
                .machine = id});
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  Deaf listener;
  Links links{poller, secret, {NodeId{0}, 0, Incarnation{1}}, file, listener};
  links.on_view(view);
  const auto tell = [&](int socket, const auto& record) {
    ASSERT_EQ(write(socket, &record, sizeof record), ssize_t(sizeof record));
    ASSERT_TRUE(poller.wait(60s, [] {}));
  };

  for (int i = 0; i < 32; ++i) links.send(kPeer, wire::Get{}, {});
  pollfd called{.fd = port.get(), .events = POLLIN};
  ASSERT_EQ(poll(&called, 1, 60'000), 1);
  const Fd dialled(accept(port.get(), nullptr, nullptr));
  tell(dialled.get(), Nonce{});
  Hello hello;
  ASSERT_EQ(recv(dialled.get(), &hello, sizeof hello, MSG_WAITALL), ssize_t(sizeof hello));
  tell(dialled.get(), secret.sign(bytes_of(hello)));

  int pair[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair), 0);
  const Fd accepted(pair[1]);
  links.adopt(Fd(pair[0]), {.from = {kPeer, 0, Incarnation{1}}});
  tell(accepted.get(), header_for(wire::Want{1 * MiB, 1 * MiB}, {}));
  links.send(kPeer, wire::Get{}, {});
  links.flush();
  Message reply;
  ASSERT_EQ(read(accepted.get(), &reply, sizeof reply), ssize_t(sizeof reply));
  EXPECT_TRUE(reply.is<wire::Grant>());
}

}  // namespace
}  // namespace ferry
