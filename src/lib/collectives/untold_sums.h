// The warning of an inexact sum goes to the rank that made the write, which tells the others in its next collective.
// If it fails before that, the survivors must ask the shards.
//
// An era is the time between the opening fences of two collectives of the whole job. Each accumulate names its era and
// its writer, and each copy of a shard remembers the latest era in which a writer's sum left its range. Tasks have a
// record of their own.
//
// Such a mark counts until a collective of the whole job shows that no write of its era is under way, and that the
// program has been given every warning. Whoever could have to tell of it asks once the writer has failed.
#pragma once

#include "lib/rma/rma.h"

namespace ferry {

// Ranks share these, so a warning may be given for a survivor too.
inline std::uint32_t writer_bit(Rank rank) { return 1u << raw(rank) % 32; }

// Whether one of the `writers` has made such a sum in `era` or later, in a part that one of the `owners` has of a
// segment of this rank's. Null stands for all. It waits for as long as it takes, and needs no heap.
bool have_failed_ranks_left_range(std::uint32_t writers, const Team* owners, std::uint64_t era,
                                  const Attachment& attachment, Rma& rma);
// The same for the tasks of the open pool, and for an heir, to which no segment is an output.
bool have_tasks_left_range(const Attachment& attachment, Rma& rma);

}  // namespace ferry
