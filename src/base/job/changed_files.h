// A file that the command names may differ from what the job began with. That is harmless if it is the job's output,
// and spoils the answer if it is an input. So the launcher watches such files, and a rank asks the watch at its first
// entry point whether any has been read since that rank was started.
#pragma once

#include <poll.h>

#include <filesystem>
#include <string>

namespace ferry {

inline constexpr int kChangedFilesWatch = 7;  // A rank's descriptor, if it has FERRY_CHANGED_FILES.

// Ranks share the watch, so none takes anything from it. A wrapper may have closed it.
inline bool may_have_read_changed_files() {
  std::error_code ignored;
  const auto kind = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(kChangedFilesWatch), ignored);
  pollfd watch{.fd = kChangedFilesWatch, .events = POLLIN};
  return kind != "anon_inode:inotify" || poll(&watch, 1, 0) != 0;
}

}  // namespace ferry
