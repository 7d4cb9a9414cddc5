// Times one write of a stream in each round, from when it is sent until it is durable (core/conductor/laggard.h).
// Only the origin sees all of that wait: in its own socket, on the link, in refusals, and before a lane without a core.
#pragma once

#include "core/lane/lane_context.h"

namespace ferry {

class WriteTimer {
 public:
  void on_sent(const LaneContext& context, NodeId primary, std::uint64_t sequence) {
    if (primary_ != kNoNode || round_ == context.round) return;
    primary_ = primary;
    sequence_ = sequence;
    round_ = context.round;
    sent_at_ = context.outbox.now();
  }
  void on_durable(const LaneContext& context, std::uint64_t sequence) {
    if (primary_ == kNoNode || sequence < sequence_) return;
    report(context);
    cancel();
  }
  // The longest waits must count before they end.
  void on_round(const LaneContext& context) const {
    if (primary_ != kNoNode && context.outbox.now() - sent_at_ >= context.view->rules().lease / 4) report(context);
  }
  void cancel() { primary_ = kNoNode; }

 private:
  void report(const LaneContext& context) const {
    context.memory.entry(primary_).write_wait.add(context.outbox.now() - sent_at_);
  }

  NodeId primary_ = kNoNode;  // Unless a write is being timed.
  std::uint64_t sequence_ = 0, round_ = 0;
  Instant sent_at_;
};

}  // namespace ferry
