// What ferry uses of kernels after Linux 4.18, in a form that compiles against glibc 2.28 and that kernel's headers.
// Every caller has a way to do without, which tests/portability forces.
#pragma once

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <ctime>
#include <optional>

namespace ferry::newer_linux {

// Advice for madvise, which fails with EINVAL where it is unknown.
inline constexpr int kPopulateWrite = 23;  // Linux 5.14
inline constexpr int kCollapse = 25;       // Linux 6.1

// An option of a TCP socket, which fails with ENOPROTOOPT where it is unknown.
inline constexpr int kTcpRtoMaxMs = 44;  // Linux 6.15

// These fail with ENOSYS where they are unknown. Calls this new have the same number on x86, Arm, POWER and RISC-V.
inline int pidfd_open(pid_t pid) { return syscall(434, pid, 0); }  // Linux 5.3

// What waitpid has given to the parent of a process. Nothing before that, nor before Linux 6.15.
inline std::optional<int> wait_status_of(int pidfd) {
  constexpr std::uint64_t kAboutExit = 8;
  struct {
    std::uint64_t mask = kAboutExit, control_group = 0;
    std::array<std::uint32_t, 11> ids{};
    std::int32_t wait_status = 0;
  } info;
  if (ioctl(pidfd, _IOWR(0xFF, 11, info), &info) != 0 || (info.mask & kAboutExit) == 0) return std::nullopt;
  return info.wait_status;
}

inline int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec& timeout) {  // Linux 5.11
  return syscall(441, epoll, events, room, &timeout, nullptr, std::size_t{0});
}

}  // namespace ferry::newer_linux
