// Lets a thread that mostly sleeps take a core from one that computes, without any privilege.
//
// Since Linux 6.12 a thread may ask for a short time slice. It gets no larger share of a core for that, but when it
// wakes, it displaces a thread with a longer slice at once. Older kernels accept the request and ignore it. Those
// before 6.6 favour a thread that wakes anyway.
//
// A yield costs a thread the rest of its slice. So of two that poll on one core, one with a short slice gets some 30
// turns for each of the other's. A thread should have one only while it mostly sleeps.
#pragma once

#include <sched.h>
#include "x.h"
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <optional>

#include "base/time/clock.h"

namespace ferry {

inline constexpr Duration kShortSlice = 100us;  // The shortest that Linux grants.

// The kernel's sched_attr, which glibc declares only from 2.41 on.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;  // A kernel without short slices reports 0.
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// Thread 0 is the caller.
inline std::optional<SchedulingAttributes> scheduling_of(pid_t thread) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, thread, &attributes, sizeof attributes, 0) != 0) return std::nullopt;
  return attributes;
}

// For the calling thread, and those that it starts later. Its nice value stays, and so does a policy that the user
// has chosen. A refusal costs only time.
inline void ask_for_short_slices(bool wanted = true) {
  std::optional<SchedulingAttributes> attributes = scheduling_of(0);
  if (!attributes || attributes->policy != SCHED_OTHER) return;
  attributes->slice_ns = wanted ? XS(SLICE, 100) * 1000 : 0;
  syscall(SYS_sched_setattr, 0, &*attributes, 0);
}

}  // namespace ferry
