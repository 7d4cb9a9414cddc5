// Opens the connections on which this node's ranks send their own gets. Ranks do not have the job's secret.
#pragma once

#include <list>

#include "base/job/endpoint.h"
#include "net/handshake.h"
#include "net/poller.h"

namespace ferry {

class Dialler {
 public:
  // Called once for each dial, after the handshake, or with no socket if that failed or took too long.
  using Deliver = std::function<void(Fd)>;
  // With a key, whoever uses the socket must speak TLS on it.
  using DeliverWithKey = std::function<void(Fd, const std::optional<ConnectionKey>&)>;

  Dialler(Poller& poller, const Secret& secret) : poller_(poller), secret_(secret) {}
  void dial(Endpoint endpoint, AgentName from, AgentName to, Rank rank, DeliverWithKey deliver);
  // For a connection on which nothing is ever sent.
  void dial(Endpoint endpoint, AgentName from, AgentName to, Rank rank, Deliver deliver) {
    dial(endpoint, from, to, rank, [=](Fd socket, const auto& /*key*/) { deliver(std::move(socket)); });
  }
  // The same, but it fails unless the other agent sees this very socket at its far end, and so no proxy is between.
  void dial_directly(Endpoint endpoint, AgentName from, AgentName to, Deliver deliver);
  void tidy(Instant now);  // Not from a handler.

 private:
  struct Call {
    Fd socket;  // Empty once it has been dealt with.
    Instant since;
    Handshake handshake;
    DeliverWithKey deliver;
    Poller::Handler handler;
  };
  void begin(Fd socket, Hello hello, DeliverWithKey deliver);
  void end(Call& call, bool succeeded);

  Poller& poller_;
  const Secret& secret_;
  std::list<Call> calls_;
  std::uint64_t dials_ = 0;
};

}  // namespace ferry
