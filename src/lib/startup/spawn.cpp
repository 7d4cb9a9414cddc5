#include "lib/startup/spawn.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <sys/wait.h>

#include <filesystem>
#include <stdexcept>
#include <vector>

#include "base/sys/programs.h"
#include "net/local.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr int kFirstFree = kRankListenerFd + 1;

std::string find_agent(const Settings& settings) {
  if (!settings.agent.empty()) {
    if (!is_program(settings.agent)) throw std::runtime_error("FERRY_AGENT=" + settings.agent + " is not a program");
    return fs::absolute(settings.agent);
  }
  std::vector<fs::path> folders;
  if (Dl_info library; dladdr(reinterpret_cast<void*>(&find_agent), &library) && library.dli_fname) {
    const fs::path folder = fs::path(library.dli_fname).parent_path();
    folders = {folder / "../bin", folder / "../../bin"};  // From lib, or from lib/ARCHITECTURE.
  }
  folders.emplace_back(FERRY_INSTALLED_PROGRAMS);

  for (const fs::path& folder : folders)
    if (is_program(folder / "ferry-agent")) return fs::absolute(folder / "ferry-agent");
  if (const std::string found = find_program("ferry-agent"); !found.empty()) return fs::absolute(found);
  throw std::runtime_error("ferry-agent is neither beside libferry nor in PATH; set FERRY_AGENT to its path");
}

// A copy that the child's descriptors 3 and 4 cannot overwrite.
Fd out_of_the_way(Fd fd) { return Fd(or_throw(fcntl(fd.get(), F_DUPFD_CLOEXEC, kFirstFree), "no descriptor is free")); }

// A child inherits the processors of the thread that starts it.
class WiderAffinity {
 public:
  explicit WiderAffinity(bool wanted) {
    cpu_set_t wider;
    if (!wanted || sched_getaffinity(0, sizeof own_, &own_) != 0 ||
        sched_getaffinity(getppid(), sizeof wider, &wider) != 0)
      return;
    CPU_OR(&wider, &wider, &own_);
    changed_ = sched_setaffinity(0, sizeof wider, &wider) == 0;
  }
  ~WiderAffinity() {
    if (changed_) sched_setaffinity(0, sizeof own_, &own_);
  }

 private:
  cpu_set_t own_;
  bool changed_ = false;
};

// The agent outlives this rank and must not be its child, which the program might reap or leave a zombie. A second
// fork would copy the page tables of a large process, and upsets RDMA drivers; so a shell starts the agent and exits.
// The agent stays in our process group, where the launcher's signals find it.
void start_detached(const std::string& program, const Fd& lifeline, const Fd& listener) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, lifeline.get(), kLifelineFd);
  posix_spawn_file_actions_adddup2(&files, listener.get(), kRankListenerFd);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  // One by one, because glibc has had a call that closes them all only since 2.34. One that has gone is no error.
  // fs::directory_iterator would end the process if an allocation failed.
  if (DIR* folder = opendir("/proc/self/fd")) {
    while (const dirent* entry = readdir(folder))
      if (const int fd = std::atoi(entry->d_name); fd >= kFirstFree) posix_spawn_file_actions_addclose(&files, fd);
    closedir(folder);
  }

  // A warning to our process group is held back until the shell ignores it, for the agent too.
  sigset_t warnings, all;
  sigemptyset(&warnings);
  for (const int number : {SIGHUP, SIGTERM, SIGUSR1, SIGUSR2}) sigaddset(&warnings, number);
  sigfillset(&all);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &warnings);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  const char* arguments[] = {"sh", "-c", "trap '' HUP TERM USR1 USR2; \"$0\" &", program.c_str(), nullptr};
  pid_t shell;
  const int error = posix_spawn(&shell, "/bin/sh", &files, &attributes, const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error) throw std::system_error(error, std::generic_category(), "cannot start " + program);

  int status = 0;  // Stays 0 if the program ignores SIGCHLD, or reaps the shell itself.
  while (waitpid(shell, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0) throw std::runtime_error("cannot start " + program);
}

}  // namespace

Fd spawn_agent(const Settings& settings, const std::string& socket_name, bool on_parents_cores) {
  const std::string program = find_agent(settings);
  const Fd listener = out_of_the_way(listen_for_ranks(socket_name));
  auto [ours, far_end] = make_lifeline();
  const Fd theirs = out_of_the_way(std::move(far_end));
  const WiderAffinity affinity(on_parents_cores);
  start_detached(program, theirs, listener);
  return std::move(ours);
}

void print_profile(const Settings& settings, const std::string& folder) {
  const std::string program = fs::path(find_agent(settings)).replace_filename("ferry");
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  const char* arguments[] = {"ferry", "profile", "--wait", "2s", folder.c_str(), nullptr};
  pid_t child;
  const int error = posix_spawn(&child, program.c_str(), &files, nullptr, const_cast<char**>(arguments), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error) throw std::system_error(error, std::generic_category(), "cannot start " + program);
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace ferry
