// Which mirrored shards the job has. One for sums or for a ledger costs nothing until a rank has asked for it.
#include "core/view/view.h"

namespace ferry {

std::vector<ShardId> View::shards_of_all_ranks(ShardKind kind) const {
  std::vector<ShardId> shards;
  shards.reserve(layout_->ranks());
  for (std::uint32_t rank = 0; rank < layout_->ranks(); ++rank) shards.push_back(shard_of(Rank{rank}, kind));
  return shards;
}

std::size_t View::index_of(ShardId shard) const {
  const std::uint32_t rank = raw(owner_of(shard));
  if (rank >= layout_->ranks()) return SIZE_MAX;
  if (kind_of(shard) == ShardKind::general) return rank;
  if (kind_of(shard) == ShardKind::sums) return first_for_sums_ != 0 ? first_for_sums_ + rank : SIZE_MAX;
  const auto found = std::ranges::find(ledgers_, shard, [this](std::size_t index) { return (*shards_)[index]; });
  return found != ledgers_.end() ? *found : SIZE_MAX;
}

bool View::may_open(ShardId shard) const {
  if (!started() || raw(owner_of(shard)) >= layout_->ranks() || is_unmirrored(shard) || has_mirrored(shard))
    return false;
  const auto is_settled = [](const Placement& general) {
    return general.state == PlacementState::lost || (general.serves() && general.mirror != kNoNode);
  };
  if (kind_of(shard) == ShardKind::ledger) return is_settled(placements_[raw(owner_of(shard))]);
  return std::ranges::all_of(std::span(placements_).first(layout_->ranks()), is_settled);
}

// Two empty copies are equal, so nothing is copied. No pair of nodes can lose data that could not before.
bool View::open_shards(ShardId wanted) {
  if (!may_open(wanted)) return false;
  const bool is_for_sums = kind_of(wanted) == ShardKind::sums;
  if (is_for_sums)
    first_for_sums_ = placements_.size();
  else
    ledgers_.push_back(placements_.size());
  std::vector<ShardId> all = *shards_;
  for (const ShardId shard : is_for_sums ? shards_of_all_ranks(ShardKind::sums) : std::vector{wanted}) {
    const Placement general = placements_[raw(owner_of(shard))];
    all.push_back(shard);
    placements_.push_back(general.serves() ? Placement{1, PlacementState::serving, general.primary, general.mirror}
                                           : Placement{.epoch = 1});
  }
  shards_ = std::make_shared<const std::vector<ShardId>>(std::move(all));
  ++moves_decided_;
  return true;
}

}  // namespace ferry
