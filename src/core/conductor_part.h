// What every part of the conductor works with. The view is the conductor's own, and changes between calls.
#pragma once

#include "core/outbox.h"
#include "core/view/view.h"
#include "memory/node/heap.h"

namespace ferry {

class ConductorPart {
 public:
  ConductorPart(const NodeMemory& memory, const View& view, Outbox& outbox)
      : memory_(memory), self_(memory.shape().node), view_(view), outbox_(outbox) {}

 protected:
  Duration lease() const { return view_.rules().lease; }

  const NodeMemory memory_;
  const NodeId self_;
  const View& view_;
  Outbox& outbox_;
};

}  // namespace ferry
