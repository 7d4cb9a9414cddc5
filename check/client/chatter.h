// Dense, small, two-way traffic.
//
// For a fifth of every second the ranks pair up, and each adds to and reads from its partner as fast as it can. Large
// transfers are held back meanwhile, since an agent may treat links that carry only small messages differently.
#pragma once

#include "worker.h"

namespace check {

// Jobs that share a machine chatter at different times. Call it before any thread starts.
void schedule_chatter(std::uint64_t seed);
// Returns once the chatter is over, if this block is large.
void give_way_to_chatter(const Block& block);
// One burst, which is recorded as one write of many versions. `versions` has this rank's latest for each target.
void chatter(Worker& worker, const Block& block, std::vector<Version>& versions);

// While the job is quiet, only blocks with a thread of their own are used, and the long access stays open.
void set_quiet(bool wanted);
void sit_out_quiet();

}  // namespace check
