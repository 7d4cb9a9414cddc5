#pragma once

#include <map>
#include <optional>

#include "base/data/bytes.h"

namespace ferry {

// The free parts of an address range. It hands out the lowest that fits.
class RangeSet {
 public:
  RangeSet(std::uint64_t start, std::uint64_t bytes) { give(start, bytes); }

  std::optional<std::uint64_t> take(std::uint64_t bytes, std::uint64_t alignment) {
    for (auto [start, end] : free_) {
      const std::uint64_t at = round_up(start, alignment);
      if (at > end || end - at < bytes) continue;
      if (at + bytes < end) free_[at + bytes] = end;  // First, since only this can throw.
      if (start < at) free_[start] = at;
      if (start == at && bytes > 0) free_.erase(start);
      return at;
    }
    return std::nullopt;
  }

  void give(std::uint64_t start, std::uint64_t bytes) {
    std::uint64_t end = start + bytes;
    if (auto after = free_.extract(end)) end = after.mapped();
    const auto next = free_.lower_bound(start);
    if (next != free_.begin() && std::prev(next)->second == start)
      std::prev(next)->second = end;
    else
      free_[start] = end;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> free_;  // Start to end. Neighbours never touch.
};

}  // namespace ferry
