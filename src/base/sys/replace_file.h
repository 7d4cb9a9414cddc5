// Writes a file so that a reader finds the whole of the old one, or of the new.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace ferry {

// Calls write(std::ostream&). Throws std::system_error. It does not wait for the disk.
void replace_file(const std::filesystem::path& path, const auto& write) {
  const std::filesystem::path draft =
      path.parent_path() / ('.' + path.filename().string() + '.' + std::to_string(getpid()));
  std::ofstream file(draft);
  if (file) write(file);
  if (file) file.close();
  if (file && std::rename(draft.c_str(), path.c_str()) == 0) return;
  const int error = errno;
  unlink(draft.c_str());
  throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

}  // namespace ferry
