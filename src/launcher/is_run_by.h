// Whether a file, and not an earlier one of its name, is a program or a library that one of some processes runs.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <set>
#include <string>

#include "base/sys/files.h"

namespace ferry {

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
