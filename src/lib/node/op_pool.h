// A rank's ops and bounce buffers: one bounded pool for all targets.
//
// A target may take only a share of what is left, and so may a node. A quarter is kept for shards with nothing under
// way, and half of that, with the last word of pages, for such nodes. So others find room while several nodes stall.
// That half soon goes to nodes that turn out to be silent. So its end is for small ops, and for a shard that has just
// answered one.
// A buffer has a power of two of pages, and is aligned to that, so that what is left is not in useless scraps.
// Sealed gets go on while a holder is silent and all else for it is stuck. So their shares are counted apart, and the
// last sixteenth of the pool is theirs alone. An op that undoes a stuck one cannot wait for that, so it may exceed the
// share. It counts towards the share, which therefore bounds such ops too.
//
// The first buffers lie in a LendablePage. The others alone are enough for the whole pool, so nothing waits for it.
#pragma once

#include <optional>
#include <vector>

#include "lib/node/counts.h"
#include "memory/node/node_memory.h"

namespace ferry {

enum class OpUse : std::uint8_t { ordinary, sealed_get, undo };

struct OpSlot {
  std::uint32_t index;  // Of its op.
  std::uint32_t first_page, pages;
  ShardId shard;
  NodeId node;
  OpUse use;
};

class OpPool {
 public:
  OpPool(const NodeMemory& memory, std::uint32_t local_rank);

  // An op with room for `bytes`, at most kMaxPayload. Nothing if the caller must wait for some to come back.
  std::optional<OpSlot> take(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered);
  void give_back(const OpSlot& slot);

  Op& op(const OpSlot& slot) const { return ops_[slot.index]; }
  std::byte* buffer(const OpSlot& slot) const {
    return slot.pages == 0 ? op(slot).small : staging_ + slot.first_page * kPageBytes;
  }

 private:
  // An op costs at least its share of the pages, so that ops and pages run out together.
  std::size_t weight(const OpSlot& slot) const { return std::max<std::size_t>(slot.pages, least_weight_); }
  std::size_t kept_for_the_idle(const OpSlot& slot, std::size_t of_node, std::size_t of_shard,
                                bool has_just_answered) const;
  bool take_pages(OpSlot& slot, std::size_t words);  // From the first so many.
  void renew_lendable_page();
  void consider_huge_page(std::size_t bytes);
  void note_use(std::uint32_t pages);  // Of the first so many.

  const NodeMemory& memory_;
  Op* ops_;
  std::byte* staging_;
  LendablePage& lendable_;
  std::atomic<std::uint32_t>& used_pages_;
  // Both hand out what was used last, which is still in the processor's cache and needs no page fault.
  std::vector<std::uint64_t> free_pages_;
  std::vector<std::uint16_t> free_ops_;
  std::size_t whole_weight_, free_weight_, least_weight_, kept_for_sealed_gets_;
  std::size_t staged_ = 0;
  bool huge_ = false;
  Counts by_shard_, by_node_;  // Weights, by account_of.
};

}  // namespace ferry
