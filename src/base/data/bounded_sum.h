// Adds floating-point numbers quickly, in doubles, and knows when the result is the exact sum, rounded once. It nearly
// always is, so the order and the grouping of the terms decide only which elements are left in doubt. Those are for
// orderless_sum.h. journal/small-losses.md has the alternatives.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

namespace ferry {

// While all terms are finite, their sum is high + low, to within twice `lost`.
struct BoundedSum {
  double high = -0.0, low = 0, lost = 0;
};

// No result depends on the caller's floating-point modes, which are kept, as are its flags.
template <class T>
struct BoundedSums {
  using Bits = std::conditional_t<sizeof(T) == sizeof(double), std::uint64_t, std::uint32_t>;
  static constexpr Bits kInDoubt = ~Bits{0};  // A NaN, and not the one that a sum gives.

  static void add_terms(BoundedSum* sums, std::span<const T> terms);
  static void add_sums(BoundedSum* sums, std::span<const BoundedSum> others);
  // Each becomes the bits of a T, or kInDoubt. `into` may be where the sums begin.
  static void round(std::span<const BoundedSum> sums, std::byte* into);
  static bool is_any_in_doubt(std::span<const std::byte> results);
};

extern template struct BoundedSums<float>;
extern template struct BoundedSums<double>;

}  // namespace ferry
