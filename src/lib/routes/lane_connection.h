// One connection of this rank's own to a lane of another node. It carries only gets, whose ops are filled in as if for
// the agent, so that each can be recalled and handed to the agent at any moment. That is the answer to every trouble.
//
// Only calls of this class touch a caller's buffer, so a reply that comes after `withdraw` lands nowhere.
// The ledger's mutex guards it.
#pragma once

#include <deque>
#include <mutex>

#include "core/backoff.h"
#include "lib/node/attachment.h"
#include "net/decoder.h"

namespace ferry {

class Shortcut final : Decoder::Sink {
 public:
  Shortcut(const Attachment& attachment, NodeId node, std::uint32_t lane);

  // Asks the agent for a connection, if there is none and it is time to. The agent's answer goes to `connect`.
  void dial();
  void connect(Fd socket);
  bool is_dialling() const { return dial_at_ == kNever; }

  // Returns false, having done nothing to the op, if the get cannot go this way now.
  // The data goes to `into`, and then the op's landing is cleared; if that is empty, to the landing.
  bool start(Op& op, std::uint32_t epoch, MutableBytes into);
  // Returns whether the op was here. It is then the caller's again.
  bool withdraw(Op& op);

  // Takes what has arrived, and finishes or recalls ops.
  void receive();
  // Returns false at once if the op is with the agent. Otherwise waits for it, for at most `limit`, without the lock.
  bool await(std::unique_lock<std::mutex>& lock, Op& op, Duration limit);

 private:
  struct Get {
    std::uint64_t tag;
    Op* op;  // Null once withdrawn. Its reply still counts against the window.
    MutableBytes into;
  };

  MutableBytes landing(const Message& reply) override;
  void deliver(const Message& reply, Payload payload) override;
  bool read_some();
  void sleep(std::unique_lock<std::mutex>& lock, Duration limit);
  void recall(Op& op) const { attachment_.submit(op, lane_); }
  void hang_up();

  const Attachment& attachment_;
  const NodeId node_;
  const std::uint32_t lane_;
  const Duration patience_;  // How long it may be silent while it owes a reply.
  Fd socket_;
  Decoder decoder_;
  std::deque<Get> gets_;  // Not answered yet.
  std::size_t owed_ = 0;  // The bytes of their replies, at most kGuestWindow.
  std::uint64_t last_tag_ = 0;
  Instant heard_at_;
  // A thread sleeps on the socket. Others leave that alone, or it would sleep on after its reply has been taken.
  bool watched_ = false;
  Instant dial_at_;
  Backoff backoff_{10ms, 10s};
};

}  // namespace ferry
