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
  info.is_slow = event.kind != EventKind::keeps_up;
  info.slowness = info.is_slow ? slowness_in(event, info.slowness.evictions) : Slowness{};
  if (!info.is_slow) end_slowness(event.author);
  return true;
}

void View::end_slowness(NodeId id) {
  nodes_[raw(id)].is_slow = false;
  std::erase_if(shunned_, [id](const auto& entry) { return entry.first == id; });
}

// A shard shuns only one of its holders, so that the other can make the new copy.
bool View::shun(const Event& event) {
  const Placement shard = placement(event.shard());
  if (event.epoch != shard.epoch || !shard.serves() || !is_live(event.subject)) return false;
  if (std::minmax(shard.primary, shard.mirror) != std::minmax(event.author, event.subject)) return false;
  nodes_[raw(event.subject)].is_slow = true;
  shunned_.erase({event.author, event.shard()});
  return shunned_.emplace(event.subject, event.shard()).second;
}

void View::note_copy_has_moved(ShardId shard, NodeId from) {
  if (shuns(shard, from))
    note_eviction(shard, from);
  else if (evictions_of(shard) > 0)
    --evictions_of_[shard];
}

// The slow node's own event may still be on its way.
void View::note_eviction(ShardId shard, NodeId slow) {
  NodeInfo& info = nodes_[raw(slow)];
  info.is_slow = is_live(slow);
  ++info.slowness.evictions;
  ++evictions_;
  ++evictions_of_[shard];
  shunned_.erase({slow, shard});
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
    for (const NodeId holder : {shard.primary, shard.mirror, shard.invited})
      if (holder != kNoNode) --places[raw(holder)];
  return places;
}

}  // namespace ferry
