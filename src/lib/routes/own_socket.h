// The route for gets on a small job: the rank asks a lane of the shard's primary, or for sealed bytes the quicker
// of its two holders, over a connection of its own. That saves two hand-overs and a copy. InFlight's lock must be held
// throughout.
#pragma once

#include <map>

#include "lib/completion/in_flight.h"
#include "lib/routes/lane_connection.h"

namespace ferry {

class OwnSocketRoute {
 public:
  OwnSocketRoute(const Attachment& attachment, InFlight& in_flight);

  // Whether this route would be faster than the agent. It learns from what it is asked, so ask once about each get.
  bool pays(const Action& get);
  // Sends a reserved and filled get, and tracks it. Returns false, having done neither, if no connection is ready.
  bool send(PendingOp& pending, PendingOp::Kind kind, RequestId request);

 private:
  LaneConnection* connection_for_any_shard(NodeId node);
  LaneConnection* ready_connection(NodeId node, std::uint32_t lane);
  LaneConnection& connection_to(NodeId node, std::uint32_t lane);
  void collect_connections();

  const Attachment& attachment_;
  InFlight& in_flight_;
  const bool enabled_;
  std::unique_ptr<std::byte[]> room_;                  // Of all connections.
  std::map<DialRequest, LaneConnection> connections_;  // Made on demand, and never removed.
  std::size_t lone_gets_;                              // Small gets since the last that found many others in flight.
  Instant collect_at_;
};

}  // namespace ferry
