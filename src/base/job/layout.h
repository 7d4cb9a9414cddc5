#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/job/ids.h"

namespace ferry {

// Where each rank was started. It never changes.
class Layout {
 public:
  explicit Layout(std::span<const std::uint32_t> node_of) : ranks_on_(*std::ranges::max_element(node_of) + 1) {
    for (std::uint32_t node : node_of) {
      ranks_on_[node].push_back(Rank(home_.size()));
      home_.push_back(NodeId{node});
    }
  }

  std::uint32_t ranks() const { return home_.size(); }
  std::uint32_t nodes() const { return ranks_on_.size(); }
  NodeId home(Rank rank) const { return home_[raw(rank)]; }
  std::span<const Rank> ranks_on(NodeId node) const { return ranks_on_[raw(node)]; }
  // The rank's position among those of its node.
  std::uint32_t local_rank(Rank rank) const {
    const auto neighbours = ranks_on(home(rank));
    return std::ranges::lower_bound(neighbours, rank) - neighbours.begin();
  }

 private:
  std::vector<NodeId> home_;
  std::vector<std::vector<Rank>> ranks_on_;
};

}  // namespace ferry
