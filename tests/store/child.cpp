#include "store/child.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/sys/fd.h"

namespace ferry::test {

void await(const std::string& what, const std::function<bool()>& condition) {
  for (const Instant until = Clock::now() + 1min; !condition(); std::this_thread::sleep_for(5ms))
    if (Clock::now() > until) throw std::runtime_error("waited in vain for " + what);
}

std::string read_file(const std::string& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

Scratch::Scratch() : path_(std::filesystem::temp_directory_path() / "ferry-test-XXXXXX") {
  or_throw(mkdtemp(path_.data()) ? 0 : -1, path_);
}

Scratch::~Scratch() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

std::string Scratch::write(const std::string& name, const std::string& contents) const {
  std::ofstream(*this / name) << contents;
  return *this / name;
}

Child::Child(const std::string& command) : command_(command) {
  const Fd input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Fd output(open((scratch_ / "output").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  pid_ = or_throw(fork(), "fork");
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  execl("/bin/bash", "bash", "-c", command.c_str(), nullptr);  // bash becomes the last command, so pid_ is that.
  _exit(127);
}

Child::~Child() {
  if (!status_) {
    signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) std::cerr << "$ " << command_ << '\n' << output();
}

// A process stops only once one of its threads has run, and until then the others go on.
void Child::signal(int number) const {
  if (status_) return;
  kill(pid_, number);
  if (siginfo_t info; number == SIGSTOP) waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

bool Child::is_running() {
  if (int status; !status_ && waitpid(pid_, &status, WNOHANG) == pid_)
    status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  return !status_;
}

int Child::wait() {
  await("the end of " + command_, [&] { return !is_running(); });
  return *status_;
}

std::string Child::output() const { return read_file(scratch_ / "output"); }

void Child::await_output(const std::string& text) const {
  await('"' + text + '"', [&] { return output().find(text) != std::string::npos; });
}

std::string shell(const std::string& command) {
  Child child(command);
  if (child.wait() != 0) throw std::runtime_error(command + " failed");
  return child.output();
}

}  // namespace ferry::test
