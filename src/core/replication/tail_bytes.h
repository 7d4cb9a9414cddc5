// The bytes that a tail may have changed. All others are the same in the copy that lacks the tail, so gets may show
// them.
#pragma once

#include <bitset>
#include <map>

#include "core/replication/repair.h"

namespace ferry {

class TailBytes {
 public:
  // Beyond this many rows in all, a write is taken to have changed all from its first byte to its last.
  static constexpr std::size_t kMostRows = 4096;

  TailBytes() = default;
  explicit TailBytes(const Tail& tail);

  // Whether the answer to a well-formed get may depend on the tail.
  bool affects(const Action& get, Bytes runs) const;

 private:
  // Ranges are whole words, so that the operations on one word keep one order, whichever of its bytes they touch.
  static constexpr std::uint64_t kWordBytes = 8;

  using Position = std::pair<SegmentId, std::uint64_t>;

  void add(ByteRange range);
  bool overlaps(const ByteRange& range) const;

  bool has_writes_ = false;
  std::bitset<kSegmentSlots> slots_;        // In which a segment may have come, grown or gone.
  std::map<Position, std::uint64_t> ends_;  // Of disjoint ranges, by their starts.
};

}  // namespace ferry
