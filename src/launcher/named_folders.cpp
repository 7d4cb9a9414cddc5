#include "launcher/named_folders.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/data/checksum.h"
#include "base/sys/files.h"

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

// With an inode it says that this folder has been listed. It begins like no other kind (core/arrival/programs.h).
std::string fingerprint_of_name(const fs::path& path, ino_t inode = 0) {
  const std::string text = fmt::format("{} {}", inode, path.string());
  return fmt::format("/{:016x}", checksum_of(std::as_bytes(std::span(text))));
}

}  // namespace

std::vector<NamedFolder> folders_named_by(const Plan& plan) {
  std::vector<NamedFolder> folders;
  std::error_code ignored;
  const auto add = [&](const fs::path& path, std::optional<std::size_t> above) {
    struct stat status {};
    if (folders.size() < kMostFolders && stat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        !fs::equivalent(path, plan.meet_in.value_or(""), ignored) && !is_save(fs::canonical(path, ignored)))
      folders.push_back({.path = path, .above = above, .inode = status.st_ino});
  };
  for (const std::string& word : plan.program)
    for (const std::string& path : std::set{word, word.substr(word.find('=') + 1)}) add(path, std::nullopt);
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
  for (const NamedFolder& folder : folders_named_by(plan)) {
    if (!folder.above) inventory.insert(fingerprint_of_name(folder.path));
    if (folder.has_more_names || inventory.size() + folder.names.size() >= most) continue;
    inventory.insert(fingerprint_of_name(folder.path, folder.inode));
    for (const std::string& name : folder.names) inventory.insert(fingerprint_of_name(folder.path / name));
  }
  return inventory;
}

std::vector<bool> are_covered(const std::vector<NamedFolder>& folders, const std::set<std::string>& inventory) {
  std::vector<bool> covered;
  for (const NamedFolder& folder : folders) {
    const bool is_new = !is_in_inventory(folder.path, inventory) && (!folder.above || covered.at(*folder.above));
    covered.push_back(is_new || inventory.contains(fingerprint_of_name(folder.path, folder.inode)));
  }
  return covered;
}

bool is_in_inventory(const fs::path& path, const std::set<std::string>& inventory) {
  return inventory.contains(fingerprint_of_name(path));
}

}  // namespace ferry
