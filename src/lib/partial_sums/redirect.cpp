#include "lib/partial_sums/redirect.h"

namespace ferry {
namespace {

using Slot = PartialSums::Slot;

// Its functions return what PiecewiseWrite::add did.
class Redirector {
 public:
  Redirector(PartialSums& sums, const Write& write, PiecewiseWrite& out) : sums_(sums), write_(write), out_(out) {}

  // A contiguous piece is taken block by block, if no element straddles two. Any other is taken whole.
  bool add(const Piece& piece) {
    const bool aligned = piece.rows[0].remote.offset % size_of(type()) == 0;
    return piece.is_contiguous() && aligned ? add_by_blocks(piece.rows[0]) : add_whole(piece);
  }

 private:
  ferry_type type() const { return ferry_type(write_.model.type); }

  bool add_by_blocks(const Rows& row) {
    const std::uint64_t start = row.remote.offset, end = start + row.remote.bytes;
    const auto write_of = [&](std::uint64_t from, std::uint64_t to) {
      Write some = write_;
      some.model.receipt = write_.model.receipt.of_blocks(start, from, to);
      return some;
    };
    const auto add_unchanged = [&](std::uint64_t from, std::uint64_t to) {
      return from == to || out_.add(write_of(from, to), Piece(row.part(from, to)));
    };
    std::uint64_t added = start;  // Neighbouring blocks that have no slot stay in one piece.
    for (std::uint64_t at = start; at < end;) {
      const std::uint64_t next = std::min(end, round_up(at + 1, kBlockBytes));
      Rows hot = row.part(at, next);
      if (const auto slot = slot_at(at); slot && sums_.admit(*slot, write_, {&hot, 1})) {
        if (!add_unchanged(added, at) || !add_to_slot(*slot, write_of(at, next), {&hot, 1}, hot.remote.bytes))
          return false;
        added = next;
      }
      at = next;
    }
    return add_unchanged(added, end);
  }

  bool add_whole(const Piece& piece) {
    if (!piece.lies_in_one(kBlockBytes)) return out_.add(write_, piece);
    const auto slot = slot_at(piece.rows[0].remote.offset);
    if (!slot || !sums_.admit(*slot, write_, piece.rows)) return out_.add(write_, piece);
    std::vector<Rows> rows;
    try {
      rows.assign(piece.rows.begin(), piece.rows.end());
    } catch (const std::bad_alloc&) {
      return out_.add(write_, piece);
    }
    return add_to_slot(*slot, write_, rows, piece.bytes);
  }

  bool add_to_slot(const Slot& slot, Write redirected, std::span<Rows> rows, std::uint32_t bytes) {
    redirected.shard = slot.host.shard;
    redirected.model.segment = slot.host.segment->id;
    for (Rows& some : rows) some.remote.offset = slot.offset + some.remote.offset % kBlockBytes;
    return out_.add(redirected, {rows, bytes});
  }

  // Earlier pieces may have been accepted, so a lack of memory must not end the write. The block goes without a slot.
  std::optional<Slot> slot_at(std::uint64_t offset) try {
    const auto [slot, timed_out] = sums_.find(write_, offset / kBlockBytes, out_.may_wait());
    if (timed_out) out_.time_out("no answer from the holders of this node's partial sums");
    return slot;
  } catch (const std::bad_alloc&) {
    return std::nullopt;
  }

  PartialSums& sums_;
  const Write& write_;
  PiecewiseWrite& out_;
};

}  // namespace

Status accumulate_in_phase(Writer& writer, PartialSums& sums, const Write& write, const Patch& patch) {
  PiecewiseWrite whole(writer, write.shard, patch);
  patch.cut([&](const Piece& piece) { return add_in_phase(whole, sums, write, piece); });
  return whole.status();
}

bool add_in_phase(PiecewiseWrite& out, PartialSums& sums, const Write& write, const Piece& piece) {
  return Redirector(sums, write, out).add(piece);
}

}  // namespace ferry
