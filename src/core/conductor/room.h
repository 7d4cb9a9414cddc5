// Tells the job when a node that declined a copy has more room, so that it is asked again.
//
// The view keeps one number for each node, NodeInfo::too_large. A decline lowers it, and an offer from here raises it.
// So a full node is asked once, and not once for each shard, and a node that never declines says nothing.
#pragma once

#include "core/outbox.h"
#include "core/view/view.h"
#include "memory/node/heap.h"

namespace ferry {

class RoomOffers {
 public:
  RoomOffers(const NodeMemory& memory, Heap& heap, const View& view, Outbox& outbox)
      : memory_(memory), heap_(heap), view_(view), outbox_(outbox) {}

  void on_own_decline(Instant now);  // The view has applied it.
  void poll(Instant now);

 private:
  std::uint64_t too_large() const { return view_.node(memory_.shape().node).too_large; }

  NodeMemory memory_;
  Heap& heap_;
  const View& view_;
  Outbox& outbox_;
  std::uint64_t offered_ = 0;  // Since the last decline. The offer may still be on its way to the log.
  Instant measure_at_;
};

}  // namespace ferry
