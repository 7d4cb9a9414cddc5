// What a node shows to observers, who never write. Nothing in a job depends on it but the wording of errors.
#pragma once

#include <array>
#include <string>

#include "memory/ops/op.h"
#include "memory/telemetry/counter.h"

namespace ferry {

// A short text. A reader that races with the writer gets a mixture, but never runs off the end.
template <std::size_t kRoom>
class Label {
 public:
  void set(const char* text) {
    for (std::atomic<char>& letter : letters_) {
      letter.store(*text, std::memory_order_relaxed);
      if (*text++ == 0) return;
    }
  }
  std::string get() const {
    std::string text;
    for (std::size_t i = 0; i < kRoom && letters_[i] != 0; ++i) text += letters_[i];
    return text;
  }

 private:
  std::atomic<char> letters_[kRoom];
};

// Why an agent that runs has stopped answering pings.
enum class Ailment : std::uint32_t { none, stuck_lane, no_descriptors, moves_no_data };

// A change in the job that a timeline shows.
enum class Milestone : std::uint32_t { node_failed, node_joined, rank_failed, rank_joined, failover, shards_at_risk };

// The latest milestones since the job started, as one agent has learnt of them.
struct History {
  static constexpr std::uint32_t kEntries = 256;
  struct Entry {
    std::atomic<Instant> when;
    std::atomic<Milestone> what;
    std::atomic<std::uint32_t> number;  // The node, the rank, or how many shards.
  };

  std::atomic<std::uint64_t> made;
  std::uint64_t failovers, shards_at_risk;  // As of the last entry.
  Entry entries[kEntries];                  // A ring.
};

// Written by the agent's main thread. It opens the node's memory, so that every version of ferry finds `layout`.
struct AgentInfo {
  std::atomic<std::uint64_t> layout;  // NodeMemory::kLayout, once the rest is valid.
  Label<128> job;
  std::uint64_t fingerprint;  // Tells apart jobs that run at once. It gives away nothing of the secret.
  Instant started;
  Duration lease;
  alignas(64) std::atomic<Instant> heartbeat;  // Many times in each lease.
  Counter view_version;
  std::atomic<Ailment> ailment;
  std::atomic<std::uint32_t> stuck_lane;
  // Set before any rank is welcomed. It is the same on all nodes, and new even for a job of an earlier name and secret.
  std::atomic<std::uint64_t> run;
  History history;
};

enum class CallKind : std::uint8_t { get, put, accumulate, atomic, wait, flush };
inline constexpr std::array kCallKindNames{"get", "put", "accumulate", "atomic", "wait", "flush"};
inline constexpr std::size_t kCallKinds = kCallKindNames.size();

// Why a thread sleeps. It stays from the first sleep of a call until the call returns.
struct Wait {
  enum class Cause : std::uint32_t { op, stripes, value, ticket };

  std::atomic<Instant> since;  // Zero if there is none.
  Label<32> call;
  std::atomic<Cause> cause;
  std::atomic<ShardId> shard;
  std::atomic<Place> op;
  std::atomic<StripeSet> stripes;
  std::atomic<std::uint32_t> mutex_holder;  // One more than the rank that was last seen to hold the mutex, or 0.
};

// One call that was sampled.
struct Touch {
  std::atomic<Instant> when;
  std::atomic<SegmentId> segment;
  std::atomic<std::uint64_t> offset;
  std::atomic<Rank> rank;
  std::atomic<std::uint16_t> weight;
  std::atomic<CallKind> kind;
};

// What one thread of a rank writes.
struct alignas(64) ThreadStats {
  static constexpr std::uint32_t kTouches = 128;
  struct Calls {
    Counter count, bytes;
    Counter next_sample;  // The count at which a call is timed.
    Counter gap;          // The calls that are passed over before it, for which it stands too.
  };

  Calls calls[kCallKinds];
  Wait wait;
  Histogram latency[kCallKinds];
  Counter touches_made;
  Touch touches[kTouches];  // A ring.
};

// A rank's part in the segments of one kind.
struct Exposure {
  std::atomic<std::uint64_t> bytes;
  std::atomic<bool> ever;  // It has taken part in one, if only with no bytes.
};

// What a rank calls one of its segments. The name is the user's text, and may hold any bytes.
struct SegmentName {
  static constexpr std::size_t kMostBytes = 64;

  std::atomic<SegmentId> segment;    // Zero if this is free.
  std::atomic<std::uint64_t> bytes;  // Of the rank's part.
  Label<kMostBytes> name;
};

// One for each local rank. A ThreadStats costs memory only once a thread has used it.
struct RankStats {
  static constexpr std::uint32_t kThreads = 64;  // Further threads share the last, and may lose each other's counts.
  static constexpr std::uint32_t kNames = 1024;  // Observers know further segments only by their numbers.

  std::atomic<std::int32_t> pid;  // 0 until the rank has joined.
  std::atomic<std::uint32_t> threads_used, names_used;
  Counter parked_bytes, replayed_bytes;  // Of late sums: its own, and what it has delivered for the dead.
  ThreadStats threads[kThreads];
  SegmentName names[kNames];
};

// How far the mirrors of one lane's shards are behind.
struct MirrorLag {
  Counter bytes;  // Sent, and not yet acknowledged.
  Histogram delay;
};

// Of a shard that this node is copying to a new mirror.
struct RepairProgress {
  std::atomic<std::uint32_t> sent_kib, total_kib;
};

}  // namespace ferry
