#include "sim/last_copies.h"

#include "sim/describe.h"

namespace ferry::sim {

void LastCopies::on_change(ShardId shard, const View& before) {
  const View& view = around_.store.view();
  const Placement was = before.placement(shard);
  std::vector<Copy>& copies = copies_[shard];
  if (was.state == PlacementState::serving && was.mirror != kNoNode) {
    copies.clear();
    for (const NodeId node : {was.primary, was.mirror})
      if (const auto copy = copy_on(node, shard, before)) copies.push_back(*copy);
  }
  if (was.serves()) {
    const std::optional<Copy> served = copy_on(was.primary, shard, before);
    std::erase_if(copies, [&](const Copy& copy) { return !served || copy.applied != served->applied; });
  }
  if (is_being_written(shard)) copies.clear();
  if (was.state == PlacementState::copying)
    for (Copy& copy : copies)
      if (copy.agent->node != was.primary) copy.partners.emplace_back(was.mirror, before.node(was.mirror).incarnation);
  if (view.placement(shard).state != PlacementState::lost) return;
  const auto has_failed = [&](const auto& partner) { return !view.is_live(partner.first, partner.second); };
  for (const auto& [agent, applied, partners] : copies)
    around_.world.require(!agent->is_running() || !view.is_live(agent->node, agent->incarnation) ||
                              std::ranges::any_of(partners, has_failed),
                          "{} is lost, though n{} has lived on with a whole and current copy", describe(shard),
                          raw(agent->node));
}

// Nothing, if the agent has exited, or a rank may have stored what no log describes.
std::optional<LastCopies::Copy> LastCopies::copy_on(NodeId node, ShardId shard, const View& view) const {
  for (const auto& agent : around_.machines[raw(node)].agents) {
    const auto& lane = agent->lanes[lane_of(shard, around_.config.rules.lanes)].lane;
    if (!view.is_live(node, agent->incarnation) || !lane || lane->copy_of(shard) == nullptr) continue;
    Replica& replica = const_cast<Replica&>(*lane->copy_of(shard));
    if (replica.has_writer() || replica.is_damaged()) break;
    Copy copy{agent.get()};
    for (const auto& [origin, progress] : replica.filter())
      if (progress.applied != 0) copy.applied[origin] = progress.applied;
    return copy;
  }
  return std::nullopt;
}

bool LastCopies::is_being_written(ShardId shard) const {
  for (const Machine& machine : around_.machines) {
    const NodeMemory& memory = machine.agents.front()->memory;
    for (std::uint32_t local_rank = 0; local_rank < memory.shape().local_ranks; ++local_rank)
      for (const Op& op : std::span(memory.ops(local_rank), memory.shape().ops_per_rank))
        if (op.shard == shard && (op.action.segment != SegmentId{} || op.action.has(Action::receipts)) &&
            !op.is_done() && op.action.verb != Verb::get)
          return true;
  }
  return false;
}

}  // namespace ferry::sim
