// A wait on several shards has a clock for each, so that one's answers cannot hide another's silence.
#pragma once

#include <map>
#include <optional>

#include "lib/node/timeout.h"

namespace ferry {

// Times are how long the wait has lasted. The ops are counted only now and then, and not at all in a short wait, so a
// silence is noticed at most two intervals late, and never early. A wait gains no ops, so fewer means progress.
// So does a repair that advances.
class ShardClocks {
 public:
  explicit ShardClocks(Duration limit) : limit_(limit) {}

  Duration interval() const { return std::min(Timeout::kSlice, limit_ / 16); }
  bool are_due(Duration now) const { return now - read_at_ >= interval(); }

  // To be called for each op that is still awaited, and then `silent_shard`.
  void count(ShardId shard, Awaiting awaiting) noexcept {
    try {
      clocks_[shard].count(awaiting);
    } catch (const std::bad_alloc&) {
      last_without_clock_ = shard;
      shared_clock_.count(awaiting);
    }
  }
  std::optional<ShardId> silent_shard(const Attachment& attachment, Duration now) {
    const Duration step = now - std::exchange(read_at_, now);
    std::optional<ShardId> silent;
    const auto read = [&](ShardId shard, ShardClock& clock) {
      const std::uint32_t before = std::exchange(clock.ops, std::exchange(clock.counted, 0));
      const Awaiting awaiting = std::exchange(clock.awaiting, Awaiting::gets_only);
      if (clock.ops < before) clock.silence.end();
      if (clock.ops == 0) return;
      const Duration used =
          clock.silence.extend(attachment, shard, awaiting, clock.ops == before ? step : Duration{}, limit_);
      if (!silent && used >= limit_) silent = shard;
    };
    for (auto& [shard, clock] : clocks_) read(shard, clock);
    read(last_without_clock_, shared_clock_);
    return silent;
  }

 private:
  struct ShardClock {
    void count(Awaiting op) {
      ++counted;
      if (op == Awaiting::write) awaiting = op;
    }

    std::uint32_t ops = 0, counted = 0;
    Awaiting awaiting = Awaiting::gets_only;  // For those counted.
    Silence silence;
  };

  const Duration limit_;
  Duration read_at_{};
  std::map<ShardId, ShardClock> clocks_;
  ShardClock shared_clock_;  // Of the shards for whose own clocks there was no memory.
  ShardId last_without_clock_{};
};

}  // namespace ferry
