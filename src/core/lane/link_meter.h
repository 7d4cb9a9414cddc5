// A lane's part in judging its node's link (core/conductor/shedding.h). The first lane saturates the link with probes
// when the conductor asks. Otherwise every lane watches how many of its packets are lost.
//
// Both use several peers, each by itself, so that a bad link at the other end is not taken for this node's own.
#pragma once

#include <map>

#include "core/lane/lane_context.h"

namespace ferry {

class LinkMeter {
 public:
  explicit LinkMeter(LaneContext& context) : context_(context), gauge_(context.memory.header().link) {}

  void poll(Instant now);
  void on_echo(NodeId from, Bytes payload);
  void on_round(Instant now);  // As in PathProber.

 private:
  bool is_saturating() const { return context_.outbox.now() < saturating_until_; }
  std::size_t probe_bytes() const { return std::min(4 * context_.limits.trial_bytes, kMaxPayload); }

  LaneContext& context_;
  LinkGauge& gauge_;
  Instant saturating_until_;
  bool was_disturbed_ = false;              // By saturating it, since the last round.
  std::map<NodeId, PacketCounts> totals_;   // In the last round.
  struct Count {
    std::int64_t sent = 0, lost = 0;  // A loss is taken back if the packet turns out to have been only late.
  };
  std::map<NodeId, Count> counted_;  // Since the last reading.
};

}  // namespace ferry
