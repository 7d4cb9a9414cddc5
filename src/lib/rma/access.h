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

  static PartRange of(const Target& target, const Patch& patch);  // From its first byte to its last.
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
  bool may_lag = false;  // A read access in place, under which a write has timed out.
  // Only for a write access that has overlapped another. Where two overlap, their `agreed` bytes are the same, so what
  // differs from them is a store that the other has not heard of.
  std::vector<std::byte> agreed{};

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

  void begin_sharing();  // Throws std::bad_alloc, and has then changed nothing.
};

// Copies every store within the range to the other write accesses that cover it. `open` is oldest first.
void share_stores(std::list<Access>& open, const PartRange& range);

}  // namespace ferry
