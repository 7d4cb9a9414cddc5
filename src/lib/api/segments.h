// The steps of the collectives on segments, for calls that are made of several.
#pragma once

#include "lib/api/client.h"

namespace ferry {

Status create(Client& client, const Team& team, Rounds& rounds, SegmentKind kind, std::size_t bytes, Segment*& segment);
ferry_segment expose(Client& client, const Segment& segment);  // Counts a new one as the user's, and gives its handle.
Status types_differ();
Status find_together(Client& client, ferry_segment handle, Segment*& segment);
void refuse_while_writing(Client& client, Rounds& rounds, const Segment& segment);
void refuse_while_accessed(Client& client, Rounds& rounds, const Segment& segment);
Status destroy(Client& client, Rounds& rounds, Segment& segment);

void refuse_unless_phase_can_begin(Client& client, Rounds& rounds, const Segment& segment);
Status begin_phase(Client& client, Rounds& rounds, Segment& segment);
Status end_phase(Client& client, Rounds& rounds, Segment& segment);

}  // namespace ferry
