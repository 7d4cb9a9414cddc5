#pragma once

#include "bench/bench.h"
#include "common/random.h"

namespace bench {

// Blocks on the first ranks of the job, for everyone to aim at: some that hold known values, and some that collect
// accumulates. Each rank writes down what it has added, and the books are compared at the end.
class Arena {
 public:
  struct Layout {
    int targets, blocks_per_target;
    std::size_t block_bytes;
    ferry_sums sums;
  };
  struct Place {
    int target, block;
  };

  Arena(Run& run, const Layout& layout);  // Collective.
  void audit();                           // Collective, and the last call.

  std::size_t length() const { return layout_.block_bytes / sizeof(double); }
  std::uint64_t random() { return apps::hash(key_, draws_++); }
  Place random_place();

  [[nodiscard]] ferry_request start_get(Place place, std::span<double> to) const;
  void finish_get(Place place, std::span<const double> to, ferry_request& request);
  void get(Place place);
  void accumulate(Place place);

 private:
  int index(Place place) const { return place.target * layout_.blocks_per_target + place.block; }
  Ramp known(Place place) const { return {index(place) * 1e6}; }
  ferry_address address(ferry_segment segment, Place place) const {
    return {segment, place.target, place.block * layout_.block_bytes};
  }

  Run& run_;
  Layout layout_;
  ferry_segment known_, sums_;
  std::span<double> scratch_;
  std::vector<std::int64_t> firsts_, steps_;  // The ramp that this rank has added to each block.
  std::uint64_t key_, draws_ = 0;
};

}  // namespace bench
