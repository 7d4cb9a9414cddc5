// A folder that is held open. So it stays the same one, whatever is later mounted on its path or moved there.
// Names are relative to it. Whatever goes wrong throws a std::runtime_error that names the file.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

class Directory {
 public:
  using Name = std::filesystem::path;

  // Nothing if it is missing. It is an error if a link on the way leads nowhere, as when its disk is away.
  static std::optional<Directory> find(const std::filesystem::path& path);
  static Directory make(const std::filesystem::path& path);  // Unless it is there. It makes none above it.
  static void expect_parent_of(const std::filesystem::path& path);

  int fd() const { return fd_.get(); }
  const std::filesystem::path& path() const { return path_; }
  // Its device, its inode, and its time of birth where that is known, since an inode's number is soon used again.
  using Identity = std::array<std::uint64_t, 5>;
  Identity identity() const;

  bool has(const Name& name) const;
  bool has_file(const Name& name) const;  // A regular one, and no link to one.
  bool has_link(const Name& name) const;
  bool leads_nowhere(const Name& name) const;  // Whether a link on the way has no target.
  std::vector<std::string> entries(const Name& folder) const;
  // An NFS client remembers for up to a minute that a name was missing, unless its folder is opened again.
  void refresh(const Name& folder) const;

  bool make_folder(const Name& name) const;             // Gives false if the name was taken already.
  bool rename(const Name& from, const Name& to) const;  // Gives false if `from` is missing.
  // These two do what they can. A folder goes only if it is empty.
  void remove_file(const Name& name) const;
  void remove_folder(const Name& name) const;

  // A new or renamed file outlasts a power cut only once its folder has been synced.
  void sync(const Name& folder) const;
  void sync_upwards(const Name& folder) const;  // Any folder on the way may be new, whoever made it.

 private:
  Directory(Fd fd, std::filesystem::path path) : fd_(std::move(fd)), path_(std::move(path)) {}
  bool succeeds_unless(int harmless, int result, const char* verb, const Name& name) const;

  Fd fd_;
  std::filesystem::path path_;
};

// The same folder, even if the program changes its own.
std::filesystem::path anchored(const char* path);

}  // namespace ferry
