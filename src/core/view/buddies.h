// Chooses buddies where node numbers cannot: across zones, and when a node joins late or in another zone than before.
//
// A buddy is as far from its shard's home as any node is, and each node mirrors as many shards as any other, as far as
// that allows. A node's shards have at most JobRules::mirror_width buddies.
#pragma once

#include <vector>

#include "core/view/zones.h"

namespace ferry {

class Buddies {
 public:
  Buddies(const View& view, std::vector<NodeId>& by_rank);

  void spread_over_zones();  // At the start. It does nothing unless the live nodes are in several.
  void take_in(NodeId id);   // It has just joined. Few buddies change, since each change costs a copy.

 private:
  // Ranks of one node that have the same buddy.
  struct Group {
    NodeId home;
    std::vector<Rank> ranks;
  };

  NodeId buddy_of(const Group& group) const { return by_rank_[raw(group.ranks.front())]; }
  void assign(const Group& group, NodeId buddy);
  bool relieve_another(NodeId id);  // Returns whether it has taken a group over.

  const View& view_;
  std::vector<NodeId>& by_rank_;
  std::vector<NodeId> live_;
  std::vector<Group> groups_;      // Of the nodes that have ever joined.
  std::vector<std::size_t> load_;  // By node: the ranks whose buddy it is.
};

}  // namespace ferry
