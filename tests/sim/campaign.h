// One random run: a job, its programs and its faults, all drawn from the seed.
#pragma once

#include <cstdint>
#include <string>

namespace ferry::sim {

// How much of the protocol a run reached. A campaign whose totals drop has gone blind somewhere.
struct Coverage {
  std::uint64_t runs, steps, writes, reads, direct_writes, direct_reads, cache_hits, merges, retries, collectives;
  std::uint64_t failovers, evictions, failures, lost_shards;
  std::uint64_t newcomers, outlived;  // The second counts jobs that finished without any of their first agents.
  std::uint64_t pools_checked, tasks_repeated, tasks_given_back;
  std::uint64_t mixed, mixed_in_repairs, mixed_in_moves, any_lane_reads, words_judged, words_undecided;
  std::uint64_t longest_turn;  // The most, and not a sum.
};

// With `pools` the ranks run pools of tasks, and otherwise transfers of every kind.
// Returns the first broken promise, or nothing. Adds to `coverage`.
std::string run_seed(std::uint64_t seed, bool datagrams, bool pools, bool tracing, Coverage& coverage);
// The same for a job of mixed_campaign.h.
std::string run_mixed_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage);
// One fault of a whole machine, or of the whole network (machine_faults.h).
std::string run_machines_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage);
// The same for a whole zone, or any faults in a job with zones.
std::string run_zones_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage);
// Machines that are frozen together with their clocks (freezes.h).
std::string run_frozen_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage);
// Any faults, in a job whose ranks come back (returns.h), and which may start without some nodes.
std::string run_returns_seed(std::uint64_t seed, bool datagrams, bool tracing, Coverage& coverage);

}  // namespace ferry::sim
