// Replies to a rank's own gets, which leave outside the lane's turn.
#include "net/rank_connections.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

namespace ferry {
namespace {

// The test is both the lane and the rank.
class RankReplies : public testing::Test, public AgentTransport::Listener, public Decoder::Sink {
 protected:
  static constexpr std::uint32_t kNodeOf[] = {0, 1};

  RankReplies() {
    for (std::uint32_t id : kNodeOf)
      view.apply({.kind = EventKind::join, .author = NodeId{id}, .incarnation = Incarnation{1}});
    int ends[2];
    or_throw(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), "socketpair");
    rank = Fd(ends[1]);
    connections.on_view(view);
    connections.adopt(Fd(ends[0]), {.from = {NodeId{1}, 0, Incarnation{1}}, .rank_connection = 2});
  }

  void on_message(NodeId, const Message&, Payload) override {}
  void ask_for_flush() override { is_flush_due = true; }
  using Listener::landing;
  MutableBytes landing(const Message&) override { return {}; }
  void deliver(const Message&, Payload payload) override {
    EXPECT_EQ(std::ranges::count(payload.bytes(), std::byte(received++)), std::ssize(block));
  }

  void reply(int count) {
    for (int i = 0; i < count; ++i) {
      std::ranges::fill(block, std::byte(i));
      connections.send(wire::Data{.rank_connection = 1}, block);
    }
  }
  bool read_some() {
    std::vector<std::byte> bytes(64 * KiB);
    const ssize_t count = recv(rank.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    return count > 0 && decoder.feed(Bytes(bytes).first(count), *this);
  }

  View view{kNodeOf};
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  Poller poller;
  RankConnections connections{poller, file, *this};
  Fd rank;
  Decoder decoder;
  std::vector<std::byte> block = std::vector<std::byte>(32 * KiB);
  bool is_flush_due = false;
  int received = 0;
};

TEST_F(RankReplies, LeaveInOneErrandWithTheBytesThatTheyHadInTheTurn) {
  reply(3);
  EXPECT_FALSE(read_some());
  std::ranges::fill(block, std::byte{0xff});
  connections.run_errand();
  EXPECT_FALSE(connections.has_errands());
  while (read_some()) continue;
  EXPECT_EQ(received, 3);
  EXPECT_FALSE(is_flush_due);
}

TEST_F(RankReplies, ThatTheSocketDoesNotTakeGoBackToTheLane) {
  reply(100);
  connections.run_errand();
  ASSERT_TRUE(is_flush_due);
  connections.tidy();
  while (read_some()) poller.wait({}, [] {});
  EXPECT_EQ(received, 100);
}

TEST_F(RankReplies, MayOutliveTheirConnection) {
  reply(1);
  ASSERT_EQ(shutdown(rank.get(), SHUT_WR), 0);
  ASSERT_TRUE(poller.wait(60s, [] {}));
  connections.tidy();
  connections.run_errand();
  EXPECT_FALSE(connections.has_errands());
  EXPECT_FALSE(read_some());
}

}  // namespace
}  // namespace ferry
