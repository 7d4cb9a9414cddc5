// How puts and fills store into exposed memory. A rank may be watching it through a pointer, and may clear a flag as
// soon as it is raised. So each byte is stored once, in ascending order, and an aligned element by one instruction.
// memcpy and memset promise none of that, and do store the same bytes twice.
#pragma once

#include "memory/ops/action.h"

namespace ferry {

// As memmove. Only if the two overlap, which no write lets happen, may a byte be stored twice.
void store_once(std::byte* to, const std::byte* from, std::size_t bytes);

// Repeats the pattern, the last time perhaps in part.
void fill_bytes(const Pattern& pattern, std::byte* to, std::size_t bytes);

// The same pattern, for a fill that begins so many bytes later.
Pattern pattern_from(Pattern pattern, std::uint64_t skipped);

}  // namespace ferry
