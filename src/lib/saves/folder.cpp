#include "lib/saves/folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <random>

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

// Not by fs::directory_iterator, which ends the process if an allocation fails.
std::vector<fs::path> entries_of(const fs::path& folder) {
  const std::string complaint = "cannot list " + folder.string();
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(folder.c_str()), closedir);
  if (!listing && errno == ENOMEM) throw std::bad_alloc();
  if (!listing) or_throw(-1, complaint);
  std::vector<fs::path> entries;
  for (const dirent* entry; errno = 0, (entry = readdir(listing.get())) != nullptr;)
    if (entry->d_name != std::string_view(".") && entry->d_name != std::string_view(".."))
      entries.push_back(folder / entry->d_name);
  if (errno != 0) or_throw(-1, complaint);
  return entries;
}

// An NFS client remembers for up to a minute that a name was missing, unless its folder is opened again.
void refresh(const fs::path& folder) { const Fd opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

void refresh_way_to(const fs::path& folder) {
  if (folder.is_relative()) refresh(".");
  for (fs::path above; const fs::path& name : folder) refresh(above /= name);
}

// Whether the way has a symbolic link whose target is missing, as when its disk is away. A save may be behind it.
bool leads_nowhere(const fs::path& path) {
  struct stat about;
  for (fs::path above; const fs::path& name : path)
    if (lstat((above /= name).c_str(), &about) == 0 && S_ISLNK(about.st_mode) && stat(above.c_str(), &about) != 0)
      return true;
  return false;
}

// A manifest has other bytes, and so has the noise or the erased block that damage may leave in its place.
bool is_in_text(unsigned char byte) { return (byte >= ' ' && byte != 0xff) || (byte >= '\t' && byte <= '\r'); }

// Of a name that is exactly the prefix and a number.
std::optional<std::uint64_t> number_in(const fs::path& path, const std::string& prefix) {
  const std::string name = path.filename();
  std::uint64_t number = 0;
  if (name.starts_with(prefix)) std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return name == prefix + std::to_string(number) ? std::optional(number) : std::nullopt;
}

}  // namespace

// The working folder may have no name that leads to it, as below one that this user may not search.
SaveFolder::SaveFolder(const char* path) : path_(path) {
  std::error_code error;
  if (const fs::path here = fs::current_path(error); !error && access(here.c_str(), X_OK) == 0) path_ = here / path_;
}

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
  for (const fs::path& entry : entries_of(path_))
    if (const auto number = number_in(entry, "save-")) found.insert(*number);
  return found;
}

// A job may be saving meanwhile. The save only moves up, so a search upwards meets it, unless it moves to a new folder.
// A folder that cannot be searched may be the save, so reading it reports that, unless a higher one is saved.
std::uint64_t SaveFolder::newest_save() const {
  refresh_way_to(path_);
  if (leads_nowhere(path_)) throw std::runtime_error("a symbolic link in " + path_.string() + " leads nowhere");
  if (!fs::exists(path_)) return 0;
  for (;;) {
    const std::set<std::uint64_t> listed = numbers();
    std::uint64_t newest = 0;
    for (const std::uint64_t number : listed) {
      refresh(folder_of(number));
      std::error_code error;
      if (fs::exists(manifest(number), error) || error || leads_nowhere(manifest(number)) ||
          manifest_of_format_1(number))
        newest = number;
    }
    if (numbers() != listed) continue;
    // A program that is told that there is none begins from nothing. A save of format 1 outlasts those that replace it.
    for (const std::uint64_t number : listed)
      if (number > newest && (newest == 0 || manifest_of_format_1(newest)) && has_lost_manifest(number))
        throw std::runtime_error("there is no finished save, since " + manifest(number).string() + " is missing");
    return newest;
  }
}

// Text under that name is a stranger's. Whatever else is there may be a save, so reading it reports what is wrong.
std::optional<fs::path> SaveFolder::manifest_of_format_1(std::uint64_t attempt) const {
  fs::path path = folder_of(attempt) / "manifest";
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored) || fs::exists(manifest(attempt), ignored)) return std::nullopt;
  try {
    const File file = File::open(path);
    std::string start(std::min<std::uint64_t>(file.size(), 4 * KiB), '\0');
    file.read(0, std::as_writable_bytes(std::span(start)));
    const bool is_text = std::ranges::all_of(start, is_in_text);
    if (is_text && !kManifestMark.starts_with(start.substr(0, kManifestMark.size()))) return std::nullopt;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) return std::nullopt;
  }
  return path;
}

// The identity comes after the first state and goes before the last, and the states are looked for in their order.
bool SaveFolder::has_lost_manifest(std::uint64_t attempt) const {
  const auto has = [&](const char* name) { return fs::exists(proof(attempt, name)); };
  return has("identity") && !has("begun") && !has("saved") && !has("discarded") && has("identity");
}

std::optional<std::uint64_t> SaveFolder::identity_of(std::uint64_t attempt) const try {
  refresh_way_to(folder_of(attempt));  // Another machine has made it, and perhaps those above it.
  std::uint64_t identity;
  File::open(proof(attempt, "identity")).read(0, std::as_writable_bytes(std::span(&identity, 1)));
  return identity;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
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
  refresh_way_to(path_);
  make_folder(path_);
  std::uint64_t attempt = 0;
  do attempt = std::max(attempt, highest_number()) + 1;
  while (!make_folder(folder_of(attempt)) || highest_number() > attempt);
  try {
    File::write(proof(attempt, "begun"), 0, O_CREAT | O_EXCL).sync();
  } catch (const std::exception&) {
    rmdir(folder_of(attempt).c_str());  // Without a proof no later save may remove it, and nobody has its number yet.
    throw;
  }
  sync_upwards(folder_of(attempt));  // Now, or a power cut could leave parts that nobody may remove.
  return attempt;
}

