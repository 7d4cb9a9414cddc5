// Direct loads and stores, between ferry_access_begin and ferry_access_end. Thread-safe.
//
// An access in place holds no lock. It only names its gate in the rank's LocalRank record, which keeps that copy's
// memory from being reused, and tells the agent what is damaged if the rank dies.
//
// The program must not be able to tell an access in place from one in a copy. So a write access shares its memory with
// no other, and the rank's own transfers to bytes under an access come through here (under_accesses.cpp).
#pragma once

#include <condition_variable>

#include "lib/rma/access.h"

namespace ferry {

class Accesses {
 public:
  Accesses(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  // With `room`, the access is a copy there.
  Status begin(const Target& target, std::size_t offset, std::size_t bytes, ferry_access mode, void** pointer,
               void* room = nullptr);
  Status end(void* pointer);
  // Whether the caller's side of the patch may be some of the very bytes that it names in the target.
  bool may_overlap(const Target& target, const Patch& patch);
  bool is_writing(SegmentId segment);

  // ---- The rank's own transfers ----

  // Whether the target's side of the patch may lie under any access, or under a write access.
  bool may_cover(const Target& target, const Patch& patch) { return count_ > 0 && covers(target, patch, false); }
  bool may_cover_with_stores(const Target& target, const Patch& patch) {
    return count_ > 0 && covers(target, patch, true);
  }

  // What a write does to whole elements of a row, which begin at `offset` in the target.
  struct Effect {
    std::size_t element;
    std::function<void(std::byte* to, const std::byte* from, std::uint64_t offset, std::size_t bytes)> apply;

    static Effect of_put();
  };
  using Issue = std::function<Status()>;
  // Calls `issue`. If that is accepted, every access shows its effect when this returns, and nothing lands later.
  Status write(const Target& target, const Patch& patch, const Effect& effect, const Issue& issue);
  // A blocking get that shows the stores of write accesses. The patch's local side is in no access.
  Status get(const Target& target, const Patch& patch);
  // Puts what write accesses hold of one element, so that an atomic finds it wherever it is applied.
  Status publish(const Target& target, std::uint64_t offset, std::size_t bytes);

 private:
  // Calls on the same bytes go one at a time, in the order of their arrival. So no access that overlaps a turn's range
  // begins or ends during it, and mutex_ need not be held while waiting for a target.
  class Turn {
   public:
    Turn(Accesses& accesses, const PartRange& range);
    Turn(const Turn&) = delete;
    ~Turn();
    Status await();  // Gives FERRY_ERR_UNREACHABLE if an earlier call is stuck.

   private:
    Accesses& accesses_;
    const PartRange range_;
    Turn* earlier_;
  };

  // These need a turn.
  bool open_in_place(Access& access);
  Status open_in_copy(Access& access);
  Status put_back(Access& access);
  // For stores that all write accesses have already. `issue` puts them.
  Status put_stores(const PartRange& range, const std::byte* stores, const Issue& issue);
  Status write_in_turn(const PartRange& range, const Patch& patch, const Effect& effect, const Issue& issue,
                       const std::byte* stores);  // As in put_stores, or null.
  Status await_applied(ShardId shard);
  // These need mutex_ too.
  void show_stores(const PartRange& range, const Patch& patch);
  std::vector<ferry_piece> pieces_to_put_back(const Access& access) const;

  bool covers(Target target, Patch patch, bool only_for_writing);

  const Attachment& attachment_;
  Rma& rma_;
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  Turn* last_turn_ = nullptr;
  std::list<Access> open_;  // Oldest first. Two have the same pointer only if they read the same range.
  std::atomic<std::size_t> count_ = 0;
};

}  // namespace ferry
