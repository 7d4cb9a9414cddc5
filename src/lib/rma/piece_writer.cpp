#include "lib/rma/piece_writer.h"

#include "base/data/checksum.h"
#include "lib/rma/visitors.h"
#include "memory/ops/arithmetic.h"
#include "memory/ops/batch.h"
#include "memory/ops/packing.h"

namespace ferry {
namespace {

// Whether a write will next travel unencrypted, and so need its checksum. If this is wrong, the lane sums it.
bool leaves_plain(const Attachment& attachment, ShardId shard) {
  const auto [primary, mirror] = attachment.holders_of(shard);
  const NodeId next = primary == attachment.memory().shape().node ? mirror : primary;
  return next != kNoNode && (!attachment.settings().encrypts() || attachment.memory().entry(next).same_machine);
}

// From here on the caller's buffer is not needed, and the scale is part of the data.
void write_data(const Write& write, const Piece& piece, std::byte* data) {
  const bool is_ready_to_scale = write.scale && piece.is_contiguous();
  if (!is_ready_to_scale) piece.gather(data);
  if (write.scale)
    scale_elements(ferry_type(write.model.type), write.scale->data(), data,
                   is_ready_to_scale ? piece.rows[0].local : data, piece.bytes);
}

void write_payload(std::byte* payload, const Action& action, const Write& write, const Piece& piece) {
  if (write.is_fill()) {
    std::ranges::copy(write.pattern, payload);
    return;
  }
  piece.store_runs(payload);
  write_data(write, piece, payload + action.data_offset());
}

// An op has one receipt, one destination, and one way to report a warning. Memory that never has a mirror puts off
// all of an op if one row meets a stopped rank's write, and that must not hold up calls which came before that row's.
bool may_be_batched(const Attachment& attachment, const Write& write, const Action& action) {
  if (is_unmirrored(write.shard) || attachment.memory().shape().nodes == 1) return false;
  return action.verb == Verb::accumulate && action.runs == 0 && action.bytes <= batch::kLongestRow &&
         action.receipt.is_empty() && !action.receipt.inexact && write.destination == write.shard &&
         !write.is_range_checked && !write.is_unseen();
}

bool is_unseen_sum(const Write& write) { return write.is_unseen() && !write.model.receipt.is_empty(); }

bool is_long_fill(const Action& action) { return action.has(Action::fill) && action.bytes > kMaxPayload; }

auto is_write_to(ShardId shard) {
  return [shard](const PendingOp& pending) { return pending.is_write() && pending.slot.shard == shard; };
}

}  // namespace

Status PieceWriter::write(const Write& write, const Piece& piece) {
  const Action action = piece.describe(write.model);
  Lock lock = in_flight_.lock();
  if (!write.is_unseen() || (may_have_heirs() && is_unseen_sum(write))) {
    if (const Status status = wait_for_other_shards(lock, write.shard, write.destination, write.is_unseen()))
      return status;
  }
  if (is_long_fill(action)) {
    if (const Status status = wait_for_long_fills(lock, write.shard)) return status;
  }
  LocalPath path = routes_.shared_memory.path_to(write.shard, action.segment, piece.reach());
  // Programs load unmirrored memory of their own node through pointers, right after writing to it. So such a write is
  // applied before this returns, even when the agent has to make it because a stalled rank holds its stripe.
  const bool at_once = path && !path.is_logged();
  if (at_once) {
    if (const Status status = wait_for_writes(lock, write.shard)) return status;
  }
  if (may_be_batched(attachment_, write, action)) {
    if (join_batch(write, piece, action)) return FERRY_OK;
    if (follows_its_like(write.shard, action)) return open_batch(lock, write, piece, action);
  }
  // A rank announces one range, and all of that waits if it is stopped. So a scattered write goes row by row.
  if (needs_no_op(path, write.shard, action) && !piece.is_scattered()) {
    lock.unlock();
    if (const auto status = routes_.shared_memory.write(path, write, piece)) return *status;
    lock.lock();
  }

  PendingOp* pending;
  const Timeout timeout = Timeout::usual(attachment_);
  // The op comes first, so that nothing can refuse the rest of a piece once some rows have been applied.
  if (const Status status = reserve(lock, write, piece, timeout, pending)) return status;
  Piece rest = piece;
  if (piece.is_scattered() && action.receipt.is_empty() && needs_no_op(path, write.shard, action)) {
    routes_.shared_memory.write_first_rows(path, write, rest);
    if (rest.rows.empty()) return FERRY_OK;
  }
  stage(write, rest, *pending);
  send(*pending, RequestId::none);
  try {
    return at_once ? in_flight_.wait(lock, timeout, is_write_to(write.shard)) : FERRY_OK;
  } catch (const std::bad_alloc&) {
    return FERRY_ERR_TIMEOUT;  // The piece is accepted, so no trouble here may look like a refusal.
  }
}

std::optional<Status> PieceWriter::write_without_op(const Write& write, const Piece& piece) {
  LocalPath path = routes_.shared_memory.path_to(write.shard, write.model.segment, piece.reach());
  if (!path || path.is_logged()) return std::nullopt;
  Lock lock = in_flight_.lock();
  if (const Status status = wait_for_other_shards(lock, write.shard, write.destination)) return status;
  if (const Status status = wait_for_writes(lock, write.shard)) return status;
  if (!needs_no_op(path, write.shard, write.model)) return std::nullopt;
  lock.unlock();
  return routes_.shared_memory.write(path, write, piece);
}

Status PieceWriter::put_if_expected(const Write& put, const Piece& piece, std::int64_t* was_refused,
                                    RequestId& request) {
  Lock lock = in_flight_.lock();
  if (const Status status = wait_for_other_shards(lock, put.shard, put.shard)) return status;
  PendingOp* pending = nullptr;
  if (const Status status = reserve(lock, put, piece, Timeout::usual(attachment_), pending)) return status;
  stage(put, piece, *pending);
  request = in_flight_.requests().open();
  in_flight_.requests()[request].old = was_refused;
  relay(*pending, request);
  return FERRY_OK;
}

Status PieceWriter::atomic(ShardId shard, const Action& action, AtomicOperands operands, std::int64_t* old,
                           RequestId& request, bool is_unseen) {
  Lock lock = in_flight_.lock();
  if (!is_unseen) {
    if (const Status status = wait_for_other_shards(lock, shard, shard)) return status;
  }
  LocalPath path = routes_.shared_memory.path_to(shard, action.segment, action.offset + action.bytes);
  if (needs_no_op(path, shard, action)) {
    lock.unlock();
    if (const auto status = routes_.shared_memory.atomic(path, shard, action, operands, old)) return *status;
    lock.lock();
  }

  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, shard, sizeof operands, Timeout::usual(attachment_), pending))
    return status;
  pending->op->action = action;
  std::memcpy(pending->buffer, &operands, sizeof operands);
  pending->drops_old_value = old == nullptr;
  if (is_unseen) pending->cover = Cover::waived;
  request = in_flight_.requests().open();
  in_flight_.requests()[request].old = old;
  send(*pending, request);
  return FERRY_OK;
}

