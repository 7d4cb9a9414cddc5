#include "lib/tasks/meeting.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSomeStopped = 1, kSomeGaveBack = 2;  // Flags of the rounds.
constexpr std::size_t kOrphansAtOnce = 256;

}  // namespace

// What the first survivor has read in the cells. One rank reads and all hear of it, so that the cost is not squared.
struct Meetings::Survey {
  std::uint64_t taken = false;  // Not if that rank has failed.
  std::uint64_t counter_lost = false;
  std::uint64_t counter = 0;
  std::uint64_t inexact = false;
  Cell hopeless;  // A task that will not be run again, if there is one.
  std::uint64_t listed = 0;
  HeldTask orphans[kOrphansAtOnce] = {};
};

Rank first_survivor(const Attachment& attachment, std::uint32_t failures) {
  for (std::uint32_t rank = 0;; ++rank)
    if (!attachment.has_failed(Rank{rank}, failures)) return Rank{rank};
}

// A healthy pool needs only the first round.
Status Meetings::meet(Rounds& rounds, const Report& mine, std::deque<HeldTask>& share) {
  rounds.flags = (mine.stopped ? kSomeStopped : 0) | (mine.gave_back ? kSomeGaveBack : 0);
  std::uint64_t claimed = mine.claimed;
  if (const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(&claimed, 1)))) return status;
  if ((rounds.flags & kSomeGaveBack) != 0) {
    retaken_ = mine.retaken;
    if (const Status status = rounds.run(Combine::sum, std::as_writable_bytes(std::span(&retaken_, 1)))) return status;
  }

  Survey survey;
  std::vector<Rank> volunteers;
  if (rounds.failures() != failures_ || (rounds.flags & kSomeGaveBack) != 0 || shared_out_ > 0) {
    while (!survey.taken)
      if (const Status status = take_survey(rounds, mine.willing, survey, volunteers)) return status;
  }
  if (survey.inexact) rounds.warn(FERRY_ERR_INEXACT);
  claimed_ = std::min(count_, std::max(claimed, survey.counter));
  if (survey.listed == 0 || volunteers.empty()) {
    verdict_ = judge(survey, (rounds.flags & kSomeStopped) != 0);
    return FERRY_OK;
  }
  // A survey that was decided afresh would still list a task that has since counted.
  if (const Status status = rounds.confirm()) return status;
  shared_out_ += survey.listed;
  for (std::size_t i = 0; i < survey.listed; ++i)
    if (volunteers[i * volunteers.size() / survey.listed] == attachment_.rank()) share.push_back(survey.orphans[i]);
  return FERRY_OK;
}

// The values of the round are the survey, and then a bit for each rank that is willing.
Status Meetings::take_survey(Rounds& rounds, bool willing, Survey& survey, std::vector<Rank>& volunteers) {
  constexpr std::size_t kFirstBit = 8 * sizeof survey;
  survey = {};
  if (first_survivor(attachment_, rounds.failures()) == attachment_.rank()) {
    if (const Status status = read_orphans(survey)) return status;
  }
  std::vector<std::uint64_t> words((kFirstBit + attachment_.ranks() + 63) / 64);
  std::memcpy(words.data(), &survey, sizeof survey);
  const std::size_t my_bit = kFirstBit + raw(attachment_.rank());
  words[my_bit / 64] |= std::uint64_t{willing} << my_bit % 64;
  if (const Status status = rounds.run(Combine::bitwise_or, std::as_writable_bytes(std::span(words)))) return status;

  survey = load<Survey>(words.data());
  volunteers.clear();
  for (std::size_t bit = kFirstBit; bit < kFirstBit + attachment_.ranks(); ++bit)
    if ((words[bit / 64] >> bit % 64 & 1) != 0) volunteers.push_back(Rank(bit - kFirstBit));
  return FERRY_OK;
}

Status Meetings::read_orphans(Survey& survey) {
  Ledger::Table table;
  Status status;
  do status = ledger_.read(table);
  while (status == FERRY_ERR_UNREACHABLE);
  if (status == FERRY_ERR_EXPELLED) return status;
  survey.taken = true;
  survey.counter_lost = status != FERRY_OK;
  if (survey.counter_lost) return FERRY_OK;

  survey.counter = table.counter;
  survey.inexact = table.inexact;
  for (std::size_t cell = 0; cell < table.cells.size(); ++cell) {
    const Cell value = table.cells[cell];
    if (!value.holds_task(count_)) continue;
    if (!can_repeat_ || !value.may_be_repeated())
      survey.hopeless = value;
    else if (survey.listed < kOrphansAtOnce)
      survey.orphans[survey.listed++] = {cell, value};
  }
  return FERRY_OK;
}

Meetings::Verdict Meetings::judge(const Survey& survey, bool any_stopped) const {
  const auto blame = [](std::uint64_t task, const std::string& fault) {
    return Verdict{FERRY_ERR_TASK, "task " + std::to_string(task) + " " + fault};
  };
  if (survey.counter_lost) return {FERRY_ERR_LOST, "the pool's counter"};
  if (const Cell cell = survey.hopeless; cell.holds_task(count_)) {
    if (cell.differs) return blame(cell.task(), "did not make the same accumulates when it was run again");
    if (!can_repeat_) return blame(cell.task(), "was left unfinished, and cannot be run again on an unmirrored output");
    return blame(cell.task(), "was begun " + std::to_string(kMostAttempts) +
                                  " times and never finished; it may be what kills its ranks");
  }
  if (survey.listed > 0)
    return blame(survey.orphans[0].value.task(), "was left unfinished, and every rank has left the loop");
  if (claimed_ < count_ && !any_stopped)
    return blame(claimed_, "was never begun, and every rank has left the loop; to end early, call ferry_tasks_stop");
  return {};
}

}  // namespace ferry
