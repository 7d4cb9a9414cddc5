#include "lib/tasks/pool.h"

#include <pthread.h>

#include "lib/node/meters.h"
#include "lib/rma/visitors.h"

namespace ferry {
namespace {

constexpr std::uint64_t kMeetingSignature = scramble(0x706f6f6c);
// A task that is given back keeps its cell until somebody runs it again. If that is left to a meeting, another rank
// can do it. But beyond this many, the rank runs the oldest again itself, so that it needs only a few cells.
constexpr std::size_t kMostGivenBack = 4;

// Grows whenever all threads lose their workers at once. One pool is open at a time.
std::atomic<std::uint64_t> era;
struct CurrentWorker {
  std::uint64_t era;
  void* worker;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local CurrentWorker current_worker{};

// Becomes true when the calling thread exits. That touches no pool, which another thread may be ending just then.
std::shared_ptr<const std::atomic<bool>> watch_for_exit() {
  using Flag = std::shared_ptr<std::atomic<bool>>;
  constexpr auto on_exit = [](void* flag) {
    current_worker = {};
    **std::unique_ptr<Flag>(static_cast<Flag*>(flag)) = true;
  };
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, on_exit) == 0;
  if (!has_key) throw std::bad_alloc();
  if (pthread_getspecific(key) == nullptr) {
    auto flag = std::make_unique<Flag>(std::make_shared<std::atomic<bool>>());
    if (pthread_setspecific(key, flag.get()) != 0) throw std::bad_alloc();
    (void)flag.release();
  }
  return *static_cast<Flag*>(pthread_getspecific(key));
}

}  // namespace

Pool::Pool(const Attachment& attachment, Rma& rma, CollectiveHistory& history, Entrance& entrance, Watch& watch,
           Plan plan, Meetings::Room room)
    : attachment_(attachment),
      rma_(rma),
      history_(history),
      watch_(watch),
      plan_(std::move(plan)),
      ledger_(attachment, rma, *plan_.hidden, plan_.host, plan_.cells),
      meetings_(attachment, rma, entrance, ledger_, plan_.parking(plan_.hidden, attachment.ranks()), plan_.count,
                plan_.failures_before_claims, !plan_.hidden->unmirrored, std::move(room)) {
  may_park_ = plan_.area_bytes > 0;
  if (may_park_)
    rma.parking.open(plan_.parking(plan_.hidden, attachment.ranks()).areas_of(attachment, attachment.rank()));
  first_visitor_cell = plan_.hidden->tallies.resident;
  UnloggedTasks& unlogged = attachment.memory().local_rank(attachment.local_rank()).unlogged_tasks;
  unlogged.writing = false;  // An earlier process may have died just after its last mark.
  if (!entrance.pool_to_join()) unlogged.used = 0;
  ++era;
}

// Ranks meet only once no task is left to claim, or all have stopped. A ledger that is lost ends the pool, and so does
// a mark or a broken pledge, which this process must therefore neither replace nor erase.
Status Pool::succeed_predecessor(bool has_met) {
  own_cell_taken_ = gave_back_ = true;
  bool fails_pool = false;
  Ledger::Head head;
  Status status = ledger_.read_own_standing(fails_pool);
  if (status == FERRY_OK) status = ledger_.read(head);
  const auto inherit = [&](const HeldTask& held) {
    if (held.runners.latest() != attachment_.rank()) return;
    stopped_ |= held.value.fails_pool();
    const bool is_unfinished = held.value.holds_task(plan_.count) && !planted(Bug::newcomer_claims_over_task);
    (is_unfinished ? inherited_ : spare_).push_back(held);
  };
  stopped_ = fails_pool;
  came_late_ = has_met && !planted(Bug::newcomer_inherits_dealt_task);
  if (status == FERRY_OK && !stopped_ && !came_late_) {
    const ParkingPlan parking = plan_.parking(plan_.hidden, attachment_.ranks());
    if (!planted(Bug::newcomer_skips_replay))
      status = replay_parked(attachment_, rma_, ledger_, parking, plan_.count, attachment_.rank());
    may_park_ &= status == FERRY_OK;  // Or it would overwrite copies on which a later delivery relies.
    const bool is_delivered = status == FERRY_OK;
    if (status != FERRY_ERR_EXPELLED) status = ledger_.for_each_cell(head, inherit);
    for (HeldTask& held : inherited_) held.value.is_lacking |= !is_delivered;
  }
  if (fails_pool) watch_.stop_recording();
  stopped_ |= status != FERRY_OK;
  return status == FERRY_ERR_LOST ? FERRY_OK : status;
}

Pool::Worker* Pool::find_worker() {
  return current_worker.era == era ? static_cast<Worker*>(current_worker.worker) : nullptr;
}

// ---- One thread's tasks ----

// It touches no worker, since another thread may be ending the pool.
bool Pool::thread_has_task() { return find_worker() != nullptr; }

Status Pool::accumulate(PartialSums* sums, const Write& write, const Patch& patch) {
  Worker* me = find_worker();
  if (me == nullptr || me->step != Worker::running)
    return explain(FERRY_ERR_STATE, "the segment is an output of a pool, and this thread has no task");
  if (is_marked()) [[unlikely]]
    return elaborate(explain(FERRY_ERR_TASK, "a call of this rank has failed while the pool was open"), kHowToUnwatch);
  if (const Status status = add_rest(*me)) return status;
  return add(*me, sums, write, patch);
}

Status Pool::add(Worker& me, PartialSums* sums, const Write& write, const Patch& patch) {
  const Status status = me.attempt->accumulate(sums, write, patch);
  if (status != FERRY_ERR_TASK) return status;
  if (const Status recorded = me.attempt->differs() ? record_difference(me) : FERRY_OK) return recorded;
  return explain(status,
                 "task " + std::to_string(me.held.value.task()) + " adds to other places than when it was last run");
}

// Before the program hears of it, since it may then exit. The next run would find this one's stray parts counted, and
// see nothing amiss.
Status Pool::record_difference(Worker& me) {
  me.held.value.differs = true;
  Status status = ledger_.record(me.held.cell, me.held.value);  // Unlike the store, it waits behind no other write.
  if (status == FERRY_OK) status = ledger_.store(me.held.cell, me.held.value, me.pending);
  if (status == FERRY_ERR_TIMEOUT) return explain(FERRY_ERR_UNREACHABLE, "the pool's counter does not answer");
  return status == FERRY_ERR_LOST ? FERRY_OK : status;
}

Status Pool::next(std::int64_t& task) {
  if (is_marked()) drop_task();
  Worker* me = find_worker();
  do {
    if (me == nullptr) {
      std::unique_lock lock(mutex_);
      if (const Status status = await_work(lock)) return status;
      if (done_) return explain(verdict().status, verdict().reason);
    }
    if (const Status status = advance(*find_worker())) {
      // Any other error ends the thread's loop, and nobody must wait for it.
      if (status != FERRY_ERR_TIMEOUT && status != FERRY_ERR_UNREACHABLE) drop_task();
      return status;
    }
    me = find_worker();
  } while (me == nullptr || me->step != Worker::running);
  task = me->held.value.task();
  return FERRY_OK;
}

Status Pool::advance(Worker& me) try {
  switch (me.step) {
    case Worker::enrolling:
      return enrol(me);
    case Worker::claiming:
      return claim(me);
    case Worker::judging:
      return judge(me);
    case Worker::gathering:
      return gather(me);
    case Worker::adopting:
      return adopt(me);
    case Worker::running:
      return finish(me);
    case Worker::ahead:
      return find_cell(me);
    case Worker::releasing:
      return release(me);
  }
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

// Once the pool is out of cells, those that this rank has must do.
Status Pool::enrol(Worker& me) {
  if (const Status status = ledger_.ask_for_cell(!me.open.is_empty(), me.pending)) return status;
  const auto earlier = std::bit_cast<CellRequests>(me.pending.old);
  if (const std::uint64_t cell = attachment_.ranks() + earlier.all; cell < plan_.cells) {
    me.held = {std::uint32_t(cell)};
    me.step = Worker::claiming;
    return FERRY_OK;
  }
  const std::lock_guard lock(mutex_);
  threads_take_turns_ |= earlier.to_run_ahead > 0;
  const bool may_wait = threads_take_turns_ && (workers_.size() > 1 || !may_claim());
  if (me.open.is_empty() && !has_idle_cell() && !may_wait)
    return explain(FERRY_ERR_NO_MEMORY,
                   "this pool has room for only " + std::to_string(plan_.cells) + " tasks in hand");
  is_out_of_cells_ = true;
  me.step = Worker::ahead;
  if (me.open.is_empty()) retire(me);
  return FERRY_OK;
}

// The claim is durable when it returns, so no receipt of the new task can replace one that may yet be needed.
Status Pool::claim(Worker& me) {
  if (me.pending.request == RequestId::none && resting_.is_due()) return step_back(me);
  if (const Status status = me.pending.request == RequestId::none ? weigh_deaths() : FERRY_OK) return status;
  if (me.pending.request == RequestId::none && spares_itself_) return step_back(me);
  if (const Runners alone = Runners::only(attachment_); me.held.runners != alone) {
    if (const Status status = ledger_.record_runners(me.held.cell, alone)) return status;
    me.held.runners = alone;
  }
  {
    const Metered metered(CallKind::atomic);
    if (const Status status = ledger_.claim(me.held.cell, me.pending)) return status;
  }
  me.held.value = {.task_after = std::uint64_t(me.pending.old) + 1};
  const std::lock_guard lock(mutex_);
  claimed_ = std::max(claimed_, std::min<std::uint64_t>(me.held.value.task_after, plan_.count));
  if (me.held.value.holds_task(plan_.count)) {
    resting_.on_claim(me.lap, me.held.value.task(), workers_.size());
    me.may_run_ahead = depth_ > 0;
    const bool is_waived = me.may_run_ahead && !rma_.pieces.may_have_heirs();
    start_attempt(me, {}, is_waived ? Cover::waived : may_park_ ? Cover::parkable : Cover::awaited);
    me.step = Worker::running;
  } else {
    resting_.on_last_claim();
    retire(me);
  }
  return FERRY_OK;
}

// The last rank or node takes no new task either, once others have died in theirs. The meeting then ends the pool.
Status Pool::weigh_deaths() {
  if (attachment_.memory().header().failures == plan_.failures_before_claims) return FERRY_OK;
  const std::uint32_t living = Victims::ranks_on_last_node(attachment_);
  if (living != 0 && living != living_when_weighed_) {
    Ledger::Head head;
    Victims victims;
    bool has_waited = false;
    Status status = ledger_.read(head);
    if (status == FERRY_OK) status = ledger_.count_victims(head, plan_.count, false, has_waited, victims);
    if (status != FERRY_OK) return status == FERRY_ERR_LOST ? FERRY_OK : status;
    if (victims.stop_the_pool(attachment_)) spares_itself_ = true;
  }
  living_when_weighed_ = living;
  return FERRY_OK;
}

// Before a rest. Nobody would see to its open tasks meanwhile.
Status Pool::step_back(Worker& me) {
  if (const Status status = close_all(me.open)) return status;
  me.step = Worker::releasing;
  return FERRY_OK;
}

// The refusal goes on record, since this rank stops because of it, and a meeting might judge more kindly.
Status Pool::judge(Worker& me) {
  bool has_waited = false;
  me.held.value.condemned = plan_.hidden->unmirrored || me.held.runners.condemn(attachment_, has_waited);
  me.step = me.held.value.condemned ? Worker::releasing : Worker::gathering;
  const std::lock_guard lock(mutex_);
  if (me.step == Worker::gathering) ++retaken_, ++repeated_;
  return FERRY_OK;
}

// If this rank gave the task back, some of its writes may still be on their way.
Status Pool::gather(Worker& me) {
  if (const Status status = rma_.flusher.settle()) return status;
  const Receipt name = ledger_.name_of(me.held.cell, me.held.value.task());
  const Status status = ledger_.gather(name, me.receipts, me.pending);
  if (status == FERRY_ERR_LOST) {
    me.held.value.lost = true;
    me.step = Worker::releasing;
    return FERRY_OK;
  }
  if (status != FERRY_OK) return status;
  // Every shard has answered, so only now is it known what the last crash has left unprotected.
  if (bool has_waited = false; me.held.runners.condemn(attachment_, has_waited)) {
    me.held.value.condemned = true;
    me.step = Worker::releasing;
    return FERRY_OK;
  }
  if (plan_.hidden->has_tallies() && me.receipts.counted.is_inexact()) {  // Otherwise that was in an earlier pool.
    const std::lock_guard lock(mutex_);
    inexact_ = true;
  }
  start_attempt(me, std::move(me.receipts.counted), Cover::awaited);
  me.held.runners = me.held.runners.joined_by(attachment_);
  me.step = Worker::adopting;
  return FERRY_OK;
}

// The store changes nothing, but returns only once the runners are durable. Copies that could not be delivered are given
// up, since this run may send their parts elsewhere. That goes on record first, as the runners no longer lead to them.
Status Pool::adopt(Worker& me) {
  me.held.value.is_repeated = true;
  if (const Status status = ledger_.record(me.held.cell, me.held.value)) return status;
  if (const Status status = ledger_.record_runners(me.held.cell, me.held.runners)) return status;
  if (const Status status = ledger_.store(me.held.cell, me.held.value, me.pending)) return status;
  me.step = Worker::running;
  return FERRY_OK;
}

void Pool::start_attempt(Worker& me, Counted counted, Cover cover) {
  std::optional<Receipt> name;  // With an unmirrored output no other thread ever runs the task, so it needs none.
  if (!plan_.hidden->unmirrored) name = ledger_.name_of(me.held.cell, me.held.value.task());
  me.cover = name && attachment_.memory().shape().nodes > 1 ? cover : Cover::ordinary;
  me.attempt.emplace(attachment_, rma_, name, me.cover, plan_.hidden->tallies.is_visitor(me.held.cell),
                     std::move(counted));
}

// Once a task has left its cell nobody runs it again, so what its fence has lost must be on record by then. So must
// its inexact sum, even if another fence has taken the warning.
Status Pool::keep_warnings(Status fenced) {
  std::unique_lock lock(mutex_);
  warning_ = std::max(warning_, fenced);
  inexact_ |= fenced == FERRY_ERR_INEXACT || rma_.flusher.inexact_sums() != earlier_inexact_sums_;
  const bool records_inexact = inexact_ && !inexact_is_recorded_;
  const bool records_loss = warning_ == FERRY_ERR_LOST && !loss_is_recorded_;
  if (!records_inexact && !records_loss) return FERRY_OK;
  lock.unlock();
  if (const Status status = records_inexact ? ledger_.record_inexact() : FERRY_OK) return status;
  if (const Status status = records_loss ? ledger_.record_loss() : FERRY_OK) return status;
  lock.lock();
  inexact_is_recorded_ |= records_inexact;
  loss_is_recorded_ |= records_loss;
  return FERRY_OK;
}

// A loop ends on any status but FERRY_OK, so warnings are kept for the end of the pool.
// Nothing says whose a deferred write is, so that takes a fence.
Status Pool::finish(Worker& me) {
  const Status rest = add_rest(me);
  if (rest != FERRY_OK && rest != FERRY_ERR_TASK && rest != FERRY_ERR_LOST) return rest;
  if (const Status status = rest == FERRY_ERR_LOST ? keep_warnings(rest) : FERRY_OK) return status;
  const bool is_whole = me.attempt->matches_earlier_runs();
  if (const Status status = is_whole ? FERRY_OK : record_difference(me)) return status;
  if (is_whole && me.may_run_ahead && rma_.deferred.is_empty()) return leave_open(me);
  Status fenced;
  {
    const Metered metered(CallKind::flush);
    fenced = rma_.flusher.flush(std::nullopt, Flusher::Caller::claim);
  }
  if (fenced == FERRY_ERR_TIMEOUT || fenced == FERRY_ERR_EXPELLED) return fenced;
  if (const Status status = keep_warnings(fenced)) return status;
  if (is_whole && has_sums_in_flight(me)) return leave_open(me);
  const std::lock_guard lock(mutex_);
  me.step = may_claim() && is_whole && inherited_.empty() ? Worker::claiming : Worker::releasing;
  return FERRY_OK;
}

// A task that fails the pool stays in its cell, marked, so that the verdict does not depend on this rank's survival.
Status Pool::release(Worker& me) {
  const bool has_failed = me.held.value.fails_pool();
  if (const Status status = ledger_.store(me.held.cell, has_failed ? me.held.value : Cell{}, me.pending)) return status;
  const std::lock_guard lock(mutex_);
  stopped_ |= has_failed;    // Each further task might use up a cell.
  gave_back_ |= has_failed;  // Or no meeting might look into the cells.
  if (may_claim()) spare_.push_back(me.held);
  retire(me);
  return FERRY_OK;
}

// It waits only briefly for the ledger. Should this rank die before that has heard, the run counts as a death.
Status Pool::give_back() {
  const std::lock_guard lock(mutex_);
  Worker* me = find_worker();
  if (me == nullptr) return FERRY_OK;
  if (me->step == Worker::running && !me->is_rest_taken) try {
      Deadline::cut_short(time_to_answer(attachment_.settings()));
      me->held.runners = me->held.runners.given_back();
      if (record_given_back(me->held) == FERRY_OK) (void)ledger_.store(me->held.cell, me->held.value, me->pending);
      explain(FERRY_OK, "");
    } catch (const std::bad_alloc&) {
      // The next meeting records it.
    }
  give_back(*me);
  return FERRY_OK;
}

void Pool::revoke_give_backs() {
  const std::lock_guard lock(mutex_);
  if (meeting_) return;
  Deadline::cut_short(time_to_answer(attachment_.settings()));
  for (HeldTask& held : given_back_) {
    held.runners = held.runners.given_back(false);
    Resumable pending;
    if (record_given_back(held) == FERRY_OK) (void)ledger_.store(held.cell, held.value, pending);
    rma_.requests.abandon(pending.request);
  }
}

void Pool::drop_task() {
  const std::lock_guard lock(mutex_);
  if (Worker* me = find_worker()) give_back(*me);
}

// The cell is left as a failed rank would leave it. The fence that a meeting begins with completes whatever is under
// way.
void Pool::give_back(Worker& me) {
  if (stays_for_rest(me)) {
    current_worker = {};
    return;
  }
  try {
    if (me.step == Worker::running) given_back_.push_back({me.held.cell, me.held.runners.given_back(), me.held.value});
  } catch (const std::bad_alloc&) {
    // A meeting finds it all the same.
  }
  rma_.requests.abandon(me.pending.request);
  stopped_ |= me.held.value.differs;
  gave_back_ = true;
  retire(me);
}

// Both apply before the next meeting's survey. A ledger that is lost fails the pool anyway.
Status Pool::record_given_back(const HeldTask& held) try {
  Status status = held.value.differs ? ledger_.record(held.cell, held.value) : FERRY_OK;
  if (status == FERRY_OK) status = ledger_.record_runners(held.cell, held.runners);
  if (status == FERRY_ERR_UNREACHABLE) return explain(FERRY_ERR_TIMEOUT, "the pool's counter does not answer");
  return status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_EXPELLED ? status : FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_OK;  // A meeting is never refused for lack of heap.
}

void Pool::retire(Worker& me) {
  rests_ -= me.rest.has_value();
  left_open_.take_over(me.open);
  workers_.remove_if([&me](const Worker& worker) { return &worker == &me; });
  resting_.set_at_work(!workers_.empty());
  current_worker = {};
  changed_.notify_all();
}

// ---- The rank as a whole ----

// Gives the calling thread a worker, if there is anything to do.
bool Pool::hire() {
  for (auto at = workers_.begin(); at != workers_.end();)
    if (Worker& other = *at++; other.is_deserted()) give_back(other);
  if (meeting_ || is_marked() || owes_rest() || (!may_claim() && share_.empty())) return false;
  if (threads_take_turns_ && share_.empty() && !has_idle_cell() && !workers_.empty()) return false;
  if (!std::exchange(has_hired_, true)) earlier_inexact_sums_ = rma_.flusher.inexact_sums();

  Worker& me = workers_.emplace_back(Worker{.open{attachment_, rma_}, .has_exited = watch_for_exit()});
  current_worker = {era, &me};
  resting_.set_at_work(true);
  if (!share_.empty()) {
    me.held = share_.front();
    share_ = share_.subspan(1);
    me.step = Worker::gathering;
  } else if (!inherited_.empty()) {
    me.take(inherited_, Worker::judging);
  } else if (given_back_.size() > (is_out_of_cells_ ? 0 : kMostGivenBack)) {
    me.take(given_back_, Worker::judging);
  } else if (!spare_.empty()) {
    me.take(spare_, Worker::claiming);
  } else if (!left_open_.is_empty()) {
    me.open.take_over(left_open_);
    me.step = Worker::ahead;
  } else if (!std::exchange(own_cell_taken_, true)) {
    me.held = {raw(attachment_.rank()), Runners::at_first(attachment_.rank())};
    me.step = Worker::claiming;
  }
  return true;
}

void Pool::nap(std::unique_lock<std::mutex>& lock) {
  if (changed_.wait_for(lock, Progress::nap(Timeout::kSlice)) == std::cv_status::timeout) Progress::make_without(lock);
}

Status Pool::rest(std::unique_lock<std::mutex>& lock) {
  while (may_claim() && !is_marked() && inherited_.empty() && resting_.is_due()) {
    if (attachment_.is_expelled()) return FERRY_ERR_EXPELLED;
    const Instant began = Clock::now();
    nap(lock);
    if (workers_.empty()) waited_ += Clock::now() - std::max(began, std::exchange(rested_until_, Clock::now()));
  }
  return FERRY_OK;
}

// Leaves the thread without a worker only if the pool is done.
Status Pool::await_work(std::unique_lock<std::mutex>& lock) {
  if (const Status status = rest(lock)) return status;
  while (!done_ && !hire()) {
    if (owes_rest()) {
      if (const Status status = add_rests(lock, &Worker::is_deserted)) return status;
    } else if (meeting_ || !workers_.empty()) {
      if (attachment_.is_expelled()) return FERRY_ERR_EXPELLED;
      nap(lock);
    } else if (const Status status = meet(lock)) {
      return status;
    }
  }
  return FERRY_OK;
}

Status Pool::meet(std::unique_lock<std::mutex>& lock) {
  const Meetings::Report mine{!leaving_, stopped_, gave_back_, watch_, claimed_, retaken_};
  Rounds rounds(attachment_, rma_, history_, plan_.hidden->team, kMeetingSignature);
  std::span<const HeldTask> share;
  meeting_ = true;
  lock.unlock();
  Status status = FERRY_OK;
  while (!given_back_.empty() && (status = record_given_back(given_back_.front())) == FERRY_OK) given_back_.pop_front();
  if (status == FERRY_OK) status = close_all(left_open_);
  if (inexact_) rounds.warn(FERRY_ERR_INEXACT);  // This rank may fail before the end, with no survey to come.
  if (status == FERRY_OK) status = rounds.begin();
  const Instant entered = Clock::now();
  if (status == FERRY_OK) status = meetings_.meet(rounds, mine, share);
  const Duration waited = Clock::now() - entered;
  lock.lock();
  meeting_ = false;
  changed_.notify_all();
  waited_ += waited;
  warning_ = std::max(warning_, rounds.warning());
  inexact_ |= rounds.is_inexact();
  share_ = share;
  claimed_ = std::max(claimed_, meetings_.claimed());
  repeated_ = meetings_.repeated();
  done_ = meetings_.verdict().has_value();
  if (done_) watch_.stop_recording();
  return status;
}

Status Pool::leave() {
  std::unique_lock lock(mutex_);
  for (auto at = workers_.begin(); at != workers_.end();) give_back(*at++);
  ++era;
  share_ = {};
  leaving_ = true;
  return await_work(lock);
}

Status Pool::unwatch() {
  const std::lock_guard lock(mutex_);
  if (has_hired_ && watch_.is_on()) return explain(FERRY_ERR_STATE, "this rank has asked for a task already");
  return watch_.turn_off([this] { return ledger_.erase_mark(); }, [this] { return ledger_.record_pledge(false); });
}

Status Pool::record_mark() { return ledger_.record_mark(watch_.failure()); }

Status Pool::announce_mark(Ledger::Announcement& announcement) {
  return ledger_.announce_mark(watch_.failure(), announcement);
}

void Pool::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  changed_.notify_all();
}

ferry_tasks_report Pool::report() {
  const std::lock_guard lock(mutex_);
  return {.claimed = std::int64_t(claimed_),
          .repeated = std::int64_t(repeated_),
          .waited_ns = std::uint64_t(waited_.count())};
}

}  // namespace ferry
