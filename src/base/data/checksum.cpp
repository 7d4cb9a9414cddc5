#include "base/data/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace ferry {

// Both are checksum_wide.cpp.
std::uint64_t checksum_with_avx2(const void* data, std::size_t bytes);
std::uint64_t checksum_with_avx512f(const void* data, std::size_t bytes);

std::uint64_t checksum_of(Bytes bytes) {
#ifdef FERRY_WIDE_CHECKSUMS
  if (bytes.size() >= KiB) {
    if (__builtin_cpu_supports("avx512f")) return checksum_with_avx512f(bytes.data(), bytes.size());
    if (__builtin_cpu_supports("avx2")) return checksum_with_avx2(bytes.data(), bytes.size());
  }
#endif
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace ferry
