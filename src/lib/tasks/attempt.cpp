#include "lib/tasks/attempt.h"

#include "base/debug/plant.h"
#include "lib/tasks/canonical_patch.h"

namespace ferry {
namespace {

// The most parts that a patch can have. Rows that share a piece share a part.
std::uint64_t most_parts(const Patch& patch) { return 1 + 8 * (patch.bytes() / kBlockBytes) + patch.runs() / 1024; }

}  // namespace

// ---- Counted ----

// A tally with an earlier window has only parts below the latest.
void Counted::add(ShardId home, const TaskTally& tally) {
  inexact_ |= tally.inexact != 0;
  if (tally.end == 0) return;
  if (tally.window > window_) in_window_.reset();
  window_ = std::max(window_, tally.window);
  if (tally.window == window_) in_window_ |= tally.in_window;
  ends_[home] = std::max(ends_[home], tally.end);
  checks_[tally.end] = tally.check;
}

void Counted::add_mark(ShardId home, std::uint32_t end, std::uint64_t check) {
  if (end == 0) return;
  marked_ends_[home] = std::max(marked_ends_[home], end);
  checks_[end] = check;
}

bool Counted::has(std::uint32_t part, ShardId home) const {
  if (part < window_) return true;
  if (const auto marked = marked_ends_.find(home); marked != marked_ends_.end() && part < marked->second) return true;
  if (part - window_ < kWindowParts) return in_window_[part - window_];
  const auto end = ends_.find(ends_.contains(kAnyHome) ? kAnyHome : home);
  return end != ends_.end() && part < end->second;
}

bool Counted::differs_at(const Receipt& piece) const {
  return std::any_of(checks_.upper_bound(piece.first), checks_.upper_bound(piece.end()),
                     [&](const auto& earlier) { return earlier.second != piece.check; });
}

// ---- Attempt ----

Attempt::Attempt(const Attachment& attachment, Rma& rma, std::optional<Receipt> name, Cover cover, bool is_visitor,
                 Counted counted)
    : attachment_(attachment),
      rma_(rma),
      cover_(cover),
      has_receipts_(name),
      is_visitor_(is_visitor),
      counted_(std::move(counted)),
      last_(name.value_or(Receipt{})) {
  last_.window = counted_.window();
}

// A call that is refused for now will be made again, and must then get the same numbers. One that is refused for good
// uses its numbers up, since an earlier run may have reached the target before it was lost.
Status Attempt::accumulate(PartialSums* sums, const Write& write, const Patch& given) {
  if (differs_ || is_spoilt_) return FERRY_ERR_TASK;
  std::optional<CanonicalPatch> canonical;
  const Patch& patch = has_receipts_ && !given.is_one_row() ? canonical.emplace(given).patch() : given;
  Write numbered = write;
  numbered.cover = cover_;
  if (has_receipts_) {
    const std::uint64_t reach = last_.end() + most_parts(patch);
    if (reach > UINT32_MAX) return explain(FERRY_ERR_BOUNDS, "one task cannot make four billion accumulates");
    if (is_visitor_ && last_.end() > std::uint64_t{last_.window} + kWindowParts &&
        !planted(Bug::visitor_leaves_window)) {
      if (const Status status = move_window()) return status;
    }
    // To move the window would erase the bits of parts that a later run has yet to come to. So that run diverts
    // nothing.
    if (!counted_.is_empty()) sums = nullptr;
    if (sums != nullptr && reach - last_.window > kWindowParts) try_to_move_window();
  }

  Status status = issue(sums, numbered, patch);
  if (status == FERRY_ERR_UNREACHABLE) status = defer(numbered, patch);
  if (differs_) return FERRY_ERR_TASK;
  if (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY) return status;
  if (has_receipts_) accept(numbered.model.receipt);
  return status;
}

// Values are left out, so that a task may round differently when it is run again, as threaded libraries do.
Receipt Attempt::receipt_after(Receipt receipt, const Write& write, const Piece& piece) {
  std::uint64_t hash = receipt.check;
  const auto mix = [&hash](std::uint64_t word) { hash = scramble(hash + word); };
  mix(raw(write.model.segment));
  mix(std::uint64_t{raw(write.destination)} << 8 | write.model.type);
  for (const Rows& rows : piece.rows) {
    mix(rows.remote.offset);
    mix(rows.remote.stride);
    mix(std::uint64_t{rows.remote.bytes} << 32 | rows.remote.count);
  }
  receipt.first = receipt.end();
  receipt.parts = 1;
  receipt.check = hash;
  const std::uint64_t start = piece.rows[0].remote.offset;
  return piece.is_contiguous() ? receipt.of_blocks(start, start, start + piece.bytes) : receipt;
}

// These leave the receipt of the last piece in `write`.
Status Attempt::issue(PartialSums* sums, Write& write, const Patch& patch) {
  if (!has_receipts_)
    return sums != nullptr ? accumulate_in_phase(rma_.writer, *sums, write, patch) : rma_.writer.write(write, patch);
  if (const auto rows = patch.as_one_run(); rows && sums == nullptr && counted_.is_empty()) {
    write.model.receipt = receipt_after(last_, write, Piece(*rows));
    return rma_.writer.write(write, patch);
  }
  PiecewiseWrite whole(rma_.writer, write.shard, patch);
  return accumulate_by_pieces(whole, sums, write, patch);
}

// Each call that comes here has waited for a whole timeout, so what is deferred grows slowly.
Status Attempt::defer(Write& write, const Patch& patch) try {
  PiecewiseWrite whole(rma_.writer, write.shard, patch, PiecewiseWrite::Late{});
  if (has_receipts_) return accumulate_by_pieces(whole, nullptr, write, patch);
  patch.cut([&](const Piece& piece) { return whole.add(write, piece); });
  return whole.status();
} catch (const std::bad_alloc&) {
  return FERRY_ERR_UNREACHABLE;
}

// Every run with this window has had to move it by here. So none has left a later part, whose bit would be erased.
// A part that is only parked is not enough, since a tally would then seem to have it.
Status Attempt::move_window() {
  Status status = rma_.deferred.issue(std::nullopt);
  Lock lock = rma_.in_flight.lock();
  if (status == FERRY_OK) status = rma_.in_flight.wait(lock, Timeout::usual(attachment_), is_own_sum());
  if (status == FERRY_ERR_TIMEOUT) return explain(FERRY_ERR_UNREACHABLE, "the task's earlier writes are stuck");
  if (status == FERRY_OK) last_.window = last_.end();
  return status;
}

// Parts beyond the window go to their homes, which costs only speed. So a silent node must not hold the task up here.
// Tries in vain grow ever rarer.
void Attempt::try_to_move_window() {
  if (last_.end() < next_try_) return;
  const Duration patience = std::min<Duration>(500ms, attachment_.settings().timeout / 8);
  const bool has_deferred = !rma_.deferred.is_empty();
  Lock lock = rma_.in_flight.lock();
  if (planted(Bug::window_without_fence) ||
      (!has_deferred && rma_.in_flight.wait_briefly(lock, patience, is_own_sum())))
    last_.window = last_.end();
  else
    next_try_ = 2 * std::uint64_t{last_.end()} + 1;
}

Status Attempt::accumulate_by_pieces(PiecewiseWrite& whole, PartialSums* sums, Write& write, const Patch& patch) {
  Receipt& receipt = write.model.receipt = last_;
  bool going = true;
  patch.cut([&](const Piece& piece) {
    receipt = receipt_after(receipt, write, piece);
    differs_ = differs_ || counted_.differs_at(receipt);
    if (differs_ || !going) return !differs_;
    going = sums != nullptr && receipt.is_in_window() ? add_in_phase(whole, *sums, write, piece)
                                                      : add_what_is_missing(whole, write, piece);
    return true;
  });
  return whole.status();
}

// A piece is cut only if an earlier run has cut it, which shows that no element straddles two blocks.
bool Attempt::add_what_is_missing(PiecewiseWrite& out, const Write& write, const Piece& piece) {
  const Receipt& all = write.model.receipt;
  const auto is_counted = [&](std::uint32_t part) { return counted_.has(part, write.destination); };
  std::uint32_t counted = 0;
  for (std::uint32_t part = all.first; part < all.end(); ++part) counted += is_counted(part);
  if (counted == 0) return out.add(write, piece);
  if (counted == all.parts) return true;

  const Rows& row = piece.rows[0];
  const std::uint64_t start = row.remote.offset, end = start + piece.bytes;
  for (std::uint64_t from = start, to; from < end; from = to) {
    to = std::min(end, round_up(from + 1, kBlockBytes));
    Write some = write;
    some.model.receipt = all.of_blocks(start, from, to);
    if (!add_what_is_missing(out, some, Piece(row.part(from, to)))) return false;
  }
  return true;
}

}  // namespace ferry
