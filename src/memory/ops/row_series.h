// Rows of one length, each with one side in exposed memory and the other in a buffer or a payload. A loop over a whole
// series decides once what to do with a row, which for short ones costs more than doing it.
#pragma once

#include "memory/ops/load_whole.h"

namespace ferry {

struct StridedRows {
  std::byte *first, *first_other;
  std::size_t stride, other_stride, bytes, count;

  [[nodiscard]] std::byte* exposed(std::size_t row) const { return first + row * stride; }
  [[nodiscard]] std::byte* other(std::size_t row) const { return first_other + row * other_stride; }
};

// As in the payload of an Action::listed.
struct ListedRows {
  std::byte* base;
  const std::byte* offsets;
  std::byte* data;
  std::size_t bytes, count;

  [[nodiscard]] std::byte* exposed(std::size_t row) const { return base + load<std::uint64_t>(offsets + 8 * row); }
  [[nodiscard]] std::byte* other(std::size_t row) const { return data + row * bytes; }
};

// Each has a record of `step` bytes, in which are its offset and a pointer to its other side.
struct PointedRows {
  std::byte* base;
  const void *first_offset, *first_pointer;
  std::size_t step, bytes, count;

  [[nodiscard]] std::byte* exposed(std::size_t row) const { return base + field<std::int64_t>(first_offset, row); }
  [[nodiscard]] std::byte* other(std::size_t row) const { return field<std::byte*>(first_pointer, row); }
  template <class Field>
  Field field(const void* first, std::size_t row) const {
    return load<Field>(static_cast<const std::byte*>(first) + row * step);
  }
};

// Calls whole(a zero of a unit, exposed, other) for each row that is one aligned unit, and any(exposed, other) for the
// rest.
template <class Series, class Whole, class Any>
[[gnu::always_inline]] inline void for_each_row_by_size(const Series rows, Whole whole, Any any) {
  const auto loop = [&](auto unit) {
    for (std::size_t row = 0; row < rows.count; ++row) {
      std::byte* const exposed = rows.exposed(row);
      if (std::uintptr_t(exposed) % sizeof unit == 0) [[likely]]
        whole(unit, exposed, rows.other(row));
      else
        any(exposed, rows.other(row));
    }
  };
  if (rows.bytes == 4) return loop(std::uint32_t{});
  if (rows.bytes == 8) return loop(std::uint64_t{});
  if (rows.bytes == 16) return loop(WidestUnit{});
  for (std::size_t row = 0; row < rows.count; ++row) any(rows.exposed(row), rows.other(row));
}

// As load_whole, for each.
template <class Series>
[[gnu::noinline, gnu::flatten]] void load_rows(const Series rows) {
  const auto whole = []<class Unit>(Unit, const std::byte* from, std::byte* to) {
    const Unit unit = load_unit<Unit>(from);
    std::memcpy(to, &unit, sizeof unit);
  };
  for_each_row_by_size(rows, whole, [&](const std::byte* from, std::byte* to) { load_whole(to, from, rows.bytes); });
}

}  // namespace ferry
