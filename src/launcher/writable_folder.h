#pragma once

#include <unistd.h>

#include <filesystem>
#include <system_error>

namespace ferry {

// Makes the folder and those above it, if need be. Gives what would keep us from writing there.
inline std::error_code make_writable_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (!error && access(folder.c_str(), W_OK | X_OK) != 0) error = {errno, std::generic_category()};
  return error;
}

}  // namespace ferry
