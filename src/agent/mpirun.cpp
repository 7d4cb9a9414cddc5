#include "agent/mpirun.h"

#include <poll.h>
#include <signal.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/config/other_launchers.h"
#include "base/sys/files.h"
#include "base/sys/process_status.h"
#include "net/local.h"

namespace ferry {
namespace {

// It is the nearest ancestor without the variables that it gives to what it starts.
pid_t mpirun_above(pid_t rank) {
  for (pid_t pid = parent_of(rank); pid != 0; pid = parent_of(pid)) {
    std::ifstream environment("/proc/" + std::to_string(pid) + "/environ");
    bool is_known = false, is_below = false;
    for (std::string entry; std::getline(environment, entry, '\0'); is_known = true)
      for (const std::string name : kVariablesOfMpirun) is_below |= entry.starts_with(name + '=');
    if (!is_below) return is_known ? pid : 0;
  }
  return 0;
}

bool reads_our_errors(pid_t pid) {
  const std::filesystem::path descriptors = "/proc/" + std::to_string(pid) + "/fd";
  std::error_code ignored;
  const std::filesystem::path ours = std::filesystem::read_symlink("/proc/self/fd/2", ignored);
  for (const std::string& name : list_folder(descriptors))
    if (!ours.empty() && std::filesystem::read_symlink(descriptors / name, ignored) == ours) return true;
  return false;
}

}  // namespace

Mpirun::Mpirun() {
  ucred rank{};
  socklen_t size = sizeof rank;
  if (is_under_mpirun() && getsockopt(kLifelineFd, SOL_SOCKET, SO_PEERCRED, &rank, &size) == 0)
    pid_ = mpirun_above(rank.pid);
  // MPICH's process leaves a machine once it has nothing left to read there, though the job may go on.
  if (std::getenv(kVariableOfMpich) != nullptr && !reads_our_errors(pid_)) pid_ = 0;
}

bool Mpirun::has_gone() const {
  pollfd output{.fd = STDERR_FILENO};
  return pid_ != 0 && kill(pid_, 0) < 0 && errno == ESRCH && poll(&output, 1, 0) == 1;
}

}  // namespace ferry
