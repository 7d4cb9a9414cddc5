// Draws operations of every verb, type, width and shape for the field of a segment: the bytes before its Words.
// Most of them fall on or beside the words of the one before, or on a few spots that all ranks favour.
#pragma once

#include "memory/ops/action.h"
#include "sim/order.h"

namespace ferry::sim {

inline constexpr std::size_t kMostMixedBytes = 16 * KiB;  // Of data, in anything but a fill.

class Mixer {
 public:
  struct Drawn {
    Action action;
    std::vector<std::byte> payload;
  };

  Mixer(Random& random, const Order& order, bool exact_sums);
  Drawn draw();
  void saw(std::int64_t value) { seen_ = value; }  // Some comparisons then succeed.

 private:
  std::uint64_t any_offset();
  std::vector<Run> any_shape(std::uint64_t at, std::uint32_t size, std::uint32_t alignment);
  std::vector<Run> any_list(std::uint32_t size, std::uint32_t alignment);
  Run any_run(std::uint64_t at, std::uint32_t size, std::uint32_t alignment, std::uint32_t most_bytes);
  std::uint64_t any_integer();
  std::uint64_t any_terms(const Action& action);
  Drawn atomic(Verb verb, std::uint64_t at);
  Drawn fill(std::uint64_t at, std::uint32_t bytes);
  Drawn transfer(Verb verb, std::uint64_t at);

  Random& random_;
  const Order order_;
  const std::uint64_t field_;
  const bool exact_sums_;
  std::uint64_t last_offset_;
  std::optional<Drawn> last_sum_;
  std::int64_t seen_ = 0;
};

}  // namespace ferry::sim
