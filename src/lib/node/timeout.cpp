#include "lib/node/timeout.h"

namespace ferry {

Status Timeout::check(const Attachment& attachment) {
  take_step();
  return unless_expelled(attachment, waited_ >= limit_ ? FERRY_ERR_TIMEOUT : FERRY_OK);
}

Status Timeout::check(const Attachment& attachment, std::optional<ShardId> shard, Waiting waiting) {
  return unless_expelled(attachment, deadline_.advance(attachment, shard, take_step(), limit_, waiting));
}

Duration Timeout::take_step() {
  const Instant now = Clock::now();
  const Duration step = last_check_ == kNever ? Duration{} : std::min(now - last_check_, 4 * kSlice);
  last_check_ = now;
  waited_ += step;
  since_agent_seen_ += step;
  return step;
}

// Looking for the agent costs a system call, so short waits do without.
Status Timeout::unless_expelled(const Attachment& attachment, Status status) {
  if (status != FERRY_OK || since_agent_seen_ >= kSlice) {
    since_agent_seen_ = {};
    if (attachment.has_lost_agent()) return FERRY_ERR_EXPELLED;
  }
  return attachment.is_expelled() ? FERRY_ERR_EXPELLED : status;
}

}  // namespace ferry
