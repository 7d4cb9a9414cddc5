// The simulator links its own memory/pages.h in place of the kernel's: private memory, and no calls to reserve it.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "memory/pages.h"

namespace ferry::sim {

// While this is set, reserve_pages fails. It is set for the length of a step on a machine that is full.
inline bool memory_is_short = false;

// Told of pages while they still hold their bytes.
inline std::function<void(Bytes)> before_discard;

}  // namespace ferry::sim
