// Gets and writes. Each piece goes through shared memory if this node serves its shard, and otherwise to the agent.
// Thread-safe. Arguments have been checked.
#pragma once

#include "lib/completion/in_flight.h"
#include "lib/node/segment.h"
#include "lib/rma/backlog.h"
#include "memory/direct.h"

namespace ferry {

struct Target {
  const Segment* segment;
  ShardId shard;
  std::uint64_t size;
};

class Transfers {
 public:
  Transfers(const Attachment& attachment, Ledger& ledger, Buffers& buffers, Cache& cache)
      : attachment_(attachment), ledger_(ledger), buffers_(buffers), cache_(cache) {}

  // Copies straight from this node's memory if nothing stands in the way. Otherwise `get` must start from the
  // beginning.
  [[gnu::always_inline]] bool try_get(const Target& target, const Rows& rows) {
    const Piece piece(rows);
    DirectPath path = path_to(target.shard, target.segment->id, piece.reach());
    return path && !has_backlog() && !ledger_.may_have_relayed_writes() && !attachment_.is_lost(target.shard) &&
           !rows.may_overlap(path.base()) && read_directly(path, *target.segment, piece);
  }

  // Where `request` is null these wait; otherwise it is set to what remains to be waited for, if anything.
  Status get(const Target& target, const Patch& patch, RequestId* request);
  Status put(const Target& target, const Patch& patch);
  Status accumulate(const Target& target, const Patch& patch, ferry_type type, const void* scale);
  // Never waits for the old value: that is the caller's to do, with `request`.
  Status atomic(const Target& target, Action action, AtomicOperands operands, std::int64_t* old, RequestId& request);
  // A define, reserve or drop. `patience` is for finding room.
  Status errand(ShardId shard, const Action& action, RequestId request, Patience patience = Patience::endless());

  Status flush(std::optional<Rank> target);
  // The same, but it goes on warning for as long as earlier writes may have no mirror.
  Status flush_and_vouch(std::optional<Rank> target);

  // The direct path, if the gate is open and this rank would overtake no write of its own by taking it.
  std::optional<DirectPath> direct_path(const Target& target, std::uint64_t reach);
  bool has_backlog() const { return !backlog_.is_empty(); }

 private:
  Status get_piece(const Target& target, const Action& model, const Piece& piece, RequestId& request);
  static bool read_directly(DirectPath& path, const Segment& segment, const Piece& piece) {
    if (!path.begin_read(piece.stripes(segment.id), segment.sealing != 0)) return false;
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(path.base(), 0);
    return path.end_read() && path.may_trust(Clock::now);
  }
  Status get_sealed(const Target& target, const Action& model, const Piece& piece, RequestId& request);
  Status get_from_line(const Target& target, const Action& model, const Piece& piece, RequestId& request);
  // With `line`, fetches all of that and not just the piece.
  Status fetch(const Target& target, const Action& model, const Piece& piece, RequestId& request,
               const CacheKey* line = nullptr);

  using Emit = std::function<bool(const Write&, const Piece&)>;
  Status write(const Write& write, const Patch& patch, Partials* partials = nullptr);
  static bool divert(const Write& write, const Piece& piece, Partials& partials, bool& timed_out, const Emit& emit);
  Status write_piece(const Write& write, const Piece& piece);
  Status keep_order(Lock& lock, ShardId shard);
  Status await_earlier_writes(Lock& lock, ShardId shard);
  void write_unlogged(DirectPath& path, const Write& write, const Piece& piece);
  void hand_over(Flight& flight, RequestId request);
  Status admit(ShardId shard);
  Status admit_write(ShardId shard);

  DirectPath path_to(ShardId shard, SegmentId segment, std::uint64_t reach) const {
    return DirectPath(attachment_.memory(), shard, segment, reach, attachment_.seat());
  }
  Patience patience() const { return Patience(attachment_.settings().timeout); }

  const Attachment& attachment_;
  Ledger& ledger_;
  Buffers& buffers_;
  Cache& cache_;
  Backlog backlog_{attachment_, [this](const Write& write, const Piece& piece) { return write_piece(write, piece); }};
  std::atomic<bool> needs_mirrors_ = false;  // This rank has written to a mirrored segment.
};

}  // namespace ferry
