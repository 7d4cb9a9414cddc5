#include "memory/ops/arithmetic.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>

#include "base/data/vectorised.h"
#include "memory/ops/load_whole.h"
#include "memory/ops/mutex_swap.h"
#include "memory/ops/packing.h"
#include "memory/ops/rounding.h"

// Wider vectors change the speed and never a result: each element is computed alone, with the same operations.
namespace ferry {
namespace {

template <class T>
void store(std::byte* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

// Calls visit with a zero of the type's component. Integers are unsigned, so that they wrap round.
template <class Visit>
[[gnu::always_inline]] inline auto with_component(ferry_type type, Visit visit) {
  if (type == FERRY_INT32) return visit(std::uint32_t{});
  if (type == FERRY_INT64) return visit(std::uint64_t{});
  return alignment_of(type) == sizeof(float) ? visit(float{}) : visit(double{});
}

// Calls stride(offset) for each kStride bytes, and gives the offset of the rest. The target is usually in no cache, and
// the processor's own prefetcher stops at every page and does not run far enough ahead of a loop that computes.
constexpr std::size_t kStride = 512;
template <class Stride>
[[gnu::always_inline]] inline std::size_t sweep_strides(std::byte* to, std::size_t bytes, BeforeImage* before,
                                                        Stride stride) {
  constexpr std::size_t kAhead = 2 * KiB;
  std::size_t at = 0;
  for (; at + kAhead + kStride <= bytes; at += kStride) {
    for (std::size_t line = 0; line < kStride; line += 64) __builtin_prefetch(to + at + kAhead + line, 1);
    if (before != nullptr) before->save(to + at, kStride);
    stride(at);
  }
  if (before != nullptr) before->save(to + at, bytes - at);
  return at;
}

// Calls step(offset) for each element.
template <class T, class Step>
[[gnu::always_inline]] inline void sweep(std::byte* to, std::size_t bytes, BeforeImage* before, Step step) {
  const std::size_t rest = sweep_strides(
      to, bytes, before, [&](std::size_t at) __attribute__((always_inline)) {
#ifdef __clang__
#pragma clang loop vectorize(assume_safety)
#else
#pragma GCC ivdep
#endif
        for (std::size_t i = 0; i < kStride / sizeof(T); ++i) step(at + i * sizeof(T));
      });
  for (std::size_t i = 0; i < (bytes - rest) / sizeof(T); ++i) step(rest + i * sizeof(T));
}

// Which NaN an addition gives depends on the processor and on the order of its operands, so none of them is kept.
template <class T>
[[gnu::always_inline]] inline T plus(T a, T b) {
  const T sum = a + b;
  if constexpr (std::is_floating_point_v<T>) return std::isnan(sum) ? std::numeric_limits<T>::quiet_NaN() : sum;
  return sum;
}

template <class T>
FERRY_VECTORISED void add(std::byte* to, const std::byte* from, std::size_t bytes, BeforeImage* before = nullptr) {
  sweep<T>(to, bytes, before, [=](std::size_t at) { store<T>(to + at, plus(load<T>(to + at), load<T>(from + at))); });
}

template <class T>
using BitsOf = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

// Adding and subtracting `coarse` rounds to the quantum. At `coarse` and above, every value is a multiple already.
template <class T>
[[gnu::always_inline]] inline T plus_exactly(T a, T b, T coarse, BitsOf<T>& beyond) {
  const auto round = [coarse](T x) {
    const T shift = std::abs(x) < coarse ? std::copysign(coarse, x) : T{0};
    return (x + shift) - shift;
  };
  const T sum = plus(round(a), round(b));
  beyond |= std::abs(sum) < 2 * coarse ? 0 : 1;
  return sum;
}

// No later store moves ahead of this.
[[gnu::cold, gnu::noinline]] void mark(RoundingMarks* marks, const Action& sum) {
  if (marks != nullptr) marks->note_inexact(sum.receipt);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A rank may die at any instruction, so this looks at a few sums before it stores them.
template <class T>
struct ExactAdder {
  const Action& action;
  RoundingMarks* marks;
  T factor = 1;
  T coarse = coarse_for<T>(action.quantum_exponent);
  bool in_range = true;

  template <std::size_t kBytes>
  [[gnu::always_inline]] void add(std::byte* to, const std::byte* from) {
    alignas(std::min<std::size_t>(kBytes, 64)) T sums[kBytes / sizeof(T)];
    BitsOf<T> beyond = 0;
    for (std::size_t i = 0; i < kBytes / sizeof(T); ++i)
      sums[i] = plus_exactly(load<T>(to + i * sizeof(T)), factor * load<T>(from + i * sizeof(T)), coarse, beyond);
    if (beyond != 0 && std::exchange(in_range, false)) mark(marks, action);
    for (std::size_t i = 0; i < kBytes / sizeof(T); ++i) store(to + i * sizeof(T), sums[i]);
  }
  // In steps of each size in turn, and then by elements.
  template <std::size_t... kSteps>
  [[gnu::always_inline]] void add_all(std::byte* to, const std::byte* from, std::size_t bytes) {
    std::size_t at = 0;
    (add_while_room<kSteps>(to, from, bytes, at), ..., add_while_room<sizeof(T)>(to, from, bytes, at));
  }
  template <std::size_t kStep>
  [[gnu::always_inline]] void add_while_room(std::byte* to, const std::byte* from, std::size_t bytes, std::size_t& at) {
    for (; at + kStep <= bytes; at += kStep) add<kStep>(to + at, from + at);
  }
};

template <class T>
FERRY_VECTORISED bool add_exactly(const Action& action, std::byte* to, const std::byte* from, std::size_t bytes,
                                  BeforeImage* before, RoundingMarks* marks) {
  ExactAdder<T> adder{action, marks};
  const std::size_t rest = sweep_strides(
      to, bytes,
      before, [&](std::size_t at) __attribute__((always_inline)) { adder.template add<kStride>(to + at, from + at); });
  adder.template add_all<kStride, 64, 16>(to + rest, from + rest, bytes - rest);
  return adder.in_range;
}

// IEEE 754's minimum and maximum: -0 is less than +0, and any NaN gives the one that sums give. So the bits depend on
// neither the order of the terms nor their repeats.
template <bool kLeast, class T>
[[gnu::always_inline]] inline T extreme(T a, T b) {
  if constexpr (std::is_integral_v<T>) {
    return (std::make_signed_t<T>(a) < std::make_signed_t<T>(b)) == kLeast ? a : b;
  } else {
    const auto one = std::bit_cast<BitsOf<T>>(kLeast ? std::min(a, b) : std::max(a, b));
    const auto other = std::bit_cast<BitsOf<T>>(kLeast ? std::min(b, a) : std::max(b, a));
    const T both = std::bit_cast<T>(kLeast ? one | other : one & other);
    return std::isunordered(a, b) ? std::numeric_limits<T>::quiet_NaN() : both;
  }
}

template <bool kLeast, class T>
FERRY_VECTORISED void keep_extreme(std::byte* to, const std::byte* from, std::size_t bytes, BeforeImage* before) {
  sweep<T>(to, bytes, before,
           [=](std::size_t at) { store(to + at, extreme<kLeast>(load<T>(to + at), load<T>(from + at))); });
}

// Up to this length, choosing a vectorised loop for a row takes longer than its elements do.
constexpr std::size_t kShortRow = 128;

template <class T, class Series, class Combine>
[[gnu::always_inline]] inline void combine_rows(const Series rows, Combine combine) {
  const auto step = [&](std::byte* to, const std::byte* from) { store<T>(to, combine(load<T>(to), load<T>(from))); };
  if (rows.bytes == sizeof(T)) {
    for (std::size_t row = 0; row < rows.count; ++row) step(rows.exposed(row), rows.other(row));
    return;
  }
  for (std::size_t row = 0; row < rows.count; ++row) {
    std::byte *const to = rows.exposed(row), *const from = rows.other(row);
    for (std::size_t at = 0; at < rows.bytes; at += sizeof(T)) step(to + at, from + at);
  }
}

// A factor of 1 changes only the payload of a NaN, which no result keeps.
template <class T, class Series>
bool add_short_rows(const Action& action, T factor, const Series rows, RoundingMarks* marks) {
  if (action.reduction == FERRY_MIN) return combine_rows<T>(rows, [](T a, T b) { return extreme<true>(a, b); }), true;
  if (action.reduction == FERRY_MAX) return combine_rows<T>(rows, [](T a, T b) { return extreme<false>(a, b); }), true;
  if constexpr (std::is_floating_point_v<T>) {
    if (action.has(Action::exact)) {
      ExactAdder<T> adder{action, marks, factor};
      for (std::size_t row = 0; row < rows.count; ++row) {
        if (rows.bytes == sizeof(T))
          adder.template add<sizeof(T)>(rows.exposed(row), rows.other(row));
        else
          adder.template add_all<64, 16>(rows.exposed(row), rows.other(row), rows.bytes);
      }
      return adder.in_range;
    }
  }
  combine_rows<T>(rows, [factor](T a, T b) { return plus<T>(a, factor * b); });
  return true;
}

template <class T>
FERRY_VECTORISED void multiply(T scale, std::byte* to, const std::byte* from, std::size_t bytes) {
  for (std::size_t i = 0; i < bytes / sizeof(T); ++i)
    store<T>(to + i * sizeof(T), scale * load<T>(from + i * sizeof(T)));
}

// Not cloned: with wider instruction sets the compiler fuses this pattern even when told not to contract.
template <class T>
void multiply_complex(T real, T imaginary, std::byte* to, const std::byte* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += 2 * sizeof(T)) {
    const T x = load<T>(from + at), y = load<T>(from + at + sizeof(T));
    store<T>(to + at, real * x - imaginary * y);
    store<T>(to + at + sizeof(T), real * y + imaginary * x);
  }
}

std::int64_t apply_atomic(const Action& action, AtomicOperands operands, std::byte* base) {
  const bool narrow = action.type == FERRY_INT32;
  const std::int64_t old = old_value(action, base);
  std::uint64_t next = operands.value;
  if (action.verb == Verb::claim) {
    next = old + std::uint64_t{1};
    store(base + action.offset + action.bytes - sizeof next, next);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // A claim that is cut short must not skip a task.
  }
  if (action.verb == Verb::fetch_add) next += old;
  if (action.verb == Verb::swap_mutex) {
    next = after_mutex_swap(old, operands.expected, next);
    if (next == std::uint64_t(old)) return old;
  }
  if (action.verb == Verb::compare_swap && old != (narrow ? std::int32_t(operands.expected) : operands.expected))
    return old;
  if (narrow)
    store<std::uint32_t>(base + action.offset, next);
  else
    store(base + action.offset, next);
  return old;
}

Result apply_packed(const Action& action, Bytes payload, std::byte* base) {
  Unpacker data(action, payload.subspan(action.data_offset()));
  bool in_range = true;
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t, std::size_t size) {
    in_range &= data.apply_to(base + offset, size);
  });
  return {0, in_range ? FERRY_OK : FERRY_ERR_INEXACT};
}

// Calls visit(a series) for the runs of a well-formed action, whose other sides lie end to end from `data` on.
template <class Visit>
void for_each_series(const Action& action, Bytes payload, const std::byte* base, const std::byte* data, Visit visit) {
  auto *const exposed = const_cast<std::byte*>(base), *next = const_cast<std::byte*>(data);
  if (action.listed) return visit(ListedRows{exposed, payload.data(), next, action.bytes / action.runs, action.runs});
  for_each_run(action, payload, [&](const Run& run) {
    visit(StridedRows{exposed + run.offset, next, run.stride, run.bytes, run.bytes, run.count});
    next += std::size_t{run.bytes} * run.count;
  });
}

}  // namespace

