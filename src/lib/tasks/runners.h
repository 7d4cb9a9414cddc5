// Who has taken up the task in a cell. That says whose the cell is, and whether the task is what ends its runs.
//
// A run that was left unfinished counts against its task, unless its node has since been warned, lost or replaced. A
// warning often kills a rank before the job hears of it. So no run is judged for good: each is looked at anew whenever
// the task is to be run again. journal/preempted-tasks.md has the reasoning.
#pragma once

#include <thread>

#include "base/debug/plant.h"
#include "lib/node/attachment.h"

namespace ferry {

// A task that has been begun this often in vain is taken to be what kills its ranks.
inline constexpr std::uint32_t kMostAttempts = 3;

class Runners {
 public:
  // For a cell in which this rank is about to claim tasks.
  static Runners only(const Attachment& me) { return Runners().joined_by(me); }
  // A rank's own cell need not be written to say this.
  static Runners at_first(Rank rank) {
    Runners runners;
    runners.runs_[0] = {raw(rank) + 1, 1};
    return runners;
  }

  bool operator==(const Runners&) const = default;
  bool is_latest(Rank rank) const { return runs_[0].rank_after == raw(rank) + 1; }

  // These need every run to be over.
  Runners joined_by(const Attachment& me) const {
    Runners next;
    next.runs_[0] = {raw(me.rank()) + 1, stay_of(me, me.rank())};
    std::uint32_t kept = 1;
    for (const Run run : runs_)
      if (kept < kMostAttempts && counts(me, run)) next.runs_[kept++] = run;
    return next;
  }
  // Before it says yes, it gives a warning the time to arrive, unless the caller `has_waited` for one already.
  bool condemn(const Attachment& judge, bool& has_waited) const {
    const auto all_count = [&] { return std::ranges::all_of(runs_, [&](Run run) { return counts(judge, run); }); };
    if (all_count() && !std::exchange(has_waited, true))
      std::this_thread::sleep_for(std::min<Duration>(judge.settings().lease, 1s));
    return all_count();
  }

 private:
  static constexpr int kStayBits = 11;
  struct Run {
    std::uint32_t rank_after : 32 - kStayBits;  // The rank plus one, or 0 if there is no such run.
    std::uint32_t stay : kStayBits;             // Of its node, as the run began.
    bool operator==(const Run&) const = default;
  };

  // 0 only for a node that is going or gone.
  static std::uint32_t stay_of(const Attachment& attachment, Rank rank) {
    const std::uint32_t stay = attachment.memory().entry(attachment.memory().entry(rank).home).stay;
    return stay == 0 ? 0 : (stay - 1) % ((1 << kStayBits) - 1) + 1;
  }
  static bool counts(const Attachment& judge, Run run) {
    if (run.rank_after == 0) return false;
    if (planted(Bug::task_blamed_for_lost_node)) return true;
    return run.stay != 0 && run.stay == stay_of(judge, Rank(run.rank_after - 1));
  }

  std::array<Run, kMostAttempts> runs_{};  // The latest first.
};

}  // namespace ferry
