#include "core/replication/sealed_copy.h"

namespace ferry {
namespace {

Seal latest_seal(const LaneContext& context, ShardId shard, const Replica& copy) {
  const Placement placement = context.view->placement(shard);
  const bool is_current = context.self == placement.leader() || context.self == placement.standby();
  if (!is_current) return {};
  return {std::uint32_t(context.view->version()), copy.cut_off()};
}

}  // namespace

// Even a segment that is missing is left to the primary, which can tell whether it was freed.
void answer_sealed_get(LaneContext& context, const Replica* copy, NodeId from, const wire::Get& get, Bytes runs) {
  const bool has_bytes = copy != nullptr && latest_seal(context, get.shard, *copy).covers(get.seal) &&
                         copy->find(get.action.segment, reach_of(get.action, runs)) != nullptr;
  const bool is_busy = get.may_be_refused && (context.outbox.is_link_full() || context.memory.header().shift.is_late);
  if (!has_bytes || is_busy || context.outbox.congested(from)) return context.send(from, retry_of(get));
  context.inbox.requests_served += 1;
  wire::Data reply{
      .shard = get.shard, .epoch = kAnyEpoch, .tag = get.tag, .rank_connection = get.rank_connection, .sealed = true};
  Payload data = copy->read(get.action, runs);
  if (context.may_pack_reply(from, get))
    data = wire::pack_image(std::move(data), copy->quantum_of(get.action.segment), reply.format);
  context.send(from, reply, std::move(data));
}

// Ranks cannot see shadows. Only a primary makes them, so none can appear during an opening.
void offer_sealed_segments(LaneContext& context, ShardId shard, Replica& copy) {
  Gate& gate = copy.gate();
  const Seal seal = copy.has_shadows() ? Seal{} : latest_seal(context, shard, copy);
  if (!seal) return copy.close_mirror();
  if (gate.mirror_covers.load(std::memory_order_relaxed) != seal) gate.mirror_covers = seal;
  if (gate.mirror_opening.load(std::memory_order_relaxed) != 0) return;
  gate.mirror_opening = context.heap.next_opening();
  context.memory.gate_of(shard) = context.memory.place_of(&gate);
}

}  // namespace ferry
