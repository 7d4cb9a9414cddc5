#include "lib/node/failure_news.h"

namespace ferry {

FailureNews::FailureNews(const Attachment& attachment)
    : attachment_(attachment), before_life_(attachment.incarnation() == 0 ? 0 : attachment.admission().failures) {}

FailureNews::Heard FailureNews::heard_by(const Team& team) const {
  if (is_world(team)) return world_;
  const auto found = groups_.find(team.id);
  return found != groups_.end() ? found->second : Heard{};
}

// The count that first included the rank's last failure, or 0. One that the job began without is among the first.
std::uint32_t FailureNews::failure_of(Rank rank) const {
  const RankEntry& entry = attachment_.memory().entry(rank);
  const std::uint32_t at_start = entry.ended != 0 ? 1 : 0;
  return std::max(at_start, entry.last_failure.load());
}

void FailureNews::vote(const Team& team, Tally& tally) const {
  const std::scoped_lock lock(mutex_);
  tally.set_reported(heard_by(team).reported, attachment_.admission(), is_world(team));
}

void FailureNews::note_status(const Team& team, std::uint32_t failures, Status status) noexcept try {
  const std::scoped_lock lock(mutex_);
  const auto settle = [](Shown& shown) { shown = {.earlier = std::max(shown.earlier, shown.latest)}; };
  if (is_world(team)) taken_for_shown_ = attachment_.admission().failures;
  settle(shown_of_all_);
  last_told_ = nullptr;
  for (auto& [rank, shown] : shown_) settle(shown);
  std::erase_if(shown_, [&](const auto& entry) { return entry.second.earlier <= shown_of_all_.earlier; });

  const bool names = status == FERRY_ERR_RANKS_FAILED || status == FERRY_ERR_NOT_SAVED;
  if (failures == 0 || (!names && status != FERRY_ERR_LOST && status != FERRY_ERR_TASK)) return;
  Heard& heard = entry_of(team);
  heard.reported = failures;
  if (names) {
    heard.named = failures;
    last_told_ = &heard;
    due_before_ = std::exchange(heard.due, Due::never);
  }
  if (is_world(team)) {
    shown_of_all_.latest = failures;
    return;
  }
  team.for_each([&](Rank rank) {
    if (failure_of(rank) > shown_of_all_.earlier) shown_[rank].latest = failures;
  });
} catch (const std::bad_alloc&) {
  return;
}

void FailureNews::pass_over(Due due) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(shown_of_all_.latest, 0) != 0) due_ = std::max(due_.load(), due);
  for (auto& [rank, shown] : shown_) shown.latest = 0;
  if (Heard* heard = std::exchange(last_told_, nullptr)) heard->due = std::max(due_before_, due);
  ask_for_refusal();
}

bool FailureNews::is_due_in(const Team& team) const {
  std::unique_lock lock(mutex_);
  const Due due = heard_by(team).due;
  lock.unlock();
  return holds(due, team);
}

void FailureNews::note_told(const Team& team) {
  if (!is_world(team)) return;  // A group's status has seen to that.
  const std::scoped_lock lock(mutex_);
  due_ = world_.due = Due::never;
}

void FailureNews::report_again() {
  const std::scoped_lock lock(mutex_);
  if (world_.due != Due::never && world_.reported > 0u) --*world_.reported;
}

void FailureNews::note_refused(const Team& team) noexcept try {
  const std::scoped_lock lock(mutex_);
  entry_of(team).refusals = refusals_asked_;
} catch (const std::bad_alloc&) {
  return;
}

// A newcomer leaves the failures before its life to the members that have lived through the last of them.
std::uint64_t FailureNews::vote_on_save(const Team& team) const {
  const std::scoped_lock lock(mutex_);
  const Heard heard = heard_by(team);
  bool has_missed = refusals_asked_ > std::max(heard.refusals, world_.refusals);
  std::uint32_t last_death = 0;
  team.for_each([&](Rank rank) {
    has_missed |= failure_of(rank) > std::max(heard.named, before_life_);
    last_death = std::max(last_death, attachment_.memory().entry(rank).last_failure.load());
  });
  const bool has_witnessed = last_death > before_life_ || last_death <= heard.named;
  return (has_missed ? kHasMissed : 0) | (has_witnessed ? kHasWitnessed : 0);
}

bool FailureNews::owes_refusal() const {
  const std::scoped_lock lock(mutex_);
  return refusals_asked_ > world_.refusals;
}

void FailureNews::note_shown(Rank rank, std::uint32_t failures) noexcept try {
  const std::scoped_lock lock(mutex_);
  if (failure_of(rank) > shown_of_all_.earlier) shown_[rank].earlier = failures;
} catch (const std::bad_alloc&) {
  return;
}

std::uint32_t FailureNews::shown() const {
  const std::scoped_lock lock(mutex_);
  return std::max({taken_for_shown_.load(), shown_of_all_.earlier, shown_of_all_.latest});
}

std::optional<Rank> FailureNews::unshown_since(std::uint32_t known, const Team& team) const {
  const std::uint32_t failures = attachment_.memory().header().failures;
  if (failures <= known) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  const std::uint32_t of_all = std::max({known, shown_of_all_.earlier, shown_of_all_.latest});
  if (failures <= of_all) return std::nullopt;
  return team.find([&](Rank rank) {
    const std::uint32_t failure = failure_of(rank);
    if (failure <= of_all || !attachment_.has_failed(rank, UINT32_MAX)) return false;
    const auto own = shown_.find(rank);
    return own == shown_.end() || failure > std::max(own->second.earlier, own->second.latest);
  });
}

// Only a report that was passed over can have come before the program has been shown the death.
void FailureNews::report_again(Rank rank) {
  const std::scoped_lock lock(mutex_);
  const std::uint32_t failure = attachment_.memory().entry(rank).last_failure;
  if (failure != 0 && world_.reported >= failure) world_.reported = failure - 1;
}

}  // namespace ferry
