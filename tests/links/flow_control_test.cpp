// Flow control between many lanes, over connections whose pace the test sets.
#include "net/flow_control.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "wire/frame.h"

namespace ferry {
namespace {

constexpr std::size_t kBlock = 64 * KiB;
constexpr FlowLimits kLimits{.least_sending = 512 * KiB,
                             .most_sending = 1 * MiB,
                             .receiving = 1 * MiB,
                             .allowance = 16 * KiB,
                             .patience = 250ms};

// One end of a connection. What it writes is under way until the other end receives it.
struct End final : Flow {
  End(FlowControl& lane, std::uint64_t peers_machine) : Flow(peers_machine), lane(lane) {}

  void write(const Message& header, Bytes payload) override {
    EXPECT_EQ(header.payload_checksum, payload_checksum_of(payload));
    under_way.push_back(header);
    bytes += payload.size();
  }
  std::size_t unacknowledged() override { return bytes; }

  FlowControl& lane;
  std::deque<Message> under_way;
  std::size_t bytes = 0;
  std::vector<Message> received;
};

struct Connection {
  Connection(FlowControl& from_lane, std::uint64_t from, FlowControl& to_lane, std::uint64_t to)
      : dialler(from_lane, to), acceptor(to_lane, from) {}

  End dialler, acceptor;
  bool is_stalled = false;
  Duration pace = 1ms;  // Between two messages of either end.
};

class FlowControlTest : public testing::Test {
 protected:
  // Each machine has one lane.
  Connection& connect(std::uint64_t from, std::uint64_t to) {
    for (const std::uint64_t machine : {from, to}) lanes_[machine].set_limits(kLimits);
    return connections_.emplace_back(lanes_[from], from, lanes_[to], to);
  }

  void close(std::list<Connection>::iterator connection) {
    for (End* end : {&connection->dialler, &connection->acceptor}) end->lane.close(*end, now_);
    connections_.erase(connection);
  }

  void send(End& end, const Message& message, std::size_t bytes) {
    const Bytes payload = Bytes(filler_).first(bytes);
    const Message header = header_for(message, payload);
    if (end.lane.admit(end, header, payload, now_)) end.write(header, payload);
  }
  void send_write(Connection& connection, std::size_t bytes, std::uint32_t shard = 0) {
    send(connection.dialler, wire::Write{.shard = ShardId{shard}, .sequence = ++writes_}, bytes);
  }

  void receive_one(End& from, End& to) {
    if (from.under_way.empty()) return;
    const Message message = from.under_way.front();
    from.under_way.pop_front();
    from.bytes -= message.payload_bytes;
    if (const auto want = message.as<wire::Want>()) return to.lane.on_want(to, *want, now_);
    if (const auto grant = message.as<wire::Grant>()) return to.lane.on_grant(to, *grant);
    to.lane.on_message(to, message, now_);
    to.received.push_back(message);
  }

  // A millisecond, in which each connection carries one message each way. A lane is polled only if it must be.
  void step() {
    now_ += 1ms;
    for (Connection& connection : connections_)
      for (const auto& [from, to] : {std::pair(&connection.dialler, &connection.acceptor),
                                     std::pair(&connection.acceptor, &connection.dialler)}) {
        if (connection.is_stalled || from->under_way.empty() || (now_ - Instant{}) % connection.pace != 0ms) continue;
        receive_one(*from, *to);
        to->lane.poll(now_);
      }
    for (auto& [machine, lane] : lanes_)
      if (now_ >= lane.next_poll()) lane.poll(now_);
  }
  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) step();
  }

  std::size_t under_way(End Connection::*end) {
    std::size_t bytes = 0;
    for (Connection& connection : connections_) bytes += (connection.*end).bytes;
    return bytes;
  }

  std::map<std::uint64_t, FlowControl> lanes_;
  std::list<Connection> connections_;
  Instant now_ = Instant{} + 1s;
  std::uint64_t writes_ = 0;
  const std::vector<std::byte> filler_ = std::vector<std::byte>(4 * MiB, std::byte{7});
};

TEST_F(FlowControlTest, WhatIsOnItsWayToOneLaneIsBoundedHoweverManySend) {
  for (std::uint64_t sender = 1; sender <= 255; ++sender) {
    Connection& connection = connect(sender, 0);
    for (int i = 0; i < 10; ++i) send_write(connection, kBlock);
  }
  const auto has_got = [](std::size_t count) {
    return [count](const Connection& connection) { return connection.acceptor.received.size() >= count; };
  };
  for (int steps = 0; !std::ranges::all_of(connections_, has_got(10)); ++steps) {
    ASSERT_LT(steps, 5000);
    ASSERT_LE(under_way(&Connection::dialler), kLimits.receiving * 3 / 2);
    // Nobody gets a second turn before all have had their first.
    ASSERT_TRUE(std::ranges::none_of(connections_, has_got(9)) || std::ranges::all_of(connections_, has_got(1)));
    step();
  }
}