void SaveFolder::write_identity(std::uint64_t attempt, std::uint64_t identity) const {
  File file = File::write(proof(attempt, "identity"), sizeof identity, O_CREAT | O_EXCL);
  file.append_lazily(bytes_of(identity));
  file.sync();
}

void SaveFolder::commit(std::uint64_t attempt, Bytes bytes) const {
  File file = File::write(proof(attempt, "begun"), bytes.size(), 0);  // It is gone if the attempt was discarded.
  file.append(bytes);
  file.sync();
  File folder = File::open(folder_of(attempt));  // Now, since nothing may need the heap after the rename.
  folder.sync();  // The names of the parts must be on the disk before that of the manifest.
  fs::rename(proof(attempt, "begun"), manifest(attempt));
  folder.sync();
}

// After a sync has failed, a second one may succeed and write nothing. Only a new file under that name is sure to
// count.
void SaveFolder::commit_again(std::uint64_t attempt) const {
  const File old = File::open(manifest(attempt), O_NOFOLLOW);  // Others may be able to read the copy.
  std::vector<std::byte> bytes(old.size());
  old.read(0, bytes);
  const fs::path copy = proof(attempt, "copy-") += std::to_string(std::random_device()());
  try {
    File file = File::write(copy, bytes.size(), O_CREAT | O_EXCL);
    file.append_lazily(bytes);
    file.sync();
    fs::rename(copy, manifest(attempt));
  } catch (const std::exception&) {
    unlink(copy.c_str());
    throw;
  }
  sync_folder(folder_of(attempt));
}

void SaveFolder::remove_obsolete(std::uint64_t attempt, Commit state) const noexcept try {
  std::uint64_t kept = 0;
  bool is_on_disk = false;  // Whoever committed it may have died before or in the sync.
  const std::set<std::uint64_t> listed = numbers();
  for (const std::uint64_t other : std::vector(listed.rbegin(), listed.rend())) {
    if (other > attempt) continue;
    if (kept == 0 && fs::exists(manifest(other))) {
      kept = other;
      is_on_disk = other == attempt && state == Commit::has_returned;
    } else if (other < attempt) {
      if (std::error_code ignored; kept != 0 && !is_on_disk && fs::exists(manifest(other), ignored)) {
        commit_again(kept);
        is_on_disk = true;
      }
      discard(other, is_on_disk);
    }
  }
} catch (const std::exception&) {
  // What is left takes room until the next save, and does no other harm.
}

// Its folder stays, since it has the highest number.
void SaveFolder::make_room(std::uint64_t attempt) const noexcept try {
  remove_obsolete(attempt, Commit::unknown);
  if (empty_out(attempt, false)) File::write(proof(attempt, "discarded"), 0, O_TRUNC);
} catch (const std::exception&) {
  // The next attempt finds the disk as full as before, and says so.
}

// Only a rename shows whether the manifest is in place, since NFS may have hidden the success of the first.
// Its parts stay until no power cut can bring it back.
// The room is given back now, since the next attempt needs some before it can tidy up.
void SaveFolder::withdraw(std::uint64_t attempt) const noexcept try {
  std::error_code error;
  fs::rename(manifest(attempt), proof(attempt, "discarded"), error);
  if (error && error != std::errc::no_such_file_or_directory) return;
  const bool was_in_place = fs::exists(proof(attempt, "discarded"));
  if (was_in_place) sync_folder(folder_of(attempt));
  remove_parts(attempt);
  File::write(proof(attempt, was_in_place ? "discarded" : "begun"), 0, O_TRUNC);
} catch (const std::exception&) {
  // The next save removes the rest.
}

void SaveFolder::remove_parts(std::uint64_t attempt) const {
  std::error_code ignored;
  const std::string copy = proof(attempt, "copy-").filename();
  for (const fs::path& entry : entries_of(folder_of(attempt)))
    if ((number_in(entry, "rank-") || number_in(entry, copy)) &&
        fs::is_regular_file(fs::symlink_status(entry, ignored)))
      fs::remove(entry, ignored);
  fs::remove(proof(attempt, "identity"), ignored);
}

// The state changes first, so that nobody can commit the attempt, or take it for a save, while it is half removed.
// Unless a higher one is saved, it stays if it has been committed meanwhile: others may have discarded the lower ones.
bool SaveFolder::empty_out(std::uint64_t attempt, bool is_outranked) const {
  if (fs::is_symlink(folder_of(attempt))) return false;  // The user has moved it elsewhere.
  const fs::path discarded = proof(attempt, "discarded");
  std::error_code ignored;
  fs::rename(proof(attempt, "begun"), discarded, ignored);
  if (is_outranked) fs::rename(manifest(attempt), discarded, ignored);
  if (!fs::exists(discarded)) return false;  // It stays, or it is a stranger's.
  sync_folder(folder_of(attempt));
  remove_parts(attempt);
  return true;
}

void SaveFolder::discard(std::uint64_t attempt, bool is_outranked) const {
  if (!empty_out(attempt, is_outranked)) return;
  std::error_code ignored;
  const auto is_part = [](const fs::path& file) { return number_in(file, "rank-").has_value(); };
  if (std::ranges::any_of(entries_of(folder_of(attempt)), is_part)) return;  // Keep the proof for them.
  if (fs::exists(proof(attempt, "identity"))) return;
  fs::remove(proof(attempt, "discarded"), ignored);
  fs::remove(folder_of(attempt), ignored);  // Only if nobody else has put anything there.
}

}  // namespace ferry
