#include "memory/ops/store_once.h"
#include "x.h"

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
  else if (!x_copy(XS(STORE, 0), to, from, bytes))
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
