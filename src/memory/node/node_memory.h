// Everything that the processes of one node share: one sparse file, of which each maps the parts that it uses.
//
//   header | tables by rank, shard and node | local ranks | their statistics | ops | bounce buffers |
//   registered buffers | cache | heap
//
// Tables exist once per node. All of it starts as zeros, which is a valid state of every structure here.
#pragma once

#include <atomic>

#include "base/job/layout.h"
#include "base/time/clock.h"
#include "base/time/pace.h"
#include "memory/node/extra_buffers.h"
#include "memory/node/loan.h"
#include "memory/node/shift.h"
#include "memory/node/typical_wait.h"
#include "memory/node/welcome.h"
#include "memory/ops/door.h"
#include "memory/ops/stray_calls.h"
#include "memory/pages/window.h"
#include "memory/shard/gate.h"
#include "memory/shard/unlogged_tasks.h"
#include "memory/telemetry/telemetry.h"

namespace ferry {

// The door to one thread of the agent.
struct Inbox {
  alignas(64) OpStack ops;
  std::atomic<std::uint8_t> asleep;  // Counts threads. Whoever pushes and then finds any must ring the doorbell.
  alignas(64) std::atomic<std::uint64_t> view_version;  // The thread has acted on every view up to this.
  std::atomic<std::uint32_t> answered_call;             // The last NodeHeader::roll_call that the lane has seen.
  Counter requests_served, bytes_sent, bytes_received, merges, retries;
  Counter busy_ns;      // How long a lane has worked, page faults included. Polling and sleeping do not count.
  Counter bulk_writes;  // That it has taken from ranks, and not finished.
  MirrorLag mirror_lag;
  alignas(64) Horizon horizon;  // Of sealed gets (core/lane/vouchers.h).
};

// What lets the lane complete a logged write whose rank has stalled or died in the middle of it.
struct LoggedWrite {
  // Odd from before the write is logged until its last store. Meanwhile `before` and the op's payload do not change.
  alignas(64) std::atomic<std::uint64_t> ticket;
  alignas(64) std::byte before[kMaxPayload];  // The rows as they were, packed. Not kept for a put.
};

// What the agent must know about one local rank, even after its death.
struct alignas(64) LocalRank {
  static constexpr std::uint32_t kHolds = 64;

  std::atomic<bool> finalised;
  std::atomic<bool> exited;
  std::atomic<bool> has_left;  // It has given up a wait, and will enter no more rounds.
  std::atomic<bool> is_at_work;  // On the open pool. See shift.h.
  LendablePage first_staging_page;
  std::atomic<std::uint32_t> lanes_cleared;  // After it exited: lanes that have delivered all its writes.
  std::atomic<std::uint32_t> lanes_done;     // And that have finished its gets too.
  std::atomic<std::uint32_t> reuses;         // Rises once `exited` and those two are cleared, for another process.
  RankAdmission admission;                   // Written before the Welcome.
  std::atomic<std::uint64_t> note;           // Its latest MarkNote.
  std::atomic<std::uint64_t> logged_note;    // The latest that the event log has.
  std::atomic<bool> owes_last_word;          // Its pool may ask for that (lib/tasks/watch.h).
  std::atomic<Instant> waits_until;          // It has just been seen to wait in a round, and counts as running so long.
  std::atomic<Instant> needs_no_log_until;   // That round has just been seen to wait only for ranks that live.
  std::atomic<NodeId> silent_in_round;       // One of that round's nodes, or kNoNode. The rank resets it for each.
  std::atomic<Duration> longest_stop;        // It may hold up a collective for so long while it is stopped.
  StrayCalls stray_calls;
  std::atomic<std::uint64_t> cache_hits, cache_misses;
  Exposure exposure[2];                      // Indexed by is_unmirrored. For observers.
  std::atomic<std::uint64_t> holds[kHolds];  // The gates of its open read accesses in place.
  SharedRange held_ranges[kHolds];           // The bytes of each of those accesses.
  LoggedWrite logged_write;                  // A rank makes one at a time.
  UnloggedTasks unlogged_tasks;
  ExtraBuffers extra_buffers;

