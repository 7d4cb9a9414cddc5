// Data for broadcasts, allgathers and long reductions.
#pragma once

#include <cstdint>
#include <vector>

namespace ferry::test {

// No byte is zero, and each depends on the rank and on its place.
inline std::vector<std::uint8_t> block_of(int rank, std::size_t bytes) {
  std::vector<std::uint8_t> block(bytes);
  for (std::size_t i = 0; i < bytes; ++i) block[i] = 1 + (i + i / 4096 + 7 * static_cast<std::size_t>(rank)) % 251;
  return block;
}

// Those of the ranks in turn. A negative rank stands for zeros.
inline std::vector<std::uint8_t> blocks_of(const std::vector<int>& ranks, std::size_t bytes) {
  std::vector<std::uint8_t> all;
  for (const int rank : ranks) {
    const auto block = rank < 0 ? std::vector<std::uint8_t>(bytes) : block_of(rank, bytes);
    all.insert(all.end(), block.begin(), block.end());
  }
  return all;
}

}  // namespace ferry::test
