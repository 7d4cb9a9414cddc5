// For ranks that have failing_heap.cpp preloaded.
#pragma once

#include <dlfcn.h>

#include "ferry.h"

namespace ferry::test {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kHeapCanFail = false;  // The sanitizers have a malloc of their own.
#else
inline constexpr bool kHeapCanFail = true;
#endif

inline long fail_allocations_after(long count, bool all) {
  static const auto fail_after = reinterpret_cast<long (*)(long, bool)>(dlsym(RTLD_DEFAULT, "fail_allocations_after"));
  return fail_after(count, all);
}

// The allocation after so many of the call's fails. With a negative number none does, and nothing need be preloaded.
ferry_status with_allocations(long count, auto call) {
  if (count < 0) return call();
  fail_allocations_after(count, false);
  const ferry_status status = call();
  fail_allocations_after(-1, false);
  return status;
}

}  // namespace ferry::test
