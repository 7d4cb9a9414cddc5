// How a rank tells observers what it does (memory/telemetry/telemetry.h). Every call is counted, a few are timed, and a
// wait is written down only when its thread is about to sleep.
#pragma once

#include "lib/profile/profile.h"
#include "lib/status.h"
#include "memory/node/node_memory.h"

namespace ferry {

// While it lives, this process's threads write into its RankStats. There is one at a time.
class Meters {
 public:
  Meters(const NodeMemory& memory, std::uint32_t local_rank);
  Meters(const Meters&) = delete;
  ~Meters();

  // These two bracket every call of the interface.
  static void enter(const char* call) {
    thread_.call = call;
    Profile::enter(call);
  }
  static void leave(Status status) {
    if (thread_.waiting) [[unlikely]]
      end_wait(status);
    Profile::leave();
  }

  // An empty name takes the segment's away.
  static void name(SegmentId segment, std::uint64_t bytes, const char* name);

  // Before each sleep.
  static void sleeping_on(const Op& op, ShardId shard, Wait::Cause cause);
  static void sleeping_on_stripes(ShardId shard, StripeSet stripes);
  static void sleeping_on_value(ShardId shard);
  static void sleeping_on_mutex(ShardId shard, Rank holder);

 private:
  friend class Metered;
  struct Thread {
    ThreadStats* thread_stats;
    std::uint64_t generation;  // The pointer is good while this is the current one.
    const char* call;
    bool waiting;
  };

  static ThreadStats& thread_stats() {
    return thread_.generation == generation_ ? *thread_.thread_stats : take_thread_stats();
  }
  [[gnu::cold]] static ThreadStats& take_thread_stats();
  static Wait& begin_wait(ShardId shard);
  static void end_wait(Status status);

  // This model of thread-local storage is reached without a function call.
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Thread thread_{};
  static inline std::uint64_t generation_ = 0;
};

// Counts the call in whose scope it stands, and now and then times it and notes its address.
class Metered {
 public:
  explicit Metered(CallKind kind, const ferry_address* address = nullptr, std::uint64_t bytes = 0) : kind_(kind) {
    ThreadStats::Calls& calls = Meters::thread_stats().calls[raw(kind)];
    const std::uint64_t count = calls.count.get() + 1;
    calls.count.set(count);
    calls.bytes += bytes;
    if (address != nullptr) Profile::about(SegmentId{address->segment.id}, bytes);
    if (count >= calls.next_sample.get()) [[unlikely]]
      began_ = begin_sample(kind, address);
  }
  Metered(const Metered&) = delete;
  ~Metered() {
    if (began_ != Instant{}) [[unlikely]]
      end_sample(kind_, began_);
  }

 private:
  static Instant begin_sample(CallKind kind, const ferry_address* address);
  static void end_sample(CallKind kind, Instant began);

  const CallKind kind_;
  Instant began_{};
};

}  // namespace ferry
