// Covers a range of exposed memory with the widest aligned loads or stores, so that none splits an aligned element.
#pragma once

#include "base/data/bytes.h"

namespace ferry {

typedef std::uint64_t WidestUnit __attribute__((vector_size(16)));

// Being volatile, an access is neither split, repeated nor made part of a call to the C library.
template <class Unit>
Unit load_unit(const std::byte* from) {
  typedef Unit __attribute__((may_alias)) Aliasing;
  return *reinterpret_cast<const volatile Aliasing*>(from);
}

template <class Unit>
void store_unit(std::byte* to, Unit value) {
  typedef Unit __attribute__((may_alias)) Aliasing;
  *reinterpret_cast<volatile Aliasing*>(to) = value;
}

// Calls visit(a zero of the unit's type, its distance from `start`), in ascending order.
template <class Visit>
void for_each_unit(const std::byte* start, std::size_t bytes, Visit visit) {
  std::size_t at = 0;
  const auto step = [&](auto unit, bool wanted) {
    if (!wanted || bytes - at < sizeof unit) return;
    visit(unit, at);
    at += sizeof unit;
  };
  const auto align = [&](auto unit) { step(unit, (std::uintptr_t(start + at) & sizeof unit) != 0); };
  const auto finish = [&](auto unit) { step(unit, true); };
  align(std::uint8_t{}), align(std::uint16_t{}), align(std::uint32_t{}), align(std::uint64_t{});
#pragma GCC unroll 4
  for (; bytes - at >= sizeof(WidestUnit); at += sizeof(WidestUnit)) visit(WidestUnit{}, at);
  finish(std::uint64_t{}), finish(std::uint32_t{}), finish(std::uint16_t{}), finish(std::uint8_t{});
}

}  // namespace ferry
