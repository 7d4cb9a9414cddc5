// What /proc tells of the files that a process has open or mapped.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <set>
#include <string>

#include "base/sys/files.h"

namespace ferry {

// Those that it can read through a descriptor or a mapping. Unless `or_change`, it cannot change them through that.
inline std::set<std::string> files_held_to_read(pid_t pid, bool or_change) {
  namespace fs = std::filesystem;
  std::set<std::string> files;
  std::error_code ignored;
  const fs::path process = "/proc/" + std::to_string(pid);
  for (const std::string& number : list_folder(process / "fd")) {
    const fs::path link = process / "fd" / number;
    const fs::perms mode = fs::symlink_status(link, ignored).permissions();
    const auto may = [mode](fs::perms right) { return (mode & right) != fs::perms::none; };
    if (or_change ? may(fs::perms::owner_read) : !may(fs::perms::owner_write))
      files.insert(fs::read_symlink(link, ignored));
  }
  std::ifstream mappings(process / "maps");
  for (std::string range, mode, rest; mappings >> range >> mode && std::getline(mappings, rest);)
    if (or_change || mode.starts_with("r-") || mode.ends_with('p')) files.insert(rest.erase(0, rest.find('/')));
  return files;
}

inline std::set<std::string> files_held_only_to_read(pid_t pid) { return files_held_to_read(pid, false); }

// That file, or the one that was there before.
inline bool holds_only_to_read(pid_t pid, const std::filesystem::path& path) {
  std::error_code ignored;
  const std::string name = canonical(path, ignored);
  const std::set<std::string> held = files_held_only_to_read(pid);
  return !name.empty() && (held.contains(name) || held.contains(name + " (deleted)"));
}

// Whether a file, and not an earlier one of its name, is a program or a library that one of some processes runs.
class IsRunBy {
 public:
  explicit IsRunBy(const std::vector<pid_t>& processes) {
    for (const pid_t pid : processes) {
      std::ifstream mappings("/proc/" + std::to_string(pid) + "/maps");
      std::string range, mode, offset, device, name;
      for (ino_t inode = 0; mappings >> range >> mode >> offset >> device >> inode && std::getline(mappings, name);)
        if (mode.find('x') != std::string::npos) files_.emplace(inode, name.erase(0, name.find('/')));
    }
  }

  bool operator()(const std::filesystem::path& path) const {
    struct stat status {};
    std::error_code ignored;
    if (path.extension() == ".py") return false;  // An environment has thousands.
    return stat(path.c_str(), &status) == 0 && files_.contains({status.st_ino, canonical(path, ignored)});
  }

 private:
  std::set<std::pair<ino_t, std::string>> files_;
};

}  // namespace ferry
