// A launcher's folder on its own machine, in memory if possible. Its janitor removes it. But a batch system may kill
// both at once, so a later launcher removes those whose lock nobody holds.
#pragma once

#include <string>

#include "base/sys/fd.h"

namespace ferry {

std::string name_scratch();
Fd make_scratch(const std::string& path);  // Returns the lock. Throws std::system_error.
void remove_abandoned_scratch();           // Of this user.

}  // namespace ferry
