// One connection of this rank's own to a lane of another node. It carries only gets, whose ops are filled in as if for
// the agent, so that each can be passed on to the agent at any moment. That is the answer to every trouble.
//
// Only calls of this class touch a caller's buffer, so a reply that comes after `cancel` lands nowhere.
// InFlight's mutex guards it.
#pragma once

#include <vector>

#include "base/time/backoff.h"
#include "base/time/response_time.h"
#include "lib/completion/pending_op.h"
#include "lib/node/attachment.h"
#include "net/message_channel.h"

namespace ferry {

class LaneConnection final : public Transport, Decoder::Sink {
 public:
  static constexpr std::size_t kRoomBytes = Channel::room_to_receive(80 * KiB);

  // All of a rank's connections may share the room.
  LaneConnection(const Attachment& attachment, NodeId node, std::uint32_t lane, MutableBytes room);

  // Asks the agent for a connection, if there is none and it is time to. The agent's answer goes to `connect`.
  // With a key, later calls of `dial` carry on the handshake.
  void dial();
  void connect(DialledSocket dialled);
  bool is_dialling() const { return dial_at_ == kNever; }
  bool is_connected() const { return channel_.socket && !channel_.is_securing(); }
  // For one more get. Only good for comparing connections.
  Duration expected_wait(Instant now) const { return (response_time_.at(now) + 1us) * (gets_.size() + 1); }

  // A lane refuses what it cannot answer at once for another lane's shard, and such gets seldom come alone.
  bool suits_any_shard() const { return gets_.size() < 2 && Clock::now() >= refused_at_ + 10ms; }

  // Returns false, having done nothing to the op, if the get cannot go this way now.
  // The data goes to `into`, and then the op's landing is cleared; if that is empty, to the landing.
  bool start(Op& op, std::uint32_t epoch, MutableBytes into);

  void progress() override;  // Takes what has arrived, and finishes ops or passes them to the agent.
  bool has(const Op& op) const override;
  bool wait(Lock& lock, Op& op, Duration limit) override;
  bool cancel(Op& op) override;

 private:
  struct Get {
    std::uint64_t tag;
    Op* op;  // Null once cancelled. Its reply still counts against the window.
    MutableBytes into;
    bool relies_on_seal;
  };

  MutableBytes landing(const Message& reply) override;
  void deliver(const Message& reply, Payload payload) override;
  void end_get(std::uint64_t tag, Bytes data, bool has_guessed_right = false);
  void secure();
  bool send(const wire::Get& get, Bytes runs);
  Reception receive();
  bool read_some();
  void sleep(Lock& lock, Duration limit);
  void pass_to_agent(Op& op) const { attachment_.submit(op, attachment_.channel_of(op.shard)); }
  void hang_up();

  const Attachment& attachment_;
  const NodeId node_;
  const std::uint32_t lane_;
  const Duration silence_limit_;  // How long it may be silent while it owes a reply.
  const MutableBytes room_;
  MessageChannel channel_;
  Instant secured_by_;
  std::vector<Get> gets_;          // Not answered yet.
  std::size_t awaited_bytes_ = 0;  // The bytes of their replies, at most kDirectGetWindow.
  std::uint64_t last_tag_ = 0;
  Instant heard_at_, refused_at_;
  // A reply may lie unread while the rank computes, so only the time that it has spent waiting is held against it.
  Duration waited_{};  // Since the last reply.
  ResponseTime response_time_{250ms};
  // A thread sleeps on the socket. Others leave that alone, or it would sleep on after its reply has been taken.
  bool watched_ = false;
  Instant dial_at_;
  Backoff backoff_{10ms, 10s};
};

}  // namespace ferry
