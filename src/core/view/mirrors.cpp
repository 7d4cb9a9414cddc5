// Which nodes should hold the copies of each shard, and which nodes fail together.
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "base/data/bytes.h"
#include "base/debug/plant.h"
#include "core/view/buddies.h"

namespace ferry {

void View::set_zone(NodeId id, const Zone& zone) {
  nodes_[raw(id)].zone = zone;
  if (started() && (zone != Zone{} || node(id).joins == 0)) Buddies(*this, buddies_).take_in(id);
}

// Shards whose copies begin in the same two zones are struck by the same faults, and have the same nodes to go to then.
// So they get turns in a row, which share them out evenly though each primary chooses by itself.
void View::choose_buddies() {
  Buddies(*this, buddies_).spread_over_zones();
  if (std::ranges::count(buddies_, kNoNode) == std::ssize(buddies_)) return;
  std::vector<std::uint32_t> ranks(layout_->ranks());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, {}, [this](std::uint32_t rank) -> std::pair<Zone, Zone> {
    const NodeId home = layout_->home(Rank{rank});
    return std::minmax(node(home).zone, node(buddies_[rank] == kNoNode ? home : buddies_[rank]).zone);
  });
  turns_.resize(ranks.size());
  for (std::uint32_t turn = 0; turn < ranks.size(); ++turn) turns_[ranks[turn]] = turn;
}

void View::place_shards() {
  choose_buddies();
  // An agent that has been restarted already gets its copies by repair, like any later one.
  const auto original = [this](NodeId id) { return node(id).original; };
  for (std::uint32_t i = 0; i < layout_->ranks(); ++i) {
    const NodeId home = layout_->home(Rank{i});
    const NodeId primary = original(home) ? home : choose_mirror(Rank{i}, home, original);
    if (primary != kNoNode)
      placements_[i] = {1, PlacementState::serving, primary, choose_mirror(Rank{i}, primary, original)};
    if (primary == home && turns_.empty()) buddies_[i] = placements_[i].mirror;
  }
}

// Higher is better. A shard is best at home, where its rank reaches it through shared memory. It gets there by way of
// the mirror's place, so it must meanwhile be led from another machine, and another zone.
int View::fitness_to_lead(ShardId shard, NodeId id) const {
  const NodeId home = layout_->home(owner_of(shard));
  const Distance enough = planted(Bug::way_home_ignores_zones) ? Distance::machine : Distance::zone;
  if (placements_[index_of(shard)].invited == home)
    return 2 * raw(std::min(distance(*this, id, home), enough)) + !(is_vacating(id) || shuns(shard, id));
  if (is_vacating(id)) return is_leaving(id) ? -2 : -1;
  if (shuns(shard, id)) return 0;  // It may have to stay, and a drain must end all the same.
  return id == home ? 2 : 1;
}

bool View::should_swap(ShardId id) const {
  if (!has_mirrored(id)) return false;
  const Placement& shard = placements_[index_of(id)];
  return shard.state == PlacementState::serving && shard.mirror != kNoNode && !shard.is_moving() &&
         fitness_to_lead(id, shard.mirror) > fitness_to_lead(id, shard.primary);
}

bool View::is_astray(ShardId id) const {
  const Placement& shard = placements_[index_of(id)];
  const Rank rank = owner_of(id);
  if (shard.state == PlacementState::lost) return false;
  if (!shard.serves() || shard.invited != kNoNode || shard.giver != kNoNode) return true;
  if (shard.mirror == kNoNode) return false;
  const auto awaits = [&](NodeId node) { return is_live(node) && !is_vacating(node) && !shard.needs(node); };
  const NodeId home = layout().home(rank);
  const bool awaits_buddy = shard.needs(home) && !is_vacating(home) && awaits(buddy(rank));
  const NodeId other = shard.primary == home ? shard.mirror : shard.primary;
  return awaits(home) || (awaits_buddy && distance(*this, buddy(rank), home) >= distance(*this, other, home));
}

std::size_t View::count_faults(std::span<const NodeId> nodes, NodeId hearer) const {
  std::set<FaultDomain> domains;
  std::size_t neighbours = 0;
  for (const NodeId id : nodes)
    are_apart(id, hearer) ? void(domains.insert(fault_domain(*this, id, hearer))) : void(++neighbours);
  return domains.size() + neighbours;
}

NodeId View::choose_mirror(Rank rank, NodeId primary, const std::function<bool(NodeId)>& usable) const {
  const std::uint32_t count = nodes_.size();
  const std::uint32_t apart = count + 1 - 2 * packing_;  // Nodes that are sure to be on other machines.
  const std::uint32_t width = std::clamp(apart, 1u, std::max(rules_.mirror_width, 1u));
  // Buddies lie a machine apart where there are enough, since it is machines that have links.
  const std::uint32_t stride = std::clamp(apart / width, 1u, packing_);
  const std::uint32_t spread = layout_->local_rank(rank) % width * stride;
  const std::uint32_t first = raw(layout_->home(rank)) + packing_ + spread;
  // The shards that lose one mirror all had it as their first choice. Their second choices must differ, or one node
  // would have to take in all their copies; and they lie beyond the nodes that repair the lost node's own shards.
  const std::uint32_t leap = primary == layout_->home(rank) ? width * stride + 1 + spread : 0;
  const std::array choices = turns_.empty() ? std::array{NodeId{first % count}, NodeId{(first + leap + 1) % count}}
                                            : std::array{buddy(rank), kNoNode};
  for (const Distance least : {Distance::zone, Distance::machine, Distance::node}) {
    if (least == Distance::zone && (node(primary).zone == Zone{} || planted(Bug::repair_ignores_zones))) continue;
    const auto is_fit = [&](NodeId id) {
      return id != primary && is_live(id) && distance(*this, id, primary) >= least && usable(id);
    };
    for (const NodeId choice : choices)
      if (is_fit(choice)) return choice;
    // The rest is drawn by lot. If it went to the next fit node, the one behind a row that leaves would get it all.
    std::vector<NodeId> fit;
    for (std::uint32_t id = 0; id < count; ++id)
      if (is_fit(NodeId{id})) fit.push_back(NodeId{id});
    if (!fit.empty()) return fit[(turns_.empty() ? scramble(raw(rank)) : turns_[raw(rank)]) % fit.size()];
  }
  return kNoNode;
}

}  // namespace ferry
