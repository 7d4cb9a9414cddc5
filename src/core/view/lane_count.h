// How many lanes each agent gets, unless the user says. journal/full-nodes.md, journal/engine.md and journal/crew.md
// have the measurements.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace ferry {

struct LaneFacts {
  std::uint32_t cores = 1;       // One node's share of its machine's.
  std::uint32_t ranks = 1;       // On one node.
  bool links_are_cores = false;  // There are several nodes, and all are on one machine.
  std::uint32_t nodes = 1;       // On this machine.
};

// On a network, more lanes mean more connections that compete for one link. So lanes get the cores that ranks leave,
// and at least a sixth. Within one machine a link is as fast as the cores that copy into it, and a rank that waits
// leaves its core to a lane. So if each rank has a core, each gets a lane.
//
// Either way, one lane keeps up with only so many ranks. A wide node gets more, for up to half of its cores, and
// within one machine the most if each has a core. There a busy node can also use the cores of the others. So it gets
// lanes for their ranks too, while the machine's connections stay few: each more makes the batches on all smaller.
// Each lane also has its own queues, so a node with fewer ranks than one lane can serve gets none for that.
constexpr std::uint32_t default_lanes(const LaneFacts& node) {
  constexpr std::uint32_t kMostOnANetwork = 4, kMostInAMachine = 8, kRanksOfALane = 16;
  if (node.links_are_cores && node.ranks <= node.cores) return std::min(node.ranks, kMostInAMachine);
  if (node.links_are_cores && node.ranks >= 2 * kRanksOfALane && node.cores >= kMostInAMachine) return kMostInAMachine;
  const std::uint32_t spare = node.cores - std::min(node.cores, node.ranks);
  const std::uint32_t by_cores = std::clamp(std::max(spare, node.cores / 6), 1u, std::min(kMostOnANetwork, node.ranks));
  const std::uint32_t own = std::max(by_cores, std::min({node.ranks / kRanksOfALane, node.cores / 2, kMostInAMachine}));
  if (!node.links_are_cores || node.nodes < 2 || node.cores < 2 || node.ranks < kRanksOfALane) return own;
  constexpr std::uint32_t kFewest = 4, kConnections = 600;
  const std::uint32_t others = node.nodes - 1;
  const std::uint32_t wanted = std::clamp(others * node.ranks / kRanksOfALane, kFewest, kMostInAMachine);
  const std::uint32_t allowed = std::bit_floor(std::min({wanted, node.ranks, kConnections / node.nodes / others}));
  return std::max(own, allowed);
}

}  // namespace ferry
