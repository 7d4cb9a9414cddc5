// What an operation does to a shard. The same description is used in shared memory, on the wire and in the log.
#pragma once

#include <array>
#include <bit>

#include "base/data/bytes.h"
#include "base/job/ids.h"
#include "ferry.h"
#include "memory/ops/receipt.h"

namespace ferry {

// Larger transfers are cut into pieces. This bounds runs and data together.
inline constexpr std::size_t kMaxPayload = 256 * KiB;
inline constexpr std::size_t kMaxSegmentBytes = (std::size_t{1} << 43) - 1;

// The order matters: the tests below and is_well_formed compare verbs. docs/internals/data-path.md says how to add one.
enum class Verb : std::uint8_t {
  get,
  put,
  accumulate,
  fetch_add,  // The data of an atomic is an AtomicOperands.
  swap,
  claim,  // Adds 1 to the first word of its range, and copies the sum to the last. See lib/tasks/cell.h.
  swap_mutex,  // See mutex_swap.h.
  compare_swap,
  define,   // Gives the segment `offset` bytes of address space. If it is `exact`, its images are packed.
  reserve,  // Backs a range of it with memory.
  tallies,  // Only in a log. It names a pool's segment, and has TaskTallies for the table that `offset` names.
  drop,
};
constexpr bool is_atomic(Verb verb) { return verb >= Verb::fetch_add && verb <= Verb::compare_swap; }
constexpr bool touches_bytes(Verb verb) { return verb <= Verb::compare_swap; }
inline constexpr std::size_t kMaxReserve = 64 * MiB;  // It bounds the threads that one reservation starts.

// A fill is a contiguous put whose payload is only a Pattern, which it repeats from its first byte on.
using Pattern = std::array<std::byte, 16>;
inline constexpr std::size_t kMaxFill = 4 * MiB;  // So that one fill holds up a lane only briefly.

struct AtomicOperands {
  std::int64_t value, expected;
};

inline constexpr std::size_t kLongestListedRow = 1 * KiB;  // Beside a longer one, a whole Run costs little.

// `count` rows of `bytes` each, `stride` apart.
struct Run {
  std::uint64_t offset, stride;
  std::uint32_t bytes, count;

  std::uint64_t span() const { return (count - 1) * stride + bytes; }
  // Whether one of its rows has any of the bytes from `begin` to `end`.
  bool touches(std::uint64_t begin, std::uint64_t end) const {
    if (begin >= end || begin >= offset + span()) return false;
    const std::uint64_t rows_before = begin < offset + bytes ? 0 : (begin - offset - bytes) / stride + 1;
    return offset + rows_before * stride < end;
  }
};

struct ByteRange {
  SegmentId segment{};
  std::uint64_t begin = 0, end = 0;

  bool overlaps(const ByteRange& other) const {
    return segment == other.segment && begin < other.end && other.begin < end;
  }
  bool contains(const ByteRange& other) const {
    return segment == other.segment && begin <= other.begin && other.end <= end;
  }
};

// A stretch is as much of a long row as its target reads or writes at one moment, though it travels in pieces.
inline constexpr std::size_t kMaxStretch = 64 * MiB;
inline constexpr std::uint32_t kSeamBytes = 16;  // What the pieces of a get have in common there: the longest element.
struct RowName {
  Rank rank{};
  std::uint64_t number = 0;
  auto operator<=>(const RowName&) const = default;
};

// A payload holds the runs and then, for a write, the data of all rows, end to end. The scale is already in it.
struct Action {
  enum Flag : std::uint8_t {
    exact = 1,
    mergeable = 2,
    sealed = 4,
    fill = 8,
    // An accumulate into unmirrored memory whose elements may lie at any offset. It has no other flag.
    misaligned = 32,
    // A contiguous put that the primary carries out only if the bytes there have the expected checksum. Its result's
    // value is 1 if they have not. Only the primary compares: what it logs is stored by every other copy.
    // Or a get with a guess (guess.h).
    conditional = 64,
    // A get, not of bytes, but of the TaskTally of the receipt's task. Or the define of a pool's segment.
    receipts = 128,
  };

  SegmentId segment{};
  std::uint64_t offset = 0;  // Used when there are no runs.
  std::uint32_t bytes = 0;   // Of data.
  std::uint32_t runs = 0;
  Verb verb{};
  std::uint8_t type = 0;  // A ferry_type.
  std::uint8_t flags = 0;
  std::uint8_t reduction : 2 = FERRY_SUM;  // Of an accumulate. A minimum or a maximum is never `exact`.
  std::uint8_t listed : 1 = 0;  // Each run is one row, all are equally long, and only their offsets are given.
  // A contiguous get or put that is one piece of a stretch. It counts as touching all of that.
  std::uint8_t in_stretch : 1 = 0;
  std::uint8_t unused : 4 = 0;
  std::int32_t quantum_exponent = 0;
  Receipt receipt;                 // Empty unless this is an accumulate of a task.
  std::uint64_t packed_bytes = 0;  // What the data takes in the payload if it is packed (packing.h). Otherwise 0.

