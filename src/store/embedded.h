// The log as agents reach it: over TCP, from a server in their launcher (or, under MPI, in node 0's agent).
#pragma once

#include <memory>

#include "base/job/endpoint.h"
#include "base/sys/fd.h"
#include "net/secret.h"
#include "store/event_log.h"

namespace ferry {

using LogFactory = std::function<std::unique_ptr<EventLog>(EventLog::Listener)>;

// A log that lives in this process.
std::unique_ptr<EventLog> make_memory_log(EventLog::Listener listener);

// A log that a LogServer offers. It reconnects by itself. The listener has had the first `known` events already.
// Its calls of confirm tell the server that they are the `asker`'s.
std::unique_ptr<EventLog> connect_to_log(Endpoint server, const Secret& secret, EventLog::Listener listener,
                                         std::uint64_t known = 0, NodeId asker = kNoNode);

// Offers the log that `backing` makes to members of the job, from a thread of its own.
class LogServer {
 public:
  using OnAsker = std::function<void(NodeId)>;  // At each call of confirm, in the server's thread.

  LogServer(Endpoint listen, const Secret& secret, const LogFactory& backing);
  LogServer(Fd listener, const Secret& secret, const LogFactory& backing, OnAsker on_asker = {});
  ~LogServer();  // First hands its clients what they have not yet seen, without waiting for a stalled one.
  Endpoint endpoint() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace ferry
