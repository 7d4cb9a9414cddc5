// What a snapshot means: the state of each node and shard, and who is waiting for whom.
#pragma once

#include <optional>

#include "inspect/snapshot.h"

namespace ferry::inspect {

// Unseen: in the job, but on a machine that was not asked or did not answer. Silent: nor does it answer its partners.
// Vacant: its machine has not come to the job.
enum class Health { up, unseen, joining, half_failed, stopped, stalled, silent, failed, vacant };
inline constexpr std::array kHealthNames{"up",      "unseen", "joining", "half-failed", "stopped",
                                         "stalled", "silent", "failed",  "vacant"};
Health health_of(const Snapshot& job, std::uint32_t node);
std::string ailment_of(const NodeReport& node);  // Why it is half-failed: "its lane 1 is stuck".

enum class ShardState { moved, unprotected, repairing, orphaned, lost };
inline constexpr std::array kShardStateNames{"moved", "unprotected", "repairing", "orphaned", "lost"};
ShardState state_of(const ShardReport& shard);
// Known if the node that sends the copy could be seen, and has begun.
std::optional<RepairReport> repair_of(const Snapshot& job, std::uint32_t rank);

// Ranks that wait in the same call for the same reason.
struct Holdup {
  Ranks ranks;
  std::string call;
  Waiter::For what;
  double seconds;  // The longest.
  Ranks targets;   // Whose memory they use.
  // The ranks that must act before the wait can end, and the nodes in trouble that must.
  Ranks awaited_ranks, awaited_nodes;
  std::string reason;  // Continues "... is waiting ".
  std::string array;   // The name of the segment, if it has one.
};
// The longest first, down to `least` seconds.
std::vector<Holdup> holdups(const Snapshot& job, double least);

// "ranks 0-3 in ferry_get on rank 5, 4.20 s: for ...". The waiters are only counted if their list is longer than
// `room`.
std::string describe(const Holdup& holdup, std::size_t room = SIZE_MAX);

}  // namespace ferry::inspect
