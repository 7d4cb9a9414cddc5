// Shares out the new copies that a lost machine calls for, so that no link has more to take in than it must.
//
// The job waits for the busiest link. What each machine must send is given: the other copies of what was lost. Links
// carry as much one way as the other, so it costs no time if a machine also takes in that many, whatever its speed.
// journal/repairs-first.md has the figures.
//
// Each primary chooses by itself, and at its own moment. So all work out the same plan from where the shards belong,
// which no failover changes. For a shard that was elsewhere, there is no plan.
#pragma once

#include "core/view/view.h"

namespace ferry {

// As View::choose_mirror, for a shard that has lost its other holder. The result is no nearer to the primary.
NodeId share_out_repair(const View& view, Rank rank, NodeId primary, const std::function<bool(NodeId)>& usable);

}  // namespace ferry
