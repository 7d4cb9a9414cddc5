// Keeps the partial sums of exact floating-point numbers small. Thread-safe.
//
// A partial sum lacks its block's value, so it could leave the range where the whole sum never does. So each rank may
// add to a slot only terms whose sizes come to its share of half the range. The rest go to their block.
//
// Invariant: all partial sums of an element together stay below half the range. So none is ever rounded, and the block,
// which lacks their terms, differs from the whole sum by less than that.
#pragma once

#include "lib/partial_sums/layout.h"

namespace ferry {

class RangeShares {
 public:
  RangeShares(std::size_t slots, std::uint32_t ranks) : ranks_(ranks), spent_(slots) {}

  // Whether these rows of an accumulate may go to the slot. If so, they are taken from this rank's share.
  bool spend(std::size_t slot, const Write& write, std::span<const Rows> rows);

 private:
  const std::uint32_t ranks_;
  std::vector<std::atomic<std::uint64_t>> spent_;  // In quanta.
};

}  // namespace ferry
