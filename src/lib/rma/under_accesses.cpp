// The part of Accesses that deals with the rank's own transfers to bytes on which it has an access open.
#include <thread>

#include "lib/rma/accesses.h"
#include "lib/rma/write_around.h"

namespace ferry {

Status Accesses::write(const Target& target, const Write& write, const Patch& patch, const Effect& effect) {
  const PartRange range = PartRange::of(target, patch);
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  if (const Status status = check_blocks(range)) return status;
  Outcomes outcomes;
  if (const Status status = foresee(range, patch, effect, false, nullptr, outcomes)) return status;
  const auto issue = [&](const Patch& source) { return write_around(rma_.writer, target, write, source, outcomes); };
  return show(range.shard, outcomes, write.is_fill() ? issue(patch) : with_stable_source(target, patch, issue));
}

// A bypass also fails while an access is beginning, or very many threads write. Neither is kept during the wait.
Status Accesses::bypass_both(const std::array<std::pair<Target, Patch>, 2>& places,
                             std::array<std::optional<Bypass>, 2>& bypasses) {
  for (Timeout timeout = Timeout::usual(attachment_);; std::this_thread::sleep_for(nap_after(timeout.waited(), 1ms))) {
    const auto enter = [&](int i) { return bool(bypasses[i].emplace(*this, places[i].first, places[i].second)); };
    if (enter(0) && enter(1)) return FERRY_OK;
    for (std::optional<Bypass>& bypass : bypasses) bypass.reset();
    for (const std::lock_guard lock(mutex_); const auto& [target, patch] : places)
      if (open_.cover(PartRange::of(target, patch), Among::all))
        return explain(FERRY_ERR_STATE, "this rank has an access open on those bytes; end it first");
    const ShardId shard = places[0].first.shard;
    if (const Status status = timeout.check(attachment_, shard)) return refuse_if_timed_out(status, attachment_, shard);
  }
}

Status Accesses::atomic(const Target& target, const Action& action, AtomicOperands operands, std::int64_t* old,
                        RequestId& id) {
  const Patch patch(&operands, action.offset, action.bytes);
  const PartRange range = PartRange::of(target, patch);
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  if (const Status status = check_blocks(range)) return status;
  if (const Status status = publish(target, range)) return refuse_if_timed_out(status, attachment_, range.shard);

  std::int64_t before = 0;
  const auto update = [&](std::byte* to, const std::byte*, std::uint64_t, std::size_t) {
    Action at_start = action;
    at_start.offset = 0;
    before = apply(at_start, bytes_of(operands), to).value;
  };
  Outcomes outcomes;
  if (const Status status = foresee(range, patch, {action.bytes, update}, false, nullptr, outcomes)) return status;
  const auto in_place = std::ranges::find_if(outcomes, &Outcome::is_for_rank_to_store);
  const Status status = in_place == outcomes.end() ? rma_.writer.atomic(target, action, operands, old, id)
                                                   : atomic_in_place(rma_.writer, target, *in_place, before, old);
  return show(range.shard, outcomes, status, id == RequestId::none);
}

Status Accesses::put_stores(const Target& target, const PartRange& range, const std::byte* stores,
                            const Access* ending) {
  const Patch patch(stores, range.begin, range.size());
  Outcomes outcomes;
  if (const Status status = foresee(range, patch, Effect::of_put(), true, ending, outcomes)) return status;
  if (ending != nullptr && !ending->copy)  // The only copy has the stores, so no put need go.
    return show(range.shard, outcomes, rma_.writer.await_earlier_writes(target.shard));
  const Write put{target.shard, describe_put(*target.segment)};
  return show(range.shard, outcomes, write_around(rma_.writer, target, put, patch, outcomes));
}

// A read access in place may lack a write that timed out. Nothing can be worked out from it until that has landed.
Status Accesses::foresee(const PartRange& range, const Patch& patch, const Effect& effect, bool is_stored,
                         const Access* ending, Outcomes& outcomes) {
  std::unique_lock lock(mutex_);
  if (ending != nullptr && ending == open_.only()) return FERRY_OK;
  if (open_.any_overlapping(range, Among::all, std::mem_fn(&Access::may_lag))) {
    lock.unlock();
    if (const Status status = await_applied(range.shard)) return refuse_if_timed_out(status, attachment_, range.shard);
    lock.lock();
  }
  if (!is_stored) share_stores(range);
  for (Access* open : open_.overlapping(range, Among::all)) {
    Access& access = *open;
    Outcome outcome{&access, access.range.within(range.begin, range.end), is_stored && access.writes()};
    if (&access == ending || (outcome.is_shown && access.copy)) continue;
    if (!outcome.work_out(patch, effect))
      return explain(FERRY_ERR_STATE, "an open access of this rank begins or ends inside one of the elements");
    if (outcome.rows.empty()) continue;
    outcomes.push_back(std::move(outcome));
  }
  return FERRY_OK;
}

// A write lands in a read access in place by itself. The rank must not store there until it has, or a sum would count
// twice.
Status Accesses::show(ShardId shard, Outcomes& outcomes, Status issued, bool is_applied) {
  if (issued != FERRY_OK && issued != FERRY_ERR_TIMEOUT) return issued;
  const auto is_landed_in = [](const Outcome& outcome) { return !outcome.access->copy && !outcome.access->writes(); };
  Status status = issued;
  if (status == FERRY_OK && !is_applied && std::ranges::any_of(outcomes, is_landed_in)) status = await_applied(shard);
  const std::lock_guard lock(mutex_);
  for (Outcome& outcome : outcomes) {
    if (is_landed_in(outcome) && status != FERRY_OK)
      outcome.access->may_lag = true;
    else
      outcome.show();
  }
  return status;
}

Status Accesses::await_applied(ShardId shard, bool in_both_copies) try {
  if (const Status status = rma_.deferred.issue(owner_of(shard)))
    return status == FERRY_ERR_UNREACHABLE ? FERRY_ERR_TIMEOUT : status;
  Lock lock = rma_.in_flight.lock();
  return rma_.in_flight.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
    const bool is_awaited = in_both_copies ? pending.is_write() : pending.kind == PendingOp::Kind::relayed_write;
    return is_awaited && pending.slot.shard == shard;
  });
} catch (const std::bad_alloc&) {
  return FERRY_ERR_TIMEOUT;
}

