// Terms that are hard to add: ties, cancellation, subnormals, overflow, infinities, NaNs and zeros of both signs.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <random>
#include <type_traits>
#include <vector>

namespace ferry::test {

// The same for the same arguments.
template <class T>
std::vector<T> terms_of(std::uint64_t element, std::size_t count) {
  using Limits = std::numeric_limits<T>;
  using Bits = std::conditional_t<sizeof(T) == sizeof(double), std::uint64_t, std::uint32_t>;
  constexpr std::array kEdges{T{0},          Limits::denorm_min(), Limits::min(),
                              Limits::max(), Limits::infinity(),   Limits::quiet_NaN()};
  constexpr int kLeast = Limits::min_exponent - Limits::digits, kMost = Limits::max_exponent;
  std::mt19937_64 random(element);
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  const int kind = below(8), spread = 1 + below(3 * Limits::digits), edges = 1 + below(kEdges.size());
  const int top =
      std::array{kLeast + below(2 * spread), kMost - below(40), kLeast + below(kMost - kLeast)}.at(below(3));

  std::vector<T> terms;
  while (terms.size() < count) {
    const T sign = below(2) == 0 ? 1 : -1, fraction = static_cast<T>(random() | 1) * T{0x1p-64};
    if (kind == 0) {
      terms.push_back(std::bit_cast<T>(static_cast<Bits>(random())));
    } else if (kind == 1 || (kind == 2 && below(4) == 0)) {
      terms.push_back(sign * kEdges.at(below(edges)));
    } else if (kind == 3) {  // A tie, or next to one.
      terms.push_back(sign * std::ldexp(T{1}, top - 1 - (below(4) * Limits::digits) - (below(3) / 2)));
    } else if (kind == 4 && terms.size() % 3 == 1) {
      terms.push_back(-terms.back());
    } else if (kind == 5 && top % 8 == 0) {
      terms.push_back(-T{0});
    } else {
      terms.push_back(sign * std::ldexp(fraction, top - below(spread)));
    }
  }
  std::ranges::shuffle(terms, random);
  return terms;
}

}  // namespace ferry::test
