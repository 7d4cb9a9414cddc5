#include "lib/saves/known_disks.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>

#include "base/data/checksum.h"
#include "lib/saves/directory.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMostNotes = 16384;  // Paths share their names beyond that, and the last one keeps its note.

std::uint64_t number_of(const fs::path& path) {
  const std::string name = (path / "").lexically_normal().string();
  return checksum_of(std::as_bytes(std::span(name)));
}

// A note is a symbolic link, which is made in one step.
std::optional<fs::path> note_for(const fs::path& path) {
  const fs::path name = fs::path("ferry/disks") / std::to_string(number_of(path) % kMostNotes);
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state == '/') return state / name;
  if (const char* home = secure_getenv("HOME"); home != nullptr && *home == '/') return home / (".local/state" / name);
  return std::nullopt;
}

struct statx status_of(const fs::path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return status;
}

// Older kernels lack the attribute.
bool is_mounted_on(const fs::path& folder) {
  const struct statx own = status_of(folder);
  const struct statx parent = status_of(folder.parent_path());
  const bool is_other_device = own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor;
  return own.stx_mask != 0 && (is_other_device || (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
}

// Machines may share a home, and not their mounts. So a note counts only where the mount point has the very same
// parent.
std::string text_for(const fs::path& path, const fs::path& mount_point) {
  const struct statx parent = status_of(mount_point.parent_path());
  return std::to_string(number_of(path)) + ':' + std::to_string(parent.stx_ino) + ':' +
         std::to_string(parent.stx_btime.tv_sec) + '.' + std::to_string(parent.stx_btime.tv_nsec) + ':' +
         mount_point.string();
}

void refuse_without_noted_disk(const fs::path& path) {
  const std::optional<fs::path> note = note_for(path);
  if (!note) return;
  std::error_code ignored;
  const std::string text = fs::read_symlink(*note, ignored).string();
  const fs::path mount_point = text.substr(std::min(text.find('/'), text.size()));
  if (mount_point.empty() || text != text_for(path, mount_point) || is_mounted_on(mount_point)) return;
  throw std::runtime_error("the last save in " + path.string() + " was on a disk at " + mount_point.string() +
                           ", which is not mounted. Mount it, or remove " + note->string() +
                           " if it has gone for good");
}

}  // namespace

void note_disk_of(const fs::path& path) noexcept try {
  const std::optional<fs::path> note = note_for(path);
  if (!note) return;
  fs::path mount_point = fs::canonical(path);
  while (mount_point.has_relative_path() && !is_mounted_on(mount_point)) mount_point = mount_point.parent_path();
  const std::string text = mount_point.has_relative_path() ? text_for(path, mount_point) : "";
  std::error_code ignored;
  if (fs::read_symlink(*note, ignored) == text) return;
  fs::remove(*note);
  if (text.empty()) return;
  fs::create_directories(note->parent_path());
  fs::create_symlink(text, *note);
} catch (const std::exception&) {
  return;
}

void refuse_without_its_disk(const fs::path& path) {
  refuse_without_noted_disk(path);
  Directory::expect_parent_of(path);
}

}  // namespace ferry
