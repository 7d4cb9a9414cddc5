// How every write gets an identity.
//
// A cell is a range of words that only one rank changes. At version v its word i holds v, and a hash of (cell, v, i).
// A put stores version v. An accumulate adds the difference between versions v and v - 1, so a word is valid only if it
// received accumulates 1 to v once each: a loss and a duplicate do not cancel, except with a chance of 2^-32 a word.
// Each word can be judged alone, so a get that races with writes is checked as strictly as any other.
#pragma once

#include <algorithm>
#include <cstdint>

namespace check {

using Word = std::int64_t;
using Version = std::int64_t;

// Words stay below 2^53, so doubles hold them exactly.
inline constexpr Version kLastVersion = (1 << 21) - 1;

constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 32)) * 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 29)) * 0xd6e8feb86659fd93;
  return x ^ (x >> 32);
}

constexpr Word word_at(std::uint64_t cell_key, Version version, std::uint64_t index) {
  return version == 0 ? 0 : version << 32 | static_cast<Word>(mix(cell_key + (index << 21) + version) >> 32);
}

// What a get found in one cell.
struct Seen {
  Version oldest = kLastVersion, newest = 0;
  std::uint64_t invalid = 0;  // Words that belong to no version.
  std::uint64_t total = 0;    // Of the words' versions: it differs if any word moved on.

  void add(std::uint64_t cell_key, std::uint64_t index, Word word) {
    const Version version = word >> 32;
    if (version < 0 || word != word_at(cell_key, version, index)) {
      ++invalid;
      return;
    }
    oldest = std::min(oldest, version);
    newest = std::max(newest, version);
    total += version;
  }
};

}  // namespace check