bool add_elements(const Action& action, std::byte* to, const std::byte* from, std::size_t bytes, BeforeImage* before,
                  RoundingMarks* marks) {
  const DefaultRounding rounding;
  return with_component(static_cast<ferry_type>(action.type), [&]<class T>(T) {
    if (action.reduction == FERRY_MIN) return keep_extreme<true, T>(to, from, bytes, before), true;
    if (action.reduction == FERRY_MAX) return keep_extreme<false, T>(to, from, bytes, before), true;
    if constexpr (std::is_floating_point_v<T>) {
      if (action.has(Action::exact)) return add_exactly<T>(action, to, from, bytes, before, marks);
    }
    add<T>(to, from, bytes, before);
    return true;
  });
}

void round_elements(ferry_type type, int quantum_exponent, std::byte* values, std::size_t bytes) {
  alignas(64) static constexpr std::byte kZeros[4 * KiB] = {};
  const Action sum{.verb = Verb::accumulate,
                   .type = std::uint8_t(type),
                   .flags = Action::exact,
                   .quantum_exponent = quantum_exponent};
  for (std::size_t at = 0; at < bytes; at += sizeof kZeros)
    add_elements(sum, values + at, kZeros, std::min(bytes - at, sizeof kZeros));
}

void scale_elements(ferry_type type, const void* scale, std::byte* to, const std::byte* from, std::size_t bytes) {
  const DefaultRounding rounding;
  with_component(type, [&]<class T>(T) {
    if (type < FERRY_COMPLEX_FLOAT) return multiply(load<T>(scale), to, from, bytes);
    multiply_complex(load<T>(scale), load<T>(static_cast<const std::byte*>(scale) + sizeof(T)), to, from, bytes);
  });
}

