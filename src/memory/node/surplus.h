// A machine's memory has one account, and the kernel keeps it.
//
//   taken     What progress needs from the start (NodeFile::take_least_memory), and segments and their copies.
//   surplus   What only saves time: further bounce buffers, the cache, and the heap's shelf.
//   slack     What neither may take (memory/pages/pages.h). The agents' queues fit themselves into half of it.
//   queues    What their least size exceeds that half by. Only a repair may take it.
//
// Surplus is borrowed only while the machine has plenty. It counts as room, and is recalled when an allocation, a
// repair or another program needs that room. To add a kind, ask may_borrow before it grows, count it in
// `spare_without`, and free it in `give_back_some`.
#pragma once

#include "memory/node/node_memory.h"

namespace ferry {

// For any process of the node. The first is spare_memory, less the room that is kept for queues.
std::uint64_t spare_beside_queues(const NodeMemory& memory);
bool may_borrow(const NodeMemory& memory, std::uint64_t bytes);
// The lanes then give the surplus back, once they are awake.
inline void recall_surplus(const NodeMemory& memory) { memory.header().is_recalled = true; }
std::uint64_t surplus_of(const NodeMemory& memory);  // This node's cache and further buffers.
// What the machine could spare if this node's cache and further buffers were given back.
std::uint64_t spare_with_surplus(const NodeMemory& memory);
// The same, without the least buffers and queues. A refused repair can lose data, and a full machine only a rank.
std::uint64_t spare_for_copies(const NodeMemory& memory);

// As can_spare (memory/pages/pages.h), for memory that a rank takes itself. It first shrinks the cache, if that helps.
bool make_room(const NodeMemory& memory, std::uint64_t bytes);

// For the agent: whether there is a recall, or the cache must pay back; and one short step of either, which returns
// whether more is left.
inline bool owes_memory(const NodeMemory& memory) {
  return memory.header().is_recalled || memory.header().cache_pages_owed > 0;
}
bool give_back_some(const NodeMemory& memory);
// For whoever has the rank's ExtraBuffers to itself. It leaves them idle.
void discard_extra_buffers(const NodeMemory& memory, std::uint32_t local_rank);

}  // namespace ferry
