// Decides on the moves that nothing forces: a shard or its mirror goes back to where it began, or leaves a node that
// is vacating, or a mirror leaves its primary's machine or zone.
//
// The primary invites a node and makes a third copy there, while the mirror follows the log as ever. So a move that
// fails costs nothing. When that copy is whole, it replaces the mirror. A primary that should leave swaps roles with
// its mirror, which needs no copy, so a third copy never comes from a node that is leaving unless both holders are.
#pragma once

#include <map>

#include "core/liveness/liveness.h"
#include "core/view/zones.h"

namespace ferry {

// For each shard that has no second copy: its primary, and its Placement::lacks_room.
using SoleHolders = std::multimap<NodeId, std::uint64_t>;

class Moves : ConductorPart {
 public:
  Moves(const ConductorPart& part, const Liveness& liveness, const SoleHolders& sole_holders)
      : ConductorPart(part), liveness_(liveness), sole_holders_(sole_holders) {}

  void on_view();
  // Both are for a shard that this node serves with a whole mirror: the first without an invitation, the other with.
  // `host` is to replace a mirror that the shard shuns, unless it is kNoNode.
  void consider(ShardId id, const Placement& shard, NodeId host, Instant now);
  void review(ShardId id, const Placement& shard, Instant now);
  void review_retirement(ShardId id, const Placement& shard, Instant now);

  bool can_take(NodeId node, ShardId id, Instant now) const;
  bool may_go_home(ShardId id, Instant now) const;
  // A node that is not vacating, and protects the shard as well as `mirror` does.
  NodeId choose_replacement(ShardId id, NodeId mirror, Instant now) const;

 private:
  // What this node last proposed for a shard.
  struct Attempt {
    std::uint32_t epoch = 0;
    NodeId mirror = kNoNode;
    Duration pause{};
    Instant again_at;             // No other invitation follows with that mirror before then.
    std::uint64_t too_large = kNeverDeclined;  // For the invited node, even before this move took any of its room.
    std::uint32_t withdrawn = 0, retired = 0;  // Transfers.
  };

  bool is_ready(NodeId node, ShardId id, Instant now) const;
  NodeId choose_farther(ShardId id, NodeId mirror, Instant now) const;
  bool protects_as_well(NodeId node, NodeId mirror) const;
  bool is_room_needed(NodeId node, std::uint64_t too_large, Instant now) const;

  const Liveness& liveness_;
  const SoleHolders& sole_holders_;
  std::map<ShardId, Attempt> attempts_;
  Distance widest_ = Distance::node;  // From this node to a live one.
  // The shards that await a second copy, with their epochs.
  std::vector<std::pair<ShardId, std::uint32_t>> repairs_;
  Instant repairs_changed_at_;
};

}  // namespace ferry
