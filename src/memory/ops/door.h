// How a new process gets into a running job. See core/collectives/collectives.h.
#pragma once

#include "base/job/ids.h"

namespace ferry {

// What a round with Combine::door leaves for newcomers. Only the library reads it, to find what they need to know.
struct Door {
  SegmentId segment{};
  std::uint64_t word = 0;

  bool operator==(const Door&) const = default;
};

// Where a rank's process begins.
struct RankAdmission {
  std::uint32_t incarnation = 0;  // 0 for the process that the job began with, which has no door and no rounds.
  std::uint32_t failures = 0;     // As View::failures. None of these is news to it.
  std::uint64_t rounds = 0;       // That the whole job has finished. The next one counts this process.
  Door door;

  // It came when no rank was left, and no round counts it. Its door is the first that the job had.
  bool is_of_heir() const { return incarnation != 0 && rounds == 0; }
};

}  // namespace ferry
