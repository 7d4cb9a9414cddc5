#include "core/replication/old_copies.h"

namespace ferry {

// Ranks may outlive the lane.
OldCopies::~OldCopies() {
  for (auto& replica : occupied_) replica->abandon();
}

void OldCopies::give_up(ShardId shard, std::unique_ptr<Replica> replica, bool may_return) {
  if (!replica) return;
  const bool is_occupied = replica->is_occupied();
  Scraps* scraps = nullptr;
  if (may_return && context_.limits.keeps_leftovers && !replica->segments().empty() && replica->gate().is_unlocked()) {
    left_over_[shard] = {replica->dismantle(), context_.outbox.now() + context_.view->rules().expel};
    scraps = &left_over_[shard].leftovers->scraps();
  }
  if (is_occupied) {
    replica->shrink(scraps);
    occupied_.push_back(std::move(replica));
  }
}

std::unique_ptr<Leftovers> OldCopies::take_leftovers(ShardId shard) {
  auto entry = left_over_.extract(shard);
  return entry ? std::move(entry.mapped().leftovers) : nullptr;
}

void OldCopies::evict(std::uint32_t local_rank) {
  for (auto& replica : occupied_) replica->evict(local_rank);
}

void OldCopies::tidy(Instant now) {
  std::erase_if(occupied_, [](const auto& replica) { return !replica->is_occupied(); });
  std::erase_if(left_over_, [now](const auto& entry) { return now >= entry.second.until; });
}

}  // namespace ferry
