#include "core/view/placement.h"

#include "base/plant.h"

namespace ferry {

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
    frozen = true;
  }
  previous = successor();
  frozen = frozen && previous != kNoNode;
  mirror = invited = kNoNode;
  state = PlacementState::repairing;
  ++epoch;
}

void Placement::promote_successor() {
  const NodeId deposed = state == PlacementState::orphaned ? kNoNode : primary;
  lose_mirror();
  primary = previous;
  previous = deposed;
  frozen = frozen && previous != kNoNode;
}

void Placement::set_mirror(NodeId node) {
  mirror = node;
  frozen = frozen || node == previous;
}

bool Placement::lose_holder(NodeId node) {
  const bool was_primary = led_by(node), was_mirror = mirror == node;
  if (was_primary || was_mirror) lose_mirror();
  if (was_primary) state = PlacementState::orphaned;
  if (invited == node) invited = kNoNode;
  // Neither is of any use without the other.
  if (previous == node || partial == node) previous = partial = kNoNode;
  if (was_mirror && previous == kNoNode) frozen = false;
  if (state == PlacementState::orphaned && previous == kNoNode) *this = {.epoch = epoch + 1};
  return was_primary || was_mirror;
}

}  // namespace ferry
