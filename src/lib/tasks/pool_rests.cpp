// The part of Pool that keeps the rest of a scatter, which was accepted but timed out halfway.
//
// Its thread adds it before its next write or flush. Only heirs could tell if that were not enough. So where there may
// be some, any thread of the rank does the same, and a task that is given back stays with its worker until then.
#include "lib/tasks/pool.h"

namespace ferry {
namespace {

bool is_stuck(Status status) { return status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY; }

}  // namespace

void Pool::add_later(Scatter rest) {
  const std::lock_guard lock(mutex_);
  find_worker()->rest.emplace(std::move(rest));
  ++rests_;
}

Status Pool::add_shares(Worker& owner) try {
  auto& [sorted, next, model, scale, sums] = *owner.rest;
  for (; next < sorted.shares().size(); ++next) {
    const auto& [target, patch] = sorted.shares()[next];
    const Status status = add(owner, sums, {target.shard, model, scale}, patch);
    if (status == FERRY_ERR_LOST) (void)keep_warnings(status);
    if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT) return status;
  }
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

// Adds one rest that is due, if there is any. Unless that is stuck, it has then gone.
Status Pool::take_rest(std::unique_lock<std::mutex>& lock, const std::function<bool(const Worker&)>& is_due) {
  for (Timeout timeout = Timeout::usual(attachment_);; nap(lock)) {
    const auto owner = std::ranges::find_if(workers_, [&](const Worker& some) { return some.rest && is_due(some); });
    if (owner == workers_.end()) return FERRY_OK;
    if (std::exchange(owner->is_rest_taken, true)) {
      if (timeout.check(attachment_) == FERRY_OK) continue;
      return explain(FERRY_ERR_UNREACHABLE, "a task's earlier writes are stuck");
    }
    rma_.requests.abandon(std::exchange(owner->pending.request, {}));  // That of a give-back.
    lock.unlock();
    const Status status = add_shares(*owner);
    lock.lock();
    owner->is_rest_taken = false;
    if (!is_stuck(status)) owner->rest.reset(), --rests_;
    changed_.notify_all();
    return status;
  }
}

Status Pool::add_rest(Worker& me) {
  if (!has_rests()) return FERRY_OK;
  std::unique_lock lock(mutex_);
  return take_rest(lock, [&me](const Worker& some) { return &some == &me; });
}

// Any other error is for the pool's end to give.
Status Pool::add_rests(std::unique_lock<std::mutex>& lock, const std::function<bool(const Worker&)>& is_due) {
  while (std::ranges::any_of(workers_, [&](const Worker& some) { return some.rest && is_due(some); })) {
    const Status status = take_rest(lock, is_due);
    if (status == FERRY_ERR_NO_MEMORY) return explain(FERRY_ERR_TIMEOUT, "the rest of a scatter lacks memory");
    if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "the task's earlier writes are stuck");
  }
  return FERRY_OK;
}

Status Pool::add_rests_before_flush() {
  std::unique_lock lock(mutex_);
  return add_rests(lock, [this](const Worker& some) { return &some == find_worker() || rma_.pieces.may_have_heirs(); });
}

bool Pool::stays_for_rest(Worker& me) {
  me.is_given_back = true;
  return me.rest && (me.is_rest_taken || rma_.pieces.may_have_heirs());
}

bool Pool::owes_rest() const {
  return has_rests() &&
         std::ranges::any_of(workers_, [](const Worker& some) { return some.rest && some.is_deserted(); });
}

}  // namespace ferry
