#include "sim/last_copies.h"

#include "sim/describe.h"

namespace ferry::sim {

void LastCopies::on_change(ShardId shard, const View& before) {
  const View& view = around_.store.view();
  const Placement was = before.placement(shard);
  auto& copies = copies_[shard];
  if (was.serves() && was.mirror != kNoNode)
    copies = {{was.primary, before.node(was.primary).incarnation}, {was.mirror, before.node(was.mirror).incarnation}};
  const Placement now = view.placement(shard);
  for (const auto& [node, incarnation] : copies) {
    if (!view.is_live(node, incarnation)) continue;
    around_.world.require(now.state != PlacementState::lost, "{} is lost, though n{} has lived on with a whole copy",
                          describe(shard), raw(node));
    around_.world.require(!now.is_unprotected() || now.primary == node,
                          "{} confirms writes without n{}, which has a whole copy", describe(shard), raw(node));
  }
}

}  // namespace ferry::sim
