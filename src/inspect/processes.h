// What the kernel says about other processes of this user.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/sys/fd.h"

namespace ferry::inspect {

struct Process {
  pid_t pid, parent;
  std::string name;
  bool stopped;  // By a signal or a debugger.
};

std::optional<Process> find_process(pid_t pid);
std::vector<Process> own_processes();

// The process's anonymous memory file of that name, for reading only. Empty if it has none.
Fd open_memory_file(pid_t pid, const std::string& name);

}  // namespace ferry::inspect
