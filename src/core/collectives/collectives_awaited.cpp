// Which local ranks hold up a round. Only a waiter that runs counts, so in a job whose ranks have all been suspended,
// nobody holds anybody up.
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
void Collectives::hear_of_waiter(Series id, Team& team, NodeId from, Bytes payload) {
  (from < self_ ? team.awaited_above : team.awaited_below) = outbox_.now() + lease() / 2;
  if (id.era == 0) return note_awaited(team, team.members);
  if (payload.size() < sizeof(QueryHeader)) return;
  const std::size_t members_at = sizeof(QueryHeader) + load<QueryHeader>(payload.data()).waiters * sizeof(Round);
  if (members_at <= payload.size()) note_awaited(team, load_all<RankRun>(payload.subspan(members_at)));
}

void Collectives::note_awaited(const Team& team, const std::vector<RankRun>& members) {
  for (const Rank rank : view_.layout().ranks_on(self_)) {
    const std::uint32_t local_rank = view_.layout().local_rank(rank);
    const auto has_rank = [&](const RankRun& run) { return raw(rank) - run.first < run.count; };
    if (!team.entered.contains(local_rank) && std::ranges::any_of(members, has_rank))
      awaited_until_[local_rank] = outbox_.now() + lease() / 2;
  }
}

}  // namespace ferry
