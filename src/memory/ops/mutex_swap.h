// The part of a mutex's word that waiters change, and what Verb::swap_mutex does. lib/rma/mutex_word.h has the rest.
//
// From the highest bit down, a locked word has five bits that tell it from ordinary data, and then the mark. That says
// how long the holder is to stay away once it has unlocked. A free word is 0, so no mark outlasts its hold.
#pragma once

#include <algorithm>
#include <cstdint>

namespace ferry {

inline constexpr int kMutexMarkAt = 56, kMutexLockedAt = 59;
inline constexpr std::uint64_t kHighestMutexMark = 7;
inline constexpr std::uint64_t kMutexLocked = 0b10001;  // As a double, the word is then far too small to be a result.

constexpr bool is_locked_mutex(std::uint64_t word) { return word >> kMutexLockedAt == kMutexLocked; }
constexpr std::uint64_t mark_of(std::uint64_t word) {
  return is_locked_mutex(word) ? (word >> kMutexMarkAt) & kHighestMutexMark : 0;
}
constexpr std::uint64_t with_mark(std::uint64_t word, std::uint64_t mark) {
  return is_locked_mutex(word) ? (word & ~(kHighestMutexMark << kMutexMarkAt)) | mark << kMutexMarkAt : word;
}

// A compare-and-swap to which marks make no difference. If it fails, the word gets at least the mark of `value`.
constexpr std::uint64_t after_mutex_swap(std::uint64_t old, std::uint64_t expected, std::uint64_t value) {
  if (with_mark(old, 0) == with_mark(expected, 0)) return with_mark(value, 0);
  return with_mark(old, std::max(mark_of(old), mark_of(value)));
}

}  // namespace ferry
