// This rank's place in its node: the shared memory, and the means to wake the agent.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/config/settings.h"
#include "base/sys/fd.h"
#include "lib/node/segment.h"
#include "lib/startup/bootstrap.h"
#include "lib/status.h"
#include "memory/node/node_memory.h"
#include "memory/node/welcome.h"
#include "memory/pages/pages.h"

namespace ferry {

struct DialledSocket {
  Fd socket;
  std::optional<ConnectionKey> key;  // If it must speak TLS.
};

class Attachment {
 public:
  // Returns once every agent of the job has started, and a newcomer has been admitted. Throws std::runtime_error.
  Attachment(std::shared_ptr<Ticket> ticket, const Settings& settings);
  ~Attachment();

  const Settings& settings() const { return settings_; }
  const NodeMemory& memory() const { return *memory_; }
  int memory_file() const { return ticket_->descriptors[0].get(); }
  Rank rank() const { return rank_; }
  std::uint32_t ranks() const { return memory_->shape().ranks; }
  std::uint32_t local_rank() const { return local_rank_; }
  const RankAdmission& admission() const { return memory_->local_rank(local_rank_).admission; }
  std::uint32_t incarnation() const { return admission().incarnation; }  // 0 for a process of the first day.
  // Before the job's first door. Until then, no rank has had any other incarnation.
  void expect_newcomers() { expects_newcomers_ = true; }
  bool expects_newcomers() const { return expects_newcomers_; }

  std::uint32_t channel_of(ShardId shard) const { return lane_of(shard, memory_->header().lanes); }
  void submit(Op& op, std::uint32_t channel) const;
  void ring(std::uint32_t channel) const;  // After a push.

  // Neither waits. The second gives the next request that the agent has answered, and the connection if there is one.
  bool ask_to_dial(DialRequest request) const;
  std::optional<DialRequest> take_dialled(DialledSocket& dialled) const;

  // From now on this rank alone counts as expelled. The agent hears of it when the attachment ends.
  void fail() const { gave_up_ = true, may_only_read_ = false; }
  void hang_up();  // The same, but the agent hears at once. No thread may be writing.
  bool has_left() const { return gave_up_; }
  // As fail, for a rank that gives up a wait. No later collective can finish while it stays attached, so what it knows
  // of its segments stays true, and it may still read them.
  void leave() const {
    if (!gave_up_.exchange(true)) may_only_read_ = true;
  }
  bool may_only_read() const { return may_only_read_.load(std::memory_order_relaxed); }
  static void mark_thread_as_reading(bool is_reading) { is_reading_ = is_reading; }
  bool is_expelled() const {
    return memory_->header().expelled.load(std::memory_order_relaxed) ||
           (gave_up_.load(std::memory_order_relaxed) && !(is_reading_ && may_only_read()));
  }
  // Costs a system call, but also notices an agent that was killed.
  bool has_lost_agent() const;
  Duration agent_silence() const { return Clock::now() - memory_->header().agent.heartbeat.load(); }
  // Whether it can be used no more. An unmirrored one serves again once its rank is back, but without its old parts.
  bool is_lost(ShardId shard) const { return memory_->entry(shard).lost; }
  // The rank's general shard or its shard for sums, if either is lost.
  std::optional<ShardId> lost_shard_of(Rank rank) const {
    for (const ShardKind kind : {ShardKind::general, ShardKind::sums})
      if (is_lost(shard_of(rank, kind))) return shard_of(rank, kind);
    return std::nullopt;
  }
  // Whether what it held after the first so many failures is gone. That never becomes false again.
  bool is_lost_since(ShardId shard, std::uint32_t failures) const {
    return is_lost(shard) || (is_unmirrored(shard) && node_failed_at(owner_of(shard)) > failures);
  }
  bool is_lost(const Segment& segment, Rank owner) const {
    return is_lost_since(segment.shard(owner), segment.failures_before);
  }
  std::uint32_t node_failed_at(Rank rank) const { return memory_->entry(rank).node_failed_at; }
  // Whether the last round did not count the rank, given that round's count of failures.
  bool has_failed(Rank rank, std::uint32_t failures) const {
    const std::uint32_t failed_at = memory_->entry(rank).failed_at;
    return failed_at != 0 && failed_at <= failures;
  }
  // Whether some process of the rank has failed after the first so many failures, even if another has its place.
  bool has_failed_since(Rank rank, std::uint32_t failures) const {
    return memory_->entry(rank).last_failure > failures;
  }
  // Whether its last process to be in the job has ended, as far as this node has heard.
  bool is_dead(Rank rank) const {
    const std::uint32_t ended = memory_->entry(rank).ended;
    return ended > memory_->entry(rank).admitted;
  }
  // The shard's primary and its mirror, as last published: for messages and estimates, never for safety.
  std::array<NodeId, 2> holders_of(ShardId shard) const {
    const ShardEntry& entry = memory_->entry(shard);
    if (is_unmirrored(shard)) return {memory_->entry(owner_of(shard)).home, kNoNode};
    return {entry.primary.load(std::memory_order_relaxed), entry.mirror.load(std::memory_order_relaxed)};
  }

  // "rank 5 (on node 1)", and whether this node's agent has stopped, which makes every target seem silent.
  std::string describe(ShardId shard) const;

 private:
  Settings settings_;
  Rank rank_;
  std::uint32_t local_rank_ = 0;
  int added_oom_score_ = 0;
  mutable std::atomic<bool> gave_up_ = false, may_only_read_ = false;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool is_reading_ = false;
  std::atomic<bool> expects_newcomers_ = false;
  std::shared_ptr<Ticket> ticket_;
  std::optional<Window> window_;
  std::optional<NodeMemory> memory_;
};

}  // namespace ferry
