// A folder that only this user can enter, inside one that several machines and perhaps other users share.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

// Names are relative to the folder. It is checked once and then held open, so nobody can swap it for another.
class PrivateFolder {
 public:
  // Opens or makes `parent`/.ferry-UID. Throws std::runtime_error if it is another's, or open to others.
  explicit PrivateFolder(const std::string& parent);
  const std::string& path() const { return path_; }  // For messages.

  // These two throw std::system_error. A reader sees the old contents or the new, never a part.
  void make_folder(const std::string& name) const;
  void write(const std::string& name, const std::string& contents) const;

  // Nothing, if it is not there.
  std::optional<std::string> read(const std::string& name) const;
  std::vector<std::string> list(const std::string& folder) const;
  void remove(const std::string& name) const;  // With all that is in it.

 private:
  std::string locate(const std::string& name) const;

  const std::string path_;
  Fd folder_;
};

}  // namespace ferry