TEST_F(FlowControlTest, WhatOneLaneHasUnderWayIsBoundedHoweverManyItAnswers) {
  for (std::uint64_t asker = 1; asker <= 255; ++asker) send(connect(asker, 0).acceptor, wire::Data{}, kBlock);
  for (int steps = 0; steps < 100; ++steps, step())
    ASSERT_LE(under_way(&Connection::acceptor), kLimits.most_sending + kBlock);
  for (const Connection& connection : connections_) EXPECT_EQ(connection.dialler.received.size(), 1u);
}

TEST_F(FlowControlTest, OneBusyLogDoesNotTakeEqualTurnsWithHundredsOfReaders) {
  for (std::uint64_t asker = 1; asker <= 255; ++asker) {
    Connection& connection = connect(asker, 0);
    for (int i = 0; i < 20; ++i) send(connection.acceptor, wire::Data{}, kBlock);
  }
  Connection& log = connect(0, 1);
  for (int i = 0; i < 100; ++i) send(log.dialler, wire::LogWrite{}, kBlock);
  run_for(150ms);
  EXPECT_EQ(log.acceptor.received.size(), 100u);
}

TEST_F(FlowControlTest, RepliesGoOnHoweverManyRequestsWait) {
  for (std::uint64_t target = 1; target <= 100; ++target) {
    Connection& connection = connect(0, target);
    for (int i = 0; i < 100; ++i) send_write(connection, kBlock);
  }
  run_for(20ms);
  Connection& reader = connect(1, 0);
  for (int i = 0; i < 10; ++i) send(reader.acceptor, wire::Data{}, kBlock);
  run_for(20ms);
  EXPECT_EQ(reader.dialler.received.size(), 10u);
}

TEST_F(FlowControlTest, SmallMessagesPassBulkDataUnlessTheyMustFollowIt) {
  Connection& connection = connect(1, 0);
  send_write(connection, kBlock, 2);
  send(connection.dialler, wire::Get{.shard = ShardId{2}, .epoch = 1, .tag = 1}, 0);
  send(connection.dialler, wire::Get{.shard = ShardId{4}, .epoch = 1, .tag = 2}, 0);
  send(connection.dialler, wire::Get{.shard = ShardId{2}, .epoch = kAnyEpoch, .tag = 3}, 0);
  run_for(20ms);
  std::vector<std::uint64_t> tags;
  for (const Message& message : connection.acceptor.received)
    tags.push_back(message.as<wire::Get>().value_or(wire::Get{}).tag);
  EXPECT_EQ(tags, (std::vector<std::uint64_t>{2, 3, 0, 1}));
}

TEST_F(FlowControlTest, AMessageLargerThanEveryBudgetArrives) {
  Connection& connection = connect(1, 0);
  send_write(connection, 4 * MiB);
  send(connection.acceptor, wire::Data{}, 4 * MiB);
  run_for(10ms);
  EXPECT_EQ(connection.acceptor.received.size(), 1u);
  EXPECT_EQ(connection.dialler.received.size(), 1u);
}

TEST_F(FlowControlTest, ASilentMachineWithManyNodesHoldsNobodyUp) {
  for (int node = 0; node < 16; ++node) {
    Connection& connection = connect(1, 0);
    connection.is_stalled = true;
    for (int i = 0; i < 32; ++i) send(connection.acceptor, wire::Data{}, kBlock);
  }
  run_for(5ms);
  Connection& healthy = connect(2, 0);
  send(healthy.acceptor, wire::Data{}, kBlock);
  run_for(2ms);
  EXPECT_EQ(healthy.dialler.received.size(), 1u);
}

// It took its half of the replies' budget before the requests came, and that is more than they leave.
TEST_F(FlowControlTest, ASilentMachineStopsNoRepliesWhenTheyGiveWayToRequests) {
  Connection& silent = connect(1, 0);
  silent.is_stalled = true;
  for (int i = 0; i < 32; ++i) send(silent.acceptor, wire::Data{}, kBlock);
  for (std::uint64_t target = 2; target <= 100; ++target) {
    Connection& connection = connect(0, target);
    for (int i = 0; i < 100; ++i) send_write(connection, kBlock);
  }
  run_for(2ms);
  Connection& healthy = connect(2, 0);
  for (int i = 0; i < 10; ++i) send(healthy.acceptor, wire::Data{}, kBlock);
  run_for(20ms);
  EXPECT_EQ(healthy.dialler.received.size(), 10u);
}