Status PieceWriter::undo(ShardId shard, const Action& action, AtomicOperands operands) {
  Lock lock = in_flight_.lock();
  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, shard, sizeof operands, Timeout::never(), pending, OpUse::undo))
    return status;
  pending->op->action = action;
  std::memcpy(pending->buffer, &operands, sizeof operands);
  send(*pending, RequestId::none);
  return FERRY_OK;
}

Status PieceWriter::await_other_shards(ShardId shard) {
  Lock lock = in_flight_.lock();
  return wait_for_other_shards(lock, shard, shard);
}

Status PieceWriter::reserve(Lock& lock, const Write& write, const Piece& piece, const Timeout& timeout,
                            PendingOp*& pending) {
  const Action action = piece.describe(write.model);
  if (is_bulk_write(action)) keep_pace(lock, write.shard, action);
  return in_flight_.reserve(lock, write.shard, action.payload_bytes(), timeout, pending, OpUse::ordinary,
                            is_unseen_sum(write));
}

void PieceWriter::stage(const Write& write, const Piece& piece, PendingOp& pending) {
  pending.destination = write.destination;
  pending.is_range_checked = write.is_range_checked;
  pending.cover = write.cover;
  if (is_unseen_sum(write)) pending.issued_at = Clock::now();
  Action staged = stage(write, piece, piece.describe(write.model), pending.buffer);
  if (pending.is_held) staged.flags &= ~Action::mergeable;  // Its copy goes when it is released.
  if (write.cover == Cover::parkable) parking_.spare_from_merging(staged);
  pending.op->action = staged;
  if (leaves_plain(attachment_, write.shard))
    pending.op->checksum = checksum_of({pending.buffer, staged.payload_bytes()});
}

