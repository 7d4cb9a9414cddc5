// Making and freeing segments, given the Rounds of the collective call.
#pragma once

#include "lib/collectives/rounds.h"

namespace ferry {

// Not collective, and the next fence waits for it. Doing it twice does no harm.
void drop_part(const Attachment& attachment, Rma& rma, SegmentId id, const Segment& segment, Rank rank);

class Allocation {
 public:
  Allocation(const Attachment& attachment, Rma& rma, Rounds& rounds)
      : attachment_(attachment), rma_(rma), rounds_(rounds) {}

  // Fills in segment.sizes, or fails on every rank and leaves nothing behind. None of these throws.
  Status create(SegmentId id, Segment& segment, std::uint64_t bytes);
  Status destroy(SegmentId id, const Segment& segment);
  // Not collective: gives one shard its part, and memory for the first `backed` bytes of it.
  Status reserve(SegmentId id, const Segment& segment, ShardId shard, std::uint64_t bytes, std::uint64_t backed);

 private:
  Status admit(const Segment& segment) const;
  void drop_parts_of_failed(SegmentId id, const Segment& segment);

  const Attachment& attachment_;
  Rma& rma_;
  Rounds& rounds_;
};

}  // namespace ferry
