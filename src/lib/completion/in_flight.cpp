#include "lib/completion/in_flight.h"

#include <algorithm>

#include "base/sys/futex.h"
#include "base/time/spinner.h"
#include "lib/completion/long_waits.h"
#include "lib/node/meters.h"
#include "memory/ops/guess.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSleepsBeforeAsking = 4;  // Among healthy nodes, room has usually come by then.

// As many writes may be held as the rank has ops.
std::size_t most_tracked(const Attachment& attachment) { return 2 * attachment.memory().shape().ops_per_rank; }

}  // namespace

InFlight::InFlight(const Attachment& attachment)
    : attachment_(attachment),
      pool_(attachment.memory(), attachment.local_rank()),
      writes_(most_tracked(attachment)),
      relayed_writes_(most_tracked(attachment)),
      written_(attachment.memory().shape().ranks),
      lateness_(attachment.settings()) {
  tracked_.reserve(most_tracked(attachment));  // Tracking follows the hand-over, so it must not fail.
  records_.reserve(attachment.memory().shape().ops_per_rank);
}

// ---- Issuing ----

Status InFlight::reserve(Lock& lock, ShardId shard, std::size_t bytes, Timeout timeout, PendingOp*& pending,
                         OpUse use, bool may_be_held) {
  // A buffer that has just come back is still in the processor's cache, which is worth a look at a short list.
  if (bytes >= kPageBytes && tracked_.size() <= 64) reap();
  bool has_answered = false;
  std::optional<OpSlot> slot;
  const auto find_room = [&] {
    const bool is_behind = may_be_held && held_.contains(shard) && !planted(Bug::piece_passes_held);
    if (is_behind || (may_be_held && are_writes_crowding() && lags(shard))) pending = hold(shard, bytes);
    if (pending != nullptr || is_behind) return pending != nullptr;
    slot = take_slot(shard, bytes, use, has_answered);
    if (!slot && may_be_held && lags(shard)) pending = hold(shard, bytes);
    return slot || pending != nullptr;
  };
  pending = nullptr;
  bool has_room = find_room();
  std::optional<RoomQueue::Waiter> waiter;
  const std::uint64_t last_before_call = last_serial_;
  for (std::uint64_t oldest_before = 0, sleeps = 0; !has_room; ++sleeps) {
    poll();
    // Any op may make room, and the oldest of this shard is the likeliest.
    const auto same = std::ranges::find(tracked_, shard, [](const PendingOp* other) { return other->slot.shard; });
    const std::uint64_t oldest = same != tracked_.end() ? (*same)->serial : 0;
    if (const auto before = std::exchange(oldest_before, oldest); before != 0 && before != oldest) has_answered = true;
    has_room = find_room();
    // Room for a call's later pieces comes from its earlier ones. If the shard has none, they were for other shards.
    if (has_room && Deadline::has_issued() && (has_answered || oldest == 0))
      Deadline::note_piece(has_answered ? std::optional(shard) : std::nullopt);
    if (has_room) break;
    const bool may_ask = oldest == 0 && !has_answered && needs_sign_of_life(use) && sleeps >= kSleepsBeforeAsking;
    if (may_ask && ask_for_sign_of_life(shard)) {
      oldest_before = last_serial_;
      continue;
    }
    const PendingOp& awaited = same != tracked_.end() ? **same : *tracked_.front();
    // Ops that other threads issue meanwhile give back only what they have taken. So their answers are no progress.
    const bool is_passer_by = has_answered && awaited.serial > last_before_call;
    const PendingOp& timed = is_passer_by ? *tracked_.front() : awaited;
    const Status status = timeout.check(attachment_, timed.slot.shard, timed.waiting());
    if (status == FERRY_ERR_TIMEOUT)
      return explain_if_possible(FERRY_ERR_UNREACHABLE, [&] {
        return "earlier operations on " + attachment_.describe(shard) +
               " are stuck, and hold all the buffers that it may have";
      });
    if (status != FERRY_OK) return status;
    if (!waiter) waiter.emplace(room_queue_, shard, use);
    if (waiter->is_first())
      sleep_on(lock, awaited, 1ms);
    else
      waiter->sleep_until_first(lock, timeout.slice());
  }

  if (slot) pending = &prepare(*slot);
  Deadline::note_issue();
  return FERRY_OK;
}

PendingOp& InFlight::prepare(const OpSlot& slot) {
  if (slot.index >= records_.size()) records_.resize(slot.index + 1);
  PendingOp& pending = records_[slot.index];
  describe(pending, slot, pool_.op(slot), pool_.buffer(slot));
  pending.op->payload = attachment_.memory().place_of(pending.buffer);
  return pending;
}

