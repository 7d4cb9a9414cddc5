// The part of Collectives that lets newcomers in, and tells this node's ranks who counts.
#include "base/debug/plant.h"
#include "core/collectives/collectives.h"

namespace ferry {

void Collectives::mind_door(Instant now, bool store_is_up) {
  if (era_ <= view_.last_admission().rounds) skip_to_newcomers();
  // No round waits for the wish, so it needs no store now. A job that lacks no rank opens no second door.
  const bool may_admit = view_.has_waiting_ranks() && store_is_up;
  const bool has_news = may_admit || (!view_.wants_ranks() && !has_asked_for_ranks_);
  if (!door_ || !has_news || whole_job_.withheld || is_admitting()) return;
  follow_roster(kWholeJob, whole_job_, now);
  if (!whole_job_.tree.minds_door) return;
  if (!view_.wants_ranks() && !std::exchange(has_asked_for_ranks_, true)) {
    Event wish = admit_event(0, 0, *door_);
    wish.kind = EventKind::ranks_wanted;
    outbox_.propose(wish);
  }
  if (!may_admit) return;
  admitting_in_ = view_.roster();
  outbox_.propose(admit_event(view_.roster(), whole_job_.finished, *door_));
}

// Every rank here is in the round that has just finished, so none sees a newcomer count before its outcome does.
void Collectives::begin_era() {
  ++era_;
  const auto& [tally, values] = whole_job_.outcome;
  const bool opens = tally.combine == Combine::door && tally.refusal == FERRY_OK && values.size() == sizeof(Door);
  door_ = opens ? std::optional(load<Door>(values.data())) : std::nullopt;
  if (whole_job_.finished <= view_.last_admission().rounds + 1) show_failures(shown_failures_);
}

// A node that only newcomers keep in the job has no part in the rounds before theirs.
void Collectives::skip_to_newcomers() {
  const RankAdmission* earliest = nullptr;
  for (const Rank rank : view_.layout().ranks_on(self_)) {
    const RankAdmission& admission = view_.rank(rank).admission;
    if (view_.failed_at(rank) == 0 && (earliest == nullptr || admission.rounds < earliest->rounds))
      earliest = &admission;
  }
  if (earliest == nullptr || earliest->rounds <= whole_job_.finished) return;
  whole_job_ = {.members = std::move(whole_job_.members),
                .finished = earliest->rounds,
                .arrivals = std::move(whole_job_.arrivals)};
  open_.erase(kWholeJob);
  era_ = earliest->rounds + 1;
  door_ = earliest->door;
  show_failures(shown_failures_);
}

bool Collectives::has_finished(std::uint64_t rounds) const {
  return whole_job_.finished >= rounds + whole_job_.withheld;
}

void Collectives::show_failures(std::uint32_t failures) {
  shown_failures_ = failures;
  for (std::uint32_t rank = 0; rank < view_.layout().ranks(); ++rank) {
    const std::uint32_t failed_at = view_.failed_before(Rank{rank}, whole_job_.finished);
    memory_.entry(Rank{rank}).failed_at = failed_at <= failures ? failed_at : 0;
  }
}

void Collectives::forget(std::uint32_t local_rank) {
  for (auto& [id, team] : teams_) {
    team.entered.erase(local_rank);
    team.strayed.erase(local_rank);
  }
}

}  // namespace ferry
