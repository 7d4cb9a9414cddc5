// The steps of the collectives on segments, for calls that are made of several.
#pragma once

#include "lib/api/client.h"

namespace ferry {

// A segment of the whole job that no handle names.
Status create_hidden(Client& client, Rounds& rounds, bool unmirrored, std::size_t bytes, Segment*& segment);
Status destroy(Client& client, Rounds& rounds, Segment& segment);

void refuse_unless_phase_can_begin(Client& client, Rounds& rounds, const Segment& segment);
Status begin_phase(Client& client, Rounds& rounds, Segment& segment);
Status end_phase(Client& client, Rounds& rounds, Segment& segment);

}  // namespace ferry
