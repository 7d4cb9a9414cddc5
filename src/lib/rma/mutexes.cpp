#include "lib/rma/mutexes.h"

#include "lib/node/meters.h"

namespace ferry {

Status Mutexes::lock(const Target& target, std::size_t offset) {
  const Key key{target.segment->id, target.shard, offset, std::this_thread::get_id()};
  Locker& mine = locker(key);
  if (mine.held) return explain(FERRY_ERR_STATE, "this thread holds the mutex already");
  if (!mine.won) {
    mine.warning = win(target, offset, mine);
    if (!is_done(mine.warning)) return mine.warning;
    mine.won = true;
  }
  if (const Status status = await_lanes()) return status;
  mine.held = true;
  if (mine.old == 0) return mine.warning;
  return explain_if_possible(FERRY_ERR_RANKS_FAILED, [&] {
    return "rank " + std::to_string(mine.old - 1) + " failed while it held the mutex";
  });
}

// Swaps until the word is this rank's.
Status Mutexes::win(const Target& target, std::size_t offset, Locker& mine) {
  std::int64_t expected = 0, holder = 0;
  Instant held_since{};
  for (Duration nap = 5us;;) {
    const Instant asked = Clock::now();
    const Status status = swap(target, offset, mine, {me(), expected});
    if (!is_done(status)) return status;
    if (mine.swap.value == me() && mine.old == mine.swap.expected) return status;
    if (mine.old < 0 || mine.old > attachment_.ranks()) return explain(FERRY_ERR_ARGUMENT, "that word is not a mutex");
    const bool orphaned = mine.old > 0 && attachment_.memory().entry(Rank(mine.old - 1)).failed_at != 0;
    expected = orphaned ? mine.old : 0;
    if (orphaned) continue;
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

// The swap was served, so this node knows of every failed rank from which the mutex has been taken. But one of its
// lanes may not yet, and could let a late write of that rank follow the new holder's.
Status Mutexes::await_lanes() const {
  const NodeHeader& node = attachment_.memory().header();
  Timeout timeout = Timeout::usual(attachment_);
  for (const std::uint32_t failures = node.failures; node.failures_cut_off < failures;
       std::this_thread::sleep_for(200us))
    if (const Status status = timeout.check(attachment_)) return status;
  return FERRY_OK;
}

Status Mutexes::unlock(const Target& target, std::size_t offset) {
  const Key key{target.segment->id, target.shard, offset, std::this_thread::get_id()};
  const Status fenced = rma_.flusher.flush_and_check_mirrors(std::nullopt);
  Locker& mine = locker(key);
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

Status Mutexes::swap(const Target& target, std::size_t offset, Locker& locker, AtomicOperands operands) {
  if (locker.request == RequestId::none) locker.swap = operands;
  const Action action{
      .segment = target.segment->id, .offset = offset, .bytes = 8, .verb = Verb::compare_swap, .type = FERRY_INT64};
  return rma_.atomic(target, action, operands, locker, Timeout::usual(attachment_));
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
  for (auto at = lockers_.lower_bound({segment, shard, offset, {}}); at != end; ++at)
    at->second.won = at->second.held = false;
}

}  // namespace ferry
