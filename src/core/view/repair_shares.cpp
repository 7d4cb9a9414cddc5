#include "core/view/repair_shares.h"

#include <algorithm>
#include <map>

#include "core/view/zones.h"

namespace ferry {
namespace {

class Plan {
 public:
  struct Copy {
    Rank rank;
    NodeId sender, chosen, receiver = kNoNode;
  };

  Plan(const View& view, NodeId lost) : view_(view), taken_by_node_(view.layout().nodes()) {
    const auto survives = [&](NodeId id) { return view.is_live(id) && view.are_apart(id, lost); };
    const auto may_take = [&](NodeId id) { return survives(id) && !view.node(id).is_slow; };
    for (NodeId id{0}; raw(id) < view.layout().nodes(); id = NodeId{raw(id) + 1})
      if (may_take(id)) machine_of(id).nodes.push_back(id);
    for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1}) {
      const NodeId home = view.layout().home(rank), buddy = view.buddy(rank);
      if (buddy == kNoNode || view.are_apart(home, lost) == view.are_apart(buddy, lost)) continue;
      const NodeId sender = view.are_apart(home, lost) ? home : buddy;
      if (!survives(sender)) continue;
      copies_.push_back({rank, sender, view.choose_mirror(rank, sender, may_take)});
      if (machines_.contains(view.node(sender).machine)) ++machine_of(sender).sends;
    }
    for (Copy& copy : copies_)
      if (copy.chosen != kNoNode && room_of(machine_of(copy.chosen)) > 0) assign(copy, copy.chosen);
    for (Copy& copy : copies_)
      if (copy.chosen != kNoNode && copy.receiver == kNoNode) assign(copy, least_loaded_for(copy));
  }

  const std::vector<Copy>& copies() const { return copies_; }

 private:
  struct Machine {
    std::vector<NodeId> nodes;
    int sends = 0, takes = 0;
  };

  Machine& machine_of(NodeId id) { return machines_[view_.node(id).machine]; }

  // All take an equal part, as memory demands. What is left over goes to those that send more than that anyway.
  int room_of(const Machine& machine) const {
    const int part = int(copies_.size() / machines_.size());
    return std::max(part + int(machine.sends > part), 1) - machine.takes;
  }

  NodeId least_loaded_for(const Copy& copy) {
    const Machine* best = &machine_of(copy.chosen);
    const auto merit = [this](const Machine& machine) { return std::pair(room_of(machine), -machine.takes); };
    const Distance least = distance(view_, copy.chosen, copy.sender);
    for (const auto& [name, machine] : machines_)
      if (merit(machine) > merit(*best) && distance(view_, machine.nodes.front(), copy.sender) >= least)
        best = &machine;
    return std::ranges::min(best->nodes, {}, [this](NodeId id) { return taken_by_node_[raw(id)]; });
  }

  void assign(Copy& copy, NodeId receiver) {
    copy.receiver = receiver;
    ++machine_of(receiver).takes;
    ++taken_by_node_[raw(receiver)];
  }

  const View& view_;
  std::vector<Copy> copies_;
  std::map<std::uint64_t, Machine> machines_;
  std::vector<int> taken_by_node_;
};

}  // namespace

NodeId share_out_repair(const View& view, Rank rank, NodeId primary, const std::function<bool(NodeId)>& usable) {
  const NodeId chosen = view.choose_mirror(rank, primary, usable);
  const NodeId home = view.layout().home(rank), buddy = view.buddy(rank);
  if (buddy == kNoNode || chosen == kNoNode || (primary != home && primary != buddy)) return chosen;
  const Plan plan(view, primary == home ? buddy : home);
  const auto copy = std::ranges::find(plan.copies(), rank, &Plan::Copy::rank);
  if (copy == plan.copies().end() || copy->chosen != chosen) return chosen;
  const NodeId planned = copy->receiver;
  return view.are_apart(planned, primary) && !view.is_vacating(planned) && usable(planned) ? planned : chosen;
}

}  // namespace ferry
