// The part of View that records which nodes are slow, and what has left them. core/conductor/shedding.h decides that.
#include <utility>

#include "core/view/view.h"

namespace ferry {

bool View::note_pace(const Event& event) {
  NodeInfo& info = nodes_[raw(event.author)];
  if (event.kind == EventKind::recall) {
    if (event.epoch != recalls_) return false;
    ++recalls_;
    return true;
  }
  if (event.epoch != info.verdicts) return false;
  ++info.verdicts;
  info.is_slow = event.kind == EventKind::lags;
  info.slowness = info.is_slow ? slowness_in(event, info.slowness.evictions) : Slowness{};
  return true;
}

// The slow node's own event may still be on its way.
void View::note_eviction(ShardId shard, NodeId slow) {
  NodeInfo& info = nodes_[raw(slow)];
  info.is_slow = is_live(slow);
  ++info.slowness.evictions;
  ++evictions_;
  ++evictions_of_[shard];
}

bool View::has_slow_nodes() const { return std::ranges::any_of(nodes_, &NodeInfo::is_slow); }

std::uint32_t View::evictions_of(ShardId shard) const {
  const auto found = evictions_of_.find(shard);
  return found == evictions_of_.end() ? 0 : found->second;
}

// A node's share is two copies for each shard of its ranks. It may have half as many again, and two in any case.
std::vector<int> View::places_for_copies() const {
  std::vector<int> places(nodes_.size());
  for (const ShardId id : shards()) ++places[raw(layout_->home(owner_of(id)))];
  for (int& own : places) own = 2 * own + std::max(own, 2);
  for (const Placement& shard : placements_)
    for (const NodeId holder : {shard.primary, shard.mirror})
      if (holder != kNoNode) --places[raw(holder)];
  return places;
}

}  // namespace ferry
