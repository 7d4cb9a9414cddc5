#include "lib/rma/write_around.h"

namespace ferry {
namespace {

// The pieces of a patch, cut beforehand since that may need the heap. The patch's bytes must outlive them.
class Pieces {
 public:
  explicit Pieces(const Patch& patch) : room_(DeferredWrites::room_for(patch)) {
    patch.cut([this](const Piece& piece) {
      pieces_.push_back({{piece.rows.begin(), piece.rows.end()}, piece.bytes, piece.cut_from});
      return true;
    });
  }
  std::uint64_t room() const { return room_; }
  void add_to(PiecewiseWrite& whole, const Write& write) const {
    for (const auto& [rows, bytes, cut_from] : pieces_) {
      Piece piece(rows, bytes);
      piece.cut_from = cut_from;
      if (!whole.add(write, piece)) return;
    }
  }

 private:
  std::uint64_t room_;
  std::vector<std::tuple<std::vector<Rows>, std::uint32_t, std::optional<OddRow>>> pieces_;
};

struct SplitRows {
  std::vector<ferry_piece> inside, outside;  // Of the spans.
};

SplitRows split(const Patch& patch, std::vector<PartRange> spans) {
  std::ranges::sort(spans, {}, &PartRange::begin);
  SplitRows split;
  const auto add = [](std::vector<ferry_piece>& rows, std::byte* local, std::uint64_t offset, std::size_t bytes) {
    const bool goes_on = !rows.empty() && rows.back().offset + rows.back().bytes == offset &&
                         static_cast<std::byte*>(rows.back().local) + rows.back().bytes == local;
    if (goes_on)
      rows.back().bytes += bytes;
    else
      rows.push_back({local, offset, bytes});
  };
  patch.cut([&](const Piece& piece) {
    piece.for_each_row([&](std::byte* local, std::uint64_t offset, std::size_t bytes) {
      std::uint64_t next = offset;
      for (const PartRange& span : spans) {
        const PartRange inside = span.within(next, offset + bytes);
        if (inside.size() == 0) continue;
        if (next < inside.begin) add(split.outside, local + (next - offset), next, inside.begin - next);
        add(split.inside, local + (inside.begin - offset), inside.begin, inside.size());
        next = inside.end;
      }
      if (next < offset + bytes) add(split.outside, local + (next - offset), next, offset + bytes - next);
    });
    return true;
  });
  return split;
}

// The target lacks the stores of a private copy, so only the rank knows whether a sum there leaves its range.
// But the target's sum stays where a block will put nothing, and other ranks may have added to that.
bool has_the_true_sum(const Outcome& outcome, const Action& write) {
  const bool is_exact_sum = write.verb == Verb::accumulate && write.has(Action::exact) && write.type >= FERRY_FLOAT;
  if (!is_exact_sum || !outcome.access->writes() || !outcome.access->copy) return false;
  Block* block = outcome.access->block.get();
  return block == nullptr || block->overrules_target(outcome.span);
}

bool is_accepted(Status status) { return status == FERRY_OK || status == FERRY_ERR_TIMEOUT; }

}  // namespace

Status write_around(Writer& writer, const Target& target, const Write& write, const Patch& patch, Outcomes& outcomes) {
  const auto as_cut = [&](const Patch& some) { return write.model.verb == Verb::put ? some.untyped() : some; };
  std::vector<PartRange> in_place, summed;
  for (const Outcome& outcome : outcomes) {
    if (has_the_true_sum(outcome, write.model)) summed.push_back(outcome.span);
    if (outcome.is_for_rank_to_store()) in_place.push_back(outcome.span);
  }
  if (in_place.empty() && summed.empty() && !write.is_fill()) return writer.write(write, as_cut(patch));

  SplitRows rows{.outside = split(patch, in_place).outside};
  if (!summed.empty()) rows = split(Patch(0, rows.outside), summed);
  const std::vector<ferry_piece>& outside = rows.outside;
  const Pieces under_copies(Patch(0, rows.inside));
  Write checked = write;
  checked.is_range_checked = true;
  const std::uint64_t start = PartRange::of(target, patch).begin;
  std::optional<Pieces> rest;
  if (!write.is_fill()) rest.emplace(as_cut(Patch(0, outside)));
  std::uint64_t room = rest ? rest->room() : outside.size() * DeferredWrites::room_for_fill(patch.bytes());
  room += under_copies.room();

  PiecewiseWrite whole(writer, target.shard, room);
  if (rest)
    rest->add_to(whole, write);
  else
    for (const ferry_piece& row : outside) whole.add_fill(write, start, row.offset, row.offset + row.bytes);
  under_copies.add_to(whole, checked);
  const Status status = whole.status();
  for (Outcome& outcome : outcomes)
    if (is_accepted(status) && outcome.is_for_rank_to_store()) outcome.store();
  return status;
}

Status atomic_in_place(Writer& writer, const Target& target, Outcome& outcome, std::int64_t before, std::int64_t* old) {
  if (const Status status = writer.admit(target.shard)) return status;
  if (old != nullptr) *old = before;
  outcome.store();
  return FERRY_OK;
}

}  // namespace ferry
