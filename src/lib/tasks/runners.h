// Who has taken up the task in a cell. That says whose the cell is, and whether the task is what ends its runs.
//
// A run that was left unfinished is excused if its node was warned. Otherwise the task may have ended it, or its node.
// Of one node's crashes in a row only two count: its newcomers inherit the task, whichever of the two is to blame.
// A warning often kills a rank before the job hears of it. So no run is judged for good: each is looked at anew
// whenever the task is to be run again. journal/preempted-tasks.md has the reasoning.
#pragma once

#include <span>
#include <thread>

#include "base/debug/plant.h"
#include "lib/tasks/victims.h"

namespace ferry {

// A task that has been begun this often in vain on healthy nodes is taken to be what kills its ranks.
inline constexpr std::uint32_t kMostAttempts = 3;
// Nodes also vanish by themselves, so a task gets this many runs in all, as long as the job can afford to lose them.
inline constexpr std::uint32_t kMostUnexcusedRuns = 6;

// Before it says yes, it gives a warning the time to arrive, unless the caller `has_waited` for one already.
bool holds_despite_warnings(const Attachment& judge, bool& has_waited, auto charge) {
  if (charge() && !std::exchange(has_waited, true))
    std::this_thread::sleep_for(std::min<Duration>(judge.settings().lease, 1s));
  return charge();
}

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
  std::optional<Rank> latest() const {
    return runs_[0].rank_after == 0 ? std::nullopt : std::optional(Rank{runs_[0].rank_after - 1U});
  }

  // Whether its latest run may be under way, or finished. A cell does not tell a newcomer from its predecessor.
  bool may_be_in_hand(const Attachment& judge) const {
    if (!latest() || runs_[0].was_given_back || Victims::is_vacant(judge, *latest())) return false;
    const std::uint32_t stay = node_of(judge, *latest()).stay;
    return stay != 0 && stay % kStays == runs_[0].stay;
  }

  // These need every run to be over.
  Runners joined_by(const Attachment& me) const {
    Runners next;
    next.runs_[0] = {raw(me.rank()) + 1, node_of(me, me.rank()).stay % kStays};
    std::uint32_t kept = 1;
    for (Run run : runs_) {
      run.is_outlived |= run.rank_after == next.runs_[0].rank_after && run.stay == next.runs_[0].stay;
      if (kept < kMostUnexcusedRuns && end_of(me, run, std::span(next.runs_).first(kept)) != End::excused)
        next.runs_[kept++] = run;
    }
    return next;
  }
  Runners given_back(bool is_so = true) const {
    Runners next = *this;
    next.runs_[0].was_given_back = is_so;
    return next;
  }
  bool condemn(const Attachment& judge, bool& has_waited) const {
    return holds_despite_warnings(judge, has_waited, [&] { return are_too_many(judge); });
  }
  void add_victims(const Attachment& judge, Victims& victims) const {
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const End end = runs_[i].was_given_back ? End::excused : end_of(judge, runs_[i], std::span(runs_).first(i));
      const Rank rank{runs_[i].rank_after - 1U};
      if (end == End::with_node) victims.add(node_of(judge, rank));
      if (end == End::alone && Victims::is_gone(judge, rank)) victims.add(judge.memory().entry(rank));
    }
  }

 private:
  static constexpr int kStayBits = 9;
  static constexpr std::uint32_t kStays = 1 << kStayBits;
  struct Run {
    std::uint32_t rank_after : 30 - kStayBits;  // The rank plus one, or 0 if there is no such run.
    std::uint32_t stay : kStayBits;             // Of its node, as the run began.
    std::uint32_t is_outlived : 1;              // Its rank took the task up again, so no warning had ended it.
    std::uint32_t was_given_back : 1;           // So it was at no death.
    bool operator==(const Run&) const = default;
  };
  enum class End : std::uint8_t { excused, alone, with_node };

  static const NodeEntry& node_of(const Attachment& attachment, Rank rank) {
    return attachment.memory().entry(attachment.memory().entry(rank).home);
  }
  static End end_of(const Attachment& judge, Run run, std::span<const Run> later) {
    if (run.rank_after == 0) return End::excused;
    if (planted(Bug::task_blamed_for_lost_node)) return End::alone;
    const NodeEntry& node = node_of(judge, Rank(run.rank_after - 1));
    const std::uint32_t stay = node.stay;
    const bool was_warned = (node.warned_stays & stay_bit(run.stay)) != 0;
    if (stay != 0 && stay % kStays == run.stay) return was_warned && !run.is_outlived ? End::excused : End::alone;
    const auto is_here = [&](Run other) { return &node_of(judge, Rank(other.rank_after - 1)) == &node; };
    const bool has_stayed = later.size() >= 2 && std::ranges::all_of(later.last(2), is_here);
    return was_warned || has_stayed ? End::excused : End::with_node;
  }
  bool are_too_many(const Attachment& judge) const {
    std::uint32_t alone = 0, with_node = 0;
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const End end = end_of(judge, runs_[i], std::span(runs_).first(i));
      alone += end == End::alone;
      with_node += end == End::with_node;
    }
    if (alone >= kMostAttempts || alone + with_node >= kMostUnexcusedRuns) return true;
    Victims victims;
    add_victims(judge, victims);
    return victims.leave_only_the_last(judge) ||
           (victims.are_several() && victims.has_node() && !judge.memory().header().can_spare_a_node);
  }

  std::array<Run, kMostUnexcusedRuns> runs_{};  // The latest first.
};

}  // namespace ferry
