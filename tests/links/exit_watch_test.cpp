// What proves that an agent has ended, on real sockets.
#include "agent/exit_watch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/acceptor.h"
#include "net/socket.h"

namespace ferry {
namespace {

class AWatchedAgent : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodeOf[] = {0, 1};
  static constexpr NodeId kWatched{1};

  void SetUp() override {
    acceptor->start(kWatched, Incarnation{1});
    for (const std::uint32_t id : kNodeOf)
      view.apply({.kind = EventKind::join,
                  .author = NodeId{id},
                  .incarnation = Incarnation{1},
                  .endpoint = acceptor->endpoint()});
    watch.watch(kWatched, Clock::now());
    ASSERT_FALSE(has_exited());
    ASSERT_TRUE(far_end);
  }
  // Once any call that the question leads to has ended.
  bool has_exited() {
    poller.wait(50ms, [] {});
    watch.has_exited(kWatched);
    for (; !watch.has_dialled(kWatched); dialler.tidy(Clock::now())) poller.wait(10ms, [] {});
    return watch.has_exited(kWatched);
  }

  Poller poller;
  const Secret secret{"a secret", "job"};
  View view{kNodeOf};
  Fd far_end;
  std::unique_ptr<Acceptor> acceptor = std::make_unique<Acceptor>(
      poller, secret, Endpoint{kLoopback}, [this](Fd socket, const Hello&) { far_end = std::move(socket); });
  Dialler dialler{poller, secret};
  ExitWatch watch{NodeId{0}, view, dialler};
};

TEST_F(AWatchedAgent, HasExitedOnceItsKernelClosesAllItsSockets) {
  acceptor.reset();
  far_end = {};
  EXPECT_TRUE(has_exited());
}

TEST_F(AWatchedAgent, HasNotForAResetAndARefusal) {
  acceptor.reset();
  EXPECT_FALSE(has_exited());
  const linger abruptly{.l_onoff = 1, .l_linger = 0};
  setsockopt(far_end.get(), SOL_SOCKET, SO_LINGER, &abruptly, sizeof abruptly);
  far_end = {};
  EXPECT_FALSE(has_exited());
  watch.watch(kWatched, Clock::now() + 1h);
  EXPECT_FALSE(has_exited());
}

TEST_F(AWatchedAgent, HasNotIfOnlyTheIdleConnectionIsClosed) {
  far_end = {};
  EXPECT_FALSE(has_exited());
  EXPECT_TRUE(far_end);
}

}  // namespace
}  // namespace ferry
