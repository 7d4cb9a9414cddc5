// The other holder's part when a slow node gives up a copy (shedding.h): whether to go on without it, and with whom.
//
// Failover does the rest, as if that node had fallen silent for this one shard. So the new copy comes from the quick
// holder, and the slow one keeps its own until that is whole.
//
// That needs no answer from behind the slow node's queue, but the shard serves nothing during the copy. So a large one
// only *shuns* that node, and leaves by ordinary moves (moves.h): a swap if need be, and then a third copy.
#pragma once

#include <map>

#include "core/conductor/lateness.h"
#include "core/conductor/moves.h"

namespace ferry {

class Evictions : ConductorPart {
 public:
  Evictions(const ConductorPart& part, const Lateness& lateness, const Moves& moves)
      : ConductorPart(part), lateness_(lateness), moves_(moves) {}

  void on_request(NodeId from, const wire::Relieve& request, Instant now);
  void poll(Instant now);

  // The node that should replace the shard's other holder, if that is wanted and there is one.
  NodeId host_for(ShardId id, Instant now) const;
  bool deposes(NodeId primary) const;  // From some shard, as soon as its lease has run out.
  // A quick node with room, which protects the shard as well as `slow` does; or else kNoNode.
  NodeId choose_host(ShardId id, NodeId slow, Instant now) const;

 private:
  struct Request {
    NodeId from;
    std::uint32_t epoch;
    bool is_due;
    Instant until;
  };

  bool can_wait_for_copy(ShardId id, NodeId slow) const;
  void shun(ShardId id, NodeId slow, std::uint32_t epoch);
  bool has_been_used(ShardId id, Instant now);
  bool holds(ShardId id, const Request& request) const;

  const Lateness& lateness_;
  const Moves& moves_;
  std::map<ShardId, Request> requests_;
  std::map<ShardId, Instant> watched_until_;
  std::map<ShardId, std::pair<std::uint32_t, std::uint32_t>> shunned_in_;  // The epoch, and NodeInfo::verdicts.
};

}  // namespace ferry
