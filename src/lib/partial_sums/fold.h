// The end of an accumulate-only phase: partial sums go home, exactly once, whoever fails at any moment.
//
//   stage:   twin = home + partial sums    reads only what no rank writes, and writes only twins
//   commit:  home = twin                   reads only twins
//
// Each step may therefore be repeated, and is, by the survivors, until a round reports no new failure. One more
// round follows each step, so that no survivor can be behind when its inputs change (Rounds::confirm). The sets are
// dealt out among the ranks, so a node takes in about as many blocks as it has slots, however hot any one of them is.
#pragma once

#include <map>

#include "lib/collectives/rounds.h"
#include "lib/partial_sums/slots.h"

namespace ferry {

class Fold {
 public:
  Fold(const Attachment& attachment, Rma& rma, Rounds& rounds, const Segment& segment);

  // Collective, and waits for as long as it takes. Gives FERRY_ERR_LOST, on every rank, if partial sums are gone.
  Status run();

 private:
  struct Part {
    SetPlace place;
    std::uint32_t way;
    ferry_type type;
  };
  // The total is staged in the twin of the first part.
  struct Block {
    Target home;
    std::uint64_t offset, bytes;
    std::vector<Part> parts;
  };
  struct Read {
    Target from;
    std::uint64_t offset, bytes;
  };

  Status repeat(void (Fold::*step)(const Block&));
  void list_my_blocks();
  void list_blocks_of(std::uint32_t set);
  void stage(const Block& block);
  void commit(const Block& block);
  void add(const Block& block, ferry_type type, const std::byte* part);
  // Calls take(index, data) for each, in order, until one cannot be read. Returns whether all were.
  bool read(std::span<const Read> reads, const std::function<void(std::size_t, const std::byte*)>& take);
  void put(const Target& to, std::uint64_t offset, std::uint64_t bytes);
  bool succeeded(const Target& target, Status status);

  const Attachment& attachment_;
  Rma& rma_;
  Rounds& rounds_;
  const Segment& segment_;
  const PartialSums& sums_;
  std::vector<Hosts> nodes_;                // As they were when the phase began.
  std::optional<std::uint32_t> listed_at_;  // The count of failures for which blocks_ is this rank's share.
  std::vector<Block> blocks_;
  std::vector<std::byte> total_;
  bool expelled_ = false;
};

}  // namespace ferry
