// One rank's side of an accumulate-only phase: which blocks collect on its own node instead of travelling home.
// Thread-safe. journal/hot-blocks-at-scale.md has the reasoning, and fold.h the way home.
#pragma once

#include "lib/partial_sums/range_shares.h"

namespace ferry {

// Every rank of a team computes the same `sets` from the same `failures`.
struct PartialPlan {
  PartialPlan(const Attachment& attachment, const Segment& segment, std::uint32_t failures);
  // A newcomer's. It uses the sets of its node, if that had ranks when the phase began.
  PartialPlan(const Attachment& attachment, std::span<const Rank> all_hosts, std::uint32_t sets,
              std::uint32_t failures);

  std::uint32_t failures;
  std::vector<Hosts> nodes;
  std::uint32_t sets = 0;      // On each node.
  Hosts hosts;                 // On this rank's node.
  std::uint64_t bytes = 0;     // This rank's part of the hidden segment.
  std::uint32_t lateness = 0;  // As in RangeShares.
};

class PartialSums {
 public:
  struct Slot {
    Target host;
    std::uint64_t offset;
    std::size_t number;  // Among those of this node.
  };
  struct Found {
    std::optional<Slot> slot;
    bool timed_out = false;
  };

  // All that the fold needs of the heap. Once it has changed a block it cannot be refused, so this is taken early.
  struct FoldRoom {
    std::unique_ptr<std::byte[]> total = std::make_unique_for_overwrite<std::byte[]>(kBlockBytes);
    std::unique_ptr<std::byte[]> part = std::make_unique_for_overwrite<std::byte[]>(kBlockBytes);
    std::vector<UsedSlot> slots;  // Of one set, on all nodes.
  };

  PartialSums(const Attachment& attachment, Rma& rma, PartialPlan plan);
  void keep_in(Segment& scratch) { scratch_ = &scratch; }  // Before any other use.

  bool may_hold(ferry_type type) const;
  // Counts an accumulate into the block, and gives the slot that it should go to instead, if any.
  // Looking for a new slot is done with ordinary gets and writes. It may take a whole timeout, and so needs `may_wait`.
  // An unseen write leaves its search for later calls to go on with, and no other begins meanwhile. It waits only if the
  // block is very hot, and the search meets no slow shard (journal/round-trips-of-a-claim.md).
  Found find(const Write& write, std::uint64_t block, bool may_wait);
  // If any write was unseen, these come before the fold: the first between two fences, and then the second.
  void prepare_marked_slot();
  void drop_search();
  // Whether the rows may go to that slot, as RangeShares::spend.
  bool admit(const Slot& slot, const Write& write, std::span<const Rows> rows) {
    return shares_.spend(slot.number, write, rows);
  }

  const PartialPlan& plan() const { return plan_; }
  Segment& scratch() const { return *scratch_; }
  FoldRoom& fold_room() { return fold_room_; }
  bool is_used() const { return used_; }  // By this rank.

 private:
  enum class Heat : std::uint8_t { cold, hot, very_hot, hot_at_once };
  using Patience = std::optional<Duration>;  // For each step of a search, which is then left. None: it is never left.
  static constexpr std::uint32_t kSetsInALook = 16;

  // For the slot of one block. Its requests write into it.
  struct Search {
    enum Step : std::uint8_t { looking, taking, marking, preparing, over };
    Step step = over;
    std::uint32_t set = 0, way = 0;
    SlotKey key{};
    std::array<SetKeys, kSetsInALook> keys{};  // Of that set and its neighbours on the same host.
    std::int64_t old = 0;
    std::array<RequestId, 2> requests{};
  };

  Heat sight(std::uint64_t hash);
  std::optional<std::uint32_t> known_way(std::uint32_t set, SlotKey key) const;
  bool is_full(std::uint32_t set) const;
  Status await_slot(SlotKey key, Heat heat, bool may_leave);
  Status search(std::optional<SlotKey> key, Patience patience, bool& is_being_taken);
  Status go_on_searching(Patience patience, bool& is_being_taken);
  Status take_next_step(bool& is_being_taken);
  void learn_keys(const SetPlace& place);
  Status take(const SetPlace& place, std::uint32_t way, SlotKey key);
  Status mark(SlotKey key);
  Status prepare(const SetPlace& place, std::uint32_t way, SlotKey key);

  const Attachment& attachment_;
  Rma& rma_;
  const PartialPlan plan_;
  Segment* scratch_ = nullptr;
  FoldRoom fold_room_;
  std::vector<std::array<std::atomic<std::uint64_t>, kWays>> known_;  // The ready keys that this rank has seen.
  RangeShares shares_;
  std::mutex taking_;
  Search search_;                                  // Guarded by that.
  std::atomic<std::uint32_t> sightings_made_ = 0;  // It stops at the first few.
  std::atomic<bool> has_left_search_ = false;      // Only a hint.
  std::atomic<bool> used_ = false, has_waited_in_vain_ = false;
  std::atomic<bool> stalled_ = false;  // Finding a slot has timed out, so this phase looks for no more.
};

// The bits of a slot's element to which nothing has been added. No exact sum is ever -0, so the fold can tell an
// untouched element, which it must not round, from one whose terms have cancelled.
template <class Bits>
constexpr Bits untouched(const Segment& segment, ferry_type type) {
  return segment.sums == FERRY_SUMS_EXACT && type >= FERRY_FLOAT ? Bits{1} << (8 * sizeof(Bits) - 1) : 0;
}

}  // namespace ferry
