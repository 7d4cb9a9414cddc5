#include "lib/saves/folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "lib/saves/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Gives false if the name was taken already.
bool make_folder(const fs::path& folder) {
  if (fs::exists(fs::symlink_status(folder))) return false;
  std::error_code error;
  const bool is_new = fs::create_directories(folder, error);
  if (error) throw std::system_error(error, "cannot make the folder " + folder.string());
  return is_new;
}

// Any folder on the way may be new, whoever made it. Other file systems, and folders that we may not read, are not
// ours.
void sync_upwards(const fs::path& folder) {
  struct stat here, above;
  if (access(folder.c_str(), R_OK) == 0) sync_folder(folder);
  if (stat(folder.c_str(), &here) != 0 || stat((folder / "..").c_str(), &above) != 0) return;
  if (above.st_dev == here.st_dev && above.st_ino != here.st_ino) sync_upwards(folder / "..");
}

// Of a name that is exactly the prefix and a number.
std::optional<std::uint64_t> number_in(const fs::path& path, const std::string& prefix) {
  const std::string name = path.filename();
  std::uint64_t number = 0;
  if (name.starts_with(prefix)) std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return name == prefix + std::to_string(number) ? std::optional(number) : std::nullopt;
}

}  // namespace

fs::path SaveFolder::folder_of(std::uint64_t attempt) const { return path_ / ("save-" + std::to_string(attempt)); }

fs::path SaveFolder::file_of(std::uint64_t attempt, Rank rank) const {
  return folder_of(attempt) / ("rank-" + std::to_string(raw(rank)));
}

fs::path SaveFolder::proof(std::uint64_t attempt, const char* state) const {
  return folder_of(attempt) / ("ferry-" + std::to_string(attempt) + '.' + state);
}

// A shared file system may show a proof late, so strangers count too.
std::set<std::uint64_t> SaveFolder::numbers() const {
  std::set<std::uint64_t> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_))
    if (const auto number = number_in(entry, "save-")) found.insert(*number);
  return found;
}

// A job may be saving meanwhile. The save only moves up, so a search upwards meets it, unless it moves to a new folder.
// A folder that cannot be searched may be the save, so reading it reports that, unless a higher one is saved.
std::uint64_t SaveFolder::newest_save() const {
  if (!fs::exists(path_)) return 0;
  for (;;) {
    const std::set<std::uint64_t> listed = numbers();
    std::uint64_t newest = 0;
    for (const std::uint64_t number : listed)
      if (std::error_code error; fs::exists(manifest(number), error) || error) newest = number;
    if (numbers() == listed) return newest;
  }
}

std::uint64_t SaveFolder::highest_number() const {
  const std::set<std::uint64_t> listed = numbers();
  const std::uint64_t highest = listed.empty() ? 0 : *listed.rbegin();
  if (highest > INT64_MAX / 2) throw std::runtime_error(folder_of(highest).string() + " leaves no higher number");
  return highest;
}

// A folder may be listed late, so only making one shows that its number is free. And only the highest is sure to be
// new: a lower one may have been used and discarded while this rank slept, and its first owner may still commit it.
std::uint64_t SaveFolder::begin_attempt() const {
  make_folder(path_);
  std::uint64_t attempt = 0;
  do attempt = std::max(attempt, highest_number()) + 1;
  while (!make_folder(folder_of(attempt)) || highest_number() > attempt);
  File::write(proof(attempt, "begun"), 0, O_CREAT | O_EXCL).sync();
  sync_upwards(folder_of(attempt));  // Now, or a power cut could leave parts that nobody may remove.
  return attempt;
}

void SaveFolder::commit(std::uint64_t attempt, Bytes bytes) const {
  File file = File::write(proof(attempt, "begun"), bytes.size(), 0);  // It is gone if the attempt was discarded.
  file.append(bytes);
  file.sync();
  sync_folder(folder_of(attempt));  // The names of the parts must be on the disk before that of the manifest.
  fs::rename(proof(attempt, "begun"), manifest(attempt));
  sync_folder(folder_of(attempt));
}

void SaveFolder::remove_obsolete(std::uint64_t attempt) const noexcept try {
  bool has_kept_one = false;
  const std::set<std::uint64_t> listed = numbers();
  for (const std::uint64_t other : std::vector(listed.rbegin(), listed.rend())) {
    if (other > attempt) continue;
    if (!has_kept_one && fs::exists(manifest(other))) {
      sync_folder(folder_of(other));  // Whoever committed it may have failed before this.
      has_kept_one = true;
    } else if (other < attempt) {
      discard(other, has_kept_one);
    }
  }
} catch (const std::exception&) {
  // What is left takes room until the next save, and does no other harm.
}

void SaveFolder::remove_parts(std::uint64_t attempt) const noexcept try {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_of(attempt)))
    if (number_in(entry, "rank-") && fs::is_regular_file(entry.symlink_status())) fs::remove(entry);
} catch (const std::exception&) {
  // The next save removes the rest.
}

// The state changes first, so that nobody can commit the attempt, or take it for a save, while it is half removed.
// Unless a higher one is saved, it stays if it has been committed meanwhile: others may have discarded the lower ones.
void SaveFolder::discard(std::uint64_t attempt, bool is_outranked) const {
  if (fs::is_symlink(folder_of(attempt))) return;  // The user has moved it elsewhere.
  const fs::path discarded = proof(attempt, "discarded");
  std::error_code ignored;
  fs::rename(proof(attempt, "begun"), discarded, ignored);
  if (is_outranked) fs::rename(manifest(attempt), discarded, ignored);
  if (!fs::exists(discarded)) return;  // It stays, or it is a stranger's.
  sync_folder(folder_of(attempt));
  remove_parts(attempt);
  const auto is_part = [](const fs::path& file) { return number_in(file, "rank-").has_value(); };
  if (std::ranges::any_of(fs::directory_iterator(folder_of(attempt)), is_part)) return;  // Keep the proof for them.
  fs::remove(discarded, ignored);
  fs::remove(folder_of(attempt), ignored);  // Only if nobody else has put anything there.
}

}  // namespace ferry
