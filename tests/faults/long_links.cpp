// Nodes that are a long round trip apart.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <thread>

#include "base/sys/fd.h"
#include "base/time/clock.h"
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

// In a network namespace of the test's own, every packet goes through a tunnel that holds it for a millisecond.
class LongLinks : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "this needs root and network namespaces";
    tunnel_ = Fd(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq device{};
    std::strcpy(device.ifr_name, "far");
    device.ifr_flags = IFF_TUN | IFF_NO_PI;
    constexpr char kRoutes[] =
        "ip link set lo up && ip link set far up mtu 60000 && cd /proc/sys/net/ipv4/conf && "
        "echo 1 | tee far/route_localnet far/accept_local >/dev/null && "
        "echo 0 | tee far/rp_filter all/rp_filter >/dev/null && ip route add 127.0.0.1 dev far src 127.0.0.1 table 7 "
        "&& "
        "ip rule add pref 1 iif lo lookup 7 && ip rule add pref 2 lookup local && ip rule del pref 0";
    if (ioctl(tunnel_.get(), TUNSETIFF, &device) != 0 || std::system(kRoutes) != 0)
      GTEST_SKIP() << "this needs tunnels and routing rules";
    carrier_ = std::jthread([this](std::stop_token stop) {
      while (!stop.stop_requested()) carry();
    });
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }

 private:
  void carry() {
    pollfd waiting{tunnel_.get(), POLLIN};
    std::vector<std::string> packets;
    while (poll(&waiting, 1, packets.empty() ? 10 : 0) > 0) {
      char packet[65536];
      packets.emplace_back(packet, or_throw(read(tunnel_.get(), packet, sizeof packet), "read"));
    }
    std::this_thread::sleep_for(1ms);
    for (const std::string& packet : packets) or_throw(write(tunnel_.get(), packet.data(), packet.size()), "write");
  }

  Fd outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)}, tunnel_;
  std::jthread carrier_;
};

// FERRY_SPIN is longer than a round trip, so whoever polled would use a core all the time.
TEST_F(LongLinks, NeitherARankNorALanePolls) {
  constexpr int kWrites = 200;
  Job job({2, 1, {"FERRY_LANES=1", "FERRY_SPIN=10ms"}});
  const ferry_segment segment = job.allocate(8);
  const auto write = [=] {
    for (int i = 0; i < kWrites; ++i) put({segment, 1, 0}, i), flush(1);
  };
  job.on(0, write);
  job.on(0, [=] {
    const Instant began = Clock::now();
    const std::clock_t rank_before = std::clock();
    const std::uint64_t agent_before = node_counters().agent_cpu_ns;
    write();
    const Duration elapsed = Clock::now() - began;
    EXPECT_GT(elapsed, kWrites * 2ms);
    EXPECT_LT((std::clock() - rank_before) * 1us, elapsed / 3);
    EXPECT_LT(Duration(node_counters().agent_cpu_ns - agent_before), elapsed / 3);
  });
}

}  // namespace
}  // namespace ferry::test
