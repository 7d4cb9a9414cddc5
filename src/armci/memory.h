// ARMCI names remote memory by pointers, and ferry by (segment, rank, offset).
//
// A part on the caller's node has its real address, because programs load and store through it. Any other part gets a
// pointer that no process can follow, and that spells out its array and offset.
#pragma once

#include <optional>

#include "armci/job.h"

namespace ferry::armci {

// Collective over the group. Ends the job if there is no room.
ferry_segment allocate_segment(std::size_t bytes, const ARMCI_Group& group);
// Collective over the world, whose ranks must have met. Gives nothing, on every rank, if there is no room.
std::optional<ferry_segment> try_world_segment(std::size_t bytes);

// Ends the job unless `pointer` and the `bytes` from there on lie in one of the rank's arrays.
ferry_address locate(const void* pointer, std::size_t bytes, int rank);

// Drops the records, when ferry_finalize is about to free the memory.
void forget_memory();

}  // namespace ferry::armci
