// Where each thread's time goes, if FERRY_PROFILE asks. Otherwise each of these is one branch that is never taken.
// None of them fails: what lacks memory goes unrecorded.
#pragma once

#include "memory/telemetry/profile_record.h"

namespace ferry {

class Profile {
 public:
  using Cause = profile::Cause;

  // The calling thread counts from start to stop, and any other in its calls and while it runs between them.
  static void start(std::uint32_t ranks);
  static void stop() { is_on_ = false; }
  static void copy_into(profile::Record& record, Duration to_wall_clock);  // From any thread, even after the stop.

  // These two bracket a call. One within another counts as part of that, and one without a name does not count.
  static void enter(const char* call) {
    if (is_on()) [[unlikely]]
      begin_call(call);
  }
  static void leave() {
    if (depth_ > 0) [[unlikely]]
      end_call();
  }
  static void about(SegmentId segment, std::uint64_t bytes = 0) {
    if (depth_ == 1) [[unlikely]]
      describe_call(segment, bytes);
  }
  static void in_collective() {  // The last rank to come may find its answer without any wait.
    if (depth_ > 0) [[unlikely]]
      mark_collective();
  }

  // The call in hand waits while this lives. One within another counts as part of that.
  class Waiting {
   public:
    explicit Waiting(Cause cause, std::uint32_t whom = profile::kAnybody, SegmentId segment = {})
        : counts_(depth_ > 0 && begin_wait(cause, whom, segment)) {}
    Waiting(const Waiting&) = delete;
    ~Waiting() {
      if (counts_) [[unlikely]]
        end_wait();
    }

   private:
    const bool counts_;
  };
  static bool begin_wait(Cause cause, std::uint32_t whom = profile::kAnybody, SegmentId segment = {});  // In a call.

  // Ends the thread's task, if it has one, and begins the next, unless that is negative.
  static void turn_to_task(std::int64_t task);
  // For the program's own segments. An empty name makes it a number, and none is for one that is freed.
  static void name(SegmentId segment, const char* name);

 private:
  static bool is_on() { return is_on_.load(std::memory_order_acquire); }
  static void begin_call(const char* call);
  static void describe_call(SegmentId segment, std::uint64_t bytes);
  static void mark_collective();
  static void end_call();
  static void end_wait();

  static inline std::atomic<bool> is_on_ = false;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local std::uint32_t depth_ = 0;
};

}  // namespace ferry
