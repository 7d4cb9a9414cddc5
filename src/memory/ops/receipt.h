// What lets a task of a pool be run again without counting twice. lib/tasks/pool.h has the whole scheme.
#pragma once

#include "base/bytes.h"

namespace ferry {

// Hot blocks collect in partial sums, so one run of a task may cut a contiguous piece at any multiple of this.
inline constexpr std::uint64_t kBlockBytes = 64 * KiB;

// A task's accumulates are a series of parts, numbered from 0: one for each block that a contiguous piece touches, and
// one for any other piece. Each write names the parts that it adds, and the copy that applies it keeps that as proof.
struct Receipt {
  std::uint64_t task = 0;
  std::uint32_t pool = 0;
  std::uint32_t first = 0, end = 0;
  std::uint32_t check = 0;  // A hash of where the task has added so far, up to the whole piece that holds part end - 1.

  bool is_empty() const { return first == end; }
  // If this is for a row that begins at offset `start`, the one for its bytes `from` to `to`, cut between blocks.
  Receipt of_blocks(std::uint64_t start, std::uint64_t from, std::uint64_t to) const {
    if (is_empty()) return *this;
    const auto part_at = [&](std::uint64_t offset) {
      return std::uint32_t(first + offset / kBlockBytes - start / kBlockBytes);
    };
    return {task, pool, part_at(from), part_at(to - 1) + 1, check};
  }
  auto operator<=>(const Receipt&) const = default;
};

}  // namespace ferry
