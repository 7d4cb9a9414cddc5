// Sends a mirror's sealed bytes without a copy, and keeps their checksums. journal/lending-replies.md has the
// reasoning.
//
// No lent byte ever changes. That rests on no seal, lease or checksum, but on who can write: no rank has a way into a
// mirror's copy, so only its Mirror does, which owns this and calls `recall` first. A loan ends when its borrower says
// that it has read the reply, or else when it is recalled: its page is then cut out of the node's file with its bytes
// intact, and a copy takes its place. All loans are recalled before the copy can get another role.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

class Lender {
 public:
  Lender(LaneContext& context, Replica& copy) : context_(context), copy_(copy) {}
  Lender(const Lender&) = delete;
  ~Lender() { recall_all(); }

  // Sends the bytes of a get that is within bounds. Returns false, having done nothing, if it has no better way to.
  [[nodiscard]] bool answer(NodeId to, const Action& get, wire::Data reply);
  void repay(NodeId from, const wire::Repay& repay);

  // Before any change to that segment, or to another in its slot.
  void recall(SegmentId segment);
  void recall_all();

 private:
  struct LentReply {
    NodeId to;
    wire::Repay repay;  // No two have the same, and the same node.
    SegmentId segment;
    std::byte* page;
    Instant at;
  };
  struct KnownSum {
    std::uint64_t offset = 0, bytes = 0, checksum = 0;
  };

  bool have_ranks_left();
  std::uint64_t checksum_for(const Action& get, Bytes bytes);
  std::byte* page_around(SegmentId segment, Bytes bytes) const;
  bool has_room_for_loan();
  void replace(std::byte* page);

  LaneContext& context_;
  Replica& copy_;
  bool have_ranks_left_ = false;
  std::vector<LentReply> loans_;                     // Oldest first.
  std::map<SegmentId, std::vector<KnownSum>> sums_;  // By where they start. Every segment with a loan is here.
  std::size_t replies_to_copy_ = 0;                  // To make up for the pages that had to be replaced.
};

}  // namespace ferry
