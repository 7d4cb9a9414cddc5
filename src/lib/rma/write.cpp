#include "lib/rma/write.h"

#include "lib/rma/row_names.h"

namespace ferry {

// ---- Writer ----

// A rank that has left the job amid a collective may lack some of what it would write.
Status Writer::admit(ShardId shard) {
  if (attachment_.has_left()) return FERRY_ERR_EXPELLED;
  note_write_to(shard);
  return deferred_.admit(shard);
}

Status Writer::await_earlier_writes(ShardId shard) {
  if (const Status status = deferred_.admit(shard)) return status;
  return pieces_.await_other_shards(shard);
}

Status Writer::write(const Write& write, const Patch& patch) {
  if (const auto rows = patch.as_one_run()) {
    if (const Status status = admit(write.shard)) return status;
    return pieces_.write(write, Piece(*rows));
  }
  PiecewiseWrite whole(*this, write.shard, patch);
  patch.cut([&](const Piece& piece) { return whole.add(write, piece); });
  return whole.status();
}

Status Writer::fill(const Target& target, std::uint64_t offset, std::uint64_t bytes, Bytes element) {
  PiecewiseWrite whole(*this, target.shard, DeferredWrites::room_for_fill(bytes));
  whole.add_fill(describe_fill(target, element), offset, offset, offset + bytes);
  return whole.status();
}

Status Writer::atomic(const Target& target, const Action& action, AtomicOperands operands, std::int64_t* old,
                      RequestId& request, bool is_unseen) {
  if (const Status status = admit(target.shard)) return status;
  return pieces_.atomic(target.shard, action, operands, old, request, is_unseen);
}

// ---- PiecewiseWrite ----

PiecewiseWrite::PiecewiseWrite(Writer& writer, ShardId destination, std::uint64_t room_to_defer,
                               std::size_t destinations)
    : writer_(writer), destination_(destination), status_(writer.admit(destination)) {
  if (status_ == FERRY_OK) reservation_.emplace(writer.deferred_, room_to_defer, destinations);
}

PiecewiseWrite::PiecewiseWrite(Writer& writer, ShardId destination, const Patch& patch, Late)
    : writer_(writer), destination_(destination), status_(FERRY_ERR_TIMEOUT), any_accepted_(true) {
  reservation_.emplace(writer.deferred_, DeferredWrites::room_for(patch));
}

// A loss cannot refuse the write any more. Its ops find it, and a flush tells.
void PiecewiseWrite::turn_to(ShardId destination) {
  if (status_ != FERRY_OK || std::exchange(destination_, destination) == destination) return;
  if (const Status status = writer_.admit(destination); status != FERRY_ERR_LOST) status_ = status;
}

bool PiecewiseWrite::add(const Write& write, const Piece& piece) {
  if (!piece.cut_from) return issue(write, piece);
  const Rows& row = piece.rows[0];
  const OddRow stretch = piece.cut_from->stretch_at(row.remote.offset);
  if (stretch.end - stretch.begin == piece.bytes) return issue(write, piece);
  if (row.remote.offset == stretch.begin) {
    const Rows whole = row.part(stretch.begin, stretch.end);
    const bool is_done = status_ == FERRY_OK && issue_uncut(write, Piece(whole));
    stretch_name_ = is_done ? std::nullopt : std::optional(new_row_name(writer_.attachment_));
  }
  if (!stretch_name_) return true;
  Write part = write;
  part.model = piece.describe(write.model);
  part.model.place_in_stretch(*stretch_name_, stretch.begin, stretch.end);
  return issue(part, piece);
}

bool PiecewiseWrite::issue_uncut(const Write& write, const Piece& stretch) try {
  const std::optional<Status> status = writer_.pieces_.write_without_op(write, stretch);
  status_ = status.value_or(FERRY_OK);
  any_accepted_ |= status == FERRY_OK;
  return status == FERRY_OK;
} catch (const std::bad_alloc&) {
  return false;
}

bool PiecewiseWrite::issue(const Write& write, const Piece& piece) {
  if (status_ == FERRY_OK) {
    try {
      status_ = writer_.pieces_.write(write, piece);
    } catch (const std::bad_alloc&) {
      status_ = FERRY_ERR_NO_MEMORY;
    }
    if (status_ == FERRY_OK || status_ == FERRY_ERR_TIMEOUT) return any_accepted_ = true;
  }
  const bool may_succeed_later =
      status_ == FERRY_ERR_TIMEOUT || status_ == FERRY_ERR_UNREACHABLE || status_ == FERRY_ERR_NO_MEMORY;
  if (!any_accepted_ || !may_succeed_later) return false;
  reservation_->defer(write, piece);
  any_deferred_ = true;
  return true;
}

bool PiecewiseWrite::add_fill(const Write& fill, std::uint64_t start, std::uint64_t from, std::uint64_t to) {
  Write write = fill;
  const std::optional<OddRow> odd_row = OddRow::of(from, to);
  for (std::uint64_t next; from < to; from = next) {
    next = std::min(to, aligned_cut(from, kMaxFill));
    std::ranges::rotate_copy(fill.pattern, &fill.pattern[(from - start) % sizeof(Pattern)], write.pattern.begin());
    const Rows row{{from, 0, std::uint32_t(next - from), 1}, nullptr, 0};
    Piece piece(row);
    piece.cut_from = odd_row;
    if (!add(write, piece)) return false;
  }
  return true;
}

Status PiecewiseWrite::status() const {
  if (!any_deferred_) return status_;
  return explain_if_possible(FERRY_ERR_TIMEOUT,
                             [&] { return "no answer from " + writer_.attachment_.describe(destination_); });
}

}  // namespace ferry
