#pragma once

#include <cstdint>
#include <vector>

namespace halcyon {

// Zipf popularity as a line of whole-numbered points, of which item k owns a stretch in proportion to 1/(k+1)^exponent.
// A random point draws an item, and an item's stretch tells which points draw it, with no rounding in either direction.
//
// The first 256 items have a stretch of their own. Later ones come in bands that each span under 1% of their position
// and share one length, so 15 million items take 1,700 entries.
class Zipf {
 public:
  Zipf(std::uint64_t items, double exponent);

  std::uint64_t points() const { return bands_.back().first_point; }
  std::uint64_t item_at(std::uint64_t point) const;
  // Item k owns [first_point(k), first_point(k + 1)). k may be the number of items.
  std::uint64_t first_point(std::uint64_t item) const;

 private:
  struct Band {
    std::uint64_t first_item, first_point, points_per_item;
  };
  std::vector<Band> bands_;  // The last is empty, and marks the end.
};

}  // namespace halcyon
