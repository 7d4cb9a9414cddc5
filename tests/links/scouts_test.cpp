// While a conductor's call is unanswered, it makes further ones. A firewall tells them apart by their ports.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <fstream>

#include "net/links.h"
#include "net/socket.h"

namespace ferry {
namespace {

// In a network namespace of the test's own.
class UnansweredCall : public testing::Test, public Links::Listener {
 protected:
  static constexpr std::uint32_t kNodeOf[] = {0, 1};

  void SetUp() override {
    constexpr char kDropAll[] =
        "ip link set lo up && nft 'table ip ferry { chain in { type filter hook input priority 0;"
        " tcp dport 7000 drop; }; }'";
    if (unshare(CLONE_NEWNET) != 0 || std::system(kDropAll) != 0 || !call_from("40000 40999"))
      GTEST_SKIP() << "this needs root, namespaces and nft";
    port = listen_tcp({kLoopback, 7000});
    for (std::uint32_t id : kNodeOf)
      view.apply({.kind = EventKind::join,
                  .author = NodeId{id},
                  .incarnation = Incarnation{1},
                  .endpoint = {kLoopback, 7000},
                  .rules = {.lease = 1h, .expel = 9h}});
    links.on_view(view);
    links.send(NodeId{1}, wire::Ping{}, {});
    ASSERT_TRUE(call_from("41000 49999"));
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }
  void on_message(NodeId, const Message&, Payload) override {}
  void on_reset(NodeId) override { ADD_FAILURE() << "the call was given up"; }

  static bool call_from(const char* ports) {
    return bool(std::ofstream("/proc/sys/net/ipv4/ip_local_port_range") << ports << std::flush);
  }
  static void let_pass(const std::string& ports) {
    ASSERT_EQ(std::system(("nft insert rule ip ferry in tcp sport " + ports + " accept").c_str()), 0);
  }
  // Runs the links until something comes there, or for so long.
  bool run_until_readable(const Fd& socket, Duration limit = 20s) {
    pollfd ready{.fd = socket.get(), .events = POLLIN};
    for (const Instant end = Clock::now() + limit; poll(&ready, 1, 0) == 0 && Clock::now() < end; links.flush())
      poller.wait(10ms, [] {});
    return ready.revents != 0;
  }
  void expect_handshake_and_ping() {
    ASSERT_TRUE(run_until_readable(port));
    const Fd call(accept(port.get(), nullptr, nullptr));
    const auto exchange = [&](const auto& said, auto& heard) {
      return send(call.get(), &said, sizeof said, MSG_NOSIGNAL) == sizeof said && run_until_readable(call) &&
             recv(call.get(), &heard, sizeof heard, MSG_WAITALL) == sizeof heard;
    };
    Hello hello;
    ASSERT_TRUE(exchange(Nonce{}, hello));
    Message message;
    ASSERT_TRUE(exchange(secret.sign(bytes_of(hello)), message));
    EXPECT_TRUE(message.is<wire::Ping>());
    EXPECT_FALSE(run_until_readable(port, 300ms));
  }

  Fd port;
  View view{kNodeOf};
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  const Secret secret{"secret", "job"};
  Poller poller;
  Links links{poller, secret, {NodeId{0}, NodeHeader::kConductor, Incarnation{1}}, file, *this};

 private:
  Fd outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

TEST_F(UnansweredCall, GivesWayToALaterOneThatIsAnswered) {
  EXPECT_FALSE(run_until_readable(port, 300ms));
  let_pass("41000-49999");
  expect_handshake_and_ping();
}

// As on a full link, where every answer takes longer than a later call is given.
TEST_F(UnansweredCall, IsKeptWhileLaterOnesAreTried) {
  EXPECT_FALSE(run_until_readable(port, 300ms));
  let_pass("40000-40999");
  expect_handshake_and_ping();
}

}  // namespace
}  // namespace ferry
