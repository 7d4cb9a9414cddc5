// A link may damage or drop certain contents every time. Masked with another key, the same payload is other contents.
// This hides nothing from anybody.
#pragma once

#include <cstdint>
#include <cstring>

#include "base/data/bytes.h"

namespace ferry {

// Doing it twice undoes it.
inline void toggle_mask(MutableBytes bytes, std::uint16_t key) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  std::uint64_t state = key;
  const auto toggle = [&](std::byte* at, std::size_t count) {
    std::uint64_t word = 0;
    std::memcpy(&word, at, count);
    const std::uint64_t mixed = (state += 1 << 16) * kOdd;
    word ^= (mixed ^ mixed >> 32) * kOdd;
    std::memcpy(at, &word, count);
  };
  for (; bytes.size() >= sizeof state; bytes = bytes.subspan(sizeof state)) toggle(bytes.data(), sizeof state);
  if (!bytes.empty()) toggle(bytes.data(), bytes.size());
}

}  // namespace ferry
