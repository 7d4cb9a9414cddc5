// One thread's connections to the same thread of other agents. Each side dials for its own requests, and gets the
// replies on that connection. Nothing here blocks, and every socket is always read. Between machines, a lane dials
// when the job starts, and its bulk data goes through flow control (flow_control.h). All else is dialled on demand.
//
// A machine that does not answer is called again ten times a second at most, however many nodes it has.
//
// A lane's small replies may instead ride along with its own requests. So the end of either connection can lose
// replies, and is reported as a reset; and when one that has carried replies ends, the one that they belong to is ended
// as well, so that the node which asked hears of the loss.
#pragma once

#include <memory>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "core/view/view.h"
#include "memory/node/node_file.h"
#include "net/flow_control.h"
#include "net/handshake.h"
#include "net/message_channel.h"
#include "net/poller.h"
#include "net/transport.h"

namespace ferry {

class Links {
 public:
  using Listener = AgentTransport::Listener;

  Links(Poller& poller, const Secret& secret, AgentName self, NodeFile& file, Listener& listener);
  ~Links();

  // Drops the connections of agents that have failed. The view must stay valid until the next call.
  void on_view(const View& view);
  // A connection that another agent dialled, after its handshake. A conductor's may come before the view that has it.
  void adopt(Fd socket, const Hello& hello);

  // As in Outbox. Small messages wait for flush, so that many share a system call.
  void send(NodeId to, const Message& message, Bytes payload) { put(to, message, payload, nullptr); }
  void lend(NodeId to, const Message& message, Bytes payload) { put(to, message, payload, &file_); }
  bool congested(NodeId node);
  bool is_link_full() const { return flow_control_.is_link_full(); }
  std::uint64_t bytes_moved(NodeId node);  // As Outbox::bytes_moved.
  PacketCounts packets(NodeId node);
  bool awaits_turn(NodeId node);  // Whether its requests are queued for a call that has yet to be made.
  // Also reports resets, and returns whether there were any. Not to be called from a handler.
  bool flush();
  Instant next_flush() const { return std::min({flow_control_.next_poll(), call_at_, open_by_, check_paces_at_}); }

 private:
  struct Connection;
  struct Peer {
    std::unique_ptr<Connection> dialled, accepted;
    // For a while after a connection has ended, since what it carried may have been the cause.
    std::uint16_t mask = 0;
    Instant mask_until;
    std::optional<Incarnation> unanswered;  // The last dial to that agent has failed, so the next waits for its turn.
    int late_handshakes = 0;                // In a row.
  };
  struct EarlyCall {
    Fd socket;
    Hello hello;
  };

  void keep_if_early(Fd socket, const Hello& hello);
  std::unique_ptr<Connection> open(Fd socket, NodeId node, bool dialled);
  bool is_controlled(NodeId node) const;
  bool crosses_slow_link(const Connection& connection) const;
  void set_patience(const Fd& socket, Connection& connection);
  void watch(const Fd& socket, Connection& connection);
  void dial(NodeId node);
  void call(Connection& connection, Instant now, bool may_scout = false);
  void call_again(Instant now);
  bool settle_calls(Connection& connection);
  void allow_time_to_open(Connection& connection, Instant now);
  void end_late_handshakes(Instant now);
  void check_paces(Instant now);
  void on_ready(Connection& connection, std::uint32_t events);
  void shake_hands(Connection& connection);
  void secure(Connection& connection);
  void receive(Connection& connection);
  // With a `lender`, as in SendQueue::flush.
  void put(NodeId to, const Message& message, Bytes payload, const NodeFile* lender);
  void write(Connection& connection, const Message& header, Bytes payload, const NodeFile* lender);
  void deliver(Connection& connection, const Message& message, Payload payload);
  void transmit(Connection& connection, Bytes tail = {}, const NodeFile* lender = nullptr);
  void carry_replies(Connection& dialled);
  void drop(Connection& connection);

  Poller& poller_;
  const Secret& secret_;
  const AgentName self_;
  const NodeFile& file_;
  ReceivePool pool_;
  Framer framer_;
  FlowControl flow_control_;
  Listener& listener_;
  const View* view_ = nullptr;
  bool has_started_ = false;
  std::unordered_map<NodeId, Peer> peers_;
  std::unordered_map<NodeId, EarlyCall> early_calls_;  // Unread. A node's next call replaces its last.
  std::vector<Connection*> unflushed_;
  std::vector<std::unique_ptr<Connection>> dropped_;  // Until the next flush.
  std::size_t backlog_ = 0;                           // Of all send queues.
  std::uint32_t lanes_ = 1;                           // Of this agent. They share its room for backlogs.
  std::uint64_t dials_ = 0, masks_ = 0;
  Instant call_at_ = kNever;  // When call_again is due. A conductor looks only as often as it ticks.
  Instant open_by_ = kNever;  // The same for end_late_handshakes.
  Instant check_paces_at_ = kNever;
  std::unordered_map<std::uint64_t, Instant> next_turn_;  // When each machine may be called again,
  std::unordered_set<std::uint64_t> answering_;           // and those that have just answered, which need no turn.
  LaneRoom room_;
};

}  // namespace ferry
