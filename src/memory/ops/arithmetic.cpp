#include "base/x.h"
#include "memory/ops/arithmetic.h"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "memory/ops/load_whole.h"
#include "memory/ops/packing.h"
#include "memory/ops/rounding.h"

// Wider vectors change the speed and never a result: each element is computed alone, with the same operations.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define FERRY_VECTORISED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define FERRY_VECTORISED
#endif

namespace ferry {
namespace {

template <class T>
void store(std::byte* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

// Calls visit with a zero of the type's component. Integers are unsigned, so that they wrap round.
template <class Visit>
auto with_component(ferry_type type, Visit visit) {
  if (type == FERRY_INT32) return visit(std::uint32_t{});
  if (type == FERRY_INT64) return visit(std::uint64_t{});
  return alignment_of(type) == sizeof(float) ? visit(float{}) : visit(double{});
}

// Calls step(offset) for each element. The target is usually in no cache, and the processor's own prefetcher stops at
// every page and does not run far enough ahead of a loop that computes.
template <class T, class Step>
[[gnu::always_inline]] inline void sweep(std::byte* to, std::size_t bytes, BeforeImage* before, Step step) {
  constexpr std::size_t kStride = 512, kAhead = 2 * KiB;
  std::size_t at = 0;
  for (; at + kAhead + kStride <= bytes; at += kStride) {
    for (std::size_t line = 0; line < kStride; line += 64) __builtin_prefetch(to + at + kAhead + line, 1);
    if (before != nullptr) before->save(to + at, kStride);
#ifdef __clang__
#pragma clang loop vectorize(assume_safety)
#else
#pragma GCC ivdep
#endif
    for (std::size_t i = 0; i < kStride / sizeof(T); ++i) step(at + i * sizeof(T));
  }
  if (before != nullptr) before->save(to + at, bytes - at);
  for (std::size_t i = 0; i < (bytes - at) / sizeof(T); ++i) step(at + i * sizeof(T));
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

// Adding and subtracting `coarse` rounds to the quantum. At `coarse` and above, every value is a multiple already.
template <class T>
FERRY_VECTORISED bool add_exactly(std::byte* to, const std::byte* from, std::size_t bytes, T coarse,
                                  BeforeImage* before) {
  const auto round = [coarse](T x) {
    const T shift = std::abs(x) < coarse ? std::copysign(coarse, x) : T{0};
    return (x + shift) - shift;
  };
  std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t> beyond = 0;
  sweep<T>(to, bytes, before, [&](std::size_t at) {
    const T sum = plus(round(load<T>(to + at)), round(load<T>(from + at)));
    beyond |= std::abs(sum) < 2 * coarse ? 0 : 1;
    store(to + at, sum);
  });
  return beyond == 0;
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

// Signed, since only the widest vectors can compare unsigned words.
template <class Bits>
FERRY_VECTORISED Bits largest_without_sign(const std::byte* from, std::size_t bytes) {
  Bits largest = 0;
  for (std::size_t i = 0; i < bytes / sizeof(Bits); ++i)
    largest = std::max<Bits>(largest, load<Bits>(from + i * sizeof(Bits)) & std::numeric_limits<Bits>::max());
  return largest;
}

template <class T>
void keep_extreme(bool least, std::byte* to, const std::byte* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(T)) {
    const T a = load<T>(to + at), b = load<T>(from + at);
    store(to + at, std::isnan(b) ? b : least ? std::min(a, b) : std::max(a, b));  // Both keep an `a` that is NaN.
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

}  // namespace

bool add_elements(const Action& action, std::byte* to, const std::byte* from, std::size_t bytes, BeforeImage* before) {
  const DefaultRounding rounding;
  return with_component(static_cast<ferry_type>(action.type), [&]<class T>(T) {
    if constexpr (std::is_floating_point_v<T>) {
      if (action.has(Action::exact))
        return add_exactly<T>(to, from, bytes, coarse_for<T>(action.quantum_exponent), before);
    }
    add<T>(to, from, bytes, before);
    return true;
  });
}

void scale_elements(ferry_type type, const void* scale, std::byte* to, const std::byte* from, std::size_t bytes) {
  const DefaultRounding rounding;
  with_component(type, [&]<class T>(T) {
    if (type < FERRY_COMPLEX_FLOAT) return multiply(load<T>(scale), to, from, bytes);
    multiply_complex(load<T>(scale), load<T>(static_cast<const std::byte*>(scale) + sizeof(T)), to, from, bytes);
  });
}

bool add_scaled_elements(const Action& action, const void* scale, std::byte* to, const std::byte* from,
                         std::size_t bytes, BeforeImage* before) {
  alignas(64) std::byte scaled[4 * KiB];
  bool in_range = true;
  for (std::size_t at = 0; at < bytes; at += sizeof scaled) {
    const std::size_t part = std::min(bytes - at, sizeof scaled);
    scale_elements(ferry_type(action.type), scale, scaled, from + at, part);
    in_range &= add_elements(action, to + at, scaled, part, before);
  }
  return in_range;
}

std::uint64_t largest_size(ferry_type type, const std::byte* from, std::size_t bytes) {
  return alignment_of(type) == sizeof(float) ? largest_without_sign<std::int32_t>(from, bytes)
                                             : largest_without_sign<std::int64_t>(from, bytes);
}

void reduce_elements(ferry_type type, ferry_reduction reduction, std::byte* to, const std::byte* from,
                     std::size_t bytes) {
  with_component(type, [&]<class T>(T) {
    if (reduction == FERRY_SUM) return add<T>(to, from, bytes);
    if constexpr (std::is_integral_v<T>)
      keep_extreme<std::make_signed_t<T>>(reduction == FERRY_MIN, to, from, bytes);
    else
      keep_extreme<T>(reduction == FERRY_MIN, to, from, bytes);
  });
}

std::int64_t old_value(const Action& action, const std::byte* base) {
  const std::byte* at = base + action.offset;
  return action.type == FERRY_INT32 ? load<std::int32_t>(at) : load<std::int64_t>(at);
}

Result apply(const Action& action, Bytes payload, std::byte* base) {
  if (is_atomic(action.verb)) return {apply_atomic(action, load<AtomicOperands>(payload.data()), base)};
  if (X("NOADD", 0) && action.verb == Verb::accumulate) return {};
  if (action.packed_bytes != 0) return apply_packed(action, payload, base);
  const std::byte* data = payload.data() + action.data_offset();
  bool in_range = true;
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    in_range &= apply_row(action, base + offset, data + packed, size);
  });
  return {0, in_range ? FERRY_OK : FERRY_ERR_INEXACT};
}

void gather(const Action& action, Bytes payload, const std::byte* base, std::byte* to) {
  if (X("NOBEFORE", 0) && action.verb == Verb::accumulate) return;
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    load_whole(to + packed, base + offset, size);
  });
}

}  // namespace ferry
