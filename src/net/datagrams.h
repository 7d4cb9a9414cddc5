// Repeated pings and their pongs, over UDP on the agent's own port. On a full link TCP may take seconds to resend a
// lost segment, and holds back all that follows it. A datagram waits for nothing.
//
// Each is signed, and names both agents. It can be replayed, which the core allows for. Where UDP is blocked, the pings
// on connections still do all that is needed for safety.
#pragma once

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
  void receive();

  const Secret& secret_;
  const AgentName self_;
  const Endpoint at_;
  const View& view_;
  Deliver deliver_;
  Fd socket_;
  Poller::Handler on_socket_ = [this](std::uint32_t) { receive(); };
};

}  // namespace ferry
