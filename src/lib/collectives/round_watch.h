// Ends the wait for a round that is held up by something unreachable. A rank that only computes is waited for without
// limit, and one that is stopped is for its own agent to fail (agent/stopped_ranks.h). The event log counts only
// while the round needs it.
#pragma once

#include "lib/node/timeout.h"

namespace ferry {

class RoundWatch {
 public:
  RoundWatch(const Attachment& attachment, const Team& team) : attachment_(attachment), team_(team) {}

  // To be called before each sleep. Gives FERRY_OK or FERRY_ERR_EXPELLED.
  Status check() {
    if (const Status status = clock_.check(attachment_)) return status;
    if (clock_.waited() - looked_at_ < kLookEvery) return FERRY_OK;
    looked_at_ = clock_.waited();
    const NodeMemory& memory = attachment_.memory();
    LocalRank& place = memory.local_rank(attachment_.local_rank());
    place.waits_until = Clock::now() + 5 * kLookEvery;
    const std::optional<Rank> unreachable = team_.find(
        [&](Rank rank) { return memory.entry(memory.entry(rank).home).silent && !attachment_.is_dead(rank); });
    const bool lacks_log =
        Clock::now() >= std::max(memory.header().in_job_until.load(), place.needs_no_log_until.load());
    if (!unreachable && !lacks_log) all_answered_at_ = looked_at_;
    if (looked_at_ - all_answered_at_ < time_to_leave(attachment_.settings())) return FERRY_OK;
    return leave_job(attachment_, [&] {
      return unreachable ? attachment_.describe(shard_of(*unreachable, true)) : "the event log";
    });
  }

 private:
  static constexpr Duration kLookEvery = 200ms;

  const Attachment& attachment_;
  const Team& team_;
  Timeout clock_ = Timeout::never();
  Duration looked_at_{}, all_answered_at_{};
};

}  // namespace ferry
