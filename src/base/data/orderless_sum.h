// Adds floating-point vectors of many ranks. Each element is the exact sum, rounded once.
//
// It takes two reductions of integers. A maximum finds the scale of each element: the exponent of its largest term.
// Each rank then writes its term as a fixed-point number on that scale, and a sum adds their digits. That cuts small
// terms short. Where what they lost could change the result, a third reduction adds the terms at their full width.
// A few terms go at their full width at once, in one reduction.
// journal/bugs/allreduce_depends_on_who_shares_a_node.md has the alternatives.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <memory>
#include <optional>

#include "base/data/bytes.h"
#include "base/job/ids.h"

namespace ferry {

// One element. It uses no floating-point instruction, since ranks may differ in their rounding modes.
template <class T>
class FixedPoint {
 public:
  using Bits = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;
  using Digits = std::array<std::int64_t, sizeof(T) == 8 ? 3 : 2>;
  using AllDigits = std::array<std::int64_t, sizeof(T) == 8 ? 50 : 8>;  // From the least subnormal upwards.

  // The biased exponent, but 0 only for -0, which is a sum only if it is every term.
  static std::int32_t scale_of(Bits term) {
    return term == kSign ? 0 : std::max(1, static_cast<std::int32_t>((term & ~kSign) >> kFraction));
  }

  // Where some term is not finite, the digits count the infinities of each sign. A NaN counts as both.
  static Digits digits_of(Bits term, std::int32_t scale) {
    const Bits size = term & ~kSign;
    if (scale == kNotFinite)
      return {size > kInfinity || term == kInfinity, size > kInfinity || term == (kSign | kInfinity)};
    const int shift = std::clamp(scale - scale_of(term), 0, 127);
    const Wide whole = significand_of(term) << kGuard, kept = whole >> shift;
    Wide value = ((term == size ? kept : -kept) << kCount) + (kept << shift != whole);
    Digits digits{};
    for (std::size_t i = 0; i + 1 < digits.size(); ++i, value >>= kDigit) digits[i] = last_digit_of(value);
    digits.back() = static_cast<std::int64_t>(value);
    return digits;
  }

  // Nothing, if the result depends on what was cut off. Each term that was cut has lost less than one unit.
  static std::optional<Bits> rounded(const Digits& total, std::int32_t scale) {
    if (scale == 0) return kSign;
    if (scale == kNotFinite) return kInfinity | (total[0] == 0 ? kSign : total[1] == 0 ? 0 : kOne / 2);
    Wide value = 0;
    for (std::size_t i = total.size(); i-- > 0;) value = (value << kDigit) + total[i];
    const Wide sum = value >> kCount, cut = value - (sum << kCount);
    const auto round = [scale](Wide at) {
      return at == 0 ? 0 : at < 0 ? kSign | nearest(-at, scale) : nearest(at, scale);
    };
    const Bits least = round(sum - cut);
    return cut == 0 || least == round(sum + cut) ? std::optional(least) : std::nullopt;
  }

  // Of a finite term.
  static AllDigits all_digits_of(Bits term) {
    const int place = std::max(1, scale_of(term)) - 1;
    AllDigits digits{};
    Wide size = significand_of(term) << place % kDigit;
    for (int i = place / kDigit; size != 0; ++i, size >>= kDigit)
      digits.at(i) = term < kSign ? last_digit_of(size) : -last_digit_of(size);
    return digits;
  }

  static Bits rounded(AllDigits total) {
    carry(total);
    const Bits sign = total.back() < 0 ? kSign : 0;
    if (sign != 0) {
      for (std::int64_t& digit : total) digit = -digit;
      carry(total);
    }
    Wide size = 0;
    int rest = total.size();
    while (rest > 0 && size < Wide{8} * kOne) size = (size << kDigit) + total[--rest];
    size |= std::count(total.begin(), total.begin() + rest, 0) < rest;  // It only breaks a tie.
    return size == 0 ? 0 : sign | nearest(size, rest * kDigit + 1 + kGuard);
  }

  // Any term, without a scale.
  struct Whole {
    AllDigits finite;
    Digits infinities;
    std::int64_t terms;  // Other than -0.
  };
  static Whole whole_of(Bits term) {
    if (scale_of(term) == kNotFinite) return {{}, digits_of(term, kNotFinite), 1};
    return {all_digits_of(term), {}, term != kSign};
  }
  static Bits rounded(const Whole& total) {
    if (total.infinities != Digits{}) return *rounded(total.infinities, kNotFinite);
    return total.terms == 0 ? kSign : rounded(total.finite);
  }

 private:
  using Wide = __int128;
  static constexpr int kFraction = std::numeric_limits<T>::digits - 1, kGuard = 32, kDigit = 43;
  static constexpr int kCount = 21;  // The lowest bits of Digits count the terms that were cut.
  static constexpr std::int32_t kNotFinite = 2 * std::numeric_limits<T>::max_exponent - 1;
  static constexpr Bits kOne = Bits{1} << kFraction, kInfinity = kNotFinite * kOne, kSign = kInfinity + kOne;
  static_assert(kMaxRanks <= 1 << std::min(63 - kDigit, 126 - kFraction - kGuard - kCount), "no sum may overflow");
  static_assert(kMaxRanks < 1 << kCount);

