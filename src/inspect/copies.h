// How many copies a job's memory has. Shards say nothing about that by themselves: they are placed and moved whether
// or not they hold anything, and unmirrored segments are in none of them.
#pragma once

#include "inspect/snapshot.h"

namespace ferry::inspect {

// What the ranks have exposed, in bytes, as far as the nodes seen can tell.
struct Copies {
  std::uint64_t mirrored = 0;     // It has two copies now.
  std::uint64_t unprotected = 0;  // It should have two, and has one.
  std::uint64_t unmirrored = 0;   // It was allocated with one.
  Ranks unmirrored_lost;          // Their nodes have failed, in a job that has unmirrored segments.
  Ranks unprotected_ranks;        // All whose shards should have two copies, and have one.
  Ranks unsized;                  // Those of them whose size no node seen reports, so that it is not in `unprotected`.
};
// A share leaves out the shards that other machines serve, so that the machines' shares add up to the job's memory.
Copies copies_of(const Snapshot& job, bool is_share = false);

// The ranks whose shards have two copies by the view, one of them on a silent node. Without the log, the view stays so.
Ranks shards_in_doubt(const Snapshot& job);

// False if the job has allocated segments, and only unmirrored ones, as a Global Arrays program does.
bool uses_shards(const Snapshot& job);
// The view without the shards and their failovers, if the job does not use them.
ViewReport view_in_use(const Snapshot& job);

}  // namespace ferry::inspect
