// A link that is slow, and nothing else wrong.
#include <fcntl.h>
#include <sched.h>

#include <fstream>

#include "base/sys/fd.h"
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

// In a network namespace of the test's own, all packets share 2 MB/s.
class NarrowLink : public testing::Test {
 protected:
  void SetUp() override {
    constexpr char kShape[] =
        "ip link set lo up mtu 9000 && tc qdisc add dev lo root tbf rate 16mbit burst 32k limit 8m";
    if (unshare(CLONE_NEWNET) != 0 || std::system(kShape) != 0) GTEST_SKIP() << "this needs root, namespaces and tc";
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }

  static size_t bytes_carried() {
    std::ifstream devices("/proc/thread-self/net/dev");
    size_t bytes = 0;
    for (std::string word; devices >> word && word != "lo:";) continue;
    return devices >> bytes, bytes;
  }

 private:
  Fd outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

// The last rank's turn comes after twice the timeout.
TEST_F(NarrowLink, NoRankTimesOutBehindTheOthersOfItsNode) {
  constexpr int kRanks = 8;
  constexpr size_t kBytes = 2 * MiB;
  Job job({2, kRanks, {"FERRY_LEASE=4s", "FERRY_TIMEOUT=3500ms", "FERRY_LANES=1"}});
  const ferry_address block{job.allocate(kBytes, {.unmirrored = 1}), kRanks, 0};
  for (int rank = 0; rank < kRanks; ++rank)
    job.start(rank, [=] {
      EXPECT_OK(ferry_put(block, pattern(kBytes, 7).data(), kBytes, nullptr));
      EXPECT_OK(ferry_fence());
    });
  for (int rank = 0; rank < kRanks; ++rank) job.finish(rank);
  EXPECT_GT(bytes_carried(), kRanks * kBytes);
  EXPECT_LT(bytes_carried(), kRanks * kBytes * 3 / 2);
}

}  // namespace
}  // namespace ferry::test
