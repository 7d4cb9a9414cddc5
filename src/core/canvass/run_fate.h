#pragma once

#include <cstdint>

namespace ferry {

// What the launchers have found out about a run of which its store shows nothing.
enum class RunFate : std::uint8_t { unknown, goes_on, ended };

}  // namespace ferry
