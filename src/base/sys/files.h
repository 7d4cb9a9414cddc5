// Reading files and folders that may vanish at any moment, as those in /proc do.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

namespace ferry {

// Nothing if it is empty or cannot be read.
inline std::optional<std::string> contents_of(const std::filesystem::path& file) {
  std::ostringstream contents;
  if (!(contents << std::ifstream(file).rdbuf())) return {};
  return contents.str();
}

// The names that it has, as far as they can be read.
inline std::vector<std::string> list_folder(const std::filesystem::path& folder, std::error_code& error) {
  std::vector<std::string> names;
  for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end; at.increment(error))
    names.push_back(at->path().filename());
  return names;
}
inline std::vector<std::string> list_folder(const std::filesystem::path& folder) {
  std::error_code ignored;
  return list_folder(folder, ignored);
}

}  // namespace ferry
