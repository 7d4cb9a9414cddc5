// A real lane, its links and its node's file, serving one unmirrored shard over TCP to a node that reads late.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"
#include "core/lane.h"
#include "net/links.h"
#include "net/socket.h"

namespace ferry {

class Server : Outbox, Links::Listener {
 public:
  struct Reply {
    Fd socket;  // On which it waits, unread.
    std::uint64_t offset;
    bool lent;
  };
  static constexpr std::uint32_t kReplyBytes = 64 * KiB;

  Server() {
    for (std::uint32_t node : kNodeOf)
      view_.apply({.kind = EventKind::join, .author = NodeId{node}, .incarnation = Incarnation{1}});
    file_.memory().header().member_until = kNever;
    links_.on_view(view_);
    lane_.on_view(std::make_shared<const View>(view_));
    lane_.poll(now());
  }

  std::byte* define(SegmentId segment, std::uint64_t bytes) {
    write({.segment = segment, .offset = bytes, .verb = Verb::define});
    return lane_.copy_of(kShard)->find(segment, bytes);
  }
  void reserve(SegmentId segment, std::uint64_t bytes) {
    for (std::uint64_t at = 0; at < bytes; at += kMaxReserve)
      write({.segment = segment,
             .offset = at,
             .bytes = std::uint32_t(std::min(kMaxReserve, bytes - at)),
             .verb = Verb::reserve});
  }
  void drop(SegmentId segment) { write({.segment = segment, .verb = Verb::drop}); }

  // A sealed get that allows a loan. `overruling` lends the reply even if the lane would not.
  Reply get(SegmentId segment, std::uint64_t offset, bool overruling = false) {
    Fd socket = dial_tcp(local_endpoint(listener_.get()));
    await(listener_);
    links_.adopt(accept_tcp(listener_.get()), {.from = {kPeer, 0, Incarnation{1}}, .dial = ++dials_});
    overruling_ = overruling;
    deliver({.kind = Kind::get,
             .lent = true,
             .action = {.segment = segment, .offset = offset, .bytes = kReplyBytes, .flags = Action::sealed}});
    return {std::move(socket), offset, lent_};
  }

  static std::vector<std::byte> read(const Reply& reply) {
    std::vector<std::byte> bytes(sizeof(Message) + kReplyBytes);
    for (std::size_t at = 0; at < bytes.size();) {
      await(reply.socket);
      const ssize_t count = recv(reply.socket.get(), &bytes[at], bytes.size() - at, 0);
      FERRY_CHECK(count > 0);
      at += count;
    }
    return {bytes.begin() + sizeof(Message), bytes.end()};
  }

 private:
  static constexpr std::uint32_t kNodeOf[] = {0, 1};
  static constexpr NodeId kPeer{1};
  static constexpr ShardId kShard = shard_of(Rank{0}, true);

  static void await(const Fd& socket) {
    pollfd readable{.fd = socket.get(), .events = POLLIN};
    FERRY_CHECK(poll(&readable, 1, 60'000) == 1);
  }
  static Settings settings() {
    const char* environment[] = {"FERRY_MEMORY=256MiB", nullptr};
    return Settings::from(environment);
  }
  void write(const Action& action) { deliver({.kind = Kind::write, .sequence = ++writes_, .action = action}); }
  void deliver(Message message) {
    message.shard = kShard;
    message.epoch = 1;
    lane_.on_message(kPeer, message, {});
    while (lane_.poll(now())) continue;  // Which also gives freed memory back to the kernel.
    links_.flush();
  }

  Instant now() override { return Clock::now(); }
  void send(NodeId to, const Message& message, Bytes payload) override {
    if (message.kind != Kind::data) return;
    Message reply = message;
    lent_ = reply.lent |= overruling_;
    links_.send(to, reply, payload);
  }
  bool congested(NodeId) override { return false; }
  void wake(Op&) override {}
  void propose(Event) override {}
  void confirm(Instant) override {}
  void on_message(NodeId, const Message&, Payload) override {}

  View view_{kNodeOf};
  NodeFile file_{NodeId{0}, view_.layout(), settings()};
  Poller poller_;
  const Secret secret_{"secret", "job"};
  Links links_{poller_, secret_, {NodeId{0}, 0, Incarnation{1}}, file_, *this};
  Lane lane_{file_.memory(), file_.heap(), *this, 0};
  const Fd listener_ = listen_tcp({kLoopback});
  std::uint64_t dials_ = 0, writes_ = 0;
  bool overruling_ = false, lent_ = false;
};

}  // namespace ferry
