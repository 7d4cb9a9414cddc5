#include "launcher/signals.h"

#include <sys/signalfd.h>

#include <utility>

namespace ferry {

std::string signal_name(int number) {
  constexpr std::pair<int, const char*> kNames[] = {
      {SIGHUP, "SIGHUP"},   {SIGINT, "SIGINT"},   {SIGQUIT, "SIGQUIT"}, {SIGILL, "SIGILL"},   {SIGTRAP, "SIGTRAP"},
      {SIGABRT, "SIGABRT"}, {SIGBUS, "SIGBUS"},   {SIGFPE, "SIGFPE"},   {SIGKILL, "SIGKILL"}, {SIGUSR1, "SIGUSR1"},
      {SIGSEGV, "SIGSEGV"}, {SIGUSR2, "SIGUSR2"}, {SIGPIPE, "SIGPIPE"}, {SIGALRM, "SIGALRM"}, {SIGTERM, "SIGTERM"},
      {SIGXCPU, "SIGXCPU"}, {SIGXFSZ, "SIGXFSZ"}, {SIGSYS, "SIGSYS"}};
  for (const auto& [known, name] : kNames)
    if (known == number) return name;
  return "";
}

Signals::Signals() {
  signal(SIGCHLD, SIG_DFL);
  sigset_t set;
  sigemptyset(&set);
  for (int number : {SIGCHLD, SIGINT, SIGTERM, SIGQUIT, SIGUSR1, SIGUSR2}) sigaddset(&set, number);
  struct sigaction hangup;
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) sigaddset(&set, SIGHUP);  // Respects nohup.
  fd_ = Fd(or_throw(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));

  // Blocked and not ignored, so that children start with the defaults. The calls that would raise them fail instead.
  // SIGXCPU is a warning for the ranks, which need their nodes to act on it.
  for (int number : {SIGPIPE, SIGTTIN, SIGXFSZ, SIGXCPU}) sigaddset(&set, number);
  sigprocmask(SIG_BLOCK, &set, nullptr);
}

int Signals::stop_request() {
  for (signalfd_siginfo info; read(fd(), &info, sizeof info) > 0;) {
    if (info.ssi_signo == SIGCHLD) continue;
    untaken_.push_back(info.ssi_signo);
    if (first_ == 0 && info.ssi_signo != SIGUSR1 && info.ssi_signo != SIGUSR2) first_ = info.ssi_signo;
  }
  return first_;
}

std::vector<int> Signals::take() {
  stop_request();
  return std::exchange(untaken_, {});
}

}  // namespace ferry
