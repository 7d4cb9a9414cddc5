// The part of Replica that deals with a copy which is being made.
#include <utility>

#include "base/plant.h"
#include "core/replication/replica.h"

namespace ferry {

std::vector<wire::TableRow> Replica::table() const {
  std::vector<wire::TableRow> rows;
  for (const auto& [segment, size] : segments_) {
    if (backed(segment).empty()) rows.push_back({segment, size, 0, 0, quantum_of(segment)});
    for (const auto& [begin, end] : backed(segment)) rows.push_back({segment, size, begin, end, quantum_of(segment)});
  }
  return rows;
}

bool Replica::lay_out(std::span<const wire::TableRow> table, Leftovers* leftovers) {
  std::map<SegmentId, std::uint64_t> sizes;
  for (const wire::TableRow& row : table) {
    if (sizes.try_emplace(row.segment, row.size).first->second != row.size) return false;
    gaps_.add({row.segment, row.begin, row.end});
  }
  std::uint64_t missing = 0;
  for (const auto& [segment, size] : sizes)
    if (leftovers == nullptr || !adopt(segment, size, *leftovers)) missing += round_up(size, kPageBytes);
  if (!heap_.earmark(missing, earmarked_)) return false;
  for (const auto& [segment, size] : sizes)
    if (!segments_.contains(segment) && define(segment, size) != FERRY_OK) return false;
  for (const wire::TableRow& row : table) quanta_[row.segment] = row.quantum;
  return segments_ == sizes;  // Unless two of them had one slot.
}

// Whatever the old segment holds must lie in gaps, so that it is compared or overwritten.
bool Replica::adopt(SegmentId segment, std::uint64_t size, Leftovers& leftovers) {
  std::optional<Leftovers::Segment> old = leftovers.take(segment);
  if (!old) return false;
  bool fits = old->size == size;
  for (const auto& [begin, end] : old->backed) {
    const auto gap = gaps_.first_in({segment, begin, end});
    fits &= gap && gap->begin == begin && gap->end == end;
  }
  if (!fits) {
    heap_.release(old->place, old->size);
    return false;
  }
  install(segment, size, old->place);
  backed_[segment] = std::move(old->backed);
  has_old_bytes_ = true;
  return true;
}

std::unique_ptr<Leftovers> Replica::dismantle() {
  auto leftovers = std::make_unique<Leftovers>(heap_);
  for (const auto& [segment, size] : std::exchange(segments_, {})) {
    Extent& extent = gate_.extents[slot_of(segment)];
    extent.segment = SegmentId{};
    leftovers->add(segment, {extent.place, size, backed_.at(segment)});
  }
  return leftovers;
}

bool Replica::is_backed(const ByteRange& range) const {
  const Ranges& ranges = backed(range.segment);
  const auto after = ranges.upper_bound(range.begin);
  return after != ranges.begin() && std::prev(after)->second >= range.end;
}

// A huge page at a time, since it can be had only whole.
bool Replica::back_gaps(const ByteRange& range) {
  ByteRange rest = widened(range, kHugePageBytes);
  for (std::optional<ByteRange> gap; (gap = gaps_.first_in(rest)); rest.begin = gap->end) {
    const ByteRange pages = widened(*gap, kPageBytes);
    if (is_backed(*gap)) continue;
    if (!heap_.reserve(memory_.place_of(find(gap->segment, 0) + pages.begin), pages.end - pages.begin, earmarked_))
      return false;
    note_backed(*gap);
  }
  return true;
}

bool Replica::back_gaps(const Action& write, Bytes payload) {
  return gaps_.for_each_row_inside(write, payload, [this](const ByteRange& row) { return back_gaps(row); });
}

bool Replica::touches_gaps(const Action& write, Bytes payload) const {
  return !gaps_.for_each_row_inside(write, payload, [](const ByteRange&) { return false; });
}

void Replica::restore_words(const Action& atomic, std::int64_t old) {
  const std::int32_t narrow = old;
  const Bytes word = atomic.type == FERRY_INT32 ? bytes_of(narrow) : bytes_of(old);
  const std::uint64_t end = atomic.offset + atomic.bytes;
  (void)close_gaps({atomic.segment, atomic.offset, atomic.offset + word.size()}, word);
  if (atomic.verb == Verb::claim) gaps_.remove({atomic.segment, end - word.size(), end});  // It overwrites that one.
}

bool Replica::close_gaps(const ByteRange& range, Bytes bytes) {
  if (!back_gaps(range)) return false;
  if (std::byte* base = find(range.segment, range.end); planted(Bug::merge_overwrites_newer_bytes) && base != nullptr)
    std::ranges::copy(bytes, base + range.begin);
  while (const auto gap = gaps_.first_in(range)) {
    const MutableBytes target(find(gap->segment, gap->end) + gap->begin, gap->end - gap->begin);
    if (!bytes.empty())
      std::memcpy(target.data(), &bytes[gap->begin - range.begin], target.size());
    else if (!is_all_zero(target))
      std::ranges::fill(target, std::byte{0});
    gaps_.remove(*gap);
  }
  return true;
}

bool Replica::keep_if_equal(const ByteRange& range, const Digest& digest) {
  const std::byte* base = find(range.segment, range.end);
  if (base == nullptr || !is_backed(range)) return false;
  if (digest_of({base + range.begin, base + range.end}) != digest && !planted(Bug::stale_bytes_kept)) return false;
  gaps_.remove(range);
  return true;
}

}  // namespace ferry
