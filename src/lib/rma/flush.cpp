#include "lib/rma/flush.h"

namespace ferry {

// A write passes from each of these three to the next, and always joins that before it leaves the last.
Status Flusher::flush(std::optional<Rank> target) {
  // A write in shared memory ends with plain stores, which a later get's loads could otherwise pass.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (deferred_.is_empty() && !in_flight_.may_have_writes() && in_flight_.write_errors().is_empty()) return FERRY_OK;
  Lock lock = in_flight_.lock();
  if (const Status status = settle(lock, target)) return status;
  return in_flight_.write_errors().take(target, attachment_);
}

Status Flusher::settle() {
  Lock lock = in_flight_.lock();
  return settle(lock, std::nullopt);
}

Status Flusher::settle(Lock& lock, std::optional<Rank> target) {
  if (!deferred_.is_empty()) {
    // What is in flight comes first, or time spent on one shard's deferred writes would hide another's silence.
    if (const Status status = wait_for_writes(lock, target)) return status;
    lock.unlock();
    const Status status = deferred_.issue(target);
    if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "a large write is still stuck");
    if (status != FERRY_OK) return status;
    lock.lock();
  }
  return wait_for_writes(lock, target);
}

Status Flusher::flush_and_check_mirrors(std::optional<Rank> target) {
  const Status status = flush(target);
  if (status != FERRY_OK || !writer_.has_written_mirrored_memory()) return status;
  const NodeMemory& memory = attachment_.memory();
  const bool unprotected = target ? memory.entry(*target).unprotected : memory.header().unprotected;
  return unprotected ? FERRY_ERR_UNPROTECTED : FERRY_OK;
}

void Flusher::report_later(ShardId shard, Status status) {
  const Lock lock = in_flight_.lock();
  in_flight_.write_errors().add(shard, status);
}

Status Flusher::wait_for_writes(Lock& lock, std::optional<Rank> target) {
  if (!in_flight_.may_have_writes()) return FERRY_OK;
  return in_flight_.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
    return pending.is_write() && (!target || owner_of(pending.destination) == *target);
  });
}

}  // namespace ferry
