// How parked copies lie in mirrored memory. A rank has a few *areas*, each in one shard, and each with a directory.
// A *parcel* is the copies that one fence has parked: for each a ParkedPiece, and then its payload.
//
// No entry of a directory is ever erased. One whose parcel is torn, or has been overwritten, fails its checksum. One
// whose parcel is merely stale does no harm, since the tallies have all its parts.
#pragma once

#include <array>

#include "memory/ops/action.h"

namespace ferry {

struct ParkedPiece {
  Action action;
  ShardId shard;
  std::uint32_t unused = 0;

  std::size_t bytes() const { return sizeof(ParkedPiece) + round_up(action.payload_bytes(), 8); }
};

struct ParcelEntry {
  std::uint32_t offset, bytes;  // In its area. An entry that was never used has no bytes.
  std::uint64_t checksum;
};
using ParcelDirectory = std::array<ParcelEntry, 64>;

struct ParkingArea {
  ShardId shard;
  SegmentId segment;
  std::uint64_t directory, start;  // Offsets in that shard's part.
  std::uint32_t bytes;             // They get their memory when they are first needed.
};
inline constexpr std::uint32_t kParkingAreas = 4;
using ParkingAreas = std::array<ParkingArea, kParkingAreas>;

}  // namespace ferry
