// After a fault some nodes hold more than their share of the copies, until those have gone back to where they belong.
// An allocation that is refused meanwhile may fit afterwards, so it waits, and is tried again. So it is if
// the try has recalled surplus, which another node of the machine may have been slow to give back.
#pragma once

#include "lib/collectives/rounds.h"

namespace ferry {

class PassingShortage {
 public:
  // Before the first try.
  PassingShortage(const Attachment& attachment, Rounds& rounds);

  // Collective, after a try that lacked room. Gives FERRY_OK if there should be another, and otherwise the verdict.
  // That follows at once if any rank has just made room.
  Status wait_out(bool has_made_room);

 private:
  void watch();
  Status await_strays();
  bool await_surplus();  // Whether this node has given some back since before the first try. True only once.

  const Attachment& attachment_;
  Rounds& rounds_;
  std::uint64_t surplus_;
  std::uint64_t views_with_strays_;  // When the last try began.
  bool had_strays_;
  bool has_waited_in_vain_ = false;  // On any rank. The try that follows is the last.
};

}  // namespace ferry
