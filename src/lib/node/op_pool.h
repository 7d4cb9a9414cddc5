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
//
// The least buffers get their memory at the start. All others are borrowed, a word of pages at a time
// (memory/node/surplus.h). A pool that can borrow no more is *cramped*. One paused node could then leave all its words
// stuck, so the last two are kept for ops that are unlikely to wait for that node.
#pragma once

#include <optional>
#include <vector>

#include "lib/node/counts.h"
#include "memory/node/node_memory.h"

namespace ferry {

enum class OpUse : std::uint8_t { ordinary, get, sealed_get, undo };
constexpr bool needs_sign_of_life(OpUse use) { return use == OpUse::ordinary || use == OpUse::get; }

struct OpSlot {
  std::uint32_t index;  // Of its op.
  std::uint32_t first_page, pages;
  ShardId shard;
  NodeId node, mirror;  // The latter only for a write that has pages, or else kNoNode.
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
  struct Claim {
    std::size_t of_node, of_shard;  // The weights that they have under way.
    bool has_just_answered;
  };
  std::size_t kept_for_the_idle(const OpSlot& slot, const Claim& claim, std::size_t whole) const;
  bool is_within_share(const OpSlot& slot, const Claim& claim, std::size_t whole, std::size_t free) const;
  bool is_extra(std::size_t word) const;
  std::size_t words_kept_from(const OpSlot& slot, const Claim& claim) const;
  std::optional<std::uint32_t> find_pages(const OpSlot& slot, const Claim& claim, bool has_extras) const;  // The first.
  bool take_pages(OpSlot& slot, const Claim& claim);
  bool hold_extras();
  void let_go_of_extras();
  bool borrow(std::size_t word);
  void renew_lendable_page();
  void consider_huge_page(std::size_t bytes);

  const NodeMemory& memory_;
  const std::uint32_t local_rank_;
  Op* ops_;
  std::byte* staging_;
  LendablePage& lendable_;
  ExtraBuffers& extra_;
  // Both hand out what was used last, which is still in the processor's cache and needs no page fault.
  std::vector<std::uint64_t> free_pages_;
  std::vector<std::uint16_t> free_ops_;
  std::size_t whole_weight_, free_weight_, least_weight_;
  std::size_t ops_in_extras_ = 0;
  bool holds_extras_ = false;  // Outside `take`, only while there are such ops.
  bool is_cramped_ = false;
  std::size_t takes_ = 0;  // Meanwhile. Now and then it tries to borrow again.
  std::size_t staged_ = 0;
  bool huge_ = false;
  Counts by_shard_, by_node_;  // Weights, by account_of.
  Counts by_mirror_;           // Ops.
};

}  // namespace ferry
