// What the ranks of a job that can have newcomers get from their launcher (lib/inputs/launcher_link.h): a socket that
// each calls at its first entry point, and a file in memory where they share the digests of their inputs.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

class EntryWatch {
 public:
  explicit EntryWatch(std::string name) : name_(std::move(name)) {}

  // For the environment of a process that is about to be started. Throws std::system_error.
  std::string setting(bool is_newcomer);
  // Call often. Returns the processes that have just come to their first entry point.
  std::vector<pid_t> take_arrivals();

 private:
  const std::string name_;
  Fd listener_, notes_;
};

}  // namespace ferry
