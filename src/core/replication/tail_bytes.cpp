#include "core/replication/tail_bytes.h"

namespace ferry {

TailBytes::TailBytes(const Tail& tail) : has_writes_(!tail.empty()) {
  std::size_t rows = 0;
  for (const TailWrite& write : tail) {
    const Action& action = write.entry.action;
    const Bytes payload = write.payload.bytes();
    if (action.segment == SegmentId{}) continue;  // As a flush sends. It changes nothing.
    if (!touches_bytes(action.verb) || !is_well_formed(action, payload)) {
      slots_.set(slot_of(action.segment));
      continue;
    }
    for_each_run(action, payload, [&](const Run& run) { rows += run.count; });
    if (rows > kMostRows || action.in_stretch)
      add(range_of(action, payload));
    else
      for_each_row(action, payload, [&](std::uint64_t offset, std::size_t, std::size_t size) {
        add({action.segment, offset, offset + size});
      });
  }
}

// Ranges that touch the new one become part of it.
void TailBytes::add(ByteRange range) {
  if (range.begin >= range.end) return;
  range.begin -= range.begin % kWordBytes;
  range.end = round_up(range.end, kWordBytes);
  for (auto after = ends_.upper_bound({range.segment, range.end}); after != ends_.begin();) {
    const auto [start, end] = *std::prev(after);
    if (start.first != range.segment || end < range.begin) break;
    range.begin = std::min(range.begin, start.second);
    range.end = std::max(range.end, end);
    ends_.erase(std::prev(after));
  }
  ends_[{range.segment, range.begin}] = range.end;
}

bool TailBytes::overlaps(const ByteRange& range) const {
  const auto after = ends_.lower_bound({range.segment, range.end});
  if (after == ends_.begin()) return false;
  const auto [start, end] = *std::prev(after);
  return range.overlaps({start.first, start.second, end});
}

// A write to any segment may have changed a tally.
bool TailBytes::affects(const Action& get, Bytes runs) const {
  if (get.has(Action::receipts)) return has_writes_;
  if (slots_.test(slot_of(get.segment))) return true;
  if (!overlaps(range_of(get, runs))) return false;
  bool some = false;
  for_each_row(get, runs, [&](std::uint64_t offset, std::size_t, std::size_t size) {
    some = some || overlaps({get.segment, offset, offset + size});
  });
  return some;
}

}  // namespace ferry
