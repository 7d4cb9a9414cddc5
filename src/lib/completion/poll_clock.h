// For how long the tests of one request have seen no progress.
#pragma once

#include <utility>

#include "lib/node/timeout.h"

namespace ferry {

class PollClock {
 public:
  // For a test that finds so many ops unfinished, the oldest on that shard. Gives FERRY_OK, FERRY_ERR_EXPELLED or
  // FERRY_ERR_TIMEOUT. It repeats that until there is progress, so a pool, which passes over timeouts, can give up.
  Status check(const Attachment& attachment, ShardId shard, Waiting waiting, std::uint32_t ops) {
    const Instant now = Clock::now();
    const Duration limit = attachment.settings().timeout;
    if (std::exchange(ops_, ops) != ops) {
      deadline_ = {};
      last_test_ = agent_seen_ = now;
    }
    if (now - agent_seen_ >= Timeout::kSlice) {  // Looking costs a system call.
      if (attachment.has_lost_agent() || attachment.is_expelled()) return FERRY_ERR_EXPELLED;
      agent_seen_ = now;
    }
    // The whole job may have been stopped between two tests, so one gap is never enough.
    const Duration step = std::min(now - std::exchange(last_test_, now), limit / 2);
    return deadline_.advance(attachment, shard, step, limit, waiting);
  }

 private:
  std::uint32_t ops_ = 0;
  Instant last_test_, agent_seen_;
  Deadline deadline_;
};

}  // namespace ferry
