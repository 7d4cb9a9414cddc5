// FERRY_INPUTS as people type it.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace ferry {

// Commas, colons, semicolons and blanks part the names, except within the name of a file that exists.
// Relative names are in `folder`. Gives an empty list for `none`, and nothing if the text names nothing.
std::optional<std::vector<std::filesystem::path>> paths_in(std::string_view text, const std::filesystem::path& folder);

}  // namespace ferry
