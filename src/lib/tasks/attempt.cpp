#include "lib/tasks/attempt.h"

namespace ferry {
namespace {

// The most parts that a patch can have. Rows that share a piece share a part.
std::uint64_t most_parts(const Patch& patch) { return 1 + 8 * (patch.bytes() / kBlockBytes) + patch.runs() / 1024; }

// Values are left out, so that a task may round differently when it is run again, as threaded libraries do.
Receipt receipt_after(const Receipt& last, const Write& write, const Piece& piece) {
  std::uint64_t hash = last.check;
  const auto mix = [&hash](std::uint64_t word) { hash = scramble(hash + word); };
  mix(raw(write.model.segment));
  mix(std::uint64_t{raw(write.destination)} << 8 | write.model.type);
  for (const Rows& rows : piece.rows) {
    mix(rows.remote.offset);
    mix(rows.remote.stride);
    mix(std::uint64_t{rows.remote.bytes} << 32 | rows.remote.count);
  }
  const Receipt next{last.task, last.pool, last.end, last.end + 1, std::uint32_t(hash)};
  const std::uint64_t start = piece.rows[0].remote.offset;
  return piece.is_contiguous() ? next.of_blocks(start, start, start + piece.bytes) : next;
}

}  // namespace

Attempt::Attempt(std::uint32_t pool, std::uint64_t task, std::vector<Receipt> counted)
    : counted_(std::move(counted)), last_{.task = task, .pool = pool} {
  std::ranges::sort(counted_);
  if (!counted_.empty()) zero_rows_.reserve(kMaxPayload / sizeof(Run));
}

// A call that is refused for now will be made again, and must then get the same numbers. One that is refused for good
// uses its numbers up, since an earlier run may have reached the target before it was lost.
Status Attempt::accumulate(Writer& writer, PartialSums* sums, const Write& write, const Patch& patch) {
  if (last_.end + most_parts(patch) > UINT32_MAX)
    return explain(FERRY_ERR_BOUNDS, "one task cannot make four billion accumulates");
  Write numbered = write;
  numbered.model.receipt = last_;
  Status status = FERRY_OK;
  if (const auto rows = patch.as_one_run(); rows && sums == nullptr && counted_.empty()) {
    numbered.model.receipt = receipt_after(last_, write, Piece(*rows));
    status = writer.write(numbered, patch);
  } else {
    status = accumulate_by_pieces(writer, sums, numbered, patch);
  }
  if (differs_)
    return explain(FERRY_ERR_TASK,
                   "task " + std::to_string(task()) + " adds to other places than when it was last run");
  if (status != FERRY_ERR_UNREACHABLE && status != FERRY_ERR_NO_MEMORY) last_ = numbered.model.receipt;
  return status;
}

// Leaves the receipt of the last piece in `write`.
Status Attempt::accumulate_by_pieces(Writer& writer, PartialSums* sums, Write& write, const Patch& patch) {
  PiecewiseWrite whole(writer, write.shard, patch);
  bool going = true;
  const auto add = [&](const Write& part, const Piece& piece) {
    if (going) going = sums != nullptr ? add_in_phase(whole, *sums, part, piece) : whole.add(part, piece);
  };
  const auto skip = [&](const Write& part, const Piece& piece) { going = going && check_range(whole, part, piece); };
  patch.cut([&](const Piece& piece) {
    write.model.receipt = receipt_after(write.model.receipt, write, piece);
    differs_ = differs_ || differs_at(write.model.receipt);
    if (!differs_) split_by_receipts(write, piece, add, skip);
    return !differs_;
  });
  return whole.status();
}

// If a counted piece took an exact sum out of its range, the warning went to the run that failed. Adding zeros changes
// no sum, and gives the warning again. They have no receipt, so they must not be merged with terms that have one.
bool Attempt::check_range(PiecewiseWrite& out, Write write, const Piece& piece) {
  static std::byte zeros[kMaxPayload];
  if (!write.model.has(Action::exact) || write.model.type < FERRY_FLOAT) return true;
  write.model.receipt = {};
  write.model.flags &= ~Action::mergeable;
  write.scale.reset();
  zero_rows_.clear();
  for (const Rows& some : piece.rows) zero_rows_.push_back({some.remote, zeros, 0});
  return out.add(write, {zero_rows_, piece.bytes});
}

std::span<const Receipt> Attempt::counted_among(const Receipt& parts) const {
  const auto first = std::ranges::upper_bound(counted_, parts.first, {}, &Receipt::end);
  return {first, std::ranges::lower_bound(first, counted_.end(), parts.end, {}, &Receipt::first)};
}

// A check covers all pieces before its own, so each receipt that matches vouches for the task up to there.
bool Attempt::differs_at(const Receipt& piece) const {
  return std::ranges::any_of(counted_among(piece), [&](const Receipt& earlier) {
    return earlier.end <= piece.end && earlier.check != piece.check;
  });
}

// Calls add(const Write&, const Piece&) for each stretch of the piece that has no receipt, and skip for the others.
template <class Add, class Skip>
void Attempt::split_by_receipts(const Write& write, const Piece& piece, Add add, Skip skip) const {
  const Receipt& all = write.model.receipt;
  const std::span<const Receipt> counted = counted_among(all);
  if (counted.empty()) return add(write, piece);
  if (!piece.is_contiguous()) return skip(write, piece);

  const Rows& row = piece.rows[0];
  const std::uint64_t start = row.remote.offset, end = start + piece.bytes;
  const auto offset_of = [&](std::uint32_t part) {
    return std::clamp((start / kBlockBytes + (part - all.first)) * kBlockBytes, start, end);
  };
  const auto visit_parts = [&](std::uint32_t first, std::uint32_t last, auto& visit) {
    if (first >= last) return;
    const std::uint64_t from = offset_of(first), to = offset_of(last);
    Write some = write;
    some.model.receipt = all.of_blocks(start, from, to);
    const Rows stretch{{from, 0, std::uint32_t(to - from), 1}, row.local + (from - start), 0};
    visit(some, Piece(stretch));
  };
  std::uint32_t next = all.first;
  for (const Receipt& earlier : counted) {
    visit_parts(next, earlier.first, add);
    visit_parts(std::max(earlier.first, all.first), std::min(earlier.end, all.end), skip);
    next = earlier.end;
  }
  visit_parts(next, all.end, add);
}

}  // namespace ferry
