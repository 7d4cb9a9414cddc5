// TCP as the core sees it. Each thread dials the same thread of its peers, sends requests there and hears the replies.
// A lane's reply may instead ride with its requests, as in net/links.h.
// A lane's messages may overtake each other, as far as Handling::in_order_for allows.
// A cut stalls a connection, a reset loses any suffix of each direction, and either end may be slow to notice.
// A damaged packet goes through the shipped Decoder, and ends its connection if that rejects it.
// Datagrams are lost in a cut and by chance, and may come twice, late and out of order.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "sim/config.h"
#include "sim/world.h"
#include "wire/message.h"

namespace ferry::sim {

struct Port;

struct Packet {
  Time arrival;
  Message message;
  std::vector<std::byte> payload;
  Bytes lent;  // Where it was lent from. That must still hold the same bytes when it arrives.
  bool damaged = false;
};

struct Connection {
  Port *dialler, *acceptor;  // Without an acceptor, nobody was listening.
  NodeId to;
  std::deque<Packet> requests, replies;
  bool broken = false;
  bool jammed[2] = {};       // For requests and for replies: nothing more arrives, and it is about to time out.
  Time reset_at = kForever;  // When the dialler learns that it is broken.
  std::weak_ptr<Connection> carried_for;  // Whose replies have been among its requests.
  bool acceptor_knows = false;            // That it is broken, once it has read what is left.
};

// One thread's sockets.
struct Port {
  Actor& owner;
  NodeId node;
  Incarnation incarnation;
  bool closed = false;
  std::shared_ptr<Connection> dialled[kMostNodes];
  std::shared_ptr<Connection> answering[kMostNodes];  // Where replies go: the last on which a request arrived.
  std::vector<std::shared_ptr<Connection>> accepted;
  std::multimap<Time, std::pair<const Port*, Message>> datagrams;  // By arrival.
};

class Network {
 public:
  class Receiver {
   public:
    virtual void on_packet(const Port& from, const Packet& packet) = 0;
    virtual MutableBytes landing(const Port&, const Message&) { return {}; }
    virtual void on_reset(NodeId node) = 0;
  };

  enum class Handling { copy, borrow };

  Network(World& world, const Config& config);
  ~Network();

  void open(Port& port) { ports_.push_back(&port); }
  // The kernel resets the connections of a process that dies. A machine that dies says nothing.
  void close(Port& port, bool silently);

  void request(Port& from, NodeId to, Port* listener, const Message& message, Bytes payload, Handling handling);
  void reply(Port& from, NodeId to, const Message& message, Bytes payload, Handling handling, bool may_ride);
  void send_datagram(const Port& from, Port& to, const Message& message);
  std::size_t replies_in_flight(const Port& from, NodeId to) const;
  // Hands over what has arrived, and returns when more will have.
  Time receive(Port& port, Receiver& receiver);

  // Unless `noticed`, the dialler hears of it only when it next sends.
  void reset(NodeId dialler, NodeId acceptor, bool noticed);
  void reset_all_of(Port& port);  // Those that it has dialled, and those that it has accepted.
  void cut(NodeId from, NodeId to) { ++cuts_[raw(from)][raw(to)]; }
  void mend(NodeId from, NodeId to);
  // Holds up connections and not datagrams, as TCP's back-off does after losses.
  void back_off(NodeId from, NodeId to, Duration duration);
  void slow_down(NodeId from, NodeId to, Duration extra) { extra_[raw(from)][raw(to)] = extra; }
  // Half-failures. A payload of kLargePayload or more either holds up its connection until that times out, as in an MTU
  // black hole, or is damaged, which ends the connection at once.
  static constexpr std::size_t kLargePayload = 100;
  enum class Large { passes, vanishes, is_damaged };
  void treat_large(NodeId dialler, NodeId acceptor, bool replies, Large fate) {
    large_[raw(dialler)][raw(acceptor)][replies] = fate;
  }
  // The node keeps the connections that it has, and gets no more.
  void deny_descriptors(NodeId node, bool denied) { denied_[raw(node)] = denied; }
  void refuse_descriptor(NodeId node) { refused_[raw(node)] = true; }
  bool take_refusal(NodeId node) { return std::exchange(refused_[raw(node)], false); }
  // One packet in `one_in` has a bit flipped. 0 ends that.
  void damage(NodeId from, NodeId to, std::uint32_t one_in) { damage_[raw(from)][raw(to)] = one_in; }
  void heal();

 private:
  void push(std::deque<Packet>& pipe, const Port& from, Port& to, const Message& message, Bytes payload);
  bool carries(const std::shared_ptr<Connection>& connection, bool is_reply, Bytes payload);
  bool has_descriptor(NodeId node);
  static void overtake(std::deque<Packet>& pipe);
  void hand_over(Connection& connection, std::deque<Packet>& pipe, const Port& from, Receiver& receiver);
  bool decode_damaged(const Packet& packet, const Port& from, Receiver& receiver);
  void sever(Connection& connection, bool noticed);
  void notify(Connection& connection);
  bool is_cut(NodeId from, NodeId to) const { return cuts_[raw(from)][raw(to)] > 0; }
  bool is_stalled(NodeId from, NodeId to) const {
    return is_cut(from, to) || world_.now() < resend_at_[raw(from)][raw(to)];
  }
  void wake_all();
  void begin_loan(const std::shared_ptr<Connection>& connection, Packet& packet, Bytes payload);
  void end_loan(Packet& packet);
  void unlink(Bytes pages);

  World& world_;
  const Config& config_;
  std::vector<Port*> ports_;
  std::vector<std::shared_ptr<Connection>> lending_;  // Those that may hold a lent payload.
  int cuts_[kMostNodes][kMostNodes] = {};
  Time resend_at_[kMostNodes][kMostNodes] = {};
  Large large_[kMostNodes][kMostNodes][2] = {};
  bool denied_[kMostNodes] = {}, refused_[kMostNodes] = {};
  std::uint32_t damage_[kMostNodes][kMostNodes] = {};
  Duration extra_[kMostNodes][kMostNodes] = {};
};

}  // namespace ferry::sim
