// Barriers and reductions. The ranks of a node meet in shared memory, and only the first of each calls MPI.
//
// They are not ferry's own collectives, because MPI must make progress meanwhile: otherwise a rank that waits for a
// message from here would never arrive.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "armci/job.h"

namespace ferry::armci {

// Collective. Without it, and for groups smaller than the world, every rank calls MPI.
void open_meeting_place();
void close_meeting_place();  // When ferry_finalize is about to free it.

enum class Collective : std::uint8_t { barrier, broadcast, reduction, selection, allocation, freeing, grouping };
// What this thread meets for from now on, and the arguments that all members must share.
void set_purpose(Collective collective, std::initializer_list<int> arguments);

// Neither fences. Both end the job if the members' purposes differ.
void meet(const ARMCI_Group& group);
void combine(const ARMCI_Group& group, void* values, int count, MPI_Datatype type, MPI_Op reduction);

}  // namespace ferry::armci
