// The route that is always open: the op goes into an inbox of this node's agent, which sees it through.
//
// One rank's ops for one shard all go to the same lane, which keeps their order. The agent retries, follows a shard
// that moves, and waits for stripes and mirrors, so every other route falls back on this one.
#pragma once

#include <initializer_list>

#include "lib/completion/in_flight.h"

namespace ferry {

class AgentRoute {
 public:
  AgentRoute(const Attachment& attachment, InFlight& in_flight) : attachment_(attachment), in_flight_(in_flight) {}

  // Hands over a reserved and filled op, and tracks it. InFlight's lock must be held.
  void send(PendingOp& pending, PendingOp::Kind kind, RequestId request) const;

  // The others take the lock themselves.
  // Defines, reserves or drops a segment. The timeout is for finding a free op.
  Status send_control(ShardId shard, const Action& action, RequestId request, Timeout timeout = Timeout::never()) const;
  // As Action::receipts.
  Status send_for_tally(ShardId shard, const Receipt& name, TaskTally& tally, RequestId request) const;
  // These two are for the thread that is in a collective, and need no heap. The handler has been given the outcome of
  // the round, or the bytes, when the new request completes. The round's `parts` begin a payload of `bytes`.
  Status send_collective(std::initializer_list<Bytes> parts, std::size_t bytes, GetHandler& handler,
                         RequestId& request) const;
  Status send_get(ShardId shard, const Action& get, GetHandler& handler, RequestId& request) const;

 private:
  const Attachment& attachment_;
  InFlight& in_flight_;
};

}  // namespace ferry
