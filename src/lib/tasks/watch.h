// Whether a call of this rank has failed while its pool is open. Thread-safe, and it outlasts the pool.
//
// A pool's loop need not look at statuses, and one that does not goes on with bytes that never came. Nothing can tell
// what it has made of them, or kept. So the failure marks the rank before the call returns, and a marked rank adds
// nothing more. The pool then ends with an error even if the rank dies, since it may have shared what it made, by a
// pointer or a file. So before the call returns, the mark is recorded in the pool's ledger, or else in the event log.
// The call waits until one of them answers.
//
// A rank that must give its errors in time cannot wait. It puts a pledge into the ledger beforehand: the pool may end
// well only with this process's last word. A failed call then need only leave a note in the node's memory. The rank
// brings its mark to the next meeting; or if it dies, its agent or launcher passes the note on; or else the pool fails.
//
// No timer ends a rank. It ends only if its node is known to be lost (unheard.h), since nobody would read a note then.
// journal/errors-in-tasks.md and journal/last-words.md have the reasoning.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "base/time/clock.h"
#include "lib/status.h"

namespace ferry {

class Watch {
 public:
  void begin() { failure_ = FERRY_OK, call_ = "a call", record_ = unwritten, is_open_ = is_on_ = true; }
  // The program looks at every status itself, and so at earlier ones. Erases what may be on record.
  Status turn_off(auto erase_mark, auto erase_pledge) {
    const std::lock_guard lock(recording_);
    if (record_ == begun || record_ == written) {
      record_ = begun;
      if (const Status status = erase_mark()) return status;
    }
    if (pledge_ == begun || pledge_ == written) {
      pledge_ = begun;
      if (const Status status = erase_pledge()) return status;
    }
    record_ = needless;
    switch_off();
    return FERRY_OK;
  }
  // The pool has its verdict. Once this returns, no thread is at its ledger for a record.
  void stop_recording() {
    const std::lock_guard lock(recording_);
    record_ = pledge_ = needless, is_pledge_due_ = false;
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

  // Until the pledge is on record, failed calls wait.
  void want_pledge() {
    const std::lock_guard lock(recording_);
    if (record_ != needless) pledge_ = unwritten, pledge_at_ = Instant{}, is_pledge_due_ = true;
  }
  static bool is_pledge_due() { return is_pledge_due_.load(std::memory_order_relaxed); }
  bool has_pledged() const { return pledge_ == written; }
  // Calls write(), unless another try has begun within the `pause`.
  void pledge(Duration pause, auto write) {
    const std::shared_lock lock(recording_);
    const Instant now = Clock::now();
    if (Instant at = pledge_at_; pledge_ >= written || now < at || !pledge_at_.compare_exchange_strong(at, now + pause))
      return;
    pledge_ = begun;
    if (write() == FERRY_OK) pledge_ = written, is_pledge_due_ = false;
  }

 private:
  enum Record { unwritten, begun, written, needless };

  void switch_off() {
    const std::lock_guard lock(marking_);
    is_on_ = is_pledge_due_ = false, failure_ = FERRY_OK, pledge_ = needless;
  }

  std::atomic<bool> is_open_ = false, is_on_ = false;
  std::mutex marking_;  // So that there is no mark while the watch is off.
  std::atomic<Status> failure_ = FERRY_OK;
  std::atomic<const char*> call_ = "";
  std::shared_mutex recording_;  // Shared, so that each thread has a timeout of its own.
  std::atomic<Record> record_ = needless, pledge_ = needless;
  std::atomic<Instant> pledge_at_;
  static inline constinit std::atomic<bool> is_pledge_due_ = false;  // Every call that succeeds looks at it.
};

// What other ranks hear of a mark. It is 0 for none. The highest counts, and that must be a loss if there is one.
constexpr std::uint64_t mark_of(std::uint32_t rank, Status failure) {
  return failure == FERRY_OK ? 0 : std::uint64_t{failure == FERRY_ERR_LOST} << 48 | std::uint64_t(failure) << 32 | rank;
}
constexpr Status failure_of(std::uint64_t mark) { return Status(std::uint16_t(mark >> 32)); }

// Ends every message about a mark.
inline constexpr char kHowToUnwatch[] = "a program that looks at every status itself says so with ferry_tasks_unwatch";

}  // namespace ferry
