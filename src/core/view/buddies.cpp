#include "core/view/buddies.h"

#include <map>

namespace ferry {

Buddies::Buddies(const View& view, std::vector<NodeId>& by_rank)
    : view_(view), by_rank_(by_rank), load_(view.layout().nodes()) {
  for (NodeId id{0}; raw(id) < view.layout().nodes(); id = NodeId{raw(id) + 1}) {
    if (view.is_live(id)) live_.push_back(id);
    if (!view.is_live(id) && view.node(id).joins == 0) continue;
    const std::size_t first = groups_.size(), width = std::max(view.rules().mirror_width, 1U);
    for (const Rank rank : view.layout().ranks_on(id)) {
      const std::size_t index = first + view.layout().local_rank(rank) % width;
      if (index == groups_.size()) groups_.push_back({id, {}});
      groups_[index].ranks.push_back(rank);
    }
  }
  for (const NodeId buddy : by_rank)
    if (buddy != kNoNode) ++load_[raw(buddy)];
}

void Buddies::assign(const Group& group, NodeId buddy) {
  for (const Rank rank : group.ranks) {
    const NodeId old = std::exchange(by_rank_[raw(rank)], buddy);
    if (old != kNoNode) --load_[raw(old)];
    ++load_[raw(buddy)];
  }
}

// The groups stand in a ring, zone by zone, and each goes to the zone opposite. So every zone gets as many as it gives.
// Only a zone that has most of the ring is opposite itself. It shares its groups out among all the other nodes.
void Buddies::spread_over_zones() {
  // By load, and then in turn. Machines take turns first, since it is they that have links.
  using Queue = std::multimap<std::size_t, NodeId>;
  Queue by_place_in_machine;
  std::map<std::uint64_t, std::size_t> seen;
  for (const NodeId id : live_) by_place_in_machine.emplace(seen[view_.node(id).machine]++, id);
  std::map<Zone, Queue> zones;
  for (const auto& [place, id] : by_place_in_machine) zones[view_.node(id).zone].emplace(0, id);
  if (zones.size() < 2) return;

  const auto zone_of = [this](const Group& group) { return view_.node(group.home).zone; };
  std::erase_if(groups_, [this](const Group& group) { return !view_.is_live(group.home); });
  std::ranges::stable_sort(groups_, {}, zone_of);
  const std::size_t count = groups_.size();
  const Zone middle = zone_of(groups_[count / 2]);
  const bool has_most = 2 * std::ranges::count(groups_, middle, zone_of) > std::ssize(groups_);
  Queue outside;
  for (const auto& [place, id] : by_place_in_machine)
    if (view_.node(id).zone != middle) outside.emplace(0, id);

  for (std::size_t i = 0; i < count; ++i) {
    const Zone opposite = zone_of(groups_[(i + count / 2) % count]);
    Queue& queue = has_most && zone_of(groups_[i]) == middle ? outside : zones[opposite];
    const NodeId buddy = queue.extract(queue.begin()).mapped();
    assign(groups_[i], buddy);
    queue.emplace(load_[raw(buddy)], buddy);
  }
}

void Buddies::take_in(NodeId id) {
  // Every node is this far from some live one.
  Distance widest = Distance::node;
  for (const NodeId other : live_) widest = std::max(widest, distance(view_, id, other));
  for (const Group& group : groups_) {
    const NodeId old = buddy_of(group);
    if (old != kNoNode && distance(view_, old, group.home) >= widest) continue;
    const NodeId best = std::ranges::min(live_, {}, [&](NodeId other) {
      return std::pair(other == group.home || distance(view_, other, group.home) < widest, load_[raw(other)]);
    });
    if (best != group.home) assign(group, best);
  }
  // Where the node of a zone that has the least can relieve nobody, the others there need not try.
  std::map<Zone, std::vector<NodeId>> zones;
  for (const NodeId other : live_) zones[view_.node(other).zone].push_back(other);
  for (bool has_changed = true; std::exchange(has_changed, false);)
    for (const auto& [zone, nodes] : zones)
      has_changed |= relieve_another(std::ranges::min(nodes, {}, [this](NodeId other) { return load_[raw(other)]; }));
}

bool Buddies::relieve_another(NodeId id) {
  const auto gain = [&](const Group& group) -> std::size_t {
    const NodeId old = buddy_of(group);
    if (old == kNoNode || load_[raw(old)] <= load_[raw(id)] + group.ranks.size() || group.home == id) return 0;
    return distance(view_, id, group.home) < distance(view_, old, group.home) ? 0 : load_[raw(old)];
  };
  const Group& group = *std::ranges::max_element(groups_, {}, gain);
  if (gain(group) == 0) return false;
  assign(group, id);
  return true;
}

}  // namespace ferry
