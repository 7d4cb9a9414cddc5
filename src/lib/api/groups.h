// Which ranks a collective is for, and what becomes of a call that cannot tell.
#pragma once

#include "lib/api/client.h"

namespace ferry {

// Makes those ranks `client.group`. Otherwise the call is over, and the others will not wait for it for ever.
Status enter_group(Client& client, const int* ranks, int count);

void note_stray(Client& client, ferry_segment handle);  // Of a group's segment that this rank does not have.
Status refuse_in_whole_job(Client& client, Status refusal);

}  // namespace ferry
