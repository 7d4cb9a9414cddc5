// A copy of a shard as a source of sealed bytes, whatever its role. See memory/ops/seal.h.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

// Answers a get that carries a seal, or refuses it. `copy` is this lane's whole copy of the shard, or null.
void answer_sealed_get(LaneContext& context, const Replica* copy, NodeId from, const wire::Get& get, Bytes runs);

// Lets this node's ranks read sealed segments from the copy, if it is good for that and has no primary to do so.
// Replica::close_mirror must be called before a new view changes what the copy is used for.
void offer_sealed_segments(LaneContext& context, ShardId shard, Replica& copy);

}  // namespace ferry
