// Tells observers how far one shard's mirror is behind. It times one entry of the log at a time.
#pragma once

#include <utility>

#include "core/lane/lane_context.h"

namespace ferry {

class LagMeter {
 public:
  LagMeter(LaneContext& context, NodeId mirror)
      : lag_(context.inbox.mirror_lag), outbox_(context.outbox), memory_(context.memory), mirror_(mirror) {}
  LagMeter(const LagMeter&) = delete;
  ~LagMeter() { lag_.bytes -= bytes_; }

  void on_append(std::uint64_t index, std::size_t bytes) {
    bytes_ += bytes;
    lag_.bytes += bytes;
    if (timed_ != 0 || index < next_timed_) return;
    timed_ = index;
    sent_at_ = outbox_.now();
  }
  void on_durable(std::uint64_t index, std::size_t bytes) {
    bytes_ -= bytes;
    lag_.bytes -= bytes;
    if (index != timed_) return;
    const Instant now = outbox_.now();
    lag_.delay.add(now - sent_at_, 1);
    // Ranks read that cache line, and the conductor looks only now and then.
    if (NodeEntry& entry = memory_.entry(mirror_); now - entry.lag_at.load() >= 1ms)
      entry.lag = now - sent_at_, entry.lag_at = now;
    next_timed_ = std::exchange(timed_, 0) + kLeastGap;
  }

 private:
  static constexpr std::uint64_t kLeastGap = 13;

  MirrorLag& lag_;
  Outbox& outbox_;
  const NodeMemory& memory_;
  const NodeId mirror_;
  std::uint64_t bytes_ = 0, timed_ = 0, next_timed_ = 0;
  Instant sent_at_;
};

}  // namespace ferry
