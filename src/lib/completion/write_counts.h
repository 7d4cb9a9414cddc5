// How many of this rank's writes to each shard are in flight. Routes are chosen so that nothing overtakes them.
#pragma once

#include <atomic>
#include <memory_resource>
#include <unordered_map>

#include "base/job/ids.h"

namespace ferry {

class WriteCounts {
 public:
  // A write is counted after it has been handed over, when nothing may fail. So all memory is taken here.
  explicit WriteCounts(std::uint32_t most_writes) {
    for (std::uint32_t shard = 0; shard < most_writes; ++shard) counts_.try_emplace(ShardId{shard});
    counts_.clear();
  }

  void add(ShardId shard, bool relayed) {
    Count& count = counts_[shard];
    ++count.all;
    any_.store(true, std::memory_order_release);
    if (!relayed) return;
    ++count.relayed;
    relayed_.store(relayed_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
  void remove(ShardId shard, bool relayed) {
    const auto count = counts_.find(shard);
    if (relayed) {
      --count->second.relayed;
      relayed_.store(relayed_.load(std::memory_order_relaxed) - 1, std::memory_order_release);
    }
    if (--count->second.all == 0) counts_.erase(count);
    any_.store(!counts_.empty(), std::memory_order_release);
  }

  bool any(ShardId shard) const { return any() && counts_.contains(shard); }
  bool any_relayed(ShardId shard) const {
    if (!any_relayed()) return false;
    const auto count = counts_.find(shard);
    return count != counts_.end() && count->second.relayed > 0;
  }
  // Only these two need no lock.
  bool any() const { return any_.load(std::memory_order_acquire); }
  bool any_relayed() const { return relayed_.load(std::memory_order_acquire) > 0; }

 private:
  struct Count {
    std::uint32_t all = 0, relayed = 0;
  };

  std::pmr::unsynchronized_pool_resource entries_;
  std::pmr::unordered_map<ShardId, Count> counts_{&entries_};
  std::atomic<bool> any_ = false;
  std::atomic<std::uint32_t> relayed_ = 0;  // Over all shards.
};

}  // namespace ferry
