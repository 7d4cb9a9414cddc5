#pragma once
#include <cstdlib>
#include <cstring>
#define XK(name)                                                     \
  ([] {                                                              \
    static const bool on = getenv("X") && strstr(getenv("X"), name); \
    return on;                                                       \
  }())
#include <sched.h>
inline void xpin(unsigned node, unsigned nodes) {
  cpu_set_t s;
  CPU_ZERO(&s);
  unsigned per = 32 / nodes, w = XK("wide") ? 8 : per;
  for (unsigned i = 0; i < w; ++i) CPU_SET(node * per / w * w + i, &s);
  sched_setaffinity(0, sizeof s, &s);
}