  // After taking a hold, and before checking the gate. So a lane that has closed the gate sees the range, or else the
  // access does not begin.
  void describe(const std::atomic<std::uint64_t>& hold, const ByteRange& range) {
    held_ranges[&hold - holds].store(range);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
};

struct RankEntry {
  NodeId home;
  // As View::failed_before the whole job's last round here, once every lane has cut the rank off. So a newcomer has
  // failed until its first round has finished.
  std::atomic<std::uint32_t> failed_at;
  std::atomic<std::uint32_t> ended, last_failure;  // As in RankInfo, from the same moment, and whatever the round.
  std::atomic<std::uint32_t> admitted;             // The incarnation of its last process to be in the job.
  std::atomic<std::uint32_t> node_failed_at;       // As NodeInfo::failed_at, of its home. Set before ShardEntry::lost.
  std::atomic<std::uint32_t> heard;                // As in RankInfo. Set after `mark`, and before `ended`.
  std::atomic<std::uint64_t> mark;                 // As in RankInfo.
  std::atomic<bool> is_admitted;                   // For observers: it has a process in the job, counted yet or not.
};

// Which other nodes use a copy. Only a mirror can have the second.
enum class Demand : std::uint8_t { none, by_its_primary, by_others };

struct ShardEntry {
  std::atomic<std::uint32_t> epoch;  // 0 while the job has no such shard.
  std::atomic<bool> lost;
  std::atomic<std::uint32_t> queue_news;  // Rises while the oldest of this node's requests are being answered.
  std::atomic<Place> gate;
  // The rest is for a mirrored one.
  std::atomic<NodeId> primary, mirror;     // They may lag, but not behind a counted failure.
  std::atomic<NodeId> standby;             // Likewise, as Placement::standby.
  std::atomic<std::uint8_t> state;         // A PlacementState, for observers.
  std::atomic<bool> unprotected;           // As Placement::is_unprotected, in a job of several nodes.
  std::atomic<bool> awaits_second_copy;    // As in Placement.
  std::atomic<bool> awaits_holder;         // Its writes wait for a takeover, a repair or a silent node.
  std::atomic<std::uint32_t> repair_news;  // Rises while this node's requests wait for a repair that advances.
  std::atomic<bool> wants_repair_news;     // A rank has used up some of its timeout. Cleared by the lane that asks.
  std::atomic<Demand> demand;              // For the copy here, since the conductor last reset this.
  std::atomic<std::uint64_t> copy_bytes;   // The room that this node's whole copy takes.
  RepairProgress repair;
};

// What `ferry drain` asks for. It is the only thing that anybody outside the job writes.
enum class OperatorOrder : std::uint8_t { none, drain, undo_drain, give_up };

struct NodeEntry {
  std::atomic<Instant> lease;               // Until then, that node will not take over any shard from this one.
  std::atomic<std::uint64_t> damaged;       // Messages from that node that failed their checksum here.
  std::atomic<std::uint32_t> roles;         // For observers, while it is vacating or slow: as View::roles_of.
  std::atomic<std::uint32_t> stay;          // As NodeInfo::joins, but 0 while it has failed.
  std::atomic<std::uint64_t> warned_stays;  // As in NodeInfo. Set before `stay`.
  std::atomic<std::uint64_t> fault_domain;  // A hash of that (core/view/zones.h), or 0 for a node of this machine.
  std::atomic<bool> same_machine;
  std::atomic<std::uint8_t> state;      // A NodeState, for observers.
  std::atomic<bool> has_joined;         // For observers: it has or had an agent.
  std::atomic<std::uint8_t> vacancies;  // As in NodeInfo, for observers.
  std::atomic<OperatorOrder> order;     // About that node, until this one's conductor has proposed it.
  std::atomic<bool> blocked;            // For observers: it answers pings, but no data moves between it and this node.
  std::atomic<bool> silent;             // For observers: it has answered no ping of this node's for a lease.
  std::atomic<bool> vouched_for;        // The link to it works, but is strained (core/liveness/strain.h).
  // A bit for each lane (core/liveness/path_prober.h). The conductor and the lane both set the first, and only the lane
  // clears it. The lane sets the second, and the conductor clears it.
  std::atomic<std::uint32_t> on_trial, moved;
  // Bytes of probes: the least that the conductor wants in the trial that it asks for, and the most in an open trial.
  std::atomic<std::uint32_t> wanted_probe, largest_probe;
  // The conductor wants the lanes to time their queues to that node, and they have (core/lane/queue_timer.h).
  std::atomic<bool> is_timed;
  TypicalWait queue_wait;
  std::atomic<Duration> mean_wait;  // Of that node's messages, over some leases. Only for this one, and those timed.
  // For observers, as in NodeInfo.
  std::atomic<bool> is_slow;
  std::atomic<std::uint32_t> evictions, wait_us, usual_wait_us;
};

struct NodeShape {
  NodeId node;
  std::uint32_t ranks, nodes, local_ranks, ops_per_rank;
  std::uint64_t staging_bytes, buffer_bytes;  // For each local rank.
  std::uint64_t cache_bytes, heap_bytes;
  std::uint32_t cramped_by = 0;    // The Ulimit that made the heap smaller than usual, if any.
  std::uint32_t kept_teams = 128;  // See core/collectives/collectives.h.

  // The part of the heap that is set aside for the lanes' buffers.
  std::uint64_t receiving_bytes() const { return std::min<std::uint64_t>(heap_bytes / 8, local_ranks * 64 * MiB); }
};

struct NodeHeader {
  static constexpr std::uint32_t kConductor = kMaxLanes;  // The inbox for collectives.