void InFlight::describe(PendingOp& pending, const OpSlot& slot, Op& op, std::byte* buffer) const {
  pending.slot = slot;
  pending.op = &op;
  pending.buffer = buffer;
  pending.destination = slot.shard;
  pending.node_failed_at = attachment_.node_failed_at(owner_of(slot.shard));
  pending.rows.clear();
  pending.handler = nullptr;
  pending.guess.reset();
  pending.transport = nullptr;
  pending.ticket = {};
  pending.local_warning = FERRY_OK;
  pending.is_range_checked = false;
  pending.drops_old_value = false;
  pending.cover = Cover::ordinary;
  pending.issued_at = kNever;
  pending.is_held = false;

  op.state.store(Op::pending, std::memory_order_relaxed);
  op.shard = slot.shard;
  op.result = {};
  op.checksum = 0;
}

// Every shard can give a tally, whichever segments it has. Nobody wants this one.
bool InFlight::ask_for_sign_of_life(ShardId shard) {
  const std::optional<OpSlot> slot = take_slot(shard, sizeof(TaskTally), OpUse::ordinary);
  if (!slot) return false;
  PendingOp& pending = prepare(*slot);
  pending.op->action = {.bytes = sizeof(TaskTally), .verb = Verb::get, .flags = Action::receipts};
  pending.op->landing = pending.op->payload;
  attachment_.submit(*pending.op, attachment_.channel_of(shard));
  track(pending, PendingOp::Kind::get, RequestId::none);
  return true;
}

// The lock is held from here until the op is tracked. So one that is still untracked was left by a call that threw.
std::optional<OpSlot> InFlight::take_slot(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered) {
  if (const auto left = std::exchange(untracked_, {})) pool_.give_back(*left);
  untracked_ = pool_.take(shard, bytes, use, has_just_answered);
  return untracked_;
}

void InFlight::track(PendingOp& pending, PendingOp::Kind kind, RequestId request) {
  untracked_.reset();
  pending.kind = kind;
  pending.request = request;
  pending.serial = ++last_serial_;
  if (request != RequestId::none) {
    ++requests_[request].unfinished_ops;
    requests_[request].node_failed_at = pending.node_failed_at;
  }
  if (pending.is_get()) ++gets_;
  if (pending.is_diverted()) ++diverted_writes_;
  if (pending.is_write()) writes_.add(raw(pending.slot.shard), 1);
  if (pending.is_write() && !pending.is_held) room_of_writes_ += room_of(pending.slot);
  if (pending.issued_at != kNever) ++timed_ops_;
  written_.note(pending);
  if (pending.is_relayed_write()) relayed_writes_.add(raw(pending.slot.shard), 1);
  tracked_.push_back(&pending);
}

// ---- Finishing ----

void InFlight::poll() {
  for (Transport* transport : transports_) transport->progress();
  reap();
}

void InFlight::reap() {
  const Instant before = timed_ops_ > 0 ? std::exchange(reaped_at_, Clock::now()) : Instant{};
  Instant now{};
  std::erase_if(tracked_, [&](PendingOp* pending) {
    if (!pending->op->is_done() || (pending->lacks_only_proof() && !is_proved(*pending, now))) return false;
    if (const Instant start = pending->issued_at; start != kNever)
      --timed_ops_, lateness_.note_wait(before - start, reaped_at_ - start);
    finish(*pending);
    return true;
  });
  if (!held_.empty()) release_held();
}

// A get whose ticket has lapsed or is late goes to the agent after all, and so outlasts a failover as any other does.
// `now` is read when it is first needed.
bool InFlight::is_proved(PendingOp& get, Instant& now) {
  const GetTicket::State state = get.ticket.state();
  if (state == GetTicket::State::proved || !get.ticket.can_lapse()) return state == GetTicket::State::proved;
  if (now == Instant{}) now = Clock::now();
  if (state == GetTicket::State::waiting && now < get.ticket_due) return false;
  get.ticket = {};
  get.kind = PendingOp::Kind::get;
  get.op->state.store(Op::pending, std::memory_order_relaxed);
  attachment_.submit(*get.op, attachment_.channel_of(get.slot.shard));
  return false;
}

void InFlight::finish(PendingOp& pending) {
  const Result result = pending.op->result;
  const std::unique_ptr guess = std::move(pending.guess);
  const bool has_guessed_right = guess && result.status == kGuessedRight;
  const auto status = has_guessed_right ? FERRY_OK : static_cast<Status>(result.status);
  const ShardId shard = pending.slot.shard;
  if (has_guessed_right)
    Piece(pending.rows, 0).unpack(guess.get());
  else if (status == FERRY_OK)
    deliver_data(pending);
  if (pending.is_get()) --gets_;
  if (pending.is_diverted()) --diverted_writes_;
  if (pending.is_write()) {
    const auto note = [&](Status met) {
      if (met == FERRY_ERR_INEXACT && pending.is_range_checked) return write_errors_.waive_inexact_sum();
      write_errors_.add(pending.destination, met);
    };
    if (pending.kind != PendingOp::Kind::control) note(status);
    if (result.value == PendingOp::kAppliedHere) note(pending.local_warning);
    if (pending.cover != Cover::ordinary) written_.note(pending), pending.copy = std::vector<std::byte>();
    room_of_writes_ -= room_of(pending.slot);
    writes_.remove(raw(shard), 1);  // Only now: see Flusher::flush.
    if (pending.is_relayed_write()) relayed_writes_.remove(raw(shard), 1);
  }
  if (pending.request != RequestId::none) {
    Request& request = requests_[pending.request];
    request.status = worse(request.status, status);
    request.value = result.value;
    --request.unfinished_ops;
    if (status == FERRY_ERR_LOST) explain_if_possible(status, [&] { return attachment_.describe(shard); });
  }
  pool_.give_back(pending.slot);
}

