// An agent's socket whose queue another user fills as fast as it is emptied.
#include "agent/rank_listener.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "net/local.h"
#include "net/secret.h"

namespace {
int callers_to_come = 0;
}

// Like a stranger's connection, the descriptor does not show that it is from this user.
extern "C" int accept4(int, sockaddr*, socklen_t*, int) {
  if (callers_to_come == 0) return errno = EAGAIN, -1;
  --callers_to_come;
  return eventfd(0, 0);
}

namespace ferry {
namespace {

TEST(RankListener, ClosesItsDoorsThoughStrangersKeepCalling) {
  const Layout layout(std::vector<std::uint32_t>{0});
  const auto header = std::make_unique<NodeHeader>();
  header->shape.local_ranks = 1;
  Poller poller;
  int exits = 0;
  RankListener listener(poller, listen_for_ranks(random_name()), NodeMemory(reinterpret_cast<std::byte*>(header.get())),
                        layout, {}, [&](std::uint32_t) { ++exits; }, {});
  callers_to_come = 100'000;
  listener.expect_no_more();
  listener.tidy(Clock::now());
  EXPECT_GT(callers_to_come, 0);
  EXPECT_EQ(exits, 1);
}

}  // namespace
}  // namespace ferry
