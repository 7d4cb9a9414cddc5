#include "core/conductor/failover.h"

#include <utility>

#include "base/debug/check.h"
#include "base/debug/plant.h"

namespace ferry {

void Failover::on_view() {
  moves_.on_view();
  stragglers_.on_view();
  shards_.clear();
  sole_holders_.clear();
  const auto known = std::exchange(standing_by_, {});
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    if (shard.led_by(self_) || shard.successor() == self_ || shard.mirror == self_) shards_.push_back(id);
    if (shard.state != PlacementState::lost &&
        (shard.successor() == kNoNode || shard.state == PlacementState::orphaned))
      sole_holders_.emplace(shard.state == PlacementState::orphaned ? shard.previous : shard.primary, shard.lacks_room);
    if (shard.previous != self_ || shard.mirror == self_) continue;
    // A primary that serves alone trusts the store's word that it is in the job, for as long as a lease.
    if (shard.dormant && shard.state == PlacementState::orphaned) liveness_.assume_grant(shard.primary);
    const auto found = known.find(id);
    const bool same = found != known.end() && found->second.epoch == shard.epoch;
    // A primary leaves it to a rival with only copies to go on alone.
    if (shard.mirror == kNoNode && (!same || view_.holds_only_copy(self_))) continue;
    standing_by_[id] = {shard.epoch, same ? found->second.since : outbox_.now()};
  }
  std::erase_if(proposed_, [&](const auto& entry) {
    const auto& [id, proposal] = entry;
    const Placement shard = view_.placement(id).seen_by(self_);
    const bool takeover = proposal.deposes != kNoNode;
    if (shard.epoch == proposal.epoch && (!takeover || shard.may_take_over(self_))) return false;
    if (takeover) liveness_.took_shard_from(proposal.deposes);
    return true;
  });
}

// A mirror that lacked room had heard from the primary, which will now choose another. So standing by goes on.
void Failover::on_lack_of_room(ShardId id) {
  const Placement shard = view_.placement(id);
  if (shard.previous == self_) standing_by_[id] = {shard.epoch, outbox_.now()};
}

// Those with whom this node shares a shard, and two neighbours each way, so that every node is watched.
void Failover::add_partners(std::set<NodeId>& partners) const {
  for (ShardId id : shards_) {
    const Placement shard = view_.placement(id);
    partners.insert({shard.primary, shard.mirror, view_.layout().home(owner_of(id))});
    if (shard.primary == self_) partners.insert({shard.invited, shard.retiring});
    if (shard.dormant) partners.insert(shard.previous);  // For its lease.
    if (shard.primary == self_ && view_.layout().home(owner_of(id)) == self_)
      partners.insert(view_.buddy(owner_of(id)));
  }
  const std::uint32_t nodes = view_.layout().nodes();
  for (const std::uint32_t step : {1u, nodes - 1}) {
    int wanted = 2;
    for (NodeId node{(raw(self_) + step) % nodes}; node != self_ && wanted > 0;
         node = NodeId{(raw(node) + step) % nodes})
      if (view_.is_live(node)) partners.insert(node), --wanted;
  }
  // With a single other machine to go by, a fault of this one would look like a fault of that.
  std::set<std::uint64_t> machines{view_.node(self_).machine};
  for (const NodeId node : partners)
    if (view_.is_live(node)) machines.insert(view_.node(node).machine);
  for (std::uint32_t step = 1; step < nodes && machines.size() < 3; ++step) {
    const NodeId node{(raw(self_) + step) % nodes};
    if (view_.is_live(node) && machines.insert(view_.node(node).machine).second) partners.insert(node);
  }
  add_witnesses_of_zones(view_, self_, partners);
}

bool Failover::may_grant(NodeId node) const {
  if (evictions_.deposes(node)) return false;
  for (const auto& [id, proposal] : proposed_)
    if (proposal.deposes == node) return false;
  return std::ranges::none_of(shards_, [&](ShardId id) {
    const Placement shard = view_.placement(id);
    return shard.state == PlacementState::orphaned && shard.primary == node;
  });
}

