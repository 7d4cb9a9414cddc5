// Which mirrors the nodes with slow links have handed to others. core/conductor/dealing.h decides how many.
//
// A dealt shard has a `host` in place of its buddy, and Moves takes its mirror there. A host protects the shard as well
// as the buddy does, and a node's shards have no more of both together than JobRules::mirror_width. Each change costs
// a copy, so hosts stay as they are wherever that will do.
#pragma once

#include <span>
#include <vector>

#include "base/job/ids.h"

namespace ferry {

class View;

inline constexpr std::int32_t kAllMirrors = 16;  // The unit of NodeInfo::dealt.

// Both lists are by rank. Brings `hosts` in line with each NodeInfo::dealt, as far as there are nodes to take mirrors.
void deal_mirrors(const View& view, std::span<const NodeId> buddies, std::vector<NodeId>& hosts);

}  // namespace ferry
