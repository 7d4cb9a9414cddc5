// Which parts of which tasks one copy of a shard contains: a tally for each cell (memory/ops/receipt.h).
//
// A receipt is recorded by the very write that adds its terms, on the primary and on the mirror, and a repair copies
// the tallies with the filter. So whatever fails, a copy has a receipt if and only if it has those terms.
//
// A run that is left unfinished also takes its warnings with it. So a copy remembers, in its gate, whether any task has
// taken an exact sum out of its range, and says so with each tally.
//
// Their memory counts against the node's allowance. A write cannot be refused for it, since its rank may have applied
// it already. Instead a pool is refused a cell for which there is no room (lib/tasks/ledger.h).
#pragma once

#include <deque>
#include <functional>

#include "memory/node/heap.h"
#include "memory/shard/gate.h"
#include "wire/payload.h"

namespace ferry {

class Receipts {
 public:
  Receipts(Heap& heap, Gate& gate) : heap_(heap), inexact_(gate.inexact_task) { inexact_ = false; }
  Receipts(const Receipts&) = delete;
  ~Receipts() { clear(); }

  // For every write that was applied to the bytes.
  void on_sum(const Action& sum) {
    if (!sum.receipt.is_empty()) tally_of(sum.receipt.cell).add(sum.receipt);
  }
  // Whoever adds the terms calls this too, unless it is a local rank, which sets the flag itself.
  void on_result(const Action& sum, Result result) {
    if (!sum.receipt.is_empty() && (sum.receipt.inexact || result.status == FERRY_ERR_INEXACT)) inexact_ = true;
  }
  void execute(const Action& action, Bytes payload);  // Verb::tallies, or a drop.

  // Answers a get with Action::receipts.
  Payload list(const Action& get) const;
  // Calls visit with the writes that give an empty copy these tallies. The bytes last only for the call.
  void for_each_image(const std::function<void(const Action&, Bytes)>& visit) const;
  bool is_inexact() const { return inexact_; }
  std::size_t size() const { return tallies_.size(); }
  std::uint64_t bytes() const { return earmarked_.allowance; }  // Of the node's allowance.

 private:
  TaskTally& tally_of(std::uint32_t cell);
  void clear();

  Heap& heap_;
  std::atomic<bool>& inexact_;
  std::deque<TaskTally> tallies_;  // By cell.
  Room earmarked_;
};

}  // namespace ferry
