#include "inspect/processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <sstream>

namespace ferry::inspect {
namespace {

namespace fs = std::filesystem;

// Calls visit(path) until it returns false. A process may end at any moment, and its folder with it.
template <class Visit>
void for_each_entry(const std::string& folder, Visit visit) {
  std::error_code error;
  for (fs::directory_iterator at(folder, error); !error && at != fs::directory_iterator(); at.increment(error))
    if (!visit(at->path())) return;
}

}  // namespace

std::optional<Process> find_process(pid_t pid) {
  const Fd file(open(fmt::format("/proc/{}/stat", pid).c_str(), O_RDONLY | O_CLOEXEC));
  char buffer[256];
  const std::string line(buffer, std::max<ssize_t>(read(file.get(), buffer, sizeof buffer), 0));
  const std::size_t open = line.find('('), close = line.rfind(')');
  if (close == line.npos) return {};
  char state = 0;
  pid_t parent = 0;
  std::istringstream(line.substr(close + 1)) >> state >> parent;
  return Process{pid, parent, line.substr(open + 1, close - open - 1), state == 'T' || state == 't'};
}

std::vector<Process> own_processes() {
  std::vector<Process> processes;
  for_each_entry("/proc", [&](const fs::path& folder) {
    const pid_t pid = std::atoi(folder.filename().c_str());
    struct stat about;
    if (pid > 0 && stat(folder.c_str(), &about) == 0 && about.st_uid == geteuid())
      if (auto process = find_process(pid)) processes.push_back(std::move(*process));
    return true;
  });
  return processes;
}

Fd open_memory_file(pid_t pid, const std::string& name) {
  Fd file;
  for_each_entry(fmt::format("/proc/{}/fd", pid), [&](const fs::path& link) {
    std::error_code ignored;
    if (fs::read_symlink(link, ignored) == "/memfd:" + name + " (deleted)")
      file = Fd(open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    return !file;
  });
  return file;
}

}  // namespace ferry::inspect
