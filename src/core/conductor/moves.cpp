#include "core/conductor/moves.h"

#include <utility>

#include "core/replication/repair_order.h"

namespace ferry {

void Moves::on_view() {
  widest_ = Distance::node;
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (view_.is_live(node)) widest_ = std::max(widest_, distance(view_, node, self_));
  std::vector<std::pair<ShardId, std::uint32_t>> repairs;
  for (const ShardId id : view_.shards())
    if (const Placement shard = view_.placement(id); shard.awaits_second_copy()) repairs.emplace_back(id, shard.epoch);
  if (std::exchange(repairs_, repairs) != repairs) repairs_changed_at_ = outbox_.now();
}

void Moves::consider(ShardId id, const Placement& shard, NodeId host, Instant now) {
  if (view_.should_swap(id) || shard.is_moving()) return;  // The lane sees to those.
  const NodeId buddy = view_.buddy(owner_of(id));
  NodeId node = kNoNode;
  if (may_go_home(id, now))
    node = view_.layout().home(owner_of(id));
  else if (view_.layout().home(owner_of(id)) == self_ && shard.mirror != buddy && is_ready(buddy, id, now) &&
           protects_as_well(buddy, shard.mirror))
    node = buddy;
  else if (view_.is_vacating(shard.mirror))
    node = choose_replacement(id, shard.mirror, now);
  else if (host != kNoNode)
    node = host;
  else if (distance(view_, shard.mirror, self_) < widest_)
    node = choose_farther(id, shard.mirror, now);
  if (node == kNoNode) return;
  const std::uint64_t too_large = view_.node(node).may_regain_room ? kNeverDeclined : view_.node(node).too_large;
  if (is_room_needed(node, too_large, now)) return;

  Attempt& attempt = attempts_[id];
  // On the way home, a try that fails may have taken a swap, and a swap back.
  const bool is_repeat = attempt.mirror == shard.mirror && shard.epoch <= attempt.epoch + 2;
  if (is_repeat && now < attempt.again_at) return;
  // A move that keeps failing, say because the node cannot keep up, is tried ever more rarely.
  const Duration pause = is_repeat ? std::min(2 * attempt.pause, view_.rules().expel) : lease() / 2;
  attempt = {shard.epoch, shard.mirror, pause, now + pause, too_large};
  const std::int32_t why = node == host ? kTooSlow : 0;
  outbox_.propose(about(id, {.kind = EventKind::invite, .subject = node, .epoch = shard.epoch, .status = why}));
}

void Moves::review(ShardId id, const Placement& shard, Instant now) {
  const Rank rank = owner_of(id);
  const bool goes_back = shard.invited == view_.layout().home(rank) || shard.invited == view_.buddy(rank);
  const NodeInfo& invited = view_.node(shard.invited);
  const std::uint64_t too_large = std::max(invited.too_large, attempts_[id].too_large);
  const bool is_in_the_way = invited.may_regain_room && is_room_needed(shard.invited, too_large, now);
  const bool should_leave = view_.is_vacating(shard.mirror) || view_.shuns(id, shard.mirror);
  const bool is_needed = should_leave || !protects_as_well(shard.mirror, shard.invited);
  const bool is_fit = view_.may_relieve(shard.invited, shard.mirror) && !liveness_.is_silent(shard.invited, now);
  if ((is_needed || (goes_back && !invited.is_slow)) && !is_in_the_way && is_fit) return;
  if (std::exchange(attempts_[id].withdrawn, shard.transfer()) == shard.transfer()) return;
  outbox_.propose(about(id, {.kind = EventKind::decline, .epoch = shard.transfer(), .status = kOutOfTouch}));
}

// The primary waits for it as it would for a mirror.
void Moves::review_retirement(ShardId id, const Placement& shard, Instant now) {
  if (!liveness_.is_silent(shard.retiring, now)) return;
  if (std::exchange(attempts_[id].retired, shard.handed_log) == shard.handed_log) return;
  outbox_.propose(about(id, {.kind = EventKind::retire, .subject = shard.retiring, .epoch = shard.handed_log}));
}

// A shard that has grown alone still asks the nodes whose room is kept for it. Their refusal puts its size on record.
bool Moves::can_take(NodeId node, ShardId id, Instant now) const {
  const Placement shard = view_.placement(id);
  std::uint64_t bytes = memory_.entry(id).copy_bytes;
  if (shard.serves() && shard.mirror == kNoNode) bytes = std::min(bytes, shard.lacks_room);
  return !liveness_.is_silent(node, now) && bytes < view_.node(node).too_large;
}

bool Moves::may_go_home(ShardId id, Instant now) const {
  const NodeId home = view_.layout().home(owner_of(id));
  return home != self_ && is_ready(home, id, now);
}

// To take back a copy that it once had.
bool Moves::is_ready(NodeId node, ShardId id, Instant now) const {
  return view_.is_live(node) && !view_.is_vacating(node) && !view_.node(node).is_slow &&
         liveness_.is_steady(node, now) && can_take(node, id, now);
}

// A mirror that is about to vanish is better off in this zone than nowhere.
NodeId Moves::choose_replacement(ShardId id, NodeId mirror, Instant now) const {
  const auto will_do = [&](NodeId node) {
    return !view_.is_vacating(node) && protects_as_well(node, mirror) && can_take(node, id, now);
  };
  const auto is_quick_too = [&](NodeId node) { return !view_.node(node).is_slow && will_do(node); };
  NodeId best = view_.choose_mirror(owner_of(id), self_, is_quick_too);
  if (best == kNoNode) best = view_.choose_mirror(owner_of(id), self_, will_do);
  if (best != kNoNode || !view_.is_leaving(mirror)) return best;
  return view_.choose_mirror(owner_of(id), self_, [&](NodeId node) {
    return (view_.are_apart(node, self_) || protects_as_well(node, mirror)) && view_.may_relieve(node, mirror) &&
           can_take(node, id, now);
  });
}

NodeId Moves::choose_farther(ShardId id, NodeId mirror, Instant now) const {
  return view_.choose_mirror(owner_of(id), self_, [&](NodeId node) {
    return !protects_as_well(mirror, node) && !view_.is_vacating(node) && can_take(node, id, now);
  });
}

bool Moves::protects_as_well(NodeId node, NodeId mirror) const {
  return distance(view_, node, self_) >= distance(view_, mirror, self_);
}

// Moving is optional, and protection is not. So a node's room goes first to any shard that it could protect.
// One that is too large for it holds up no move, which may well be what frees the room for it elsewhere.
// Nor do repairs of which none has begun or ended for long: they have their room by then, or their senders are silent.
bool Moves::is_room_needed(NodeId node, std::uint64_t too_large, Instant now) const {
  const bool repairs_count = now < repairs_changed_at_ + RepairOrder::kMostLeases * lease();
  return std::ranges::any_of(sole_holders_, [&](const auto& sole) {
    if (sole.second == 0 && !repairs_count) return false;
    return sole.first != node && sole.second < too_large;
  });
}

}  // namespace ferry
