// A set of bytes of one shard, kept as ranges.
#pragma once

#include <map>
#include <optional>

#include "memory/ops/action.h"

namespace ferry {

class ByteSet {
 public:
  bool empty() const { return ends_.empty(); }
  std::uint64_t bytes() const { return bytes_; }

  void add(const ByteRange& range);
  void remove(const ByteRange& range);
  void remove(SegmentId segment) { remove({segment, 0, UINT64_MAX}); }

  // The lowest range of the set; and the lowest part of `within` that is in the set.
  std::optional<ByteRange> first() const;
  std::optional<ByteRange> first_in(const ByteRange& within) const;

  // Calls visit(ByteRange) for each row of a well-formed action that has bytes in the set, until that returns false.
  // Returns whether none did. The set may change meanwhile.
  template <class Visit>
  bool for_each_row_inside(const Action& action, Bytes payload, Visit visit) const {
    if (empty() || !first_in(range_of(action, payload))) return true;
    bool goes_on = true;
    for_each_run(action, payload, [&](const Run& run) {
      for (std::uint64_t row = 0; goes_on && row < run.count; ++row) {
        const std::uint64_t begin = run.offset + row * run.stride;
        const ByteRange range{action.segment, begin, begin + run.bytes};
        if (first_in(range)) goes_on = visit(range);
      }
    });
    return goes_on;
  }

 private:
  using Start = std::pair<SegmentId, std::uint64_t>;

  std::map<Start, std::uint64_t> ends_;  // No two ranges overlap or touch.
  std::uint64_t bytes_ = 0;
};

// The whole blocks of that size which the range touches.
inline ByteRange widened(const ByteRange& range, std::uint64_t block) {
  return {range.segment, range.begin - range.begin % block, round_up(range.end, block)};
}

inline bool is_all_zero(Bytes bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} && std::memcmp(&bytes[0], &bytes[0] + 1, bytes.size() - 1) == 0);
}

}  // namespace ferry
