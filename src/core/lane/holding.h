// This node's part in one shard: its copy, and the roles that the view gives it.
#pragma once

#include "core/replication/mirror.h"
#include "core/replication/primary.h"

namespace ferry {

class Holding {
 public:
  Holding(LaneContext& context, OldCopies& old_copies, ShardId shard)
      : context_(context), old_copies_(old_copies), shard_(shard) {}
  Holding(const Holding&) = delete;
  ~Holding();

  // `is_new` says that the shard has begun since the lane's last view. `own` gives this node's stream to it.
  void on_view(const Placement& placement, bool is_new, const std::function<Stream&()>& own);

  // These two return false if this node follows no such log.
  [[nodiscard]] bool on_entry(NodeId from, const wire::LogEntry& entry, Bytes payload);
  [[nodiscard]] bool on_invalid_entry(NodeId from, const wire::LogPosition& at);
  void on_logged(NodeId from, const wire::Logged& logged, Bytes listed);
  void note_use() { was_used_ = true; }  // By a write, or a get that is not sealed.
  void evict(std::uint32_t local_rank);
  bool poll();  // As Primary::poll.

  // The heap had no room for the empty copy of a new shard. This takes no part until on_view has found some.
  bool lacks_gate() const { return lacks_gate_; }
  const Placement& placement() const { return placement_; }
  Primary* primary() const { return primary_.get(); }
  // It is whole if the view has this node as the primary or the successor, though it may lack writes that are not
  // durable.
  Replica* replica() const { return replica_.get(); }
  // Those that this node sends.
  template <class Visit>
  void for_each_log(Visit visit) const {
    if (primary_) primary_->for_each_log(visit);
  }

 private:
  void begin_epoch(const std::function<Stream&()>& own);
  [[nodiscard]] bool on_hand_over(NodeId from, const wire::LogHandOver& last);
  void end_handover();
  void follow_retirement();
  std::unique_ptr<Mirror> follow(NodeId sender, std::uint32_t epoch, Mirror::Role role, Replica& replica);
  std::unique_ptr<Mirror> follow_afresh(std::uint32_t epoch, Mirror::Role role);  // Null if it has declined.
  void begin_fresh_copy();  // Leaves `fresh_` null if there is no room.
  Mirror* follower_of(NodeId from, std::uint32_t epoch) const;
  void on_step(Mirror::Step step, std::uint32_t epoch, std::uint64_t wanted_bytes);
  void install_fresh_copy();
  void give_up(std::unique_ptr<Replica>& copy);
  void propose(EventKind kind, std::uint32_t epoch, std::uint64_t too_large = 0, std::int32_t status = 0);

  LaneContext& context_;
  OldCopies& old_copies_;
  const ShardId shard_;
  Placement placement_;

  std::unique_ptr<Replica> replica_;  // The copy that the view relies on, or may come to rely on.
  Tail tail_;                         // Of replica_.
  std::unique_ptr<Replica> fresh_;    // One that is being made, and that nobody relies on yet.

  std::unique_ptr<Primary> primary_;  // These two last for an epoch.
  std::unique_ptr<Mirror> mirror_;
  std::unique_ptr<Mirror> transferee_;  // For as long as this node is invited.
  // The view has moved the shard, but the roles above are still those of the epoch before, until its log has ended.
  bool is_in_handover_ = false;
  bool lacks_gate_ = false;
  bool was_used_ = false;  // Since the last poll.
  Instant in_use_until_;
  bool was_in_use_ = false;  // When this epoch began. Its repair is then taken to be awaited.
  Stream* own_ = nullptr;  // Set for a handover.
  // The latest moves, by Placement::handed_log, after which this node was released as the mirror, and said so.
  std::uint32_t released_ = 0, answered_ = 0;
};

}  // namespace ferry
