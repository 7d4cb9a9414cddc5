// One thread's work on one task. It is the stage above write that numbers the task's accumulates, gives each piece its
// receipt, and drops the parts that an earlier run has added (memory/ops/receipt.h). It belongs to the thread that runs
// the task.
#pragma once

#include <map>

#include "lib/partial_sums/redirect.h"

namespace ferry {

// What earlier runs of a task have added.
class Counted {
 public:
  static constexpr ShardId kAnyHome{UINT32_MAX};  // For the tallies of a visitor.
  void add(ShardId home, const TaskTally& tally);
  void add_mark(ShardId home, std::uint32_t end, std::uint64_t check);  // See memory/shard/unlogged_tasks.h.

  bool is_empty() const { return checks_.empty(); }
  bool is_inexact() const { return inexact_; }  // Some task of the pool took an exact sum out of its range.
  bool has(std::uint32_t part, ShardId home) const;
  std::uint32_t window() const { return window_; }
  std::uint32_t end() const { return is_empty() ? 0 : checks_.rbegin()->first; }
  // A check covers all pieces before its own, so each one that matches vouches for the task up to there.
  bool differs_at(const Receipt& piece) const;

 private:
  std::uint32_t window_ = 0;  // The latest that any shard has seen.
  std::bitset<kWindowParts> in_window_;
  std::map<ShardId, std::uint32_t> ends_;
  std::map<ShardId, std::uint32_t> marked_ends_;   // These hold within the window too.
  std::map<std::uint32_t, std::uint64_t> checks_;  // By the end of a tally.
  bool inexact_ = false;
};

class Attempt {
 public:
  // `name` has the task and its cell, if there are to be receipts.
  Attempt(const Attachment& attachment, Rma& rma, std::optional<Receipt> name, Cover cover, bool is_visitor,
          Counted counted);

  // As Writer::write. `sums` may be null. Gives FERRY_ERR_TASK once the task is seen to differ from an earlier run.
  // A call that times out is accepted if at all possible, as ferry.h promises.
  Status accumulate(PartialSums* sums, const Write& write, const Patch& patch);

  void spoil() { is_spoilt_ = true; }  // It lacks an accumulate that it cannot make later.
  bool differs() const { return differs_; }

  // At the end of the task: whether it has made every accumulate that an earlier run left a receipt for.
  bool matches_earlier_runs() const { return !differs_ && !is_spoilt_ && counted_.end() <= last_.end(); }

 private:
  Status issue(PartialSums* sums, Write& write, const Patch& patch);
  Status defer(Write& write, const Patch& patch);
  Receipt receipt_after(Receipt receipt, const Write& write, const Piece& piece);
  void accept(const Receipt& latest) { last_ = latest; }  // The call that ended with it counts.
  auto is_own_sum() const {
    return [cell = last_.cell](const PendingOp& pending) { return pending.is_sum_of(cell); };
  }
  Status move_window();
  void try_to_move_window();
  Status accumulate_by_pieces(PiecewiseWrite& whole, PartialSums* sums, Write& write, const Patch& patch);
  bool add_what_is_missing(PiecewiseWrite& out, const Write& write, const Piece& piece);

  const Attachment& attachment_;
  Rma& rma_;
  const Cover cover_;
  const bool has_receipts_, is_visitor_;
  const Counted counted_;
  Receipt last_;                // Of the latest piece, but with the present window.
  std::uint64_t next_try_ = 0;  // The window stays where it is until this part.
  bool differs_ = false, is_spoilt_ = false;
};

}  // namespace ferry
