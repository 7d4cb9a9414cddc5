// Collectives on the program's own data, of any length. They may take several rounds, and ranks may fail in between.
// Their results are those of the last round's survivors all the same, and are stored whole or not at all.
//
// Each throws only before its first round.
#pragma once

#include "lib/collectives/rounds.h"

namespace ferry {

Status allreduce(Rounds& rounds, MutableBytes values, ferry_type type, Combine combine);
// Gives FERRY_ERR_LOST if the root has failed.
Status broadcast(Rounds& rounds, Rank caller, Rank root, MutableBytes data);
// `all` has a block for each of the `members`, in their order, and that of a failed one is zeroed. No members stand for
// the whole job. `mine` may lie anywhere, even in `all`.
Status allgather(Rounds& rounds, Rank caller, std::span<const int> members, Bytes mine, MutableBytes all);

}  // namespace ferry
