// The blocks of a segment that can no longer be trusted, since partial sums for them may be gone.
#pragma once

#include <algorithm>
#include <vector>

#include "lib/patch.h"

namespace ferry {

class LostBlocks {
 public:
  struct Block {
    Rank rank;
    std::uint64_t number;
    auto operator<=>(const Block&) const = default;
  };

  LostBlocks() = default;
  LostBlocks(std::vector<Block> sorted, bool all)
      : listed_(std::move(sorted)), any_(all || !listed_.empty()), all_(all) {}

  explicit operator bool() const { return any_; }
  const std::vector<Block>& listed() const { return listed_; }
  bool are_all() const { return all_; }

  // For the beginning of a phase, since its end cannot be refused. Throws std::bad_alloc.
  void make_room() { listed_.reserve(listed_.size() + kRoom); }
  // Beyond that room, and without heap for more, all blocks count as lost.
  void add(Rank rank, std::uint64_t block) noexcept try {
    any_ = true;
    const Block lost{rank, block};
    if (!all_) listed_.insert(std::ranges::upper_bound(listed_, lost), lost);
  } catch (const std::bad_alloc&) {
    all_ = true;
  }

  // Whether the patch, which has passed its check, touches one in that rank's part.
  bool meet(Rank rank, const Patch& patch) const {
    bool found = false;
    patch.cut([&](const Piece& piece) {
      for (const Rows& rows : piece.rows)
        for (std::uint64_t i = 0; i < rows.remote.count; ++i)
          found |= meet(rank, rows.remote.offset + i * rows.remote.stride, rows.remote.bytes);
      return !found;
    });
    return found;
  }
  bool meet(Rank rank, std::uint64_t offset, std::uint64_t bytes) const {
    if (bytes == 0) return false;
    const auto next = std::ranges::lower_bound(listed_, Block{rank, offset / kBlockBytes});
    return all_ || (next != listed_.end() && *next <= Block{rank, (offset + bytes - 1) / kBlockBytes});
  }

 private:
  static constexpr std::size_t kRoom = 4096;
  std::vector<Block> listed_;  // Sorted.
  bool any_ = false, all_ = false;
};

}  // namespace ferry