  AgentInfo agent;
  alignas(64) NodeShape shape;
  std::uint32_t lanes;
  std::uint32_t cores;  // This node's share of its machine's, which may be less than one.
  Pace pace;
  std::int32_t agent_pid;
  bool clock_may_stop;      // A lease then proves nothing: the node may have been frozen for longer than it seems.
  bool machine_may_freeze;  // The same, but only for leases from other machines.
  std::atomic<bool> expelled;
  std::atomic<bool> is_given_up;                 // Its launcher has found it lost, and reads no later notes.
  std::atomic<bool> doubts_membership;           // Sealed gets need a voucher (core/lane/vouchers.h).
  std::atomic<bool> short_of_memory;             // The agent is living on its slack (agent/slack.h).
  std::atomic<bool> unprotected;                 // Some ShardEntry says so.
  std::atomic<bool> can_spare_a_node;            // No ShardEntry says so, and View::has_ranks_apart.
  std::atomic<std::uint32_t> exits, reuses;      // How often a local rank's `exited` has been set, and cleared.
  std::atomic<std::uint32_t> failures;           // As View::failures, before any rank can learn of one.
  std::atomic<Instant> in_job_until;             // Until then, no collective will complete without this node.
  std::atomic<Instant> confirms_until = kNever;  // Until then, no operator can have given its memory up.
  std::atomic<std::uint32_t> roll_call;          // Counts the times that the conductor has asked the lanes to answer.
  std::atomic<ShardId> wanted_shard;             // A rank asks for it to be opened. The conductor puts 0 back.
  std::atomic<Duration> least_timeout;           // Of the ranks that have attached, or 0.
  std::atomic<std::uint32_t> room_waits;         // Rises while an allocation waits for copies to go where they belong.
  bool keeps_roles;                   // However slow it is.
  Counter allowance;                  // What FERRY_MEMORY still lets the node take.
  Counter spare;                      // What the machine could still give it, when last measured.
  Counter ranks_on_machine;           // Of the nodes that were started with it.
  Counter queue_bytes;                // What the agent may need beside its segments, even on a full machine.
  std::atomic<bool> is_machine_full;  // When last measured, it had nothing to spare.
  // These three stop the borrowing of memory (memory/node/surplus.h).
  std::atomic<std::uint64_t> promised;  // To copies that the node has accepted, and not yet taken from the machine.
  std::atomic<bool> is_recalled, repair_lacks_room;
  Counter failovers, evictions, shards_at_risk;
  Counter shards_astray, views_with_strays;  // As View::is_astray: how many are, and how many views have had any.
  Counter damaged_log_records;               // Between this node and the event log, either way.
  std::atomic<std::uint64_t> exposed;        // By this node's ranks. These seven are the Cache's.
  std::atomic<std::uint64_t> cache_sets, cache_sets_wanted;
  std::atomic<Instant> cache_grows_at;
  std::atomic<std::int64_t> cache_pages_owed;
  alignas(64) std::atomic<std::uint64_t> cache_clock, cache_credit;
  alignas(64) std::atomic<std::uint64_t> ranks_received;   // Bytes, on sockets of their own. No lane sees those.
  alignas(64) std::atomic<std::uint32_t> sightings[4096];  // Of blocks, by ranks that look for hot ones. Only hints.
  Shift shift;
  Inbox inboxes[kMaxLanes + 1];

  bool have_ranks_gone() const { return exits - reuses == shape.local_ranks; }
  // Whether every segment that a rank here holds for sealed still is.
  bool may_trust_seals(Instant now) const {
    return now < in_job_until.load() || planted(Bug::sealed_get_without_membership);
  }
};

// A cheap handle. It owns nothing.
class NodeMemory {
 public:
  // Differs between builds that cannot read each other's memory.
  static constexpr std::uint64_t kLayout =
      scramble(kProtocolVersion + scramble(sizeof(NodeEntry) + scramble(sizeof(ShardEntry))) +
               scramble(sizeof(NodeHeader) + scramble(sizeof(LocalRank) + sizeof(ThreadStats) * sizeof(RankEntry))));

  static std::uint64_t bytes_needed(const NodeShape& shape) { return Regions(shape).heap + shape.heap_bytes; }
  // The part up to the bounce buffers, which every process maps, and the part that includes them.
  static std::uint64_t table_bytes(const NodeShape& shape) { return Regions(shape).staging; }
  static std::uint64_t fixed_bytes(const NodeShape& shape) { return Regions(shape).buffers; }
  // `base` must be zeroed.
  static NodeMemory format(std::byte* base, const NodeShape& shape, const Layout& layout);
  explicit NodeMemory(std::byte* base) : base_(base), regions_(header().shape) {}
  // The same memory for a process that does not have all of it mapped.
  NodeMemory through(Window& window) const {
    NodeMemory memory = *this;
    memory.window_ = &window;
    return memory;
  }
  // For a rank or an observer: maps the tables. Throws.
  static NodeMemory open(Window& window);

