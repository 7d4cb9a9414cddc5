// The ops that this rank has issued and that are not finished, whatever their route. This is where a rank waits.
//
// An op is issued in four steps: reserve, fill it in, hand it to a route, and track. One mutex guards all of this and
// the transports. Every function needs it held unless it says otherwise, and those that take the Lock drop it to sleep.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "lib/completion/lateness.h"
#include "lib/completion/pending_op.h"
#include "lib/completion/room_queue.h"
#include "lib/completion/shard_clocks.h"
#include "lib/completion/write_errors.h"
#include "lib/completion/written_shards.h"
#include "lib/node/ctrl_c.h"

namespace ferry {

class InFlight {
 public:
  explicit InFlight(const Attachment& attachment);
  Lock lock() { return Lock(mutex_); }

  // ---- Issuing ----

  // Waits for an op with a buffer of that size. Gives FERRY_ERR_UNREACHABLE if none becomes free.
  // The caller keeps the lock until it has tracked the op. One that `may_be_held` waits only until its shard lags.
  Status reserve(Lock& lock, ShardId shard, std::size_t bytes, Timeout timeout, PendingOp*& pending,
                 OpUse use = OpUse::ordinary, bool may_be_held = false);
  PendingOp* reserve_at_once(ShardId shard, std::size_t bytes);  // For an unseen write. It may be held, or be null.
  void track(PendingOp& pending, PendingOp::Kind kind, RequestId request);

  // ---- Waiting ----

  // From now on `poll` drives it, and so does a wait for room.
  void add_transport(Transport& transport) { transports_.push_back(&transport); }
  // Finishes what can be finished without waiting.
  void poll();
  void reap();  // The same, but it drives no transport.
  // Waits until no op is left for which is_awaited(const PendingOp&) holds. The timeout counts for each shard apart.
  // Ops that other threads issue meanwhile are not awaited, or it might never end.
  // It does not fail for lack of memory, since the ops go on whatever it says.
  // If there is an is_enough(), the wait also ends once that holds.
  // If there is a plan_nap(), that is called before each sleep. It may issue ops, but must keep the lock.
  struct Nap {
    const PendingOp* on;  // Or null, for any that is awaited.
    Duration limit;
  };
  template <class IsAwaited, class IsEnough = std::nullptr_t, class PlanNap = std::nullptr_t>
  Status wait(Lock& lock, Timeout timeout, IsAwaited is_awaited, IsEnough is_enough = nullptr,
              PlanNap plan_nap = nullptr);
  // For what only saves time. It gives up after `limit`, whatever moves, or once such an op's shard lags.
  template <class IsAwaited>
  bool wait_briefly(Lock& lock, Duration limit, IsAwaited is_awaited);
  // Waits once, until that op is done or the limit has passed.
  void sleep_on(Lock& lock, const PendingOp& pending, Duration limit);
  Status report_silence(ShardId shard) const;

  // ---- What is in flight ----

  std::span<PendingOp* const> ops() const { return tracked_; }  // Oldest first.
  std::uint64_t last_serial() const { return last_serial_; }
  PendingOp* find(std::uint64_t serial) const;  // Null once it is finished.
  Duration lateness() const { return lateness_.limit(); }
  bool lags(ShardId shard) const;  // Whether it awaits a holder, or a task's write to it is late.
  std::size_t gets() const { return gets_; }
  // These two count an op until it is reaped, which may be long after it is done. They need no lock.
  bool may_have_writes() const { return writes_.total() > 0; }
  bool may_have_relayed_writes() const { return relayed_writes_.total() > 0; }
  bool may_have_diverted_writes() const {
    return diverted_writes_ > 0;
  }  // To partial sums. Likewise, but with the lock.
  bool holds_writes(ShardId shard) const { return held_.contains(shard); }
  // These two reap before they say yes.
  bool has_writes(ShardId shard) { return has_any(writes_, shard); }
  bool has_relayed_writes(ShardId shard) { return has_any(relayed_writes_, shard); }
  bool has_get_in_place(Bytes pages) const;  // An unfinished one, into any of them.
  WrittenShards& written() { return written_; }
  // Whether the newest op is an unfinished write just like this one.
  bool last_write_is(ShardId shard, const Action& action) const;

  // Where finished ops leave their outcomes.
  RequestTable& requests() { return requests_; }
  WriteErrors& write_errors() { return write_errors_; }

 private:
  struct Held {
    Op op;
    PendingOp pending;
  };

