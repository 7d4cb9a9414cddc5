// The shared-memory path: how a rank reads and writes a shard that its own node serves. The rank may be stopped or
// killed between any two of these calls, or inside one, and the simulator does just that.
#pragma once

#include "base/debug/plant.h"
#include "memory/node/node_memory.h"
#include "memory/ops/arithmetic.h"

namespace ferry {

class LocalPath {
 public:
  // Empty unless the gate is open, the segment reaches to `reach`, and this process can map it.
  // Otherwise the agent can still do the work.
  LocalPath(const NodeMemory& memory, ShardId shard, SegmentId segment, std::uint64_t reach, std::uint32_t local_rank)
      : memory_(memory), segment_(segment), local_rank_(local_rank), me_(holder_in(local_rank)) {
    const Place place = memory.gate_of(shard).load(std::memory_order_acquire);
    if (place == Place{} || !memory.keep(place, sizeof(Gate))) return;
    gate_ = memory.at<Gate>(place);
    opening_ = gate_->opening.load(std::memory_order_acquire);
    const Extent& extent = gate_->extents[slot_of(segment)];
    if (opening_ == 0 || gate_->shard != shard || extent.segment != segment) return;
    const std::uint64_t bytes = extent.bytes;
    const Place start = extent.place;
    if (bytes < reach || !memory.borrow(start, bytes, segment, owner_of(shard), reach)) return;
    mirror_ = gate_->mirror;
    doubts_lease_ = gate_->in_doubt;
    logged_ = mirror_ != kNoNode || gate_->unprotected;
    base_ = memory.at(start);
  }

  explicit operator bool() const { return base_ != nullptr; }
  std::byte* base() const { return base_; }
  Gate& gate() const { return *gate_; }
  bool is_logged() const { return logged_; }
  bool doubts_lease() const { return doubts_lease_; }
  // What is read from now on counts only once a ticket of this path is proved, whether it was drawn before or after.
  void leave_doubt_to_ticket() { doubts_lease_ = false; }
  GetTicket draw_ticket() const { return {gate_->horizon, gate_->opening, opening_}; }
  bool is_open() const { return gate_->opening.load() == opening_ && !(opening_ & Gate::kBarred); }

  // ---- Reading takes no lock: begin_read, copy, end_read, and then may_trust with a time taken after the copy. ----

  // Fails during a write, and while the stripes hold one that is not durable. That goes for the rank's own too: a
  // failover would apply it again, perhaps after others.
  [[nodiscard]] bool begin_read(StripeSet stripes, bool sealed) {
    reading_ = sealed && gate_->cut_off ? 0 : stripes;
    versions_ = 0;
    bool readable = !doubts_lease_ || reading_ == 0;
    gate_->each(reading_, [&](Stripe& stripe) {
      const std::uint64_t version = stripe.version.load(std::memory_order_acquire);
      readable &= version % 2 == 0 && (mirror_ == kNoNode || stripe.settled == version);
      versions_ += version;
    });
    return readable;
  }
  [[nodiscard]] bool end_read() {
    std::atomic_thread_fence(std::memory_order_acquire);
    std::uint64_t versions = 0;
    gate_->each(reading_, [&](Stripe& stripe) { versions += stripe.version.load(std::memory_order_relaxed); });
    return versions == versions_;
  }
  // The lease is read before the gate, since a lease that was granted after a takeover comes after the closing.
  // A copy that was still the primary when a segment was sealed has its bytes, even if it has been deposed since.
  template <class Now>
  [[nodiscard]] bool may_trust(Now now, Seal seal = {}) const {
    if (seal && !gate_->has(segment_)) return false;
    if (doubts_lease_ && !(reading_ == 0 && seal && gate_->served_view >= seal.view)) return false;
    if (!logged_) return is_open();
    const Instant time = now();
    const bool leased =
        mirror_ == kNoNode || planted(Bug::no_direct_lease_check) || time < memory_.entry(mirror_).lease.load();
    return leased && time < memory_.header().confirms_until.load() && is_open();
  }

  // ---- Writing: try_lock, begin_logged_write or begin_unlogged_write, apply, end_write. ----

  [[nodiscard]] bool try_lock(StripeSet stripes) {
    locked_ = stripes;
    return gate_->try_lock(stripes, me_);
  }
  void unlock() { gate_->unlock(locked_); }

  // When either of these fails, nothing has happened, and the stripes are free again.
  //
  // `op` describes the write and joins the log; an atomic's result must be in it already. From then on the agent owns
  // the write: it completes it if this rank stalls, and replays it elsewhere if this copy is deposed.
  [[nodiscard]] bool begin_logged_write(Op& op) {
    LoggedWrite& write = memory_.local_rank(local_rank_).logged_write;
    const Bytes payload(memory_.at(op.payload), op.action.payload_bytes());
    if (op.action.verb != Verb::put) gather(op.action, payload, base_, write.before);
    op.ticket = advance_ticket();
    if (is_open() && gate_->log.push(op, memory_.place_of(&op))) {
      gate_->begin_write(locked_);
      return true;
    }
    advance_ticket();
    unlock();
    return false;
  }
  // Nobody else can complete this one, so all that touches `range` waits for it.
  [[nodiscard]] bool begin_unlogged_write(const ByteRange& range) {
    gate_->announce(locked_, range);
    if (!is_open()) {
      unlock();
      return false;
    }
    gate_->begin_write(locked_);
    return true;
  }
  void end_write() {
    if (logged_) advance_ticket();
    gate_->end_write(locked_);
    unlock();
  }

 private:
  // No store of this rank moves across it, in either direction.
  std::uint64_t advance_ticket() {
    std::atomic<std::uint64_t>& ticket = memory_.local_rank(local_rank_).logged_write.ticket;
    const std::uint64_t next = ticket.load(std::memory_order_relaxed) + 1;
    ticket.store(next, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_release);
    return next;
  }

  const NodeMemory& memory_;
  SegmentId segment_;
  std::uint32_t local_rank_;
  Holder me_;
  Gate* gate_ = nullptr;
  std::byte* base_ = nullptr;
  std::uint64_t opening_ = 0;
  NodeId mirror_ = kNoNode;
  bool logged_ = false, doubts_lease_ = false;
  StripeSet reading_ = 0, locked_ = 0;  // Apart, since a read may be made under the lock, and need fewer stripes.
  std::uint64_t versions_ = 0;
};

}  // namespace ferry
