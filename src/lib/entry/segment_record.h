// All that a rank knows about one segment, in a form that a newcomer can take over.
#pragma once

#include "lib/entry/fields.h"
#include "lib/rma/rma.h"

namespace ferry {

// All of these may throw std::bad_alloc.
struct SegmentRecord {
  // `named` are the segments that the program has passed to ferry_admit.
  SegmentRecord(const Segment& segment, std::span<const SegmentId> named);
  explicit SegmentRecord(FieldReader& from);
  void write(FieldWriter& to) const;

  bool is_for(Rank rank) const;

  struct Facts {
    SegmentId id;
    SegmentKind kind;
    std::uint64_t sealing;
    Seal seal;
    bool is_firm, accumulating, in_pool, has_lost_all;
    bool is_orphan;     // No member was left to vouch for the rest (group_records.h).
    bool is_rounded;    // As in Entrance::record_partial_sums.
    SegmentId scratch;  // That of its partial sums, if it has any. The rest is as in their PartialPlan.
    std::uint32_t failures, sets;
  } facts;
  std::vector<RankRun> members;
  std::vector<Rank> absent;
  std::vector<SizeStep> sizes;
  std::vector<LostBlocks::Block> lost;
  std::vector<Rank> hosts;               // Of its partial sums.
  std::vector<std::uint32_t> positions;  // Where it is among the named.
  // A position that an orphan gets back once the survivors name that segment of theirs there again.
  struct Claim {
    std::uint64_t position;
    SegmentId witness;
  };
  std::vector<Claim> claims;
};

// The named segments, as that rank has them. Where it has none, the id is 0.
std::vector<SegmentId> named_for(Rank rank, std::span<const SegmentRecord> records, std::size_t count);

// Enters into a newcomer's table those that are for its rank.
void adopt(std::span<const SegmentRecord> records, const Attachment& attachment, Rma& rma, SegmentTable& segments);

}  // namespace ferry
