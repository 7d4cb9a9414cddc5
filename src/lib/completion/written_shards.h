// The mirrored shards that this rank has written, by their owners. A write that is done can still lose a copy, so a
// flush must know where to look. InFlight's lock guards it.
#pragma once

#include <atomic>
#include <optional>

#include "lib/completion/pending_op.h"

namespace ferry {

class WrittenShards {
 public:
  explicit WrittenShards(std::uint32_t ranks) : ever_(ranks), unflushed_(ranks), diverted_(ranks) {}

  void note(const PendingOp& pending) {
    if (!pending.is_write() || pending.kind == PendingOp::Kind::control || is_unmirrored(pending.slot.shard)) return;
    ever_[raw(owner_of(pending.slot.shard))] = true;
    const Verb verb = pending.op->action.verb;
    if (verb != Verb::put && verb != Verb::accumulate) return;  // An atomic needs no flush.
    unflushed_[raw(owner_of(pending.slot.shard))] = true;
    if (pending.is_diverted()) diverted_[raw(owner_of(pending.destination))] = true;
    may_have_unflushed_.store(true, std::memory_order_release);
  }
  // Of one target, or of all. It has covered every write but those that are `in_flight`.
  void on_flush(std::optional<Rank> target, std::span<PendingOp* const> in_flight) {
    if (!may_have_unflushed()) return;
    if (target) {
      unflushed_[raw(*target)] = diverted_[raw(*target)] = false;
    } else {
      for (auto* bits : {&unflushed_, &diverted_}) std::fill(bits->begin(), bits->end(), false);
      may_have_unflushed_.store(false, std::memory_order_release);
    }
    for (const PendingOp* pending : in_flight) note(*pending);
  }

  bool ever(Rank owner) const { return ever_[raw(owner)]; }
  // Whether no flush has covered some put or accumulate in that shard; and one for it that went to a partial sum.
  bool has_unflushed(Rank owner) const { return unflushed_[raw(owner)]; }
  bool has_diverted(Rank owner) const { return diverted_[raw(owner)]; }
  bool may_have_unflushed() const { return may_have_unflushed_.load(std::memory_order_acquire); }  // Needs no lock.

 private:
  std::vector<bool> ever_, unflushed_, diverted_;
  std::atomic<bool> may_have_unflushed_ = false;
};

}  // namespace ferry