void Failover::poll(Instant now) {
  const bool trusted = hearing_.is_trusted();
  stragglers_.poll(now);
  evictions_.poll(now);
  std::erase_if(declined_at_, [&](const auto& entry) { return now - entry.second >= lease(); });
  for (ShardId id : shards_)
    if (!proposed_.contains(id)) consider(id, view_.placement(id).seen_by(self_), now, trusted);
}

// Returns whether it has proposed anything.
bool Failover::evict(ShardId id, const Placement& shard, Instant now) {
  const bool leads = shard.led_by(self_);
  // Its first choice has declined, or was over its bound by then.
  const bool chooses_again = leads && shard.is_being_repaired() && shard.mirror == kNoNode && !shard.dormant &&
                             shard.previous != kNoNode && view_.node(shard.previous).is_slow &&
                             !liveness_.is_silent(shard.previous, now);
  if (!leads && !liveness_.grant_has_lapsed(shard.primary, now) && !planted(Bug::evict_under_lease)) return false;
  const NodeId host = chooses_again ? evictions_.choose_host(id, shard.previous, now) : evictions_.host_for(id, now);
  if (host == kNoNode && !chooses_again) return false;
  // Without a host the slow node's copy becomes dormant, and then the mirror again, for which it needs only the tail.
  proposed_[id] = {shard.epoch, leads ? kNoNode : shard.primary};
  outbox_.propose(about(id, {.kind = leads ? EventKind::remirror : EventKind::promote,
                             .subject = host,
                             .epoch = shard.epoch,
                             .status = kTooSlow,
                             .too_large = memory_.entry(id).copy_bytes}));
  return true;
}

void Failover::consider(ShardId id, const Placement& shard, Instant now, bool trusted) {
  if (trusted && evict(id, shard, now)) return;
  const auto propose = [&](EventKind kind, NodeId mirror) {
    FERRY_CHECK(mirror != self_);
    if (mirror == kNoNode && !trusted && !liveness_.watched().empty()) return;  // The others may be there after all.
    if (mirror == kNoNode && hearing_.may_be_going_deaf(now)) return;
    const NodeId rival = shard.led_by(self_) ? shard.successor() : shard.primary;
    // A mirror that is still getting its copy may be the successor by the time that this lands.
    const bool out_of_touch = mirror == kNoNode && shard.state != PlacementState::orphaned &&
                              liveness_.is_silent(rival == kNoNode ? shard.mirror : rival, now);
    if (out_of_touch && view_.holds_only_copy(rival)) return;
    // If the fault is this node's after all, the only copy would be expelled with it.
    if (out_of_touch && paths_.is_blocked(rival) && hearing_.was_suspect_lately(now)) return;
    proposed_[id] = {shard.epoch, kind == EventKind::promote ? shard.primary : kNoNode};
    outbox_.propose(about(id, {.kind = kind,
                               .subject = mirror,
                               .epoch = shard.epoch,
                               .status = out_of_touch ? kOutOfTouch : 0,
                               .too_large = memory_.entry(id).copy_bytes}));
  };

  if (!shard.led_by(self_)) {
    if (shard.successor() != self_) {
      // Only the new mirror can tell the previous holder that a repair has stopped.
      if (shard.successor() == kNoNode || !trusted || !liveness_.is_silent(shard.primary, now)) return;
      // A primary that hears this node will choose it again at once.
      if (!declined_at_.emplace(id, now).second) return;
      proposed_[id] = {shard.epoch, kNoNode};
      return outbox_.propose(about(id, {.kind = EventKind::decline, .epoch = shard.epoch, .status = kOutOfTouch}));
    }
    if (!shard.may_take_over(self_) || was_out_of_touch(id, shard.primary, now)) return;
    const NodeInfo& primary = view_.node(shard.primary);
    const bool orphaned = shard.state == PlacementState::orphaned;
    const bool lease_is_unused = orphaned && primary.gone;
    if ((orphaned || (trusted && liveness_.is_silent(shard.primary, now))) &&
        (lease_is_unused || liveness_.grant_has_lapsed(shard.primary, now)))
      propose(EventKind::promote, choose_mirror(id, now));
    return;
  }

  const bool waits_in_vain = shard.holds_writes && !shard.dormant && !view_.may_fit_beside(self_, shard.lacks_room);
  const bool repairs_in_vain = shard.is_being_repaired() && store_monitor_.has_lost_store(shard.mirror);
  if (shard.mirror == kNoNode ? shard.state == PlacementState::repairing || waits_in_vain
                              : trusted && (liveness_.is_silent(shard.mirror, now) || repairs_in_vain))
    return propose(EventKind::remirror, choose_mirror(id, now));
  if (trusted && stragglers_.take(id, now))
    if (const NodeId other = choose_mirror(id, now, shard.mirror); other != kNoNode)
      return propose(EventKind::remirror, other);
  if (shard.invited != kNoNode) return moves_.review(id, shard, now);
  if (!trusted || shard.state != PlacementState::serving) return;
  if (shard.retiring != kNoNode) return moves_.review_retirement(id, shard, now);
  if (shard.mirror != kNoNode) {
    const NodeId host = view_.shuns(id, shard.mirror) ? evictions_.choose_host(id, shard.mirror, now) : kNoNode;
    return moves_.consider(id, shard, host, now);
  }
  // The way home is to become the mirror first. The two change places when that copy is whole.
  const bool goes_home = !shard.dormant && moves_.may_go_home(id, now);
  const NodeId mirror = goes_home ? view_.layout().home(owner_of(id)) : choose_mirror(id, now);
  if (mirror != kNoNode) propose(EventKind::remirror, mirror);
}

