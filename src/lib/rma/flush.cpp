#include "lib/rma/flush.h"

#include <thread>

namespace ferry {

// A write passes from each of these to the next, and always joins that before it leaves the last.
bool Flusher::has_nothing_to_cover() const {
  // A write in shared memory ends with plain stores, which a later get's loads could otherwise pass.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return deferred_.is_empty() && !in_flight_.may_have_writes() && !in_flight_.written().may_have_unflushed() &&
         in_flight_.write_errors().is_empty();
}

Status Flusher::settle() {
  Lock lock = in_flight_.lock();
  return settle(lock, std::nullopt, Caller::collective);
}

Status Flusher::settle(Lock& lock, std::optional<Rank> target, Caller caller) {
  if (!deferred_.is_empty()) {
    // What is in flight comes first, or time spent on one shard's deferred writes would hide another's silence.
    if (const Status status = wait_for_writes(lock, target, caller)) return status;
    lock.unlock();
    const Status status = deferred_.issue(target);
    if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "a large write is still stuck");
    if (status != FERRY_OK) return status;
    lock.lock();
  }
  return wait_for_writes(lock, target, caller);
}

Status Flusher::flush(std::optional<Rank> target, Caller caller, WriteErrors::Found& found) {
  const NodeMemory& memory = attachment_.memory();
  WriteErrors::Found found_now = found;  // A flush that runs out of time has told nothing.
  Status met = FERRY_OK;
  if (!has_nothing_to_cover() || memory.header().shards_at_risk.get() != 0) {
    Lock lock = in_flight_.lock();
    // A copy may be lost during any wait, so the look at the copies comes last.
    for (bool has_asked = true; std::exchange(has_asked, false);) {
      if (const Status status = settle(lock, target, caller)) return status;
      in_flight_.written().note(in_flight_.requests());
      if (const Status status = check_copies(lock, target, caller == Caller::program, has_asked)) return status;
    }
    ++coverings_;  // Before another thread can find nothing to cover.
    in_flight_.written().on_flush(target, in_flight_.ops());
    met = in_flight_.write_errors().find(target, attachment_, found_now);
  }
  const bool needs_mirrors = writer_.has_written_mirrored_memory();
  if (const Status status = needs_mirrors ? wait_for_right_to_confirm() : FERRY_OK) return status;
  found = found_now;
  if (met != FERRY_OK || !needs_mirrors) return met;
  const auto is_unprotected = [&](ShardKind kind) { return memory.entry(shard_of(*target, kind)).unprotected.load(); };
  const bool unprotected = target ? is_unprotected(ShardKind::general) || is_unprotected(ShardKind::sums)
                                  : memory.header().unprotected.load();
  return unprotected ? FERRY_ERR_UNPROTECTED : FERRY_OK;
}

void Flusher::forget(std::optional<Rank> target, const WriteErrors::Found& found) {
  if (in_flight_.write_errors().is_empty()) return;
  const Lock lock = in_flight_.lock();
  in_flight_.write_errors().forget(target, found);
}

Status Flusher::flush(std::optional<Rank> target, Caller caller) {
  WriteErrors::Found found;
  const Status status = flush(target, caller, found);
  if (caller == Caller::claim) found.errors = 0;
  forget(target, found);
  return status;
}

// Holders that are cut off together still confirm each other's writes, which the job may have given up.
// What has passed this once needs no second look, which would be half the time of an empty fence.
Status Flusher::wait_for_right_to_confirm() {
  const std::uint64_t coverings = coverings_;
  if (coverings == confirmed_coverings_.load(std::memory_order_acquire)) return FERRY_OK;
  Timeout timeout = Timeout::usual(attachment_);
  while (Clock::now() >= attachment_.memory().header().confirms_until.load()) {
    const Status status = timeout.check(attachment_, std::nullopt);
    if (status == FERRY_ERR_TIMEOUT) return explain(status, "this node has long missed the log and some other node");
    if (status != FERRY_OK) return status;
    std::this_thread::sleep_for(nap_after(timeout.waited()));
  }
  confirmed_coverings_.store(coverings, std::memory_order_release);
  return FERRY_OK;
}