Status Accesses::get(const Target& target, const Patch& patch) {
  const PartRange range = PartRange::of(target, patch);
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  if (const Status status = check_blocks(range)) return status;
  if (const Status status = rma_.reader.get(target, patch, nullptr)) return status;
  const std::lock_guard lock(mutex_);
  share_stores(range);
  show_stores(range, patch);
  return FERRY_OK;
}

void Accesses::show_stores(const PartRange& range, const Patch& patch) {
  for (Access* open : open_.overlapping(range, Among::writers)) {
    Access& access = *open;
    if (access.block && access.block->has_conflict()) continue;  // The rank may be waiting for the other's write.
    for_each_row_in(access, patch, [&](std::byte* to, const PartRange& row, std::size_t) {
      std::memcpy(to, access.settled_at(row.begin), row.size());
    });
  }
}

Status Accesses::publish(const Target& target, const PartRange& range) {
  std::byte element[Access::kWord];
  std::unique_lock lock(mutex_);
  share_stores(range);
  bool is_stored = false;
  for (Access* open : open_.overlapping(range, Among::all)) {
    Access& access = *open;
    if (access.range.within(range.begin, range.end) != range) return FERRY_OK;  // The atomic will be refused.
    if (!access.writes()) continue;
    if (access.block) {
      lock.unlock();
      return access.block->put_early(range);
    }
    std::memcpy(element, access.settled_at(range.begin), range.size());
    is_stored = true;
  }
  if (!is_stored) return FERRY_OK;
  lock.unlock();
  return put_stores(target, range, element, nullptr);
}

}  // namespace ferry
