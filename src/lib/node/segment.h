// What a rank knows about the segments that it takes part in. None of it grows with the job.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "lib/node/lost_blocks.h"
#include "memory/ops/collective_call.h"
#include "memory/ops/tally_plan.h"

namespace ferry {

inline bool is_among(std::span<const RankRun> runs, Rank rank) {
  return std::ranges::any_of(runs, [&](RankRun run) { return raw(rank) - run.first < run.count; });
}

// The ranks that take part in a collective.
struct Team {
  std::vector<RankRun> runs;
  std::uint64_t id = 0;

  explicit Team(std::vector<RankRun> sorted = {}) : runs(std::move(sorted)) { find_id(); }

  bool is_all_of(std::uint32_t ranks) const { return runs.size() == 1 && runs[0].count == ranks; }
  bool has(Rank rank) const { return is_among(runs, rank); }
  // The lowest member that passes the test.
  std::optional<Rank> find(auto test) const {
    for (const RankRun& run : runs)
      for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
        if (test(Rank{rank})) return Rank{rank};
    return std::nullopt;
  }
  void for_each(auto visit) const {
    find([&](Rank rank) { return visit(rank), false; });
  }

  // Takes ranks in any order, and gives false if one is repeated. It needs no heap if `runs` has room for half the job.
  bool assign(std::span<const int> ranks) {
    runs.clear();
    for (const std::uint32_t rank : ranks) {
      const auto next = std::ranges::upper_bound(runs, rank, {}, &RankRun::first);
      RankRun* const previous = next == runs.begin() ? nullptr : &next[-1];
      if (previous && rank < previous->first + previous->count) return false;
      const bool joins_previous = previous && rank == previous->first + previous->count;
      const bool joins_next = next != runs.end() && rank + 1 == next->first;
      if (joins_previous) previous->count += 1 + (joins_next ? next->count : 0);
      if (joins_previous && joins_next) runs.erase(next);
      if (!joins_previous && joins_next) *next = {rank, next->count + 1};
      if (!joins_previous && !joins_next) runs.insert(next, {rank, 1});
    }
    find_id();
    return true;
  }

 private:
  void find_id() {
    id = 0;
    for (const RankRun& run : runs) id = scramble(id + load<std::uint64_t>(&run));
  }
};

struct Sizes {
  std::vector<SizeStep> own;         // A short table. A long one is in the node's memory.
  std::span<const SizeStep> steps;   // Either.
  std::span<const DenseSize> dense;  // Instead of steps, in the node's memory.

  std::uint64_t of(Rank rank) const {
    if (raw(rank) < dense.size()) return dense[raw(rank)];
    const auto after =
        std::ranges::upper_bound(steps, raw(rank), {}, [](SizeStep step) -> std::uint32_t { return step.rank; });
    return after == steps.begin() ? 0 : std::prev(after)->bytes;
  }
  // Gives up the room that was kept for the longest table.
  void trim() try {
    if (own.capacity() <= kInlineSteps) return;
    std::vector(own).swap(own);
    if (!own.empty() && !dense.empty()) dense = {reinterpret_cast<const DenseSize*>(own.data()), dense.size()};
    if (!own.empty() && dense.empty()) steps = {own.data(), steps.size()};
  } catch (const std::bad_alloc&) {
    // Then it stays.
  }
};

class PartialSums;

// What a segment is made with.
struct SegmentKind {
  bool unmirrored = false;
  ferry_sums sums{};
  int quantum_exponent = 0;
  std::uint64_t backed = kMaxSegmentBytes;  // Only so much of this rank's part gets memory at first.
  // If this has cells, the segment is a pool's own, and each part is the room for its shard's tallies.
  TallyPlan tallies;
  std::uint32_t failures_before = 0;  // The job's count. A node that fails later takes its unmirrored parts along.
  ShardKind mirrored_kind = ShardKind::general;
  // A pool's own may have further parts: the counter and the cells in its host's shard for a ledger, and room for
  // tallies in the general shards, if the outputs are in both kinds.
  bool has_ledger_apart = false, is_also_general = false;
  bool has_precision = false;  // A quantum without exact sums. It only says which values can be packed.

