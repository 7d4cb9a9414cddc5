#include "lib/rma/mutexes.h"

#include <thread>

#include "lib/node/meters.h"
#include "lib/rma/mutex_naps.h"

namespace ferry {
namespace {

// Unlike a std::thread::id, this is not given to a new thread once its own has ended.
std::uint64_t this_thread() {
  static std::atomic<std::uint64_t> threads = 0;
  [[gnu::tls_model("initial-exec")]] static constinit thread_local std::uint64_t number = 0;
  return number != 0 ? number : number = ++threads;
}

Action swap_at(const Target& target, std::size_t offset) {
  return {.segment = target.segment->id, .offset = offset, .bytes = 8, .verb = Verb::swap_mutex, .type = FERRY_INT64};
}

}  // namespace

// ---- Locking ----

Status Mutexes::lock(const Target& target, std::size_t offset, bool* is_busy) {
  std::unique_lock lock(mutex_);
  if (find_seat(target, offset, Seat::held, true) != seats_.end())
    return explain(FERRY_ERR_STATE, "this thread holds the mutex already");
  // Its next unlock must not be taken for the rest of one that timed out.
  if (const auto earlier = find_seat(target, offset, Seat::unlocking, true); earlier != seats_.end()) leave(earlier);
  const auto seat = take_seat(target, offset, Seat::locking);
  seat->second.only_tries = is_busy != nullptr;
  lock.unlock();
  const Status status = acquire(target, offset, seat, is_busy);
  lock.lock();
  turn_ended_.notify_all();
  if (!is_done(status) || (is_busy != nullptr && *is_busy)) {
    leave(seat);
    return status;
  }
  // Another thread seems to hold it only if the program has cleared the word meanwhile.
  if (const auto former = find_seat(target, offset, Seat::held, false); former != seats_.end()) leave(former);
  seat->second.state = Seat::held;
  note_hold(target, offset, word_of(seat->first));
  return status;
}

// Strict turns would cost a sleep for each of them, so they begin only once a thread has been unlucky.
// Hence only so many threads can go before this one, and each of them may extend its deadline.
Status Mutexes::await_turn(const Target& target, std::size_t offset, Seat& seat, bool* is_busy, Instant& held_since) {
  constexpr Duration kLongWait = 20ms;
  const auto goes_first = [&](const Seats::value_type& other) {
    if (seat.only_tries && other.second.only_tries) return false;  // Two could give way to each other for ever.
    const Instant since = other.second.since;
    return other.second.state == Seat::locking && since < seat.since && Clock::now() - since >= kLongWait;
  };
  Timeout timeout = Timeout::usual(attachment_);
  for (std::unique_lock lock(mutex_);; turn_ended_.wait_for(lock, Progress::nap(Timeout::kSlice))) {
    if (timeout.waited() > Duration{}) Progress::make_without(lock);
    if (const auto rest = left_to_others_.find({target.segment->id, target.shard, offset});
        rest != left_to_others_.end()) {
      const Duration left = rest->second - Clock::now();
      lock.unlock(), Progress::sleep_for(left), lock.lock();
    }
    if (std::exchange(seat.has_moved_up, false)) timeout.restart();
    held_since = seat.held_since;
    const auto seats = seats_at(target, offset);
    const bool is_behind = std::any_of(seats[0], seats[1], goes_first);
    if (seat.only_tries) *is_busy = is_behind;
    if (seat.only_tries || !is_behind) return FERRY_OK;
    const Status status = timeout.check(attachment_);
    if (status == FERRY_ERR_TIMEOUT && seat.hold != 0) return FERRY_OK;  // The hold may just have ended.
    if (status == FERRY_ERR_TIMEOUT)
      return explain(FERRY_ERR_UNREACHABLE, "a thread that came earlier still waits for the mutex");
    if (status != FERRY_OK) return status;
  }
}

Status Mutexes::acquire(const Target& target, std::size_t offset, Seats::iterator seat, bool* is_busy) try {
  constexpr int kMostMissed = 16;
  const MutexWord mine = word_of(seat->first);
  const SegmentId segment = target.segment->id;
  const Duration timeout = attachment_.settings().timeout;
  std::int64_t expected = 0, old;
  MutexWord hold(0);
  Instant held_since, same_rank_since;
  std::uint64_t mark = 0;
  int missed = 0;  // Times that the rank was back before this thread, even after the highest mark.
  for (MutexNaps naps(attachment_.ranks(), timeout);;) {
    if (const Status status = await_turn(target, offset, seat->second, is_busy, held_since)) return status;
    const Instant asked = Clock::now();
    // An attempt that finds the mutex held completes nothing. The last one still needs time to be answered.
    Deadline::begin_call(std::min(asked - held_since, timeout - time_to_answer(attachment_.settings())));
    // A try that gives way still asks, with a swap that changes nothing, so that it too reports a silent node.
    const bool gives_way = is_busy != nullptr && *is_busy;
    const AtomicOperands take{std::int64_t(with_mark(mine.value(), mark)), expected};
    const Status status = accesses_.on_mutex(
        target, offset, [&] { return attempt(target, offset, gives_way ? AtomicOperands{} : take, old); });
    if (!is_done(status) || gives_way) return status;
    old = MutexWord(old).value();
    const MutexWord found = MutexWord::read(old, attachment_.ranks());
    const bool is_copy = found.is_copy(attachment_, segment);
    if (old == expected && old == 0) return status;
    if (old == expected)
      return explain_if_possible(FERRY_ERR_RANKS_FAILED, [&] {
        return "rank " + std::to_string(raw(found.rank())) +
               (is_copy ? " held the mutex when it was saved or copied" : " failed while it held the mutex");
      });
    expected = old;
    if (old == 0) continue;
    if (!found.is_locked() || (!is_copy && raw(found.rank()) >= attachment_.ranks()))
      return explain(FERRY_ERR_ARGUMENT, "that word is not a mutex");
    if (is_copy) continue;
    if (attachment_.memory().entry(found.rank()).ended > found.incarnation(segment)) {
      if (const Status unheard = await_cut_off(found.rank())) return unheard;
      continue;
    }
    if (is_busy != nullptr) {
      *is_busy = true;
      return status;
    }

    expected = 0;
    std::unique_lock lock(mutex_);
    note_hold(target, offset, found);
    held_since = seat->second.held_since;
    const auto [first, end] = seats_at(target, offset);
    const std::int64_t threads = std::distance(first, end);
    lock.unlock();

    const Instant now = Clock::now();
    const MutexWord former = std::exchange(hold, found);
    const bool is_same_rank = former.is_locked() && former.rank() == hold.rank();
    if (former.is_locked() && !is_same_rank) naps.on_another_rank();
    if (is_same_rank && former.value() != hold.value()) naps.on_same_rank_again(), missed += mark == kHighestMutexMark;
    if (!is_same_rank || hold.rank() == attachment_.rank()) same_rank_since = now, missed = 0;
    mark = MutexNaps::mark_after(now - same_rank_since);
    naps.on_hold_of(asked - held_since);
    const Duration nap = std::min(naps.next(threads), held_since + timeout - now);
    // A waiter that is too slow for any gap, as behind a very slow link, must not wait for ever.
    const bool gives_up = asked - (missed >= kMostMissed ? same_rank_since : held_since) >= timeout;
    if ((nap >= 500us || gives_up) && attachment_.has_lost_agent()) return FERRY_ERR_EXPELLED;
    if (gives_up) {  // It takes its mark back. Other waiters renew theirs with every attempt.
      Deadline::begin_call(timeout - time_to_answer(attachment_.settings()));
      const auto unmark = [&] { return attempt(target, offset, {hold.value(), hold.value()}, old); };
      if (accesses_.on_mutex(target, offset, unmark) == FERRY_ERR_EXPELLED) return FERRY_ERR_EXPELLED;
      return explain(FERRY_ERR_UNREACHABLE, "rank " + std::to_string(raw(hold.rank())) + " still holds the mutex");
    }
    Meters::sleeping_on_mutex(target.shard, hold.rank());
    Progress::sleep_for(nap);
  }
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

// Undoing puts back what was there, so that whoever comes next is still told of a holder that failed.
Status Mutexes::attempt(const Target& target, std::size_t offset, AtomicOperands operands, std::int64_t& old) {
  const Action action = swap_at(target, offset);
  Resumable swap;
  const Status status = rma_.atomic(target, action, operands, swap, Timeout::usual(attachment_));
  old = swap.old;
  if (swap.request == RequestId::none) return status;
  rma_.requests.abandon(swap.request);
  if (const Status expelled = rma_.pieces.undo(target.shard, action, {operands.expected, operands.value}))
    return expelled;
  return refuse_if_timed_out(status, attachment_, target.shard);
}

// A rank that fails alone is reported only once its agent has delivered its writes. But those of a node that has failed
// may still be on their way, and a primary applies them until it has heard of that. It has by the time that it answers
// this node, so every shard is asked something. One that is lost applies nothing.
Status Mutexes::await_cut_off(Rank failed) {
  const std::uint32_t failures = attachment_.memory().entry(failed).node_failed_at;
  if (failures <= cut_off_) return FERRY_OK;
  for (std::uint32_t rank = 0; rank < attachment_.ranks(); ++rank)
    for (const ShardKind kind : kShardKinds) {
      const ShardId shard = shard_of(Rank{rank}, kind);
      const Status status = attachment_.memory().has(shard) ? ask(shard) : FERRY_OK;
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

// ---- Unlocking ----

// Any thread of the holder may unlock. If none is known to hold the mutex, the swap fails.
Status Mutexes::unlock(const Target& target, std::size_t offset) {
  std::unique_lock lock(mutex_);
  auto at = find_seat(target, offset, Seat::unlocking, true);
  if (at == seats_.end()) at = find_seat(target, offset, Seat::held, false);
  if (at == seats_.end()) at = take_seat(target, offset, Seat::unlocking);
  Seat& seat = at->second;
  const bool was_held = std::exchange(seat.state, Seat::unlocking) == Seat::held;
  const std::uint64_t locker = std::exchange(seat.thread, this_thread());
  lock.unlock();
  const Status status = release(target, offset, word_of(at->first), seat.swap);
  lock.lock();
  if (seat.swap.request != RequestId::none) return status;
  if (was_held && (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY)) {
    seat.state = Seat::held, seat.thread = locker, seat.swap = {};
    return status;
  }
  if (const std::uint64_t mark = is_done(status) ? mark_of(seat.swap.old) : 0)
    leave_to_others({target.segment->id, target.shard, offset}, mark);
  leave(at);
  return status;
}

void Mutexes::leave_to_others(const Place& place, std::uint64_t mark) try {
  const Instant now = Clock::now();
  std::erase_if(left_to_others_, [now](const auto& rest) { return rest.second <= now; });
  left_to_others_[place] = now + MutexNaps::asked_by(mark, attachment_.settings().timeout);
} catch (const std::bad_alloc&) {  // The unlock is done. The waiter will mark the next hold.
}

// A warning of the fence that this cannot give is kept for the next.
Status Mutexes::release(const Target& target, std::size_t offset, MutexWord mine, Resumable& swap) {
  Status fenced = FERRY_OK, status;
  WriteErrors::Found found;
  try {
    fenced = rma_.flusher.flush(std::nullopt, Flusher::Caller::program, found);
    if (fenced == FERRY_ERR_TIMEOUT && swap.request == RequestId::none)
      return explain_if_possible(FERRY_ERR_UNREACHABLE,
                                 [] { return "the fence that unlocking begins with timed out"; });
    if (fenced == FERRY_ERR_TIMEOUT || fenced == FERRY_ERR_EXPELLED) return fenced;
    status = rma_.atomic(target, swap_at(target, offset), {0, mine.value()}, swap, Timeout::usual(attachment_));
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;
  }
  if (!is_done(status)) return status;
  if (MutexWord(swap.old).value() != mine.value())
    return explain_if_possible(FERRY_ERR_STATE, [] { return "this rank does not hold the mutex"; });
  rma_.flusher.forget(std::nullopt, found);
  return std::max(status, fenced);
}

// ---- Seats ----

std::array<Mutexes::Seats::iterator, 2> Mutexes::seats_at(const Target& target, std::size_t offset) {
  const SegmentId segment = target.segment->id;
  return {seats_.lower_bound({segment, target.shard, offset, 0}),
          seats_.lower_bound({segment, target.shard, offset + 1, 0})};
}

Mutexes::Seats::iterator Mutexes::find_seat(const Target& target, std::size_t offset, Seat::State state,
                                            bool of_this_thread) {
  for (auto [at, end] = seats_at(target, offset); at != end; ++at)
    if (at->second.state == state && (!of_this_thread || at->second.thread == this_thread())) return at;
  return seats_.end();
}

Mutexes::Seats::iterator Mutexes::take_seat(const Target& target, std::size_t offset, Seat::State state) {
  const auto [first, end] = seats_at(target, offset);
  const Instant now = Clock::now();
  const Seat seat{state, this_thread(), {}, now, first != end ? first->second.hold : 0, now};
  for (std::uint32_t tries = 0; tries < MutexWord::kSeats; ++tries) {
    const std::uint32_t number = next_seat_++ % MutexWord::kSeats;
    const auto [at, is_new] = seats_.try_emplace({target.segment->id, target.shard, offset, number}, seat);
    if (is_new) return at;
  }
  throw std::bad_alloc();
}

// A hold counts from the answer that first shows it, since it may have only just begun.
void Mutexes::note_hold(const Target& target, std::size_t offset, MutexWord hold) {
  const Instant now = Clock::now();
  for (auto [at, end] = seats_at(target, offset); at != end; ++at)
    if (Seat& seat = at->second; std::exchange(seat.hold, hold.value()) != hold.value())
      seat.held_since = now, seat.has_moved_up = true;
}

void Mutexes::leave(Seats::iterator seat) {
  if (const RequestId request = seat->second.swap.request; request != RequestId::none) rma_.requests.abandon(request);
  seats_.erase(seat);
}

}  // namespace ferry
