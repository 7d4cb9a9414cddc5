// Counts how long a wait has gone without progress. Time for which this process was itself stopped does not count.
#pragma once

#include <optional>

#include "lib/node/attachment.h"

namespace ferry {

class Timeout {
 public:
  static constexpr Duration kSlice = 50ms;  // No sleep is longer, so a far longer gap means that we were stopped.

  explicit Timeout(Duration limit) : limit_(limit) {}
  static Timeout usual(const Attachment& attachment) { return Timeout(attachment.settings().timeout); }
  static Timeout never() { return Timeout(Duration::max()); }

  void restart() { waited_ = {}; }
  Duration limit() const { return limit_; }
  Duration waited() const { return waited_; }
  Duration slice() const { return std::min(kSlice, limit_ - waited_); }
  // To be called before each sleep. Gives FERRY_OK, FERRY_ERR_TIMEOUT or FERRY_ERR_EXPELLED.
  Status check(const Attachment& attachment);

 private:
  Duration limit_, waited_{};
  Duration since_agent_seen_{};
  Instant last_check_ = kNever;
};

// While one of these exists, its thread waits without limit for memory that awaits a holder. That ends at the latest
// when the silent node is expelled. It is for the calls that wait for every rank in any case. A store that is silent
// cannot say what memory awaits a holder, so all is taken to, for as long as a pause may last.
class Patience {
 public:
  Patience();
  Patience(const Patience&) = delete;
  ~Patience();
};

// Tells a wait whether the recovery of a shard counts as progress.
class RecoveryWatch {
 public:
  // Whether its repair, or this node's queue for it, has advanced since the last call, or else this thread has patience
  // with it.
  bool has_news(const Attachment& attachment, ShardId shard);

 private:
  std::optional<std::uint32_t> seen_;
};

// For a wait before acceptance, or for a blocking get. Nothing is left under way when those time out.
inline Status refuse_if_timed_out(Status status, const Attachment& attachment, ShardId shard) {
  if (status != FERRY_ERR_TIMEOUT) return status;
  return explain_if_possible(FERRY_ERR_UNREACHABLE, [&] { return "no answer from " + attachment.describe(shard); });
}

}  // namespace ferry
