// Which local ranks hold up a round. Only a waiter that runs counts, so in a job whose ranks have all been suspended,
// nobody holds anybody up. And whether the round is held up by what only an event in the log can end.
#include "core/collectives/collectives.h"

namespace ferry {

bool Collectives::is_awaited(std::uint32_t local_rank, Instant now) const {
  const auto found = awaited_until_.find(local_rank);
  return found != awaited_until_.end() && now < found->second;
}

bool Collectives::has_running_waiter(const Team& team, Instant now) const {
  return std::ranges::any_of(
      team.entered, [&](const auto& entry) { return now < memory_.local_rank(entry.first).waits_until.load(); });
}

// A parent's number is below its children's. No rank here need have entered, so a group is known only from the query.
void Collectives::hear_of_waiter(const wire::Round& round, Team& team, NodeId from, Bytes payload) {
  const Series id{round.era, round.team};
  (from < self_ ? team.awaited_above : team.awaited_below) = outbox_.now() + lease() / 2;
  std::vector<RankRun> members = whole_job_.members;
  if (id.era != 0) {
    if (payload.size() < sizeof(QueryHeader)) return;
    const std::size_t members_at = sizeof(QueryHeader) + load<QueryHeader>(payload.data()).waiters * sizeof(Round);
    if (members_at > payload.size()) return;
    members = load_all<RankRun>(payload.subspan(members_at));
  }
  note_awaited(team, members);
  // A node on which nobody has entered sends no queries of its own.
  if (!open_.contains(id) && round.roster == view_.roster() && awaits_exited_rank(team, members))
    send(from, id, round.number, {}, wire::Query{.needs_log = true});
}

// The local ranks of the members that have not entered.
std::vector<std::uint32_t> Collectives::absentees(const Team& team, const std::vector<RankRun>& members) const {
  std::vector<std::uint32_t> absent;
  for (const Rank rank : view_.layout().ranks_on(self_)) {
    const std::uint32_t local_rank = view_.layout().local_rank(rank);
    const auto has_rank = [&](const RankRun& run) { return raw(rank) - run.first < run.count; };
    if (!team.entered.contains(local_rank) && std::ranges::any_of(members, has_rank)) absent.push_back(local_rank);
  }
  return absent;
}

void Collectives::note_awaited(const Team& team, const std::vector<RankRun>& members) {
  for (const std::uint32_t local_rank : absentees(team, members))
    awaited_until_[local_rank] = outbox_.now() + lease() / 2;
}

bool Collectives::awaits_exited_rank(const Team& team, const std::vector<RankRun>& members) const {
  return std::ranges::any_of(absentees(team, members), [&](std::uint32_t local_rank) {
    return memory_.local_rank(local_rank).exited && view_.failed_at(view_.layout().ranks_on(self_)[local_rank]) == 0;
  });
}

// On this node, on its links in the tree, or under its children.
bool Collectives::needs_log_below(const Team& team) const {
  const auto is_out_of_reach = [&](NodeId node) {
    return node != kNoNode && (memory_.entry(node).silent || jammed_.contains(node));
  };
  const auto needs_log = [&](NodeId child) { return is_out_of_reach(child) || team.needing_log.contains(child); };
  return awaits_exited_rank(team, team.members) || is_out_of_reach(team.tree.parent) ||
         std::ranges::any_of(team.tree.children, needs_log);
}

// Only its neighbours watch a node, so they pass its silence on. Ranks time each node apart. To name the same one for
// as long as it is silent keeps the short pauses of others from restarting that time.
void Collectives::follow_silences(Team& team, Instant now) const {
  std::set<NodeId> silent;
  const auto look_towards = [&](NodeId neighbour) {
    if (neighbour == kNoNode) return;
    const auto beyond = team.silent_beyond.find(neighbour);
    if (memory_.entry(neighbour).silent)
      silent.insert(neighbour);
    else if (beyond != team.silent_beyond.end() && beyond->second != kNoNode)
      silent.insert(beyond->second);
  };
  const auto choose = [&](NodeId& named) {
    if (!silent.contains(named)) named = silent.empty() ? kNoNode : *silent.begin();
  };
  for (const NodeId child : team.tree.children) look_towards(child);
  choose(team.silent_below);
  look_towards(team.tree.parent);
  if (now >= team.presumed_silent_until) choose(team.silent);
  if (silent.contains(team.silent)) team.silent_at = now;
  for (const auto& [local_rank, entry] : team.entered) memory_.local_rank(local_rank).silent_in_round = team.silent;
}

}  // namespace ferry
