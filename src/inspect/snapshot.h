// What an observer saw of a job. Plain values, which can travel between machines: times are seconds, and ages.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "core/view/view.h"
#include "memory/telemetry/telemetry.h"

namespace ferry::inspect {

using Ranks = std::set<std::uint32_t>;
inline constexpr std::uint32_t kNobody = UINT32_MAX;  // In place of a rank or a node.

// A Histogram, without its empty buckets.
struct Latencies {
  std::map<std::uint32_t, std::uint64_t> buckets;
  std::uint64_t total_ns = 0;

  void operator+=(const Latencies& other);
  void operator-=(const Latencies& earlier);
  std::uint64_t count() const;
  double quantile(double share) const;  // 0 if there are none.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Latencies, buckets, total_ns)

struct Calls {
  std::uint64_t count = 0, bytes = 0;
  Latencies latency;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Calls, count, bytes, latency)

// Totals since the agent started.
struct Counts {
  std::array<Calls, kCallKinds> calls;
  std::uint64_t agent_cpu_ns = 0, requests_served = 0, bytes_sent = 0, merges = 0, retries = 0;
  std::uint64_t cache_hits = 0, cache_misses = 0, parked_bytes = 0, replayed_bytes = 0;
  Latencies mirror_delay;

  void operator+=(const Counts& other);
  void operator-=(const Counts& earlier);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, calls, agent_cpu_ns, requests_served, bytes_sent, merges, retries,
                                   cache_hits, cache_misses, parked_bytes, replayed_bytes, mirror_delay)

// An address at which recent calls began, as estimated from samples.
struct Block {
  std::uint32_t segment_slot = 0, rank = 0;
  std::uint64_t offset = 0;
  CallKind kind{};
  double per_second = 0;
  std::uint32_t samples = 0;
  std::string name;  // Of the segment, if it has one. All names here are printable.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Block, segment_slot, rank, offset, kind, per_second, samples, name)
// Adds up equal addresses, and gives the hottest first.
std::vector<Block> hottest(const std::vector<Block>& blocks, std::size_t most);

struct Waiter {
  enum class For { read, write, stripes, mutex, collective, value };

  std::uint32_t rank = 0;
  std::string call;
  double seconds = 0;
  For what{};
  // The shard, placed as the waiter's own node believes. A collective has none.
  std::uint32_t target = kNobody, primary = kNobody, mirror = kNobody;
  PlacementState state{};
  Ranks holders;                                   // Of the stripes or the mutex.
  std::vector<std::array<std::uint32_t, 2>> team;  // Of a collective: the first rank and the length of each run.
  std::string array;                               // The name of the segment that it reads or writes, if any.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Waiter, rank, call, seconds, what, target, primary, mirror, state, holders, team,
                                   array)

struct RankReport {
  enum class State { starting, running, stopped, finalised, exited };
  std::uint32_t rank = 0;
  std::int32_t pid = 0;
  State state{};
  std::uint64_t mirrored_bytes = 0, unmirrored_bytes = 0;  // Its parts of the segments of each kind.
  bool has_used_mirrored = false, has_used_unmirrored = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankReport, rank, pid, state, mirrored_bytes, unmirrored_bytes, has_used_mirrored,
                                   has_used_unmirrored)

// Locks on the memory of `target` that a stopped rank holds.
struct HeldStripes {
  std::uint32_t holder = 0, target = 0, stripes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HeldStripes, holder, target, stripes)

struct RepairReport {
  std::uint64_t sent_bytes = 0, total_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepairReport, sent_bytes, total_bytes)

struct MachineReport {
  std::uint32_t number = kNobody;  // Unless its launcher has said (inspect/plaque.h).
  std::string zone;
  bool has_vote = false;
  std::uint32_t votes = 0;  // The log needs most of so many. 0 if it is on none of the job's machines.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineReport, number, zone, has_vote, votes)

struct NodeReport {
  enum class Agent { running, stopped, stalled, expelled };

