#include "lib/collectives/untold_sums.h"

#include "lib/collectives/late_writes.h"

namespace ferry {
namespace {

// Partial sums, whose segment is backed only in part, are counted with the segment that they are for.
bool takes_exact_sums(const Segment& segment, ShardKind kind) {
  if (segment.sums != FERRY_SUMS_EXACT || segment.in_pool || segment.sealing != 0) return false;
  if (segment.backed != kMaxSegmentBytes) return false;
  return segment.shard_kind() == kind || (segment.mirrored_kind == kind && segment.partial_sums != nullptr);
}

// Each rank begins with its own shard, so that they do not all ask the same one at once.
bool ask_shards(const Receipt& question, std::uint32_t writers, const Team* owners, const Attachment& attachment,
                Rma& rma) {
  for (const ShardKind kind : kShardKinds) {
    const Team* asked = nullptr;
    const auto has_left_range = [&](const Segment& segment) {
      const Team& team = segment.team;
      if (!takes_exact_sums(segment, kind)) return false;
      if (asked != nullptr && (asked->id == team.id || asked->is_all_of(attachment.ranks()))) return false;
      if (!team.find([&](Rank rank) { return (writers & writer_bit(rank)) != 0; })) return false;
      asked = &team;
      for (std::uint32_t i = 0; i < attachment.ranks(); ++i) {
        const Rank owner{(raw(attachment.rank()) + i) % attachment.ranks()};
        if (!team.has(owner) || (owners != nullptr && !owners->has(owner))) continue;
        if (ask_for_tally(shard_of(owner, kind), question, rma).value_or(TaskTally{}).inexact) return true;
      }
      return false;
    };
    if (rma.segments.any_of(has_left_range)) return true;
  }
  return false;
}

}  // namespace

bool have_failed_ranks_left_range(std::uint32_t writers, const Team* owners, std::uint64_t era,
                                  const Attachment& attachment, Rma& rma) {
  return writers != 0 && ask_shards({.task = era, .inexact = true, .check = writers}, writers, owners, attachment, rma);
}

bool have_tasks_left_range(const Attachment& attachment, Rma& rma) { return ask_shards({}, ~0U, nullptr, attachment, rma); }

}  // namespace ferry
