// Broadcasts, allgathers and long reductions. Each records, as its "values", whose words it found.
#pragma once

#include <span>

#include "record.h"

namespace check {

struct Meeting {
  std::span<const int> members;
  bool is_group;
  std::uint64_t key;  // The same on every member. It chooses the length, the root and the words.
};

ferry_status broadcast(const Meeting& meeting, Json& results);
ferry_status allgather(const Meeting& meeting, Json& results);
ferry_status long_sum(const Meeting& meeting, Json& results);

}  // namespace check
