// A write's call returns before the write is done. What it meets later waits here for the first flush that covers it.
#pragma once

#include <map>
#include <optional>

#include "lib/node/attachment.h"

namespace ferry {

class WriteErrors {
 public:
  // The write has happened, so a failure here could be reported by no true status. It ends the process instead.
  void add(ShardId shard, Status status) noexcept {
    if (status != FERRY_OK) worst_[shard] = std::max(worst_[shard], status);
  }

  // Gives the worst for one target, or for all, and forgets them.
  Status take(std::optional<Rank> target, const Attachment& attachment) {
    Status worst = FERRY_OK;
    for (auto entry = worst_.begin(); entry != worst_.end();) {
      const ShardId shard = entry->first;
      const Status status = entry->second;
      if (target && owner_of(shard) != *target) {
        ++entry;
        continue;
      }
      if (status > worst)
        worst = explain_if_possible(status, [&] { return "a write to " + attachment.describe(shard); });
      entry = worst_.erase(entry);
    }
    return worst;
  }

 private:
  std::map<ShardId, Status> worst_;
};

}  // namespace ferry
