#include "lib/tasks/backlog.h"

#include "memory/node/surplus.h"

namespace ferry {
namespace {

constexpr std::uint64_t kStagingsInBudget = 4;

}  // namespace

// A write that is stuck in a partial sum counts for its target, whose next might go the same way.
void Laggards::renew(std::span<PendingOp* const> ops, std::uint64_t serial) {
  shards_.clear();
  for (const PendingOp* pending : ops)
    if (pending->is_write() && pending->serial <= serial) shards_.push_back(pending->destination);
  std::ranges::sort(shards_);
}

bool Laggards::has(ShardId shard) const {
  return attachment_.memory().entry(shard).awaits_holder || std::ranges::binary_search(shards_, shard);
}

bool Backlog::hold(const Write& write, const Piece& piece, PartialSums* sums) try {
  const NodeMemory& memory = budget_->attachment.memory();
  const std::uint64_t bytes = sizeof(Entry) + piece.rows.size_bytes() + piece.bytes;
  const std::uint64_t used = budget_->used += bytes;
  Entry entry{.write = write, .sums = sums, .loan{budget_, {bytes}}};
  if (used > kStagingsInBudget * memory.shape().staging_bytes || !may_borrow(memory, bytes)) return false;
  entry.rows.assign(piece.rows.begin(), piece.rows.end());
  entry.data.resize(piece.bytes);
  std::byte* data = entry.data.data();
  piece.gather(data);
  for (Rows& some : entry.rows) {
    some.local = std::exchange(data, data + std::size_t{some.remote.bytes} * some.remote.count);
    some.local_stride = some.remote.bytes;
  }
  entries_.emplace(write.destination, std::move(entry));
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

// The call was accepted long ago, so a loss is for a fence to report.
Status Backlog::issue(Rma& rma, ShardId shard) try {
  for (auto at = entries_.lower_bound(shard); at != entries_.end() && at->first == shard; at = entries_.erase(at)) {
    const Entry& entry = at->second;
    const Piece piece(entry.rows, entry.data.size());
    const Patch as_large(nullptr, 0, piece.bytes + piece.rows.size_bytes());
    PiecewiseWrite out(rma.writer, shard, as_large);
    entry.sums != nullptr ? add_in_phase(out, *entry.sums, entry.write, piece) : out.add(entry.write, piece);
    const Status status = out.status();
    if (status == FERRY_ERR_LOST)
      rma.flusher.report_later(shard, status);
    else if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT)
      return status;
  }
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

Status Backlog::issue_all_but(Rma& rma, const Laggards* laggards) {
  for (auto at = entries_.begin(); at != entries_.end();) {
    const ShardId shard = at->first;
    at = entries_.upper_bound(shard);
    if (laggards != nullptr && laggards->has(shard)) continue;
    if (const Status status = issue(rma, shard)) return status;
  }
  return FERRY_OK;
}

}  // namespace ferry