  // `at` is only for what this process has mapped: the tables, a rank's own bounce buffers, and in the agent all bounce
  // buffers and all that its Heap has handed out. Anything else needs one of these first. See Window.
  [[nodiscard]] bool keep(Place place, std::uint64_t bytes) const {
    return !window_ || window_->keep(raw(place), bytes);
  }
  [[nodiscard]] bool borrow(Place place, std::uint64_t bytes, SegmentId segment, Rank owner = {},
                            std::uint64_t reach = 0) const {
    return !window_ || window_->borrow(raw(place), bytes, segment, owner, reach);
  }
  void borrow_in_pieces(SegmentId segment) const {
    if (window_) window_->borrow_in_pieces(segment);
  }
  void give_back(SegmentId segment) const {
    if (window_) window_->give_back(segment);
  }
  bool shed_some() const { return window_ && window_->shed_some(); }

  template <class T = std::byte>
  T* at(Place place) const {
    return reinterpret_cast<T*>(base_ + raw(place));
  }
  Place place_of(const void* pointer) const { return Place(static_cast<const std::byte*>(pointer) - base_); }

  NodeHeader& header() const { return *at<NodeHeader>(Place{}); }
  const NodeShape& shape() const { return header().shape; }
  RankEntry& entry(Rank rank) const { return at<RankEntry>(Place{regions_.ranks})[raw(rank)]; }
  // Kind by kind, so that those which are in use lie together.
  ShardEntry& entry(ShardId shard) const {
    return at<ShardEntry>(Place{regions_.shards})[raw(kind_of(shard)) * regions_.rank_count + raw(owner_of(shard))];
  }
  bool has(ShardId shard) const { return entry(shard).epoch != 0; }
  // Calls visit(ShardId) for each mirrored shard that the job has.
  void for_each_mirrored(auto visit) const {
    for (const ShardKind kind : kMirroredKinds)
      for (Rank rank{0}; raw(rank) < shape().ranks; rank = Rank{raw(rank) + 1})
        if (has(shard_of(rank, kind))) visit(shard_of(rank, kind));
  }
  NodeEntry& entry(NodeId node) const { return at<NodeEntry>(Place{regions_.nodes})[raw(node)]; }
  LocalRank& local_rank(std::uint32_t local_rank) const {
    return at<LocalRank>(Place{regions_.local_ranks})[local_rank];
  }
  RankStats& rank_stats(std::uint32_t local_rank) const {
    return at<RankStats>(Place{regions_.rank_stats})[local_rank];
  }
  Op* ops(std::uint32_t local_rank) const {
    return at<Op>(Place{regions_.ops}) + std::size_t{local_rank} * shape().ops_per_rank;
  }
  // Bounce buffers: one LendablePage, and then `staging_bytes` that are never lent. The least ones come first in those.
  Place staging(std::uint32_t local_rank) const {
    return Place{regions_.staging + local_rank * staging_stride(shape())};
  }
  LendablePage* lendable_page_of(Bytes bounce_buffer) const;  // Null unless it lies within one.
  Place buffers(std::uint32_t local_rank) const { return Place{regions_.buffers + local_rank * shape().buffer_bytes}; }
  Place cache() const { return Place{regions_.cache}; }
  Place heap() const { return Place{regions_.heap}; }

  std::atomic<Place>& gate_of(ShardId shard) const { return entry(shard).gate; }
  std::uint32_t local_rank_of(const Op& op) const { return (&op - ops(0)) / shape().ops_per_rank; }

  // The agent follows no place that a rank gave it without these. They return null or nothing for a bad one.
  Op* checked_op(Place place) const;
  MutableBytes checked_bytes(Place place, std::size_t bytes) const;

  // Visits the ops that OpStack::take or close returned, oldest first.
  template <class Visit>
  void for_each_op(Place newest, Visit visit) const {
    for (Op* op = reverse(newest); op != nullptr;) {
      Op* later = checked_op(op->next);
      visit(*op);
      op = later;
    }
  }

 private:
  static std::uint64_t staging_stride(const NodeShape& shape) {
    return kHugePageBytes + round_up(shape.staging_bytes, kHugePageBytes);
  }

  struct Regions {
    explicit Regions(const NodeShape& shape);
    std::uint64_t rank_count;
    std::uint64_t ranks, shards, nodes, local_ranks, rank_stats, ops, staging, buffers, cache, heap;
  };
  Op* reverse(Place newest) const;

  std::byte* base_;
  Window* window_ = nullptr;
  Regions regions_;
};

}  // namespace ferry
