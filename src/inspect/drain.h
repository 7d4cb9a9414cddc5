// Draining a node from outside the job: whether it can be done, and how the order gets there.
//
// Only agents can append to the event log. So the order is left in the memory of one of them, which proposes it.
#pragma once

#include "inspect/snapshot.h"

namespace ferry::inspect {

struct DrainOrder {
  std::uint32_t node = 0;
  enum What : std::uint32_t { drain, undo, give_up } what = drain;
  std::uint32_t via = 0;  // The node whose agent is to propose it.
};

// Why the node's shards and mirrors could not all move to others and be as well protected there. Empty if they could.
std::string obstacle_to_draining(const Snapshot& job, std::uint32_t node);

// Does nothing unless the agent of `order.via` is one of those that were seen.
void deliver(const DrainOrder& order, const Snapshot& seen_here);

}  // namespace ferry::inspect
