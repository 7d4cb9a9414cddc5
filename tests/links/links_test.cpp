// What the links ask of TCP.
#include "net/links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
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
