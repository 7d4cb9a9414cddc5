// ARMCI names remote memory by pointers, and ferry by (segment, rank, offset).
//
// A part on the caller's node has its real address, because programs load and store through it. Any other part gets a
// pointer that no process can follow, and that spells out its array and offset.
#pragma once

#include <optional>

#include "armci/job.h"

namespace ferry::armci {

// These are collective over the group. They fence and meet first, since MPI makes no progress inside ferry.
// If there is no room, the first ends the job, and the second gives nothing on every member.
ferry_segment allocate_segment(std::size_t bytes, const ARMCI_Group& group);
std::optional<ferry_segment> try_segment(std::size_t bytes, const ARMCI_Group& group);
void free_segment(ferry_segment segment, const ARMCI_Group& group);

// Ends the job unless `pointer` and the `bytes` from there on lie in one of the rank's arrays.
ferry_address locate(const void* pointer, std::size_t bytes, int rank);

// Drops the records, when ferry_finalize is about to free the memory.
bool has_arrays(const ARMCI_Group& group);  // Of just those ranks. All of them get the same answer.

void forget_memory();

}  // namespace ferry::armci
