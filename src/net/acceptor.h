// The agent's one port. It passes on connections of the job's agents; all others cost a descriptor for a while.
#pragma once

#include <list>

#include "base/job/endpoint.h"
#include "net/handshake.h"
#include "net/poller.h"
#include "net/sources.h"

namespace ferry {

class Acceptor {
 public:
  using Deliver = std::function<void(Fd, const Hello&)>;

  // Until `start`, callers wait in the kernel's queue.
  Acceptor(Poller& poller, const Secret& secret, Endpoint at, Deliver deliver);
  Endpoint endpoint() const;
  void start(NodeId self, Incarnation incarnation);
  void tidy(Instant now);  // Not from a handler.

 private:
  struct Caller {
    Fd socket;  // Empty once it has been dealt with.
    Instant since;
    Nonce challenge;
    Hello hello;
    std::size_t received = 0;
    Poller::Handler handler;
    Sources::Source source;
  };
  using Callers = std::list<Caller>;
  void accept_some();
  void listen_to(Callers::iterator place);
  Fd dismiss(Callers::iterator caller);

  Poller& poller_;
  const Secret& secret_;
  Fd listener_;
  Deliver deliver_;
  Poller::Handler on_listener_ = [this](std::uint32_t) { accept_some(); };
  NodeId self_{};
  Incarnation incarnation_{};
  Sources sources_;
  Callers callers_;    // Oldest first.
  Callers dismissed_;  // The poller may still call their handlers.
  Instant resume_at_ = kNever;
};

}  // namespace ferry
