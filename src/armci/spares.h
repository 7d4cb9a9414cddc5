// Programs on Global Arrays make and destroy the same small temporaries thousands of times. So the last few segments
// that the whole job freed are kept, and one is used again if it has just the size that each rank asks for. That saves
// the agents' round, and the page faults of every process on the node.
//
// All of these are collective over the world, and every rank has the same list.
#pragma once

#include <optional>

#include "armci/job.h"

namespace ferry::armci {

// Nobody may be using the segment any more. It is freed if it is large.
void keep_spare(ferry_segment segment);
// A barrier. The segment is zeroed.
std::optional<ferry_segment> take_spare(std::size_t bytes);
// Returns whether there were any.
bool free_spares();
void forget_spares();  // When ferry_finalize is about to free them.

}  // namespace ferry::armci
