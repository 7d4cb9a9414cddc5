// ARMCI names remote memory by pointers, and ferry by (segment, rank, offset).
//
// A part on the caller's node has its real address, because programs load and store through it. Any other part gets a
// pointer that no process can follow, and that spells out its segment and offset; so nothing is kept for remote ranks.
#pragma once

#include "armci/job.h"

namespace ferry::armci {

// Collective over the group.
ferry_segment allocate_segment(std::size_t bytes, const ARMCI_Group& group);

// Ends the job if `pointer` is in none of the rank's allocations.
ferry_address locate(const void* pointer, int rank);

// Drops the records, when ferry_finalize is about to free the memory.
void forget_memory();

}  // namespace ferry::armci
