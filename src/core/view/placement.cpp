#include "core/view/placement.h"

#include <utility>

#include "base/debug/check.h"
#include "base/debug/plant.h"

namespace ferry {

Placement Placement::seen_by(NodeId node) const {
  Placement seen = *this;
  if (is_swapping() && primary == node) std::swap(seen.primary, seen.mirror);
  return seen;
}

void Placement::check() const {
  if (state == PlacementState::lost) return;
  FERRY_CHECK(primary != mirror && primary != previous && primary != partial && primary != invited);
  FERRY_CHECK(state != PlacementState::copying || mirror != kNoNode);
  FERRY_CHECK(state != PlacementState::orphaned || (previous != kNoNode && mirror == kNoNode));
  FERRY_CHECK(!dormant || previous != kNoNode);
  FERRY_CHECK(partial == kNoNode || (previous != kNoNode && previous != partial));
  FERRY_CHECK(invited == kNoNode || (state == PlacementState::serving && invited != mirror && partial == kNoNode));
  FERRY_CHECK(giver == kNoNode || (state == PlacementState::serving && (giver == primary || giver == mirror)));
}

void Placement::serve_on(NodeId new_primary, NodeId new_mirror) {
  *this = {.epoch = epoch + 1,
           .state = PlacementState::serving,
           .primary = new_primary,
           .mirror = new_mirror,
           .transfers = transfers};
}

void Placement::lose_mirror() {
  if (state == PlacementState::copying && previous != kNoNode && !planted(Bug::takeover_without_merge)) {
    partial = mirror;
    ++transfers;
    apart = true;
  }
  if (!dormant) previous = successor();
  was_alone = is_unprotected();
  frozen = rejoining = false;
  mirror = invited = giver = kNoNode;
  lacks_room = 0;
  state = PlacementState::repairing;
  ++epoch;
}

void Placement::promote_successor() {
  const NodeId deposed = state == PlacementState::orphaned ? kNoNode : primary;
  lose_mirror();
  primary = previous;
  previous = deposed;
  dormant = false;
  apart = apart && previous != kNoNode;
}

void Placement::forget_dormant_copy() {
  *this = {.epoch = epoch + 1,
           .state = state,
           .primary = primary,
           .was_alone = true,
           .lacks_room = lacks_room,
           .transfers = transfers};
}

void Placement::turn_round() {
  std::swap(primary, mirror);
  if (!dormant) return forget_dormant_copy();
  previous = mirror;
  dormant = false;  // The new primary has answered no get.
  ++epoch;
}

void Placement::set_mirror(NodeId node) {
  mirror = node;
  frozen = node != kNoNode && (apart || node == previous);
  rejoining = dormant && node == previous && partial == kNoNode;
  if (node != kNoNode) return;
  state = PlacementState::serving;
  dormant = previous != kNoNode;
}

bool Placement::lose_holder(NodeId node) {
  if (is_swapping() && mirror == node) std::swap(primary, mirror);
  const bool was_primary = led_by(node), was_mirror = mirror == node;
  if (was_primary || was_mirror) lose_mirror();
  if (was_primary) state = PlacementState::orphaned, was_alone = false;
  if (invited == node) invited = kNoNode;
  // Neither is of any use without the other.
  if (previous == node || partial == node) previous = partial = kNoNode, dormant = apart = false;
  if (state == PlacementState::orphaned && previous == kNoNode) *this = {.epoch = epoch + 1};
  return was_primary || was_mirror;
}

}  // namespace ferry
