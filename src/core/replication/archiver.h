// Keeps the tallies of a primary's visitors within the places that they share (memory/ops/tally_plan.h).
//
// Once half the places are taken, it sends tallies to their archives, a group of cells at a time. A tally that its
// archive has confirmed, and that has not changed since, may give up its place. It does so in the very write that needs
// one, so every copy drops the same tallies at the same point of the log. While no place can be had, a write that needs
// one is refused for now. Archiving takes no stream and waits for no rank, so refused writes cannot hold it up.
#pragma once

#include <map>
#include <set>

#include "core/replication/replica.h"
#include "core/replication/replication_log.h"

namespace ferry {

class Archiver {
 public:
  Archiver(LaneContext& context, ShardId shard, std::uint32_t epoch, Receipts& receipts, const ReplicationLog& log)
      : context_(context), shard_(shard), epoch_(epoch), receipts_(receipts), log_(log) {}

  // ---- This shard's tallies ----

  bool is_full() const { return has_visitors() && spare_places() <= 0; }
  bool must_refuse(const Action& write);
  // After each write. Gives the cell whose tally it has dropped, or 0.
  std::uint32_t on_write(const Action& write, bool may_drop);
  void on_archived(const wire::Archived& answer);

  // ---- As an archive ----

  // If it takes them, the caller must log that entry, and then call `answer_when_durable`.
  std::optional<wire::LogImage> take(const wire::Archive& request, Bytes tallies);
  void answer_when_durable(NodeId to, const wire::Archived& answer) { owed_.push_back({log_.end(), to, answer}); }

  // Only while the primary could confirm a write. Returns when to call it again.
  Instant advance();

  // Calls visit with each parcel, which has `awaited_node` and `add_unanswered`, as a ReplicationLog has.
  void for_each_parcel(auto visit) const {
    for (const auto& [first, parcel] : parcels_) visit(parcel);
  }
  bool awaits_peers() const { return !parcels_.empty(); }

 private:
  // Tallies of one group, on their way.
  struct Parcel {
    std::bitset<TallyPlan::kMostGroupCells> unchanged;
    std::uint64_t tag = 0;
    std::uint64_t index = 0;  // Their writes are in the log up to here.
    std::uint32_t sendings = 0;
    Instant due;
    NodeId to = kNoNode;
    std::uint64_t round = 0;  // LaneContext::round when it was first sent there.

    NodeId awaited_node() const { return to; }
    void add_unanswered(std::uint64_t before, Unanswered& unanswered) const {
      if (round < before) unanswered.add(round, unchanged.count() * sizeof(TaskTally));
    }
  };
  struct OwedAnswer {
    std::uint64_t index = 0;  // Goes out once the log is durable this far.
    NodeId to{};
    wire::Archived answer;
  };

  bool has_visitors() const { return receipts_.plan().resident < receipts_.plan().cells; }
  bool is_of_visitor(const Action& write) const {
    return !write.receipt.is_empty() && receipts_.plan().is_visitor(write.receipt.cell);
  }
  std::int64_t free_places() const;  // Local ranks, whose writes cannot be refused, may have made it negative.
  std::int64_t spare_places() const { return free_places() + std::ssize(archived_); }
  void follow_pool();
  void pack();
  void send(std::uint32_t first, Parcel& parcel);

  LaneContext& context_;
  const ShardId shard_;
  const std::uint32_t epoch_;
  Receipts& receipts_;
  const ReplicationLog& log_;

  SegmentId pool_{};                         // Which the next three are about.
  std::set<std::uint32_t> archived_;         // Cells whose archives have all that their tallies here say.
  std::map<std::uint32_t, Parcel> parcels_;  // By the first cell of the group.
  std::uint32_t next_cell_ = 0;              // Groups take turns.
  std::uint64_t last_tag_ = 0;
  bool is_place_wanted_ = false;  // By a write that was refused since there last was one.
  std::deque<OwedAnswer> owed_;
};

}  // namespace ferry
