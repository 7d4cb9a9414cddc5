// What a write asks for, apart from the bytes that it moves (patch.h).
#pragma once

#include <array>
#include <optional>

#include "memory/ops/action.h"

namespace ferry {

// What all pieces of one put or accumulate have in common.
struct Write {
  ShardId shard{};
  Action model;  // All but the range, which each piece supplies.
  std::optional<std::array<std::byte, 16>> scale;
  ShardId destination = shard;  // The shard that the caller named. It differs if the write goes to a partial sum.
  Pattern pattern{};            // Of a fill, whose pieces have no local bytes.

  bool is_fill() const { return model.has(Action::fill); }
};

}  // namespace ferry
