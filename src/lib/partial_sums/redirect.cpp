// The part of Transfers that sends accumulates into hot blocks to their partial sums.
#include "lib/partial_sums/slots.h"

namespace ferry {

// A contiguous piece is taken block by block, if no element straddles two. A strided one must lie within one block.
bool Transfers::divert(const Write& write, const Piece& piece, Partials& partials, bool& timed_out, const Emit& emit) {
  const auto type = ferry_type(write.model.type);
  // Earlier pieces may have been accepted, so a lack of memory must not end the write. The piece goes home instead.
  std::vector<Rows> copy;
  const auto slot_at = [&](std::uint64_t offset) -> std::optional<Partials::Slot> {
    try {
      if (!piece.is_contiguous() || offset % size_of(type) != 0) copy.assign(piece.rows.begin(), piece.rows.end());
      return partials.slot_for(owner_of(write.shard), offset / kBlockBytes, type, timed_out);
    } catch (const std::bad_alloc&) {
      return std::nullopt;
    }
  };
  const auto emit_to = [&](const Partials::Slot& slot, std::span<Rows> rows, std::uint32_t bytes) {
    Write partial = write;
    partial.shard = slot.host.shard;
    partial.model.segment = slot.host.segment->id;
    for (Rows& some : rows) some.remote.offset = slot.offset + some.remote.offset % kBlockBytes;
    return emit(partial, {rows, bytes});
  };
  const std::uint64_t start = piece.rows[0].remote.offset, end = start + piece.bytes;

  if (!piece.is_contiguous() || start % size_of(type) != 0) {
    const auto slot = piece.lies_in_one(kBlockBytes) ? slot_at(start) : std::nullopt;
    if (!slot) return emit(write, piece);
    return emit_to(*slot, copy, piece.bytes);
  }

  const auto between = [&](std::uint64_t from, std::uint64_t to) {
    return Rows{{from, 0, std::uint32_t(to - from), 1}, piece.rows[0].local + (from - start), 0};
  };
  const auto emit_home = [&](const Rows& row) {
    return row.remote.bytes == 0 || emit(write, {{&row, 1}, row.remote.bytes});
  };
  std::uint64_t emitted = start;  // Cold neighbours stay in one piece.
  for (std::uint64_t at = start, next; at < end; at = next) {
    next = std::min(end, round_up(at + 1, kBlockBytes));
    const auto slot = slot_at(at);
    if (!slot) continue;
    Rows row = between(at, next);
    if (!emit_home(between(emitted, at)) || !emit_to(*slot, {&row, 1}, row.remote.bytes)) return false;
    emitted = next;
  }
  return emit_home(between(emitted, end));
}

}  // namespace ferry
