// Whether the rights that a file gives to its group let anybody else in.
#pragma once

#include <sys/types.h>

namespace ferry {

// Whether this process is in the group, and no other user is known to be. The members of a named group cannot always be
// listed, so it must bear the user's own name, or have none, as one that Kubernetes adds for `fsGroup`. A missing name
// proves nothing on a machine that has a directory service.
bool is_own_group(gid_t group);

}  // namespace ferry
