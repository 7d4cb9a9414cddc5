#pragma once

#include <signal.h>

#include <string>

#include "base/fd.h"

namespace ferry {

std::string signal_name(int number);  // "SIGKILL". Empty for one that does not usually end a process.

// Turns the signals that matter to a launcher into a readable descriptor. Must be made before any thread.
class Signals {
 public:
  Signals();
  int fd() const { return fd_.get(); }
  // The first signal that has asked us to stop, or 0. The descriptor is not readable afterwards.
  int stop_request();

 private:
  Fd fd_;
  int first_ = 0;
};

}  // namespace ferry
