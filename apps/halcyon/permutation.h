#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "common/random.h"

namespace halcyon {

// A shuffle of [0, size) that needs no table and runs both ways: a Feistel network over the next power of four,
// applied again until the result is in range.
class Permutation {
 public:
  Permutation(std::uint64_t size, std::uint64_t key)
      : size_(size), key_(key), half_bits_((std::bit_width(size - 1) + 1) / 2) {}

  std::uint64_t forward(std::uint64_t index) const { return walk(index, 0, +1); }
  std::uint64_t inverse(std::uint64_t index) const { return walk(index, kRounds - 1, -1); }

 private:
  static constexpr int kRounds = 4;

  // The halves end up exchanged, which makes the network its own inverse when the rounds run backwards.
  std::uint64_t walk(std::uint64_t index, int first_round, int direction) const {
    const std::uint64_t mask = (std::uint64_t{1} << half_bits_) - 1;
    do {
      std::uint64_t left = index >> half_bits_, right = index & mask;
      for (int step = 0, round = first_round; step < kRounds; ++step, round += direction)
        left = std::exchange(right, left ^ (apps::hash(key_, right * kRounds + round) & mask));
      index = right << half_bits_ | left;
    } while (index >= size_);
    return index;
  }

  std::uint64_t size_, key_;
  int half_bits_;
};

}  // namespace halcyon
