// Which rank should have a pool's counter. Every claim waits for both of its holders.
// journal/round-trips-of-a-claim.md has the figures.
#pragma once

#include <bit>

#include "memory/node/node_memory.h"

namespace ferry {

// For a rank of this node. It grows by one whenever the waits of those holders double, and is 0 on healthy networks.
// A shard for a counter is never closed, so a rank that has one counts as twice as quick.
inline std::uint64_t slowness_of_counter(const NodeMemory& memory, Rank rank, Duration lease) {
  const ShardId ledger = shard_of(rank, ShardKind::ledger);
  const bool has_ledger = memory.has(ledger);
  const ShardEntry& shard = memory.entry(has_ledger ? ledger : shard_of(rank));
  Duration wait{};
  for (const NodeId holder : {shard.primary.load(), shard.mirror.load()})
    wait += memory.entry(holder != kNoNode && memory.entry(holder).is_timed ? holder : memory.shape().node).mean_wait;
  return std::bit_width(std::uint64_t(std::max(wait, {}) * (has_ledger ? 64 : 128) / lease));
}

}  // namespace ferry
