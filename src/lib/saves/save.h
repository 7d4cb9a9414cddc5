// Writes segments to disk. Every rank writes its own parts at the same time, and the survivors those of the failed.
#pragma once

#include "lib/saves/format.h"
#include "lib/saves/steps.h"

namespace ferry {

// Collective in the team, after a round in which all of it fenced. If a rank fails meanwhile, the others begin again.
Status save_segments(const Attachment& attachment, Rma& rma, Rounds& rounds, const Team& team,
                     std::span<const Segment* const> segments, Bytes state, const std::filesystem::path& path);

}  // namespace ferry
