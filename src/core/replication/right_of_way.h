// Keeps the links for the repairs that follow a loss, until the last of them has ended.
//
// By the time that they begin, nearly every rank waits for one, and the links are idle. But each repair that ends would
// set ranks free, whose traffic slows down the others; and the slowest link has the last repairs and the longest queue.
// So a stream that has waited for one repair waits for the rest too, for as long as it has only bulk data and fences.
// journal/repairs-first.md has the figures.
#pragma once

#include <utility>

#include "core/view/view.h"

namespace ferry {

class RightOfWay {
 public:
  // For so long at most, since a repair can be slow for reasons of its own.
  static constexpr int kMostLeases = 4;

  // Whether some shard is being copied from one machine to another.
  bool is_claimed(const View& view) {
    if (std::exchange(version_, view.version()) == view.version()) return is_claimed_;
    is_claimed_ = false;
    for (const ShardId id : view.shards()) {
      const Placement shard = view.placement(id);
      is_claimed_ |= shard.is_being_repaired() && !shard.rejoining && shard.mirror != kNoNode &&
                     view.are_apart(shard.primary, shard.mirror);
    }
    return is_claimed_;
  }

  // It is the same for all streams of a lane, since each alarm visits them all.
  static Instant next_look(const View& view, Instant now) {
    const Duration step = view.rules().lease / 32;
    return now + step - now.time_since_epoch() % step;
  }

 private:
  std::uint64_t version_ = 0;
  bool is_claimed_ = false;
};

}  // namespace ferry
