// Checks guard our own invariants, in production too. Bad input from a caller or a peer gets a status instead.
#pragma once

#include <cstdio>
#include <cstdlib>

#ifndef __FILE_NAME__  // Before GCC 12.
#define __FILE_NAME__ __FILE__
#endif
#define FERRY_CHECK(condition) ((condition) ? void() : ::ferry::broken_invariant(#condition, __FILE_NAME__, __LINE__))

namespace ferry {

[[noreturn, gnu::cold]] inline void broken_invariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "ferry: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ferry
