// Where profiles go unless FERRY_PROFILE names another folder.
#pragma once

#include <string_view>

namespace ferry::profile {

inline constexpr std::string_view kUsualFolder = "ferry-profile";

}  // namespace ferry::profile