// A primary that began a repair when we could no longer hear it was alive then, so its silence tells us nothing. If we
// took the shard it would take it back, and no repair would ever end.
bool Failover::was_out_of_touch(ShardId id, NodeId primary, Instant now) const {
  const auto found = standing_by_.find(id);
  return found != standing_by_.end() && liveness_.silence(primary, now) > now - found->second.since;
}

// Protection comes first, so a node that is vacating is taken if no other gives as much.
NodeId Failover::choose_mirror(ShardId id, Instant now, NodeId instead_of) const {
  const Placement shard = view_.placement(id).seen_by(self_);
  // A shard that answers gets would stop for a node that cannot record the end of the repair.
  const auto is_able = [&](NodeId node) {
    return !store_monitor_.has_lost_store(node) && !(shard.serves() && liveness_.lacks_store(node));
  };
  // A dormant copy is the first choice, and its node gets no other.
  const NodeId old = shard.dormant && shard.previous != self_ ? shard.previous : kNoNode;
  if (old != kNoNode && !liveness_.is_silent(old, now) && is_able(old)) return old;
  const auto is_usable = [&](NodeId node) {
    return node != old && is_able(node) && moves_.can_take(node, id, now) && stragglers_.may_replace(instead_of, node);
  };
  Echoes echoes;
  for (const NodeId node : liveness_.watched()) {
    if (liveness_.is_silent(node, now)) echoes.silent.push_back(node);
    if (liveness_.is_connected(node, now)) echoes.answering.push_back(node);
  }
  const NodeId any = choose_mirror_by(echoes, view_, owner_of(id), self_, is_usable);
  if (any == kNoNode) return kNoNode;
  // A whole new mirror releases the other holder's copy. One that fails together with this node is no exchange for it.
  const NodeId other = !shard.led_by(self_) ? shard.primary : shard.dormant ? shard.previous : shard.successor();
  const bool is_in_job = view_.is_live(other) && shard.state != PlacementState::orphaned;
  if (is_in_job && distance(view_, any, self_) < distance(view_, other, self_)) return kNoNode;
  if (!view_.is_vacating(any)) return any;
  const NodeId instead = moves_.choose_replacement(id, any, now);
  return instead != kNoNode ? instead : any;
}

}  // namespace ferry
