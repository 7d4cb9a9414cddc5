// The elements of a gather or a scatter, as one vector for each rank that they name.
#pragma once

#include <memory>
#include <vector>

#include "lib/node/segment.h"
#include "lib/patch.h"

namespace ferry {

// The vectors' local side is a private copy. So no target's transfer can change what another's reads, and a gather that
// fails has stored nothing.
class ByTarget {
 public:
  struct Share {
    Target target;
    Patch patch;  // In the caller's order.
  };

  // Each element has `bytes`, and names a rank below `ranks`. The shares begin with that of the first element. So
  // callers need not all begin with the same, and yet all runs of a task do. Throws std::bad_alloc.
  ByTarget(const ferry_addresses& addresses, std::size_t bytes, Segment& segment, std::uint32_t ranks);

  [[nodiscard]] std::span<const Share> shares() const { return shares_; }
  // Between the copy and the caller's elements. Only one of them is called, and once.
  void copy_in(const void* from);
  void copy_out(void* to);

 private:
  template <class Visit>
  void for_each_element(Visit visit);

  const std::size_t bytes_;
  std::vector<int> ranks_;         // Of each element. A gather may store over the caller's.
  std::vector<std::size_t> next_;  // For each rank, where its next element lies among the pieces.
  std::unique_ptr<ferry_piece[]> pieces_;
  std::unique_ptr<std::byte[]> copy_;
  std::vector<Share> shares_;
};

}  // namespace ferry
