// Tells observers how far one shard's mirror is behind. It times one entry of the log at a time.
#pragma once

#include <utility>

#include "core/lane/lane_context.h"

namespace ferry {

class LagMeter {
 public:
  explicit LagMeter(LaneContext& context) : lag_(context.inbox.mirror_lag), outbox_(context.outbox) {}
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
    lag_.delay.add(outbox_.now() - sent_at_, 1);
    next_timed_ = std::exchange(timed_, 0) + kLeastGap;
  }

 private:
  static constexpr std::uint64_t kLeastGap = 13;

  MirrorLag& lag_;
  Outbox& outbox_;
  std::uint64_t bytes_ = 0, timed_ = 0, next_timed_ = 0;
  Instant sent_at_;
};

}  // namespace ferry
