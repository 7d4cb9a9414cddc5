#include "core/view/deal.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "core/view/zones.h"

namespace ferry {
namespace {

class Dealer {
 public:
  // Ranks of one node that keep their mirrors together.
  struct Group {
    NodeId home, buddy, host;
    std::vector<Rank> ranks;
  };

  Dealer(const View& view, std::span<const NodeId> buddies, std::span<const NodeId> hosts)
      : view_(view), loads_(view.layout().nodes()) {
    std::map<std::tuple<std::uint32_t, NodeId, NodeId>, std::size_t> indices;
    for (Rank rank{0}; raw(rank) < buddies.size(); rank = Rank{raw(rank) + 1}) {
      const NodeId home = view.layout().home(rank), buddy = buddies[raw(rank)];
      if (buddy == kNoNode) continue;
      const std::uint32_t place = view.layout().local_rank(rank) % std::max(view.rules().mirror_width, 1U);
      const auto [entry, is_new] = indices.try_emplace({place, home, buddy}, groups_.size());
      if (is_new) groups_.push_back({home, buddy, hosts[raw(rank)], {}});
      groups_[entry->second].ranks.push_back(rank);
      ++loads_[raw(buddy)].own;
    }
    for (NodeId id{0}; raw(id) < loads_.size(); id = NodeId{raw(id) + 1})
      if (view.node(id).dealt > 0) slow_machines_.insert(view.node(id).machine);

    for (Group& group : groups_)
      if (const NodeId host = std::exchange(group.host, kNoNode); is_surplus(group) && may_host(host, group))
        assign(group, host);
    for (Group& group : groups_)
      if (group.host == kNoNode && is_surplus(group) && can_send(group.home)) assign(group, choose_host(group));
  }

  const std::vector<Group>& groups() const { return groups_; }

 private:
  // In shards: those whose buddy a node is, those of them that it has handed over, and those that it hosts.
  struct Load {
    std::size_t own = 0, given = 0, taken = 0;
  };

  bool is_surplus(const Group& group) const {
    const Load& load = loads_[raw(group.buddy)];
    return (load.given + group.ranks.size()) * kAllMirrors <= load.own * view_.node(group.buddy).dealt;
  }

  // A copy from a slow link takes longest, and holds up the job more than the mirror does where it is.
  bool can_send(NodeId id) const { return view_.is_live(id) && !view_.node(id).has_slow_link; }

  // A quarter more mirrors are an eighth more memory.
  bool may_host(NodeId id, const Group& group) const {
    if (!view_.is_live(id) || view_.is_vacating(id) || slow_machines_.contains(view_.node(id).machine)) return false;
    const Load& load = loads_[raw(id)];
    return load.taken + group.ranks.size() <= (load.own + 3) / 4 && view_.are_apart(id, group.home) &&
           distance(view_, id, group.home) >= distance(view_, group.buddy, group.home);
  }

  NodeId choose_host(const Group& group) {
    NodeId best = kNoNode;
    const auto burden = [this](NodeId id) {
      return std::pair(loads_[raw(id)].taken, taken_by_machine_[view_.node(id).machine]);
    };
    const std::uint32_t count = loads_.size();
    for (std::uint32_t step = 1; step < count; ++step) {
      const NodeId id{(raw(group.home) + step) % count};
      if (may_host(id, group) && (best == kNoNode || burden(id) < burden(best))) best = id;
    }
    return best;
  }

  void assign(Group& group, NodeId host) {
    if (host == kNoNode) return;
    group.host = host;
    loads_[raw(group.buddy)].given += group.ranks.size();
    loads_[raw(host)].taken += group.ranks.size();
    taken_by_machine_[view_.node(host).machine] += group.ranks.size();
  }

  const View& view_;
  std::vector<Group> groups_;
  std::vector<Load> loads_;  // By node.
  std::map<std::uint64_t, std::size_t> taken_by_machine_;
  std::set<std::uint64_t> slow_machines_;
};

}  // namespace

void deal_mirrors(const View& view, std::span<const NodeId> buddies, std::vector<NodeId>& hosts) {
  const Dealer dealer(view, buddies, hosts);
  for (const Dealer::Group& group : dealer.groups())
    for (const Rank rank : group.ranks) hosts[raw(rank)] = group.host;
}

}  // namespace ferry
