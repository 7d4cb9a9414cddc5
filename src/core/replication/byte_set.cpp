#include "core/replication/byte_set.h"

#include <algorithm>

namespace ferry {

void ByteSet::add(const ByteRange& range) {
  if (range.begin >= range.end) return;
  remove(range);
  bytes_ += range.end - range.begin;
  std::uint64_t end = range.end;
  if (const auto after = ends_.extract({range.segment, end})) end = after.mapped();
  const auto next = ends_.lower_bound({range.segment, range.begin});
  if (next != ends_.begin()) {
    auto& [start, end_before] = *std::prev(next);
    if (start.first == range.segment && end_before == range.begin) {
      end_before = end;
      return;
    }
  }
  ends_[{range.segment, range.begin}] = end;
}

void ByteSet::remove(const ByteRange& range) {
  while (const auto part = first_in(range)) {
    const auto around = std::prev(ends_.upper_bound({part->segment, part->begin}));
    if (part->end < around->second) ends_[{part->segment, part->end}] = around->second;
    if (around->first.second < part->begin)
      around->second = part->begin;
    else
      ends_.erase(around);
    bytes_ -= part->end - part->begin;
  }
}

std::optional<ByteRange> ByteSet::first() const {
  if (empty()) return std::nullopt;
  const auto& [start, end] = *ends_.begin();
  return ByteRange{start.first, start.second, end};
}

std::optional<ByteRange> ByteSet::first_in(const ByteRange& within) const {
  if (within.begin >= within.end) return std::nullopt;
  auto at = ends_.upper_bound({within.segment, within.begin});
  if (at != ends_.begin() && std::prev(at)->first.first == within.segment && std::prev(at)->second > within.begin) --at;
  if (at == ends_.end() || at->first.first != within.segment || at->first.second >= within.end) return std::nullopt;
  return ByteRange{within.segment, std::max(within.begin, at->first.second), std::min(within.end, at->second)};
}

}  // namespace ferry