// A silent node may be dead. So its copy is enough for what has been flushed, but no flush vouches for it anew.
// Any partial sum that the rank has added to may be one of the target's.
Status Flusher::check_copies(Lock& lock, std::optional<Rank> target, bool reports_old_loss, bool& has_asked) {
  const NodeMemory& memory = attachment_.memory();
  const NodeHeader& header = memory.header();
  if (header.shards_at_risk.get() == 0 && header.failures == 0 && !header.unprotected) return FERRY_OK;
  const WrittenShards& written = in_flight_.written();
  WriteErrors& errors = in_flight_.write_errors();
  const bool is_narrow = target && !written.of(*target).diverted;
  const std::uint32_t first = is_narrow ? raw(*target) : 0, end = is_narrow ? first + 1 : attachment_.ranks();
  for (Rank owner{first}; raw(owner) < end; owner = Rank{raw(owner) + 1}) {
    const WrittenShards::Marks marks = written.of(owner);
    const bool is_covered = target.value_or(owner) == owner;
    if (is_covered && marks.unflushed.has(ShardKind::unmirrored) &&
        attachment_.is_lost_since(shard_of(owner, ShardKind::unmirrored), marks.node_failed_at))
      errors.add(shard_of(owner, ShardKind::unmirrored), FERRY_ERR_LOST);
    for (const ShardKind kind : kMirroredKinds) {
      const bool has_sums = marks.hosted.has(kind) && !is_narrow;
      if (!(is_covered && marks.ever.has(kind)) && !has_sums) continue;
      const ShardEntry& entry = memory.entry(shard_of(owner, kind));
      const ShardId shard = shard_of(owner, kind),
                    destination = target.value_or(owner) == owner ? shard : shard_of(*target);
      const bool is_unflushed = has_sums || marks.unflushed.has(kind);
      if (is_unflushed ? entry.awaits_holder : entry.awaits_second_copy) {
        if (const Status status = ask_for_two_copies(lock, shard, destination, is_unflushed || reports_old_loss))
          return status;
        has_asked = true;
      } else if (is_unflushed) {
        if (entry.unprotected) errors.add(destination, FERRY_ERR_UNPROTECTED);
        if (attachment_.is_lost(shard)) errors.add(destination, FERRY_ERR_LOST);
      }
    }
  }
  return FERRY_OK;
}

// A write that changes nothing is confirmed like any other, only once the shard has two whole copies again.
Status Flusher::ask_for_two_copies(Lock& lock, ShardId shard, ShardId destination, bool reports_loss) {
  PendingOp* pending;
  const Status status = in_flight_.reserve(lock, shard, 0, Timeout::usual(attachment_), pending);
  if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "earlier operations are still stuck");
  if (status != FERRY_OK) return status;
  pending->op->action = {.verb = Verb::drop};
  pending->destination = destination;
  route_.send(*pending, reports_loss ? PendingOp::Kind::relayed_write : PendingOp::Kind::control, RequestId::none);
  return FERRY_OK;
}

bool Flusher::has_ever_written(ShardId shard) const {
  const Lock lock = in_flight_.lock();
  return in_flight_.written().of(owner_of(shard)).ever.has(kind_of(shard));
}

void Flusher::report_later(ShardId shard, Status status) {
  const Lock lock = in_flight_.lock();
  in_flight_.write_errors().add(shard, status);
}

Status Flusher::wait_for_writes(Lock& lock, std::optional<Rank> target, Caller caller) {
  if (!in_flight_.may_have_writes()) return FERRY_OK;
  if (caller != Caller::collective) return parking_.await_cover(lock, target);
  return in_flight_.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
    return pending.is_write() && (!target || owner_of(pending.destination) == *target);
  });
}

}  // namespace ferry