  constexpr bool has(Flag flag) const { return (flags & flag) != 0; }
  // A put has no other use for a receipt.
  void expect(std::uint64_t checksum) { flags |= conditional, receipt.task = checksum; }
  std::uint64_t expected_checksum() const { return receipt.task; }
  // Nor has a piece of a stretch. There it holds the name, and how many bytes come before the piece and after it.
  void place_in_stretch(RowName name, std::uint64_t begin, std::uint64_t end) {
    in_stretch = 1;
    receipt = {.task = name.number, .cell = raw(name.rank)};
    receipt.first = offset - begin, receipt.window = end - (offset + bytes);
  }
  RowName row_name() const { return {Rank(receipt.cell), receipt.task}; }
  ByteRange stretch() const { return {segment, offset - receipt.first, offset + bytes + receipt.window}; }
  bool awaits_more() const { return in_stretch && receipt.window != 0; }
  void end_stretch() { receipt.window = 0; }
  // The View::failures of the primary that took the piece. Its process is not among those.
  void set_failures_before(std::uint32_t failures) { receipt.check = failures; }
  std::uint32_t failures_before() const { return receipt.check; }

  std::size_t data_offset() const { return listed ? 8 * std::size_t{runs} : round_up(runs * sizeof(Run), 16); }
  std::size_t payload_bytes() const {
    if (is_atomic(verb)) return sizeof(AtomicOperands);
    if (has(fill)) return sizeof(Pattern);
    if (verb == Verb::tallies) return bytes;
    if (packed_bytes != 0) return data_offset() + packed_bytes;
    return touches_bytes(verb) ? data_offset() + (verb == Verb::get ? 0 : bytes) : 0;
  }
  // The same, done to one row.
  Action on_row(std::uint64_t start, std::uint32_t length) const {
    Action row = *this;
    row.offset = start, row.bytes = length, row.runs = row.listed = 0;
    return row;
  }
  Action unpacked() const {
    Action plain = *this;
    plain.packed_bytes = 0;
    return plain;
  }
  // Whether both do the same to the same bytes, for whichever task, packed or not.
  bool operator==(const Action& other) const { return std::memcmp(this, &other, offsetof(Action, receipt)) == 0; }
};
static_assert(std::has_unique_object_representations_v<Action>, "actions are compared and sent as their bytes");

constexpr bool is_bulk_write(const Action& action) {
  const bool has_data = action.verb == Verb::accumulate || (action.verb == Verb::put && !action.has(Action::fill));
  return has_data && action.bytes >= kMaxPayload / 2;
}

struct Result {
  std::int64_t value = 0;  // The old value of an atomic.
  std::int64_t status = FERRY_OK;
  bool operator==(const Result&) const = default;
};

constexpr std::size_t size_of(ferry_type type) {
  return type == FERRY_INT32 || type == FERRY_FLOAT ? 4 : type == FERRY_COMPLEX_DOUBLE ? 16 : 8;
}
constexpr std::size_t alignment_of(ferry_type type) { return size_of(type) / (type >= FERRY_COMPLEX_FLOAT ? 2 : 1); }

// Calls visit(Run) for each run; a contiguous action has one. The payload need not be aligned.
template <class Visit>
void for_each_run(const Action& action, Bytes payload, Visit visit) {
  const std::size_t runs = action.runs;
  if (runs == 0) {
    visit(Run{action.offset, 0, action.bytes, 1});
  } else if (action.listed) {
    const std::uint32_t bytes = action.bytes / action.runs;
    for (std::size_t i = 0; i < runs; ++i) visit(Run{load<std::uint64_t>(&payload[8 * i]), 0, bytes, 1});
  } else {
    for (std::size_t i = 0; i < runs; ++i) visit(load<Run>(&payload[i * sizeof(Run)]));
  }
}

// Calls visit(offset in the segment, offset in the rows laid end to end, size) for each row of a well-formed action.
template <class Visit>
void for_each_row(const Action& action, Bytes payload, Visit visit) {
  std::size_t packed = 0;
  for_each_run(action, payload, [&](const Run& run) {
    for (std::uint32_t row = 0; row < run.count; ++row, packed += run.bytes)
      visit(run.offset + row * run.stride, packed, run.bytes);
  });
}

// Whether the action is consistent in itself and with its payload. Nothing else may be asked of one that is not.
bool is_well_formed(const Action& action, Bytes payload);
// One past the last byte that it touches.
std::uint64_t reach_of(const Action& action, Bytes payload);

// From the first byte that it touches to the last. Empty if it touches none.
ByteRange range_of(const Action& action, Bytes payload);
// Whether it has any of those bytes, and not merely some on either side.
bool touches(const Action& action, Bytes payload, const ByteRange& range);

// A shard has 64 stripes, so a set of them is a word. Neighbouring 64 KiB blocks lie in different ones.
using StripeSet = std::uint64_t;
inline constexpr std::size_t kRowsForAllStripes = 64;  // More would leave few of their hull's alone, so they take all.
inline StripeSet stripes_of(SegmentId segment, std::uint64_t offset, std::uint64_t bytes) {
  if (bytes == 0) return 0;
  const std::uint64_t first = offset >> 16, blocks = ((offset + bytes - 1) >> 16) - first + 1;
  return blocks >= 64 ? ~StripeSet{0} : std::rotl((StripeSet{1} << blocks) - 1, (first + 23 * slot_of(segment)) % 64);
}
StripeSet stripes_of(const Action& action, Bytes payload);

}  // namespace ferry
