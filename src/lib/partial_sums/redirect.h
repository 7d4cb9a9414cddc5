// The stage above write during an accumulate-only phase. It changes only addresses: the part of an accumulate that
// falls into a hot block goes to that block's partial sum on this node, and the rest goes where the caller said.
#pragma once

#include "lib/partial_sums/slots.h"

namespace ferry {

// As Writer::write, for an accumulate whose sums may be made in any order.
Status accumulate_in_phase(Writer& writer, PartialSums& sums, const Write& write, const Patch& patch);
// The same for one piece, as PiecewiseWrite::add.
bool add_in_phase(PiecewiseWrite& out, PartialSums& sums, const Write& write, const Piece& piece);

}  // namespace ferry
