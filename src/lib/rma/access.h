// One open direct access, and how write accesses to the same bytes learn of each other's stores.
#pragma once

#include <list>
#include <vector>

#include "lib/rma/rma.h"

namespace ferry {

// Some bytes of one rank's part of a segment.
struct PartRange {
  ShardId shard{};
  SegmentId segment{};
  std::uint64_t begin = 0, end = 0;

  static PartRange of(const Target& target, const Patch& patch) {
    const auto [begin, end] = patch.remote_hull();
    return {target.shard, target.segment->id, begin, end};
  }
  std::size_t size() const { return end > begin ? end - begin : 0; }
  PartRange within(std::uint64_t from, std::uint64_t to) const {
    return {shard, segment, std::max(begin, from), std::min(end, to)};
  }
  bool overlaps(const PartRange& other) const {
    return shard == other.shard && segment == other.segment && within(other.begin, other.end).size() > 0;
  }
  bool operator==(const PartRange&) const = default;
};

struct Access {
  using Hold = std::atomic<std::uint64_t>;
  static constexpr std::uint64_t kWord = 8;

  Target target;
  PartRange range;
  ferry_access mode;
  std::byte* start = nullptr;
  std::unique_ptr<void, void (*)(void*)> copy{nullptr, std::free};  // One in the caller's memory is not freed.
  // Only in place in mirrored memory.
  Hold* hold = nullptr;
  std::optional<LocalPath> path{};
  bool may_lag = false;            // A read access in place, under which a write has timed out.
  bool end_timed_out = false;      // A write access in place, whose put may still be on its way.
  bool was_written_under = false;  // By the rank, which may have taken some of its stores along.
  // Only for a write access that has overlapped another, or has an `element`. What differs from these bytes is a store
  // that share_stores has not found yet.
  std::vector<std::byte> agreed{};
  // Only for an access in the caller's memory. If it writes, it stands for no more than the elements that it has
  // changed since the rank last put them. Were one of those sent again, it would undo other ranks' later writes.
  std::size_t element = 0;
  std::vector<bool> changed{};
  // A read of the range that began before the copy last caught up. While it could still end well, nobody has written.
  std::optional<LocalPath> unwritten{};

  bool writes() const { return mode == FERRY_WRITE; }
  bool holds_for_writing() const { return hold != nullptr && writes(); }
  bool writes_in_place() const { return !copy && writes(); }
  bool needs_mirroring() const { return path && path->is_logged(); }
  // Whether it is in place, and its copy has been served in one and the same way since it began.
  bool is_served() const { return !copy && (!path || path->is_open()); }

  std::byte* at(std::uint64_t offset) const { return start + (offset - range.begin); }
  std::byte* agreed_at(std::uint64_t offset) { return agreed.data() + (offset - range.begin); }
  // The same bytes as `at` after share_stores, but no other thread stores there.
  const std::byte* settled_at(std::uint64_t offset) { return agreed.empty() ? at(offset) : agreed_at(offset); }

  // Calls visit(const PartRange&) for each run within `some` that counts as stored, as of the last share_stores.
  template <class Visit>
  void for_each_store(const PartRange& some, Visit visit) const {
    const PartRange common = range.within(some.begin, some.end);
    if (common.size() == 0) return;
    if (element == 0) return visit(common);
    for (std::size_t i = (common.begin - range.begin) / element; range.begin + i * element < common.end; ++i) {
      const std::size_t first = i;
      while (range.begin + i * element < common.end && changed[i]) ++i;
      if (i > first) visit(common.within(range.begin + first * element, range.begin + i * element));
    }
  }

  // These three are for an access with an `element`.
  PartRange to_refresh(std::size_t from, std::size_t to) const;   // Whole elements, with those bytes of the copy.
  void catch_up(const PartRange& some, const std::byte* latest);  // After share_stores. `some` is whole elements.
  void forget_stores(std::uint64_t from, std::uint64_t to);       // Of the elements that lie wholly in there.

  void begin_sharing();  // Throws std::bad_alloc, and has then changed nothing.
};

// Copies every store within the range to the other write accesses that cover it. `open` is oldest first.
void share_stores(std::list<Access>& open, const PartRange& range);

}  // namespace ferry