// Packing takes the place of the copy into the bounce buffer where it can, and otherwise follows it.
Action PieceWriter::stage(const Write& write, const Piece& piece, Action action, std::byte* payload) {
  const bool packs = can_pack(action) && should_pack(packing_facts(write.shard, action));
  const bool is_ready_to_pack = piece.is_contiguous() && !write.scale;
  if (packs && is_ready_to_pack && pack(action, piece.rows[0].local, payload)) return action;
  write_payload(payload, action, write, piece);
  if (packs && !is_ready_to_pack) pack_in_place(action, payload, scratch_.get());
  return action;
}

PackingFacts PieceWriter::packing_facts(ShardId shard, const Action& action) const {
  const NodeMemory& memory = attachment_.memory();
  PackingFacts facts{.setting = attachment_.settings().pack, .bytes = action.bytes};
  for (const NodeId holder : attachment_.holders_of(shard)) {
    if (holder == kNoNode || holder == memory.shape().node) continue;
    facts.leaves_node = true;
    facts.leaves_machine |= !memory.entry(holder).same_machine.load(std::memory_order_relaxed);
  }
  return facts;
}

// Writes to one target apply in the order issued. But a target has several shards, its partial sums lie in yet others,
// and the agent keeps order only within a shard. So a write waits until the earlier ones that went to the same target
// by another shard are finished. It would also pass those that are held, unless it can be held too. For heirs it is
// enough that a sum is parked.
Status PieceWriter::wait_for_other_shards(Lock& lock, ShardId shard, ShardId destination, bool may_be_held) {
  const auto has_writes = [&](ShardKind kind) {
    return kind != kind_of(shard) && in_flight_.has_writes(shard_of(owner_of(shard), kind));
  };
  constexpr std::array kSeen{ShardKind::general, ShardKind::unmirrored, ShardKind::sums};
  const bool passes_held = !may_be_held && in_flight_.holds_writes(shard);
  if (shard == destination && !passes_held && !in_flight_.may_have_diverted_writes() &&
      std::ranges::none_of(kSeen, has_writes))
    return FERRY_OK;
  const auto would_pass = [&](const PendingOp& pending) {
    return pending.is_write() && owner_of(pending.destination) == owner_of(destination) &&
           (pending.slot.shard != shard || (passes_held && pending.is_held));
  };
  const auto is_sum_to_follow = [&](const PendingOp* pending) {
    const bool is_uncovered = pending->cover == Cover::awaited || pending->cover == Cover::parkable;
    return is_uncovered && would_pass(*pending) && !pending->op->is_done();
  };
  const Status status = may_have_heirs() && std::ranges::any_of(in_flight_.ops(), is_sum_to_follow)
                            ? parking_.await_cover(lock, owner_of(destination))
                            : in_flight_.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
                                return pending.cover == Cover::ordinary && would_pass(pending);
                              });
  return refuse_if_timed_out(status, attachment_, destination);
}

Status PieceWriter::wait_for_writes(Lock& lock, ShardId shard) {
  if (!in_flight_.has_writes(shard)) return FERRY_OK;
  const Status status = in_flight_.wait(lock, Timeout::usual(attachment_), is_write_to(shard));
  return refuse_if_timed_out(status, attachment_, shard);
}

// Bounce buffers limit how much work other writes can heap on a lane. Fills take none, so long ones go one at a time.
Status PieceWriter::wait_for_long_fills(Lock& lock, ShardId shard) {
  const Status status = in_flight_.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
    return pending.slot.shard == shard && is_long_fill(pending.op->action);
  });
  return refuse_if_timed_out(status, attachment_, shard);
}

