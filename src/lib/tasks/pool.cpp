#include "lib/tasks/pool.h"

#include "lib/node/meters.h"

namespace ferry {
namespace {

constexpr std::uint64_t kMeetingSignature = scramble(0x706f6f6c);

std::atomic<std::uint64_t> last_serial;
struct CurrentWorker {
  std::uint64_t pool_serial;
  void* worker;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local CurrentWorker current_worker{};

}  // namespace

Pool::Pool(const Attachment& attachment, Rma& rma, CollectiveHistory& history, Plan plan)
    : attachment_(attachment),
      rma_(rma),
      history_(history),
      plan_(std::move(plan)),
      serial_(++last_serial),
      ledger_(attachment, rma, *plan_.hidden, plan_.host),
      meetings_(attachment, ledger_, plan_.count, plan_.failures_before_claims, !plan_.hidden->unmirrored) {}

Pool::Worker* Pool::find_worker() const {
  return current_worker.pool_serial == serial_ ? static_cast<Worker*>(current_worker.worker) : nullptr;
}

Pool::Worker& Pool::worker() {
  if (Worker* known = find_worker()) return *known;
  const std::lock_guard lock(mutex_);
  Worker& me = workers_.emplace_back();
  if (workers_.size() == 1) me.own_cell = raw(attachment_.rank());
  current_worker = {serial_, &me};
  return me;
}

// ---- One thread's tasks ----

Status Pool::accumulate(PartialSums* sums, const Write& write, const Patch& patch) {
  Worker* me = find_worker();
  if (me == nullptr || me->step != Worker::running)
    return explain(FERRY_ERR_STATE, "the segment is an output of a pool, and this thread has no task");
  if (!plan_.hidden->unmirrored) return me->attempt->accumulate(rma_.writer, sums, write, patch);
  // No task of this pool is ever run again, so none needs receipts.
  return sums != nullptr ? accumulate_in_phase(rma_.writer, *sums, write, patch) : rma_.writer.write(write, patch);
}

Status Pool::next(std::int64_t& task) {
  Worker& me = worker();
  do {
    if (const Status status = advance(me)) return status;
    if (me.step != Worker::idle) continue;
    if (const Status status = await_work(me)) return status;
    if (me.step == Worker::idle) return explain(verdict().status, verdict().reason);
  } while (me.step != Worker::running);
  task = me.attempt->task();
  return FERRY_OK;
}

Status Pool::advance(Worker& me) {
  switch (me.step) {
    case Worker::idle:
      return FERRY_OK;
    case Worker::enrolling:
      if (const Status status = ledger_.take_extra_cell(me.pending)) return status;
      me.own_cell = me.pending.old;
      me.step = Worker::claiming;
      return FERRY_OK;
    case Worker::claiming:
      return claim(me);
    case Worker::gathering:
      return gather(me);
    case Worker::adopting:
      if (const Status status = ledger_.store(me.orphan->cell, me.orphan->value, me.pending)) return status;
      me.step = Worker::running;
      return FERRY_OK;
    case Worker::running:
      return finish(me);
    case Worker::releasing:
      return release(me);
  }
  return FERRY_OK;
}

// A loop ends on any status but FERRY_OK, so warnings are kept for the end of the pool.
Status Pool::finish(Worker& me) {
  Status fenced;
  {
    const Metered metered(CallKind::flush);
    fenced = rma_.flusher.flush(std::nullopt);
  }
  if (fenced == FERRY_ERR_TIMEOUT || fenced == FERRY_ERR_EXPELLED) return fenced;
  {
    const std::lock_guard lock(mutex_);
    warning_ = std::max(warning_, fenced);
    inexact_ |= fenced == FERRY_ERR_INEXACT;
  }
  if (const Status status = record_inexact_sum()) return status;
  if (const Status status = ledger_.sweep(me.attempt->task())) return status;
  ledger_.count_receipts(me.attempt->parts());
  const std::lock_guard lock(mutex_);
  me.step = !me.orphan && may_claim() ? Worker::claiming : Worker::releasing;
  return FERRY_OK;
}

// Once a task has left its cell nobody runs it again, so its warning must no longer depend on this rank's survival.
Status Pool::record_inexact_sum() {
  std::unique_lock lock(mutex_);
  if (!inexact_ || inexact_is_recorded_) return FERRY_OK;
  lock.unlock();
  if (const Status status = ledger_.record_inexact_sum()) return status;
  lock.lock();
  inexact_is_recorded_ = true;
  return FERRY_OK;
}

Status Pool::claim(Worker& me) {
  {
    const Metered metered(CallKind::atomic);
    if (const Status status = ledger_.claim(*me.own_cell, me.pending)) return status;
  }
  forget_attempt(me);
  const std::uint64_t task = me.pending.old;
  {
    const std::lock_guard lock(mutex_);
    claimed_ = std::max(claimed_, std::min(task + 1, plan_.count));
  }
  if (task < plan_.count) {
    me.attempt.emplace(ledger_.pool(), task);
    me.step = Worker::running;
  } else {
    rest(me);
  }
  return FERRY_OK;
}

Status Pool::gather(Worker& me) {
  const std::uint64_t task = me.orphan->value.task();
  std::vector<Receipt> receipts;
  if (const Status status = ledger_.gather_receipts(task, receipts)) return status;
  me.attempt.emplace(ledger_.pool(), task, std::move(receipts));
  ++me.orphan->value.repeats;
  me.step = Worker::adopting;
  return FERRY_OK;
}

// A task that differed stays in its cell, marked, so that the verdict does not depend on this rank's survival.
Status Pool::release(Worker& me) {
  Cell left;
  if (!me.attempt->matches_earlier_runs()) {
    left = me.orphan->value;
    left.differs = true;
  }
  if (const Status status = ledger_.store(me.orphan ? me.orphan->cell : *me.own_cell, left, me.pending)) return status;
  forget_attempt(me);
  rest(me);
  return FERRY_OK;
}

void Pool::forget_attempt(Worker& me) {
  if (me.attempt) ledger_.on_task_counted(me.attempt->task());
  me.attempt.reset();
}

void Pool::rest(Worker& me) {
  me.step = Worker::idle;
  me.orphan.reset();
  const std::lock_guard lock(mutex_);
  if (--busy_ == 0) changed_.notify_all();
}

Status Pool::give_back() {
  Worker* me = find_worker();
  return me != nullptr ? give_back(*me) : FERRY_OK;
}

// The worker is left as a failed rank would leave it. The fence that a meeting begins with completes whatever it has
// under way, and nothing else ever uses its cell.
Status Pool::give_back(Worker& me) {
  if (me.step == Worker::idle) return FERRY_OK;
  if (me.attempt) {
    if (const Status status = ledger_.on_task_given_back(me.attempt->task())) return status;
  }
  rma_.requests.abandon(std::exchange(me.pending.request, {}));
  me.attempt.reset();
  me.own_cell.reset();
  {
    const std::lock_guard lock(mutex_);
    gave_back_ = true;
  }
  rest(me);
  return FERRY_OK;
}

// ---- The rank as a whole ----

// Leaves the worker idle only if the pool is done.
Status Pool::await_work(Worker& me) {
  std::unique_lock lock(mutex_);
  while (!done_) {
    if (!meeting_ && (may_claim() || !share_.empty())) {
      ++busy_;
      me.step = me.own_cell ? Worker::claiming : Worker::enrolling;
      if (share_.empty()) return FERRY_OK;
      me.orphan = share_.back();
      share_.pop_back();
      me.step = Worker::gathering;
      return FERRY_OK;
    }
    if (meeting_ || busy_ > 0) {
      if (attachment_.is_expelled()) return FERRY_ERR_EXPELLED;
      changed_.wait_for(lock, Timeout::kSlice);
    } else if (const Status status = meet(lock, true)) {
      return status;
    }
  }
  return FERRY_OK;
}

Status Pool::meet(std::unique_lock<std::mutex>& lock, bool willing) {
  const Meetings::Report mine{willing, stopped_, gave_back_, claimed_};
  const Team world({{0, attachment_.ranks()}});
  Rounds rounds(attachment_, rma_, history_, world, kMeetingSignature);
  std::vector<Orphan> share;
  Duration waited{};
  meeting_ = true;
  lock.unlock();
  Status status;
  try {
    status = rounds.begin();
    const Instant entered = Clock::now();
    if (status == FERRY_OK) status = meetings_.meet(rounds, mine, share);
    waited = Clock::now() - entered;
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;
  }
  lock.lock();
  meeting_ = false;
  changed_.notify_all();
  waited_ += waited;
  warning_ = std::max(warning_, rounds.warning());
  inexact_ |= rounds.is_inexact();
  share_ = std::move(share);
  claimed_ = std::max(claimed_, meetings_.claimed());
  repeated_ = meetings_.repeated();
  done_ = meetings_.verdict().has_value();
  return status;
}

Status Pool::leave() {
  for (Worker& worker : workers_)
    if (const Status status = give_back(worker)) return status;
  std::unique_lock lock(mutex_);
  while (!done_)
    if (const Status status = meet(lock, false)) return status;
  return FERRY_OK;
}

void Pool::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
}

ferry_tasks_report Pool::report() {
  const std::lock_guard lock(mutex_);
  return {.claimed = std::int64_t(claimed_),
          .repeated = std::int64_t(repeated_),
          .waited_ns = std::uint64_t(waited_.count())};
}

}  // namespace ferry
