// A simulated rank's program is a list of these.
#pragma once

#include "sim/model.h"

namespace ferry::sim {

struct Segment {
  SegmentId id{};
  bool unmirrored = false;
  std::uint64_t start = 0;  // Where its Words are. They may straddle two stripes.
  std::uint64_t extra = 0;  // Allocated after them, and never used.
  ShardKind mirrored_kind = ShardKind::general;

  Part part(Rank rank) const { return {shard_of(rank, unmirrored ? ShardKind::unmirrored : mirrored_kind), id}; }
  std::uint64_t bytes() const { return start + sizeof(Words); }
};

struct Order {
  enum What {
    // On the target's part. A rank skips those that the library would refuse, such as a write to a sealed segment.
    accumulate,
    fetch_add,
    swap,
    compare_swap,
    put,
    get,
    access,  // Stores through a pointer, for `duration`.
    stray,   // Writes to another segment of the same slot, which must be refused.
    // Local.
    think,
    fence,
    // Collective.
    allreduce,
    alloc,
    free,
    seal,
    seal_firmly,
    unseal,
    // `which` operations that a Mixer draws, on the target's part of a mirrored segment that is never sealed.
    mixed,
    chase,  // Thinks for `duration`, but sends a few of those to any shard that it finds being copied.
    door,   // An allreduce after which newcomers are admitted.
  };
  enum class Mix { anything, scattered_atomics, fill };

  What what;
  Segment segment;
  Rank target{};
  std::uint32_t which = 0;  // Ledger or counter; for a stray write, any word.
  bool strided = false;
  bool mergeable = true;
  bool relayed = false;  // Even where the shared-memory path is open.
  Duration duration{};
  RankSet team = 0;         // Of an allreduce; 0 is everybody.
  std::size_t padding = 0;  // Bytes that make its messages larger.
  Mix mix{};
};

// Where a rank can be stopped or killed on the shared-memory path.
enum class Point {
  found_gate,
  locked,
  logged,
  half_applied,
  applied,
  reading,
  half_copied,
  copied,
  holding,
  stored,
  // In the shipped library.
  any_block,
  rare_code
};

}  // namespace ferry::sim
