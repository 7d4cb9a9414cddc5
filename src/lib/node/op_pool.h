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
// Buffers take memory only as they are used, and a pause has every rank use all that it may. So a rank asks the kernel
// before it uses a word of pages for the first time. If its machine is full, the pool is *cramped*: it ends a few words
// beyond those that were granted, and the same shares hold within that. One paused mirror can leave those few words
// stuck. So the pool *stretches* into the machine's slack for a shard that answers, has nothing under way, and finds no
// room.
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
  // What it may use without asking the kernel: its first word, and the least pool both in the lendable page and beyond.
  static constexpr std::size_t kUngrantedBytes = kMaxPayload + 2 * MiB;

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
  std::optional<std::uint32_t> find_pages(const OpSlot& slot, const Claim& claim) const;  // The first of them.
  bool take_pages(OpSlot& slot, const Claim& claim);
  bool machine_has_room() const;
  void consider_stretch();
  bool grant(std::size_t word);
  void renew_lendable_page();
  void consider_huge_page(std::size_t bytes);

  const NodeMemory& memory_;
  Op* ops_;
  std::byte* staging_;
  LendablePage& lendable_;
  // Both hand out what was used last, which is still in the processor's cache and needs no page fault.
  std::vector<std::uint64_t> free_pages_;
  std::vector<std::uint16_t> free_ops_;
  std::size_t whole_weight_, free_weight_, least_weight_;
  // So many words of the lendable page, and of the rest, were granted. The very first is not worth asking for.
  std::size_t granted_lendable_ = 1, granted_others_ = 0;
  bool is_cramped_ = false;
  std::size_t ungranted_words_ = 0;                  // That it may use while it is cramped.
  std::size_t refusals_ = 0, refusals_in_need_ = 0;  // Meanwhile. The latter count only in a row.
  std::size_t staged_ = 0;
  bool huge_ = false;
  Counts by_shard_, by_node_;  // Weights, by account_of.
};

}  // namespace ferry
