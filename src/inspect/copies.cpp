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

bool is_mirrored_in_view(const Snapshot& job, std::uint32_t rank) {
  const auto shard = job.view.shards.find(rank);
  return shard == job.view.shards.end() || state_of(shard->second) == ShardState::moved;
}

// The mirror speaks for a primary that has gone.
bool is_served_elsewhere(const Snapshot& job, std::uint32_t rank) {
  const auto shard = job.view.shards.find(rank);
  if (shard == job.view.shards.end()) return false;
  const std::uint32_t primary = shard->second.primary;
  const bool has_gone = primary == kNobody || health_of(job, primary) >= Health::silent;
  return !job.nodes.contains(has_gone ? shard->second.mirror : primary);
}

// By rank. A shard outlives its rank, so its holders speak for a rank that has failed or is not seen.
std::map<std::uint32_t, std::uint64_t> shard_sizes(const Snapshot& job) {
  std::map<ShardId, std::uint64_t> held;
  for (const auto& [id, node] : job.nodes)
    if (health_of(job, id) != Health::failed)
      for (const auto& [shard, bytes] : node.copies)
        if (bytes > 0) held[shard] = std::max(held[shard], bytes);
  std::map<std::uint32_t, std::uint64_t> sizes;
  for (const auto& [shard, bytes] : held) sizes[raw(owner_of(shard))] += bytes;
  for (const auto& [id, node] : job.nodes)
    for (const RankReport& rank : node.ranks)
      if (!job.view.failed_ranks.contains(rank.rank) && !job.view.ranks_of_lost_nodes.contains(rank.rank))
        sizes[rank.rank] = rank.mirrored_bytes;
  return sizes;
}

}  // namespace

Copies copies_of(const Snapshot& job, bool is_share) {
  Copies copies;
  if (any_rank(job, &RankReport::has_used_unmirrored)) copies.unmirrored_lost = job.view.ranks_of_lost_nodes;
  Ranks seen;
  for (const auto& [id, node] : job.nodes)
    for (const RankReport& rank : node.ranks) {
      seen.insert(rank.rank);
      if (!job.view.ranks_of_lost_nodes.contains(rank.rank)) copies.unmirrored += rank.unmirrored_bytes;
    }
  if (!uses_shards(job)) return copies;

  copies.unprotected_ranks = shards_in_doubt(job);
  for (const auto& [rank, shard] : job.view.shards)
    if (state_of(shard) != ShardState::moved && state_of(shard) != ShardState::lost)
      copies.unprotected_ranks.insert(rank);
  copies.unsized = copies.unprotected_ranks;
  for (const auto& [rank, bytes] : shard_sizes(job)) {
    if (is_share && is_served_elsewhere(job, rank)) continue;
    // A shard that is safe at home counts only where its own node is seen.
    const bool counts_here = seen.contains(rank) || job.view.shards.contains(rank);
    if (copies.unsized.erase(rank) > 0)
      copies.unprotected += bytes;
    else if (counts_here && is_mirrored_in_view(job, rank))
      copies.mirrored += bytes;
  }
  return copies;
}

Ranks shards_in_doubt(const Snapshot& job) {
  Ranks in_doubt;
  for (const auto& [id, node] : job.nodes)
    for (const auto& [holder, ranks] : node.held_by_silent)
      if (health_of(job, holder) == Health::silent)
        for (const std::uint32_t rank : ranks)
          if (is_mirrored_in_view(job, rank)) in_doubt.insert(rank);
  return in_doubt;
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
