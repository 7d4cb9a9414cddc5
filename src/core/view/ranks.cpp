// Which ranks have a process in the job: how they fail, and how new processes take their places.
#include <utility>

#include "base/debug/plant.h"
#include "core/view/view.h"
#include "memory/ops/mark_note.h"

namespace ferry {

std::uint32_t View::failed_before(Rank id, std::uint64_t round) const {
  const RankInfo& info = rank(id);
  const bool came_later = info.admission.rounds != 0 && round <= info.admission.rounds;
  return came_later && !planted(Bug::count_newcomer_at_once) ? info.earlier_failed_at : info.failed_at;
}

void View::fail_rank(Rank id) {
  RankInfo& info = ranks_[raw(id)];
  waiting_ranks_ -= std::exchange(info.waits, false);
  if (info.failed_at == 0) info.failed_at = info.last_failure = failures_;
  if (const std::uint64_t note = std::exchange(info.note, 0); MarkNote::in(note).failure != 0) info.mark = note;
}

bool View::end_process(const Event& event) {
  if (event.epoch != rank(event.rank).incarnation || is_vacant(event.rank)) return false;
  take_last_word(event);
  failures_ += failed_at(event.rank) == 0;
  fail_rank(event.rank);
  return true;
}

bool View::keep_note(const Event& event) {
  RankInfo& info = ranks_[raw(event.rank)];
  if (event.epoch != info.incarnation || info.failed_at != 0 || event.too_large <= info.note) return false;
  info.note = event.too_large;
  return true;
}

bool View::take_last_word(const Event& event) {
  RankInfo& info = ranks_[raw(event.rank)];
  if (event.epoch != info.admission.incarnation) return false;
  info.heard |= life_bit(event.epoch);
  info.note = 0;
  if (MarkNote::in(event.too_large).failure != 0) info.mark = event.too_large;
  return true;
}

bool View::has_ranks_apart() const {
  const auto first = std::ranges::find_if(nodes_, &NodeInfo::is_busy);
  if (busy_ < 2) return false;
  const auto is_apart = [&](const NodeInfo& info) { return info.joins > 0 && info.machine != first->machine; };
  return std::ranges::none_of(nodes_, is_apart) ||
         std::ranges::any_of(nodes_, [&](const NodeInfo& info) { return info.is_busy() && is_apart(info); });
}

void View::end_processes_on(NodeId id) {
  NodeInfo& info = nodes_[raw(id)];
  if (std::exchange(info.has_ranks, false)) info.failed_at = ++failures_;
  for (const Rank rank : layout_->ranks_on(id)) fail_rank(rank);
}

bool View::end_work(const Event& event) {
  NodeInfo& info = nodes_[raw(event.author)];
  if (!info.is_busy() || event.epoch != info.newcomers) return false;
  info.done = true;
  --busy_;
  for (const Rank rank : layout_->ranks_on(event.author)) has_finalised_ |= failed_at(rank) == 0;
  return true;
}

bool View::over() const {
  return has_no_rank_left() &&
         (!wants_ranks_ || has_finalised_ || std::ranges::none_of(nodes_, &NodeInfo::expects_newcomer));
}

bool View::let_wait(const Event& event) {
  RankInfo& info = ranks_[raw(event.rank)];
  if (event.author != layout_->home(event.rank) || event.epoch != info.incarnation || !is_vacant(event.rank))
    return false;
  ++info.incarnation;
  ++waiting_ranks_;
  info.waits = true;
  return true;
}

// It takes effect even if all who waited have gone, since its author waits for the roster to change.
bool View::admit(const Event& event) {
  if ((event.epoch != roster() && !planted(Bug::admit_in_any_roster)) || !started() || has_no_rank_left()) return false;
  ++admissions_;
  last_admission_ = admission_in(event);
  last_admission_.failures = failures_;
  for (std::uint32_t index = 0; index < ranks_.size(); ++index) {
    RankInfo& info = ranks_[index];
    if (!std::exchange(info.waits, false) || !may_come_back(Rank{index})) continue;
    if (info.admission.rounds != last_admission_.rounds) info.earlier_failed_at = info.failed_at;
    info.failed_at = 0;
    info.heard &= ~life_bit(info.incarnation);
    info.admitted_in = roster();
    info.admission = last_admission_;
    info.admission.incarnation = info.incarnation;

    NodeInfo& home = nodes_[raw(layout_->home(Rank{index}))];
    busy_ += !home.is_busy();
    home.agents_with_ranks += !std::exchange(home.has_ranks, true);
    home.done = false;
    ++home.newcomers;
  }
  waiting_ranks_ = 0;
  return true;
}

// To the ranks that do start, no failure so far is news.
bool View::pass_over(const Event& event) {
  const std::uint64_t end = raw(event.subject) + std::uint64_t{std::uint32_t(event.status)};
  if (end > nodes_.size() || started()) return false;
  ++failures_;
  for (RankInfo& info : ranks_) info.admission.failures = failures_;
  for (std::uint32_t index = raw(event.subject); index < end; ++index) {
    NodeInfo& info = nodes_[index];
    if (info.state != NodeState::absent) continue;
    info.state = NodeState::failed;
    info.original = info.has_ranks = false;
    for (const Rank rank : layout_->ranks_on(NodeId{index})) ranks_[raw(rank)].failed_at = failures_;
    arrived();
  }
  return true;
}

}  // namespace ferry
