// The folder on which a disk is not mounted looks like any empty one. A job would begin from nothing there, and the
// disk would later hide what it had saved.
//
// So the folder above a save's own must exist. That proves nothing if it is the mount point, or lies above that. So
// each save on a disk of its own also leaves a note outside that disk, in the user's folder for state. It says where
// the disk was mounted. A note that cannot be written or read costs only that second guard.
#pragma once

#include <filesystem>

namespace ferry {

// Once there is a save at that absolute path.
void note_disk_of(const std::filesystem::path& path) noexcept;
// For a path without a save. Throws a std::runtime_error if its parent is missing, or if it had a save on a disk that
// is not mounted now.
void refuse_without_its_disk(const std::filesystem::path& path);

}  // namespace ferry
