// The end of an accumulate-only phase: partial sums go home, exactly once, whoever fails at any moment.
//
//   stage:   twin = home + partial sums    reads only what no rank writes, and writes only twins
//   commit:  home = twin                   reads only twins
//
// Each step may therefore be repeated, and is, by the survivors, until a round reports no new failure. One more
// round follows each step, so that no survivor can be behind when its inputs change (Rounds::confirm). The sets are
// dealt out among the ranks, so a node takes in about as many blocks as it has slots, however hot any one of them is.
// The sets of a node that its pool has found slow go to the others.
#pragma once

#include "lib/collectives/rounds.h"
#include "lib/partial_sums/slots.h"

namespace ferry {

// Gives whether exact sums have stayed in their range.
bool add_partial_sum(const Segment& segment, ferry_type type, MutableBytes total, const std::byte* part);

class Fold {
 public:
  Fold(const Attachment& attachment, Rma& rma, Rounds& rounds, Segment& segment);

  // Collective, and waits for as long as it takes. Blocks whose partial sums may be gone join `segment.lost`.
  // It does without the heap if it must, so only its first round can be refused.
  Status run();
  bool has_rounded() const;  // After that: whether a total has left its exact range. All ranks agree.

 private:
  using Slots = std::span<const UsedSlot>;  // Those of whole blocks, from `room_`.
  using SetBits = std::array<std::uint64_t, kMostSets / 64>;
  static bool has(const SetBits& bits, std::uint64_t index) { return (bits[index / 64] >> index % 64 & 1) != 0; }
  static void add(SetBits& bits, std::uint64_t index) { bits[index / 64] |= std::uint64_t{1} << index % 64; }
  // The total is staged in the twin of the first slot.
  struct Block {
    Target home;
    std::uint64_t offset, bytes;
    Slots slots;
  };
  struct Read {
    Target from;
    std::uint64_t offset, bytes;  // One of no bytes is passed over.
  };

  SetBits own_sets(std::uint32_t failures) const;
  bool is_slow(NodeId node) const { return has(slow_nodes_, raw(node) % kMostSets); }
  Status repeat(void (Fold::*step)(Slots));
  void take_step(void (Fold::*step)(Slots), std::uint32_t set);
  bool is_broken(std::uint32_t set) const { return has(broken_, set); }
  bool has_all_slots(const Block& block);
  void note_lost_blocks(Rank home);
  void list_slots(std::uint32_t set);
  SetPlace place_at(std::uint32_t turn) const;
  Block first_block_of(Slots slots) const;
  void stage(Slots slots);
  void commit(Slots slots);
  // Reads each of source(0) to source(count - 1), and calls take(index, data) in that order, for those that can
  // be read.
  template <class Source, class Take>
  void read(std::size_t count, Source source, Take take);
  void put(const Target& to, std::uint64_t offset, Bytes bytes);
  bool succeeded(const Target& target, Status status);

  const Attachment& attachment_;
  Rma& rma_;
  Rounds& rounds_;
  Segment& segment_;
  PartialSums& sums_;
  PartialSums::FoldRoom& room_;
  std::optional<std::uint32_t> listed_;  // The set whose slots are in `room_`.
  std::unique_ptr<std::byte[]> ahead_;   // For the reads that are under way, if the heap has had room.
  SetBits broken_{};                     // A bit for each set that some node has lost.
  SetBits slow_nodes_{};                 // In a job of still more nodes, several share a bit.
  bool expelled_ = false;
};

}  // namespace ferry