TEST_F(FlowControlTest, ASilentMachineStopsNoRepliesWithTheWritesThatItHasGranted) {
  Connection& writing = connect(0, 1);
  Connection& answering = connect(1, 0);
  for (int i = 0; i < 100; ++i) send_write(writing, kBlock), send(answering.acceptor, wire::Data{}, kBlock);
  answering.is_stalled = true;
  run_for(4ms);
  writing.is_stalled = true;
  run_for(2ms);
  Connection& healthy = connect(2, 0);
  for (int i = 0; i < 10; ++i) send(healthy.acceptor, wire::Data{}, kBlock);
  run_for(20ms);
  EXPECT_EQ(healthy.dialler.received.size(), 10u);
}

TEST_F(FlowControlTest, WhatOneLaneHasUnderWayIsBoundedWithRequestsAndRepliesOfAnySize) {
  constexpr std::size_t kLargest = 4 * kBlock;
  std::mt19937 random(1);
  for (std::uint64_t other = 1; other <= 100; ++other) {
    Connection &writing = connect(0, other), &answering = connect(other, 0);
    for (int i = 0; i < 20; ++i) {
      send_write(writing, KiB + random() % (kLargest - KiB));
      send(answering.acceptor, wire::Data{}, KiB + random() % (kLargest - KiB));
    }
  }
  for (int steps = 0; lanes_[0].held_bytes() > 0; ++steps, step()) {
    ASSERT_LT(steps, 5000);
    ASSERT_LE(under_way(&Connection::dialler), 2 * kLimits.most_sending + kLargest);
    ASSERT_LE(under_way(&Connection::acceptor), kLimits.most_sending + kLargest);
  }
}

TEST_F(FlowControlTest, OneSilentMachineDoesNotMakeALinkFull) {
  const auto answer_silent = [&](std::uint64_t machine) {
    Connection& connection = connect(machine, 0);
    connection.is_stalled = true;
    for (int i = 0; i < 64; ++i) send(connection.acceptor, wire::Data{}, kBlock);
    run_for(2 * kLimits.patience);
  };
  answer_silent(1);
  EXPECT_FALSE(lanes_[0].is_link_full());
  answer_silent(2);
  EXPECT_TRUE(lanes_[0].is_link_full());
}

TEST_F(FlowControlTest, GrantsToSendersThatHavePausedAreWrittenOff) {
  for (std::uint64_t sender = 1; sender <= 2; ++sender) send_write(connect(sender, 0), 512 * KiB);
  receive_one(connections_.front().dialler, connections_.front().acceptor);
  receive_one(connections_.back().dialler, connections_.back().acceptor);
  lanes_[0].poll(now_);
  for (Connection& connection : connections_) connection.is_stalled = true;

  Connection& healthy = connect(3, 0);
  send_write(healthy, kBlock);
  run_for(kLimits.patience / 2);
  EXPECT_TRUE(healthy.acceptor.received.empty());
  run_for(kLimits.patience);
  EXPECT_EQ(healthy.acceptor.received.size(), 1u);
}

// Each moves often enough not to be written off.
TEST_F(FlowControlTest, SlowSendersWithMuchToSendLeaveGrantsToOthers) {
  for (std::uint64_t sender = 1; sender <= 4; ++sender) {
    Connection& slow = connect(sender, 0);
    slow.pace = 100ms;
    for (int i = 0; i < 64; ++i) send_write(slow, kBlock);
  }
  Connection& healthy = connect(5, 0);
  Duration longest{};
  for (std::size_t writes = 1; writes <= 30; ++writes, run_for(70ms)) {
    const Instant began = now_;
    send_write(healthy, kBlock);
    while (healthy.acceptor.received.size() < writes) step();
    longest = std::max(longest, now_ - began);
  }
  EXPECT_LT(longest / 1ms, 10);
}

TEST_F(FlowControlTest, WhatIsLeftOverOfAGrantGoesBackWithTheNextWant) {
  End& receiver = connect(1, 0).acceptor;
  for (int i = 0; i < 2; ++i) {
    lanes_[0].on_want(receiver, {kBlock, 4 * MiB}, now_);
    lanes_[0].poll(now_);
    EXPECT_EQ(receiver.under_way.at(i).as<wire::Grant>()->bytes, kLimits.receiving / 2);
  }
}

