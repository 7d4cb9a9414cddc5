// One open direct access, and how write accesses to the same bytes learn of each other's stores.
#pragma once

#include <span>
#include <vector>

#include "lib/rma/block.h"

namespace ferry {

struct Access {
  using Hold = std::atomic<std::uint64_t>;
  static constexpr std::uint64_t kWord = 8;

  Target target;
  PartRange range;
  ferry_access mode;
  std::byte* start = nullptr;
  std::uint64_t serial = 0;  // Counts up, in the order in which accesses were opened.
  std::unique_ptr<void, void (*)(void*)> copy{nullptr, std::free};  // One in the caller's memory is not freed.
  // Only for a read access in place in mirrored memory.
  Hold* hold = nullptr;
  std::optional<LocalPath> path{};
  bool may_lag = false;  // A read access in place, under which a write has timed out.
  // Only for a write access that has overlapped another. What differs from these bytes is a store that share_stores
  // has not found yet.
  std::vector<std::byte> agreed{};
  std::unique_ptr<Block> block{};  // A block is in the caller's memory, and overlaps no access unless both only read.

  bool writes() const { return mode == FERRY_WRITE; }
  bool is_write_block() const { return block && writes(); }
  bool writes_in_place() const { return !copy && writes(); }
  // Whether it is in place, and its copy has been served in one and the same way since it began.
  bool is_served() const { return !copy && (!path || path->is_open()); }

  std::byte* at(std::uint64_t offset) const { return start + (offset - range.begin); }
  std::byte* agreed_at(std::uint64_t offset) { return agreed.data() + (offset - range.begin); }
  // The same bytes as `at` after share_stores, but no other thread stores there.
  const std::byte* settled_at(std::uint64_t offset) { return agreed.empty() ? at(offset) : agreed_at(offset); }

  void begin_sharing();  // Throws std::bad_alloc, and has then changed nothing.
};

// Copies every store within the range to the other write accesses that cover it. `writers` is oldest first.
void share_stores(std::span<Access* const> writers, const PartRange& range);

}  // namespace ferry
