// What /proc tells of the files that a process has open or mapped.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/sys/files.h"

namespace ferry {

// Whether it has a descriptor or a mapping through which it cannot change that file, or the one that was there before.
inline bool holds_only_to_read(pid_t pid, const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  const std::string name = fs::canonical(path, ignored);
  if (name.empty()) return false;
  const auto is_it = [&](const std::string& found) { return found == name || found == name + " (deleted)"; };
  const fs::path process = "/proc/" + std::to_string(pid);
  for (const std::string& number : list_folder(process / "fd")) {
    const fs::path link = process / "fd" / number;
    const fs::perms mode = fs::symlink_status(link, ignored).permissions();
    if ((mode & fs::perms::owner_write) == fs::perms::none && is_it(fs::read_symlink(link, ignored))) return true;
  }
  std::ifstream mappings(process / "maps");
  for (std::string range, mode, rest; mappings >> range >> mode && std::getline(mappings, rest);)
    if ((mode.starts_with("r-") || mode.ends_with('p')) && is_it(rest.erase(0, rest.find('/')))) return true;
  return false;
}

}  // namespace ferry
