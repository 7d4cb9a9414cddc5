#include "lib/completion/in_flight.h"

#include <algorithm>

#include "base/futex.h"
#include "lib/completion/shard_clocks.h"
#include "lib/node/meters.h"

namespace ferry {

Ledger::Ledger(const Attachment& attachment, Buffers& buffers, Cache& cache)
    : attachment_(attachment), buffers_(buffers), cache_(cache), pool_(attachment.memory(), attachment.seat()) {
  // Nothing may fail once an op has been handed over, so the memory for recording every op is taken now.
  const std::uint32_t ops = attachment.memory().shape().ops_per_seat;
  flying_.reserve(ops);
  for (std::uint32_t shard = 0; shard < ops; ++shard) writes_.try_emplace(ShardId{shard});
  writes_.clear();
}

// ---- Issuing ----

Status Ledger::begin(Lock& lock, ShardId shard, std::size_t bytes, Patience patience, Flight*& flight) {
  if (bytes >= kPageBytes && flying_.size() <= 64) reap();  // A buffer that has just come back is still warm.
  std::optional<Slot> slot = pool_.take(shard, bytes);
  while (!slot && (direct_gets_.receive(), reap(), !(slot = pool_.take(shard, bytes)))) {
    if (const Status status = patience.check(attachment_); status != FERRY_OK)
      return status != FERRY_ERR_TIMEOUT
                 ? status
                 : explain(FERRY_ERR_UNREACHABLE, "earlier operations on " + attachment_.describe(shard) +
                                                      " are stuck, and hold all the buffers that it may have");
    // Any op may make room, and the oldest of this target is the likeliest.
    const auto same = std::ranges::find(flying_, shard, [](const Flight* other) { return other->slot.shard; });
    sleep_on(lock, same != flying_.end() ? **same : *flying_.front(), 1ms);
  }
  if (slot->index >= flights_.size()) flights_.resize(slot->index + 1);
  flight = &flights_[slot->index];
  flight->slot = *slot;
  flight->owed = shard;
  flight->old = nullptr;
  flight->warning = FERRY_OK;
  flight->rows.clear();
  flight->line.reset();
  flight->shortcut = nullptr;
  Op& fresh = op(*flight);
  fresh.state.store(Op::pending, std::memory_order_relaxed);
  fresh.shard = shard;
  fresh.payload = attachment_.memory().place_of(buffer(*flight));
  fresh.result = {};
  fresh.checksum = 0;
  return FERRY_OK;
}

void Ledger::send_get(Flight& flight, bool has_backlog) {
  Op& get = op(flight);
  // Only the agent can order a get after writes that are still under way.
  if (direct_gets_.suit(get.action, reads_) &&
      (get.action.has(Action::sealed) || !(has_backlog || has_writes(flight.slot.shard, false)))) {
    const bool as_it_comes = !flight.line && get.action.runs == 0;
    const MutableBytes into = as_it_comes ? MutableBytes(flight.rows[0].local, get.action.bytes) : MutableBytes();
    flight.shortcut = direct_gets_.start(get, into);
  }
  if (flight.shortcut == nullptr) attachment_.submit(get, attachment_.channel_of(flight.slot.shard));
}

void Ledger::launched(Flight& flight, Flight::Use use, RequestId id) {
  flight.use = use;
  flight.request = id;
  flight.serial = ++serial_;
  if (id != RequestId::none) ++request(id).flights;
  reads_ += flight.is_read();
  if (flight.is_write()) count_write(flight, +1);
  flying_.push_back(&flight);
}

void Ledger::count_write(const Flight& flight, int change) {
  const int relayed = flight.use != Flight::Use::direct_write ? change : 0;
  const auto writes = writes_.try_emplace(flight.slot.shard).first;
  writes->second.relayed += relayed;
  if ((writes->second.all += change) == 0) writes_.erase(writes);
  relayed_writes_.store(relayed_writes_ + relayed, std::memory_order_release);
}

// ---- Completion ----

void Ledger::reap() {
  std::erase_if(flying_, [this](Flight* flight) { return op(*flight).is_done() && (land(*flight), true); });
}

void Ledger::land(Flight& flight) {
  const Op& done = op(flight);
  const ShardId shard = flight.slot.shard;
  const auto status = static_cast<Status>(done.result.status);
  if (flight.old != nullptr && is_done(status)) *flight.old = done.result.value;
  const bool in_place = flight.use == Flight::Use::read_in_place || done.landing == Place{};
  if (!in_place && status == FERRY_OK && !flight.rows.empty()) {
    const std::byte* data = attachment_.memory().at(done.landing);
    const Piece piece{flight.rows, 0};
    flight.line ? piece.copy_from(data, flight.line->start) : piece.unpack(data);
    if (flight.line) cache_.fill(*flight.line, {data, done.action.bytes});
  }
  reads_ -= flight.is_read();
  if (flight.is_write()) {
    count_write(flight, -1);
    if (flight.use != Flight::Use::errand) note(flight.owed, status);
    if (done.result.value == Flight::kAppliedHere) note(flight.owed, flight.warning);
  }
  if (flight.request != RequestId::none) {
    Request& owner = request(flight.request);
    owner.status = worse(owner.status, status);
    owner.value = done.result.value;
    --owner.flights;
    if (status == FERRY_ERR_LOST) explain(status, attachment_.describe(shard));
  }
  pool_.give_back(flight.slot);
}

// Sleeps on the newest op that is awaited, since the older ones are usually done by the time that it is.
template <class Awaited>
Status Ledger::await(Lock& lock, Patience patience, Awaited awaited) {
  ShardClocks clocks(patience.limit());
  for (Patience awake = Patience::endless();;) {
    reap();
    const auto newest =
        std::find_if(flying_.rbegin(), flying_.rend(), [&](Flight* flight) { return awaited(*flight); });
    if (newest == flying_.rend()) return FERRY_OK;
    if (const Status status = awake.check(attachment_)) return status;
    if (clocks.are_due(awake.waited())) {
      for (const Flight* flight : flying_)
        if (awaited(*flight)) clocks.count(flight->slot.shard);
      if (const auto silent = clocks.silent_shard(awake.waited()))
        return attachment_.has_lost_agent()
                   ? FERRY_ERR_EXPELLED
                   : explain(FERRY_ERR_TIMEOUT, "no answer from " + attachment_.describe(*silent));
    }
    sleep_on(lock, **newest, clocks.interval());
  }
}

// Another thread may reuse the op meanwhile. Then this wakes too early or, within the limit, too late.
void Ledger::sleep_on(Lock& lock, const Flight& flight, Duration limit) {
  Op& op = this->op(flight);
  if (flight.shortcut != nullptr && flight.shortcut->await(lock, op, limit)) return;
  thread_local Spinner spinner;
  const ShardId shard = op.shard;
  lock.unlock();
  if (!spinner.spin(std::min(limit, attachment_.settings().spin), attachment_.memory().header().ample_cores,
                    [&] { return op.is_done(); })) {
    Meters::sleeping_on(op, shard);
    std::uint32_t state = Op::pending;
    if (op.state.compare_exchange_strong(state, Op::watched) || state == Op::watched)
      sleep_while(op.state, Op::watched, limit);
  }
  lock.lock();
}

// ---- Requests ----

RequestId Ledger::open_request() {
  if (free_requests_.empty()) {
    requests_.emplace_back();
    free_requests_.push_back(requests_.size() - 1);
  }
  const std::uint32_t index = free_requests_.back();
  free_requests_.pop_back();
  static std::uint32_t generations = 0;  // Outlasts a job, as a handle may. There is only one ledger at a time.
  requests_[index] = {.generation = ++generations, .open = true};
  return RequestId{std::uint64_t{requests_[index].generation} << 32 | (index + 1)};
}

bool Ledger::is_open(RequestId id) const {
  const std::uint32_t index = std::uint32_t(raw(id)) - 1;
  return index < requests_.size() && requests_[index].open && requests_[index].generation == raw(id) >> 32;
}

void Ledger::close(RequestId id) {
  request(id).open = false;
  free_requests_.push_back(std::uint32_t(raw(id)) - 1);
}

bool Ledger::is_complete(RequestId id) {
  if (request(id).flights > 0) direct_gets_.receive(), reap();
  return request(id).flights == 0;
}

Status Ledger::wait(Lock& lock, RequestId id, Patience patience) {
  if (request(id).flights > 0) {
    const Status status = await(lock, patience, [id](const Flight& flight) { return flight.request == id; });
    if (status == FERRY_ERR_EXPELLED) abandon(id);
    if (status != FERRY_OK) return status;
  }
  close(id);
  const Request& finished = request(id);
  if (finished.old != nullptr && is_done(finished.status)) *finished.old = finished.value;
  return finished.status;
}

void Ledger::withhold_old(RequestId id) {
  for (Flight* flight : flying_)
    if (flight->request == id) request(id).old = std::exchange(flight->old, nullptr);
}

void Ledger::abandon(RequestId id) {
  for (Flight* flight : flying_) {
    if (flight->request != id) continue;
    // The agent has never heard of such a get, so it is over.
    if (flight->shortcut != nullptr && flight->shortcut->withdraw(op(*flight))) op(*flight).state = Op::done;
    if (flight->use == Flight::Use::read_in_place && !op(*flight).is_done())
      buffers_.withdraw(flight->rows[0].local, flight->rows[0].remote.bytes);
    flight->request = RequestId::none;
    flight->old = nullptr;
    flight->rows.clear();
  }
  close(id);
}

Status Ledger::await_reads(Lock& lock, SegmentId segment) {
  return await(lock, Patience(attachment_.settings().timeout), [&](const Flight& flight) {
    return flight.is_read() && flight.request != RequestId::none && op(flight).action.segment == segment;
  });
}

// ---- Writes ----

bool Ledger::has_writes(ShardId shard, bool relayed) {
  const auto any = [&] {
    const auto writes = writes_.find(shard);
    return writes != writes_.end() && (!relayed || writes->second.relayed > 0);
  };
  return !writes_.empty() && any() && (reap(), any());
}

bool Ledger::repeats(ShardId shard, const Action& action) const {
  if (flying_.empty()) return false;
  const Flight& last = *flying_.back();
  return last.is_write() && last.slot.shard == shard && op(last).action == action && !op(last).is_done();
}

Status Ledger::await_writes(Lock& lock, ShardId shard) {
  return await(lock, Patience(attachment_.settings().timeout), [&, until = serial_](const Flight& flight) {
    return flight.is_write() && flight.slot.shard == shard && flight.serial <= until;
  });
}

Status Ledger::await_owed(Lock& lock, std::optional<Rank> target) {
  if (writes_.empty()) return FERRY_OK;
  return await(lock, Patience(attachment_.settings().timeout), [&, until = serial_](const Flight& flight) {
    return flight.is_write() && (!target || owner_of(flight.owed) == *target) && flight.serial <= until;
  });
}

Status Ledger::flush(Lock& lock, std::optional<Rank> target) {
  const auto covers = [&](ShardId shard) { return !target || owner_of(shard) == *target; };
  Status worst = await_owed(lock, target);
  if (worst != FERRY_OK) return worst;
  std::erase_if(notes_, [&](const auto& note) {
    if (covers(note.first) && note.second > worst)
      worst = explain(note.second, "a write to " + attachment_.describe(note.first));
    return covers(note.first);
  });
  return worst;
}

void Ledger::note(ShardId shard, Status status) noexcept {
  if (status != FERRY_OK) notes_[shard] = std::max(notes_[shard], status);
}

}  // namespace ferry
