// What lets a task of a pool be run again without counting twice. lib/tasks/pool.h has the whole scheme.
//
// A task's accumulates are a series of parts, numbered from 0: one for each block that a contiguous piece touches, and
// one for any other piece. A rank's writes to one shard apply in order, so if every part went to its home, one number
// would say which of them a shard has. But a part of a hot block may be diverted to a partial sum, and no later run
// can tell whether it was. So only the parts in a window may be diverted, and each of those has a bit.
//
// The tallies of a visitor (tally_plan.h) get merged, and then do not say which shard they are from. So its task moves
// the window as soon as one call has gone beyond it. All parts beyond a window then have the same home.
#pragma once

#include <bitset>

#include "base/data/bytes.h"

namespace ferry {

// One run of a task may cut a contiguous piece at any multiple of this, and divert some of the blocks.
inline constexpr std::uint64_t kBlockBytes = 64 * KiB;
inline constexpr std::uint32_t kWindowParts = 256;

// Names the parts that one write adds. Outside a task it is empty. An exact sum then has its era in `task`, and a bit
// for each of its writers in `check` (lib/collectives/untold_sums.h).
struct Receipt {
  std::uint64_t task = 0;       // Its number, plus one that is drawn for its pool.
  std::uint32_t cell : 20 = 0;  // Which holds the task (lib/tasks/cell.h).
  std::uint32_t parts : 11 = 0;
  std::uint32_t inexact : 1 = 0;  // An exact sum left its range elsewhere. A get with this asks about an era.
  std::uint32_t first = 0;
  std::uint32_t window = 0;  // Where that begins. Every earlier part is durable, wherever it went.
  std::uint32_t unused = 0;
  std::uint64_t check = 0;  // A hash of where the task has added so far, up to the end of the whole piece.

  bool is_empty() const { return parts == 0; }
  std::uint32_t end() const { return first + parts; }
  bool is_in_window() const { return end() - window <= kWindowParts; }
  // Whether one receipt can stand for both, so that their writes may be merged.
  bool is_followed_by(const Receipt& next) const {
    return task == next.task && window == next.window && end() == next.first && parts + next.parts < 1 << 11;
  }
  void extend(const Receipt& next) {
    parts += next.parts, check = next.check | (is_empty() ? check : 0);
    inexact |= next.inexact;
  }
  // If this is for a row that begins at offset `start`, the one for its bytes `from` to `to`, cut between blocks.
  Receipt of_blocks(std::uint64_t start, std::uint64_t from, std::uint64_t to) const {
    if (is_empty()) return *this;
    Receipt some = *this;
    some.first += from / kBlockBytes - start / kBlockBytes;
    some.parts = (to - 1) / kBlockBytes - from / kBlockBytes + 1;
    return some;
  }
};

// The sum of all receipts that one shard has had for one task.
struct TaskTally {
  std::uint64_t task = 0;
  std::uint32_t window = 0;
  std::uint32_t end = 0;  // Beyond the window, the shard has each part below this whose home it is.
  std::uint64_t check = 0;
  std::uint32_t cell : 31 = 0;
  std::uint32_t inexact : 1 = 0;  // Only in the answer to a get: what the gate remembers.
  std::uint32_t unused = 0;
  std::bitset<kWindowParts> in_window;

  // A cell gets another task only once the last has counted in full. So that one's tally is of no more use.
  void add(const Receipt& receipt) {
    if (receipt.task != task || receipt.window > window)
      *this = {.task = receipt.task, .window = receipt.window, .cell = cell};
    for (std::uint32_t part = receipt.first; part != receipt.end(); ++part)
      if (part - window < kWindowParts) in_window.set(part - window);
    if (receipt.end() > end) end = receipt.end(), check = receipt.check;
  }
  // In any order, and any number of times. A cell's tasks rise, and a window covers all that earlier ones say.
  void merge(const TaskTally& other) {
    const auto later = other.task != task ? std::int64_t(other.task - task) : std::int64_t{other.window} - window;
    if (other.end == 0 || (later < 0 && end != 0)) return;
    if (later != 0 || end == 0) *this = other;
    in_window |= other.in_window;
    if (other.end > end) end = other.end, check = other.check;
  }
};
// What is set aside for one, with its row in a table.
inline constexpr std::uint64_t kTallyRoom = 72;
static_assert(sizeof(TaskTally) < kTallyRoom);

}  // namespace ferry
