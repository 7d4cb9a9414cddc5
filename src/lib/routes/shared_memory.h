// The route for a shard that this node serves: the rank loads and stores by itself, by the rules of
// memory/shard/local_path.h. And for sealed bytes of a shard that it mirrors, by those of memory/shard/mirror_path.h.
//
// Any attempt may find that the gate has closed or that somebody is in the way. It has then changed nothing in the
// shard, and says so with false or an empty status. The caller takes another route.
#pragma once

#include "lib/completion/in_flight.h"
#include "lib/node/segment.h"
#include "lib/routes/stripe_locks.h"
#include "lib/write_spec.h"
#include "memory/shard/mirror_path.h"

namespace ferry {

class SharedMemoryRoute {
 public:
  SharedMemoryRoute(const Attachment& attachment, InFlight& in_flight)
      : attachment_(attachment), in_flight_(in_flight) {}

  // Empty unless this node serves the shard.
  LocalPath path_to(ShardId shard, SegmentId segment, std::uint64_t reach) const {
    return LocalPath(attachment_.memory(), shard, segment, reach, attachment_.local_rank());
  }
  MirrorPath path_to_mirror(const Target& target, std::uint64_t reach) const {
    return MirrorPath(attachment_.memory(), target.shard, target.segment->id, reach, target.segment->seal);
  }

  // Each is one attempt, without any lock. If it fails, the caller's rows may hold anything.
  static bool try_get(const MirrorPath& path, const Piece& piece) {
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(path.base(), 0);
    return path.may_trust(Clock::now);
  }
  static bool try_get(LocalPath& path, const Segment& segment, const auto& piece) {
    if (!path.begin_read(piece.stripes(segment.id), segment.sealing != 0)) return false;
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(path.base(), 0);
    return path.end_read() && path.may_trust(Clock::now, segment.seal);
  }

  // One attempt on a shard without a log. Calls apply(piece, the start of the target's part).
  template <class Apply>
  static bool try_write(LocalPath& path, SegmentId segment, const auto& piece, Apply apply) {
    if (!try_lock_once(path, piece.stripes(segment)) || !path.begin_unlogged_write(piece.range(segment))) return false;
    apply(piece, path);
    path.end_write();
    return true;
  }

  // These three may wait for stripes, so InFlight's lock must not be held. The writes are for a shard without a log:
  // they need no op, and are complete when they return.
  std::optional<Status> get(LocalPath& path, const Target& target, const Piece& piece) const;
  std::optional<Status> write(LocalPath& path, const Write& write, const Piece& piece) const;
  std::optional<Status> atomic(LocalPath& path, ShardId shard, const Action& action, AtomicOperands operands,
                               std::int64_t* old) const;

  // For a write without a log or a receipt. It applies the piece's rows one by one, for as long as nobody is in the
  // way, and leaves the others in it. InFlight's lock must be held.
  void write_first_rows(LocalPath& path, const Write& write, Piece& piece) const;

  // Applies a reserved and filled op, pushes it onto the local log, and tracks it. InFlight's lock must be held.
  bool write_logged(LocalPath& path, PendingOp& pending, RequestId request) const;

 private:
  void report_inexact_sum(const Write& write) const;  // InFlight's lock must be held.
  template <class Apply>
  bool apply_for_task(ShardId shard, const Action& action, const Piece* piece, Apply apply) const;

  const Attachment& attachment_;
  InFlight& in_flight_;
  mutable std::mutex unlogged_tasks_mutex_;  // Taken after stripes, and never held while waiting.
};

}  // namespace ferry
