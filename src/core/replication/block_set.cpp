#include "core/replication/block_set.h"

#include <algorithm>

#include "base/debug/check.h"

namespace ferry {

std::uint64_t BlockSet::Bitmap::find(bool bit, std::uint64_t block, std::uint64_t end) const {
  for (; block < end; block = round_up(block + 1, 64))
    if (const std::uint64_t found = (bit ? words[block / 64] : ~words[block / 64]) >> block % 64)
      return std::min(end, block + std::countr_zero(found));
  return end;
}

std::uint64_t BlockSet::Bitmap::assign(bool bit, std::uint64_t block, std::uint64_t end) {
  std::uint64_t changed = 0;
  for (; block < end; block = round_up(block + 1, 64)) {
    const std::uint64_t wanted = (end - block < 64 ? (1ull << (end - block)) - 1 : ~0ull) << block % 64;
    const std::uint64_t wrong = wanted & (bit ? ~words[block / 64] : words[block / 64]);
    words[block / 64] ^= wrong;
    changed += std::popcount(wrong);
  }
  return changed;
}

BlockSet::BlockSet(std::span<const wire::TableRow> table, std::uint64_t block_bytes) : block_bytes_(block_bytes) {
  FERRY_CHECK(std::has_single_bit(block_bytes));
  for (const wire::TableRow& row : table) {
    Bitmap& bitmap = bitmaps_[row.segment];
    FERRY_CHECK(row.end <= row.size && (bitmap.words.empty() || bitmap.segment_bytes == row.size));
    bitmap.segment_bytes = row.size;
    bitmap.words.resize(blocks_in(row.size) / 64 + 1);
    count_ += bitmap.assign(true, block_at(row.begin), blocks_in(row.end));
  }
}

std::optional<ByteRange> BlockSet::first_in(const ByteRange& range) const {
  const auto found = bitmaps_.find(range.segment);
  if (found == bitmaps_.end()) return std::nullopt;
  const Bitmap& bitmap = found->second;
  const std::uint64_t limit = std::min(range.end, bitmap.segment_bytes), end = blocks_in(limit);
  const std::uint64_t first = range.begin < limit ? bitmap.find(true, block_at(range.begin), end) : end;
  if (first == end) return std::nullopt;
  return ByteRange{range.segment, first * block_bytes_,
                   std::min(bitmap.find(false, first, end) * block_bytes_, bitmap.segment_bytes)};
}

std::optional<ByteRange> BlockSet::next_after(const ByteRange& last, std::uint64_t most) const {
  for (auto at = bitmaps_.lower_bound(last.segment); at != bitmaps_.end(); ++at) {
    const auto& [segment, bitmap] = *at;
    const std::uint64_t end = blocks_in(bitmap.segment_bytes);
    const std::uint64_t first = bitmap.find(true, segment == last.segment ? blocks_in(last.end) : 0, end);
    if (first < end) return first_in({segment, first * block_bytes_, round_up(first * block_bytes_ + 1, most)});
  }
  return std::nullopt;
}

void BlockSet::remove(const ByteRange& range) {
  const auto found = bitmaps_.find(range.segment);
  if (found == bitmaps_.end()) return;
  Bitmap& bitmap = found->second;
  count_ -= bitmap.assign(false, block_at(range.begin), blocks_in(std::min(range.end, bitmap.segment_bytes)));
}

}  // namespace ferry
