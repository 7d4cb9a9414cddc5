// What a mutex holds while it is locked. A free one is 0.
//
// From the highest bit down: a mark, which tells it from ordinary data; a tag of the segment, which tells it from a
// word that was saved or copied while it was locked; the seat, which tells a rank's holds apart; and the rank.
// The holder's incarnation is added to the tag, so no hold passes to a later process of its rank.
#pragma once

#include "lib/node/attachment.h"

namespace ferry {

class MutexWord {
 public:
  static constexpr std::uint32_t kSeats = 1 << 12;

  explicit MutexWord(std::int64_t value) : bits_(value) {}
  // Segments' ids are never reused, and every job counts them from a start of its own.
  MutexWord(SegmentId segment, std::uint32_t seat, Rank rank, std::uint32_t incarnation = 0)
      : bits_(kMark << kMarkAt | (tag_of(segment) + incarnation) % kTags << kTagAt | std::uint64_t{seat} << kSeatAt |
              raw(rank)) {}

  std::int64_t value() const { return std::int64_t(bits_); }
  bool is_locked() const { return bits_ >> kMarkAt == kMark; }
  // Saves of earlier versions have only the holder's rank plus one.
  static MutexWord read(std::int64_t value, std::uint32_t ranks) {
    return value > 0 && value <= ranks ? MutexWord(SegmentId{}, 0, Rank(value - 1)) : MutexWord(value);
  }
  // Any number at all, if it was locked in another segment.
  std::uint32_t incarnation(SegmentId segment) const { return ((bits_ >> kTagAt) - tag_of(segment)) % kTags; }
  Rank rank() const { return Rank(bits_ % (1 << kSeatAt)); }

 private:
  static constexpr int kSeatAt = 21, kTagAt = 33, kMarkAt = 57;
  static constexpr std::uint64_t kMark = 0b1000110;  // As a double, the word is then far too small to be a result.

  static constexpr std::uint64_t kTags = 1 << (kMarkAt - kTagAt);

  static std::uint64_t tag_of(SegmentId segment) { return scramble(raw(segment)) % kTags; }

  std::uint64_t bits_;
};

}  // namespace ferry
