// The part of Transfers that writes.
#include "base/checksum.h"
#include "lib/rma/rma.h"
#include "lib/routes/stripe_locks.h"
#include "memory/arithmetic.h"

namespace ferry {
namespace {

bool is_one(ferry_type type, const void* scale) {
  const auto equals = [&](auto one) { return std::memcmp(scale, &one, size_of(type)) == 0; };
  if (type <= FERRY_INT64) return type == FERRY_INT32 ? equals(std::int32_t{1}) : equals(std::int64_t{1});
  return alignment_of(type) == sizeof(float) ? equals(std::array{1.f, 0.f}) : equals(std::array{1., 0.});
}

}  // namespace

Status Transfers::put(const Target& target, const Patch& patch) {
  return write({target.shard, {.segment = target.segment->id, .verb = Verb::put}}, patch);
}

Status Transfers::accumulate(const Target& target, const Patch& patch, ferry_type type, const void* scale) {
  const Segment& segment = *target.segment;
  Write sum{target.shard, {.segment = segment.id, .verb = Verb::accumulate, .type = std::uint8_t(type)}};
  if (segment.sums == FERRY_SUMS_EXACT) {
    sum.model.flags |= Action::exact;
    sum.model.quantum_exponent = segment.quantum_exponent;
  }
  const bool in_any_order = type <= FERRY_INT64 || segment.sums != FERRY_SUMS_SERIAL;
  if (attachment_.settings().merge && in_any_order) sum.model.flags |= Action::mergeable;
  if (scale != nullptr && !is_one(type, scale)) std::memcpy(sum.scale.emplace().data(), scale, size_of(type));
  return write(sum, patch, in_any_order ? segment.partials.get() : nullptr);
}

// Nothing passes a deferred write to the same target.
Status Transfers::admit(ShardId shard) {
  if (attachment_.is_lost(shard)) return explain(FERRY_ERR_LOST, attachment_.describe(shard));
  return has_backlog() ? backlog_.drain(owner_of(shard)) : FERRY_OK;
}

Status Transfers::admit_write(ShardId shard) {
  if (!needs_mirrors_.load(std::memory_order_relaxed) && !is_pinned(shard)) needs_mirrors_ = true;
  return admit(shard);
}

// Acceptance is all or nothing: once one piece is in, the others follow, if need be from a copy.
Status Transfers::write(const Write& whole, const Patch& patch, Partials* partials) {
  Status status = admit_write(whole.shard);
  if (status != FERRY_OK) return status;
  if (const auto rows = patch.as_one_run(); rows && partials == nullptr) return write_piece(whole, Piece(*rows));

  Backlog::Reservation rest(backlog_, patch);
  bool accepted = false, deferring = false, timed_out = false;
  const auto issue = [&](const Write& write, const Piece& piece) {
    try {
      if (timed_out) return explain(FERRY_ERR_UNREACHABLE, "no answer from the holders of this node's partial sums");
      return write_piece(write, piece);
    } catch (const std::bad_alloc&) {
      return FERRY_ERR_NO_MEMORY;
    }
  };
  const auto emit = [&](const Write& write, const Piece& piece) {
    if (!deferring) status = issue(write, piece);
    if (status == FERRY_OK) return accepted = true;
    deferring = timed_out = accepted && (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY);
    if (deferring) rest.defer(write, piece);
    return deferring;
  };
  patch.cut([&](const Piece& piece) {
    return partials ? divert(whole, piece, *partials, timed_out, std::ref(emit)) : emit(whole, piece);
  });
  if (!deferring) return status;
  try {
    return explain(FERRY_ERR_TIMEOUT, "no answer from " + attachment_.describe(whole.shard));
  } catch (const std::bad_alloc&) {
    return FERRY_ERR_TIMEOUT;
  }
}

// A rank's two shards have a stream each, so a write to one waits for those to the other.
Status Transfers::keep_order(Lock& lock, ShardId shard) {
  return await_earlier_writes(lock, shard_of(owner_of(shard), !is_pinned(shard)));
}

Status Transfers::await_earlier_writes(Lock& lock, ShardId shard) {
  const Status status = ledger_.has_writes(shard, false) ? ledger_.await_writes(lock, shard) : FERRY_OK;
  return status != FERRY_ERR_TIMEOUT ? status
                                     : explain(FERRY_ERR_UNREACHABLE, "no answer from " + attachment_.describe(shard));
}

// Programs load unmirrored memory of their own node through pointers, right after writing to it. So such a write is
// waited for even when the agent has to make it, because a stalled rank holds its stripe.
Status Transfers::write_piece(const Write& write, const Piece& piece) {
  const Action action = piece.describe(write.model);
  Lock lock = ledger_.lock();
  if (const Status status = keep_order(lock, write.shard)) return status;
  bool at_once = false;
  if (DirectPath path = path_to(write.shard, action.segment, piece.reach()); path && !path.is_logged()) {
    at_once = true;
    if (const Status status = await_earlier_writes(lock, write.shard)) return status;
    lock.unlock();
    const ByteRange range = piece.range(action.segment);
    bool locked;
    if (const Status status =
            lock_patiently(attachment_, path, write.shard, piece.stripes(action.segment), range, locked))
      return status;
    if (locked && path.begin_unlogged_write(range)) return write_unlogged(path, write, piece), FERRY_OK;
    lock.lock();
  }

  Flight* flight;
  if (const Status status = ledger_.begin(lock, write.shard, action.payload_bytes(), patience(), flight)) return status;
  flight->owed = write.owed;
  ledger_.op(*flight).action = action;
  piece.store_runs(ledger_.buffer(*flight));
  std::byte* data = ledger_.buffer(*flight) + action.data_offset();
  piece.for_each_row([&](const std::byte* from, std::uint64_t, std::size_t bytes) {
    if (write.scale)
      scale_elements(ferry_type(action.type), write.scale->data(), data, from, bytes);
    else
      std::memcpy(data, from, bytes);
    data += bytes;
  });
  ledger_.op(*flight).checksum = checksum_of({ledger_.buffer(*flight), action.payload_bytes()});
  hand_over(*flight, {});
  if (at_once) (void)ledger_.await_writes(lock, write.shard);  // It is accepted, so a delay is for a flush to report.
  return FERRY_OK;
}

// With no mirror to tell, the bytes go straight from the caller's buffer.
void Transfers::write_unlogged(DirectPath& path, const Write& write, const Piece& piece) {
  Status status = FERRY_OK;
  piece.for_each_row([&](const std::byte* from, std::uint64_t offset, std::size_t bytes) {
    std::byte* to = path.base() + offset;
    if (write.model.verb == Verb::put) return void(to == from || std::memmove(to, from, bytes));
    alignas(64) std::byte scaled[4 * KiB];
    for (std::size_t at = 0, part = 0; at < bytes; at += part) {
      part = write.scale ? std::min(bytes - at, sizeof scaled) : bytes;
      if (write.scale) scale_elements(ferry_type(write.model.type), write.scale->data(), scaled, from + at, part);
      if (!add_elements(write.model, to + at, write.scale ? scaled : from + at, part)) status = FERRY_ERR_INEXACT;
    }
  });
  path.end_write();
  if (status == FERRY_OK) return;
  const Lock lock = ledger_.lock();
  ledger_.note(write.owed, status);
}

// Applies a staged write here and logs it, if that can be done at once. Otherwise the agent takes it from the start:
// it can wait for a lock, and can merge a block that this rank keeps adding to.
void Transfers::hand_over(Flight& flight, RequestId request) {
  Op& op = ledger_.op(flight);
  const Action action = op.action;
  const ShardId shard = flight.slot.shard;
  const Bytes payload(ledger_.buffer(flight), action.payload_bytes());
  DirectPath path = path_to(shard, action.segment, reach_of(action, payload));
  const bool direct = path && path.is_logged() && !path.gate().log.is_closed() && !ledger_.has_writes(shard, true) &&
                      !(action.has(Action::mergeable) && ledger_.repeats(shard, action)) &&
                      try_lock_briefly(path, stripes_of(action, payload));
  if (direct && is_atomic(action.verb)) op.result.value = old_value(action, path.base());
  if (direct && action.has(Action::exact)) op.result.value = Flight::kAppliedHere;
  if (direct && path.begin_logged_write(op)) {
    const Result result = apply(action, payload, path.base());
    path.end_write();
    attachment_.ring(attachment_.channel_of(shard));
    flight.warning = Status(result.status);
    return ledger_.launched(flight, Flight::Use::direct_write, request);
  }
  attachment_.submit(op, attachment_.channel_of(shard));
  ledger_.launched(flight, Flight::Use::relayed_write, request);
}

Status Transfers::atomic(const Target& target, Action action, AtomicOperands operands, std::int64_t* old,
                         RequestId& request) {
  const ShardId shard = target.shard;
  if (const Status status = admit_write(shard)) return status;
  Lock lock = ledger_.lock();
  if (const Status status = keep_order(lock, shard)) return status;
  if (DirectPath path = path_to(shard, action.segment, action.offset + action.bytes);
      path && !path.is_logged() && !ledger_.has_writes(shard, true)) {
    lock.unlock();
    const ByteRange range = range_of(action, {});
    bool locked;
    if (const Status status = lock_patiently(attachment_, path, shard, stripes_of(action, {}), range, locked))
      return status;
    if (locked && path.begin_unlogged_write(range)) {
      const std::int64_t value = apply(action, bytes_of(operands), path.base()).value;
      path.end_write();
      if (old != nullptr) *old = value;
      return FERRY_OK;
    }
    lock.lock();
  }

  Flight* flight;
  if (const Status status = ledger_.begin(lock, shard, sizeof operands, patience(), flight)) return status;
  ledger_.op(*flight).action = action;
  std::memcpy(ledger_.buffer(*flight), &operands, sizeof operands);
  flight->old = old;
  hand_over(*flight, request = ledger_.open_request());
  return FERRY_OK;
}

Status Transfers::errand(ShardId shard, const Action& action, RequestId request, Patience patience) {
  Lock lock = ledger_.lock();
  Flight* flight;
  if (const Status status = ledger_.begin(lock, shard, 0, patience, flight)) return status;
  ledger_.op(*flight).action = action;
  attachment_.submit(ledger_.op(*flight), attachment_.channel_of(shard));
  ledger_.launched(*flight, Flight::Use::errand, request);
  return FERRY_OK;
}

Status Transfers::flush(std::optional<Rank> target) {
  Lock lock = ledger_.lock();
  if (has_backlog()) {
    // What is under way comes first, or the time spent on one shard's backlog would not count for another's silence.
    if (const Status status = ledger_.await_owed(lock, target)) return status;
    lock.unlock();
    if (const Status status = backlog_.drain(target))
      return status != FERRY_ERR_UNREACHABLE ? status : explain(FERRY_ERR_TIMEOUT, "a large write is still stuck");
    lock.lock();
  }
  return ledger_.flush(lock, target);
}

Status Transfers::flush_and_vouch(std::optional<Rank> target) {
  const Status status = flush(target);
  if (status != FERRY_OK || !needs_mirrors_.load(std::memory_order_relaxed)) return status;
  const NodeMemory& memory = attachment_.memory();
  return (target ? memory.entry(*target).unprotected : memory.header().unprotected) ? FERRY_ERR_UNPROTECTED : FERRY_OK;
}

}  // namespace ferry
