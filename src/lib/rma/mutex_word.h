// What a mutex holds while it is locked. A free one is 0.
//
// Below the bits of memory/ops/mutex_swap.h come: a tag of the segment, which tells it from a word that was saved or
// copied while it was locked; the seat, which tells a rank's holds apart; and the rank.
// The holder's incarnation is added to the tag, so no hold passes to a later process of its rank.
#pragma once

#include "lib/node/attachment.h"
#include "memory/ops/mutex_swap.h"

namespace ferry {

class MutexWord {
 public:
  static constexpr std::uint32_t kSeats = 1 << 12;

  explicit MutexWord(std::int64_t value) : bits_(with_mark(value, 0)) {}
  // Segments' ids are never reused, and every job counts them from a start of its own.
  MutexWord(SegmentId segment, std::uint32_t seat, Rank rank, std::uint32_t incarnation = 0)
      : bits_(kMutexLocked << kMutexLockedAt | (tag_of(segment) + incarnation) % kTags << kTagAt |
              std::uint64_t{seat} << kSeatAt | raw(rank)) {}

  std::int64_t value() const { return std::int64_t(bits_); }
  bool is_locked() const { return is_locked_mutex(bits_); }
  // Saves of early versions have only the holder's rank plus one. Later words count as locked in another segment.
  static MutexWord read(std::int64_t value, std::uint32_t ranks) {
    return value > 0 && value <= ranks ? MutexWord(SegmentId{}, 0, Rank(value - 1)) : MutexWord(value);
  }
  // Any number at all, if it was locked in another segment.
  std::uint32_t incarnation(SegmentId segment) const { return ((bits_ >> kTagAt) - tag_of(segment)) % kTags; }
  Rank rank() const { return Rank(bits_ % (1 << kSeatAt)); }
  // This node may not have heard of the holder's last few predecessors yet. Each of those took a launch and a death.
  bool is_copy(const Attachment& attachment, SegmentId segment) const {
    constexpr std::uint32_t kMostUnheardOf = 64;
    if (!attachment.expects_newcomers() || raw(rank()) >= attachment.ranks()) return incarnation(segment) != 0;
    return incarnation(segment) > attachment.memory().entry(rank()).ended + kMostUnheardOf;
  }
  // Whether a rank of this job has locked it in that segment. Data hardly ever passes: about 40 bits must fit.
  bool is_held_in(const Attachment& attachment, SegmentId segment) const {
    return is_locked() && raw(rank()) < attachment.ranks() && !is_copy(attachment, segment);
  }

 private:
  static constexpr int kSeatAt = 20, kTagAt = 32;
  static constexpr std::uint64_t kTags = 1 << (kMutexMarkAt - kTagAt);
  static_assert(kMaxRanks <= 1 << kSeatAt);

  static std::uint64_t tag_of(SegmentId segment) { return scramble(raw(segment)) % kTags; }

  std::uint64_t bits_;
};

}  // namespace ferry
