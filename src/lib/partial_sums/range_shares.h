// Keeps the partial sums of exact floating-point numbers small. Thread-safe.
//
// A partial sum lacks its block's value, so it could leave the range where the whole sum never does. So each rank may
// add to a slot only terms whose sizes come to its share of half the range. The rest go to their block.
//
// Invariant: all partial sums of an element together stay below half the range. So none is ever rounded, and the block,
// which lacks their terms, differs from the whole sum by less than that.
//
// A newcomer cannot know what the rank's earlier processes have spent. So newcomers share the other half: one with the
// `lateness` n, which no other process of its rank has in that phase, gets 1/(n(n+1)) of a share. With them the partial
// sums stay below the whole range, and still none is rounded.
#pragma once

#include "lib/partial_sums/layout.h"

namespace ferry {

class RangeShares {
 public:
  RangeShares(std::size_t slots, std::uint32_t ranks, std::uint32_t lateness)
      : shares_(ranks * std::max(1.0, lateness * (lateness + 1.0))), spent_(slots) {}

  // Whether these rows of an accumulate may go to the slot. If so, they are taken from this rank's share.
  bool spend(std::size_t slot, const Write& write, std::span<const Rows> rows);

 private:
  const double shares_;                            // How many like this one make half the range.
  std::vector<std::atomic<std::uint64_t>> spent_;  // In quanta.
};

}  // namespace ferry
