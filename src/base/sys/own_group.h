// Whether the rights that a file gives to its group let anybody else in.
#pragma once

#include <filesystem>

namespace ferry {

// Whether this process is in the file's group, and no other user is known to be. The members of a named group cannot
// always be listed, so it must bear the user's own name, or have none, as one that Kubernetes adds for `fsGroup`. A
// missing name proves nothing on a machine that has a directory service.
// It is false if the file has an ACL, since the group's bits then stand for everybody whom that names.
bool is_of_own_group(const std::filesystem::path& file);

}  // namespace ferry
