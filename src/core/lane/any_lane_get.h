// A get on a rank's own connection, answered by a lane that does not have the shard. So the gets of a hot block are
// spread over all the lanes of its node. journal/any-lane.md has the measurements.
//
// The lane reads as a rank of its node would (memory/shard/local_path.h): it takes no lock, and checks afterwards. So
// it may stop at any point, and holds up nobody. What would have to wait is refused, and left to the shard's own lane.
#pragma once

#include "core/lane/lane_context.h"
#include "memory/ops/guess.h"
#include "memory/shard/local_path.h"

namespace ferry {

// A copy of the bytes, in the lane's scratch. Empty if they cannot be had at once.
inline Bytes read_for_other_lane(const LaneContext& context, const wire::Get& get, Bytes runs) {
  const View& view = *context.view;
  const Action& action = get.action;
  if (raw(owner_of(get.shard)) >= view.layout().ranks() || get.after != 0 || action.has(Action::receipts)) return {};
  const Placement placement = view.placement(get.shard);
  if (!placement.led_by(context.self) || placement.epoch != get.epoch || get.failures != view.failures()) return {};
  // The shard's lane must have cut off just those failed nodes that the origin knows of, before the copy and after it.
  const Inbox& owner = context.memory.header().inboxes[lane_of(get.shard, view.rules().lanes)];
  const auto has_same_view = [&] { return owner.view_version == view.version(); };
  if (!has_same_view()) return {};

  const sanitizer::OptimisticReads optimistic;
  const NodeMemory mapped(context.memory.at(Place{}));  // An agent never unmaps what has been a segment.
  LocalPath path(mapped, get.shard, action.segment, reach_of(action, runs), 0);
  // Unlike a rank, a lane does not know that nobody is freeing the segment.
  const auto has_segment = [&] { return path.gate().extents[slot_of(action.segment)].segment == action.segment; };
  if (!path || !has_segment() || !path.is_open() || !path.begin_read(stripes_of(action, runs), false)) return {};
  gather(action, runs, path.base(), context.scratch.get());
  const auto now = [&] { return context.outbox.now(); };
  if (!path.end_read() || !has_segment() || !path.may_trust(now) || !has_same_view()) return {};
  return {context.scratch.get(), action.bytes};
}

inline void answer_for_other_lane(LaneContext& context, NodeId from, const wire::Get& get, Bytes runs) {
  context.repair_pace.on_request(get.action.bytes);
  const Bytes copy = read_for_other_lane(context, get, runs);
  if (copy.empty()) return context.send(from, retry_of(get));
  context.inbox.requests_served += 1;
  wire::Data reply{
      .shard = get.shard, .epoch = get.epoch, .tag = get.tag, .rank_connection = get.rank_connection, .sealed = true};
  if (has_guessed(get.action, copy)) reply.status = kGuessedRight;
  context.outbox.send(from, reply, reply.status == FERRY_OK ? copy : Bytes());
}

}  // namespace ferry
