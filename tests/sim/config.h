// The shape of one simulated job.
#pragma once

#include <cstdlib>
#include <vector>

#include "core/lane/lane_context.h"

namespace ferry::sim {

inline constexpr std::uint32_t kMostNodes = 63, kMostRanks = 12;  // With more ranks than that, all must stay idle.
inline constexpr Duration kLease = 40ms;

struct Config {
  std::vector<std::uint32_t> node_of{0, 1, 2};
  std::uint32_t nodes_per_machine = 1;
  std::string zones;  // A letter for each machine, if the job names zones.
  JobRules rules{.lanes = 1, .mirror_width = 16, .lease = kLease, .expel = 24 * kLease};
  LaneLimits limits;
  std::size_t trial_bytes = 2 * KiB;  // In place of that of the limits.
  Duration latency = 200us;           // The most that a message usually takes.
  Duration store_latency = 1ms;       // The same to and from the event log.
  Duration replay = 4 * kLease;       // The latest that a stray copy of a datagram arrives.
  Duration reaction = 20us;           // The most that a woken thread takes to run.
  double drift = 0;                   // Clocks run this much fast or slow.
  std::vector<std::uint64_t> memory;  // FERRY_MEMORY of each node. Empty gives them plenty.
  // Accumulates are packed exact sums, and not integers. Any story can be told both ways. The variable reaches the code
  // for packing; what that adds was not measured. It is off so that a seed keeps its meaning. Set it after a change to
  // exact sums. journal/packing.md has those, but nothing on the variable.
  bool exact_sums = std::getenv("SIM_EXACT_SUMS") != nullptr;
  // Groups meet often, and most nodes remember few or none. The variable found
  // journal/bugs/empty_round_hides_failure.md; what else it adds was not measured. It is off because it changes what a
  // seed means. Set it after a change to collectives.
  bool closes_groups = std::getenv("SIM_CLOSE_GROUPS") != nullptr;
  // Links turn slow at random, beside the faults, so that holders are evicted. It is off because it changes what a seed
  // means. Set it after a change to failovers or moves. See journal/eviction.md.
  bool slow_links = std::getenv("SIM_SLOW_LINKS") != nullptr;
  // No get relies on a lease from another machine, as in a real job. Otherwise all do, as in a job on one machine. It
  // is off because it changes what a seed means. See journal/bugs/stale_get_after_frozen_clock.md.
  bool doubts_clocks = std::getenv("SIM_DOUBT_CLOCKS") != nullptr;
  // Segments take turns in all kinds of mirrored shard. It is off because it changes what a seed means. Set it after a
  // change to failovers or moves. See journal/shards-for-sums.md.
  bool has_further_shards = std::getenv("SIM_FURTHER_SHARDS") != nullptr;
  std::optional<std::uint32_t> library_ops;  // For each rank, if the ranks run the shipped library.
  bool mixes = false;                        // The bytes before a segment's Words take mixed operations, and no others.
  std::size_t staging_per_op = 1 * KiB;
  std::uint64_t most_work = UINT64_MAX;  // In one turn of a lane. See work_meter.h.
  bool ranks_return = false;             // See returns.h.
  bool may_expel_the_living = true;
  bool datagrams = true;  // None pass within one machine, or where UDP is blocked.
};

}  // namespace ferry::sim
