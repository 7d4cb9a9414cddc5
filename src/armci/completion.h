// Non-blocking transfers in flight, fences and barriers.
#pragma once

#include "armci/job.h"

namespace ferry::armci {

// Keeps a live request until its handle, which may be null, or its target is waited for.
void remember(ferry_request request, int target, armci_hdl_t* handle);

void wait_for(ferry_request& request);
void fence_all();
void barrier(const ARMCI_Group& group);  // Begins with fence_all.

}  // namespace ferry::armci
