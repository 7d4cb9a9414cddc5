// A rank that waits in a collective, ours or MPI's, cannot tell a slow rank from a silent node. So each node watches
// the next in a ring, from a thread of its first rank, and complains or ends the job as any other wait would.
#pragma once

namespace ferry::armci {

void start_watching();  // Collective.
void stop_watching();

}  // namespace ferry::armci
