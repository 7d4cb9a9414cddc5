// Stops one thread of an agent's pool at a chosen point, as a debugger would.
#pragma once

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <thread>
#include <utility>

#include "faults/steps.h"

namespace ferry::test {

// The thread stays stopped for as long as this lives.
class StoppedThread {
 public:
  StoppedThread(const StoppedThread&) = delete;
  ~StoppedThread() {
    if (holds()) ptrace(PTRACE_DETACH, thread_, 0, 0);
  }

  bool holds() const { return thread_ != 0; }
  void await_exit() const {
    await("the agent to end", [this] { return waitpid(thread_, nullptr, __WALL | WNOHANG) == thread_; });
  }

 protected:
  struct Descriptors {
    int pool = -1;  // The epoll on which threads sleep.
    int lane = -1;  // The one that only a thread which holds the lane reads.
  };

  // Stops the first thread that begins a system call on that descriptor.
  StoppedThread(pid_t agent, int lane, int Descriptors::*which) {
    Descriptors descriptors;
    await("the lane to start", [&] { return (descriptors = descriptors_of(agent, lane)).lane >= 0; });
    std::set<pid_t> traced;
    for (const pid_t thread : pool_of(agent))
      if (ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD) == 0 && ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0)
        traced.insert(thread);
    if (traced.empty()) return;
    await("a thread to get there", [&] {
      for (int look = 0; look < 1000 && !holds(); ++look)
        for (const pid_t thread : traced)
          if (!holds()) step(thread, descriptors.*which);
      return holds();
    });
    traced.erase(thread_);
    for (const pid_t thread : traced) {
      ptrace(PTRACE_INTERRUPT, thread, 0, 0);
      waitpid(thread, nullptr, __WALL);
      ptrace(PTRACE_DETACH, thread, 0, 0);
    }
  }

 private:
  static std::set<pid_t> pool_of(pid_t agent) {
    std::set<pid_t> threads;
    for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", agent))) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name.starts_with("ferry-lane-")) threads.insert(std::stoi(task.path().filename()));
    }
    return threads;
  }

  // The pool's epoll knows each lane's by the lane's number. All others know their descriptors by addresses.
  static Descriptors descriptors_of(pid_t agent, int lane) {
    for (const auto& info : std::filesystem::directory_iterator(fmt::format("/proc/{}/fdinfo", agent))) {
      std::ifstream file(info.path());
      for (std::string line; std::getline(file, line);) {
        std::string label, skipped, tag;
        int watched = -1;
        std::istringstream(line) >> label >> watched >> skipped >> skipped >> skipped >> tag;
        if (label == "tfd:" && tag == fmt::format("{:x}", lane)) return {std::stoi(info.path().filename()), watched};
      }
    }
    return {};
  }

  void step(pid_t thread, int descriptor) {
    if (waitpid(thread, nullptr, __WALL | WNOHANG) != thread) return std::this_thread::yield();
    __ptrace_syscall_info call{};
    ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof call, &call);
    if (call.op == PTRACE_SYSCALL_INFO_ENTRY && is_wait(call.entry.nr) &&
        std::cmp_equal(call.entry.args[0], descriptor))
      thread_ = thread;
    else
      ptrace(PTRACE_SYSCALL, thread, 0, 0);
  }

  static bool is_wait(std::uint64_t call) {
#ifdef SYS_epoll_wait
    return call == SYS_epoll_wait;
#else
    return call == SYS_epoll_pwait;
#endif
  }

  pid_t thread_ = 0;
};

// A thread that holds that lane.
struct StuckLane : StoppedThread {
  StuckLane(pid_t agent, int lane) : StoppedThread(agent, lane, &Descriptors::lane) {}
};

// A thread that holds none.
struct StoppedSleeper : StoppedThread {
  explicit StoppedSleeper(pid_t agent) : StoppedThread(agent, 0, &Descriptors::pool) {}
};

}  // namespace ferry::test
