#include "base/data/bounded_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/data/vectorised.h"

namespace ferry {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr std::size_t kAtATime = 256;

// Runs it with rounding to nearest, with subnormals, and without traps.
template <class Work>
void in_default_modes(Work work) {
  std::fenv_t callers{};
  std::fegetenv(&callers);
  std::fesetenv(FE_DFL_ENV);
  work();  // It begins with loads and ends with stores, which no compiler moves past those calls.
  std::fesetenv(&callers);
}

// Returns exactly what rounding has dropped (Knuth's two-sum), unless that is not finite.
double add(double& sum, double term) {
  const double before = std::exchange(sum, sum + term), taken = sum - before;
  return (before - (sum - taken)) + (term - taken);
}

double size_of(double dropped) { return std::max(0.0, std::abs(dropped)); }  // Of NaN, 0.

bool is_finite(double value) { return std::abs(value) < kInfinity; }

// An overflow loses everything. So where the loss is finite, `high` is infinite or NaN only as the exact sum is.
void add(BoundedSum& sum, double term) {
  const double zero_if_finite = 0 * sum.high + 0 * term;  // A condition of three parts would not be vectorised.
  const double dropped = add(sum.high, term), lost = size_of(add(sum.low, dropped));
  const double overflow = is_finite(dropped) ? 0 : kInfinity;
  sum.lost += lost + (zero_if_finite == 0 ? overflow : 0);
}

// The exact sum lies between two ends. Rounding is monotonic, so it gives what both of them give.
template <class T>
typename BoundedSums<T>::Bits rounded(BoundedSum sum) {
  using Bits = typename BoundedSums<T>::Bits;
  const double plain = sum.high, rest = std::abs(add(sum.high, sum.low));
  const double nearest = sum.low == 0 || !is_finite(plain) ? plain : sum.high;  // A low 0 would undo -0.
  double reach = 0;
  if constexpr (std::is_same_v<T, double>) {
    reach = sum.lost == 0 ? 0 : (rest + 2 * sum.lost) * (1 + 0x1p-50);
  } else {  // The ends are rounded twice, so they keep clear of the first rounding.
    reach = sum.lost == 0 && rest == 0 ? 0 : 2 * (rest + sum.lost) + std::abs(nearest) * 0x1p-51;
  }
  const bool is_between_ends = static_cast<T>(nearest - reach) == static_cast<T>(nearest + reach);
  const bool is_sure = is_finite(sum.lost) && (is_between_ends || !is_finite(plain));
  const T result = std::isnan(nearest) ? std::numeric_limits<T>::quiet_NaN() : static_cast<T>(nearest);
  return is_sure ? std::bit_cast<Bits>(result) : BoundedSums<T>::kInDoubt;
}

template <class T>
FERRY_VECTORISED void add_each(BoundedSum* __restrict sums, const T* __restrict terms, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) {
    BoundedSum sum{sums[i].high, sums[i].low, sums[i].lost};
    add(sum, terms[i]);
    sums[i].high = sum.high, sums[i].low = sum.low, sums[i].lost = sum.lost;
  }
}

template <class T, class Bits>
FERRY_VECTORISED void round_each(const BoundedSum* __restrict sums, Bits* __restrict into, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) into[i] = rounded<T>({sums[i].high, sums[i].low, sums[i].lost});
}

template <class Bits>
FERRY_VECTORISED bool has_any(const std::byte* results, std::size_t count, Bits wanted) {
  Bits found = 0;
  for (std::size_t i = 0; i < count; ++i) {
    Bits bits = 0;
    std::memcpy(&bits, results + i * sizeof bits, sizeof bits);
    found |= bits == wanted ? 1 : 0;
  }
  return found != 0;
}

}  // namespace

template <class T>
void BoundedSums<T>::add_terms(BoundedSum* sums, std::span<const T> terms) {
  in_default_modes([=] { add_each(sums, terms.data(), terms.size()); });
}

template <class T>
void BoundedSums<T>::add_sums(BoundedSum* sums, std::span<const BoundedSum> others) {
  in_default_modes([=] {
    for (std::size_t i = 0; i < others.size(); ++i) {
      add(sums[i], others[i].high);
      sums[i].lost += size_of(add(sums[i].low, others[i].low)) + others[i].lost;
    }
  });
}

template <class T>
void BoundedSums<T>::round(std::span<const BoundedSum> sums, std::byte* into) {
  in_default_modes([=] {
    std::array<Bits, kAtATime> some{};
    for (std::size_t i = 0; i < sums.size(); i += some.size()) {
      const std::size_t count = std::min(some.size(), sums.size() - i);
      round_each<T>(&sums[i], some.data(), count);
      std::memcpy(into + i * sizeof(Bits), some.data(), count * sizeof(Bits));
    }
  });
}

template <class T>
bool BoundedSums<T>::is_any_in_doubt(std::span<const std::byte> results) {
  return has_any(results.data(), results.size() / sizeof(Bits), kInDoubt);
}

template struct BoundedSums<float>;
template struct BoundedSums<double>;

}  // namespace ferry
