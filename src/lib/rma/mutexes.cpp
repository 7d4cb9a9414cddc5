#include "lib/rma/mutexes.h"

#include "lib/node/meters.h"

namespace ferry {

Status Mutexes::lock(const Target& target, std::size_t offset) {
  const Key key{target.segment->id, target.shard, offset, std::this_thread::get_id()};
  Locker& mine = locker(key);
  if (mine.held) return explain(FERRY_ERR_STATE, "this thread holds the mutex already");
  std::int64_t expected = 0, holder = 0;
  Instant held_since{};
  for (Duration nap = 5us;;) {
    const Instant asked = Clock::now();
    const Status status = swap(target, offset, mine, {me(), expected});
    if (!is_done(status)) return status;
    if (mine.swap.value == me() && mine.old == mine.swap.expected) {
      mine.held = true;
      if (mine.old == 0) return status;
      return explain_if_possible(FERRY_ERR_RANKS_FAILED, [&] {
        return "rank " + std::to_string(mine.old - 1) + " failed while it held the mutex";
      });
    }
    if (mine.old < 0 || mine.old > attachment_.ranks()) return explain(FERRY_ERR_ARGUMENT, "that word is not a mutex");
    const bool orphaned = mine.old > 0 && attachment_.memory().entry(Rank(mine.old - 1)).failed_at != 0;
    expected = orphaned ? mine.old : 0;
    if (orphaned) {
      if (const Status unheard = await_cut_off(Rank(mine.old - 1))) return unheard;
      continue;
    }
    if (nap >= 1ms && attachment_.has_lost_agent()) return FERRY_ERR_EXPELLED;
    if (std::exchange(holder, mine.old) != mine.old) held_since = Clock::now();
    if (holder != 0 && asked - held_since >= attachment_.settings().timeout)
      return explain(FERRY_ERR_UNREACHABLE, "rank " + std::to_string(holder - 1) + " still holds the mutex");
    Meters::sleeping_on_mutex(target.shard, Rank(mine.old - 1));
    // At random, so that waiters do not keep arriving in the same order.
    std::this_thread::sleep_for(Duration(scramble(Clock::now().time_since_epoch().count()) % nap.count()));
    nap = std::min<Duration>(2 * nap, 2ms);
  }
}

// A rank that fails alone is reported only once its agent has delivered its writes. But those of a node that has failed
// may still be on their way, and a primary applies them until it has heard of that. It has by the time that it answers
// this node, so every shard is asked something. One that is lost applies nothing.
Status Mutexes::await_cut_off(Rank failed) {
  if (!attachment_.is_lost(shard_of(failed, true)) || attachment_.has_failed(failed, cut_off_)) return FERRY_OK;
  const std::uint32_t failures = attachment_.memory().entry(failed).failed_at;
  for (std::uint32_t rank = 0; rank < attachment_.ranks(); ++rank)
    for (const bool unmirrored : {false, true}) {
      const ShardId shard = shard_of(Rank{rank}, unmirrored);
      const Status status = ask(shard);
      if (status != FERRY_OK && status != FERRY_ERR_LOST) return refuse_if_timed_out(status, attachment_, shard);
    }
  cut_off_ = failures;
  return FERRY_OK;
}

// Every shard can give a tally, whichever segments it has.
Status Mutexes::ask(ShardId shard) {
  TaskTally unused;
  const RequestId request = rma_.requests.open();
  Status status;
  try {
    status = rma_.routes.via_agent.send_for_tally(shard, {}, unused, request);
    if (status == FERRY_OK) status = rma_.requests.wait(request, Timeout::usual(attachment_));
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;
  }
  rma_.requests.abandon(request);
  return status;
}

Status Mutexes::unlock(const Target& target, std::size_t offset) {
  const Key key{target.segment->id, target.shard, offset, std::this_thread::get_id()};
  Locker& mine = locker(key);  // Nothing may throw after the fence, or its warning would be lost.
  const Status fenced = rma_.flusher.flush_and_check_mirrors(std::nullopt);
  const bool under_way = mine.request != RequestId::none && mine.swap.value == 0;
  if (fenced == FERRY_ERR_TIMEOUT && !under_way)
    return explain(FERRY_ERR_UNREACHABLE, "the fence that unlocking begins with timed out");
  if (fenced == FERRY_ERR_TIMEOUT || fenced == FERRY_ERR_EXPELLED) return fenced;
  let_go(key);  // Before the swap, after which another thread may hold it.
  Status status = swap(target, offset, mine, {0, me()});
  // That may only have finished the swap of a lock that had timed out. The unlocking swap is then still to be made.
  if (is_done(status) && mine.swap.value != 0) status = swap(target, offset, mine, {0, me()});
  if (status != FERRY_ERR_TIMEOUT && status != FERRY_ERR_UNREACHABLE) {
    const bool was_mine = mine.old == me();
    forget(key);
    if (is_done(status) && was_mine) return std::max(status, fenced);
    if (is_done(status)) status = explain(FERRY_ERR_STATE, "this rank does not hold the mutex");
  }
  rma_.flusher.report_later(target.shard, fenced);
  return status;
}

Status Mutexes::swap(const Target& target, std::size_t offset, Locker& locker, AtomicOperands operands) try {
  if (locker.request == RequestId::none) locker.swap = operands;
  const Action action{
      .segment = target.segment->id, .offset = offset, .bytes = 8, .verb = Verb::compare_swap, .type = FERRY_INT64};
  return rma_.atomic(target, action, operands, locker, Timeout::usual(attachment_));
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

Mutexes::Locker& Mutexes::locker(const Key& key) {
  const std::lock_guard lock(mutex_);
  return lockers_[key];
}

void Mutexes::forget(const Key& key) {
  const std::lock_guard lock(mutex_);
  lockers_.erase(key);
}

// Any thread of the owner may unlock.
void Mutexes::let_go(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto& [segment, shard, offset, thread] = key;
  const auto end = lockers_.lower_bound({segment, shard, offset + 1, {}});
  for (auto at = lockers_.lower_bound({segment, shard, offset, {}}); at != end; ++at) at->second.held = false;
}

}  // namespace ferry
