#include "memory/ops/store_once.h"

#include <algorithm>

namespace ferry {
namespace {

typedef std::uint64_t Widest __attribute__((vector_size(16)));
static_assert(sizeof(Widest) == sizeof(Pattern));

// Being volatile, the store is neither split, repeated nor made part of a call to the C library.
template <class Unit>
void store_unit(std::byte* to, const std::byte* from) {
  typedef Unit __attribute__((may_alias)) Aliasing;
  *reinterpret_cast<volatile Aliasing*>(to) = load<Unit>(from);
}

// Covers the range with the widest aligned stores. source(at) is where the bytes for `to + at` are.
template <class Source>
void store_units(std::byte* to, std::size_t bytes, Source source) {
  std::size_t at = 0;
  const auto step = [&]<class Unit>(Unit, bool wanted) {
    if (!wanted || bytes - at < sizeof(Unit)) return;
    store_unit<Unit>(to + at, source(at));
    at += sizeof(Unit);
  };
  const auto align = [&](auto unit) { step(unit, (std::uintptr_t(to + at) & sizeof unit) != 0); };
  const auto finish = [&](auto unit) { step(unit, true); };
  align(std::uint8_t{}), align(std::uint16_t{}), align(std::uint32_t{}), align(std::uint64_t{});
#pragma GCC unroll 4
  for (; bytes - at >= sizeof(Widest); at += sizeof(Widest)) store_unit<Widest>(to + at, source(at));
  finish(std::uint64_t{}), finish(std::uint32_t{}), finish(std::uint16_t{}), finish(std::uint8_t{});
}

}  // namespace

void store_once(std::byte* to, const std::byte* from, std::size_t bytes) {
  if (std::uintptr_t(to) - std::uintptr_t(from) < bytes)
    std::memmove(to, from, bytes);
  else
    store_units(to, bytes, [from](std::size_t at) { return from + at; });
}

void fill_bytes(const Pattern& pattern, std::byte* to, std::size_t bytes) {
  const Pattern twice[] = {pattern, pattern};
  store_units(to, bytes, [from = bytes_of(twice).data()](std::size_t at) { return from + at % sizeof(Pattern); });
}

Pattern pattern_from(Pattern pattern, std::uint64_t skipped) {
  std::rotate(pattern.begin(), pattern.begin() + skipped % sizeof pattern, pattern.end());
  return pattern;
}

}  // namespace ferry
