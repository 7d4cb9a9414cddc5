#pragma once

#include <cstdint>

#include "halcyon/arrays.h"
#include "halcyon/problem.h"
#include "halcyon/timeline.h"

namespace halcyon {

// Collective. Compares every element of the output with its right value, and returns how many differ: all of them, if
// the check itself is in doubt.
std::int64_t count_wrong(const Arrays& arrays, const Problem& problem, Timeline& timeline);

}  // namespace halcyon
