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

bool Flusher::settle_soon() {
  Lock lock = in_flight_.lock();
  const Timeout timeout(std::min<Duration>(500ms, attachment_.settings().timeout / 8));
  return deferred_.is_empty() && in_flight_.wait(lock, timeout, std::mem_fn(&PendingOp::is_write)) == FERRY_OK;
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

Status Flusher::flush_and_check_mirrors(std::optional<Rank> target, bool reports_loss) {
  const NodeMemory& memory = attachment_.memory();
  const auto kind = reports_loss ? PendingOp::Kind::relayed_write : PendingOp::Kind::control;
  if (memory.header().shards_at_risk.get() != 0)
    if (const Status status = await_second_copies(target, kind)) return status;
  const Status status = flush(target);
  if (status != FERRY_OK || !writer_.has_written_mirrored_memory()) return status;
  const bool unprotected = target ? memory.entry(*target).unprotected : memory.header().unprotected;
  return unprotected ? FERRY_ERR_UNPROTECTED : FERRY_OK;
}

// A write that changes nothing is confirmed like any other, only once the shard has two whole copies again.
Status Flusher::await_second_copies(std::optional<Rank> target, PendingOp::Kind kind) {
  Lock lock = in_flight_.lock();
  const std::uint32_t first = target ? raw(*target) : 0, end = target ? first + 1 : attachment_.ranks();
  for (Rank owner{first}; raw(owner) < end; owner = Rank{raw(owner) + 1}) {
    const ShardId shard = shard_of(owner, false);
    if (!in_flight_.has_written_to(owner) || !attachment_.memory().entry(owner).awaits_second_copy) continue;
    if (in_flight_.has_writes(shard)) continue;
    PendingOp* pending;
    const Status status = in_flight_.reserve(lock, shard, 0, Timeout::usual(attachment_), pending);
    if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "earlier operations are still stuck");
    if (status != FERRY_OK) return status;
    pending->op->action = {.verb = Verb::drop};
    route_.send(*pending, kind, RequestId::none);
  }
  return FERRY_OK;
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
