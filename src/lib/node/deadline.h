// A call has one deadline, FERRY_TIMEOUT after it begins, however many things it waits for in turn: another thread,
// room, the answer. Only a completed piece of that call extends it, and in full only for the shard that completed it.
// Any other shard may have been silent all along, so it is charged with the longest that a piece has taken.
// The requests ahead of it in the node's queue count as pieces, unless the shard awaits a holder.
//
// Time is added up in steps, so that a process which was itself stopped blames nobody.
#pragma once

#include <atomic>
#include <optional>
#include <utility>

#include "lib/node/attachment.h"

namespace ferry {

// What was behind a timeout. That extends no deadline, but tells whoever repeats calls whether to go on.
enum class Delay : std::uint8_t {
  other,     // Such as a mutex that is held.
  silence,   // The target has shown no sign of life.
  queue,     // The call is behind a repair that advances, or behind older requests that are being answered.
  given_up,  // The call has itself waited for FERRY_GIVE_UP.
};

// A wait beside the node's queue, as for another thread or a lock, comes no nearer its end when that moves.
// For a transfer that is outside it, as one that lacks only its voucher is, that is not even a sign of life.
enum class Waiting : std::uint8_t { outside_queue, beside_queue, in_queue };

// One wait's view of the calling thread's deadline.
class Deadline {
 public:
  // `spent` has passed already, for no fault of any target.
  static void begin_call(Duration spent = {}) { call_ = {.spent = spent, .spent_at_start = spent}; }
  static void outside_call(void (*program)());  // Calls that it makes have deadlines of their own.
  static void note_issue() { call_.has_issued = true; }
  static bool has_issued() { return call_.has_issued; }
  static void note_piece(std::optional<ShardId> shard) {
    call_.slowest_piece = std::max(call_.slowest_piece, std::exchange(call_.spent, {}));
    call_.answered_last = shard;
  }
  // The call ends after so long, if that is sooner.
  static void cut_short(Duration limit) { call_.limit = limit; }
  // If it outlasts a timeout because memory awaits a silent holder, it says so, as a call that is repeated does.
  static void announce_delays() { call_.announces_delays = true; }
  static Duration spent() { return call_.spent + call_.slowest_piece; }
  static ShardId last_awaited() { return call_.awaited; }
  static Delay last_delay() { return call_.delay; }
  static bool has_seen_risk() { return call_.has_seen_risk; }  // Whether any memory was at risk while the call waited.

  // Adds `step` to a wait that may also have a shorter `limit` of its own. If that is Duration::max(), the wait cannot
  // be left, as in Stage::midway. Gives FERRY_OK, FERRY_ERR_TIMEOUT or FERRY_ERR_EXPELLED.
  Status advance(const Attachment& attachment, std::optional<ShardId> shard, Duration step, Duration limit,
                 Waiting waiting);
  void extend() { waited_ = stuck_ = spent_before_ = charged_ = {}, has_seen_life_ = false; }

 private:
  struct Call {
    Duration spent, slowest_piece;  // The first is since the last piece.
    Duration spent_at_start;
    std::optional<ShardId> answered_last;
    Duration limit;  // Or 0.
    ShardId awaited;
    bool has_issued, has_seen_repair, has_seen_risk, announces_delays;
    Delay delay;
  };
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Call call_{};

  bool sees_life(const Attachment& attachment, ShardId shard);
  Status judge_transfer(const Attachment& attachment, Duration limit) const;
  Delay reason(Duration timeout) const;
  Status judge_collective(const Attachment& attachment, std::optional<ShardId> shard, Duration limit);

  Duration waited_{}, spent_before_ = call_.spent, charged_{};
  Duration stuck_{};  // Since the last sign of life.
  std::uint32_t news_ = 0;
  bool has_begun_ = false, has_seen_life_ = false, awaited_holder_ = false;
  std::optional<ShardId> watched_;  // Whose news those are.
};

// Marks a call that waits for every rank in any case. Its waits outlast failovers, repairs and queues, and end once a
// shard has shown no life for FERRY_GIVE_UP.
class AmongRanks {
 public:
  enum class Stage : std::uint8_t {
    outside,
    resumable,  // It can be made again, so a silence that no failover will end is a timeout like any other.
    midway,     // The rank can leave it only by leaving the job.
  };
  explicit AmongRanks(Stage stage = Stage::resumable) : outer_(std::exchange(stage_, std::max(stage_, stage))) {}
  AmongRanks(const AmongRanks&) = delete;
  AmongRanks& operator=(const AmongRanks&) = delete;
  ~AmongRanks() { stage_ = outer_; }

  static Stage stage() { return stage_; }

 private:
  friend class Deadline;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Stage stage_ = Stage::outside;
  Stage outer_;
};

// Tells the user, unless this thread has done so within half a timeout.
void say_still_waiting(const Attachment& attachment, const char* reason);

// No limit cuts the wait for an answer shorter than this, or a healthy node could not give it.
inline Duration time_to_answer(const Settings& settings) {
  return std::min(settings.timeout, std::max<Duration>(settings.timeout / 8, 1s));
}

inline std::atomic<bool> awaits_expulsions = true;  // See ferry_await_expulsions.

// For a wait that cannot be left. It leaves time for a silent node to be expelled, which costs the job far less.
// Where that would not help, it only lets transfers give up first, since they name what is silent more exactly.
inline Duration time_to_leave(const Settings& settings) {
  if (!awaits_expulsions) return settings.give_up + settings.timeout + std::max<Duration>(settings.timeout, 10s);
  return std::max({settings.longest_wait, settings.timeout, 4 * settings.expel});
}
// Ends such a wait. The rank has then failed, which the others can cope with at any point. Gives FERRY_ERR_EXPELLED.
Status leave_job(const Attachment& attachment, auto name_awaited) {
  attachment.leave();
  attachment.memory().local_rank(attachment.local_rank()).has_left = true;
  return explain_if_possible(FERRY_ERR_EXPELLED, [&] {
    return "this rank has left the job, after waiting for FERRY_GIVE_UP with no answer from " + name_awaited();
  });
}

}  // namespace ferry
