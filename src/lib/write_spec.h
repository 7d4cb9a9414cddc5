// What a write asks for, apart from the bytes that it moves (patch.h).
#pragma once

#include <array>
#include <optional>

#include "base/config/settings.h"
#include "lib/cover.h"
#include "lib/node/segment.h"
#include "memory/ops/arithmetic.h"
#include "memory/ops/packing.h"

namespace ferry {

using Scale = std::optional<std::array<std::byte, 16>>;  // One element. Nothing stands for 1.

// What all pieces of one put or accumulate have in common.
struct Write {
  ShardId shard{};
  Action model;  // All but the range, which each piece supplies.
  Scale scale;
  ShardId destination = shard;    // The shard that the caller named. It differs if the write goes to a partial sum.
  Pattern pattern{};              // Of a fill, whose pieces have no local bytes.
  bool is_range_checked = false;  // The rank has done that for an exact sum, so the target's warning does not count.
  Cover cover = Cover::ordinary;

  bool is_unseen() const { return cover != Cover::ordinary; }
  bool is_fill() const { return model.has(Action::fill); }
};

inline bool is_one(ferry_type type, const void* scale) {
  const auto equals = [&](auto one) { return std::memcmp(scale, &one, size_of(type)) == 0; };
  if (type == FERRY_INT32) return equals(std::int32_t{1});
  if (type == FERRY_INT64) return equals(std::int64_t{1});
  return alignment_of(type) == sizeof(float) ? equals(std::array{1.f, 0.f}) : equals(std::array{1., 0.});
}

inline Scale scale_of(ferry_type type, const void* element) {
  Scale scale;
  if (element != nullptr && !is_one(type, element)) std::memcpy(scale.emplace().data(), element, size_of(type));
  return scale;
}

inline Action describe_put(const Segment& segment) {
  const Action put{.segment = segment.id, .verb = Verb::put};
  return segment.has_quantum() ? as_packable(put, segment.quantum_exponent) : put;
}

// The size of the element divides that of a Pattern.
inline Pattern pattern_of(Bytes element) {
  Pattern pattern;
  for (std::size_t i = 0; i < pattern.size(); ++i) pattern[i] = element[i & (element.size() - 1)];
  return pattern;
}

inline Write describe_fill(const Target& target, Bytes element) {
  Write write{target.shard, {.segment = target.segment->id, .verb = Verb::put, .flags = Action::fill}};
  write.pattern = pattern_of(element);
  return write;
}

inline Action describe_accumulate(const Segment& segment, ferry_type type, const Settings& settings) {
  Action sum{.segment = segment.id, .verb = Verb::accumulate, .type = std::uint8_t(type)};
  if (segment.sums == FERRY_SUMS_EXACT) {
    sum.flags |= Action::exact;
    sum.quantum_exponent = segment.quantum_exponent;
  }
  if (settings.merge && segment.sums_in_any_order(type)) sum.flags |= Action::mergeable;
  return sum;
}

// A minimum or a maximum rounds nothing, and has the same bits in any order. So the segment's kind of sums is no
// matter.
inline Action describe_extreme(const Segment& segment, ferry_type type, ferry_reduction which,
                               const Settings& settings) {
  return {.segment = segment.id,
          .verb = Verb::accumulate,
          .type = std::uint8_t(type),
          .flags = std::uint8_t(settings.merge ? Action::mergeable : 0),
          .reduction = std::uint8_t(which)};
}

// As apply_row, with the same bits as if the terms had been scaled into a payload.
inline bool apply_scaled_row(const Action& action, const Scale& scale, std::byte* to, const std::byte* from,
                             std::size_t bytes, BeforeImage* before = nullptr, RoundingMarks* marks = nullptr) {
  return scale ? add_scaled_elements(action, scale->data(), to, from, bytes, before, marks)
               : apply_row(action, to, from, bytes, before, marks);
}

// The same for all rows of a Piece or a WholeVector, if the target's part is at `part`. Not for a fill.
[[gnu::always_inline]] inline bool apply_piece(const Action& action, const Scale& scale, const auto& piece,
                                               std::byte* part, BeforeImage* before = nullptr,
                                               RoundingMarks* marks = nullptr) {
  bool in_range = true;
  piece.for_each_series(part, [&](auto rows) {
    in_range &= rows.count == 1
                    ? apply_scaled_row(action, scale, rows.exposed(0), rows.other(0), rows.bytes, before, marks)
                    : apply_rows(action, scale ? scale->data() : nullptr, rows, before, marks);
  });
  return in_range;
}

}  // namespace ferry
