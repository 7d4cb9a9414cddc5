// What all pieces of one put or accumulate have in common.
#pragma once

#include <array>
#include <optional>

#include "memory/action.h"

namespace ferry {

struct Write {
  ShardId shard;
  Action model;  // All but the range, which each piece supplies.
  std::optional<std::array<std::byte, 16>> scale;
  ShardId owed = shard;  // Whose flush covers it: `shard`, unless it goes to a partial sum for another.
};

}  // namespace ferry
