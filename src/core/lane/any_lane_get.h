// A get on a rank's own connection, answered by a lane that does not have the shard. So the gets of a hot block are
// spread over all the lanes of its node. journal/any-lane.md has the measurements.
//
// The lane reads as a rank of its node would (memory/shard/local_path.h): it takes no lock, and checks afterwards. So it
// may stop at any point, and holds up nobody. Whatever would have to wait is refused, and left to the shard's own lane.
#pragma once

#include "core/lane/lane_context.h"
#include "memory/shard/local_path.h"

namespace ferry {

inline thread_local bool x_sent;
// Into the lane's scratch. If this fails, that may hold anything.
[[nodiscard]] inline bool read_for_other_lane(const LaneContext& context, const wire::Get& get, Bytes runs) {
  const View& view = *context.view;
  const Action& action = get.action;
  if (raw(owner_of(get.shard)) >= view.layout().ranks() || get.after != 0 || action.has(Action::receipts)) return false;
  const Placement placement = view.placement(get.shard);
  if (!placement.led_by(context.self) || placement.epoch != get.epoch || get.failures != view.failures()) return false;
  // The shard's lane must have cut off the same failed nodes as the origin knows of, before the copy and after it.
  const Inbox& owner = context.memory.header().inboxes[lane_of(get.shard, view.rules().lanes)];
  const auto has_same_view = [&] { return owner.view_version == view.version(); };
  if (!has_same_view()) return false;

  // The agent keeps all that has ever been a segment mapped. The path is to one if it outlasts its making.
  const NodeMemory unchecked(context.memory.at(Place{}));
  const ByteRange range = range_of(action, runs);
  LocalPath path(unchecked, get.shard, action.segment, range.end, 0);
  if (!path) return false;
  const auto has_segment = [&] { return path.gate().extents[slot_of(action.segment)].segment == action.segment; };
  if (!has_segment() || !path.is_open() || !path.begin_read(stripes_of(action, runs), false)) return false;
  if (XS(ANY, 0) == 2) { // Unsound: it shows what kept copies would add.
    context.outbox.send(NodeId{}, wire::Data{.shard = get.shard, .epoch = get.epoch, .tag = get.tag, .rank_connection = get.rank_connection}, Bytes(path.base() + action.offset, action.bytes));
    return x_sent = true;
  }
  {
    const sanitizer::OptimisticReads optimistic;
    gather(action, runs, path.base(), context.scratch.get());
  }
  return path.end_read() && has_segment() && path.may_trust([&] { return context.outbox.now(); }) && has_same_view();
}

inline void answer_for_other_lane(LaneContext& context, NodeId from, const wire::Get& get, Bytes runs) {
  if (!read_for_other_lane(context, get, runs)) return context.send(from, retry_of(get));
  if (std::exchange(x_sent, false)) return;
  context.inbox.requests_served += 1;
  const wire::Data reply{
      .shard = get.shard, .epoch = get.epoch, .tag = get.tag, .rank_connection = get.rank_connection, .sealed = true};
  context.send(from, reply, Payload(Bytes(context.scratch.get(), get.action.bytes)));
}

}  // namespace ferry
