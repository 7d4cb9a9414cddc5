// What the ranks of a node share about how many of them should work on the open pool (lib/tasks/resting.h).
// All of it is only advice, so updates may be lost.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time/clock.h"

namespace ferry {

struct alignas(64) Shift {
  std::atomic<std::uint32_t> most_at_work;  // 0 unless the node is slow.
  std::atomic<std::uint32_t> slow_claims;   // In a row, of any of its ranks.
  std::atomic<Instant> rests_until;         // Unless some rank claims again before.
  std::atomic<bool> has_run_out;            // Some rank has found the counter used up.
  // These two are shared with the agent (core/conductor/shedding.h).
  std::atomic<bool> is_open;  // There is such a pool.
  std::atomic<bool> is_late;  // The node is slow, and messages still wait for it.
};

}  // namespace ferry
