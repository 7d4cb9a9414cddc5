// Which cores a node gets under `ferry run --bind`.
#pragma once

#include <sched.h>

#include <cstdint>

namespace ferry {

// Part `index` of `parts` of the cores that this process may use. Cores that share caches stay together, and parts
// overlap only if there are fewer cores than parts.
cpu_set_t share_of_cores(std::uint32_t index, std::uint32_t parts);

}  // namespace ferry
