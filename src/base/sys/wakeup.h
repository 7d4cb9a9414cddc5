#pragma once

#include <sys/eventfd.h>

#include "base/sys/fd.h"

namespace ferry {

// A descriptor that any thread can make readable, to wake one that polls.
class Wakeup {
 public:
  int fd() const { return fd_.get(); }
  void signal() const { eventfd_write(fd_.get(), 1); }
  void clear() const {
    eventfd_t count;
    eventfd_read(fd_.get(), &count);
  }

 private:
  Fd fd_{or_throw(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
};

}  // namespace ferry
