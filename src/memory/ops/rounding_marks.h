// What one copy of a shard remembers of exact sums that have left their range, since their writers may not live to
// tell. A rank sets the mark before it stores the rounded element. Nothing but a later era or pool outdates one.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "memory/ops/receipt.h"

namespace ferry {

struct RoundingMarks {
  std::atomic<bool> inexact_task;  // Of the open pool.
  // The latest era of another such write, by the bit of its writer (lib/collectives/untold_sums.h).
  std::array<std::atomic<std::uint64_t>, 32> inexact_eras;

  void note_inexact(const Receipt& of_write) {
    if (!of_write.is_empty()) return inexact_task.store(true);
    for (std::uint32_t writers = of_write.check; writers != 0; writers &= writers - 1) {
      auto& latest = inexact_eras[std::countr_zero(writers)];
      for (auto era = latest.load(); era < of_write.task;) latest.compare_exchange_weak(era, of_write.task);
    }
  }
  [[nodiscard]] bool has_inexact_sum_since(std::uint64_t era, std::uint32_t writers) const {
    for (; writers != 0; writers &= writers - 1)
      if (inexact_eras[std::countr_zero(writers)] >= era) return true;
    return false;
  }
};

}  // namespace ferry
