// Random numbers without state: each is a function of a key and an index, so any rank can compute any of them.
#pragma once

#include <cstdint>

namespace apps {

// The index-th number of the SplitMix64 stream that starts at `key`. It also serves to derive keys from keys.
constexpr std::uint64_t hash(std::uint64_t key, std::uint64_t index) {
  std::uint64_t z = key + (index + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

// Maps 64 random bits evenly onto [0, limit).
constexpr std::uint64_t below(std::uint64_t limit, std::uint64_t random) {
  return static_cast<std::uint64_t>(static_cast<unsigned __int128>(random) * limit >> 64);
}

}  // namespace apps
