// The shared-memory path: how a rank reads and writes a shard that its own node serves. The rank may be stopped or
// killed between any two of these calls, or inside one, and the simulator does just that.
#pragma once

#include "base/plant.h"
#include "memory/node_memory.h"

namespace ferry {

class DirectPath {
 public:
  // Empty unless the gate is open and the segment reaches to `reach`.
  DirectPath(const NodeMemory& memory, ShardId shard, SegmentId segment, std::uint64_t reach, std::uint32_t seat)
      : memory_(memory), me_(holder_in(seat)) {
    const Place place = memory.gate_of(shard).load(std::memory_order_acquire);
    if (place == Place{}) return;
    gate_ = memory.at<Gate>(place);
    opening_ = gate_->opening.load(std::memory_order_acquire);
    const Extent& extent = gate_->extents[slot_of(segment)];
    if (opening_ == 0 || gate_->shard != shard || extent.segment != segment || extent.bytes < reach) return;
    mirror_ = gate_->mirror;
    base_ = memory.at(extent.place.load());
  }

  explicit operator bool() const { return base_ != nullptr; }
  std::byte* base() const { return base_; }
  Gate& gate() const { return *gate_; }
  bool is_logged() const { return mirror_ != kNoNode; }
  bool is_open() const { return gate_->opening.load() == opening_; }

  // ---- Reading takes no lock: begin_read, copy, end_read, and then may_trust with a time taken after the copy. ----

  // Fails during a write, and while the stripes hold another rank's write that is not durable.
  [[nodiscard]] bool begin_read(StripeSet stripes, bool sealed) {
    reading_ = sealed && gate_->cut_off ? 0 : stripes;
    versions_ = 0;
    bool readable = true;
    gate_->each(reading_, [&](Stripe& stripe) {
      const std::uint64_t version = stripe.version.load(std::memory_order_acquire);
      readable &= version % 2 == 0 && (!is_logged() || stripe.settled == version || stripe.author == me_);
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
  template <class Now>
  [[nodiscard]] bool may_trust(Now now) const {
    const bool leased =
        !is_logged() || planted(Bug::no_direct_lease_check) || now() < memory_.entry(mirror_).lease.load();
    return leased && is_open();
  }

  // ---- Writing: try_lock, begin_write, apply, end_write. ----

  [[nodiscard]] bool try_lock(StripeSet stripes) {
    locked_ = stripes;
    return gate_->try_lock(stripes, me_);
  }
  void unlock() { gate_->unlock(locked_); }

  // Where writes are logged, `op` describes this one and joins the log; an atomic's result must be in it already.
  // From then on the agent owns the write, and replays it elsewhere if this copy is deposed.
  // On failure nothing has happened, and the stripes are free again.
  [[nodiscard]] bool begin_write(Op* op) {
    if (!is_open() || (is_logged() && !gate_->log.push(*op, memory_.place_of(op)))) {
      unlock();
      return false;
    }
    gate_->begin_write(locked_, me_);
    return true;
  }
  void end_write() {
    gate_->end_write(locked_);
    unlock();
  }

 private:
  const NodeMemory& memory_;
  Holder me_;
  Gate* gate_ = nullptr;
  std::byte* base_ = nullptr;
  std::uint64_t opening_ = 0;
  NodeId mirror_ = kNoNode;
  StripeSet reading_ = 0, locked_ = 0;  // Apart, since a read may be made under the lock, and need fewer stripes.
  std::uint64_t versions_ = 0;
};

}  // namespace ferry
