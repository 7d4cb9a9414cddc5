#include "lib/inputs/survey.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/data/checksum.h"
#include "base/sys/fd.h"
#include "base/sys/files.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using std::chrono::nanoseconds;
using Ancestors = std::vector<std::pair<dev_t, ino_t>>;

constexpr std::size_t kBlockBytes = std::size_t{1} << 20;

nanoseconds time_of(const timespec& time) { return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec); }
nanoseconds time_of_change(const struct stat& status) { return time_of(status.st_ctim); }

nanoseconds time_of_link(const fs::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && S_ISLNK(status.st_mode) ? time_of_change(status) : nanoseconds{};
}

// 0 if the disk does not tell.
timespec time_of_birth(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &status) != 0) return {};
  return (status.stx_mask & STATX_BTIME) != 0 ? timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec}
                                              : timespec{};
}

Fd open_to_read(const fs::path& path) {
  return Fd(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "the input " + path.string()));
}

void add(const fs::path& path, nanoseconds linked_at, Ancestors& ancestors, Survey& stamps) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    if (errno != ENOENT && errno != ENOTDIR) or_throw(-1, "the input " + path.string());
    return stamps.push_back({.path = path, .changed_at = linked_at});
  }
  if (std::error_code ignored; !S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) {
    if (fs::canonical(path, ignored) == "/dev/null") return stamps.push_back({.path = path, .kind = Stamp::Kind::file});
    throw std::system_error(EINVAL, std::generic_category(), "the input " + path.string() + " is no file or folder");
  }
  // NFS asks its server when a file is opened, and otherwise tells what it remembers.
  or_throw(fstat(open_to_read(path).get(), &status), "the input " + path.string());
  const bool is_folder = S_ISDIR(status.st_mode);
  if (const std::pair self(status.st_dev, status.st_ino); is_folder && std::ranges::count(ancestors, self) == 0) {
    std::error_code error;
    std::vector<std::string> names = list_folder(path, error);
    if (error) throw std::system_error(error, "the input " + path.string());
    std::ranges::sort(names);
    ancestors.push_back(self);
    for (const std::string& name : names) add(path / name, time_of_link(path / name), ancestors, stamps);
    ancestors.pop_back();
  }
  stamps.push_back({.path = path,
                    .kind = is_folder ? Stamp::Kind::folder : Stamp::Kind::file,
                    .inode = status.st_ino,
                    .size = std::uint64_t(status.st_size),
                    .changed_at = std::max(linked_at, time_of_change(status))});
}

std::uint64_t joined(std::uint64_t before, Bytes bytes) {
  const std::array both{before, checksum_of(bytes)};
  return checksum_of(std::as_bytes(std::span(both)));
}

// Blocks are filled, since disks differ in how much one read gives.
std::uint64_t digest_of_file(const fs::path& path, MutableBytes block) {
  const Fd file = open_to_read(path);
  for (std::uint64_t digest = 0;;) {
    std::size_t filled = 0;
    for (ssize_t got = 1; got > 0 && filled < block.size(); filled += got) {
      got = TEMP_FAILURE_RETRY(read(file.get(), &block[filled], block.size() - filled));
      if (got < 0) or_throw(-1, "the input " + path.string());
    }
    digest = joined(digest, block.first(filled));
    if (filled < block.size()) return digest;
  }
}

}  // namespace

Survey survey(const fs::path& input) {
  nanoseconds linked_at{};
  for (fs::path way = input; way.has_relative_path(); way = way.parent_path())
    linked_at = std::max(linked_at, time_of_link(way));
  Survey stamps;
  Ancestors ancestors;
  add(input, linked_at, ancestors, stamps);
  return stamps;
}

// A new file sets both times of its folder. A move sets only the folder's ctime, and the mtime of the one above.
// But tar, and an overlay that copies something up, give a folder a new entry and then put its mtime back.
std::optional<fs::path> folder_moved_since(const fs::path& input, nanoseconds since, nanoseconds now) {
  const auto is_new = [&](const timespec& time) { return time_of(time) > since && time_of(time) <= now; };
  std::error_code ignored;
  for (const fs::path& end : {input, fs::canonical(input, ignored)})
    for (fs::path way = end.parent_path(); way.has_relative_path(); way = way.parent_path()) {
      struct stat own {};
      struct stat above {};
      if (stat(way.c_str(), &own) != 0 || stat((way / "..").c_str(), &above) != 0) continue;
      if (!is_new(own.st_ctim) || is_new(own.st_mtim) || !is_new(above.st_mtim)) continue;
      const auto is_new_entry = [&](const std::string& name) { return is_new(time_of_birth(way / name)); };
      if (std::ranges::none_of(list_folder(way, ignored), is_new_entry)) return way;
    }
  return std::nullopt;
}

std::vector<std::uint64_t> digests_of(const Survey& stamps) {
  std::vector<std::byte> block(kBlockBytes);
  std::vector<std::uint64_t> digests;
  for (const Stamp& stamp : stamps)
    digests.push_back(stamp.kind == Stamp::Kind::file ? digest_of_file(stamp.path, block) : std::uint64_t(stamp.kind));
  return digests;
}

std::uint64_t digest_of(std::uint64_t before, const std::string& text) {
  return joined(before, std::as_bytes(std::span(text)));
}

}  // namespace ferry
