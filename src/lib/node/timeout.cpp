#include "lib/node/timeout.h"

namespace ferry {

Status Timeout::check(const Attachment& attachment, std::optional<ShardId> shard, Awaiting awaiting) {
  const Instant now = Clock::now();
  const Duration step = last_check_ == kNever ? Duration{} : std::min(now - last_check_, 4 * kSlice);
  last_check_ = now;
  waited_ = shard ? silence_.extend(attachment, *shard, awaiting, step, limit_) : waited_ + step;
  since_agent_seen_ += step;

  // Looking for the agent costs a system call, so short waits do without.
  const bool timed_out = waited_ >= limit_;
  if (timed_out || since_agent_seen_ >= kSlice) {
    since_agent_seen_ = {};
    if (attachment.has_lost_agent()) return FERRY_ERR_EXPELLED;
  }
  if (attachment.is_expelled()) return FERRY_ERR_EXPELLED;
  return timed_out ? FERRY_ERR_TIMEOUT : FERRY_OK;
}

}  // namespace ferry
