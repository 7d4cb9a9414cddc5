#include "memory/ops/action.h"

#include <algorithm>

#include "base/data/vectorised.h"
#include "memory/ops/packing.h"

namespace ferry {
namespace {

// Every node that a list passes asks these of it several times.
struct Offsets {
  std::uint64_t least, greatest, bits;
};

FERRY_VECTORISED Offsets offsets_in(const Action& list, Bytes payload) {
  const std::uint64_t rows = list.runs;
  std::uint64_t least = UINT64_MAX, greatest = 0, bits = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const auto offset = load<std::uint64_t>(payload.data() + 8 * row);
    least = std::min(least, offset), greatest = std::max(greatest, offset), bits |= offset;
  }
  return {least, greatest, bits};
}

bool fits_its_stretch(const Action& piece) {
  const Receipt& place = piece.receipt;
  return piece.verb <= Verb::put && piece.runs == 0 && (piece.flags & ~(Action::fill | Action::exact)) == 0 &&
         place.is_empty() && !place.inexact && place.first <= piece.offset &&
         std::uint64_t{place.first} + piece.bytes + place.window <= kMaxStretch;
}

}  // namespace

bool is_well_formed(const Action& action, Bytes payload) {
  if (action.verb > Verb::drop || action.type > FERRY_COMPLEX_DOUBLE || action.offset > kMaxSegmentBytes) return false;
  if (payload.size() != action.payload_bytes() || (action.listed && action.runs == 0)) return false;
  if (action.in_stretch && !fits_its_stretch(action)) return false;
  if (action.reduction != FERRY_SUM && (action.reduction > FERRY_MAX || action.verb != Verb::accumulate ||
                                        action.type > FERRY_DOUBLE || (action.flags & ~Action::mergeable) != 0))
    return false;
  if (action.packed_bytes != 0 && (!can_pack(action) || action.packed_bytes >= action.bytes)) return false;
  if (action.has(Action::misaligned) && (action.verb != Verb::accumulate || action.flags != Action::misaligned))
    return false;
  const bool is_plain_put = action.verb == Verb::put && action.runs == 0 && !action.has(Action::fill);
  const bool has_guess = action.verb == Verb::get && action.flags == Action::conditional;
  if (action.has(Action::conditional) && !is_plain_put && !has_guess) return false;
  if (action.has(Action::fill))
    return action.verb == Verb::put && action.runs == 0 && action.bytes > 0 && action.bytes <= kMaxFill;
  if (action.verb == Verb::tallies) return action.runs == 0 && action.bytes <= kMaxPayload;
  if (!touches_bytes(action.verb)) return action.runs == 0 && action.bytes <= kMaxReserve;
  if (action.verb == Verb::claim)
    return action.type == FERRY_INT64 && action.runs == 0 && action.bytes >= 16 &&
           (action.offset | action.bytes) % 8 == 0;
  if (action.has(Action::receipts))
    return action.verb == Verb::get && action.runs == 0 && action.bytes == sizeof(TaskTally) &&
           !action.has(Action::sealed);
  if (action.bytes == 0 || action.data_offset() + action.bytes > kMaxPayload) return false;

  const auto type = static_cast<ferry_type>(action.type);
  if (is_atomic(action.verb) && (type > FERRY_INT64 || action.runs != 0 || action.bytes != size_of(type))) return false;
  const bool typed = action.verb >= Verb::accumulate, aligned = typed && !action.has(Action::misaligned);
  const std::uint64_t size_mask = typed ? size_of(type) - 1 : 0, alignment_mask = aligned ? alignment_of(type) - 1 : 0;
  std::uint64_t total = 0;
  bool sound = true;
  const auto check = [&](const Run& run) {
    sound &= run.count > 0 && run.count <= kMaxPayload && run.bytes > 0 && run.bytes <= kMaxPayload &&
             run.offset <= kMaxSegmentBytes && run.stride <= kMaxSegmentBytes && (run.bytes & size_mask) == 0 &&
             ((run.offset | run.stride) & alignment_mask) == 0;
    total += std::uint64_t{run.bytes} * run.count;
  };
  static_assert(std::has_single_bit(kMaxSegmentBytes + 1), "so offsets can be checked all at once");
  if (!action.listed)
    for_each_run(action, payload, check);
  else if (const std::uint32_t row = action.bytes / action.runs; row <= kLongestListedRow)
    check({offsets_in(action, payload).bits, 0, row, action.runs});
  if (!sound || total != action.bytes) return false;
  return action.packed_bytes == 0 || is_well_packed(action, payload.subspan(action.data_offset()));
}

std::uint64_t reach_of(const Action& action, Bytes payload) {
  if (action.listed || action.in_stretch) return range_of(action, payload).end;
  std::uint64_t reach = 0;
  for_each_run(action, payload, [&](const Run& run) { reach = std::max(reach, run.offset + run.span()); });
  return reach;
}

ByteRange range_of(const Action& action, Bytes payload) {
  if (!touches_bytes(action.verb) || action.has(Action::receipts)) return {};
  if (action.in_stretch) return action.stretch();
  if (action.listed) {
    const Offsets offsets = offsets_in(action, payload);
    return {action.segment, offsets.least, offsets.greatest + action.bytes / action.runs};
  }
  ByteRange range{action.segment, UINT64_MAX, reach_of(action, payload)};
  for_each_run(action, payload, [&](const Run& run) { range.begin = std::min(range.begin, run.offset); });
  return range;
}

bool touches(const Action& action, Bytes payload, const ByteRange& range) {
  if (!touches_bytes(action.verb) || action.has(Action::receipts) || action.segment != range.segment) return false;
  if (action.in_stretch) return range.begin < range.end && action.stretch().overlaps(range);
  bool some = false;
  for_each_run(action, payload, [&](const Run& run) { some = some || run.touches(range.begin, range.end); });
  return some;
}

StripeSet stripes_of(const Action& action, Bytes payload) {
  if (action.has(Action::receipts)) return ~StripeSet{0};  // A receipt is shown only once its terms are durable.
  if (action.in_stretch || (action.listed && action.runs > kRowsForAllStripes)) {
    const ByteRange hull = range_of(action, payload);
    return stripes_of(action.segment, hull.begin, hull.end - hull.begin);
  }
  StripeSet stripes = 0;
  if (touches_bytes(action.verb))
    for_each_run(action, payload,
                 [&](const Run& run) { stripes |= stripes_of(action.segment, run.offset, run.span()); });
  return stripes;
}

}  // namespace ferry
