// How gets copy out of exposed memory. A rank may be storing there through a pointer, which takes no lock. So each
// aligned element is loaded by one instruction. memmove does that only if both sides are aligned.
#pragma once

#include "base/x.h"
#include "base/data/copy.h"
#include "memory/ops/aligned_units.h"

namespace ferry {

// Whether any copy of these bytes to an aligned place keeps their elements whole.
inline bool is_in_words(const std::byte* start, std::size_t bytes) { return (std::uintptr_t(start) | bytes) % 8 == 0; }

[[gnu::noinline]] inline void load_units(std::byte* to, const std::byte* from, std::size_t bytes) {
  for_each_unit(from, bytes, [=]<class Unit>(Unit, std::size_t at) {
    const Unit unit = load_unit<Unit>(from + at);
    std::memcpy(to + at, &unit, sizeof unit);
  });
}

[[gnu::target("avx2"), gnu::noinline]] inline void x_copy(std::byte* to, const std::byte* from, std::size_t bytes) {
  typedef char V __attribute__((vector_size(32), aligned(1)));
  for (std::size_t at = 0; at < bytes; at += 64) {
    if (at + 4096 < bytes) __builtin_prefetch(from + at + 4096, 0, 0);
    *(volatile V*)(to + at) = *(const V*)(from + at);
    *(volatile V*)(to + at + 32) = *(const V*)(from + at + 32);
  }
}
// As memmove.
inline void load_whole(std::byte* to, const std::byte* from, std::size_t bytes) {
  const bool may_overwrite_source = std::uintptr_t(to) - std::uintptr_t(from) < bytes;
  if (bytes == 65536 && X("COPY", 0)) return x_copy(to, from, bytes);
  if ((is_in_words(from, bytes) && is_in_words(to, bytes)) || may_overwrite_source)
    copy_bytes(to, from, bytes);
  else
    load_units(to, from, bytes);
}

}  // namespace ferry
