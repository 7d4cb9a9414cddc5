// The codec alone: a packed write must do what the plain one does, bit for bit, with every instruction set.
#include "memory/ops/packing.h"

#include <gtest/gtest.h>

#include <cfenv>
#include <cmath>
#include <limits>
#include <random>

#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

using Buffer = std::vector<std::byte>;

template <class T>
class Packing : public testing::Test {
 protected:
  using Limits = std::numeric_limits<T>;
  static constexpr ferry_type kType = sizeof(T) == 8 ? FERRY_DOUBLE : FERRY_FLOAT;
  static constexpr int kLeastExponent = Limits::min_exponent - Limits::digits;

  void TearDown() override { packing::use(*packing::supported_instruction_sets().back()); }

  Action write_of(Verb verb, std::size_t count, int exponent) const {
    return {.bytes = std::uint32_t(count * sizeof(T)),
            .verb = verb,
            .type = kType,
            .flags = Action::exact,
            .quantum_exponent = exponent};
  }

  // Up to 2^bits quanta, with that many binary places below the quantum. Few places make many ties.
  std::vector<T> numbers(std::size_t count, int exponent, int bits, int places) {
    std::vector<T> values(count);
    for (T& value : values)
      value = std::ldexp(T(std::int64_t(random()) >> (63 - std::min(bits + places, 63))), exponent - places);
    return values;
  }

  std::vector<T> extremes(int exponent) const {
    const T quantum = std::ldexp(T{1}, exponent);
    std::vector<T> values{0,
                          Limits::denorm_min(),
                          Limits::min(),
                          Limits::max(),
                          Limits::infinity(),
                          Limits::quiet_NaN(),
                          Limits::signaling_NaN(),
                          quantum / 2,
                          quantum * T(1.5),
                          quantum};
    for (int power = Limits::digits - 3; power <= Limits::digits + 1; ++power) {
      const T edge = std::ldexp(quantum, power);
      values.insert(values.end(), {edge, std::nextafter(edge, T{0}), std::nextafter(edge, 2 * edge), edge - quantum / 2,
                                   edge - quantum});
    }
    for (std::size_t i = values.size(); i-- > 0;) values.push_back(-values[i]);
    return values;
  }

  static Buffer bytes(const std::vector<T>& values) {
    const Bytes view = std::as_bytes(std::span(values));
    return {view.begin(), view.end()};
  }

  // Returns the size of the packed payload, or 0 if it was not packed.
  std::size_t expect_same_effect(const Action& plain, const Buffer& payload, const Buffer& before) {
    Buffer expected = before;
    const Result result = apply(plain, payload, expected.data());
    std::optional<Buffer> first;
    for (const packing::InstructionSet* set : packing::supported_instruction_sets()) {
      SCOPED_TRACE(set->name);
      packing::use(*set);
      Action write = plain;
      Buffer packed = payload, scratch(payload.size());
      pack_in_place(write, packed.data(), scratch.data());
      packed = Buffer(packed.begin(), packed.begin() + write.payload_bytes());
      if (!first) first = packed;
      EXPECT_TRUE(packed == *first);
      EXPECT_TRUE(is_well_formed(write, packed));

      Buffer straight = before, by_copy = before;
      EXPECT_EQ(apply(write, packed, straight.data()), result);
      EXPECT_TRUE(straight == expected);
      const Unpacked copy(write, packed);
      EXPECT_EQ(apply(copy.action(), copy.payload(), by_copy.data()), result);
      EXPECT_TRUE(by_copy == expected);
    }
    return first->size() < payload.size() ? first->size() : 0;
  }

  std::mt19937_64 random{1};
};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(Packing, Types);

TYPED_TEST(Packing, KeepsTheEffectAtEveryWidthLengthAndQuantum) {
  using Limits = typename TestFixture::Limits;
  for (const int exponent : {-30, 0, 7, TestFixture::kLeastExponent, Limits::max_exponent - Limits::digits - 1})
    for (int bits = 0; bits <= Limits::digits + 1; ++bits)
      for (const Verb verb : {Verb::accumulate, Verb::put}) {
        const std::size_t count = 1 + this->random() % 1700;
        const int places = verb == Verb::put ? 0 : this->random() % 4;
        const auto terms = this->numbers(count, exponent, bits, places);
        const auto before = this->numbers(count, exponent, this->random() % (Limits::digits + 2), 2);
        const std::size_t size =
            this->expect_same_effect(this->write_of(verb, count, exponent), this->bytes(terms), this->bytes(before));
        if (count >= 512 && bits + 3 < Limits::digits && exponent != TestFixture::kLeastExponent) {
          EXPECT_GT(size, 0) << bits << " bits";
          EXPECT_LE(size, count * (bits + 2) / 8 + 200) << bits << " bits";
        }
      }
}

