// Accumulates into elements that are not aligned like their type, which ferry refuses and ARMCI-MPI accepts.
//
// The caller gets the elements, adds to them and puts them back, while it holds a mutex of the target. That is atomic
// because an element that is misaligned for one caller is so for all, and so every accumulate into it comes this way.
// A put takes no such mutex, so one to the same element can be undone. That is a known issue.
#pragma once

#include "armci/job.h"

namespace ferry::armci {

// `offsets` is an address, or-ed with any strides.
inline bool is_misaligned(ferry_type type, std::uintptr_t offsets) {
  const bool has_short_words = type == FERRY_INT32 || type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT;
  return (has_short_words ? offsets % 4 : offsets % 8) != 0;
}

// Both are collective.
void create_accumulate_mutexes();
void destroy_accumulate_mutexes();

// Complete on return. A null `scale` means 1.
void accumulate_misaligned(ferry_address to, const void* from, std::size_t bytes, ferry_type type, const void* scale);

}  // namespace ferry::armci
