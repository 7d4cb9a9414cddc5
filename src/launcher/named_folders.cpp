#include "launcher/named_folders.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/data/checksum.h"
#include "base/sys/files.h"
#include "launcher/disk_name.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// What lies beyond these is not compared. The launcher's loop does the reading, and a user may have few watches.
constexpr std::size_t kMostFolders = 256, kMostNames = 16384;
// The inventories of all first machines go into one value of the store.
constexpr std::size_t kMostListedByOne = 1024, kMostListedByAll = 16384;

// Those of ferry_save belong to the job, and have checksums of their own.
bool is_save(const fs::path& folder) {
  const std::string name = folder.filename();
  return name.starts_with("save-") && std::ranges::any_of(list_folder(folder), [&](const std::string& file) {
           return file.starts_with("ferry" + name.substr(4) + '.');
         });
}

// It begins like no other kind (core/arrival/programs.h).
std::string entry_for(const std::string& text) {
  return fmt::format("/{:016x}", checksum_of(std::as_bytes(std::span(text))));
}

// That this path led to something, that this very folder has been listed, and that named paths lead into this one.
std::string entry_of_name(const fs::path& path) { return entry_for("name " + path.string()); }
std::string entry_of_list(const NamedFolder& folder) {
  return entry_for(fmt::format("list {} {} {}", folder.disk, folder.inode, folder.path.string()));
}
std::string entry_of_parent(const std::string& disk, ino_t inode) {
  return entry_for(fmt::format("parent {} {}", disk, inode));
}

std::vector<fs::path> paths_named_by(const Plan& plan) {
  std::vector<fs::path> paths;
  for (const std::string& word : plan.program)
    for (const std::string& path : std::set{word, word.substr(word.find('=') + 1)}) paths.emplace_back(path);
  return paths;
}

// Of a path that need not exist.
fs::path parent_of(const fs::path& path) {
  std::error_code ignored;
  const fs::path whole = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
  return (whole.has_filename() ? whole : whole.parent_path()).parent_path();
}

}  // namespace

std::vector<NamedFolder> folders_named_by(const Plan& plan) {
  std::vector<NamedFolder> folders;
  std::map<dev_t, std::string> disks;
  std::error_code ignored;
  const auto add = [&](const fs::path& path, std::optional<std::size_t> above) {
    struct stat status {};
    if (folders.size() == kMostFolders || stat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
    if (fs::equivalent(path, plan.meet_in.value_or(""), ignored) || is_save(fs::canonical(path, ignored))) return;
    if (!disks.contains(status.st_dev)) disks[status.st_dev] = name_of_disk(status.st_dev, path);
    folders.push_back({.path = path, .above = above, .disk = disks[status.st_dev], .inode = status.st_ino});
  };
  for (const fs::path& path : paths_named_by(plan)) add(path, std::nullopt);
  for (std::size_t i = 0, names = 0; i < folders.size(); ++i) {
    std::error_code error;
    fs::directory_iterator at(folders[i].path, error);
    for (; !error && at != fs::end(at) && ++names <= kMostNames; at.increment(error)) {
      if (at->is_directory(ignored)) add(at->path(), i);
      folders[i].names.push_back(at->path().filename());
      folders[i].has_files |= at->is_regular_file(ignored);
    }
    folders[i].has_more_names = error || at != fs::end(at);
  }
  return folders;
}

std::set<std::string> inventory_of(const Plan& plan) {
  const std::size_t most = std::min(kMostListedByOne, kMostListedByAll / plan.machines);
  std::set<std::string> inventory;
  std::set<fs::path> parents;
  for (const fs::path& path : paths_named_by(plan))
    if (struct stat status{}; stat(path.c_str(), &status) != 0 && errno == ENOENT) parents.insert(parent_of(path));
  for (const fs::path& parent : parents)
    if (struct stat status{}; inventory.size() < most && stat(parent.c_str(), &status) == 0)
      inventory.insert(entry_of_parent(name_of_disk(status.st_dev, parent), status.st_ino));
  for (const NamedFolder& folder : folders_named_by(plan)) {
    if (!folder.above) inventory.insert(entry_of_name(folder.path));
    if (folder.has_more_names || inventory.size() + folder.names.size() >= most) continue;
    inventory.insert(entry_of_list(folder));
    for (const std::string& name : folder.names) inventory.insert(entry_of_name(folder.path / name));
  }
  return inventory;
}

std::vector<bool> are_covered(const std::vector<NamedFolder>& folders, const std::set<std::string>& inventory) {
  std::vector<bool> covered;
  const auto is_new = [&](const NamedFolder& folder) {
    if (is_in_inventory(folder.path, inventory)) return false;
    if (folder.above) return covered.at(*folder.above) && folders[*folder.above].disk == folder.disk;
    struct stat parent {};
    return stat(parent_of(folder.path).c_str(), &parent) == 0 &&
           inventory.contains(entry_of_parent(folder.disk, parent.st_ino));
  };
  covered.reserve(folders.size());
  for (const NamedFolder& folder : folders)
    covered.push_back(!folder.disk.empty() && (inventory.contains(entry_of_list(folder)) || is_new(folder)));
  return covered;
}

bool is_in_inventory(const fs::path& path, const std::set<std::string>& inventory) {
  return inventory.contains(entry_of_name(path));
}

}  // namespace ferry
