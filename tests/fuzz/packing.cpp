// Packed data. Any bytes that pass the check can be applied, and any numbers that are packed keep their effect.
#include "memory/ops/packing.h"

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cmath>

#include "base/debug/check.h"
#include "memory/ops/arithmetic.h"

namespace ferry::fuzz {
namespace {

using Buffer = std::vector<std::byte>;

// Mostly small multiples of the quantum, since arbitrary bytes would never pack.
template <class T>
Buffer numbers(FuzzedDataProvider& input, const Action& write) {
  std::vector<T> values(write.bytes / sizeof(T));
  const int spread = input.ConsumeIntegralInRange(-4, 50);
  const std::uint64_t seed = input.ConsumeIntegral<std::uint8_t>();
  for (std::size_t i = 0; i < values.size(); ++i)
    values[i] = std::ldexp(T(std::int8_t(scramble(seed + i))), write.quantum_exponent + spread);
  for (int odd = input.ConsumeIntegralInRange(0, 4); odd > 0; --odd)
    input.ConsumeData(&values[input.ConsumeIntegralInRange<std::size_t>(0, values.size() - 1)], sizeof(T));
  const Bytes bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

bool has_same_effect(const Action& one, Bytes its_payload, const Action& other, Bytes payload, Buffer memory) {
  Buffer twin = memory;
  return apply(one, its_payload, memory.data()) == apply(other, payload, twin.data()) && memory == twin;
}

// The other tests are built by gcc, and the loop that saves the old bytes is not the same for clang.
bool saves_old_bytes(const Action& write, const Buffer& terms, const Buffer& memory) {
  static BeforeImage before;
  before.size = 0;
  Buffer sums = memory;
  add_elements(write, sums.data(), terms.data(), terms.size(), &before);
  return std::ranges::equal(Bytes(before.bytes, before.size), memory);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const ferry_type type = input.ConsumeBool() ? FERRY_DOUBLE : FERRY_FLOAT;
  const Action plain{.bytes = std::uint32_t(size_of(type) * input.ConsumeIntegralInRange(1, 1600)),
                     .verb = input.ConsumeBool() ? Verb::put : Verb::accumulate,
                     .type = std::uint8_t(type),
                     .flags = Action::exact,
                     .quantum_exponent = input.ConsumeIntegralInRange(-1100, 1100)};
  const auto draw = [&] { return type == FERRY_DOUBLE ? numbers<double>(input, plain) : numbers<float>(input, plain); };
  const Buffer terms = draw(), memory = draw();
  FERRY_CHECK(saves_old_bytes(plain, terms, memory));

  Action write = plain;
  Buffer packed(terms.size());
  if (!pack(write, terms.data(), packed.data())) return 0;
  packed.resize(write.packed_bytes);
  FERRY_CHECK(is_well_formed(write, packed) && has_same_effect(write, packed, plain, terms, memory));

  // The descriptors are at the end.
  while (input.remaining_bytes() > 0 && packed.size() > 1) {
    const auto at =
        packed.end() - input.ConsumeIntegralInRange<std::size_t>(1, std::min<std::size_t>(packed.size(), 99));
    if (input.ConsumeIntegralInRange(0, 7) == 7)
      packed.erase(at);
    else
      *at = std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
  const Buffer damaged = packed;  // With no spare room, so that the sanitizer sees a read past its end.
  write.packed_bytes = damaged.size();
  const Unpacked copy(write, damaged);  // Even unchecked, it must stay within bounds.
  if (is_well_formed(write, damaged))
    FERRY_CHECK(has_same_effect(write, damaged, copy.action(), copy.payload(), memory));
  return 0;
}

}  // namespace ferry::fuzz
