// What ferry uses of kernels after Linux 4.18, in a form that compiles against glibc 2.28 and that kernel's headers.
// Every caller has a way to do without, which tests/portability forces.
#pragma once

#include <sys/epoll.h>
#include <unistd.h>

#include <ctime>

namespace ferry::newer_linux {

// Advice for madvise, which fails with EINVAL where it is unknown.
inline constexpr int kPopulateWrite = 23;  // Linux 5.14
inline constexpr int kCollapse = 25;       // Linux 6.1

// An option of a TCP socket, which fails with ENOPROTOOPT where it is unknown.
inline constexpr int kTcpRtoMaxMs = 44;  // Linux 6.15

// These fail with ENOSYS where they are unknown. Calls this new have the same number on x86, Arm, POWER and RISC-V.
inline int pidfd_open(pid_t pid) { return syscall(434, pid, 0); }  // Linux 5.3

inline int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec& timeout) {  // Linux 5.11
  return syscall(441, epoll, events, room, &timeout, nullptr, std::size_t{0});
}

}  // namespace ferry::newer_linux