  static Wide significand_of(Bits term) { return term % kOne + ((term & ~kSign) < kOne ? 0 : kOne); }
  static std::int64_t last_digit_of(Wide value) { return static_cast<std::int64_t>(value & ((Wide{1} << kDigit) - 1)); }

  // Afterwards only the highest digit can be negative.
  static void carry(AllDigits& digits) {
    for (std::size_t i = 0; i + 1 < digits.size(); ++i) {
      digits[i + 1] += digits[i] >> kDigit;
      digits[i] = last_digit_of(digits[i]);
    }
  }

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

// The buffers for one part of a vector after another.
template <class T>
class OrderlessSum {
 public:
  static constexpr std::size_t kMostBytes = 80 * KiB * sizeof(T);  // Of a part. Its digits then take under 2 MiB.

  // For a vector of so many bytes. Throws std::bad_alloc, but not for a short one.
  explicit OrderlessSum(std::size_t bytes) {
    const std::size_t count = std::min(bytes, kMostBytes) / sizeof(T);
    const std::size_t digits = std::max(count * sizeof(Digits), kFew * sizeof(Whole));
    const std::size_t needed = 2 * digits + count * (sizeof(T) + sizeof(Scale));
    if (needed > short_room_.size()) long_room_ = std::make_unique_for_overwrite<std::byte[]>(needed);
    const MutableBytes room(long_room_ ? long_room_.get() : short_room_.data(), needed);
    own_ = room.first(digits);
    totals_ = room.subspan(digits, digits);
    sums_ = room.subspan(2 * digits, count * sizeof(T));
    scales_ = room.last(count * sizeof(Scale));
  }
  OrderlessSum(const OrderlessSum&) = delete;
  OrderlessSum& operator=(const OrderlessSum&) = delete;

  // The sums of one part, which last until the next call. Over all ranks, maximize(own, all) takes the maximum of
  // 32-bit integers, and total(own, all) the sum of 64-bit ones. If either returns false, there are no sums.
  std::optional<Bytes> add(Bytes terms, auto maximize, auto total) {
    const std::size_t count = terms.size() / sizeof(T);
    if (count <= kFew) return add_whole(terms, total);
    for (std::size_t i = 0; i < count; ++i) set(own_, i, Fixed::scale_of(at<Bits>(terms, i)));
    if (!reduce(maximize, count * sizeof(Scale), scales_)) return std::nullopt;
    for (std::size_t i = 0; i < count; ++i) set(own_, i, Fixed::digits_of(at<Bits>(terms, i), at<Scale>(scales_, i)));
    if (!reduce(total, count * sizeof(Digits), totals_)) return std::nullopt;
    for (std::size_t i = 0; i < count; ++i) {
      if (const auto sum = Fixed::rounded(at<Digits>(totals_, i), at<Scale>(scales_, i)))
        set(sums_, i, *sum);
      else
        set(scales_, i, kInDoubt);
    }
    return settle_doubts(terms, total) ? std::optional<Bytes>(sums_.first(terms.size())) : std::nullopt;
  }

 private:
  using Fixed = FixedPoint<T>;
  using Bits = typename Fixed::Bits;
  using Digits = typename Fixed::Digits;
  using AllDigits = typename Fixed::AllDigits;
  using Whole = typename Fixed::Whole;
  using Scale = std::int32_t;
  static constexpr Scale kInDoubt = -1;
  static constexpr std::size_t kFew = 900 / sizeof(Whole);  // Two doubles. Their bytes cost less than a reduction.

  std::optional<Bytes> add_whole(Bytes terms, auto total) {
    const std::size_t count = terms.size() / sizeof(T);
    for (std::size_t i = 0; i < count; ++i) set(own_, i, Fixed::whole_of(at<Bits>(terms, i)));
    if (!reduce(total, count * sizeof(Whole), totals_)) return std::nullopt;
    for (std::size_t i = 0; i < count; ++i) set(sums_, i, Fixed::rounded(at<Whole>(totals_, i)));
    return sums_.first(terms.size());
  }

  // All ranks have the same totals, so they doubt the same elements.
  bool settle_doubts(Bytes terms, auto total) {
    const std::size_t count = terms.size() / sizeof(T), most = own_.size() / sizeof(AllDigits);
    for (std::size_t next = 0, settled = 0; next < count;) {
      std::size_t batch = 0;
      for (; next < count && batch < most; ++next)
        if (at<Scale>(scales_, next) == kInDoubt) set(own_, batch++, Fixed::all_digits_of(at<Bits>(terms, next)));
      if (batch > 0 && !reduce(total, batch * sizeof(AllDigits), totals_)) return false;
      for (std::size_t i = 0; i < batch; ++settled)
        if (at<Scale>(scales_, settled) == kInDoubt) set(sums_, settled, Fixed::rounded(at<AllDigits>(totals_, i++)));
    }
    return true;
  }

  bool reduce(auto how, std::size_t bytes, MutableBytes into) { return how(own_.first(bytes), into.first(bytes)); }
  template <class Element>
  static Element at(Bytes all, std::size_t i) {
    return load<Element>(&all[i * sizeof(Element)]);
  }
  static void set(MutableBytes all, std::size_t i, const auto& element) {
    std::memcpy(&all[i * sizeof element], &element, sizeof element);
  }

  alignas(std::int64_t) std::array<std::byte, 2560> short_room_{};
  std::unique_ptr<std::byte[]> long_room_;
  MutableBytes own_, totals_, sums_, scales_;
};

}  // namespace ferry
