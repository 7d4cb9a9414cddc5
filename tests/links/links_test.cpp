// What the links do about TCP's long waits after a lost packet.
#include "net/links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/newer_linux.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNodeOf[] = {0, 1, 2};
constexpr NodeId kSelf{0}, kNeighbour{1}, kFar{2};

// The peers only listen. The far one has an address of its own, like another machine.
class BackOff : public testing::Test, public Links::Listener {
 protected:
  BackOff() {
    for (std::uint32_t id : kNodeOf) {
      listeners[id] = listen_tcp({kLoopback + (NodeId{id} == kFar), 0});
      view.apply({.kind = EventKind::join,
                  .author = NodeId{id},
                  .incarnation = Incarnation{1},
                  .endpoint = local_endpoint(listeners[id].get())});
    }
    links.on_view(view);
  }
  void on_message(NodeId, const Message&, Payload) override {}
  void on_reset(NodeId) override { ADD_FAILURE() << "nothing was lost"; }

  void run_while_anything_is_due() {
    for (links.flush(); links.next_flush() != kNever; links.flush())
      poller.wait(links.next_flush() - Clock::now(), [] {});
  }
  Fd take_call(NodeId node) {
    pollfd listener{listeners[raw(node)].get(), POLLIN};
    poll(&listener, 1, 100);
    return accept_tcp(listener.fd);
  }
  int count_calls(NodeId node) {
    int calls = 0;
    while (take_call(node)) ++calls;
    return calls;
  }

  NodeFile file{kSelf, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  View view{kNodeOf};
  Fd listeners[3];
  Poller poller;
  const Secret secret{"secret", "job"};
  Links links{poller, secret, {kSelf, 0, Incarnation{1}}, file, *this};
};

TEST_F(BackOff, AnUnansweredCallToAnotherMachineIsMadeOnceMore) {
  for (NodeId node : {kNeighbour, kFar}) links.send(node, wire::Probe{}, {});
  run_while_anything_is_due();
  EXPECT_EQ(count_calls(kFar), 2);
  EXPECT_EQ(count_calls(kNeighbour), 1);
}

TEST_F(BackOff, ACallThatHasHeardAnythingGoesOn) {
  links.send(kFar, wire::Probe{}, {});
  const Fd call = take_call(kFar);
  ASSERT_EQ(send(call.get(), "x", 1, 0), 1);
  ASSERT_TRUE(poller.wait(10s, [] {}));
  run_while_anything_is_due();
  EXPECT_EQ(count_calls(kFar), 0);
}

TEST_F(BackOff, RetransmissionsWaitFromMillisecondsToASecond) {
  const Fd dialled = dial_tcp(local_endpoint(listeners[raw(kSelf)].get()));
  const Fd accepted = take_call(kSelf);
  links.adopt(Fd(dup(accepted.get())), {.from = {kFar, 0, Incarnation{1}}});
  int least_us = 0, most_ms = 0;
  socklen_t size = sizeof(int);
  if (getsockopt(accepted.get(), IPPROTO_TCP, newer_linux::kTcpRtoMinUs, &least_us, &size) != 0) GTEST_SKIP();
  getsockopt(accepted.get(), IPPROTO_TCP, newer_linux::kTcpRtoMaxMs, &most_ms, &size);
  EXPECT_LE(least_us, 20'000);
  EXPECT_EQ(most_ms, 1000);
}

}  // namespace
}  // namespace ferry
