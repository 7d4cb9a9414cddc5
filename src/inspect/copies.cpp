#include "inspect/copies.h"

#include "inspect/diagnosis.h"

namespace ferry::inspect {
namespace {

bool any_rank(const Snapshot& job, bool RankReport::*property) {
  for (const auto& [id, node] : job.nodes)
    for (const RankReport& rank : node.ranks)
      if (rank.*property) return true;
  return false;
}

}  // namespace

Copies copies_of(const Snapshot& job) {
  Copies copies;
  if (any_rank(job, &RankReport::has_used_unmirrored)) copies.unmirrored_lost = job.view.ranks_of_lost_nodes;
  for (const auto& [id, node] : job.nodes)
    for (const RankReport& rank : node.ranks) {
      if (!job.view.ranks_of_lost_nodes.contains(rank.rank)) copies.unmirrored += rank.unmirrored_bytes;
      const auto shard = job.view.shards.find(rank.rank);
      if (shard == job.view.shards.end() || state_of(shard->second) == ShardState::moved)
        copies.mirrored += rank.mirrored_bytes;
      else if (state_of(shard->second) != ShardState::lost)
        copies.unprotected += rank.mirrored_bytes;
    }
  return copies;
}

bool uses_shards(const Snapshot& job) {
  return any_rank(job, &RankReport::has_used_mirrored) || !any_rank(job, &RankReport::has_used_unmirrored);
}

ViewReport view_in_use(const Snapshot& job) {
  ViewReport view = job.view;
  if (uses_shards(job)) return view;
  view.shards.clear();
  view.failovers = 0;
  return view;
}

}  // namespace ferry::inspect
