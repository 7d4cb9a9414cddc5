// The folders that a command names, and what the job's first machines found in them. A machine that comes later needs
// that to tell the job's own files from older ones. Times would not do: clocks differ, and an input may be copied to a
// machine just before it joins.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launcher/launcher.h"

namespace ferry {

struct NamedFolder {
  std::filesystem::path path;        // By way of the command's word, so that all machines spell it alike.
  std::optional<std::size_t> above;  // Its index.
  std::string disk;                  // As in disk_name.h. Empty if that cannot be told.
  ino_t inode = 0;
  std::vector<std::string> names;
  bool has_more_names = false, has_files = false;
};

// Those that the command names, and then the nearest below them. Saves are left out, and so is the meeting place, which
// launchers read themselves.
std::vector<NamedFolder> folders_named_by(const Plan& plan);

// Fingerprints of the names in those, for the meeting. A folder that has too many is left out.
std::set<std::string> inventory_of(const Plan& plan);

// For each, whether the inventory has all that was in it. That holds if it is a folder that the first machines have
// listed, on a disk that is known to be shared with them, or if it has been made since in a folder that they saw there.
std::vector<bool> are_covered(const std::vector<NamedFolder>& folders, const std::set<std::string>& inventory);
bool is_in_inventory(const std::filesystem::path& path, const std::set<std::string>& inventory);

}  // namespace ferry
