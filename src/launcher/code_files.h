// The files whose code a command will run, as far as can be told without running it.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace ferry {

// The system's own, in /usr/bin and /usr/lib, are left out, since machines get updates.
struct CodeFiles {
  // The programs and scripts that it names, and the Python modules that those import from beside them or PYTHONPATH.
  std::set<std::filesystem::path> own;
  // The shared libraries of those programs, and the packages that the modules import from their Python's environment.
  std::set<std::filesystem::path> installed;
};

CodeFiles code_files_of(const std::vector<std::string>& command);
// Its own, and the packages that those import themselves. Far quicker than all.
std::set<std::filesystem::path> nearest_code_of(const std::vector<std::string>& command);
std::filesystem::path code_named_by(const std::string& word);  // Empty if it names no program or script.

}  // namespace ferry
