// The only arithmetic on exposed memory. Ranks, primaries and mirrors all run it, which is why their bits agree.
// Pointers need not be aligned, and the caller's floating-point modes do not matter.
#pragma once

#include "base/data/copy.h"
#include "memory/ops/action.h"
#include "memory/ops/before_image.h"
#include "memory/ops/rounding_marks.h"
#include "memory/ops/row_series.h"
#include "memory/ops/store_once.h"

namespace ferry {

// to += from, or their minimum or maximum, as the accumulate `action` asks. Returns false if an exact sum left its
// range. The old bytes are appended to `before`, if there is one. Likewise `marks` are set, ahead of the store.
bool add_elements(const Action& action, std::byte* to, const std::byte* from, std::size_t bytes,
                  BeforeImage* before = nullptr, RoundingMarks* marks = nullptr);

// As a term of an exact sum is rounded. The type is not an integer.
void round_elements(ferry_type type, int quantum_exponent, std::byte* values, std::size_t bytes);

// to = scale * from. This happens once, at the origin.
void scale_elements(ferry_type type, const void* scale, std::byte* to, const std::byte* from, std::size_t bytes);

// Both of those in one.
bool add_scaled_elements(const Action& action, const void* scale, std::byte* to, const std::byte* from,
                         std::size_t bytes, BeforeImage* before, RoundingMarks* marks);

// to = reduction(to, from), for collectives.
void reduce_elements(ferry_type type, ferry_reduction reduction, std::byte* to, const std::byte* from,
                     std::size_t bytes);

// What a put, fill or accumulate does to one row, whether `from` is in a payload or in the caller's buffer. Of a fill,
// it is the pattern. The rest is as in add_elements.
inline bool apply_row(const Action& action, std::byte* to, const std::byte* from, std::size_t bytes,
                      BeforeImage* before = nullptr, RoundingMarks* marks = nullptr) {
  if (action.verb == Verb::accumulate) return add_elements(action, to, from, bytes, before, marks);
  if (action.has(Action::fill))
    fill_bytes(load<Pattern>(from), to, bytes);
  else if (to != from)  // A rank may put bytes onto themselves.
    store_once(to, from, bytes);
  return true;
}

// The same for each of a series, but not for a fill. `scale` may be null.
template <class Series>
bool apply_rows(const Action& action, const void* scale, Series rows, BeforeImage* before = nullptr,
                RoundingMarks* marks = nullptr);

// Carries out a well-formed put, accumulate or atomic on the segment that starts at `base`.
Result apply(const Action& action, Bytes payload, std::byte* base);

// Copies the rows that a well-formed action names to `to`, end to end.
void gather(const Action& action, Bytes payload, const std::byte* base, std::byte* to);

// The value that an atomic would return.
std::int64_t old_value(const Action& action, const std::byte* base);

}  // namespace ferry
