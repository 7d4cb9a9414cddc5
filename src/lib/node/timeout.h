// Measures one wait. Time for which this process was itself stopped does not count.
#pragma once

#include "lib/node/deadline.h"
#include "lib/node/progress.h"

namespace ferry {

class Timeout {
 public:
  static constexpr Duration kSlice = 50ms;  // No sleep is longer, so a far longer gap means that we were stopped.

  explicit Timeout(Duration limit) : limit_(limit) {}
  static Timeout usual(const Attachment& attachment) { return Timeout(attachment.settings().timeout); }
  static Timeout never() { return Timeout(Duration::max()); }

  void restart() { waited_ = {}, deadline_.extend(); }
  Duration limit() const { return limit_; }
  Duration waited() const { return waited_; }
  Duration slice() const { return std::min(kSlice, limit_ / 16); }
  // To be called before each sleep. Gives FERRY_OK, FERRY_ERR_TIMEOUT or FERRY_ERR_EXPELLED.
  // This one goes by the wait's own limit alone.
  Status check(const Attachment& attachment);
  // This one goes by the call's deadline too. Without a shard, the wait is for the event log.
  Status check(const Attachment& attachment, std::optional<ShardId> shard, Waiting waiting = Waiting::beside_queue);

 private:
  Duration take_step();
  Status unless_expelled(const Attachment& attachment, Status status);

  Duration limit_, waited_{};
  Duration since_agent_seen_{};
  Instant last_check_ = kNever;
  Deadline deadline_;
};

// For a wait that nothing may wake. It then ends at most a quarter late, and looks seldom if it is long.
inline Duration nap_after(Duration waited, Duration least = 20us) {
  return std::clamp(waited / 4, least, Timeout::kSlice);
}

// For a wait before acceptance, or for a blocking get. Nothing is left under way when those time out.
inline Status refuse_if_timed_out(Status status, const Attachment& attachment, ShardId shard) {
  if (status != FERRY_ERR_TIMEOUT) return status;
  return explain_if_possible(FERRY_ERR_UNREACHABLE, [&] { return "no answer from " + attachment.describe(shard); });
}

}  // namespace ferry