// This is only for speed. So a piece never waits long, and never for another target, which may be stopped.
void PieceWriter::keep_pace(Lock& lock, ShardId shard, const Action& action) {
  PacingFacts facts{.leaves_machine = packing_facts(shard, action).leaves_machine};
  const PendingOp* oldest = nullptr;
  for (const PendingOp* other : in_flight_.ops()) {
    if (other->op->is_done() || !is_bulk_write(other->op->action)) continue;
    ++facts.of_rank;
    if (other->slot.shard == shard && facts.to_shard++ == 0) oldest = other;
  }
  const NodeHeader& header = attachment_.memory().header();
  for (const Inbox& inbox : std::span(header.inboxes, header.lanes)) facts.of_node += inbox.bulk_writes.get();
  if (should_pause(facts)) in_flight_.sleep_on(lock, *oldest, 1ms);
}

WriteRoute PieceWriter::route(const LocalPath& path, ShardId shard, const Action& action) {
  // A rank saves the old bytes of its own writes, and the range of a claim can be too long for that.
  // Only a lane can gather a stretch.
  if (!path || action.in_stretch || (action.verb == Verb::claim && action.bytes > kMaxPayload))
    return route_of_write({.served_here = false});
  return route_of_write({
      .served_here = true,
      .logged = path.is_logged(),
      .log_open = !path.gate().log.is_closed() && !is_of_visitor(action.receipt),
      .behind_unapplied_write = in_flight_.has_relayed_writes(shard),
      .repeats_last_write = action.has(Action::mergeable) && in_flight_.last_write_is(shard, action),
      .suits_lane = suits_lane({.is_of_task = !action.receipt.is_empty(),
                                .in_shard_for_sums = kind_of(shard) == ShardKind::sums,
                                .bytes = action.bytes,
                                .lanes = attachment_.memory().header().lanes,
                                .ranks = attachment_.memory().shape().local_ranks}),
  });
}

// A logged write always needs an op, and finding one may take long. Its route is therefore asked for only afterwards.
bool PieceWriter::needs_no_op(const LocalPath& path, ShardId shard, const Action& action) {
  return !path.is_logged() && route(path, shard, action) == WriteRoute::shared_memory;
}

// A batch that is still open has not been finished, so its record has not been used again.
bool PieceWriter::join_batch(const Write& write, const Piece& piece, const Action& action) {
  const PendingOp* newest = newest_write(write.shard);
  return newest != nullptr && newest->slot.shard == write.shard && newest->op->action == batch::of(action) &&
         newest->op->action.receipt.task == action.receipt.task &&
         batch::append(*newest->op, newest->buffer, action, [&](std::byte* data) { write_data(write, piece, data); });
}

// More are then likely to come. But the agent does better with repeats, which it adds up for all ranks of the node.
bool PieceWriter::follows_its_like(ShardId shard, const Action& action) {
  const PendingOp* newest = newest_write(shard);
  if (newest == nullptr || newest->slot.shard != shard || newest->op->is_done()) return false;
  const Action& last = newest->op->action;
  return batch::of(last) == batch::of(action) && !(last == action && action.has(Action::mergeable));
}

Status PieceWriter::open_batch(Lock& lock, const Write& write, const Piece& piece, const Action& action) {
  PendingOp* pending;
  if (const Status status = in_flight_.reserve(lock, write.shard, batch::kBytes, Timeout::usual(attachment_), pending))
    return status;
  batch::open(*pending->op, pending->buffer, action, [&](std::byte* data) { write_data(write, piece, data); });
  relay(*pending, RequestId::none);
  return FERRY_OK;
}

void PieceWriter::relay(PendingOp& pending, RequestId request) {
  newest_write(pending.destination) = &pending;
  routes_.via_agent.send(pending, PendingOp::Kind::relayed_write, request);
}

void PieceWriter::send(PendingOp& pending, RequestId request) {
  if (pending.is_held) return routes_.via_agent.send(pending, PendingOp::Kind::relayed_write, request);
  const ShardId shard = pending.slot.shard;
  const Action& action = pending.op->action;
  const Bytes payload(pending.buffer, action.payload_bytes());
  LocalPath path = routes_.shared_memory.path_to(shard, action.segment, reach_of(action, payload));
  const bool apply_here = route(path, shard, action) == WriteRoute::shared_memory_logged;
  newest_write(pending.destination) = &pending;
  if (apply_here && routes_.shared_memory.write_logged(path, pending, request)) return;
  relay(pending, request);
}

}  // namespace ferry
