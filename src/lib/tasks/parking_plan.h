// Where the ranks of a pool may park (lib/rma/parking.h). It is in the pool's hidden segment:
//
//   a rank's part:  the ledger, if that is here | directories | areas | the room for tallies
//
// A rank's areas are in the parts of the next few ranks of its node, itself first, whose mirrors are on different
// nodes.
#pragma once

#include "lib/node/attachment.h"
#include "lib/rma/parcel.h"

namespace ferry {

struct ParkingPlan {
  static constexpr std::uint64_t kDirectoryBytes = kParkingAreas * sizeof(ParcelDirectory);

  const Segment* segment;
  Rank host;
  std::uint64_t ledger_bytes;
  std::uint32_t area_bytes;  // 0 if nobody parks.

  // Of one area, if each copy of a shard may take so much more. A rank parks at most as much as it may hold back.
  static std::uint32_t area_within(std::uint64_t bytes, const NodeShape& shape) {
    const std::uint64_t area = std::min<std::uint64_t>(
        {(bytes - std::min(bytes, kDirectoryBytes + kPageBytes)) / kParkingAreas, shape.staging_bytes, kMaxReserve});
    return shape.nodes == 1 ? 0 : area - area % kPageBytes;
  }

  std::uint64_t directories_of(Rank rank) const { return rank == host ? round_up(ledger_bytes, kPageBytes) : 0; }
  // These two count from the start of the part. The first is what needs memory from the beginning.
  std::uint64_t head_bytes(Rank rank) const {
    return area_bytes > 0 ? directories_of(rank) + kDirectoryBytes : rank == host ? ledger_bytes : 0;
  }
  std::uint64_t bytes(Rank rank) const { return head_bytes(rank) + std::uint64_t{kParkingAreas} * area_bytes; }

  ParkingAreas areas_of(const Attachment& attachment, Rank rank) const {
    const NodeMemory& memory = attachment.memory();
    ParkingAreas areas;
    Rank owner = rank;
    for (std::uint64_t i = 0; i < kParkingAreas; ++i) {
      areas[i] = {segment->shard(owner), segment->id, directories_of(owner) + i * sizeof(ParcelDirectory),
                  head_bytes(owner) + i * area_bytes, area_bytes};
      do owner = Rank{(raw(owner) + 1) % attachment.ranks()};
      while (memory.entry(owner).home != memory.entry(rank).home);
    }
    return areas;
  }
};

}  // namespace ferry
