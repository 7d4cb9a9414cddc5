#include "inspect/processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/sys/files.h"

namespace ferry::inspect {

std::optional<Process> find_process(pid_t pid) {
  const std::string line = contents_of(fmt::format("/proc/{}/stat", pid)).value_or("");
  const std::size_t open = line.find('('), close = line.rfind(')');
  if (close == line.npos) return {};
  char state = 0;
  pid_t parent = 0;
  std::istringstream(line.substr(close + 1)) >> state >> parent;
  return Process{pid, parent, line.substr(open + 1, close - open - 1), state == 'T' || state == 't'};
}

std::vector<Process> own_processes() {
  std::vector<Process> processes;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t pid = std::atoi(name.c_str());
    struct stat about;
    if (pid > 0 && stat(("/proc/" + name).c_str(), &about) == 0 && about.st_uid == geteuid())
      if (auto process = find_process(pid)) processes.push_back(std::move(*process));
  }
  return processes;
}

Fd open_memory_file(pid_t pid, const std::string& name) {
  const std::filesystem::path folder = fmt::format("/proc/{}/fd", pid);
  std::error_code ignored;
  for (const std::string& number : list_folder(folder))
    if (read_symlink(folder / number, ignored) == "/memfd:" + name + " (deleted)")
      if (Fd file{open((folder / number).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)}) return file;
  return {};
}

}  // namespace ferry::inspect
