// Pieces of one task's accumulates that have their receipts, and have not been issued, since their targets lag. They
// would hold bounce buffers meanwhile, and so soon stop the rank. To all other ranks they are parts that the task has
// not reached yet. Nobody can read an output while its pool is open, so no other call need wait for them.
// It belongs to one thread at a time.
#pragma once

#include <map>

#include "lib/partial_sums/redirect.h"

namespace ferry {

// Which shards a rank that runs ahead should send nothing more for now. A hint, which one thread renews between tasks.
class Laggards {
 public:
  explicit Laggards(const Attachment& attachment) : attachment_(attachment) {}

  // Those with a write that is unfinished, and no later than that op.
  void renew(std::span<PendingOp* const> ops, std::uint64_t serial);
  bool has(ShardId shard) const;

 private:
  const Attachment& attachment_;
  std::vector<ShardId> shards_;
};

class Backlog {
 public:
  // For all backlogs of a rank. They only save time, so their memory is borrowed (memory/node/surplus.h).
  struct Budget {
    const Attachment& attachment;
    std::atomic<std::uint64_t> used = 0;
  };

  explicit Backlog(Budget& budget) : budget_(&budget) {}
  Backlog another() const { return Backlog(*budget_); }
  void append(Backlog& later) {
    while (!later.is_empty()) entries_.insert(later.entries_.extract(later.entries_.begin()));
  }

  bool is_empty() const { return entries_.empty(); }
  bool has(ShardId shard) const { return entries_.contains(shard); }
  // Gives false if there is no room. The piece may go to a partial sum in `sums`, unless that is null.
  bool hold(const Write& write, const Piece& piece, PartialSums* sums);

  // Each shard's pieces keep their order. After FERRY_ERR_UNREACHABLE or FERRY_ERR_NO_MEMORY, the rest are still here.
  Status issue(Rma& rma, ShardId shard);
  Status issue_all_but(Rma& rma, const Laggards* laggards);

 private:
  struct Refund {
    std::uint64_t bytes;
    void operator()(Budget* budget) const { budget->used -= bytes; }
  };
  struct Entry {
    Write write;
    PartialSums* sums = nullptr;
    std::vector<Rows> rows;  // They point into `data`.
    std::vector<std::byte> data;
    std::unique_ptr<Budget, Refund> loan;
  };

  Budget* budget_;
  std::multimap<ShardId, Entry> entries_;
};

}  // namespace ferry
