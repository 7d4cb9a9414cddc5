// What makes an access in a copy a block: it knows what the target must hold if nobody else has written there.
//
// A block that finds other bytes has a conflict, and puts nothing more. One that ends without a conflict has had the
// same effect on each piece as if it had got, changed and put that piece in one step, at its end.
// A waiter's mark on a held mutex (mutex_swap.h) is no write. The block takes it over, and so puts it back too.
//
// The caller has the turn of the range that it names (accesses.h). Calls on other bytes may run meanwhile.
#pragma once

#include <list>
#include <mutex>

#include "lib/rma/part_range.h"
#include "lib/rma/rma.h"

namespace ferry {

class Block {
 public:
  // `copy` has the bytes of the range, just fetched. `conflict` is set to 1 when one is found. Throws std::bad_alloc.
  Block(const Attachment& attachment, Rma& rma, const Target& target, const PartRange& range, std::byte* copy,
        bool writes, int& conflict);

  bool has_conflict() const { return std::atomic_ref(conflict_).load() != 0; }
  // Only of a block that writes. One that reads expects its copy. The rank's own writes must be applied here too.
  std::byte* expected_at(std::uint64_t offset) { return &expected_[offset - range_.begin]; }

  // Comes before an exact sum. Says whether the copy decides if that leaves its range, since the target lacks stores.
  bool overrules_target(const PartRange& sum);
  // After the end: whether the target's outcome of such a sum may stay after all, since not all stores were put.
  bool has_overruled_in_vain() const { return has_overruled_ && (has_conflict() || owned_from_ < range_.end); }
  // Then, once those sums are done, this gives the next flush any warning that was waived while the block was open.
  void restore_warnings();

  // Only of a block that reads. While it is set, nothing is compared.
  void set_being_freed(bool is_being_freed) { is_being_freed_ = is_being_freed; }

  // Compares the target with what is expected, wherever `some` meets the block.
  Status check(const PartRange& some);
  // Puts the stores in one element now, as the end would.
  Status put_early(const PartRange& element);
  // Checks each piece without stores, and has the primary check and put each of the others. It waits for the answers.
  // After FERRY_ERR_UNREACHABLE or FERRY_ERR_NO_MEMORY it must be called again, and goes on where it was.
  Status end();

 private:
  struct Put {
    PartRange may_repeat;  // Empty if it is early, since the rank's own writes have followed it.
    RequestId request{};
    std::int64_t was_refused = 0;
  };
  bool has_stores(const PartRange& some);
  bool ends_held_mutex(std::uint64_t offset);
  bool has_held_mutex(const PartRange& some);
  bool take_marks(const PartRange& some, const std::byte* found);
  Status compare(const PartRange& some);
  Status put(const PartRange& piece, bool is_early = false);
  Status settle_refusal(const PartRange& piece);
  Bytes copied(const PartRange& some) const { return {copy_ + (some.begin - range_.begin), some.size()}; }
  Bytes expected(const PartRange& some) {
    return expected_.empty() ? copied(some) : Bytes(expected_at(some.begin), some.size());
  }
  void note_conflict() { std::atomic_ref(conflict_).store(1); }

  const Attachment& attachment_;
  Rma& rma_;
  const Target target_;
  const PartRange range_;
  std::byte* const copy_;
  std::vector<std::byte> expected_;
  int& conflict_;
  std::uint64_t owned_from_ = range_.begin;  // The end has dealt with the bytes before, so others may write them.
  const std::uint64_t earlier_waived_sums_;
  std::atomic<bool> is_being_freed_ = false, has_overruled_ = false;
  std::mutex puts_mutex_;
  std::list<Put> puts_;  // Under way.
};

}  // namespace ferry
