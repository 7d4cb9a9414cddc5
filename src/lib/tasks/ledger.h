// What a pool asks of other nodes: its counter and cells (cell.h), and the receipts in the shards. Thread-safe.
#pragma once

#include <vector>

#include "lib/rma/rma.h"
#include "lib/tasks/cell.h"

namespace ferry {

class Ledger {
 public:
  // An atomic that has timed out is kept here, to be resumed rather than repeated. It must not move meanwhile.
  struct Pending {
    RequestId request{};
    std::int64_t old = 0;
  };
  struct Table {
    std::uint64_t counter = 0;
    bool inexact = false;
    std::vector<Cell> cells;
  };

  static std::uint64_t bytes_for(std::uint32_t ranks) { return offset_of_cell(ranks + extra_cells(ranks)); }
  Ledger(const Attachment& attachment, Rma& rma, const Segment& segment, Rank host);

  std::uint32_t pool() const { return pool_of(host_.segment->id); }

  // Each leaves its result in pending.old. After FERRY_ERR_TIMEOUT, the same call must be made again.
  Status take_extra_cell(Pending& pending);
  Status claim(std::uint64_t cell, Pending& pending);
  Status store(std::uint64_t cell, Cell value, Pending& pending);

  // These four may be called again after FERRY_ERR_UNREACHABLE.
  Status record_inexact_sum();  // It applies before this rank's next claim or store.
  Status read(Table& table);
  // Only once nothing more can arrive from the task's earlier runs.
  Status gather_receipts(std::uint64_t task, std::vector<Receipt>& receipts);
  // Does this rank's share of forgetting, if it is due. Every task below `claimed` must have been claimed.
  Status sweep(std::uint64_t claimed);

  void count_receipts(std::uint32_t written) { unswept_ += written; }
  // These two are for the receipts that a rank keeps itself, in a job of one node.
  void on_task_counted(std::uint64_t task) { rma_.routes.shared_memory.forget_receipts_of(task); }
  Status on_task_given_back(std::uint64_t task);

 private:
  static std::uint64_t extra_cells(std::uint32_t ranks) { return std::min<std::uint64_t>(1024 * ranks, 65536); }
  Status atomic(Verb verb, std::uint64_t offset, std::uint32_t bytes, std::int64_t value, Pending& pending);
  Status list_receipts(std::uint32_t first_rank, std::uint32_t ranks, Receipt from, std::size_t each,
                       std::vector<Receipt>& receipts);

  const Attachment& attachment_;
  Rma& rma_;
  const Target host_;
  std::atomic<std::uint64_t> unswept_ = 0;  // Receipts that this rank has written since its last sweep.
  std::atomic<std::uint64_t> next_to_sweep_;
};

}  // namespace ferry
