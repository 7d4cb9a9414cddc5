#include "core/conductor/expulsions.h"

namespace ferry {
namespace {

// A launcher that outlives its agent knows why that has ended, so it gets this long to be the first to say so.
constexpr Duration kTimeToReport = 250ms;
// A connection that is stuck has been replaced, and the new one has had its chance, well within so many.
constexpr int kLeasesExcusedByStrain = 56;

}  // namespace

void Expulsions::on_event(const Event& event, bool took_effect) {
  const bool is_own = event.author == self_;
  if (is_own && event.kind == EventKind::expel) accused_.erase(event.subject);
  if (!view_.is_live(event.author, event.incarnation)) return;

  if (took_effect && event.kind == EventKind::expel) {
    const NodeId winner = event.author, loser = event.subject;
    if (sides_with(view_, self_, loser, winner)) lost_to_[fault_domain(view_, winner, self_)] = outbox_.now();
    if (sides_with(view_, self_, winner, loser)) lost_to_.erase(fault_domain(view_, loser, self_));
  }
  if (const auto found = absent_.find(event.author); found != absent_.end()) {
    found->second.unseen = {};
    found->second.question = Absence::not_asked;
  }
  if (event.kind != EventKind::miss || !view_.is_live(event.subject, event.subject_incarnation)) return;
  if (const auto found = absent_.find(event.subject); found != absent_.end()) found->second.question = Absence::asked;
  if (event.subject != self_) return;
  askers_[event.author] = outbox_.now() + kLeasesToRecover * lease();
  outbox_.propose({.kind = EventKind::present});
}

// What may have fallen silent together with a node: the rest of its machine, and the other copies of its shards.
// A crowded machine has not fallen silent, and is spared those pings. So is this one, if it is strained.
void Expulsions::add_watched(std::set<NodeId>& others, Instant now) {
  std::erase_if(askers_, [&](const auto& asker) { return now >= asker.second; });
  for (const auto& [node, until] : askers_) others.insert(node);
  for (const auto& [node, incarnation] : given_up_) others.insert(node);
  if (absent_.empty()) return fellows_.clear();

  std::set<std::uint64_t> machines;
  for (const auto& [node, absence] : absent_)
    if (view_.are_apart(node, self_) && !liveness_.strain().is_strained(now)) machines.insert(view_.node(node).machine);
  for (const NodeId node : liveness_.watched())
    if (liveness_.is_crowded(node, now) && !liveness_.is_silent(node, now)) machines.erase(view_.node(node).machine);
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (machines.contains(view_.node(node).machine)) others.insert(node);

  if (now >= look_for_fellows_at_) {
    look_for_fellows_at_ = now + lease() / 4;
    fellows_.clear();
    // No sooner, or the whole job would ping the few nodes whose repairs lag.
    const auto is_long_silent = [&](NodeId node) {
      return given_up_.contains(node) ||
             liveness_.silence(node, now) >= std::max(view_.rules().expel - lease() / 2, lease());
    };
    for (const ShardId id : view_.shards()) {
      const Placement shard = view_.placement(id);
      const std::array holders{shard.primary, shard.mirror, shard.previous};
      if (std::ranges::any_of(holders, is_long_silent)) fellows_.insert(holders.begin(), holders.end());
    }
  }
  others.insert(fellows_.begin(), fellows_.end());
}

void Expulsions::poll(Instant now, Duration elapsed, bool store_is_up, Duration store_lag) {
  std::erase_if(absent_, [&](const auto& entry) {
    return !liveness_.is_silent(entry.first, now) || !view_.is_live(entry.first, entry.second.incarnation);
  });
  for (const NodeId node : liveness_.watched()) {
    if (view_.is_live(node) && liveness_.is_silent(node, now))
      absent_.try_emplace(node, Absence{view_.node(node).incarnation, store_is_up ? lease() : Duration{}});
  }

  // The operator may have named the wrong node.
  std::erase_if(given_up_, [&](const auto& entry) {
    return liveness_.is_connected(entry.first, now) || !view_.is_live(entry.first, entry.second);
  });

  // Nothing is proposed unless the store is answering: it would land much too late.
  if (!store_is_up) return;
  if (watchdog_.is_hopeless(1 + kExpelsInDoubt) && !has_last_copies(now)) expel(self_, 0);
  expel_exited(now);
  for (auto& [node, absence] : absent_) {
    if (absence.question != Absence::asking) absence.unseen += elapsed;
    judge(node, absence, now, view_.rules().expel + store_lag);
  }
}

void Expulsions::expel_exited(Instant now) {
  const auto known = std::exchange(exited_at_, {});
  for (const NodeId node : liveness_.watched()) {
    const Duration silence = liveness_.silence(node, now);
    if (view_.is_live(node) && silence >= std::min(kTimeToReport, lease()) && outbox_.has_exited(node))
      exited_at_[node] = known.contains(node) ? known.at(node) : now;
  }
  for (const auto& [node, since] : exited_at_)
    if (now - since >= kTimeToReport && hearing_.is_trusted() && !view_.is_last_holder(node)) expel(node, kHasExited);
}

void Expulsions::give_up(NodeId node) {
  if (node != self_) given_up_[node] = view_.node(node).incarnation;
}

std::vector<NodeId> Expulsions::awaited_holders(Instant now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, absence] : absent_)
    if (absence.question == Absence::asked && now < absence.spared_until && !outbox_.has_exited(node))
      nodes.push_back(node);
  return nodes;
}

