// Sends one piece of a write, or one atomic, by the route that route_of_write names. Thread-safe.
//
// A piece is accepted whole or not at all. FERRY_ERR_TIMEOUT means that it is accepted, but was to be applied before
// the call returned, and has not been. After any other error nothing of it is applied, unless the node is expelled.
#pragma once

#include "lib/rma/parking.h"
#include "lib/rma/route.h"
#include "lib/routes/routes.h"

namespace ferry {

class PieceWriter {
 public:
  PieceWriter(const Attachment& attachment, InFlight& in_flight, Routes& routes, Parking& parking)
      : attachment_(attachment), in_flight_(in_flight), routes_(routes), parking_(parking) {}

  // The commonest case, without InFlight's lock: this node serves the shard without a log, and no write to anywhere is
  // in flight. If this returns false, nothing has happened.
  template <class Apply>
  bool try_write(ShardId shard, SegmentId segment, const auto& piece, Apply apply) {
    LocalPath path = routes_.shared_memory.path_to(shard, segment, piece.reach());
    const WriteFacts facts{
        .served_here = bool(path), .logged = path.is_logged(), .behind_unapplied_write = in_flight_.may_have_writes()};
    if (route_of_write(facts) != WriteRoute::shared_memory || piece.may_overlap(path.base())) return false;
    return SharedMemoryRoute::try_write(path, segment, piece, apply);
  }

  Status write(const Write& write, const Piece& piece);
  // The same for a piece of any length. It gives no status, and does nothing, unless the rank can apply it unlogged.
  std::optional<Status> write_without_op(const Write& write, const Piece& piece);
  // For an Action::conditional put, which only the primary's lane carries out. Its answer comes as an old value does.
  Status put_if_expected(const Write& put, const Piece& piece, std::int64_t* was_refused, RequestId& request);
  // Sets `request` if the old value is still to come. No fence waits for one that `is_unseen` (lib/cover.h).
  Status atomic(ShardId shard, const Action& action, AtomicOperands operands, std::int64_t* old, RequestId& request,
                bool is_unseen);
  // Sends an atomic behind one that is in flight, whose old value nobody wants. It needs no heap, and waits only if the
  // rank has no op left at all. Gives FERRY_OK or FERRY_ERR_EXPELLED.
  Status undo(ShardId shard, const Action& action, AtomicOperands operands);

  // Waits for the writes to the same target that any write to this shard would wait for.
  Status await_other_shards(ShardId shard);

  void expect_heirs() { may_have_heirs_ = true; }  // See lib/cover.h.
  bool may_have_heirs() const { return may_have_heirs_.load(std::memory_order_relaxed); }

 private:
  // These need InFlight's lock.
  Status reserve(Lock& lock, const Write& write, const Piece& piece, const Timeout& timeout, PendingOp*& pending);
  void stage(const Write& write, const Piece& piece, PendingOp& pending);
  Action stage(const Write& write, const Piece& piece, Action action, std::byte* payload);
  PackingFacts packing_facts(ShardId shard, const Action& action) const;
  Status wait_for_other_shards(Lock& lock, ShardId shard, ShardId destination, bool may_be_held = false);
  Status wait_for_writes(Lock& lock, ShardId shard);
  Status wait_for_long_fills(Lock& lock, ShardId shard);
  void keep_pace(Lock& lock, ShardId shard, const Action& action);
  WriteRoute route(const LocalPath& path, ShardId shard, const Action& action);
  bool needs_no_op(const LocalPath& path, ShardId shard, const Action& action);
  bool join_batch(const Write& write, const Piece& piece, const Action& action);
  bool follows_its_like(ShardId shard, const Action& action);
  Status open_batch(Lock& lock, const Write& write, const Piece& piece, const Action& action);
  const PendingOp*& newest_write(ShardId destination) { return newest_[raw(owner_of(destination)) % newest_.size()]; }
  void relay(PendingOp& pending, RequestId request);
  void send(PendingOp& pending, RequestId request);

  const Attachment& attachment_;
  InFlight& in_flight_;
  Routes& routes_;
  Parking& parking_;
  std::atomic<bool> may_have_heirs_ = false;
  const std::unique_ptr<std::byte[]> scratch_ = std::make_unique_for_overwrite<std::byte[]>(kMaxPayload);
  // The last op that wrote to each target, which alone may be appended to. Its record may have been used again since.
  std::array<const PendingOp*, 256> newest_{};
};

}  // namespace ferry
