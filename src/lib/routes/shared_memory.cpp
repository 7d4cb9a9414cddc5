#include "lib/routes/shared_memory.h"

namespace ferry {

// Applies an unlogged write so that a lane can take it back. Fails, having done nothing, if there is no room for its
// receipt. `piece` is null for a claim. Calls apply(BeforeImage*).
template <class Apply>
bool SharedMemoryRoute::apply_for_task(ShardId shard, const Action& action, const Piece* piece, Apply apply) const {
  const std::lock_guard lock(unlogged_tasks_mutex_);
  UnloggedTasks& tasks = attachment_.memory().local_rank(attachment_.local_rank()).unlogged_tasks;
  if (!action.receipt.is_empty() && !tasks.find_place(shard, action.receipt)) return false;
  if (piece != nullptr) piece->store_runs(tasks.runs);
  tasks.begin_write(shard, action);
  apply(&tasks.before);
  tasks.end_write();
  return true;
}

std::optional<Status> SharedMemoryRoute::get(LocalPath& path, const Target& target, const Piece& piece) const {
  const Segment& segment = *target.segment;
  if (try_get(path, segment, piece)) return FERRY_OK;
  // With a log, only the agent knows when the bytes are durable. Without, they need only be found at rest.
  if (path.is_logged()) return std::nullopt;
  const auto locked = lock_or_wait(attachment_, path, target.shard, segment.id, piece);
  if (locked != FERRY_OK) return locked;
  const bool read = try_get(path, segment, piece);
  path.unlock();
  if (!read) return std::nullopt;
  return FERRY_OK;
}

std::optional<Status> SharedMemoryRoute::write(LocalPath& path, const Write& write, const Piece& piece) const {
  const SegmentId segment = write.model.segment;
  const auto locked = lock_or_wait(attachment_, path, write.shard, segment, piece);
  if (locked != FERRY_OK) return locked;
  if (!path.begin_unlogged_write(piece.range(segment))) return std::nullopt;
  bool in_range = true, applied = true;
  const auto apply_rows = [&](BeforeImage* before) {
    if (write.is_fill()) return fill_bytes(write.pattern, path.base() + piece.rows[0].remote.offset, piece.bytes);
    in_range = apply_piece(write.model, write.scale, piece, path.base(), before, &path.gate());
  };
  if (write.model.receipt.is_empty())
    apply_rows(nullptr);
  else
    applied = apply_for_task(write.shard, piece.describe(write.model), &piece, apply_rows);
  path.end_write();

  if (!in_range) {
    const Lock lock = in_flight_.lock();
    report_inexact_sum(write);
  }
  return applied ? std::optional(FERRY_OK) : std::nullopt;
}

void SharedMemoryRoute::write_first_rows(LocalPath& path, const Write& write, Piece& piece) const {
  const SegmentId segment = write.model.segment;
  std::span<const Rows> rows = piece.rows;
  std::uint32_t bytes = piece.bytes;
  bool in_range = true;
  for (; !rows.empty(); rows = rows.subspan(1)) {
    const Piece row(rows.front());
    if (!try_lock_briefly(path, row.stripes(segment)) || !path.begin_unlogged_write(row.range(segment))) break;
    in_range &= apply_piece(write.model, write.scale, row, path.base(), nullptr, &path.gate());
    path.end_write();
    bytes -= row.bytes;
  }
  if (!in_range) report_inexact_sum(write);
  piece.rows = rows, piece.bytes = bytes;
  piece.is_list &= rows.size() > 1;
}

void SharedMemoryRoute::report_inexact_sum(const Write& write) const {
  if (write.is_range_checked)
    in_flight_.write_errors().waive_inexact_sum();
  else
    in_flight_.write_errors().add(write.destination, FERRY_ERR_INEXACT);
}

std::optional<Status> SharedMemoryRoute::atomic(LocalPath& path, ShardId shard, const Action& action,
                                                AtomicOperands operands, std::int64_t* old) const {
  const ByteRange range = range_of(action, {});
  const Rows row{{action.offset, 0, action.bytes, 1}};
  const auto locked = lock_or_wait(attachment_, path, shard, action.segment, Piece(row));
  if (locked != FERRY_OK) return locked;
  if (!path.begin_unlogged_write(range)) return std::nullopt;
  Result result;
  const auto apply_atomic = [&](BeforeImage* before) {
    if (before != nullptr) before->save(path.base() + action.offset, action.bytes);
    result = apply(action, bytes_of(operands), path.base());
  };
  if (action.verb == Verb::claim && !is_unmirrored(shard))
    apply_for_task(shard, action, nullptr, apply_atomic);
  else
    apply_atomic(nullptr);
  path.end_write();
  std::atomic_thread_fence(std::memory_order_seq_cst);  // As through the agent, no later get may pass it.
  if (old != nullptr) *old = result.value;
  return FERRY_OK;
}

// This does not wait for stripes, since the agent can do that while the rank goes on.
bool SharedMemoryRoute::write_logged(LocalPath& path, PendingOp& pending, RequestId request) const {
  Op& op = *pending.op;
  const Action action = op.action;
  const Bytes payload(pending.buffer, action.payload_bytes());
  if (is_atomic(action.verb) && Clock::now() >= attachment_.memory().header().confirms_until.load()) return false;
  if (!try_lock_briefly(path, stripes_of(action, payload))) return false;
  // The op is the agent's once it is in the log, so its result must be there before.
  if (is_atomic(action.verb)) op.result.value = old_value(action, path.base());
  if (action.verb == Verb::accumulate && action.has(Action::exact)) op.result.value = PendingOp::kAppliedHere;
  if (!path.begin_logged_write(op)) return false;
  const Result result = apply(action, payload, path.base());
  if (result.status == FERRY_ERR_INEXACT) path.gate().note_inexact(action.receipt);
  path.end_write();
  attachment_.ring(attachment_.channel_of(pending.slot.shard));
  pending.local_warning = Status(result.status);
  if (planted(Bug::claim_without_mirror) && action.verb == Verb::claim)
    in_flight_.requests()[std::exchange(request, RequestId::none)].value = result.value;
  in_flight_.track(pending, PendingOp::Kind::logged_write, request);
  return true;
}

}  // namespace ferry
