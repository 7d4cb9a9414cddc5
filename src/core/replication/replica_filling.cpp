// The part of Replica that finds memory for a copy which is being made. PartialCopy knows what that copy lacks.
#include <utility>

#include "base/debug/plant.h"
#include "core/replication/digest.h"
#include "core/replication/replica.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

// With the page that is needed now, that is work for four threads. Cold pages took a lane longer than all else.
constexpr std::uint64_t kPopulateAhead = 4 * kReserveShare - kHugePageBytes;

}  // namespace

std::vector<wire::TableRow> Replica::table() const {
  std::vector<wire::TableRow> rows;
  for (const auto& [segment, size] : segments_) {
    if (backed(segment).empty()) rows.push_back({segment, size, 0, 0, quantum_of(segment)});
    for (const auto& [begin, end] : backed(segment)) rows.push_back({segment, size, begin, end, quantum_of(segment)});
  }
  return rows;
}

// An old segment is of use only if it is backed just as the new one. All that it holds is then compared or overwritten.
bool Replica::lay_out(std::span<const wire::TableRow> table, std::uint64_t block_bytes, Leftovers* leftovers) {
  std::map<SegmentId, std::uint64_t> sizes;
  std::map<SegmentId, Ranges> ranges;
  for (const wire::TableRow& row : table) {
    if (sizes.try_emplace(row.segment, row.size).first->second != row.size) return false;
    if (row.begin < row.end) ranges[row.segment][row.begin] = row.end;
  }
  std::uint64_t missing = 0;
  for (const auto& [segment, size] : sizes)
    if (const Place old = leftovers ? leftovers->take(segment, size, ranges[segment]) : Place{}; old != Place{})
      install(segment, size, old);
    else
      missing += round_up(size, kPageBytes);
  const auto adopted = segments_;
  if (!heap_.earmark(missing, earmarked_)) return false;
  for (const auto& [segment, size] : sizes)
    if (!segments_.contains(segment) && define(segment, size) != FERRY_OK) return false;
  if (segments_ != sizes) return false;  // Two of them had one slot.

  for (const wire::TableRow& row : table) {
    quanta_[row.segment] = row.quantum;
    note_backed({row.segment, row.begin, row.end});
  }
  partial_ = PartialCopy(table, block_bytes);
  unpopulated_ = BlockSet(table, kHugePageBytes);
  for (const auto& [segment, size] : adopted) unpopulated_.remove(segment);
  if (leftovers) scraps_.swap(leftovers->scraps());
  has_old_bytes_ = !adopted.empty() || !scraps_.empty();
  return true;
}

std::unique_ptr<Leftovers> Replica::dismantle() {
  auto leftovers = std::make_unique<Leftovers>(heap_);
  close_mirror();
  drop_finished_shadows();  // That is all. One that stayed would be copied back into the next owner's memory.
  const std::vector<ByteRange> accessed = accessed_ranges();
  for (const auto& [segment, size] : std::exchange(segments_, {})) {
    if (std::ranges::count(accessed, segment, &ByteRange::segment) > 0) {
      segments_[segment] = size;
      continue;
    }
    Extent& extent = gate_.extents[slot_of(segment)];
    extent.segment = SegmentId{};
    if (unpopulated_.first_in({segment, 0, size}))
      heap_.release(extent.place, size);
    else
      leftovers->add(segment, {extent.place, size, backed_.at(segment)});
  }
  return leftovers;
}

// A huge page can be had only whole.
bool Replica::populate_huge_pages(const ByteRange& range) {
  const Ranges& ranges = backed(range.segment);
  while (const auto pages = unpopulated_.first_in(range)) {
    for (auto at = std::make_reverse_iterator(ranges.lower_bound(pages->end));
         at != ranges.rend() && at->second > pages->begin; ++at)
      if (!populate({range.segment, std::max(at->first, pages->begin), std::min(at->second, pages->end)})) return false;
    unpopulated_.remove(*pages);
  }
  return true;
}

bool Replica::fill(const wire::LogChunk& chunk, Bytes bytes) {
  const ByteRange& range = chunk.range;
  std::byte* const base = find(range.segment, range.end);
  while (const auto blocks = absent().first_in(range)) {
    if (base == nullptr || !range.contains(*blocks)) return false;
    const ByteRange ahead{range.segment, blocks->begin, blocks->end + kPopulateAhead};
    if (unpopulated_.first_in(*blocks) && !populate_huge_pages(ahead)) return false;
    partial_.fill(
        *blocks, bytes.empty() ? bytes : bytes.subspan(blocks->begin - range.begin, blocks->end - blocks->begin), base);
  }
  return true;
}

bool Replica::keep_if_equal(const ByteRange& range, const wire::Digest& digest) {
  const auto blocks = absent().first_in(range);
  if (!blocks || !blocks->contains(range) || !range.contains(*blocks)) return false;
  std::byte* const base = find(range.segment, range.end);
  if (scraps_.has(range) && populate_huge_pages(range)) scraps_.copy(range, base + range.begin);
  if (unpopulated_.first_in(range)) return false;
  if (!matches(digest, {base + range.begin, base + range.end}) && !planted(Bug::stale_bytes_kept)) return false;
  partial_.keep(range);
  return true;
}

void Replica::finish_filling() {
  FERRY_CHECK(absent().empty());
  partial_ = {};
  unpopulated_ = {};
  scraps_.clear();
  heap_.give_back(earmarked_);
}

}  // namespace ferry
