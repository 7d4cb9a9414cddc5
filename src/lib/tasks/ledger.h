// What a pool asks of other nodes: its counter and cells (cell.h), and the receipts in the shards. Thread-safe.
#pragma once

#include <vector>

#include "lib/tasks/attempt.h"
#include "lib/tasks/cell.h"
#include "lib/tasks/watch.h"

namespace ferry {

class Ledger {
 public:
  struct Gathering {
    std::uint32_t first = 0;  // The rank whose tally will be tallies[0]. Those of lower ranks are in `counted`.
    std::vector<TaskTally> tallies;
    Counted counted;
  };
  struct Head {
    std::uint64_t counter = 0;
    bool inexact = false;
    std::uint64_t cells = 0;  // That may be in use.
  };

  // What this rank knows of the size of each rank's mirrored shard. The largest that any rank says is the size.
  static void measure_shards(const Attachment& attachment, SegmentTable& segments, std::span<std::uint64_t> bytes);
  // How many cells this rank's node would let a pool have. The pool takes the least that any rank says.
  // One without tallies has no `shard_bytes`.
  static std::uint64_t affordable_cells(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes);
  Ledger(const Attachment& attachment, Rma& rma, const Segment& segment, Rank host, std::uint64_t cells);

  // How receipts name a task, so that none is taken for one of an earlier pool.
  Receipt name_of(std::uint32_t cell, std::uint64_t task) const {
    return {.task = scramble(raw(host_.segment->id.load())) + task, .cell = cell};
  }

  // Each leaves its result in pending.old. After FERRY_ERR_TIMEOUT, the same call must be made again.
  Status take_extra_cell(Resumable& pending);
  Status claim(std::uint64_t cell, Resumable& pending);
  Status store(std::uint64_t cell, Cell value, Resumable& pending);

  // These three are for a meeting, as Reader::get_between_rounds.
  Status read(Head& head);
  Status read(std::uint64_t first, std::span<Cell> cells);
  Status read_highest_mark(std::uint64_t& highest);

  // These three may be called again after FERRY_ERR_UNREACHABLE.
  Status record_mark(Status failure);  // Or erases it. After FERRY_OK, a survey finds that or the ledger lost.
  Status record_inexact();  // It applies before this rank's next claim or store.
  // Only once nothing more can arrive from the task's earlier runs.
  Status gather(const Receipt& name, Gathering& gathering, Resumable& pending);

 private:
  Status atomic(Verb verb, std::uint64_t offset, std::uint32_t bytes, std::int64_t value, Resumable& pending);

  const Attachment& attachment_;
  Rma& rma_;
  const Target host_;
  const std::uint64_t cells_;  // Every copy of every shard has room for that many tallies.
};

}  // namespace ferry
