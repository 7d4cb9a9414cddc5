// If a standard stream is closed, the next descriptor takes its number, and gets whatever the process prints.
#pragma once

#include <fcntl.h>

#include "base/sys/fd.h"

namespace ferry {

// A program may close one at any time, so the library calls this before it takes a descriptor that it will write to.
// Moving the descriptor afterwards would be too late: another thread may have printed into it by then.
inline void fill_closed_standard_streams() {
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) {
    if (fcntl(stream, F_GETFD) >= 0) continue;
    if (Fd null(open("/dev/null", O_RDWR)); null.get() <= STDERR_FILENO) null.release();
  }
}

}  // namespace ferry
