#include "lib/tasks/meeting.h"

#include <cstdio>

namespace ferry {
namespace {

constexpr std::uint64_t kSomeStopped = 1, kSomeGaveBack = 2, kSomeAreWatched = 4;  // Flags of the rounds.
constexpr std::size_t kOrphansAtOnce = 256;

}  // namespace

// What the first survivor has read in the cells. One rank reads and all hear of it, so that the cost is not squared.
struct Meetings::Survey {
  std::uint64_t taken = false;     // Not if that rank has failed.
  std::uint64_t declined = false;  // It lacked heap to deliver what is parked, so the last volunteer tries once.
  std::uint64_t counter_lost = false;
  std::uint64_t counter = 0;
  std::uint64_t inexact = false, has_met_loss = false;
  std::uint64_t mark = 0, vanished = 0;  // As in Ledger::read_standings.
  Cell hopeless;  // A task that will not be run again, if there is one.
  std::uint64_t has_several_victims = false, has_lost_node = false, spares_the_last = false;  // As in Victims.
  std::uint64_t listed = 0;
  HeldTask orphans[kOrphansAtOnce] = {};
};

// The words are the survey, and then a bit for each rank that is willing.
Meetings::Room::Room(const Attachment& attachment) : words(sizeof(Survey) / 8 + (attachment.ranks() + 63) / 64) {
  share.reserve(kOrphansAtOnce);
}

// A healthy pool needs only the first round, and one for marks. Other threads' calls can fail during the first, while
// other ranks still run tasks.
Status Meetings::meet(Rounds& rounds, const Report& mine, std::span<const HeldTask>& share) {
  rounds.flags = (mine.stopped ? kSomeStopped : 0) | (mine.gave_back ? kSomeGaveBack : 0) |
                 (mine.watch.is_on() ? kSomeAreWatched : 0);
  const auto own_mark = [&] { return mark_of(raw(attachment_.rank()), mine.watch.failure()); };
  std::uint64_t highest[] = {mine.claimed, own_mark(), shared_out_};
  auto& [claimed, mark, shared_out] = highest;
  if (const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(highest)))) return status;
  shared_out_ = shared_out;
  if ((rounds.flags & kSomeAreWatched) != 0) {
    mark = std::max(mark, own_mark());
    if (const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(&mark, 1)))) return status;
  }
  if ((rounds.flags & kSomeGaveBack) != 0) {
    retaken_ = mine.retaken;
    if (const Status status = rounds.run(Combine::sum, std::as_writable_bytes(std::span(&retaken_, 1)))) return status;
  }

  Survey survey;
  if (rounds.failures() != failures_ || (rounds.flags & kSomeGaveBack) != 0 || shared_out_ > 0) {
    while (!survey.taken)
      if (const Status status = take_survey(rounds, mine.willing, survey)) return status;
  }
  if (survey.inexact) rounds.warn(FERRY_ERR_INEXACT);
  if (survey.has_met_loss) rounds.warn(FERRY_ERR_LOST);
  mark = std::max(mark, survey.mark);
  claimed_ = std::min(count_, std::max(claimed, survey.counter));
  if (survey.has_several_victims) keep_one_back(survey.has_lost_node);
  const std::uint64_t volunteers = survey.listed > 0 && !survey.spares_the_last ? volunteers_below(attachment_.ranks()) : 0;
  if (mark != 0 || survey.vanished != 0 || volunteers == 0) {
    verdict_ = mark != 0 ? blame_mark(mark, mine) : judge(survey, (rounds.flags & kSomeStopped) != 0);
    return FERRY_OK;
  }
  // A survey that was decided afresh would still list a task that has since counted.
  if (const Status status = entrance_.confirm_and_reopen(rounds, 1)) return status;
  shared_out_ += survey.listed;
  const std::uint64_t my_place = volunteers_below(raw(attachment_.rank()));
  room_.share.clear();
  for (std::size_t i = 0; i < survey.listed && is_volunteer(raw(attachment_.rank())); ++i)
    if (i * volunteers / survey.listed == my_place) room_.share.push_back(survey.orphans[i]);
  share = room_.share;
  return FERRY_OK;
}

Status Meetings::take_survey(Rounds& rounds, bool willing, Survey& survey) {
  const bool was_declined = std::exchange(survey, {}).declined != 0;
  if ((was_declined ? last_volunteer() : std::nullopt).value_or(rounds.first_survivor()) == attachment_.rank()) {
    const Status delivery = replay_parked(attachment_, rma_, ledger_, parking_, count_, std::nullopt);
    if (delivery == FERRY_ERR_EXPELLED) return delivery;
    survey.declined = delivery == FERRY_ERR_NO_MEMORY && !was_declined;
    if (const Status status = survey.declined ? FERRY_OK : read_orphans(survey)) return status;
    for (HeldTask& orphan : std::span(survey.orphans, survey.listed)) orphan.value.is_lacking |= delivery != FERRY_OK;
  }
  const std::span words = room_.words;
  std::ranges::fill(words, 0);
  std::memcpy(words.data(), &survey, sizeof survey);
  const std::uint32_t me = raw(attachment_.rank());
  words[sizeof survey / 8 + me / 64] |= std::uint64_t{willing} << me % 64;
  if (const Status status = rounds.run(Combine::bitwise_or, std::as_writable_bytes(words))) return status;
  survey = load<Survey>(words.data());
  return FERRY_OK;
}

bool Meetings::is_volunteer(std::uint32_t rank) const {
  return (room_.words[sizeof(Survey) / 8 + rank / 64] >> rank % 64 & 1) != 0;
}

