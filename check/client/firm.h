// A segment that is firmly sealed nearly all the time, so that most faults strike under such a seal. Each round ends
// the seal and rewrites the segment, or replaces the segment if that is refused.
#pragma once

#include "phases.h"

namespace check {

// Reads one cell, if the segment is sealed. Any thread may.
void read_firmly_sealed(Worker& worker, const FirmSegment& firm);

class FirmSeals {
 public:
  FirmSeals(FirmSegment& firm, std::uint64_t seed, Collective collective)
      : firm_(firm), worker_(mix(seed + 3) ^ ferry_rank()), collective_(std::move(collective)) {}
  void run_one();

 private:
  ferry_status change(const char* name, ferry_status (*call)(ferry_segment));
  void end_seal();
  void write(int side, bool is_sealed);

  FirmSegment& firm_;
  Worker worker_;
  Collective collective_;
};

}  // namespace check
