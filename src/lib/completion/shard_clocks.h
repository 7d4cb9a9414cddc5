// A wait on several shards has a clock for each, so that one's answers cannot hide another's silence.
#pragma once

#include <map>
#include <optional>

#include "lib/node/timeout.h"

namespace ferry {

// Times are how long the wait has lasted. The ops are counted only now and then, and not at all in a short wait, so a
// silence is noticed at most two intervals late, and never early. A wait gains no ops, so fewer means a piece.
class ShardClocks {
 public:
  explicit ShardClocks(Duration limit) : limit_(limit) {}

  Duration interval() const { return std::min(Timeout::kSlice, limit_ / 16); }
  bool are_due(Duration now) const { return now - read_at_ >= interval(); }

  // To be called for each op that is still awaited, and then `read`.
  void count(ShardId shard, Waiting waiting) noexcept {
    try {
      clocks_[shard].count(waiting);
    } catch (const std::bad_alloc&) {
      last_without_clock_ = shard;
      shared_clock_.count(waiting);
    }
  }
  // As Deadline::advance. Any status but FERRY_OK is about the shard `late`.
  Status read(const Attachment& attachment, Duration now, ShardId& late) {
    const Duration step = now - std::exchange(read_at_, now);
    const auto read_one = [&](ShardId shard, ShardClock& clock) {
      const std::uint32_t before = std::exchange(clock.ops, std::exchange(clock.counted, 0));
      if (clock.ops == 0) return FERRY_OK;
      if (clock.ops < before) clock.deadline.extend();
      late = shard;
      return clock.deadline.advance(attachment, shard, clock.ops < before ? Duration{} : step, limit_, clock.waiting);
    };
    for (auto& [shard, clock] : clocks_)
      if (const Status status = read_one(shard, clock)) return status;
    return read_one(last_without_clock_, shared_clock_);
  }

 private:
  struct ShardClock {
    std::uint32_t ops = 0, counted = 0;
    Waiting waiting{};  // In the queue, for as long as any of them is.
    Deadline deadline;

    void count(Waiting of_op) { waiting = counted++ == 0 ? of_op : std::max(waiting, of_op); }
  };

  const Duration limit_;
  Duration read_at_{};
  std::map<ShardId, ShardClock> clocks_;
  ShardClock shared_clock_;  // Of the shards for whose own clocks there was no memory.
  ShardId last_without_clock_{};
};

}  // namespace ferry
