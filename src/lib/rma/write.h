// Puts, accumulates and atomics, as whole calls. Thread-safe. Arguments have been checked.
#pragma once

#include "lib/rma/deferred_writes.h"
#include "lib/rma/piece_writer.h"

namespace ferry {

class Writer {
 public:
  Writer(const Attachment& attachment, PieceWriter& pieces, DeferredWrites& deferred)
      : attachment_(attachment), pieces_(pieces), deferred_(deferred) {}

  // As PieceWriter::try_write, if the patch is one run. Its source may overlap its target.
  template <class Apply>
  bool try_write(const Target& target, const Patch& patch, Apply apply) {
    if (!deferred_.is_empty() || attachment_.is_lost(target.shard)) return false;
    const std::optional<Rows> run = patch.as_one_run();
    if (!run) return false;
    note_write_to(target.shard);
    return pieces_.try_write(target.shard, target.segment->id, Piece(*run), apply);
  }

  Status admit(ShardId shard);  // Whether the rank may write there now. Every write begins with this.
  // For stores that need no put: waits as one would, so that they count after earlier writes to the same target.
  Status await_earlier_writes(ShardId shard);

  // These return when the caller's buffer is free. FERRY_ERR_TIMEOUT means that the write is accepted, but some of it
  // is deferred, or is late as in PieceWriter.
  Status write(const Write& write, const Patch& patch);
  Status put(const Target& target, const Patch& patch) {
    return write({target.shard, describe_put(*target.segment)}, patch.untyped());
  }
  // As PieceWriter::put_if_expected.
  Status put_if_expected(const Write& put, const Piece& piece, std::int64_t* was_refused, RequestId& request) {
    if (const Status status = admit(put.shard)) return status;
    return pieces_.put_if_expected(put, piece, was_refused, request);
  }
  // The size of the element divides that of a Pattern.
  Status fill(const Target& target, std::uint64_t offset, std::uint64_t bytes, Bytes element);
  // Never waits for the old value: that is the caller's to do, if `request` is set.
  Status atomic(const Target& target, const Action& action, AtomicOperands operands, std::int64_t* old,
                RequestId& request, bool is_unseen = false);

  bool has_written_mirrored_memory() const { return has_written_mirrored_memory_.load(std::memory_order_relaxed); }

 private:
  friend class PiecewiseWrite;
  void note_write_to(ShardId shard) {
    if (!is_unmirrored(shard) && !has_written_mirrored_memory()) has_written_mirrored_memory_ = true;
  }

  const Attachment& attachment_;
  PieceWriter& pieces_;
  DeferredWrites& deferred_;
  std::atomic<bool> has_written_mirrored_memory_ = false;
};

// Makes one write out of many pieces: once the first is accepted all are, if need be by deferring them.
// A stage above may cut the patch's pieces further, and change where each goes.
class PiecewiseWrite {
 public:
  // Both throw std::bad_alloc.
  PiecewiseWrite(Writer& writer, ShardId destination, std::uint64_t room_to_defer, std::size_t destinations = 1);
  PiecewiseWrite(Writer& writer, ShardId destination, const Patch& patch)
      : PiecewiseWrite(writer, destination, DeferredWrites::room_for(patch)) {}
  // For a write that has just been refused for a timeout. It defers every piece, and so accepts it after all.
  struct Late {};
  PiecewiseWrite(Writer& writer, ShardId destination, const Patch& patch, Late);

  // The pieces from here on are for that destination, in a write that has several. Each has one turn.
  void turn_to(ShardId destination);
  // Returns false once the write is refused or has failed. Further pieces are then of no use.
  bool add(const Write& write, const Piece& piece);
  // The same for the bytes `from` to `to` of a fill whose pattern begins at `start`.
  bool add_fill(const Write& fill, std::uint64_t start, std::uint64_t from, std::uint64_t to);
  Status status() const;

  // A call may wait for one timeout in all. After that no piece waits, and a stage above must not either.
  bool may_wait() const { return status_ == FERRY_OK; }
  void time_out(const char* reason) { status_ = explain(FERRY_ERR_UNREACHABLE, reason); }

 private:
  bool issue(const Write& write, const Piece& piece);
  bool issue_uncut(const Write& write, const Piece& stretch);  // In shared memory, if that can be done.

  Writer& writer_;
  ShardId destination_;
  Status status_;  // Of the first piece that was late, or could not be issued. No later one is tried.
  bool any_accepted_ = false, any_deferred_ = false;
  std::optional<RowName> stretch_name_;  // Of the stretch that is being added, unless that has gone uncut.
  std::optional<DeferredWrites::Reservation> reservation_;
};

}  // namespace ferry
