// Temporary switches for measuring designs against each other.
#pragma once
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cstdint>
#include <cstdlib>
#define TRIAL(name) ([] { static const int v = getenv("X_" name) ? atoi(getenv("X_" name)) : 0; return v; }())
namespace ferry {
inline void trial_slice(int us, int policy = 0) {
  struct { std::uint32_t size, policy; std::uint64_t flags; std::int32_t nice; std::uint32_t priority; std::uint64_t runtime, deadline, period; } a{48, std::uint32_t(policy), 0, getpriority(PRIO_PROCESS, 0), 0, us * 1000ull, 0, 0};
  if (us || policy) syscall(SYS_sched_setattr, 0, &a, 0);
}
}