std::uint64_t Meetings::volunteers_below(std::uint32_t rank) const {
  std::uint64_t count = 0;
  for (std::uint32_t other = 0; other < rank; ++other) count += is_volunteer(other);
  return count;
}

std::optional<Rank> Meetings::last_volunteer() const {
  for (std::uint32_t rank = attachment_.ranks(); rank-- > 0;)
    if (is_volunteer(rank)) return Rank{rank};
  return std::nullopt;
}

// Or tasks that kill might take all that are left at once.
void Meetings::keep_one_back(bool whole_node) {
  const std::optional<Rank> last = last_volunteer();
  const auto is_kept = [&](std::uint32_t rank) {
    const NodeMemory& memory = attachment_.memory();
    return whole_node ? memory.entry(Rank{rank}).home == memory.entry(*last).home : Rank{rank} == last;
  };
  bool has_others = false;
  for (std::uint32_t rank = 0; rank < attachment_.ranks(); ++rank) has_others |= is_volunteer(rank) && !is_kept(rank);
  for (std::uint32_t rank = 0; rank < attachment_.ranks() && has_others; ++rank)
    if (is_kept(rank)) room_.words[sizeof(Survey) / 8 + rank / 64] &= ~(std::uint64_t{1} << rank % 64);
}

Status Meetings::read_orphans(Survey& survey) {
  Ledger::Head head;
  Status status = ledger_.read(head);
  bool has_waited = false;
  Victims victims;
  const auto consider = [&](const HeldTask& held) {
    if (!held.value.holds_task(count_)) return;
    if (!held.value.is_finished) held.runners.add_victims(attachment_, victims);
    if (!can_repeat_ || held.value.fails_pool() || held.runners.condemn(attachment_, has_waited))
      survey.hopeless = held.value;
    else if (survey.listed < kOrphansAtOnce)
      survey.orphans[survey.listed++] = held;
  };
  if (status == FERRY_OK) status = ledger_.for_each_cell(head, consider);
  if (status == FERRY_OK && victims.stop_the_pool(attachment_))
    status = ledger_.count_victims(head, count_, true, has_waited, victims);
  if (status == FERRY_OK) status = ledger_.read_standings(survey.mark, survey.vanished);
  if (status == FERRY_ERR_EXPELLED) return status;
  survey.has_several_victims = victims.are_several();
  survey.has_lost_node = victims.has_node();
  survey.spares_the_last = victims.stop_the_pool(attachment_);
  survey.counter = head.counter;
  survey.inexact = head.inexact;
  survey.has_met_loss = head.has_met_loss;
  if (status != FERRY_OK) survey = {.counter_lost = true};
  survey.taken = true;
  return FERRY_OK;
}

// Any other error would tell the caller that the pool's end was refused, or is to be called again.
Meetings::Verdict Meetings::blame_mark(std::uint64_t mark, const Report& mine) const {
  const auto failure = failure_of(mark);
  const auto rank = std::uint32_t(mark);
  Verdict verdict{failure == FERRY_ERR_LOST ? FERRY_ERR_LOST : FERRY_ERR_TASK};
  std::snprintf(verdict.reason, sizeof verdict.reason, "%s of rank %u gave %s while the pool was open; %s",
                rank == raw(attachment_.rank()) ? mine.watch.failed_call() : "a call", rank, ferry_status_name(failure),
                kHowToUnwatch);
  return verdict;
}

Meetings::Verdict Meetings::blame_silence(Rank rank) const {
  Verdict verdict{FERRY_ERR_TASK};
  std::snprintf(verdict.reason, sizeof verdict.reason,
                "node %u has vanished, so nobody knows whether a call of rank %u had failed; to finish such a pool, "
                "set FERRY_GIVE_UP beside FERRY_TIMEOUT; %s",
                raw(attachment_.memory().entry(rank).home), raw(rank), kHowToUnwatch);
  return verdict;
}

Meetings::Verdict Meetings::judge(const Survey& survey, bool any_stopped) const {
  const auto blame = [](unsigned long long task, const char* fault) {
    Verdict verdict{FERRY_ERR_TASK};
    std::snprintf(verdict.reason, sizeof verdict.reason, "task %llu %s", task, fault);
    return verdict;
  };
  if (survey.counter_lost) return {FERRY_ERR_LOST, "the pool's counter"};
  if (survey.vanished != 0) return blame_silence(Rank(survey.vanished - 1));
  if (const Cell cell = survey.hopeless; cell.holds_task(count_)) {
    if (cell.lost) return {FERRY_ERR_LOST, "the receipts of a task that was left unfinished"};
    if (cell.differs && !cell.is_repeated) return blame(cell.task(), "lacks part of a scatter, and was not given back");
    if (cell.differs) return blame(cell.task(), "did not make the same accumulates when it was run again");
    if (!can_repeat_) return blame(cell.task(), "was left unfinished, and cannot be run again on an unmirrored output");
    static_assert(kMostAttempts == 3);
    return blame(cell.task(),
                 "was begun 3 times or more and never finished, or was at two deaths and the job cannot afford a "
                 "third; it may be what kills its ranks or nodes");
  }
  if (survey.spares_the_last)
    return blame(survey.orphans[0].value.task(),
                 "and other unfinished tasks were at two deaths, and the job cannot afford a third; they may be what "
                 "kills their ranks or nodes");
  if (survey.listed > 0)
    return blame(survey.orphans[0].value.task(), "was left unfinished, and every rank has left the loop");
  if (claimed_ < count_ && !any_stopped)
    return blame(claimed_, "was never begun, and every rank has left the loop; to end early, call ferry_tasks_stop");
  return {};
}

}  // namespace ferry
