// All that the protocol core can do to the world. The agent implements it with sockets, and the simulator without.
#pragma once

#include "base/sys/futex.h"
#include "base/sys/packet_counts.h"
#include "core/view/event.h"
#include "memory/ops/op.h"
#include "wire/message.h"
#include "wire/payload.h"

namespace ferry {

// No call blocks, or calls back into the core.
class Outbox {
 public:
  virtual ~Outbox() = default;

  // Leases are checked against the time after a message arrived, which no argument passed in earlier can give.
  virtual Instant now() = 0;

  // To the same thread of another node. The payload is not needed after the call. A conductor's messages arrive
  // in order, and a lane's as Handling::in_order_for says. If a request or its reply is lost, the node that asked gets
  // on_reset, at the latest when it probes. But see Handling::is_datagram.
  virtual void send(NodeId to, const Message& message, Bytes payload) = 0;
  // The same, but the payload lies in the node's memory and is kept by a Loan, so it may be read at any
  // later time. Only the receiver can repay the loan, since nothing earlier proves that the network has let go.
  virtual void lend(NodeId to, const Message& message, Bytes payload) { send(to, message, payload); }
  // Whether replies to that node are piling up.
  virtual bool congested(NodeId node) = 0;
  // Whether bulk data has to wait for this node's own link, wherever it goes.
  virtual bool is_link_full() { return false; }
  // How many bytes the connection for requests to that node has carried, both ways, if the shell can tell.
  virtual std::uint64_t bytes_moved(NodeId) { return 0; }
  virtual PacketCounts packets(NodeId) { return {}; }  // Of that connection, likewise.
  // Whether that node's agent is proved to have ended. That can be known only if it was watched while it ran.
  virtual bool has_exited(NodeId) { return false; }
  virtual void watch_for_exit(NodeId) {}

  virtual void wake(Op& op) = 0;
  virtual void wake_sleepers(std::atomic<std::uint32_t>& word) { wake_all(word); }

  // As EventLog::append, which signs it with this agent's name, and EventLog::confirm.
  virtual void propose(Event event) = 0;
  virtual void confirm(Instant asked) = 0;
};

}  // namespace ferry
