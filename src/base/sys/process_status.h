// What Linux says of another process. This reads /proc/PID/status, because /proc/PID/stat waits while the process is
// in execve, which may be waiting for a disk.
#pragma once

#include <sys/types.h>

#include <cstdlib>
#include <string>

#include "base/sys/files.h"

namespace ferry {

// Such as "T (stopped)" for "State". Empty if the process has gone or is hidden.
inline std::string status_field(pid_t pid, const std::string& name) {
  const std::string status = contents_of("/proc/" + std::to_string(pid) + "/status").value_or("");
  const std::string label = '\n' + name + ":\t";
  const std::size_t found = status.find(label);
  if (found == std::string::npos) return "";
  const std::size_t start = found + label.size();
  return status.substr(start, status.find('\n', start) - start);
}

// 0 if it has none, or that is not known.
inline pid_t parent_of(pid_t pid) {
  return static_cast<pid_t>(std::strtol(status_field(pid, "PPid").c_str(), nullptr, 10));
}

}  // namespace ferry
