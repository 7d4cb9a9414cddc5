// Copies of the program's data, whose alignment is not ours to choose.
#pragma once

#include <algorithm>

#include "base/data/bytes.h"

namespace ferry {

// The C library and the kernel make long copies with one string instruction. On AMD's processors that is many times
// slower if the destination is just ahead of the source within their pages. That is common: it is so whenever the
// start of a segment is copied to a large buffer from malloc.
constexpr bool slows_string_copies(std::uintptr_t to, std::uintptr_t from) {
  const std::uintptr_t ahead = (to - from) % kPageBytes;
  return ahead > 0 && ahead < 64;
}

inline constexpr std::size_t kCopiedWithVectors = 2 * KiB;  // By the C library.

// The C library keeps aligned words whole if both sides are aligned. What a compiler puts in its place may not.
inline void* (*const volatile library_memmove)(void*, const void*, std::size_t) = std::memmove;

[[gnu::noinline]] inline void copy_in_short_steps(std::byte* to, const std::byte* from, std::size_t bytes) {
  const bool may_overwrite_source = std::uintptr_t(to) - std::uintptr_t(from) < bytes;
  const std::size_t step = may_overwrite_source ? bytes : kCopiedWithVectors;
  for (std::size_t at = 0; at < bytes; at += step) library_memmove(to + at, from + at, std::min(step, bytes - at));
}

// As memmove.
inline void copy_bytes(std::byte* to, const std::byte* from, std::size_t bytes) {
  if (bytes > kCopiedWithVectors && slows_string_copies(std::uintptr_t(to), std::uintptr_t(from)))
    copy_in_short_steps(to, from, bytes);
  else
    library_memmove(to, from, bytes);
}

}  // namespace ferry
