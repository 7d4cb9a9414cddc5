// Which writes are those of a pool's visitors (memory/ops/tally_plan.h). Such a write may have to wait for a place for
// its tally, and only the primary's lane can tell. So no rank puts one into the local log, where it cannot be refused.
#pragma once

#include <atomic>

#include "memory/ops/receipt.h"

namespace ferry {

// The open pool's TallyPlan::resident. One pool is open at a time, and it sets this before its first task.
inline std::atomic<std::uint32_t> first_visitor_cell;

inline bool is_of_visitor(const Receipt& receipt) {
  return !receipt.is_empty() && receipt.cell >= first_visitor_cell.load(std::memory_order_relaxed);
}

}  // namespace ferry
