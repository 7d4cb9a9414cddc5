// Some of the blocks of one shard, at one bit each. The set has its full size from the start, and can only shrink.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/log_messages.h"

namespace ferry {

class BlockSet {
 public:
  BlockSet() = default;
  // Every block that a range of the table touches. The last block of a segment may be short.
  BlockSet(std::span<const wire::TableRow> table, std::uint64_t block_bytes);

  bool empty() const { return count_ == 0; }
  std::uint64_t block_bytes() const { return block_bytes_; }
  std::uint64_t bytes() const { return count_ * block_bytes_; }

  bool contains(SegmentId segment, std::uint64_t offset) const { return !!first_in({segment, offset, offset + 1}); }
  // The first run of neighbouring blocks, among those that the range touches.
  std::optional<ByteRange> first_in(const ByteRange& range) const;
  // The first run from the end of `last` on, in any segment. It ends at the next multiple of `most`, if not before.
  std::optional<ByteRange> next_after(const ByteRange& last, std::uint64_t most) const;

  void remove(const ByteRange& range);  // Every block that it touches.
  void remove(SegmentId segment) { remove({segment, 0, kMaxSegmentBytes}); }

 private:
  struct Bitmap {
    std::uint64_t segment_bytes = 0;
    std::vector<std::uint64_t> words;

    std::uint64_t find(bool bit, std::uint64_t block, std::uint64_t end) const;  // Or returns `end`.
    std::uint64_t assign(bool bit, std::uint64_t block, std::uint64_t end);      // Returns how many that changed.
  };

  std::uint64_t block_at(std::uint64_t offset) const { return offset >> std::countr_zero(block_bytes_); }
  std::uint64_t blocks_in(std::uint64_t bytes) const { return block_at(bytes + block_bytes_ - 1); }

  std::uint64_t block_bytes_ = 1;  // A power of two.
  std::map<SegmentId, Bitmap> bitmaps_;
  std::uint64_t count_ = 0;
};

}  // namespace ferry
