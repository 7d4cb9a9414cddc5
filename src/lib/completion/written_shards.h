// The shards that this rank has written. A write that is done can still lose a copy, so a flush must know where to
// look. InFlight's lock guards it.
#pragma once

#include <atomic>
#include <optional>
#include <utility>

#include "lib/completion/pending_op.h"

namespace ferry {

class WrittenShards {
 public:
  explicit WrittenShards(std::uint32_t ranks) : marks_(ranks) {}

  // A set of one owner's shards.
  class Kinds {
   public:
    void add(ShardId shard) { bits_ |= 1U << raw(kind_of(shard)); }
    bool has(ShardKind kind) const { return (bits_ >> raw(kind) & 1U) != 0; }

   private:
    std::uint8_t bits_ = 0;
  };

  // What this rank has done to the shards of one owner.
  struct Marks {
    Kinds ever;  // It has written them.
    // The others speak of writes that no flush has covered. An atomic that has given its old value needs none.
    Kinds unflushed;
    Kinds hosted;                  // One went to a partial sum in them. Only a fence covers all of those.
    bool diverted;                 // One for this owner went to a partial sum.
    std::uint32_t node_failed_at;  // As in PendingOp, the least among the unflushed writes to unmirrored memory.
  };

  // An unseen write counts only once it is done, since a fence may go without it until then.
  void note(const PendingOp& pending) {
    if (!pending.is_write() || pending.kind == PendingOp::Kind::control) return;
    if (pending.cover != Cover::ordinary && !pending.op->is_done()) return;
    Marks& marks = marks_[raw(owner_of(pending.slot.shard))];
    marks.ever.add(pending.slot.shard);
    if (pending.cover == Cover::parked) return;
    const Verb verb = pending.op->action.verb;
    if (verb != Verb::put && verb != Verb::accumulate && !pending.drops_old_value) return;
    if (!pending.is_diverted()) return note(pending.slot.shard, pending.node_failed_at);
    marks.hosted.add(pending.slot.shard);
    marks_[raw(owner_of(pending.destination))].diverted = true;
    may_have_unflushed_.store(true, std::memory_order_release);
  }

  void note_copy(ShardId shard) {
    marks_[raw(owner_of(shard))].ever.add(shard), note(shard, 0);
  }  // That is parked there.

  // An atomic's request keeps its mark until one of the next two takes it, so that a wait can do away with it.
  void note_later(Request& request, ShardId shard) {
    request.unflushed = shard;
    requests_may_have_marks_ = true;
    may_have_unflushed_.store(true, std::memory_order_release);
  }
  void note(Request& request) {
    if (const auto shard = std::exchange(request.unflushed, {})) note(*shard, request.node_failed_at);
  }
  void note(RequestTable& requests) {
    if (std::exchange(requests_may_have_marks_, false)) requests.for_each_open([this](Request& open) { note(open); });
  }

  // Of one target, or of all. It has covered every write but those that are `in_flight`.
  void on_flush(std::optional<Rank> target, std::span<PendingOp* const> in_flight) {
    if (!may_have_unflushed()) return;
    if (target) {
      Marks& marks = marks_[raw(*target)];
      marks = {.ever = marks.ever, .hosted = marks.hosted};
    } else {
      for (Marks& marks : marks_) marks = {.ever = marks.ever};
      may_have_unflushed_.store(false, std::memory_order_release);
    }
    for (const PendingOp* pending : in_flight) note(*pending);
  }

  Marks of(Rank owner) const { return marks_[raw(owner)]; }
  bool may_have_unflushed() const { return may_have_unflushed_.load(std::memory_order_acquire); }  // Needs no lock.

 private:
  void note(ShardId shard, std::uint32_t node_failed_at) {
    Marks& marks = marks_[raw(owner_of(shard))];
    if (is_unmirrored(shard) && (!marks.unflushed.has(ShardKind::unmirrored) || node_failed_at < marks.node_failed_at))
      marks.node_failed_at = node_failed_at;
    marks.unflushed.add(shard);
    may_have_unflushed_.store(true, std::memory_order_release);
  }

  std::vector<Marks> marks_;
  bool requests_may_have_marks_ = false;
  std::atomic<bool> may_have_unflushed_ = false;
};

}  // namespace ferry
