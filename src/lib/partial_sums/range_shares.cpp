#include "lib/partial_sums/range_shares.h"

#include "memory/ops/arithmetic.h"
#include "memory/ops/rounding.h"

namespace ferry {
namespace {

// Without their signs, floating-point numbers are ordered as their bits are, and NaNs come last.
template <class T>
using BitsOf = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

template <class T>
BitsOf<T> largest_size(const Write& write, const std::byte* terms, std::size_t bytes) {
  alignas(64) std::byte scaled[4 * KiB];
  BitsOf<T> largest = 0;
  for (std::size_t at = 0; at < bytes; at += sizeof scaled) {
    const std::size_t part = std::min(bytes - at, sizeof scaled);
    if (write.scale) scale_elements(ferry_type(write.model.type), write.scale->data(), scaled, terms + at, part);
    const std::byte* some = write.scale ? scaled : terms + at;
    for (std::size_t i = 0; i < part; i += sizeof(T)) largest = std::max(largest, load<BitsOf<T>>(some + i) << 1 >> 1);
  }
  return largest;
}

// The most quanta by which the rows can change one element, or at least `limit`. Rows that may overlap count each.
template <class T>
std::uint64_t most_quanta(const Write& write, std::span<const Rows> rows, std::uint64_t limit) {
  const DefaultRounding rounding;
  const T quantum = std::ldexp(coarse_for<T>(write.model.quantum_exponent), 1 - std::numeric_limits<T>::digits);
  std::uint64_t total = 0;
  for (const Rows& some : rows) {
    BitsOf<T> largest = 0;
    for (std::size_t row = 0; row < some.remote.count; ++row)
      largest = std::max(largest, largest_size<T>(write, some.local + row * some.local_stride, some.remote.bytes));
    const double times = some.remote.stride < some.remote.bytes ? some.remote.count : 1;
    const double quanta = std::ceil(std::bit_cast<T>(largest) / quantum) * times;
    if (!(quanta < double(limit - total))) return limit;
    total += std::uint64_t(quanta);
  }
  return total;
}

template <class T>
bool spend_of(std::atomic<std::uint64_t>& spent, double shares, const Write& write, std::span<const Rows> rows) {
  const std::uint64_t half = std::uint64_t{1} << (std::numeric_limits<T>::digits - 1);
  const std::uint64_t share = shares < double(half) ? half / std::uint64_t(shares) : 0;
  const std::uint64_t quanta = most_quanta<T>(write, rows, share);
  for (std::uint64_t before = spent; before + quanta < share;)
    if (spent.compare_exchange_weak(before, before + quanta)) return true;
  return false;
}

}  // namespace

bool RangeShares::spend(std::size_t slot, const Write& write, std::span<const Rows> rows) {
  const auto type = ferry_type(write.model.type);
  if (!write.model.has(Action::exact) || type < FERRY_FLOAT) return true;
  return alignment_of(type) == sizeof(float) ? spend_of<float>(spent_[slot], shares_, write, rows)
                                             : spend_of<double>(spent_[slot], shares_, write, rows);
}

}  // namespace ferry
