// Only its members know a group's segment. So they tell the whole job, any rank of which may have to write the record.
#pragma once

#include "lib/collectives/rounds.h"
#include "lib/entry/segment_record.h"

namespace ferry {

// Collective, of the whole job. Gives every rank the records of the segments of all groups that have a member left.
// It throws only before a round.
Status gather_group_records(const Attachment& attachment, const SegmentTable& segments, Rounds& rounds,
                            std::span<const SegmentId> named, std::vector<SegmentRecord>& records);

// Adds to what has just been gathered the `earlier` entry point's records of groups that have no member left, so that
// their newcomers get those segments back. `is_for_groups` has a flag for each position that is named now.
// Returns whether newcomers had better wait, since the survivors are swapping their segments round, and do not have
// them in the order that the dead knew. Throws std::bad_alloc.
bool keep_orphans(const Rounds& rounds, std::span<const SegmentRecord> earlier, const std::vector<bool>& is_for_groups,
                  std::vector<SegmentRecord>& records);

// Whether one of the `earlier` segments has lost its last member since, and may have a sum that left its range in `era`
// or later. No survivor has that segment, so no round has asked. It waits for as long as it takes.
bool has_new_orphan_left_range(const Attachment& attachment, Rma& rma, const Rounds& rounds,
                               std::span<const SegmentRecord> earlier, std::uint64_t era);

// Whether the members of such a group freed its segment before they died. It waits for as long as it takes.
bool was_freed(Rma& rma, const SegmentRecord& record);

}  // namespace ferry
