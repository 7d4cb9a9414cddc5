// The one record of which failures the program has heard of. Collectives, saves, entry points and waits all ask it.
// Thread-safe.
//
// Every entry is a count of the job's failures. None rises because a round has run: only a status that is given uses
// news up. The whole job and each group hear by themselves, since what one is told makes nobody finish another's work.
//
// Ranks may differ in all of this, so it never chooses a collective. It is only ever a rank's vote in a round.
// Without heap an entry stays as it was, and the program hears of a failure once more than it had to.
// journal/news-of-failures.md has the reasoning.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "lib/node/attachment.h"

namespace ferry {

class FailureNews {
 public:
  explicit FailureNews(const Attachment& attachment);

  // ---- Collectives ----

  // Sets what a round needs in order to warn of the failures that no call of the team has reported to this rank.
  void vote(const Team& team, Tally& tally) const;
  // A call of the team is about to give `status`, and its last round had counted so many failures.
  void note_status(const Team& team, std::uint32_t failures, Status status) noexcept;

  // ---- Bindings that carry on through failures ----

  // When what a team has passed over must be reported: by its next barrier, reduction, broadcast or allgather, unless
  // another status has named failed ranks since, and by the next entry point, unless one of those four has.
  enum class Due : std::uint8_t { never, while_away, always };
  void pass_over(Due due);  // The last collective's status is kept from the program.
  [[nodiscard]] bool is_due_in(const Team& team) const;
  [[nodiscard]] bool is_due_at_entry(const Team& world) const { return holds(due_, world); }
  void note_told(const Team& team);  // The program has heard of all that the team had passed over.
  void report_again();               // Any collective of the whole job is to report what that has passed over.

  // ---- Saves ----

  // A failure was kept from the program, and nobody knows whose work it has left undone.
  void ask_for_refusal() { ++refusals_asked_; }
  void note_refused(const Team& team) noexcept;
  // Whether the team's next save must be refused, by its members' votes or-ed together. It does not matter which
  // status has hidden a failure, or whether all who might have heard of it have died too.
  [[nodiscard]] std::uint64_t vote_on_save(const Team& team) const;
  [[nodiscard]] static bool is_refusal_due(std::uint64_t votes) { return votes != kHasWitnessed; }
  // Whether one was asked for since the whole job's last. Newcomers inherit that, as a group may have no other members.
  [[nodiscard]] bool owes_refusal() const;

  // ---- Waits ----

  // The program has asked about the rank, and learnt that it is among the first so many failures.
  void note_shown(Rank rank, std::uint32_t failures) noexcept;
  // A member that has died, and that no round has counted since, though the program has been shown nothing of that.
  // A rank that the job began without has not died.
  [[nodiscard]] std::optional<Rank> unshown_death(const Team& team) const {
    return unshown_since(taken_for_shown_, team);
  }
  // Nobody is shown a death during a pool. So until its end, a newcomer to it goes by what the others had been shown.
  [[nodiscard]] std::uint32_t shown() const;
  void inherit_shown(std::uint32_t failures) { taken_for_shown_ = std::min(taken_for_shown_.load(), failures); }
  // A wait has ended for that death. The program will look to its next collective to tell all ranks alike.
  void report_again(Rank rank);

 private:
  static constexpr std::uint64_t kHasMissed = 1, kHasWitnessed = 2;
  struct Heard {
    std::optional<std::uint32_t> reported;  // By a status, or else outranked by one that names the failed ranks too.
    std::uint32_t named = 0;                // By a status that says nothing else.
    std::uint32_t refusals = 0;
    Due due = Due::never;
  };
  struct Shown {
    std::uint32_t earlier = 0;
    std::uint32_t latest = 0;  // By the last collective, whose status a binding may yet pass over.
  };

  [[nodiscard]] bool is_world(const Team& team) const { return team.is_all_of(attachment_.ranks()); }
  [[nodiscard]] Heard heard_by(const Team& team) const;
  Heard& entry_of(const Team& team) { return is_world(team) ? world_ : groups_[team.id]; }
  [[nodiscard]] bool holds(Due due, const Team& team) const {
    return due == Due::always || (due == Due::while_away && unshown_since(before_life_, team));
  }
  [[nodiscard]] std::uint32_t failure_of(Rank rank) const;
  [[nodiscard]] std::optional<Rank> unshown_since(std::uint32_t known, const Team& team) const;

  const Attachment& attachment_;
  const std::uint32_t before_life_;  // The failures before this process came, which the others have dealt with.
  std::atomic<std::uint32_t> taken_for_shown_ = attachment_.admission().failures;
  std::atomic<std::uint32_t> refusals_asked_ = 0;
  std::atomic<Due> due_ = Due::never;

  mutable std::mutex mutex_;  // Guards the rest.
  Heard world_;
  std::map<std::uint64_t, Heard> groups_;  // By id. Only those that have been told anything are here.
  Heard* last_told_ = nullptr;             // By the last collective, if its status said only that ranks have failed.
  Due due_before_ = Due::never;            // What that team was owed until then.
  Shown shown_of_all_;
  std::map<Rank, Shown> shown_;  // What groups and questions have added to that.
};

}  // namespace ferry
