// Pings as datagrams, with the test on their path.
#include "net/datagrams.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/socket.h"

namespace ferry {
namespace {

class DatagramsOnAPath : public testing::Test {
 protected:
  static constexpr AgentName kSender{NodeId{0}, 0, Incarnation{0x0123456789abcdef}},
      kReceiver{NodeId{1}, 0, Incarnation{1}};

  DatagramsOnAPath() {
    for (const AgentName& name : {kSender, kReceiver})
      view.apply({.kind = EventKind::join, .author = name.node, .incarnation = name.incarnation, .endpoint = middle});
  }
  std::vector<std::byte> intercept() {
    sender.send(kReceiver.node, wire::Ping{.is_repeat = 1});
    pollfd ready{path.get(), POLLIN};
    poll(&ready, 1, 60'000);
    std::vector<std::byte> datagram(KiB);
    datagram.resize(or_throw(int(recv(path.get(), datagram.data(), datagram.size(), 0)), "recv"));
    return datagram;
  }
  bool counts(Bytes datagram) {
    const int before = delivered;
    send_udp(path.get(), behind, datagram);
    EXPECT_TRUE(poller.wait(1min, [] {}));
    return delivered > before;
  }

  const Fd path = bind_udp({kLoopback, 0});
  const Endpoint middle = local_endpoint(path.get()), behind{kLoopback + 2, middle.port};
  View view{std::vector<std::uint32_t>{0, 1}};
  const Secret secret{"secret", "job"};
  Poller poller;
  int delivered = 0;
  Datagrams sender{poller, secret, kSender, {kLoopback + 1, 0}, view, {}};
  Datagrams receiver{poller, secret, kReceiver, behind, view, [this](NodeId, const Message&) { ++delivered; }};
};

TEST_F(DatagramsOnAPath, ShowNothing) {
  const std::vector<std::byte> datagram = intercept();
  EXPECT_TRUE(std::ranges::search(datagram, bytes_of(kSender.incarnation)).empty());
  EXPECT_TRUE(std::ranges::search(datagram, std::array<std::byte, 8>{}).empty());
}

TEST_F(DatagramsOnAPath, CountOnlyUnchanged) {
  std::vector<std::byte> datagram = intercept();
  for (std::byte& byte : datagram) {
    byte ^= std::byte{1};
    EXPECT_FALSE(counts(datagram));
    byte ^= std::byte{1};
  }
  EXPECT_FALSE(counts(Bytes(datagram).first(datagram.size() - 1)));
  EXPECT_TRUE(counts(datagram));
}

TEST_F(DatagramsOnAPath, CountOnceInAnyOrder) {
  const std::vector<std::byte> first = intercept(), second = intercept();
  EXPECT_TRUE(counts(second));
  EXPECT_TRUE(counts(first));
  for (int later = 0; later < 100; ++later) {
    EXPECT_FALSE(counts(first));
    EXPECT_FALSE(counts(second));
    EXPECT_TRUE(counts(intercept()));
  }
}

}  // namespace
}  // namespace ferry