// Whether some shard has no copy but here and on nodes that do not answer.
bool Expulsions::has_last_copies(Instant now) const {
  std::vector<NodeId> unheard = liveness_.watched();
  std::erase_if(unheard, [&](NodeId node) { return liveness_.is_connected(node, now); });
  unheard.push_back(self_);
  return view_.is_among_last_holders(self_, unheard);
}

void Expulsions::judge(NodeId node, Absence& absence, Instant now, Duration limit) {
  const NodeInfo& info = view_.node(node);
  const bool is_given_up = given_up_.contains(node);
  const bool confirms_no_more = absence.question == Absence::asked && absence.unseen >= kExpelsInDoubt * limit;
  if (is_given_up && (confirms_no_more || !may_confirm_in_vain(node, now))) return expel(node, kLastResort);
  // Such a node's silence is expected, so this one need not doubt its own hearing. And nothing is lost with it.
  if (view_.is_leaving(node) && !info.is_busy() && view_.roles_of(node) == 0) return expel(node, kSparesOnlyCopies);

  const Duration silence = liveness_.silence(node, now);
  if (silence < limit) return;
  // If some shard has no copy but on silent nodes, none of its holders goes: that one might be the one that returns.
  const std::vector<NodeId> silent = silent_nodes();
  const bool is_needed = view_.is_among_last_holders(node, silent);
  if (is_needed) absence.spared_until = now + limit;
  if (!is_needed && (now < absence.spared_until || may_be_needed(node, now))) return;
  if (!is_needed && !must_give_way(node, now)) {
    // Of two that cannot hear each other, the one that misses nobody else is the first to act.
    const bool misses_others = view_.count_faults(silent, self_) > 1;
    if (silence < limit + (misses_others ? 2 * lease() : Duration{})) return;
    const bool spares = spares_only_copies(node, now);
    if (!spares || !view_.holds_only_copy(node)) expel(node, spares ? kSparesOnlyCopies : 0);
  } else if (absence.question == Absence::asked) {
    if (confirms_no_more && (!is_needed || outbox_.has_exited(node))) expel(node, is_needed ? kLastResort : 0);
  } else if (absence.question == Absence::not_asked && absence.unseen >= limit) {
    absence.question = Absence::asking;
    absence.unseen = limit;
    outbox_.propose({.kind = EventKind::miss, .subject = node, .subject_incarnation = info.incarnation});
  }
}

// A holder that has not been watched for long is not silent yet, even if it crashed long ago. So it must have answered.
bool Expulsions::may_be_needed(NodeId node, Instant now) const {
  std::vector<NodeId> unheard = silent_nodes();
  for (const NodeId fellow : fellows_)
    if (fellow != self_ && view_.is_live(fellow) && !liveness_.is_connected(fellow, now)) unheard.push_back(fellow);
  return view_.is_among_last_holders(node, unheard);
}

bool Expulsions::must_give_way(NodeId node, Instant now) const {
  if (!hearing_.is_beyond_doubt(now)) return true;
  // A connection can stay stuck for long after the strain that stopped it. A stuck lane is no doing of that.
  const Duration unheard_for = std::min(liveness_.silence(node, now) - 2 * lease(), kLeasesExcusedByStrain * lease());
  if (!liveness_.is_unfit(node) && liveness_.strain().vouches_for(node, unheard_for, now)) return true;
  if (view_.node(node).has_ranks && !view_.node(self_).has_ranks) return true;  // This agent has no ranks to lose.
  // Of two machines that have lost touch, only one may go. A half-failure takes a while to silence each node.
  const auto lost = lost_to_.find(fault_domain(view_, node, self_));
  const Duration same_fault = view_.rules().expel + stall_limit(view_.rules());
  return lost != lost_to_.end() && now - liveness_.silence(node, now) < lost->second + same_fault;
}

// A node that has gone on alone gets the time to expel us instead.
bool Expulsions::spares_only_copies(NodeId node, Instant now) const {
  return liveness_.silence(node, now) < kExpelsInDoubt * view_.rules().expel && !view_.serves_alone(self_);
}

std::vector<NodeId> Expulsions::silent_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, absence] : absent_) nodes.push_back(node);
  return nodes;
}

// That takes two holders which may both be running. A node that has been expelled may be one of them.
bool Expulsions::may_confirm_in_vain(NodeId node, Instant now) const {
  std::vector<NodeId> unheard;
  bool may_failed_node_run = false;
  for (NodeId other{0}; raw(other) < view_.layout().nodes(); other = NodeId{raw(other) + 1}) {
    if (other != self_ && !liveness_.is_connected(other, now)) unheard.push_back(other);
    may_failed_node_run |= !view_.is_live(other) && !view_.node(other).gone;
  }
  return view_.is_last_holder(node) ? may_failed_node_run : view_.is_among_last_holders(node, unheard);
}

void Expulsions::expel(NodeId node, std::int32_t status) {
  if (accused_.insert(node).second)
    outbox_.propose({.kind = EventKind::expel,
                     .subject = node,
                     .subject_incarnation = view_.node(node).incarnation,
                     .epoch = view_.node(self_).neighbours_expelled,
                     .status = status});
}

}  // namespace ferry
