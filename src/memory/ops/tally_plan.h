// Where a pool's tallies are kept, so that the room for them in a copy does not grow with the job.
//
// The first cells are *resident*: every copy has room for a tally of each. All others are *visitors*, and share half as
// many places. Before a visitor's tally gives up its place, it is merged into one in the cell's *archive*, which is
// another shard of the same lane and kind (core/replication/archiver.h). journal/room-for-tallies.md has the reasoning.
#pragma once

#include <algorithm>

#include "base/job/ids.h"
#include "memory/ops/receipt.h"

namespace ferry {

struct TallyPlan {
  static constexpr std::uint32_t kMostGroupCells = 128;
  struct Job {
    std::uint32_t ranks, lanes;
  };

  std::uint32_t cells = 0, resident = 0;

  // With as many resident cells as the room allows, but beyond `wanted` only if that takes less room.
  static TallyPlan within(std::uint32_t room, std::uint32_t cells, std::uint32_t wanted, Job job) {
    TallyPlan plan{cells, std::min(cells, wanted)};
    if (cells <= std::min(room, plan.room(job))) return {cells, cells};
    while (plan.resident > 1 && plan.room(job) > room) plan.resident /= 2;
    return plan;
  }

  bool is_visitor(std::uint32_t cell) const { return cell >= resident && cell < cells; }
  // With fewer, a few long tasks would take turns at each write.
  std::uint32_t shared_places() const { return std::max(resident / 2, 4U); }
  // In tallies, for each copy.
  std::uint32_t room(Job job) const {
    if (resident >= cells) return cells;
    const std::uint32_t archives = std::max(job.ranks / job.lanes, 1U);
    return resident + shared_places() + (groups() + archives - 1) / archives * group_cells();
  }

  // Neighbouring cells share their archives, so that one message can carry many tallies.
  std::uint32_t group_cells() const { return std::clamp(resident / 16, 1U, kMostGroupCells); }
  std::uint32_t groups() const { return cells / group_cells() + 1; }
  // The lane must have a shard.
  ShardId archive_of(std::uint32_t cell, std::uint32_t lane, Job job, ShardKind kind = ShardKind::general) const {
    const std::uint32_t shards = (job.ranks - lane + job.lanes - 1) / job.lanes;
    const std::uint32_t step = std::max(shards / std::max(groups(), 1U), 1U);
    return shard_of(Rank{lane + cell / group_cells() * step % shards * job.lanes}, kind);
  }

  // It travels with the define of the pool's segment, and with each image of its tallies.
  static TallyPlan in(const Receipt& receipt) { return {receipt.window, receipt.first}; }
  void put_in(Receipt& receipt) const { receipt.window = cells, receipt.first = resident; }
};

}  // namespace ferry
