// One run of one task. It is the stage above write that numbers the task's accumulates, gives each piece its receipt,
// and drops the parts that an earlier run has added. It belongs to the thread that runs the task.
#pragma once

#include <vector>

#include "lib/partial_sums/redirect.h"

namespace ferry {

class Attempt {
 public:
  // `counted` holds every receipt that earlier runs have left, in any order.
  Attempt(std::uint32_t pool, std::uint64_t task, std::vector<Receipt> counted = {});

  // As Writer::write. `sums` may be null. Gives FERRY_ERR_TASK once the task is seen to differ from an earlier run.
  Status accumulate(Writer& writer, PartialSums* sums, const Write& write, const Patch& patch);

  std::uint64_t task() const { return last_.task; }
  std::uint32_t parts() const { return last_.end; }
  // At the end of the task: whether it has made every accumulate that an earlier run left a receipt for.
  bool matches_earlier_runs() const { return !differs_ && (counted_.empty() || counted_.back().end <= last_.end); }

 private:
  std::span<const Receipt> counted_among(const Receipt& parts) const;
  bool differs_at(const Receipt& piece) const;
  template <class Add, class Skip>
  void split_by_receipts(const Write& write, const Piece& piece, Add add, Skip skip) const;
  bool check_range(PiecewiseWrite& out, Write write, const Piece& piece);
  Status accumulate_by_pieces(Writer& writer, PartialSums* sums, Write& write, const Patch& patch);

  std::vector<Receipt> counted_;  // Sorted. No part has two.
  Receipt last_;                  // Of the latest piece.
  std::vector<Rows> zero_rows_;   // For check_range, which must take no memory in the middle of a write.
  bool differs_ = false;
};

}  // namespace ferry