TYPED_TEST(Packing, KeepsTheEffectOfEveryExtremeOnEveryOther) {
  constexpr std::size_t kCount = 2048;
  for (const int exponent : {-10, TestFixture::kLeastExponent}) {
    const auto extremes = this->extremes(exponent);
    for (const TypeParam term : extremes)
      for (const Verb verb : {Verb::accumulate, Verb::put}) {
        auto terms = this->numbers(kCount, exponent, 5, 0), before = terms;
        std::ranges::copy(extremes, before.begin());
        std::ranges::copy(extremes, before.begin() + 512);
        std::fill_n(terms.begin(), 512, term);        // A group of its own,
        std::fill_n(terms.begin() + 512, 100, term);  // and one with ordinary numbers.
        EXPECT_GT(
            this->expect_same_effect(this->write_of(verb, kCount, exponent), this->bytes(terms), this->bytes(before)),
            0)
            << term;
      }
  }
}

TYPED_TEST(Packing, WarnsOfASumThatLeavesItsRangeAndOfNoOther) {
  const TypeParam limit = std::ldexp(TypeParam{1}, TestFixture::Limits::digits);
  for (const TypeParam old : {limit - 2, limit - 1, 1 - limit, -limit - 2})
    for (std::size_t at = 0; at < 40; ++at) {
      std::vector<TypeParam> terms(520, 1), before(520, 0);
      before[at * 13 + 12] = old;
      EXPECT_GT(
          this->expect_same_effect(this->write_of(Verb::accumulate, 520, 0), this->bytes(terms), this->bytes(before)),
          0);
    }
}

TYPED_TEST(Packing, KeepsTheEffectOfOverlappingRowsOfComplexNumbers) {
  for (const std::uint32_t length : {2, 14, 512, 1100}) {
    const std::uint32_t row = length * sizeof(TypeParam), count = 2400 / length;
    const ferry::Run runs[] = {{8, row + 16, row, count}, {0, row / 2, row, count}};
    Action write = this->write_of(Verb::accumulate, 2 * length * count, -3);
    write.type = sizeof(TypeParam) == 8 ? FERRY_COMPLEX_DOUBLE : FERRY_COMPLEX_FLOAT;
    write.runs = 2;
    Buffer payload(bytes_of(runs).begin(), bytes_of(runs).end());
    std::ranges::copy(this->bytes(this->numbers(2 * length * count, -3, 11, 2)), std::back_inserter(payload));
    EXPECT_GT(this->expect_same_effect(write, payload, this->bytes(this->numbers(10'000, -3, 11, 2))), 0);
  }
}

TYPED_TEST(Packing, IgnoresTheCallersRoundingMode) {
  const Buffer terms = this->bytes(this->numbers(1024, 0, 10, 3)), before = this->bytes(this->numbers(1024, 0, 10, 3));
  std::fesetround(FE_UPWARD);
  EXPECT_GT(this->expect_same_effect(this->write_of(Verb::accumulate, 1024, 0), terms, before), 0);
  std::fesetround(FE_TONEAREST);
}

TYPED_TEST(Packing, RefusesWhatIsMalformed) {
  Action write = this->write_of(Verb::accumulate, 1024, 0);
  Buffer good = this->bytes(this->numbers(1024, 0, 10, 0)), scratch(good.size());
  ASSERT_TRUE(pack_in_place(write, good.data(), scratch.data()));
  good.resize(write.payload_bytes());
  const auto is_refused = [&](auto change) {
    Action action = write;
    Buffer payload = good;
    change(action, payload);
    action.packed_bytes = payload.size();
    return !is_well_formed(action, payload);
  };
  EXPECT_FALSE(is_refused([](Action&, Buffer&) {}));
  EXPECT_TRUE(is_refused([](Action&, Buffer& payload) { payload.erase(payload.begin()); }));
  EXPECT_TRUE(is_refused([](Action&, Buffer& payload) { payload.insert(payload.begin(), 64, {}); }));
  EXPECT_TRUE(is_refused([](Action&, Buffer& payload) { payload.resize(8); }));
  EXPECT_TRUE(is_refused([](Action&, Buffer& payload) { payload.end()[-8] ^= std::byte{1}; })) << "the width";
  EXPECT_TRUE(is_refused([](Action&, Buffer& payload) { payload.end()[-7] |= std::byte{15}; })) << "the shift";
  EXPECT_TRUE(is_refused([](Action& action, Buffer&) { action.bytes *= 2; }));
  EXPECT_TRUE(is_refused([](Action& action, Buffer&) { action.flags = 0; }));
  EXPECT_TRUE(is_refused([](Action& action, Buffer&) { action.type = FERRY_INT64; }));
  EXPECT_TRUE(is_refused([](Action& action, Buffer&) { action.verb = Verb::get; }));
  EXPECT_TRUE(is_refused([](Action& action, Buffer&) { action.verb = Verb::reserve; }));
}

}  // namespace
}  // namespace ferry
