// A few nodes that stand for all the others, when a node wants to know how good its own link is.
#pragma once

#include <algorithm>
#include <vector>

#include "core/view/view.h"

namespace ferry {

// At most `count` live nodes of other machines that are not vacating, evenly spread, and different for each `self`.
inline std::vector<NodeId> sample_of_others(const View& view, NodeId self, std::size_t count) {
  const std::uint32_t nodes = view.layout().nodes();
  std::vector<NodeId> all, sample;
  for (std::uint32_t step = 1; step < nodes; ++step) {
    const NodeId node{(raw(self) + step) % nodes};
    if (view.is_live(node) && view.are_apart(node, self) && !view.is_vacating(node)) all.push_back(node);
  }
  count = std::min(count, all.size());
  for (std::size_t i = 0; i < count; ++i) sample.push_back(all[i * all.size() / count]);
  return sample;
}

}  // namespace ferry