bool add_scaled_elements(const Action& action, const void* scale, std::byte* to, const std::byte* from,
                         std::size_t bytes, BeforeImage* before, RoundingMarks* marks) {
  alignas(64) std::byte scaled[4 * KiB];
  bool in_range = true;
  for (std::size_t at = 0; at < bytes; at += sizeof scaled) {
    const std::size_t part = std::min(bytes - at, sizeof scaled);
    scale_elements(ferry_type(action.type), scale, scaled, from + at, part);
    in_range &= add_elements(action, to + at, scaled, part, before, marks);
  }
  return in_range;
}

void reduce_elements(ferry_type type, ferry_reduction reduction, std::byte* to, const std::byte* from,
                     std::size_t bytes) {
  add_elements({.type = std::uint8_t(type), .reduction = std::uint8_t(reduction)}, to, from, bytes);
}

template <class Series>
bool apply_rows(const Action& action, const void* scale, const Series rows, BeforeImage* before, RoundingMarks* marks) {
  if (action.verb != Verb::accumulate) {
    const auto whole = []<class Unit>(Unit, std::byte* to, const std::byte* from) {
      if (to != from) store_unit(to, load<Unit>(from));
    };
    for_each_row_by_size(rows, whole, [&](auto... sides) { apply_row(action, sides..., rows.bytes); });
    return true;
  }
  const auto type = static_cast<ferry_type>(action.type);
  if (rows.bytes <= kShortRow && (scale == nullptr || type < FERRY_COMPLEX_FLOAT)) {
    if (before != nullptr) {
      const auto whole = [before](auto unit, const std::byte* old, auto) { before->save(old, sizeof unit); };
      for_each_row_by_size(rows, whole, [&](const std::byte* old, auto) { before->save(old, rows.bytes); });
    }
    const DefaultRounding rounding;
    return with_component(
        type, [&]<class T>(T) { return add_short_rows(action, scale ? load<T>(scale) : T{1}, rows, marks); });
  }
  bool in_range = true;
  for (std::size_t row = 0; row < rows.count; ++row)
    in_range &= scale
                    ? add_scaled_elements(action, scale, rows.exposed(row), rows.other(row), rows.bytes, before, marks)
                    : add_elements(action, rows.exposed(row), rows.other(row), rows.bytes, before, marks);
  return in_range;
}
template bool apply_rows(const Action&, const void*, StridedRows, BeforeImage*, RoundingMarks*);
template bool apply_rows(const Action&, const void*, PointedRows, BeforeImage*, RoundingMarks*);

std::int64_t old_value(const Action& action, const std::byte* base) {
  const std::byte* at = base + action.offset;
  return action.type == FERRY_INT32 ? load<std::int32_t>(at) : load<std::int64_t>(at);
}

Result apply(const Action& action, Bytes payload, std::byte* base) {
  if (is_atomic(action.verb)) return {apply_atomic(action, load<AtomicOperands>(payload.data()), base)};
  if (action.packed_bytes != 0) return apply_packed(action, payload, base);
  const std::byte* data = payload.data() + action.data_offset();
  bool in_range = true;
  if (action.runs == 0)
    in_range = apply_row(action, base + action.offset, data, action.bytes);
  else
    for_each_series(action, payload, base, data, [&](auto rows) { in_range &= apply_rows(action, nullptr, rows); });
  return {0, in_range ? FERRY_OK : FERRY_ERR_INEXACT};
}

void gather(const Action& action, Bytes payload, const std::byte* base, std::byte* to) {
  for_each_series(action, payload, base, to, [](auto rows) { load_rows(rows); });
}

}  // namespace ferry
