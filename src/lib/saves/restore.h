// The collectives that bring a save back. Each gives the same status on every rank.
#pragma once

#include "lib/saves/format.h"
#include "lib/saves/steps.h"

namespace ferry {

// Gives every rank the same save from `saved.path`, or leaves `saved.attempt` at 0 if there is none.
Status open_together(Steps& steps, Rounds& rounds, Saved& saved);
void open_alone(Saved& saved);  // The same without a job. It throws what goes wrong.

// Every rank reads its own part at the same time, and the survivors those of the failed. The segment has just been
// allocated as the manifest says. After an error it holds garbage, and must be freed.
Status restore_segment(const Attachment& attachment, Rma& rma, Rounds& rounds, const Saved& saved, std::size_t index,
                       Segment& segment);

}  // namespace ferry
