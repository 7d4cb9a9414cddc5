// What an agent will need, as far as that can be told before its job has started.
#pragma once

#include <thread>

#include "base/config/settings.h"
#include "core/view/lane_count.h"
#include "net/strangers.h"

namespace ferry {

inline constexpr std::uint64_t kSpareDescriptors = 64;

struct JobOutline {
  std::uint32_t all_nodes = 1, nodes_here = 1, ranks_per_node = 1;
};

// The view makes the real choice, from what the agents report.
inline std::uint64_t likely_lanes(const JobOutline& job, const Settings& settings) {
  if (settings.lanes != 0) return settings.lanes;
  return default_lanes({.cores = std::thread::hardware_concurrency() / job.nodes_here,
                        .ranks = job.ranks_per_node,
                        .links_are_cores = job.nodes_here > 1 && job.nodes_here == job.all_nodes,
                        .nodes = job.nodes_here});
}

// Each lane may dial, and be dialled by, every other node.
inline std::uint64_t descriptors_of_agent(const JobOutline& job, const Settings& settings) {
  const std::uint64_t nodes = job.all_nodes;
  const std::uint64_t ranks = job.ranks_per_node;
  const std::uint64_t lanes = likely_lanes(job, settings);
  const std::uint64_t remote_ranks = (nodes - 1) * ranks;
  const std::uint64_t of_ranks = remote_ranks <= settings.direct_gets ? lanes * remote_ranks : 0;
  const std::uint64_t exit_watches = 2 * std::min(nodes, std::uint64_t{4} * settings.mirror_width);
  const std::uint64_t usual = exit_watches + (lanes * (2 * nodes + 1)) + (2 * ranks) + of_ranks + kSpareDescriptors;
  // Conductors have few partners. But around a wide cut each may call every node twice, and be called by it.
  return std::max<std::uint64_t>(usual + (3 * nodes), with_strangers(usual));
}

}  // namespace ferry
