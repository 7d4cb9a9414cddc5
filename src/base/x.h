// Switches for trials.
#pragma once
#include <sched.h>
#include <cstdlib>
#define XS(name, otherwise) ([] { static const long v = getenv(name) ? atol(getenv(name)) : (otherwise); return v; }())
inline void x_pin(int core) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(core % 32, &s); sched_setaffinity(0, sizeof s, &s); }
