// What the calls on saves do for those on entry points.
#pragma once

#include "lib/api/client.h"

namespace ferry {

Status open_save(Client& client, const char* path, int flags, const ferry_saved** handle);  // Collective.
// What a newcomer has caught up with, in the form of a save.
const ferry_saved* open_luggage(Client& client);

}  // namespace ferry
