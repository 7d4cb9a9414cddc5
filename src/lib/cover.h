// What a fence of the program must do about a write.
#pragma once

#include <cstdint>

namespace ferry {

// All but the first are *unseen*: no rank can read them before their pool or phase ends. So they need not follow what
// went to the same target by another shard, and later writes need not follow them. A collective waits for them all.
// But heirs read outputs. Where there may be some, a task's sums keep their order, and are never waived.
enum class Cover : std::uint8_t {
  ordinary,  // It waits.
  awaited,   // It waits. This is a task's sum that cannot be parked.
  parkable,  // It waits, or parks a copy (lib/rma/parking.h).
  parked,    // Nothing more, since a copy is durable.
  waived,    // Nothing. This is the library's own, or a sum of a task that runs ahead.
};

}  // namespace ferry
