#include "core/view/zones.h"

#include <map>

#include "base/data/bytes.h"
#include "core/view/repair_shares.h"

namespace ferry {

NodeId choose_mirror_by(const Echoes& echoes, const View& view, Rank rank, NodeId primary,
                        const std::function<bool(NodeId)>& usable) {
  constexpr std::size_t kSeveral = 3;
  std::map<FaultDomain, std::size_t> domains;  // With how many machines are silent there.
  std::set<std::uint64_t> machines;
  for (const NodeId id : echoes.silent)
    if (machines.insert(view.node(id).machine).second) ++domains[fault_domain(view, id, primary)];
  std::set<FaultDomain> dark;
  for (const auto& [domain, count] : domains)
    if (count >= kSeveral) dark.insert(domain);
  for (const NodeId id : echoes.answering) dark.erase(fault_domain(view, id, primary));

  NodeId best = kNoNode;
  const auto choose_among = [&](const auto& is_clear) {
    const auto will_do = [&](NodeId node) {
      return is_clear(node) && !dark.contains(fault_domain(view, node, primary)) && usable(node);
    };
    const NodeId id = share_out_repair(view, rank, primary, will_do);
    if (id != kNoNode && (best == kNoNode || distance(view, id, primary) > distance(view, best, primary))) best = id;
  };
  const auto is_far_from_silence = [&](NodeId id) { return !domains.contains(fault_domain(view, id, primary)); };
  if (view.has_slow_nodes()) choose_among([&](NodeId id) { return is_far_from_silence(id) && !view.node(id).is_slow; });
  choose_among(is_far_from_silence);
  choose_among([&](NodeId id) { return !machines.contains(view.node(id).machine); });
  choose_among([](NodeId) { return true; });
  return best;
}

bool is_huddled(const View& view, const Placement& shard) {
  if (!shard.serves() || shard.mirror == kNoNode) return false;
  const Distance apart = distance(view, shard.mirror, shard.primary);
  bool has_farther = false;
  if (apart == Distance::zone || (apart == Distance::machine && view.node(shard.primary).zone == Zone{})) return false;
  for (NodeId id{0}; raw(id) < view.layout().nodes(); id = NodeId{raw(id) + 1}) {
    if (!view.is_live(id) || view.is_leaving(id) || distance(view, id, shard.primary) <= apart) continue;
    if (view.node(id).too_large == kNeverDeclined && !view.is_vacating(id)) return false;
    has_farther = true;
  }
  return has_farther;
}

void add_witnesses_of_zones(const View& view, NodeId self, std::set<NodeId>& partners) {
  const Zone& own = view.node(self).zone;
  if (own == Zone{}) return;
  std::set<Zone> heard;
  for (const NodeId id : partners)
    if (view.is_live(id) && view.are_apart(id, self)) heard.insert(view.node(id).zone);
  std::size_t others = heard.size() - heard.count(own);
  std::map<Zone, std::vector<NodeId>> unheard;
  for (NodeId id{0}; others < 2 && raw(id) < view.layout().nodes(); id = NodeId{raw(id) + 1})
    if (view.is_live(id) && view.are_apart(id, self) && !heard.contains(view.node(id).zone))
      unheard[view.node(id).zone].push_back(id);
  const auto add_one_of = [&](const std::vector<NodeId>& nodes) {
    partners.insert(nodes[scramble(raw(self)) % nodes.size()]);
  };
  for (const auto& [zone, nodes] : unheard)
    if (zone != own && others < 2) add_one_of(nodes), ++others;
  if (others == 1 && unheard.contains(own)) add_one_of(unheard[own]);
}

}  // namespace ferry
