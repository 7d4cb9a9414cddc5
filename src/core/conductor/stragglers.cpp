#include "core/conductor/stragglers.h"

#include <utility>

#include "core/view/zones.h"

namespace ferry {
namespace {

constexpr int kLeastLeases = 3;
constexpr double kSlowBy = 8;  // One machine may send another only a sixth of what its link carries.

}  // namespace

void Stragglers::on_view() {
  repairs_ = 0;
  const auto known = std::exchange(copies_, {});
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    if (!shard.is_being_repaired() || shard.rejoining) continue;
    ++repairs_;
    if (shard.primary != self_) continue;
    const Copy old = known.contains(id) ? known.at(id) : Copy{};
    copies_[id] = old.epoch == shard.epoch ? old : Copy{shard.epoch, shard.mirror, outbox_.now(), old.was_taken};
  }
  most_repairs_ = repairs_ == 0 ? 0 : std::max(most_repairs_, repairs_);
}

void Stragglers::poll(Instant now) {
  if (now < traffic_.at + lease()) return;
  const Traffic earlier = std::exchange(traffic_, Traffic::of(memory_.header(), now));
  best_rate_ = std::max(best_rate_, traffic_.rate_since(earlier));
}

bool Stragglers::take(ShardId id, Instant now) {
  const auto found = copies_.find(id);
  if (found == copies_.end() || 2 * repairs_ > most_repairs_ || view_.node(self_).is_slow) return false;
  Copy& copy = found->second;
  if (now < copy.began + kLeastLeases * lease()) return false;
  const auto crawls_too = [&](const auto& other) {
    return crawls(other.first, other.second, now) && view_.are_apart(other.second.receiver, copy.receiver);
  };
  return crawls(id, copy, now) && std::ranges::none_of(copies_, crawls_too) && !std::exchange(copy.was_taken, true);
}

bool Stragglers::may_replace(NodeId receiver, NodeId other) const {
  if (receiver == kNoNode) return true;
  return view_.are_apart(other, receiver) && !view_.is_vacating(other) &&
         distance(view_, other, self_) >= distance(view_, receiver, self_);
}

bool Stragglers::crawls(ShardId id, const Copy& copy, Instant now) const {
  if (copy.receiver == kNoNode) return false;
  const RepairProgress& progress = memory_.entry(id).repair;
  const std::uint64_t sent = progress.sent_kib * KiB, total = progress.total_kib * KiB;
  const std::chrono::duration<double> elapsed = now - copy.began;
  return 3 * sent < total && kSlowBy * double(sent) < double(best_rate_) * elapsed.count();
}

}  // namespace ferry
