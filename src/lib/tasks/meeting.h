// The collective in which ranks that have run out of tasks learn whether the pool is done, or else share out what is
// left. Nobody runs a task meanwhile, and failed ranks are cut off. So every task that is still in a cell is an orphan,
// and its receipts are final once its parked parts are delivered. A newcomer's first round is the first of a meeting,
// which brings it into step.
#pragma once

#include "lib/entry/entrance.h"
#include "lib/tasks/replay.h"
#include "lib/tasks/watch.h"

namespace ferry {

class Meetings {
 public:
  // What one rank brings.
  struct Report {
    bool willing;    // It is still in the loop, and would run orphans.
    bool stopped;    // It has asked for no new tasks.
    bool gave_back;  // It, or the process that it replaces, may have left a task in a cell.
    const Watch& watch;
    std::uint64_t claimed;
    std::uint64_t retaken;  // Tasks that it gave back, and then ran again itself.
  };
  // The same on every rank, once the pool is done.
  struct Verdict {
    Status status = FERRY_OK;
    char reason[256] = "";
  };
  // All that meetings need of the heap.
  struct Room {
    explicit Room(const Attachment& attachment);
    std::vector<std::uint64_t> words;  // The values of a survey's round.
    std::vector<HeldTask> share;
  };

  // `failures` counts those from before the first claim. Without `can_repeat`, outputs keep no receipts.
  Meetings(const Attachment& attachment, Rma& rma, Entrance& entrance, Ledger& ledger, const ParkingPlan& parking,
           std::uint64_t count, std::uint32_t failures, bool can_repeat, Room room)
      : attachment_(attachment),
        rma_(rma),
        entrance_(entrance),
        ledger_(ledger),
        parking_(parking),
        count_(count),
        can_repeat_(can_repeat),
        failures_(failures),
        room_(std::move(room)) {}

  // Waits for as long as it takes. Afterwards there is a verdict, or some ranks have a share to run.
  // That is valid until the next meeting.
  Status meet(Rounds& rounds, const Report& mine, std::span<const HeldTask>& share);

  const std::optional<Verdict>& verdict() const { return verdict_; }
  std::uint64_t claimed() const { return claimed_; }
  std::uint64_t repeated() const { return shared_out_ + retaken_; }

 private:
  struct Survey;
  Status take_survey(Rounds& rounds, bool willing, Survey& survey);
  // These four are of the last survey.
  bool is_volunteer(std::uint32_t rank) const;
  std::uint64_t volunteers_below(std::uint32_t rank) const;
  std::optional<Rank> last_volunteer() const;
  void keep_one_back(bool whole_node);
  Status read_orphans(Survey& survey);
  Verdict blame_mark(std::uint64_t mark, const Report& mine) const;
  Verdict blame_silence(Rank rank) const;
  Verdict judge(const Survey& survey, bool any_stopped) const;

  const Attachment& attachment_;
  Rma& rma_;
  Entrance& entrance_;
  Ledger& ledger_;
  const ParkingPlan parking_;
  const std::uint64_t count_;
  const bool can_repeat_;
  const std::uint32_t failures_;
  Room room_;
  std::uint64_t claimed_ = 0, shared_out_ = 0, retaken_ = 0;
  std::optional<Verdict> verdict_;
};

}  // namespace ferry
