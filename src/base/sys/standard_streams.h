// If a standard stream is closed, the next descriptor takes its number, and gets whatever the process prints.
#pragma once

#include <fcntl.h>

#include "base/sys/fd.h"

namespace ferry {

inline void fill_closed_standard_streams() {
  for (Fd null; (null = Fd(open("/dev/null", O_RDWR))) && null.get() <= STDERR_FILENO;) null.release();
}

}  // namespace ferry
