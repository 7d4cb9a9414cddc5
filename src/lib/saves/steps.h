// Saving and restoring go in steps, each of which every rank takes and any may fail.
#pragma once

#include <functional>

#include "lib/collectives/rounds.h"

namespace ferry {

// Thrown by a step that fails for another reason than the disk.
struct StepFailure {
  Status status;
  std::string reason;
};
StepFailure outcome_of(const std::function<void()>& step);  // With FERRY_OK if it threw nothing.

class Steps {
 public:
  Steps(const Attachment& attachment, Rounds& rounds, const Team& team)
      : attachment_(attachment), rounds_(rounds), team_(team) {}

  // Collective. Takes the step here, fences, and waits for the other ranks. If it threw on any of them, every rank gets
  // the status and the message of the lowest.
  Status together(const auto& step) { return share(outcome_of(std::cref(step))); }
  // Collective. The first survivor takes the step, and if it fails meanwhile the next one does.
  // After a deal it needs no heap, so it can follow what cannot be refused any more.
  Status by_first(const std::function<void()>& step);
  // Collective. Gives every rank the values of the first survivor, where the others pass zeros.
  Status spread(MutableBytes values) { return rounds_.run(Combine::bitwise_or, values); }

  // Deals out the work among the ranks that had not failed at the last round.
  void deal();
  // Whether a rank has failed since then, so that its share may be undone.
  bool must_deal_again() const { return rounds_.survivors() != survivors_.size(); }
  bool is_first() const { return survivors_.front() == attachment_.rank(); }
  // This rank's own part, and its share of those of the failed.
  const std::vector<Rank>& parts() const { return parts_; }

 private:
  Status share(const StepFailure& mine);

  const Attachment& attachment_;
  Rounds& rounds_;
  const Team& team_;
  std::vector<Rank> survivors_, parts_;
};

}  // namespace ferry
