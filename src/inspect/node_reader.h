// Reads a node's memory from outside. It takes no lock and asks nothing of the node, so a stopped agent is no obstacle.
// The memory changes meanwhile, so no place or length that it holds is followed unchecked.
#pragma once

#include "inspect/snapshot.h"
#include "memory/node/node_memory.h"

namespace ferry::inspect {

Waiter::For purpose_of(const Action& action);  // Of an op that a rank waits for.
NodeReport read_node(const NodeMemory& memory, bool agent_is_stopped);
ViewReport read_view(const NodeMemory& memory);

}  // namespace ferry::inspect
