#include "core/lane/lane_context.h"

#include "base/debug/check.h"
#include "memory/ops/batch.h"
#include "memory/ops/packing.h"

namespace ferry {

void Work::pack(std::byte* scratch) {
  if (action.packed_bytes != 0 || !pack_in_place(action, payload.data(), scratch)) return;
  payload = payload.first(action.payload_bytes());
  checksum = 0;
}

void Work::unpack(std::byte* scratch) {
  if (action.packed_bytes == 0) return;
  unpack_in_place(action, payload.data(), scratch);
  payload = {payload.data(), action.payload_bytes()};
  checksum = 0;
}

std::optional<Work> LaneContext::accept(Op& op) {
  Work work{.op = &op,
            .shard = op.shard,
            .action = op.action,
            .local_rank = memory.local_rank_of(op),
            .checksum = op.checksum,
            .seal = op.seal,
            .accepted_in = round,
            .serial = next_serial(),
            .needs_no_log = op.needs_no_log};
  const bool is_get = work.action.verb == Verb::get;
  Place start = op.payload;
  if (batch::is_one(work.action))
    start = Place{raw(start) + batch::close(op, work.action, memory.checked_bytes(start, batch::kBytes))};
  const MutableBytes buffer = memory.checked_bytes(start, work.action.unpacked().payload_bytes());
  work.payload = buffer.first(std::min(buffer.size(), work.action.payload_bytes()));
  if (is_get) work.landing = memory.checked_bytes(op.landing, work.action.bytes);
  ++unfinished_;
  ++unfinished_of_[work.local_rank];
  unfinished_writes_[work.local_rank] += !is_get;
  inbox.bulk_writes += is_bulk_write(work.action);
  if (owns(work.shard) && is_well_formed(work.action, work.payload) && !(is_get && work.landing.empty())) return work;
  finish(work, {0, FERRY_ERR_ARGUMENT});
  return std::nullopt;
}

Loan LaneContext::lend(NodeId to, const Message& message, const Payload& payload) {
  FERRY_CHECK(to != self);
  if (payload.page() == nullptr || payload.bytes().size() < limits.lend_from) {
    outbox.send(to, message, payload.bytes());
    return {};
  }
  outbox.lend(to, message, payload.bytes());
  return Loan(*payload.page());
}

// The answers only keep ranks from timing out, and a wait may have just an eighth of its timeout left.
// All streams of a node ask at the same moments, so that they share alarms and packets.
Instant LaneContext::next_question() const {
  const Duration known = memory.header().least_timeout, lease = view->rules().lease;
  const Duration step = std::max(known / 12, lease / 32);
  const Instant now = outbox.now();
  return now + step - (now.time_since_epoch() + step * raw(self) / 16) % step;
}

void LaneContext::finish(const Work& work, Result result) {
  FERRY_CHECK(unfinished_ > 0 && (work.action.verb == Verb::get || has_unfinished_writes(work.local_rank)));
  --unfinished_;
  --unfinished_of_[work.local_rank];
  unfinished_writes_[work.local_rank] -= work.action.verb != Verb::get;
  inbox.bulk_writes -= is_bulk_write(work.action);
  if (work.op->finish(result)) outbox.wake(*work.op);
}

}  // namespace ferry