  bool has_quantum() const { return sums == FERRY_SUMS_EXACT || has_precision; }
  ShardKind shard_kind() const { return unmirrored ? ShardKind::unmirrored : mirrored_kind; }
  ShardId shard(Rank owner) const { return shard_of(owner, shard_kind()); }  // That holds the rank's part.
  bool is_in(ShardKind kind) const {
    return kind == shard_kind() || (kind == ShardKind::ledger && has_ledger_apart) ||
           (kind == ShardKind::general && is_also_general);
  }
  bool has_tallies() const { return tallies.cells > 0; }
};

struct Segment : SegmentKind {
  std::atomic<SegmentId> id{};                // Set last.
  std::atomic<std::uint64_t> sealing{};       // 0 while it is unsealed, and never the same twice.
  std::atomic<Seal> seal{};                   // Set before `sealing`.
  std::atomic<bool> is_firm{};                // Of that seal.
  mutable std::atomic<bool> has_pointer{};    // The program may store into it unseen.
  std::atomic<bool> is_in_doubt{};            // The others may have freed or unsealed it, unknown to this rank.
  bool accumulating = false;                  // In an accumulate-only phase.
  bool in_pool = false;                       // An output of the open pool, which began that phase.
  std::shared_ptr<PartialSums> partial_sums;  // During one, unless the job is too small.
  LostBlocks lost;
  Sizes sizes;
  Team team;
  std::vector<Rank> absent;  // If it is a group's: the members without which it was made.

  // Whether accumulates of that type may be added to each other before they reach their target.
  bool sums_in_any_order(ferry_type type) const { return type <= FERRY_INT64 || sums != FERRY_SUMS_SERIAL; }
};

// One rank's part of a segment.
struct Target {
  const Segment* segment;
  ShardId shard;
  std::uint64_t size;
};

// Read by any thread without a lock, and changed only during collectives. Entries are reused but never freed, so a
// stale handle finds another id rather than freed memory.
class SegmentTable {
 public:
  // Every rank knows which slots the whole job has used. Groups take theirs from the upper half, by agreement.
  static constexpr std::uint32_t kFirstGroupSlot = kSegmentSlots / 2;
  static constexpr std::uint32_t kScratchSlot = kSegmentSlots - 1;  // See lib/collectives/scratch.h.

  ~SegmentTable() {
    for (auto& slot : slots_)
      for (Entry* entry = slot; entry != nullptr;) delete std::exchange(entry, entry->next);
  }
  Segment* find(SegmentId id) const { return id != SegmentId{} ? find_in(slot_of(id), id) : nullptr; }
  bool is_used(std::uint32_t slot) const {
    return any_in(slot, [](const Segment&) { return true; });
  }
  bool shares_slot(SegmentId id) const {
    return any_in(slot_of(id), [id](const Segment& segment) { return segment.id != id; });
  }
  bool any_of(auto test) const {
    for (std::uint32_t slot = 0; slot < kSegmentSlots; ++slot)
      if (any_in(slot, test)) return true;
    return false;
  }
  void for_each(auto visit) const {
    any_of([&](const Segment& segment) { return visit(segment), false; });
  }
  Segment& free_entry(std::uint32_t slot) {
    if (Segment* segment = find_in(slot, SegmentId{})) return *segment;
    auto* entry = new Entry;
    entry->next = slots_[slot];
    return *(slots_[slot] = entry);
  }

 private:
  // Two groups whose only common members have failed may choose the same slot. A newcomer then has both segments,
  // though a part in at most one.
  struct Entry : Segment {
    Entry* next = nullptr;
  };
  Segment* find_in(std::uint32_t slot, SegmentId id) const {
    Entry* entry = slots_[slot].load(std::memory_order_acquire);
    while (entry != nullptr && entry->id != id) entry = entry->next;
    return entry;
  }
  bool any_in(std::uint32_t slot, auto&& test) const {
    for (Entry* entry = slots_[slot]; entry != nullptr; entry = entry->next)
      if (entry->id != SegmentId{} && test(*entry)) return true;
    return false;
  }

  std::array<std::atomic<Entry*>, kSegmentSlots> slots_{};
};

}  // namespace ferry