  std::string host;
  std::int32_t pid = 0;
  Agent agent{};
  double age = 0, silent = 0;  // Since the agent started, and since its main thread last ran.
  Ailment ailment{};
  std::uint32_t stuck_lane = 0;
  Ranks no_data_with;                             // Nodes that answer its pings, while no data moves.
  Ranks silent_nodes;                             // Those that do not.
  std::map<std::uint32_t, Ranks> held_by_silent;  // By silent node, the ranks whose shards it serves or mirrors.
  std::vector<RankReport> ranks;
  std::vector<Waiter> waiters;
  std::vector<HeldStripes> held_stripes;
  std::map<std::uint32_t, RepairReport> repairs;       // By rank, of the shards that it is copying out.
  std::map<ShardId, std::uint64_t> copies;             // The bytes of the shards that it serves or mirrors.
  std::uint64_t allowance_bytes = 0, spare_bytes = 0;  // As in Room.
  Counts counts;
  std::uint64_t mirror_backlog = 0;  // Bytes.
  std::vector<Block> hot;
  std::map<std::string, std::uint64_t> arrays;     // By name, the bytes of its ranks' parts.
  std::map<std::uint32_t, std::uint64_t> damaged;  // Messages that failed their checksum here, by the sending node.
  std::uint64_t damaged_log_records = 0;
  MachineReport machine;
  bool launcher_is_stopped = false;  // Seen only on its machine. The node's way to the log and its vote are then shut.

  // Equal for the nodes of one machine. Two machines may have one name, and not every job gives them numbers.
  using Place = std::pair<std::uint32_t, std::string>;
  Place place() const { return {machine.number, host}; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeReport, host, pid, agent, age, silent, ailment, stuck_lane, no_data_with,
                                   silent_nodes, held_by_silent, ranks, waiters, held_stripes, repairs, copies,
                                   allowance_bytes, spare_bytes, counts, mirror_backlog, hot, arrays, damaged,
                                   damaged_log_records, machine)

struct ShardReport {
  std::uint32_t home = 0, primary = kNobody, mirror = kNobody;
  PlacementState state{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardReport, home, primary, mirror, state)

struct VacatingReport {
  std::uint32_t reasons = 0;  // As NodeInfo::vacancies.
  std::uint32_t roles = 0;    // The shards that it still serves or mirrors, or of which a repair needs its copy.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VacatingReport, reasons, roles)

struct SlowReport {
  std::uint32_t wait_us = 0, usual_wait_us = 0, evictions = 0;  // As in Slowness. The waits may not be known yet.
  std::uint32_t roles = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlowReport, wait_us, usual_wait_us, evictions, roles)

// Only what is out of the ordinary, so that it is small for a large job.
struct ViewReport {
  std::uint64_t version = 0, failovers = 0;
  std::uint32_t nodes = 0, ranks = 0;
  Ranks absent_nodes, failed_nodes, failed_ranks;
  Ranks vacant_nodes, vacant_ranks;                  // Those of the failed that have never been in the job.
  Ranks ranks_of_lost_nodes;                         // Their unmirrored memory is gone.
  std::map<std::uint32_t, ShardReport> shards;       // By rank: those that are not serving at home with a mirror.
  std::map<std::uint32_t, VacatingReport> vacating;  // By node.
  std::map<std::uint32_t, SlowReport> slow;          // Likewise.
  std::uint64_t evictions = 0;

  Ranks dead_ranks() const;  // The failed that are not vacant.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViewReport, version, failovers, nodes, ranks, absent_nodes, failed_nodes,
                                   failed_ranks, vacant_nodes, vacant_ranks, ranks_of_lost_nodes, shards, vacating,
                                   slow, evictions)

struct Snapshot {
  std::string job;
  std::uint64_t fingerprint = 0;
  ViewReport view;                                   // The newest that any of these nodes has.
  std::map<std::uint32_t, NodeReport> nodes;         // Those that could be seen.
  std::map<std::uint32_t, std::uint32_t> addresses;  // Of silent nodes, as far as the observer knows them.
  Ranks out_of_reach;  // The first nodes of launchers that the observer has called, and heard not even a refusal from.

  // Adds another part of the same job. Of two agents of one node, the younger counts.
  void merge(Snapshot other);
  double age() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Snapshot, job, fingerprint, view, nodes)

}  // namespace ferry::inspect
