// Adds floating-point vectors of many ranks, to the same bits however the terms are ordered and grouped.
//
// It takes two reductions of integers. A maximum finds the scale of each element: the exponent of its largest term.
// Each rank then writes its term as a fixed-point number on that scale, and a sum adds their digits. The total is
// rounded once. A term loses only what lies below twice its type's precision, so two terms give just what + does.
// journal/bugs/allreduce_depends_on_who_shares_a_node.md has the alternatives.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <memory>

#include "base/data/bytes.h"
#include "base/job/ids.h"

namespace ferry {

// One element. It uses no floating-point instruction, since ranks may differ in their rounding modes.
template <class T>
class FixedPoint {
 public:
  using Bits = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;
  using Digits = std::array<std::int64_t, sizeof(T) == 8 ? 3 : 2>;

  // The biased exponent, but 0 only for -0, which is a sum only if it is every term.
  static std::int32_t scale_of(Bits term) {
    return term == kSign ? 0 : std::max(1, static_cast<std::int32_t>((term & ~kSign) >> kFraction));
  }

  // Where some term is not finite, the digits count the infinities of each sign. A NaN counts as both.
  static Digits digits_of(Bits term, std::int32_t scale) {
    const Bits size = term & ~kSign;
    if (scale == kNotFinite)
      return {size > kInfinity || term == kInfinity, size > kInfinity || term == (kSign | kInfinity)};
    const Wide significand = size < kOne ? size : kOne + size % kOne;
    Wide value = significand << kGuard >> std::clamp(scale - scale_of(term), 0, 127);
    if (term != size) value = -value;
    Digits digits{};
    for (std::size_t i = 0; i + 1 < digits.size(); ++i, value >>= kDigit)
      digits[i] = static_cast<std::int64_t>(value & ((Wide{1} << kDigit) - 1));
    digits.back() = static_cast<std::int64_t>(value);
    return digits;
  }

  static Bits rounded(const Digits& total, std::int32_t scale) {
    if (scale == 0) return kSign;
    if (scale == kNotFinite) return kInfinity | (total[0] == 0 ? kSign : total[1] == 0 ? 0 : kOne / 2);
    Wide value = 0;
    for (std::size_t i = total.size(); i-- > 0;) value = (value << kDigit) + total[i];
    if (value == 0) return 0;
    return value < 0 ? kSign | nearest(-value, scale) : nearest(value, scale);
  }

 private:
  using Wide = __int128;
  static constexpr int kFraction = std::numeric_limits<T>::digits - 1, kGuard = 54, kDigit = 43;
  static constexpr std::int32_t kNotFinite = 2 * std::numeric_limits<T>::max_exponent - 1;
  static constexpr Bits kOne = Bits{1} << kFraction, kInfinity = kNotFinite * kOne, kSign = kInfinity + kOne;
  static_assert(kMaxRanks <= 1 << std::min(63 - kDigit, 126 - kFraction - kGuard), "no sum may overflow");

  // A tie goes to the even neighbour. The leading bit of the significand adds itself to the exponent.
  static Bits nearest(Wide size, std::int32_t scale) {
    const auto high = static_cast<std::uint64_t>(size >> 64), low = static_cast<std::uint64_t>(size);
    const int leading = high != 0 ? 127 - std::countl_zero(high) : 63 - std::countl_zero(low);
    const int exponent = std::max(1, scale + leading - kFraction - kGuard), dropped = exponent - scale + kGuard;
    if (exponent >= kNotFinite) return kInfinity;
    if (dropped > 0) size += (Wide{1} << (dropped - 1)) - 1 + (size >> dropped & 1);
    return (exponent - 1) * kOne + static_cast<Bits>(dropped > 0 ? size >> dropped : size << -dropped);
  }
};

// The buffers for one part of a vector after another. For each part, call the functions in their order.
template <class T>
class OrderlessSum {
 public:
  static constexpr std::size_t kMostBytes = 80 * KiB * sizeof(T);  // Of a part. Its digits then take under 2 MiB.

  // For a vector of so many bytes. Throws std::bad_alloc, but not for a short one.
  explicit OrderlessSum(std::size_t bytes) {
    const std::size_t needed = std::min(bytes, kMostBytes) / sizeof(T) * (kScale + 2 * kDigits);
    if (needed > short_room_.size()) long_room_ = std::make_unique_for_overwrite<std::byte[]>(needed);
  }

  // 32-bit integers, and the place for their maximum over all ranks.
  Bytes scales_of(Bytes terms) {
    count_ = terms.size() / sizeof(T);
    return fill(room(), [&](std::size_t i) { return Fixed::scale_of(at<Bits>(terms, i)); });
  }
  MutableBytes greatest_scales() { return {room() + 2 * count_ * kDigits, count_ * kScale}; }

  // 64-bit integers, and the place for their sum over all ranks.
  Bytes digits_of(Bytes terms) {
    return fill(room(), [&](std::size_t i) { return Fixed::digits_of(at<Bits>(terms, i), scale(i)); });
  }
  MutableBytes total_digits() { return {room() + count_ * kDigits, count_ * kDigits}; }

  void store(MutableBytes sums) {
    fill(sums.data(), [&](std::size_t i) { return Fixed::rounded(at<Digits>(total_digits(), i), scale(i)); });
  }

 private:
  using Fixed = FixedPoint<T>;
  using Bits = typename Fixed::Bits;
  using Digits = typename Fixed::Digits;
  static constexpr std::size_t kScale = sizeof(std::int32_t), kDigits = sizeof(Digits);

  template <class Element>
  static Element at(Bytes all, std::size_t i) {
    return load<Element>(&all[i * sizeof(Element)]);
  }
  Bytes fill(std::byte* to, auto element_at) const {
    for (std::size_t i = 0; i < count_; ++i) {
      const auto element = element_at(i);
      std::memcpy(to + i * sizeof element, &element, sizeof element);
    }
    return {to, count_ * sizeof(element_at(0))};
  }
  std::int32_t scale(std::size_t i) { return at<std::int32_t>(greatest_scales(), i); }
  std::byte* room() { return long_room_ ? long_room_.get() : short_room_.data(); }

  alignas(std::int64_t) std::array<std::byte, 2 * KiB> short_room_{};
  std::unique_ptr<std::byte[]> long_room_;
  std::size_t count_ = 0;
};

}  // namespace ferry
