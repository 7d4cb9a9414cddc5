// A round waits only for the nodes of the ranks that it counts. Other nodes hold shards too, and until they have heard
// that a reader was expelled, they vouch for its sealed gets (core/lane/vouchers.h).
#pragma once

#include "lib/collectives/late_writes.h"
#include "lib/collectives/rounds.h"

namespace ferry {

// After the round of an unsealing. Once it returns, some holder of each general shard knows of every node that has
// failed.
inline void tell_absent_holders(const Rounds& rounds, const Attachment& attachment, Rma& rma) {
  const auto any_rank = [&](const auto& holds) {
    for (Rank rank{0}; raw(rank) < attachment.ranks(); rank = Rank{raw(rank) + 1})
      if (holds(rank)) return true;
    return false;
  };
  if (!any_rank([&](Rank rank) { return attachment.node_failed_at(rank) != 0; })) return;
  for (Rank owner{0}; raw(owner) < attachment.ranks(); owner = Rank{raw(owner) + 1}) {
    const NodeId primary = attachment.memory().entry(shard_of(owner)).primary;
    const auto was_counted_there = [&](Rank rank) {
      return attachment.memory().entry(rank).home == primary && !rounds.went_without(rank);
    };
    if (!was_counted_there(owner) && !any_rank(was_counted_there)) ask_for_tally(shard_of(owner), {}, rma);
  }
}

}  // namespace ferry
