// Some kernels go on dialling after "host unreachable", and report that to epoll without end, and to no other call.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <ctime>
#include <thread>

#include "net/dialler.h"
#include "net/socket.h"
#include "store/embedded.h"

namespace ferry {
namespace {

// In a network namespace of the test's own.
class UnreachablePort : public testing::Test {
 protected:
  void SetUp() override {
    constexpr char kReject[] =
        "ip link set lo up && nft 'table ip ferry { chain in { type filter hook input priority 0;"
        " tcp dport 7000 reject with icmp type host-unreachable; }; }'";
    if (unshare(CLONE_NEWNET) != 0 || std::system(kReject) != 0) GTEST_SKIP() << "this needs root, namespaces and nft";
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }

  const Endpoint endpoint{kLoopback, 7000};
  const Secret secret{"secret", "job"};

 private:
  Fd outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

TEST_F(UnreachablePort, EndsTheDialOfARanksOwnSocket) {
  Poller poller;
  Dialler dialler(poller, secret);
  bool has_ended = false;
  dialler.dial(endpoint, {}, {}, Rank{0}, [&](Fd socket) { has_ended = !socket; });
  if (!has_ended) poller.wait(60s, [] {});
  EXPECT_TRUE(has_ended);
}

TEST_F(UnreachablePort, CostsAClientOfTheLogNoCore) {
  const std::clock_t before = std::clock();
  const auto log = connect_to_log(endpoint, secret, {});
  std::this_thread::sleep_for(3s);
  EXPECT_LT(std::clock() - before, CLOCKS_PER_SEC * 3 / 10);
}

}  // namespace
}  // namespace ferry
