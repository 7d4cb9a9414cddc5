#pragma once

#include <signal.h>

#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

std::string signal_name(int number);  // "SIGKILL". Empty for one that does not usually end a process.

// Turns the signals that matter to a launcher into a readable descriptor. Must be made before any thread.
class Signals {
 public:
  Signals();
  int fd() const { return fd_.get(); }
  // The descriptor is not readable after either.
  int stop_request();       // The first signal that has asked us to stop, or 0.
  std::vector<int> take();  // All that have come since the last call, but for SIGCHLD.

 private:
  Fd fd_;
  int first_ = 0;
  std::vector<int> untaken_;
};

}  // namespace ferry
