// What becomes of declared inputs (declared.h) at a process's first entry point.
#pragma once

#include "lib/collectives/rounds.h"

namespace ferry {

// For the job's first ranks. Gives the `list` that newcomers must match. It throws only before a round.
Status agree_on_inputs(const Attachment& attachment, Rounds& rounds, std::vector<std::byte>& list);

// For a newcomer. One that may have read an input while it changed ends here as in a crash, and so is started again.
Status compare_inputs(const Attachment& attachment, Bytes list);

}  // namespace ferry
