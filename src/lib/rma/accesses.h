// Direct loads and stores, between ferry_access_begin and ferry_access_end. Thread-safe.
//
// An access in place holds no lock. It only names its gate in the rank's LocalRank record, which keeps that copy's
// memory from being reused. A write access to mirrored memory is never in place, so that its stores die with its rank.
//
// The program must not be able to tell an access in place from one in a copy. So a write access shares its memory with
// no other, and the rank's own transfers to bytes under an access come through here (under_accesses.cpp).
//
// Only the rank changes the bytes of its write access to unmirrored memory. The agent could be late, and land on later
// stores. So the rank itself stores what a write makes of them (write_around.h).
#pragma once

#include <condition_variable>

#include "lib/rma/open_accesses.h"
#include "lib/rma/outcome.h"
#include "lib/rma/plain_writes.h"

namespace ferry {

class Accesses {
 public:
  Accesses(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  Status begin(const Target& target, std::size_t offset, std::size_t bytes, ferry_access mode, void** pointer,
               int* conflict = nullptr);  // With `conflict` it is a Block, and its copy is at *pointer.
  Status end(void* pointer);
  Status check_block(void* copy);
  // Whether the caller's side of the patch may be some of the very bytes that it names in the target.
  bool may_overlap(const Target& target, const Patch& patch);
  // Calls write(const Patch&) with a source that the write itself cannot change.
  template <class Issue>
  [[gnu::noinline]] Status with_stable_source(Target target, Patch patch, Issue write) {
    if (!may_overlap(target, patch)) return write(patch);
    const auto copy = std::make_unique_for_overwrite<std::byte[]>(patch.bytes());
    patch.pack_into(copy.get());
    return write(patch.packed_in(copy.get()));
  }
  bool is_writing(SegmentId segment);
  // Whether a read access is open that would be in place if this node served it. A block never is.
  bool may_read_in_place(SegmentId segment);

  // A block that only reads bars no free, and its part may go at any moment of one. So while this exists, no such block
  // of the segment looks at its part.
  class Freeing {
   public:
    Freeing(Accesses& accesses, SegmentId segment);  // Waits for other threads' calls on the segment's accesses.
    Freeing(const Freeing&) = delete;
    ~Freeing() { tell_blocks(false); }

   private:
    void tell_blocks(bool is_being_freed);

    Accesses& accesses_;
    const SegmentId segment_;
  };

  // ---- The rank's own transfers ----

  // If it is true, the target's side of the patch lies under no access, and none begins there while this exists.
  // Otherwise a write to it must come through `write` or `atomic`.
  class Bypass {
   public:
    Bypass(Accesses& accesses, const Target& target, const Patch& patch) {
      const PartRange range = PartRange::of(target, patch);
      call_ = accesses.rma_.plain_writes.enter(range);
      is_clear_ = call_ != nullptr;
      if (!is_clear_ || accesses.count_ == 0 || !accesses.covers(range, Among::all)) return;
      end();
      call_ = accesses.rma_.plain_writes.enter({});  // It is in nobody's way, but collectives must know of it.
    }
    Bypass(const Bypass&) = delete;
    ~Bypass() { end(); }
    explicit operator bool() const { return is_clear_; }
    void end() {
      is_clear_ = false;
      if (call_ != nullptr) std::exchange(call_, nullptr)->leave();
    }

   private:
    PlainWrites::Call* call_;
    bool is_clear_;
  };
  // For a write to two places that cannot come through `write`. Gives FERRY_ERR_STATE if either lies under an access.
  Status bypass_both(const std::array<std::pair<Target, Patch>, 2>& places,
                     std::array<std::optional<Bypass>, 2>& bypasses);

  // Whether the target's side of the patch may lie under any access, or under a write access.
  bool may_cover(const Target& target, const Patch& patch) {
    return count_ > 0 && covers(PartRange::of(target, patch), Among::all);
  }
  bool may_cover_with_stores(const Target& target, const Patch& patch) {
    return count_ > 0 && covers(PartRange::of(target, patch), Among::writers);
  }

  // Runs body() for the word of a mutex, unless the rank has a write access open there. None begins meanwhile, since
  // its end would put back the word as it was, whoever holds the mutex by then.
  template <class Body>
  Status on_mutex(const Target& target, std::size_t offset, Body body) {
    const Patch word(&target, offset, 8);
    if (const Bypass bypass(*this, target, word); bypass) return body();
    Turn turn(*this, PartRange::of(target, word));
    if (const Status status = turn.await()) return status;
    if (!may_cover_with_stores(target, word)) return body();
    return explain(FERRY_ERR_STATE, "this rank has a write access open on the mutex; end it first");
  }

  // If they are accepted, every write access shows them when they return, and nothing lands there later. So it is with
  // read accesses, but for those in place after FERRY_ERR_TIMEOUT.
  Status write(const Target& target, const Write& write, const Patch& patch, const Effect& effect);
  Status atomic(const Target& target, const Action& action, AtomicOperands operands, std::int64_t* old, RequestId& id);
  // A blocking get that shows the stores of write accesses. The patch's local side is in no access.
  Status get(const Target& target, const Patch& patch);

 private:
  // Calls on the same bytes go one at a time, in the order of their arrival. So no access that overlaps a turn's range
  // begins or ends during it, and mutex_ need not be held while waiting for a target.
  class Turn {
   public:
    Turn(Accesses& accesses, const PartRange& range, bool opens = false);
    Turn(const Turn&) = delete;
    ~Turn();
    Status await();                                   // Gives FERRY_ERR_UNREACHABLE if an earlier call is stuck.
    bool opens_any_of(const PartRange& range) const;  // It or an earlier one. This needs mutex_.
    bool is_on(SegmentId segment) const;              // Likewise.

   private:
    Accesses& accesses_;
    const PartRange range_;
    const bool opens_;  // It is the beginning of an access.
    Turn* earlier_;
  };

  // The open access with that pointer, once it is the turn of its range.
  Status find_in_turn(void* pointer, std::optional<Turn>& turn, Access*& access);

  // These need a turn.
  Status refuse_overlap(const Access& access, const void* block);
  bool open_in_place(Access& access, LocalPath& path);
  Status make_room_for_copy(Access& access) const;
  Status open_in_copy(Access& access, std::optional<LocalPath>& path);
  Status put_back(Access& access);
  Status end_block(Access& access);
  Status check_blocks(const PartRange& range);  // Each of the rank's own transfers begins with this.
  // For stores that all write accesses have already.
  Status put_stores(const Target& target, const PartRange& range, const std::byte* stores, const Access* ending);
  // Puts what write accesses hold of one element, so that an atomic finds it wherever it is applied.
  Status publish(const Target& target, const PartRange& element);
  // These two come before and after a write is issued. `is_stored` is as in put_stores.
  Status foresee(const PartRange& range, const Patch& patch, const Effect& effect, bool is_stored, const Access* ending,
                 Outcomes& outcomes);
  Status show(ShardId shard, Outcomes& outcomes, Status issued, bool is_applied = false);
  Status await_applied(ShardId shard, bool in_both_copies = false);
  // These need mutex_ too.
  void share_stores(const PartRange& range) {
    const Access* const only = open_.only();
    if (only == nullptr || !only->agreed.empty()) ferry::share_stores(open_.overlapping(range, Among::writers), range);
  }
  void show_stores(const PartRange& range, const Patch& patch);

  bool covers(PartRange range, Among among);

  const Attachment& attachment_;
  Rma& rma_;
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  Turn* last_turn_ = nullptr;
  OpenAccesses open_;
  std::atomic<std::size_t> count_ = 0;  // Of those, and of the turns that open one.
  std::atomic<std::uint64_t> copied_bytes_ = 0;  // Of the open write accesses that have a copy.
};

}  // namespace ferry
