#include "lib/routes/via_agent.h"

namespace ferry {

void AgentRoute::send(PendingOp& pending, PendingOp::Kind kind, RequestId request) const {
  if (!pending.is_held) attachment_.submit(*pending.op, attachment_.channel_of(pending.slot.shard));
  in_flight_.track(pending, kind, request);
}

Status AgentRoute::send_control(ShardId shard, const Action& action, RequestId request, Timeout timeout) const {
  Lock lock = in_flight_.lock();
  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, shard, 0, timeout, pending)) return status;
  pending->op->action = action;
  if (action.verb == Verb::reserve) pending->cover = Cover::waived;  // Only its request needs it.
  send(*pending, PendingOp::Kind::control, request);
  return FERRY_OK;
}

Status AgentRoute::send_for_tally(ShardId shard, const Receipt& name, TaskTally& tally, RequestId request) const {
  const MutableBytes bytes = std::as_writable_bytes(std::span(&tally, 1));
  Lock lock = in_flight_.lock();
  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, shard, bytes.size(), Timeout::usual(attachment_), pending))
    return status;
  Op& op = *pending->op;
  op.action = {.bytes = sizeof tally, .verb = Verb::get, .flags = Action::receipts, .receipt = name};
  op.landing = op.payload;
  pending->rows.push_back({{0, 0, op.action.bytes, 1}, bytes.data(), 0});
  send(*pending, PendingOp::Kind::get, request);
  return FERRY_OK;
}

Status AgentRoute::send_collective(std::initializer_list<Bytes> parts, std::size_t bytes, GetHandler& handler,
                                   RequestId& request) const {
  Lock lock = in_flight_.lock();
  PendingOp* pending;
  const ShardId own =
      shard_of(attachment_.rank(), ShardKind::unmirrored);  // Only to say whose share of the pool it takes.
  if (const Status status = in_flight_.reserve(lock, own, bytes, Timeout::never(), pending)) return status;
  std::byte* payload = pending->buffer;
  for (const Bytes part : parts) payload = std::ranges::copy(part, payload).out;
  pending->handler = &handler;
  Op& op = *pending->op;
  op.action = {.bytes = std::uint32_t(bytes)};
  op.landing = op.payload;
  request = in_flight_.requests().open_spare();
  attachment_.submit(op, NodeHeader::kConductor);
  in_flight_.track(*pending, PendingOp::Kind::collective, request);
  return FERRY_OK;
}

Status AgentRoute::send_get(ShardId shard, const Action& get, GetHandler& handler, RequestId& request) const {
  Lock lock = in_flight_.lock();
  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, shard, get.bytes, Timeout::never(), pending)) return status;
  pending->handler = &handler;
  Op& op = *pending->op;
  op.action = get;
  op.landing = op.payload;
  op.sealing = 0;
  op.seal = {};
  request = in_flight_.requests().open_spare();
  send(*pending, PendingOp::Kind::get, request);
  return FERRY_OK;
}

}  // namespace ferry
