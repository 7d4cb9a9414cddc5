// Which copies have the links first. See journal/shards-for-sums.md.
//
// Writes are sure to wait for the repair of a shard for sums or for a ledger. So a general shard for which nothing
// waits lets those go first, where they share a machine with its own repair. A move comes after all repairs.
#pragma once

#include <set>
#include <utility>

#include "core/view/view.h"

namespace ferry {

class RepairOrder {
 public:
  // No copy rests for longer, since a repair can be slow for reasons of its own.
  static constexpr int kMostLeases = 4;

  // Both count only the repairs that go from one machine to another.
  bool has_any(const View& view) { return look_at(view), has_any_; }
  bool has_urgent_beside(const View& view, NodeId node) {
    return look_at(view), busy_machines_.contains(view.node(node).machine);
  }

 private:
  void look_at(const View& view) {
    if (std::exchange(version_, view.version()) == view.version()) return;
    has_any_ = false;
    busy_machines_.clear();
    for (const ShardId id : view.shards()) {
      const Placement shard = view.placement(id);
      if (!shard.is_being_repaired() || shard.rejoining || shard.mirror == kNoNode) continue;
      if (!view.are_apart(shard.primary, shard.mirror)) continue;
      has_any_ = true;
      if (kind_of(id) != ShardKind::general)
        busy_machines_.insert({view.node(shard.primary).machine, view.node(shard.mirror).machine});
    }
  }

  std::uint64_t version_ = 0;
  bool has_any_ = false;
  std::set<std::uint64_t> busy_machines_;
};

}  // namespace ferry
