#include "launcher/janitor.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <bitset>
#include <thread>

#include "base/sys/files.h"
#include "base/time/clock.h"
#include "launcher/process.h"
#include "launcher/scratch.h"
#include "net/secret.h"

namespace ferry {
namespace {

constexpr pid_t kMostPids = 1 << 22;  // Linux's PID_MAX_LIMIT.

bool mentions(const std::filesystem::path& file, const std::string& text) {
  return contents_of(file).value_or("").find(text) != std::string::npos;
}

// Returns whether any are left.
bool reap_children() {
  pid_t reaped;
  while ((reaped = waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  return reaped == 0;
}

std::vector<pid_t> children() {
  std::vector<pid_t> found;
  for (const std::string& name : list_folder("/proc"))
    if (const pid_t pid = std::atoi(name.c_str()); is_child(pid)) found.push_back(pid);
  return found;
}

}  // namespace

struct Janitor::Shared {
  std::bitset<kMostPids> groups;
  bool dismissed = false;  // The launcher is cleaning up by itself.
};

Janitor::Janitor(std::string pid_file)
    : pid_file_(std::move(pid_file)), mark_("ferry-" + random_name()), scratch_(name_scratch()) {
  remove_abandoned_scratch();
  void* shared = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  or_throw(shared == MAP_FAILED ? -1 : 0, "mmap");
  shared_ = new (shared) Shared;
  int ends[2];
  or_throw(pipe2(ends, O_CLOEXEC), "pipe");
  const Fd far_end(ends[0]);
  lifeline_ = Fd(ends[1]);

  prctl(PR_SET_CHILD_SUBREAPER, 1);
  pid_ = or_throw(fork(), "cannot start a process");
  if (pid_ != 0) {
    earlier_children_ = children();
    return;
  }
  setsid();
  prctl(PR_SET_NAME, "ferry-janitor");
  lifeline_ = {};
  for (char byte; read(far_end.get(), &byte, 1) < 0 && errno == EINTR;) continue;
  if (!shared_->dismissed) clean_up(true);
  _exit(0);
}

Janitor::~Janitor() {
  shared_->dismissed = true;
  lifeline_ = {};
  // It may have been stopped, or have died and been reaped.
  if (waitpid(pid_, nullptr, WNOHANG) == 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
  clean_up(reap_children());  // Orphans become our children, so without children there are no strays.
  munmap(shared_, sizeof(Shared));
}

void Janitor::add_group(pid_t group) { shared_->groups.set(group); }

void Janitor::forget_empty_groups() {
  std::erase_if(released_, [&](pid_t group) {
    if (kill(-group, 0) == 0) return false;
    shared_->groups.reset(group);
    return true;
  });
}

std::vector<pid_t> Janitor::leftovers(pid_t known) const {
  std::vector<pid_t> found = children();
  std::erase_if(found, [&](pid_t pid) { return pid == known || std::ranges::count(earlier_children_, pid) > 0; });
  return found;
}

// A process that has begun to exit no longer shows an environment.
bool Janitor::signal_marked(int number, const std::function<bool(pid_t)>& is_exempt) const {
  bool found = false;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t pid = std::atoi(name.c_str());
    if (pid > 0 && mentions("/proc/" + name + "/environ", '@' + mark_) && !(is_exempt && is_exempt(pid)))
      found |= kill(pid, number) == 0;
  }
  return found;
}

void Janitor::clean_up(bool seek_strays) const {
  if (shared_->groups.any())
    for (pid_t group = 2; group < kMostPids; ++group)
      if (shared_->groups[group]) kill(-group, SIGKILL);
  std::error_code ignored;
  if (!pid_file_.empty()) {
    unlink(pid_file_draft().c_str());
    if (std::filesystem::is_regular_file(pid_file_, ignored) && mentions(pid_file_, mark_)) unlink(pid_file_.c_str());
  }
  for (int round = 0; seek_strays && round < 100 && signal_marked(SIGKILL); ++round) std::this_thread::sleep_for(10ms);
  reap_children();
  std::filesystem::remove_all(scratch_, ignored);
}

}  // namespace ferry
