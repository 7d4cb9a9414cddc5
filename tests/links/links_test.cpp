// What the links ask of TCP.
#include "net/links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/newer_linux.h"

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

}  // namespace
}  // namespace ferry