void InFlight::deliver_data(const PendingOp& pending) const {
  const Op& op = *pending.op;
  const bool in_place = pending.kind == PendingOp::Kind::get_in_place || pending.kind == PendingOp::Kind::copied_get ||
                        op.landing == Place{};
  if (in_place || (pending.rows.empty() && pending.handler == nullptr)) return;
  const std::byte* data = attachment_.memory().at(op.landing);
  const Piece wanted{pending.rows, 0};
  if (pending.handler != nullptr)
    pending.handler->on_data(op, {data, op.action.bytes}, wanted);
  else
    wanted.unpack(data);
}

// ---- Waiting ----

// Another thread may finish and reuse the op while the lock is dropped. Then this wakes too early or, within the limit,
// too late; callers look again either way.
void InFlight::sleep_on(Lock& lock, const PendingOp& pending, Duration limit) {
  if (pending.is_held) return sleep_behind(lock, pending.slot.shard, limit);
  const LongWait long_wait(attachment_.settings().lease);
  Op& op = *pending.op;
  const ShardId shard = op.shard;
  const bool is_transfer = pending.kind != PendingOp::Kind::collective;
  const Profile::Waiting waiting(is_transfer ? Profile::Cause::node : Profile::Cause::ranks,
                                 is_transfer ? raw(attachment_.holders_of(shard)[0]) : profile::kAnybody,
                                 op.action.segment);
  if (pending.transport != nullptr && pending.transport->wait(lock, op, limit)) return;
  thread_local Spinner spinner;
  const GetTicket ticket = pending.lacks_only_proof() ? pending.ticket : GetTicket{};
  lock.unlock();
  const auto is_done = [&] { return ticket ? ticket.state() != GetTicket::State::waiting : op.is_done(); };
  const auto sleep = [&] {
    Meters::sleeping_on(op, shard, ticket ? Wait::Cause::ticket : Wait::Cause::op);
    if (ticket) return ticket.sleep(limit);
    std::uint32_t state = Op::pending;
    if (op.state.compare_exchange_strong(state, Op::watched) || state == Op::watched)
      sleep_while(op.state, Op::watched, limit);
  };
  Pace& pace = attachment_.memory().header().pace;
  if (is_transfer)
    spinner.wait(attachment_.settings().spin, pace, limit, is_done, sleep);
  else
    spinner.wait(attachment_.settings().spin, pace.round_trip, limit, is_done, sleep);
  lock.lock();
}

// A dead agent makes every shard silent, and must not be blamed on one of them.
Status InFlight::report_silence(ShardId shard) const {
  if (attachment_.has_lost_agent()) return FERRY_ERR_EXPELLED;
  return explain_if_possible(FERRY_ERR_TIMEOUT, [&] {
    const bool has_given_up = Deadline::last_delay() == Delay::given_up;
    return "no answer from " + attachment_.describe(shard) + (has_given_up ? " for FERRY_GIVE_UP" : "");
  });
}

// ---- What is in flight ----

PendingOp* InFlight::find(std::uint64_t serial) const {
  const auto found = std::ranges::lower_bound(tracked_, serial, {}, &PendingOp::serial);
  return found != tracked_.end() && (*found)->serial == serial ? *found : nullptr;
}

bool InFlight::has_any(const Counts& counts, ShardId shard) {
  if (counts.of(raw(shard)) == 0) return false;
  reap();
  return counts.of(raw(shard)) > 0;
}

bool InFlight::has_get_in_place(Bytes pages) const {
  return std::ranges::any_of(tracked_, [pages](const PendingOp* pending) {
    if (pending->kind != PendingOp::Kind::get_in_place || pending->rows.empty()) return false;
    const Rows& row = pending->rows[0];
    return row.local < pages.data() + pages.size() && pages.data() < row.local + row.remote.bytes &&
           !pending->op->is_done();
  });
}

bool InFlight::last_write_is(ShardId shard, const Action& action) const {
  if (tracked_.empty()) return false;
  const PendingOp& last = *tracked_.back();
  return last.is_write() && last.slot.shard == shard && last.op->action == action && !last.op->is_done();
}

}  // namespace ferry
