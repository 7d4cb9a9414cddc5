// The arithmetic of a floating-point allreduce, against the processor's.
#include "base/data/orderless_sum.h"

#include <gtest/gtest.h>

#include <cfenv>
#include <cmath>
#include <random>
#include <vector>

#include "base/data/bounded_sum.h"
#include "support/float_terms.h"

namespace ferry {
namespace {

template <class T>
class Orderless : public testing::Test {
 protected:
  using Fixed = FixedPoint<T>;
  using Bits = typename Fixed::Bits;

  // As if `times` ranks had each term.
  static Bits sum_of(const std::vector<T>& terms, std::int64_t times = 1) {
    std::int32_t scale = 0;
    for (const T term : terms) scale = std::max(scale, Fixed::scale_of(std::bit_cast<Bits>(term)));
    const auto total_of = [&](auto digits_of) {
      decltype(digits_of(0)) total{};
      for (const T term : terms) {
        const auto digits = digits_of(std::bit_cast<Bits>(term));
        for (std::size_t i = 0; i < total.size(); ++i) total[i] += times * digits[i];
      }
      return total;
    };
    const auto sum = Fixed::rounded(total_of([&](Bits term) { return Fixed::digits_of(term, scale); }), scale);
    return sum ? *sum : Fixed::rounded(total_of(Fixed::all_digits_of));
  }
  static Bits whole_sum_of(const std::vector<T>& terms) {
    typename Fixed::Whole total{};
    for (const T term : terms) {
      const auto whole = Fixed::whole_of(std::bit_cast<Bits>(term));
      std::ranges::transform(total.finite, whole.finite, total.finite.begin(), std::plus{});
      std::ranges::transform(total.infinities, whole.infinities, total.infinities.begin(), std::plus{});
      total.terms += whole.terms;
    }
    return Fixed::rounded(total);
  }
  // As if nodes had so many of the terms each.
  static Bits bounded_sum_of(const std::vector<T>& terms, std::size_t each) {
    BoundedSum total;
    for (std::size_t first = 0; first < terms.size(); first += each) {
      BoundedSum node;
      for (std::size_t i = first; i < std::min(first + each, terms.size()); ++i)
        BoundedSums<T>::add_terms(&node, {&terms[i], 1});
      BoundedSums<T>::add_sums(&total, {&node, 1});
    }
    Bits sum = 0;
    BoundedSums<T>::round({&total, 1}, std::as_writable_bytes(std::span(&sum, 1)).data());
    return sum;
  }
  static Bits bits(T sum) { return std::bit_cast<Bits>(std::isnan(sum) ? std::numeric_limits<T>::quiet_NaN() : sum); }
  std::uint64_t draw() { return random_(); }
  T any() { return std::bit_cast<T>(static_cast<Bits>(draw())); }

 private:
  std::mt19937_64 random_{sizeof(T)};  // NOLINT(bugprone-random-generator-seed): a failure must repeat.
};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(Orderless, Types);

TYPED_TEST(Orderless, TwoTermsAtTheEdgesGiveWhatPlusGives) {
  using Limits = std::numeric_limits<TypeParam>;
  std::vector<TypeParam> edges;
  for (const TypeParam edge : {TypeParam{0}, TypeParam{1}, Limits::epsilon() / 2, Limits::epsilon() / 4, Limits::min(),
                               Limits::denorm_min(), Limits::max(), Limits::infinity(), Limits::quiet_NaN()})
    for (const TypeParam near : {edge, std::nextafter(edge, TypeParam{0}), std::nextafter(edge, Limits::infinity())})
      edges.insert(edges.end(), {near, -near});
  for (const TypeParam a : edges)
    for (const TypeParam b : edges) ASSERT_EQ(this->sum_of({a, b}), this->bits(a + b)) << a << " + " << b;
}

TYPED_TEST(Orderless, AnyTwoTermsGiveWhatPlusGives) {
  for (int i = 0; i < 300000; ++i) {
    int exponent = 0, unused = 0;
    const TypeParam a = this->any();
    std::frexp(a, &exponent);
    const TypeParam b = std::ldexp(std::frexp(this->any(), &unused), exponent - i % 130);
    ASSERT_EQ(this->sum_of({a, b}), this->bits(a + b)) << a << " + " << b;
  }
}

TYPED_TEST(Orderless, ManyTermsAreRoundedOnce) {
  for (int i = 0; i < 3000; ++i) {
    std::vector<TypeParam> terms(100);
    __int128 exact = 0;
    for (TypeParam& term : terms) {
      const auto whole = static_cast<std::int64_t>(this->draw());
      term = static_cast<TypeParam>(whole >> this->draw() % 64);
      exact += static_cast<__int128>(term);
    }
    ASSERT_EQ(this->sum_of(terms), this->bits(static_cast<TypeParam>(exact)));
  }
}

TYPED_TEST(Orderless, EveryWayOfAddingGivesTheSameBitsOrDoubts) {
  for (std::uint64_t element = 0; element < 100000; ++element) {
    const auto terms = test::terms_of<TypeParam>(element, 1 + this->draw() % 9);
    const auto expected = this->sum_of(terms), bounded = this->bounded_sum_of(terms, 1 + this->draw() % 5);
    ASSERT_EQ(this->whole_sum_of(terms), expected) << element;
    ASSERT_TRUE(bounded == expected || bounded == BoundedSums<TypeParam>::kInDoubt) << element;
  }
}

TYPED_TEST(Orderless, UsualTermsLeaveHardlyAnyDoubt) {
  int doubts = 0;
  for (int i = 0; i < 10000; ++i) {
    std::vector<TypeParam> terms(16);
    for (TypeParam& term : terms)
      term = std::ldexp(static_cast<TypeParam>(static_cast<std::int64_t>(this->draw())), -(this->draw() % 100));
    doubts += this->bounded_sum_of(terms, 4) == BoundedSums<TypeParam>::kInDoubt;
  }
  EXPECT_LT(doubts, 10);
}

TYPED_TEST(Orderless, BoundedSumsNeitherHeedNorChangeTheCallersModes) {
  const std::vector<TypeParam> terms{1, std::numeric_limits<TypeParam>::epsilon() / 4};
  std::fesetround(FE_UPWARD);
  std::feclearexcept(FE_ALL_EXCEPT);
  const auto sum = this->bounded_sum_of(terms, 2);
  EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), 0);
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(sum, this->bits(1));
}

TYPED_TEST(Orderless, TheLargestJobOverflowsNoDigit) {
  const TypeParam full = std::nextafter(TypeParam{2}, TypeParam{0});
  for (const TypeParam term : {full, -full}) EXPECT_EQ(this->sum_of({term}, kMaxRanks), this->bits(term * kMaxRanks));
}

}  // namespace
}  // namespace ferry
