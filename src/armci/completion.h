// Non-blocking transfers in flight, fences and barriers.
#pragma once

#include "armci/meeting.h"

namespace ferry::armci {

// Keeps a live request until its handle, which may be null, or its target is waited for.
void remember(ferry_request request, int target, armci_hdl_t* handle);

void wait_for(ferry_request& request);
void fence_all();
// Fences, and sets the purpose. What follows must meet or combine before it calls a collective of MPI's.
void begin_collective(Collective collective, std::initializer_list<int> arguments = {});
void barrier(const ARMCI_Group& group, Collective collective = Collective::barrier);  // That, and a meeting.

// Whether this thread has called ARMCI_AllFence since its last collective.
bool follows_all_fence();

}  // namespace ferry::armci
