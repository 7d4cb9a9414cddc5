// What a write asks for, apart from the bytes that it moves (patch.h).
#pragma once

#include <array>
#include <optional>

#include "base/config/settings.h"
#include "lib/node/segment.h"
#include "memory/ops/packing.h"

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

inline bool is_one(ferry_type type, const void* scale) {
  const auto equals = [&](auto one) { return std::memcmp(scale, &one, size_of(type)) == 0; };
  if (type == FERRY_INT32) return equals(std::int32_t{1});
  if (type == FERRY_INT64) return equals(std::int64_t{1});
  return alignment_of(type) == sizeof(float) ? equals(std::array{1.f, 0.f}) : equals(std::array{1., 0.});
}

// Filled in place: copying an Action whose bytes have just been stored one by one stalls the processor.
inline Write describe_write(const Target& target, Verb verb) {
  Write write;
  write.shard = write.destination = target.shard;
  write.model.segment = target.segment->id;
  write.model.verb = verb;
  return write;
}

inline Write describe_put(const Target& target) {
  Write put = describe_write(target, Verb::put);
  if (target.segment->sums == FERRY_SUMS_EXACT) put.model = as_packable(put.model, target.segment->quantum_exponent);
  return put;
}

inline Write describe_accumulate(const Target& target, ferry_type type, const void* scale, const Settings& settings) {
  const Segment& segment = *target.segment;
  Write sum = describe_write(target, Verb::accumulate);
  sum.model.type = type;
  if (segment.sums == FERRY_SUMS_EXACT) {
    sum.model.flags |= Action::exact;
    sum.model.quantum_exponent = segment.quantum_exponent;
  }
  if (settings.merge && segment.sums_in_any_order(type)) sum.model.flags |= Action::mergeable;
  if (scale != nullptr && !is_one(type, scale)) std::memcpy(sum.scale.emplace().data(), scale, size_of(type));
  return sum;
}

}  // namespace ferry
