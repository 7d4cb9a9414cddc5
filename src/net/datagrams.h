// Repeated pings and their pongs, over UDP on the agent's own port. On a full link TCP may take seconds to resend a
// lost segment, and holds back all that follows it. A datagram waits for nothing.
//
// Each is encrypted, names both agents, and counts only once. Where UDP is blocked, the pings on connections still do
// all that is needed for safety.
#pragma once

#include <bitset>
#include <unordered_map>

#include "core/view/view.h"
#include "net/handshake.h"
#include "net/poller.h"
#include "wire/message.h"

namespace ferry {

class Datagrams {
 public:
  using Deliver = std::function<void(NodeId from, const Message& message)>;

  Datagrams(Poller& poller, const Secret& secret, AgentName self, Endpoint at, const View& view, Deliver deliver);

  bool is_open() const { return bool(socket_); }  // False if something else has the port.
  void send(NodeId to, const Message& message);

 private:
  struct Peer {
    bool is_new(Incarnation from, std::uint64_t number);

    std::uint64_t sent = 0;
    Incarnation incarnation{};
    std::uint64_t newest = 0;  // Of those that have come from that.
    std::bitset<64> has_come;  // That one, and those before it.
  };
  void receive();

  const Secret& secret_;
  const AgentName self_;
  const Endpoint at_;
  const View& view_;
  Deliver deliver_;
  Fd socket_;
  std::unordered_map<NodeId, Peer> peers_;
  Poller::Handler on_socket_ = [this](std::uint32_t) { receive(); };
};

}  // namespace ferry
