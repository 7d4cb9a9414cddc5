// The ops that this rank has issued and that are not finished, whatever their route. This is where a rank waits.
//
// An op is issued in four steps: reserve, fill it in, hand it to a route, and track. One mutex guards all of this and
// the transports. Every function needs it held unless it says otherwise, and those that take the Lock drop it to sleep.
#pragma once

#include <vector>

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
  // The caller keeps the lock until it has tracked the op.
  Status reserve(Lock& lock, ShardId shard, std::size_t bytes, Timeout timeout, PendingOp*& pending,
                 OpUse use = OpUse::ordinary);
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
  template <class IsAwaited, class IsEnough = std::nullptr_t>
  Status wait(Lock& lock, Timeout timeout, IsAwaited is_awaited, IsEnough is_enough = nullptr);
  // Waits once, until that op is done or the limit has passed.
  void sleep_on(Lock& lock, const PendingOp& pending, Duration limit);
  Status report_silence(ShardId shard) const;

  // ---- What is in flight ----

  std::span<PendingOp* const> ops() const { return tracked_; }  // Oldest first.
  std::size_t gets() const { return gets_; }
  // These two count an op until it is reaped, which may be long after it is done. They need no lock.
  bool may_have_writes() const { return writes_.total() > 0; }
  bool may_have_relayed_writes() const { return relayed_writes_.total() > 0; }
  bool may_have_diverted_writes() const {
    return diverted_writes_ > 0;
  }  // To partial sums. Likewise, but with the lock.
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
  std::optional<OpSlot> take_slot(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered = false);
  PendingOp& prepare(const OpSlot& slot);
  bool ask_for_sign_of_life(ShardId shard);
  bool has_any(const Counts& counts, ShardId shard);
  void finish(PendingOp& pending);
  void deliver_data(const PendingOp& pending) const;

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
};

// Sleeps on the newest op that is awaited, since the older ones are usually done by the time that it is.
// If any op may be enough, it sleeps on the oldest, and looks at the others between naps.
template <class IsAwaited, class IsEnough>
Status InFlight::wait(Lock& lock, Timeout timeout, IsAwaited is_awaited, IsEnough is_enough) {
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
    sleep_on(lock, chosen, std::min(clocks.interval(), kWantsAll ? Timeout::kSlice : nap_after(elapsed.waited())));
  }
}

}  // namespace ferry
