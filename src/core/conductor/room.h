// Tells the job when a node that declined a copy has more room, so that it is asked again.
//
// The view keeps one number for each node, NodeInfo::too_large. A decline lowers it, and an offer from here raises it.
// So a full node is asked once, and not once for each shard, and a node that never declines says nothing. One that
// may regain its room (NodeInfo::may_regain_room) makes an offer once that is settled, even if it has no more.
#pragma once

#include "core/conductor_part.h"

namespace ferry {

class RoomOffers : ConductorPart {
 public:
  RoomOffers(const ConductorPart& part, Heap& heap) : ConductorPart(part), heap_(heap) {}

  void on_own_decline(std::int32_t status, Instant now);  // The view has applied it.
  void on_decline(const Event& decline);                  // Of any node.
  void poll(Instant now);

 private:
  std::uint64_t too_large() const { return view_.node(self_).too_large; }
  bool has_settled(Instant now);

  Heap& heap_;
  std::uint64_t offered_ = 0;  // Since the last decline. The offer may still be on its way to the log.
  Instant measure_at_;
  Instant offer_from_;  // After a copy has failed despite room.
  Duration pause_{};
  Instant declined_at_, invited_at_;
  bool has_answered_ = false;  // Since the last decline.
  bool machine_was_full_ = false;
};

}  // namespace ferry
