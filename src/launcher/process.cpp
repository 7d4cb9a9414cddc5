#include "launcher/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <thread>

#include "base/time/clock.h"
#include "launcher/signals.h"

namespace ferry {
namespace {

// Turns the process's calls to set a handler for SIGTERM into nothing. etcd has no option to do without one.
void forbid_handling_sigterm() {
  sock_filter program[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigaction, 0, 3),
                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SIGTERM, 0, 1),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | 0),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(program), program};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

void lower_limit(int resource, rlim_t most) {
  if (rlimit limit; most != 0 && getrlimit(resource, &limit) == 0) {
    limit.rlim_cur = std::min(limit.rlim_cur, most);
    setrlimit(resource, &limit);
  }
}

// Runs on the parent's memory, so it makes system calls only.
[[noreturn]] void become(const Command& command, pid_t parent, char** argv, char** envp, volatile int& error) {
  setpgid(0, command.group);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(127);
  // Out of the way first, in case one of ours has a number that is wanted for another.
  int copies[8];
  for (std::size_t i = 0; i < command.descriptors.size(); ++i)
    copies[i] = fcntl(command.descriptors[i].first, F_DUPFD_CLOEXEC, 8);
  for (std::size_t i = 0; i < command.descriptors.size(); ++i) dup2(copies[i], command.descriptors[i].second);
  if (command.warnings != Command::Warnings::obeyed)
    for (const int number : {SIGHUP, SIGTERM, SIGUSR1, SIGUSR2}) signal(number, SIG_IGN);
  if (command.warnings == Command::Warnings::ignored_by_force) forbid_handling_sigterm();
  lower_limit(RLIMIT_STACK, command.most_stack);
  lower_limit(RLIMIT_NPROC, command.most_threads);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (command.folder.empty() || chdir(command.folder.c_str()) == 0) execvpe(command.path.c_str(), argv, envp);
  error = errno;
  _exit(127);
}

void relay_terminal(Fd to) {
  for (char buffer[4096];;) {
    const ssize_t size = read(STDIN_FILENO, buffer, sizeof buffer);
    if (size < 0 && errno == EIO)  // We are in the background, for now.
      std::this_thread::sleep_for(200ms);
    else if (size <= 0 || write(to.get(), buffer, size) != size)
      return;
  }
}

}  // namespace

// vfork, because copying the page tables of a launcher with threads thousands of times would take most of the start.
pid_t spawn(const Command& command) {
  const std::string connect = "FERRY_CONNECT=" + command.connect;
  std::vector<char*> argv, envp;
  for (const std::string& argument : command.arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);
  for (const std::string& entry : command.environment) envp.push_back(const_cast<char*>(entry.c_str()));
  for (char** entry = environ; *entry && command.environment.empty(); ++entry)
    if (const std::string_view text = *entry;
        !text.starts_with("FERRY_CONNECT=") && !text.starts_with("FERRY_NEWCOMERS="))
      envp.push_back(*entry);
  for (const std::string& entry : command.additions) envp.push_back(const_cast<char*>(entry.c_str()));
  if (!command.connect.empty()) envp.push_back(const_cast<char*>(connect.c_str()));
  envp.push_back(nullptr);

  // Where vfork is only fork, the child cannot tell us that the program has gone.
  or_throw(access(command.path.c_str(), X_OK), "cannot start " + command.path);
  const pid_t parent = getpid();
  volatile int error = 0;
  const pid_t child = vfork();
  if (child == 0) become(command, parent, argv.data(), envp.data(), error);
  if (child < 0) error = errno;
  if (error == ENOENT && access(command.path.c_str(), X_OK) == 0)
    throw std::system_error(
        error, std::generic_category(),
        "cannot start " + command.path + ", whose interpreter is missing (or its first line ends as on Windows)");
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + command.path);
  setpgid(child, command.group);  // Where vfork is only fork, the child may not have got that far.
  return child;
}

bool is_child(pid_t pid) {
  siginfo_t ignored;
  return pid > 0 && waitid(P_PID, pid, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::string beside_this_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Fd forward_standard_input() {
  if (!isatty(STDIN_FILENO)) return Fd(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  int ends[2];
  or_throw(pipe2(ends, O_CLOEXEC), "pipe");
  std::thread(relay_terminal, Fd(ends[1])).detach();  // Nothing can interrupt its read, and it owns all that it uses.
  return Fd(ends[0]);
}

ino_t pipe_at(const std::string& path) {
  struct stat status;
  return stat(path.c_str(), &status) == 0 && S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

bool Exit::by_signal() const { return WIFSIGNALED(wait_status); }
int Exit::code() const { return by_signal() ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status); }

std::string Exit::text() const {
  if (!by_signal()) return fmt::format("exited with status {}", code());
  if (wait_status == kUnknownSignal) return "was killed behind its wrapper";
  const std::string name = signal_name(WTERMSIG(wait_status));
  return fmt::format("was killed by signal {}{}", WTERMSIG(wait_status), name.empty() ? "" : " (" + name + ")");
}

}  // namespace ferry
