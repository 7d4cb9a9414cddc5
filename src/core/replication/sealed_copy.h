// A copy of a shard as a source of sealed bytes, whatever its role. See memory/ops/seal.h.
#pragma once

#include "core/replication/lender.h"

namespace ferry {

// Answers a get that carries a seal, or refuses it. `copy` is this lane's whole copy of the shard, or null, and
// so may its `lender` be.
void answer_sealed_get(LaneContext& context, const Replica* copy, Lender* lender, NodeId from, const wire::Get& get,
                       Bytes runs);

// Lets this node's ranks read sealed segments from the copy, if it is good for that and has no primary to do so.
// Replica::close_mirror must be called before a new view changes what the copy is used for.
void offer_sealed_segments(LaneContext& context, ShardId shard, Replica& copy);

}  // namespace ferry
