// For how long a shard has kept a call waiting.
//
// A call may wait several times: for another thread, for the target's other shard, for room, for the answer. All that
// has one clock. So a wait begins with the longest silence that its call has sat through, unless that was ended by the
// very shard that it waits for. It keeps an eighth of the timeout in any case, for a shard that is healthy to answer
// in.
#pragma once

#include <atomic>
#include <optional>

#include "lib/node/attachment.h"

namespace ferry {

// Whether a wait can end while its shard confirms no writes.
enum class Awaiting : bool { write, gets_only };

class Silence {
 public:
  // These are about the calling thread's call.
  static void begin_call() { call_ = {}; }
  static void note_answer(ShardId shard) { call_.answered_last = shard; }
  static void forget_answer() { call_.answered_last.reset(); }
  static void show_waits(std::atomic<ShardId>* awaited) { call_.awaited = awaited; }  // To threads that wait for it.

  // Adds `step`, and returns how much of `limit` is used up. It is progress if this node's queue for the shard moves,
  // but not for a write that awaits a holder: only gets are answered then, and they bring it no nearer its end.
  // A repair that advances is progress while it lasts. After it, the time before it counts again.
  Duration extend(const Attachment& attachment, ShardId shard, Awaiting awaiting, Duration step, Duration limit);
  void end() { length_ = earlier_ = {}; }

 private:
  friend class WaitForThread;
  struct Call {
    Duration longest_silence;
    std::optional<ShardId> answered_last;
    std::atomic<ShardId>* awaited;
  };
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Call call_{};

  Duration measure(const Attachment& attachment, ShardId shard, Awaiting awaiting, Duration step, Duration limit);

  Duration length_{}, earlier_{};
  std::optional<std::uint32_t> news_, queue_news_;  // Those of RankEntry, once this has begun.
  bool has_seen_repair_ = false, follows_repair_ = false;
};

// A wait for another thread's call on some shard. That call may be stuck at a second shard, while the first answers
// others. So if a thread has given up meanwhile, all of the wait counts as a silence that this call has sat through.
class WaitForThread {
 public:
  WaitForThread();
  WaitForThread(const WaitForThread&) = delete;
  ~WaitForThread();

 private:
  const Instant began_;
  const std::uint64_t timeouts_before_;
};

// While one of these exists, its thread waits without limit for memory that awaits a holder. That ends at the latest
// when the silent node is expelled. It is for the calls that wait for every rank in any case, so each of their waits
// has a whole timeout. A store that is silent cannot say what memory awaits a holder, so all is taken to, for as long
// as a pause may last.
class Patience {
 public:
  Patience();
  Patience(const Patience&) = delete;
  ~Patience();
};

}  // namespace ferry
