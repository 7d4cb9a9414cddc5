// Agrees on whether a new segment can use a shard for sums or for a ledger. The job gets those only when it needs them.
// They are only for speed, so no allocation waits long for the event log. See journal/shards-for-sums.md.
#pragma once

#include <thread>

#include "lib/collectives/rounds.h"

namespace ferry {

// The view opens no shard while one lacks its second copy.
inline void await_opening(const Attachment& attachment, ShardId shard) {
  const NodeHeader& header = attachment.memory().header();
  const auto may_come = [&] {
    return header.shards_at_risk.get() == 0 && !header.unprotected && Clock::now() < header.in_job_until.load();
  };
  Timeout timeout(attachment.settings().lease);
  while (!attachment.memory().has(shard) && may_come() && timeout.check(attachment) == FERRY_OK)
    std::this_thread::sleep_for(nap_after(timeout.waited(), 100us));
}

// Whether a shard that the segment would use is lost, and its rank's general one is not. A restore gives parts to the
// failed too, and they have no vote.
inline bool is_any_lost_alone(const Attachment& attachment, ShardId shard) {
  const auto is_lost_alone = [&](Rank rank) {
    return attachment.is_lost(shard_of(rank, kind_of(shard))) && !attachment.is_lost(shard_of(rank));
  };
  for (std::uint32_t rank = 0; kind_of(shard) == ShardKind::sums && rank < attachment.ranks(); ++rank)
    if (is_lost_alone(Rank{rank})) return true;
  return is_lost_alone(owner_of(shard));
}

// For the whole job. It takes one round, or two if some node does not know the shard yet. A round waits for the lanes
// of each node to have its view, so they all know the shard if `is_usable`.
inline Status open_further_shard(const Attachment& attachment, Rounds& rounds, ShardId shard, bool& is_usable) {
  constexpr std::uint64_t kIsUnknown = 1, kIsUnfit = 2;
  const NodeMemory& memory = attachment.memory();
  const auto vote = [&] {
    const bool is_lost = is_any_lost_alone(attachment, shard);
    // Where a ulimit bounds the heap, segments may have left no room for more gates.
    const bool is_unfit = is_lost || memory.shape().cramped_by != 0;
    rounds.flags = is_unfit ? kIsUnfit : memory.has(shard) ? 0 : kIsUnknown;
    return rounds.run();
  };
  is_usable = false;
  if (memory.shape().nodes == 1) return FERRY_OK;
  if (const Status status = vote()) return status;
  if (rounds.flags == kIsUnknown) {
    if (rounds.first_survivor() == attachment.rank()) {
      memory.header().wanted_shard = shard;
      attachment.ring(NodeHeader::kConductor);
    }
    await_opening(attachment, shard);
    if (const Status status = vote()) return status;
  }
  is_usable = std::exchange(rounds.flags, 0) == 0;
  return FERRY_OK;
}

}  // namespace ferry
