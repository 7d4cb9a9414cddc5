// The proof that no process can read a node's memory any more.
//
// The agent locks the memory file before it lets any rank in. Such a lock belongs to the open file, of which there is
// one: ranks are handed it, their children inherit it, and each mapping keeps it open even when its descriptor is
// closed. So the kernel lifts the lock exactly when the last of them has gone, whatever became of their process groups
// and sessions. A LivenessLock is the same file opened a second time, through which the lock can be tested.
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/sys/fd.h"

namespace ferry {

class LivenessLock {
 public:
  // In the agent. Gives the descriptor for a LivenessLock, or none if the system does not allow it.
  static Fd lock(int memory_file) {
    if (flock(memory_file, LOCK_EX | LOCK_NB) != 0) return {};
    return Fd(open(("/proc/self/fd/" + std::to_string(memory_file)).c_str(), O_RDONLY | O_CLOEXEC));
  }

  explicit LivenessLock(Fd file) : file_(std::move(file)) {}
  LivenessLock(LivenessLock&&) = default;
  LivenessLock& operator=(LivenessLock&&) = default;

  // Whoever closes the file last gives its pages back, which takes seconds for a large node.
  ~LivenessLock() {
    try {
      if (file_) std::thread([file = std::move(file_)] {}).detach();
    } catch (const std::system_error&) {
      // It has been closed on this thread instead.
    }
  }

  int file() const { return file_.get(); }
  bool is_memory_unused() const { return flock(file_.get(), LOCK_EX | LOCK_NB) == 0; }

 private:
  Fd file_;
};

}  // namespace ferry
