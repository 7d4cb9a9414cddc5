#include "lib/inputs/typed_list.h"

#include <strings.h>

#include <cstdlib>
#include <string>

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSeparators = ",:; \t\r\n";
constexpr int kMostWords = 16;  // In a name without quotes.

fs::path path_of(std::string_view name, const fs::path& folder) {
  const char* home = std::getenv("HOME");
  return name.starts_with("~/") && home != nullptr ? home / fs::path(name.substr(2)) : folder / name;
}

bool is_there(std::string_view name, const fs::path& folder) {
  std::error_code ignored;
  return !name.empty() && fs::exists(path_of(name, folder), ignored);
}

// The most words that name a file together, or else the first.
std::string_view first_name_in(std::string_view text, const fs::path& folder) {
  std::size_t end = text.find_first_of(kSeparators);
  std::string_view name = text.substr(0, end);
  for (int words = 1; words < kMostWords && end < text.size(); ++words) {
    end = text.find_first_of(kSeparators, end + 1);
    if (is_there(text.substr(0, end), folder)) name = text.substr(0, end);
  }
  return name;
}

void add_names(std::string_view text, const fs::path& folder, std::vector<std::string>& names) {
  for (std::size_t start = 0; (start = text.find_first_not_of(kSeparators)) < text.size();) {
    text.remove_prefix(start);
    const std::size_t closing = text[0] == '"' || text[0] == '\'' ? text.find(text[0], 1) : std::string_view::npos;
    if (closing == std::string_view::npos) {
      text.remove_prefix(names.emplace_back(first_name_in(text, folder)).size());
      continue;
    }
    // Some files of settings leave their quotes around the whole list.
    const std::string_view quoted = text.substr(1, closing - 1);
    if (is_there(quoted, folder))
      names.emplace_back(quoted);
    else
      add_names(quoted, folder, names);
    text.remove_prefix(closing + 1);
  }
}

}  // namespace

std::optional<std::vector<fs::path>> paths_in(std::string_view text, const fs::path& folder) {
  std::vector<std::string> names;
  add_names(text, folder, names);
  if (names.empty()) return std::nullopt;
  std::erase_if(names, [](const std::string& name) { return strcasecmp(name.c_str(), "none") == 0; });
  std::vector<fs::path> paths;
  paths.reserve(names.size());
  for (const std::string& name : names) paths.push_back(path_of(name, folder));
  return paths;
}

}  // namespace ferry
