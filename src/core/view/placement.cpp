#include "core/view/placement.h"

#include <utility>

#include "base/debug/check.h"

namespace ferry {

Placement Placement::seen_by(NodeId node) const {
  Placement seen = *this;
  if (is_swapping() && primary == node) std::swap(seen.primary, seen.mirror);
  return seen;
}

void Placement::check() const {
  if (state == PlacementState::lost) return;
  FERRY_CHECK(primary != mirror && primary != previous && primary != invited);
  FERRY_CHECK(state != PlacementState::orphaned || ((previous != kNoNode || retiring != kNoNode) && mirror == kNoNode));
  FERRY_CHECK(retiring == kNoNode || (retiring != primary && retiring != previous && !dormant && invited == kNoNode));
  FERRY_CHECK(!dormant || previous != kNoNode);
  FERRY_CHECK(!holds_writes || (serves() && mirror == kNoNode));
  FERRY_CHECK(!serves() || previous == kNoNode || (dormant && holds_writes));
  FERRY_CHECK(invited == kNoNode || (state == PlacementState::serving && invited != mirror));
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
  if (!dormant) previous = successor();
  if (serves() && mirror != kNoNode) previous_has_followed = !is_moving();
  was_alone = is_unprotected();
  holds_writes = rejoining = false;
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
  dormant = previous_has_followed = false;
}

void Placement::turn_round() {
  std::swap(primary, mirror);
  previous = mirror;
  previous_has_followed = false;
  dormant = false;  // The new primary has answered no get.
  ++epoch;
}

void Placement::set_mirror(NodeId node) {
  mirror = node;
  rejoining = dormant && node == previous;
}

void Placement::go_on_alone(std::uint64_t copy_bytes, bool may_fit_elsewhere) {
  state = PlacementState::serving;
  lacks_room = copy_bytes;
  retiring = kNoNode;
  dormant = previous != kNoNode;
  holds_writes = dormant || may_fit_elsewhere;
}

bool Placement::lose_holder(NodeId node) {
  if (is_swapping() && mirror == node) std::swap(primary, mirror);
  const bool was_primary = led_by(node), was_mirror = mirror == node;
  if (was_primary || was_mirror) lose_mirror();
  if (was_primary) state = PlacementState::orphaned, was_alone = false;
  if (invited == node) invited = kNoNode;
  if (previous == node) previous = kNoNode, dormant = false;
  if (retiring == node) retiring = kNoNode;
  see_if_lost();
  return was_primary || was_mirror;
}

void Placement::see_if_lost() {
  if (state == PlacementState::orphaned && previous == kNoNode && retiring == kNoNode) *this = {.epoch = epoch + 1};
}

}  // namespace ferry
