// All that a transfer needs to know of a vector of pieces before it moves any, found in one pass.
#pragma once

#include <cstdint>
#include <span>

#include "ferry.h"

namespace ferry {

struct VectorSurvey {
  std::uint64_t offsets = 0, lengths = 0;  // Or-ed together. If either has its top bit, the rest may have overflowed.
  std::uint64_t reach = 0;                 // Of empty pieces too, unlike the two hulls.
  std::uint64_t begin = 0, end = 0, local_begin = 0, local_end = 0;
  std::uint64_t bytes = 0;
  bool has_one_length = false;
  bool ascends_locally = false;  // No buffer reaches the next.

  static VectorSurvey of(std::span<const ferry_piece> pieces);
};

}  // namespace ferry
