// Sleeping on a word of memory that processes share.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "base/time/clock.h"

namespace ferry {

// May return early, for no reason.
inline void sleep_while(std::atomic<std::uint32_t>& word, std::uint32_t value, Duration limit) {
  const timespec timeout{limit / 1s, (limit % 1s).count()};
  syscall(SYS_futex, &word, FUTEX_WAIT, value, &timeout, nullptr, 0);
}

inline void wake_all(std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace ferry
