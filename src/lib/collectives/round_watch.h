// Ends the wait for a round that is held up by something unreachable. A rank that only computes is waited for without
// limit, and one that is stopped is for its own agent to fail (agent/stopped_ranks.h). The event log counts only
// while the round needs it.
#pragma once

#include <algorithm>
#include <array>

#include "lib/node/timeout.h"

namespace ferry {

class RoundWatch {
 public:
  RoundWatch(const Attachment& attachment, const Team& team) : attachment_(attachment), team_(team) {}

  // To be called before each sleep. Gives FERRY_OK or FERRY_ERR_EXPELLED.
  Status check() {
    if (const Status status = clock_.check(attachment_)) return status;
    if (clock_.waited() - looked_at_ < kLookEvery) return FERRY_OK;
    const NodeMemory& memory = attachment_.memory();
    LocalRank& place = memory.local_rank(attachment_.local_rank());
    if (std::exchange(looked_at_, clock_.waited()) == Duration{}) place.silent_in_round = kNoNode;
    place.waits_until = Clock::now() + 5 * kLookEvery;
    const Duration limit = time_to_leave(attachment_.settings());
    const std::optional<Silence> longest = follow_silences(place.silent_in_round);
    if (Clock::now() < std::max(memory.header().in_job_until.load(), place.needs_no_log_until.load()))
      had_log_at_ = looked_at_;
    if (looked_at_ - std::min(had_log_at_, longest ? longest->since : looked_at_) < limit) return FERRY_OK;
    return leave_job(attachment_, [&] {
      return longest ? attachment_.describe(shard_of(longest->rank, ShardKind::unmirrored)) : "the event log";
    });
  }

 private:
  static constexpr Duration kLookEvery = 200ms;

  struct Silence {
    Rank rank;  // A live member on that node.
    Duration since;
  };

  // Gives the longest. Each node is timed apart, so that short pauses which overlap do not add up to a long one.
  std::optional<Silence> follow_silences(NodeId reported) {
    const NodeMemory& memory = attachment_.memory();
    const auto is_silent = [&](Rank rank) {
      const NodeId home = memory.entry(rank).home;
      return (home == reported || memory.entry(home).silent) && !attachment_.is_dead(rank);
    };
    auto end = std::remove_if(silences_.begin(), silences_.begin() + count_,
                              [&](const Silence& silence) { return !is_silent(silence.rank); });
    team_.for_each([&](Rank rank) {
      const auto shares_node = [&](const Silence& silence) {
        return memory.entry(silence.rank).home == memory.entry(rank).home;
      };
      if (end != silences_.end() && is_silent(rank) && std::none_of(silences_.begin(), end, shares_node))
        *end++ = {rank, looked_at_};
    });
    count_ = end - silences_.begin();
    return count_ > 0 ? std::optional(silences_.front()) : std::nullopt;
  }

  const Attachment& attachment_;
  const Team& team_;
  Timeout clock_ = Timeout::never();
  Duration looked_at_{}, had_log_at_{};
  std::array<Silence, 8> silences_{};  // The oldest first. Any more are timed from when there is room.
  std::ptrdiff_t count_ = 0;
};

}  // namespace ferry
