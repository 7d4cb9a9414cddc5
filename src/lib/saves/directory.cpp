#include "lib/saves/directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <memory>

#include "base/sys/standard_streams.h"
#include "lib/saves/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr int kFolder = O_DIRECTORY | O_CLOEXEC;

void refresh_at(int base, const fs::path& folder) { const Fd opened(openat(base, folder.c_str(), O_RDONLY | kFolder)); }

void refresh_way_to(const fs::path& folder) {
  if (folder.is_relative()) refresh_at(AT_FDCWD, ".");
  for (fs::path above; const fs::path& name : folder) refresh_at(AT_FDCWD, above /= name);
}

mode_t type_at(int base, const fs::path& name) {
  struct stat about {};
  return fstatat(base, name.c_str(), &about, AT_SYMLINK_NOFOLLOW) == 0 ? about.st_mode & S_IFMT : 0;
}

bool leads_nowhere_at(int base, const fs::path& path) {
  struct stat about {};
  for (fs::path above; const fs::path& name : path)
    if (type_at(base, above /= name) == S_IFLNK && fstatat(base, above.c_str(), &about, 0) != 0) return true;
  return false;
}

// "a/b/" and "a/b/." both name the folder b.
fs::path without_ending(fs::path path) {
  while (path.has_relative_path() && path.has_parent_path() && (!path.has_filename() || path.filename() == "."))
    path = path.parent_path();
  return path;
}

}  // namespace

// The working folder may have no name that leads to it, as below one that this user may not search.
fs::path anchored(const char* path) {
  std::error_code error;
  const fs::path here = fs::current_path(error);
  return !error && access(here.c_str(), X_OK) == 0 ? here / path : path;
}

std::optional<Directory> Directory::find(const fs::path& path) {
  fill_closed_standard_streams();
  refresh_way_to(path);
  if (leads_nowhere_at(AT_FDCWD, path))
    throw std::runtime_error("a symbolic link in " + path.string() + " leads nowhere");
  const std::string complaint = "cannot open the folder " + path.string();
  Fd fd(open(path.c_str(), O_PATH | kFolder));
  if (!fd && errno == ENOENT) return std::nullopt;
  or_throw(fd.get(), complaint);
  return Directory(std::move(fd), path);
}

void Directory::expect_parent_of(const fs::path& path) {
  const fs::path parent = without_ending(path).parent_path();
  if (!parent.empty() && !find(parent))
    throw std::runtime_error("the folder " + parent.string() + " is missing. Mount its disk, or make it");
}

Directory Directory::make(const fs::path& path) {
  if (std::optional<Directory> found = find(path)) return std::move(*found);
  std::error_code error;
  fs::create_directory(without_ending(path), error);
  if (std::optional<Directory> found = find(path)) return std::move(*found);
  throw std::system_error(error, "cannot make the folder " + path.string());
}

// It needs no heap unless it throws.
bool Directory::succeeds_unless(int harmless, int result, const char* verb, const Name& name) const {
  const int error = errno;
  if (result >= 0 || error == harmless) return result >= 0;
  if (error == ENOMEM) throw std::bad_alloc();
  throw std::system_error(error, std::generic_category(),
                          std::string("cannot ") + verb + ' ' + (path_ / name).string());
}

Directory::Identity Directory::identity() const {
  struct statx about {};
  succeeds_unless(0, statx(fd(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &about), "look at", "");
  const statx_timestamp birth = (about.stx_mask & STATX_BTIME) != 0 ? about.stx_btime : statx_timestamp{};
  return {about.stx_dev_major, about.stx_dev_minor, about.stx_ino, std::uint64_t(birth.tv_sec), birth.tv_nsec};
}

bool Directory::has(const Name& name) const {
  struct stat about {};
  const int result = fstatat(fd(), name.c_str(), &about, 0);
  return (result == 0 || errno != ENOTDIR) && succeeds_unless(ENOENT, result, "look at", name);
}

bool Directory::has_file(const Name& name) const { return type_at(fd(), name) == S_IFREG; }
bool Directory::has_link(const Name& name) const { return type_at(fd(), name) == S_IFLNK; }
bool Directory::leads_nowhere(const Name& name) const { return leads_nowhere_at(fd(), name); }
void Directory::refresh(const Name& folder) const { refresh_at(fd(), folder); }

// What is no folder, or is gone, has none.
std::vector<std::string> Directory::entries(const Name& folder) const {
  Fd opened(openat(fd(), folder.c_str(), O_RDONLY | kFolder));
  if ((!opened && errno == ENOTDIR) || !succeeds_unless(ENOENT, opened.get(), "list", folder)) return {};
  errno = ENOMEM;  // Not every malloc sets it.
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(fdopendir(opened.get()), closedir);
  succeeds_unless(0, listing ? 0 : -1, "list", folder);
  opened.release();
  std::vector<std::string> names;
  for (;;) {
    errno = 0;
    const dirent* entry = readdir(listing.get());
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  succeeds_unless(0, -1, "list", folder);
  return names;
}

bool Directory::make_folder(const Name& name) const {
  return succeeds_unless(EEXIST, mkdirat(fd(), name.c_str(), 0777), "make the folder", name);
}

bool Directory::rename(const Name& from, const Name& to) const {
  const int result = renameat(fd(), from.c_str(), fd(), to.c_str());
  return (result == 0 || errno != ENOTDIR) && succeeds_unless(ENOENT, result, "rename", from);
}

void Directory::remove_file(const Name& name) const { unlinkat(fd(), name.c_str(), 0); }
void Directory::remove_folder(const Name& name) const { unlinkat(fd(), name.c_str(), AT_REMOVEDIR); }

void Directory::sync(const Name& folder) const { File::open(*this, folder).sync(); }

// Other file systems, and folders that we may not read, are not ours.
void Directory::sync_upwards(const Name& folder) const {
  struct stat here {};
  struct stat above {};
  for (Name name = folder;; name /= "..") {
    if (faccessat(fd(), name.c_str(), R_OK, 0) == 0) sync(name);
    if (fstatat(fd(), name.c_str(), &here, 0) != 0 || fstatat(fd(), (name / "..").c_str(), &above, 0) != 0) return;
    if (above.st_dev != here.st_dev || above.st_ino == here.st_ino) return;
  }
}

}  // namespace ferry
