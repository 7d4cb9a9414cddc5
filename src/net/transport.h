// How one thread of an agent reaches the same thread of other agents, and how ranks of other nodes reach it. This is
// all that the thread knows of the network. TCP is the only implementation so far (tcp_transport.cpp).
#pragma once

#include <memory>

#include "base/sys/packet_counts.h"
#include "core/view/view.h"
#include "memory/node/node_file.h"
#include "net/handshake.h"
#include "net/poller.h"
#include "wire/message.h"

namespace ferry {

// No call blocks. A transport goes by each message's Handling, and does not know what messages mean.
class AgentTransport {
 public:
  class Listener {
   public:
    // Only whole, undamaged messages of live agents and their ranks.
    virtual void on_message(NodeId from, const Message& message, Payload payload) = 0;
    // As Lane::landing.
    virtual MutableBytes landing(NodeId, const Message&) { return {}; }
    // Requests to that node, or its replies, may have been lost.
    virtual void on_reset(NodeId) {}
    // OpenSSL, here or there, has refused a connection for this reason. It will be tried again.
    virtual void on_failed_handshake(NodeId, const std::string& /*reason*/) {}

   protected:
    ~Listener() = default;
  };

  virtual ~AgentTransport() = default;

  // Cuts off the agents that have failed. The view must stay valid until the next call.
  virtual void on_view(const View& view) = 0;
  // A peer has called at the agent's port, and has proved that it belongs to the job.
  virtual void adopt(Fd socket, const Hello& hello) = 0;

  // As in Outbox, which says who owns the payload and until when. A message may wait for flush.
  virtual void send(NodeId to, const Message& message, Bytes payload) = 0;
  virtual void lend(NodeId to, const Message& message, Bytes payload) = 0;
  virtual bool congested(NodeId node) = 0;
  virtual bool is_link_full() const = 0;
  virtual std::uint64_t bytes_moved(NodeId node) = 0;
  virtual PacketCounts packets(NodeId node) = 0;
  // Sends what waits and reports resets, and returns whether there were any. Not to be called from the listener.
  virtual bool flush() = 0;
  virtual Instant next_flush() const = 0;  // When it is due, even if nothing else happens.
};

// The listener is called from the poller's handlers, and from flush.
std::unique_ptr<AgentTransport> make_transport(Poller& poller, const Secret& secret, AgentName self, NodeFile& file,
                                               AgentTransport::Listener& listener);

}  // namespace ferry
