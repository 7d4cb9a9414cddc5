// The streams whose next write waits until a repair has sent its blocks. They take turns, and all others pass them.
#pragma once

#include "core/replication/repair.h"

namespace ferry {

struct ShardRequest {
  NodeId from;
  std::variant<wire::Write, wire::Get> message;
  Payload payload;
};

class WaitingStreams {
 public:
  enum class Verdict { passes, waits, refused };

  explicit WaitingStreams(const LaneLimits& limits) : limits_(limits) {}
  bool empty() const { return streams_.empty(); }

  // Takes the request if it waits. `applied` is how far its stream has come in the primary's filter.
  Verdict admit(ShardRequest& request, std::uint64_t applied, Repair& repair);
  // Sends blocks, and hands over the requests that need wait no longer, each stream's in order. Without a repair that
  // is all of them. Returns whether it has left work for another turn of the lane.
  bool advance(std::optional<Repair>& repair, const std::function<void(ShardRequest)>& serve);

 private:
  struct Stream {
    std::deque<ShardRequest> requests;  // Never empty.
    Repair::Ranges blocks;              // Those that the first still waits for.
  };

  const LaneLimits& limits_;
  std::map<NodeId, Stream> streams_;
  NodeId last_turn_ = kNoNode;
  std::size_t weight_ = 0;  // It has a quota of its own, so that it crowds out nothing that could be served.
};

}  // namespace ferry
