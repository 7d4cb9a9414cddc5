// Writes to bytes that the rank has open for writing. In unmirrored memory that is open in place, the rank stores their
// outcome itself, and sends nothing. So such a write waits no longer than any other, and never lands on a later store.
#pragma once

#include "lib/rma/outcome.h"

namespace ferry {

// Issues the write, whole or not at all. Its rows outside such accesses go as they are.
Status write_around(Writer& writer, const Target& target, const Write& write, const Patch& patch, Outcomes& outcomes);

// As Writer::atomic, for one whose element held `before`.
Status atomic_in_place(Writer& writer, const Target& target, Outcome& outcome, std::int64_t before, std::int64_t* old);

}  // namespace ferry
