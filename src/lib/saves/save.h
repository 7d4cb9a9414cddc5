// Writes a segment to disk. Every rank writes its own part at the same time, and the survivors those of the failed.
#pragma once

#include "lib/saves/format.h"
#include "lib/saves/steps.h"

namespace ferry {

// Collective among the segment's ranks, after a round in which all of them fenced. If one fails meanwhile, the others
// begin again.
Status save_segment(const Attachment& attachment, Rma& rma, Rounds& rounds, const Segment& segment,
                    const SaveFolder& folder);

}  // namespace ferry
