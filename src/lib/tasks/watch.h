// Whether a call of this rank has failed while its pool is open. Thread-safe, and it outlasts the pool.
//
// A pool's loop need not look at statuses, and one that does not goes on with bytes that never came. Nothing can tell
// what it has made of them, or kept. So the failure marks the rank before the call returns, and a marked rank adds
// nothing more. If it lives, the pool ends with an error. If it dies, all that it had added was right, and so the mark
// need not outlive it. journal/errors-in-tasks.md has the reasoning.
#pragma once

#include <atomic>

#include "lib/status.h"

namespace ferry {

class Watch {
 public:
  void begin() { failure_ = FERRY_OK, call_ = "", is_open_ = is_on_ = true; }
  void turn_off() { is_on_ = false; }  // The program looks at every status itself, and so at earlier ones.
  void end() { is_open_ = is_on_ = false; }

  bool is_pool_open() const { return is_open_; }
  bool is_on() const { return is_on_; }

  // Only the first counts.
  void mark(const char* call, Status status) {
    if (Status none = FERRY_OK; failure_.compare_exchange_strong(none, status)) call_ = call;
  }
  Status failure() const { return is_on_ ? failure_.load() : FERRY_OK; }
  const char* failed_call() const { return call_; }

 private:
  std::atomic<bool> is_open_ = false, is_on_ = false;
  std::atomic<Status> failure_ = FERRY_OK;
  std::atomic<const char*> call_ = "";
};

// Ends every message about a mark.
inline constexpr char kHowToUnwatch[] = "a program that looks at every status itself says so with ferry_tasks_unwatch";

}  // namespace ferry
