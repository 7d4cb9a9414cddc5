// Whether a call of this rank has failed while its pool is open. Thread-safe, and it outlasts the pool.
//
// A pool's loop need not look at statuses, and one that does not goes on with bytes that never came. Nothing can tell
// what it has made of them, or kept. So the failure marks the rank before the call returns, and a marked rank adds
// nothing more. The pool then ends with an error even if the rank dies, since it may have shared what it made, by a
// pointer or a file. So before the call returns, the mark is recorded in the pool's ledger, or else in the event log.
// The call waits until one of them answers. If the rank is expelled or gives up first, the process ends (unheard.h).
// journal/errors-in-tasks.md has the reasoning.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "lib/status.h"

namespace ferry {

class Watch {
 public:
  void begin() { failure_ = FERRY_OK, call_ = "a call", record_ = unwritten, is_open_ = is_on_ = true; }
  // The program looks at every status itself, and so at earlier ones. Calls erase() if one may be on record.
  template <class Erase>
  Status turn_off(Erase erase) {
    const std::lock_guard lock(recording_);
    if (record_ == begun || record_ == written) {
      record_ = begun;
      if (const Status status = erase()) return status;
    }
    record_ = needless;
    switch_off();
    return FERRY_OK;
  }
  // The pool has its verdict. Once this returns, no thread is at its ledger for a record.
  void stop_recording() {
    const std::lock_guard lock(recording_);
    record_ = needless;
  }
  void end() { switch_off(), is_open_ = false; }

  bool is_pool_open() const { return is_open_; }
  bool is_on() const { return is_on_; }

  // Only the first counts.
  void mark(const char* call, Status status) {
    const std::lock_guard lock(marking_);
    if (is_on_ && failure_ == FERRY_OK) call_ = call, failure_ = status;
  }
  Status failure() const { return failure_; }
  const char* failed_call() const { return call_; }

  // Calls write(), unless the mark is on record or need not be.
  template <class Write>
  Status record(Write write) {
    const std::shared_lock lock(recording_);
    if (failure() == FERRY_OK || record_ >= written) return FERRY_OK;
    record_ = begun;
    const Status status = write();
    if (status == FERRY_OK) record_ = written;
    return status;
  }

 private:
  enum Record { unwritten, begun, written, needless };

  void switch_off() {
    const std::lock_guard lock(marking_);
    is_on_ = false, failure_ = FERRY_OK;
  }

  std::atomic<bool> is_open_ = false, is_on_ = false;
  std::mutex marking_;  // So that there is no mark while the watch is off.
  std::atomic<Status> failure_ = FERRY_OK;
  std::atomic<const char*> call_ = "";
  std::shared_mutex recording_;  // Shared, so that each thread has a timeout of its own.
  std::atomic<Record> record_ = needless;
};

// What other ranks hear of a mark. It is 0 for none. The highest counts, and that must be a loss if there is one.
constexpr std::uint64_t mark_of(std::uint32_t rank, Status failure) {
  return failure == FERRY_OK ? 0 : std::uint64_t{failure == FERRY_ERR_LOST} << 48 | std::uint64_t(failure) << 32 | rank;
}
constexpr Status failure_of(std::uint64_t mark) { return Status(std::uint16_t(mark >> 32)); }

// Ends every message about a mark.
inline constexpr char kHowToUnwatch[] = "a program that looks at every status itself says so with ferry_tasks_unwatch";

}  // namespace ferry
