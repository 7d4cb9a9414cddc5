// Which failures the program has heard of, so that work that may be half done replaces no save.
//
// The whole job and each group hear by themselves: what a group is told makes nobody finish the work of another.
#pragma once

#include <atomic>
#include <map>

#include "lib/node/attachment.h"
#include "lib/node/segment.h"

namespace ferry {

class FailureNews {
 public:
  // From any thread. A failure was kept from the program, and nobody knows whose work it has left undone.
  void ask_for_refusal() { ++refusals_asked_; }

  // A call of the team has said that ranks have failed, when the job's count was `failures`.
  void note_told(const Team& team, std::uint32_t failures) noexcept { note(team, &Heard::failures, failures); }
  void note_refused(const Team& team) noexcept { note(team, &Heard::refusals, refusals_asked_); }

  // A call of the team could not say so, and leaves that to the team's next. This fails only for want of memory.
  bool owe_report(const Team& team) noexcept { return note(team, &Heard::is_owed, 1); }
  bool take_owed_report(const Team& team) noexcept {
    return heard_by(team).is_owed != 0 && note(team, &Heard::is_owed, 0);
  }

  // Whether the team's next save must be refused. It does not matter which status has hidden a failure.
  bool is_refusal_due(const Attachment& attachment, const Team& team, const Team& world) const {
    const Heard heard = heard_by(team);
    if (refusals_asked_ > std::max(heard.refusals, heard_by(world).refusals)) return true;
    const std::uint32_t known = std::max(heard.failures, attachment.admission().failures);
    for (const RankRun& run : team.runs)
      for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
        if (attachment.has_failed_since(Rank{rank}, known)) return true;
    return false;
  }

 private:
  struct Heard {
    std::uint32_t failures = 0, refusals = 0, is_owed = 0;
  };

  Heard heard_by(const Team& team) const { return heard_.contains(team.id) ? heard_.at(team.id) : Heard{}; }
  bool note(const Team& team, std::uint32_t Heard::*count, std::uint32_t value) noexcept try {
    heard_[team.id].*count = value;
    return true;
  } catch (const std::bad_alloc&) {
    return false;  // The team's next save may be refused once more than it had to be.
  }

  std::atomic<std::uint32_t> refusals_asked_ = 0;
  std::map<std::uint64_t, Heard> heard_;  // By the team's id. Only teams that have been told anything are here.
};

}  // namespace ferry