TEST_F(FlowControlTest, WhatASlowLinkCannotCarrySoonCanBeDiscardedAndAMendedOneGetsAllAgain) {
  Connection& slow = connect(1, 0);
  FlowLimits generous = kLimits;
  generous.least_sending = generous.most_sending = generous.allowance = 32 * MiB;
  lanes_[1].set_limits(generous);
  slow.pace = 100ms;
  for (std::uint32_t i = 0; i < 200; ++i, run_for(25ms)) send_write(slow, kBlock, i % 2);
  EXPECT_LE(slow.dialler.bytes, 8 * kBlock);  // Of the 150 that wait.

  const auto is_for = [](ShardId shard) {
    return [shard](const Message& message) { return message.as<wire::Write>()->shard == shard; };
  };
  lanes_[1].discard(slow.dialler, is_for(ShardId{1}));
  slow.pace = 1ms;
  run_for(1s);
  EXPECT_EQ(std::ranges::count_if(slow.acceptor.received, is_for(ShardId{0})), 100);
  EXPECT_LE(std::ranges::count_if(slow.acceptor.received, is_for(ShardId{1})), 28);
  EXPECT_EQ(lanes_[1].held_bytes(), 0U);
  for (int i = 0; i < 100; ++i) send_write(slow, kBlock);
  EXPECT_EQ(slow.dialler.bytes, 100 * kBlock);
}

TEST_F(FlowControlTest, AGrantMayOutliveWhatItWasFor) {
  Connection& connection = connect(1, 0);
  for (int i = 0; i < 20; ++i) send_write(connection, kBlock);
  while (connection.acceptor.received.empty()) step();
  for (int steps = 0; steps < 20; ++steps, step()) {
    lanes_[1].discard(connection.dialler, [](const Message&) { return true; });
    if (steps % 4 == 0)
      for (int i = 0; i < 8; ++i) send_write(connection, kBlock);
  }
  send_write(connection, kBlock);
  run_for(100ms);
  EXPECT_EQ(connection.acceptor.received.back().as<wire::Write>()->sequence, writes_);
  EXPECT_EQ(lanes_[1].held_bytes(), 0U);
}

TEST_F(FlowControlTest, ConfirmationsPassRepliesHoweverMuchTheyList) {
  Connection& connection = connect(1, 0);
  for (int i = 0; i < 64; ++i) send(connection.acceptor, wire::Data{}, kBlock);
  send(connection.acceptor, wire::Durable{}, 4 * KiB);
  EXPECT_TRUE(connection.acceptor.under_way.back().is<wire::Durable>());
  send(connection.acceptor, wire::Logged{}, 4 * KiB);
  EXPECT_TRUE(connection.acceptor.under_way.back().is<wire::Logged>());
}

// Afterwards nothing may be left: every connection has delivered all that it was given, in order within each shard.
TEST_F(FlowControlTest, NothingLeaksOrSticksThroughResetsAndPauses) {
  std::mt19937 random(1);
  std::map<const Connection*, std::size_t> sent;
  for (int round = 0; round < 20'000; ++round) {
    if (connections_.size() < 24) sent[&connect(random() % 4, 4 + random() % 3)] = 0;
    const auto connection = std::next(connections_.begin(), random() % connections_.size());
    const std::size_t bytes = random() % (std::size_t{1} << random() % 19);
    if (const unsigned choice = random() % 100; choice == 0) {
      close(connection);
    } else if (choice < 3) {
      connection->is_stalled ^= true;
    } else if (choice < 25) {
      step();
    } else {
      choice < 50 ? send(connection->acceptor, wire::Data{}, bytes) : send_write(*connection, bytes, random() % 3);
      ++sent[&*connection];
    }
  }
  for (Connection& connection : connections_) connection.is_stalled = false;
  run_for(2s);

  for (const Connection& connection : connections_) {
    EXPECT_EQ(connection.acceptor.received.size() + connection.dialler.received.size(), sent[&connection]);
    std::map<ShardId, std::uint64_t> last;
    for (const Message& message : connection.acceptor.received) {
      const wire::Write write = *message.as<wire::Write>();
      EXPECT_LT(std::exchange(last[write.shard], write.sequence), write.sequence);
    }
  }
  for (const auto& [machine, lane] : lanes_) {
    EXPECT_EQ(lane.held_bytes(), 0u);
    EXPECT_EQ(lane.next_poll(), kNever);
  }
}

}  // namespace
}  // namespace ferry
