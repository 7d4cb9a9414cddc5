// Only its members know a group's segment. So they tell the whole job, any rank of which may have to write the record.
#pragma once

#include "lib/collectives/rounds.h"
#include "lib/entry/segment_record.h"

namespace ferry {

// Collective, of the whole job. Gives every rank the records of the segments of all groups that have a member left.
// It throws only before a round.
Status gather_group_records(const Attachment& attachment, const SegmentTable& segments, Rounds& rounds,
                            std::span<const SegmentId> named, std::vector<SegmentRecord>& records);

}  // namespace ferry
