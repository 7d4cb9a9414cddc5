// A node's partners, as evidence about that node itself. One that loses most of its witnesses is probably at fault.
//
// Nodes that fail together are one witness, so each other machine counts once. The node's own machine is heard without
// any link, and counts only if a single other one is left: it then tells a fault of the node from one of the link.
// On one machine, and for a lone node that faces one machine, each partner counts by itself.
// Where the other machines are in several zones, all of this goes for zones instead.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/view/zones.h"

namespace ferry {

class Witnesses {
 public:
  Witnesses(const View& view, NodeId self, const std::vector<NodeId>& partners) {
    std::map<std::uint64_t, std::vector<NodeId>> machines;
    for (const NodeId node : partners) machines[view.node(node).machine].push_back(node);
    const std::uint64_t own = view.node(self).machine;
    if (machines.size() - machines.contains(own) > 1) machines.erase(own);
    std::map<Zone, std::vector<NodeId>> zones;
    for (const NodeId node : partners)
      if (view.are_apart(node, self)) zones[view.node(node).zone].push_back(node);
    if (zones.size() > 2) zones.erase(view.node(self).zone);
    if (zones.size() > 1)
      for (auto& [zone, nodes] : zones) witnesses_.push_back(std::move(nodes));
    else if (machines.size() > 1)
      for (auto& [machine, nodes] : machines) witnesses_.push_back(std::move(nodes));
    else
      for (const NodeId node : partners) witnesses_.push_back({node});
  }

  std::size_t size() const { return witnesses_.size(); }
  bool are_several() const { return size() > 1; }

  // What holds for most of a witness's nodes holds for that witness.
  std::size_t count(const auto& holds) const {
    return std::ranges::count_if(witnesses_, [&](const std::vector<NodeId>& nodes) {
      return 2 * std::size_t(std::ranges::count_if(nodes, holds)) > nodes.size();
    });
  }
  bool most(const auto& holds) const { return 2 * count(holds) > size(); }

 private:
  std::vector<std::vector<NodeId>> witnesses_;
};

}  // namespace ferry
