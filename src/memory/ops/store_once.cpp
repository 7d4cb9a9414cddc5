#include "base/x.h"
#include "memory/ops/store_once.h"

#include <emmintrin.h>
#include <algorithm>

#include "memory/ops/aligned_units.h"

namespace ferry {
namespace {

static_assert(sizeof(WidestUnit) == sizeof(Pattern));

// source(at) is where the bytes for `to + at` are.
template <class Source>
void store_units(std::byte* to, std::size_t bytes, Source source) {
  for_each_unit(to, bytes, [&]<class Unit>(Unit, std::size_t at) { store_unit(to + at, load<Unit>(source(at))); });
}

}  // namespace

void store_once(std::byte* to, const std::byte* from, std::size_t bytes) {
  if (std::uintptr_t(to) - std::uintptr_t(from) < bytes)
    std::memmove(to, from, bytes);
  else if (bytes >= 128 * KiB && (std::uintptr_t(to) | bytes) % 64 == 0 && (X("STREAM", 0) || X("FETCH", 0))) {
    if (X("STREAM", 0)) {
      for (std::size_t at = 0; at < bytes; at += 16) _mm_stream_si128((__m128i*)(to + at), _mm_loadu_si128((const __m128i*)(from + at)));
      _mm_sfence();
    } else for (std::size_t at = 0; at < bytes; at += 64) {
      __builtin_prefetch(to + at + 2048, 1);
      for (int i = 0; i < 64; i += 16) store_unit(to + at + i, load<WidestUnit>(from + at + i));
    }
  } else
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
