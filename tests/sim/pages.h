// The simulator links its own memory/pages.h in place of the kernel's: private memory, and no calls to reserve it.
#pragma once

#include "memory/pages.h"

namespace ferry::sim {

// While this is set, reserve_pages fails. It is set for the length of a step on a machine that is full.
inline bool memory_is_short = false;

}  // namespace ferry::sim
