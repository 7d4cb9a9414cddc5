// A kernel that has reached fs.epoll.max_user_watches.
#include "net/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

namespace {
bool is_out_of_watches = false;
}

extern "C" int epoll_ctl(int epoll, int operation, int fd, epoll_event* event) noexcept {
  if (is_out_of_watches && operation == EPOLL_CTL_ADD) return errno = ENOSPC, -1;
  return syscall(SYS_epoll_ctl, epoll, operation, fd, event);
}

namespace ferry {
namespace {

TEST(Poller, WatchesADescriptorOnceTheKernelHasRoom) {
  Poller poller;
  Fd kept(eventfd(0, 0)), closed(eventfd(1, 0));
  std::uint32_t seen = 0;
  Poller::Handler note = [&](std::uint32_t events) { seen |= events; };
  is_out_of_watches = true;
  poller.add(kept.get(), note);
  poller.add(closed.get(), note);
  poller.change(kept.get(), note, EPOLLOUT);
  poller.close(closed);
  EXPECT_FALSE(poller.wait(1h, [] {}));
  is_out_of_watches = false;
  EXPECT_TRUE(poller.wait(1h, [] {}));
  EXPECT_EQ(seen, EPOLLOUT);
}

}  // namespace
}  // namespace ferry