  std::optional<OpSlot> take_slot(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered = false);
  PendingOp& prepare(const OpSlot& slot);
  void describe(PendingOp& pending, const OpSlot& slot, Op& op, std::byte* buffer) const;
  bool ask_for_sign_of_life(ShardId shard);
  bool has_any(const Counts& counts, ShardId shard);
  bool is_proved(PendingOp& get, Instant& now);
  void finish(PendingOp& pending);
  void deliver_data(const PendingOp& pending) const;
  // These are in held_writes.cpp.
  bool are_writes_crowding() const;
  std::uint64_t room_of(const OpSlot& slot) const;
  PendingOp* hold(ShardId shard, std::size_t bytes);
  void release_held();
  void release(PendingOp& held, const OpSlot& slot);
  void sleep_behind(Lock& lock, ShardId shard, Duration limit);

  const Attachment& attachment_;
  std::mutex mutex_;
  OpPool pool_;
  RoomQueue room_queue_;
  std::vector<PendingOp> records_;  // By the index of their op. It grows only as far as ops are used, and never moves.
  std::vector<PendingOp*> tracked_;
  std::optional<OpSlot> untracked_;
  std::uint64_t last_serial_ = 0;
  std::size_t gets_ = 0, diverted_writes_ = 0;
  std::vector<Transport*> transports_;
  Counts writes_, relayed_writes_;  // By shard. Routes are chosen so that nothing overtakes them.
  WrittenShards written_;
  RequestTable requests_;
  WriteErrors write_errors_;
  std::map<ShardId, std::list<Held>> held_;  // None is empty.
  std::uint64_t held_ops_ = 0, held_bytes_ = 0;
  std::uint64_t room_of_writes_ = 0;  // In the pool.
  Lateness lateness_;
  std::size_t timed_ops_ = 0;  // While there are any, each reaping notes its time.
  Instant reaped_at_{};
};

// Sleeps on the newest op that is awaited, since the older ones are usually done by the time that it is.
// If any op may be enough, it sleeps on the oldest, and looks at the others between naps.
template <class IsAwaited, class IsEnough, class PlanNap>
Status InFlight::wait(Lock& lock, Timeout timeout, IsAwaited is_awaited, IsEnough is_enough, PlanNap plan_nap) {
  constexpr bool kWantsAll = std::is_null_pointer_v<IsEnough>;
  ShardClocks clocks(timeout.limit());
  Timeout elapsed = Timeout::never();
  Duration listen_at = Duration::max();
  const auto awaits = [&, last = last_serial_](const PendingOp* op) { return op->serial <= last && is_awaited(*op); };
  for (std::optional<ShardId> slept_on;;) {
    if constexpr (kWantsAll) {
      reap();
    } else {
      if (is_enough()) return FERRY_OK;
      poll();
      if (is_enough()) return FERRY_OK;
    }
    Nap nap{nullptr, kWantsAll ? Timeout::kSlice : nap_after(elapsed.waited())};
    if constexpr (!std::is_null_pointer_v<PlanNap>) nap = plan_nap();
    const auto newest = std::find_if(tracked_.rbegin(), tracked_.rend(), awaits);
    if (newest == tracked_.rend()) {
      if (slept_on) Deadline::note_piece(*slept_on);
      return FERRY_OK;
    }
    if (const Status status = elapsed.check(attachment_)) return status;
    if (elapsed.waited() >= listen_at && CtrlC::is_heeded() && timeout.limit() != Duration::max()) {
      lock.unlock();
      const bool is_interrupted = CtrlC::has_come();
      lock.lock();
      if (is_interrupted) return FERRY_ERR_TIMEOUT;
      listen_at = Duration::max();
      continue;  // The ops may have changed meanwhile.
    }
    listen_at = std::min(listen_at, elapsed.waited() + 2 * Timeout::kSlice);
    if (clocks.are_due(elapsed.waited())) {
      for (const PendingOp* pending : tracked_)
        if (awaits(pending)) clocks.count(pending->slot.shard, pending->waiting());
      ShardId late{};
      if (const Status status = clocks.read(attachment_, elapsed.waited(), late))
        return status == FERRY_ERR_TIMEOUT ? report_silence(late) : status;
    }
    const PendingOp& chosen = kWantsAll ? **newest : **std::ranges::find_if(tracked_, awaits);
    slept_on = chosen.slot.shard;
    sleep_on(lock, nap.on != nullptr ? *nap.on : chosen, std::min({clocks.interval(), nap.limit, Timeout::kSlice}));
  }
}

template <class IsAwaited>
bool InFlight::wait_briefly(Lock& lock, Duration limit, IsAwaited is_awaited) {
  const auto awaits = [&](const PendingOp* pending) { return is_awaited(*pending); };
  for (Timeout timeout(limit);;) {
    poll();
    const auto oldest = std::ranges::find_if(tracked_, awaits);
    if (oldest == tracked_.end()) return true;
    if (timeout.check(attachment_) != FERRY_OK || lags((*oldest)->slot.shard)) return false;
    sleep_on(lock, **oldest, std::min(timeout.slice(), lateness()));
  }
}

}  // namespace ferry
