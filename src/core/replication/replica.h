// One copy of a shard: its segments, and the filter that says which writes they contain.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/replication/gathered_rows.h"
#include "core/replication/leftovers.h"
#include "core/replication/partial_copy.h"
#include "core/replication/receipts.h"
#include "core/replication/shadow.h"
#include "memory/node/heap.h"
#include "wire/message.h"

namespace ferry {

// How far one node's stream has come.
struct Progress {
  std::uint64_t applied = 0;         // Every write up to here is in this copy, exactly once, and no later one is.
  std::uint64_t durable = 0;         // Kept by a primary. Invariant: durable <= applied.
  std::uint64_t put_off = 0;         // Kept by a primary: the last write that it gave kBlocked or kBehind.
  std::vector<SavedResult> results;  // Those that are not zero, and that the origin may not have heard yet.
};

class Replica {
 public:
  Replica(const NodeMemory& memory, Heap& heap, Gate& gate, ShardId shard);  // It takes the gate over.
  Replica(const Replica&) = delete;
  ~Replica();  // Only once nobody is inside, or after abandon, which leaves the memory as it is for ever.
  void abandon() { abandoned_ = true; }

  Gate& gate() const { return gate_; }
  std::unordered_map<NodeId, Progress>& filter() { return filter_; }
  GatheredRows& gathered() { return gathered_; }
  Receipts& receipts() { return receipts_; }
  const Receipts& receipts() const { return receipts_; }
  const std::map<SegmentId, std::uint64_t>& segments() const { return segments_; }  // With their sizes.

  // The ranges of a segment that have memory, from each start to its end. Nothing is written outside them.
  using Ranges = std::map<std::uint64_t, std::uint64_t>;
  const Ranges& backed(SegmentId segment) const { return backed_.at(segment); }
  wire::Quantum quantum_of(SegmentId segment) const;  // Set if it was defined as exact.
  std::uint64_t bytes() const { return bytes_; }      // The room that the segments take.

  // The start of the segment, or null unless it exists and reaches that far. Its bytes are for `read` to tell.
  std::byte* find(SegmentId segment, std::uint64_t reach) const;
  bool can_read(const Action& get, Bytes runs) const {
    return get.has(Action::receipts) || find(get.segment, reach_of(get, runs)) != nullptr;
  }
  // The rows of a well-formed get that is within bounds, packed. Unless the payload owns them, they are the segment's.
  Payload read(const Action& get, Bytes runs) const;
  // Carries out a well-formed write. One that is refused changes nothing. `elsewhere` is as in PartialCopy::apply.
  Result execute(const Action& action, Bytes payload, Result elsewhere = {});
  void record(NodeId origin, std::uint64_t sequence, std::uint64_t acked, Result result);
  // Makes a logged define or reserve one that failed for lack of memory. Its result must not have been confirmed.
  void record_refusal(const wire::LogWrite& entry);
  void drop(SegmentId segment);
  void clear_slot_of(SegmentId segment) { drop(gate_.extents[slot_of(segment)].segment); }

  // Of the nodes among this many failures, the copy has exactly those writes that the shard keeps for good.
  std::uint32_t cut_off() const { return cut_off_; }
  void set_cut_off(std::uint32_t failures) { cut_off_ = failures; }

  // ---- A copy that is being made ----

  std::vector<wire::TableRow> table() const;
  // Gives an empty replica those segments, with all their blocks absent. It takes what it can from the leftovers, if
  // any, and earmarks room for all the rest. After a failure it is of no use.
  [[nodiscard]] bool lay_out(std::span<const wire::TableRow> table, std::uint64_t block_bytes, Leftovers* leftovers);
  const BlockSet& absent() const { return partial_.absent(); }
  bool has_old_bytes() const { return has_old_bytes_; }  // In its absent blocks, from leftovers.
  // These two make the absent blocks of a range whole, and leave all others alone. No bytes stand for zeros.
  [[nodiscard]] bool fill(const wire::LogChunk& chunk, Bytes bytes);
  [[nodiscard]] bool keep_if_equal(const ByteRange& range, const wire::Digest& digest);
  void finish_filling();
  // For a copy that has been given up, and in which no rank holds a lock. It keeps the segments with an open access.
  std::unique_ptr<Leftovers> dismantle();

  // ---- Local ranks ----

  void close_mirror() { gate_.mirror_opening = 0; }

  // The rank in `local_rank` has logged this write, and applies it itself.
  void on_logged(std::uint32_t local_rank, std::uint64_t ticket, const Action& action, Bytes payload);
  // Only with the local log closed and taken. Afterwards, for `read` and `execute`, every logged write is complete.
  // The gate must not open again while a shadow is left.
  void shadow_unfinished_writes();
  void drop_finished_shadows();
  bool has_shadows() const { return !stalled_.empty(); }
  bool is_shadowed(const ByteRange& range) const;

  // Whether a local rank may still store into this copy, or load from it through a pointer.
  bool is_occupied() const;
  // For a copy that has been given up: frees all memory that no local rank can still touch, or leaves it to `scraps`.
  void shrink(Scraps* scraps = nullptr);
  // Frees what a dead rank held, after its write has been shadowed.
  void evict(std::uint32_t local_rank);

 private:
  struct LocalWrite {
    std::uint64_t ticket = 0;  // Even if there is none.
    Action action;
    Bytes payload;
  };
  struct StalledWrite {
    std::uint32_t local_rank;
    std::uint64_t ticket;
    std::byte* segment;
    Shadow shadow;
  };

  Result execute_on_bytes(const Action& action, Bytes payload, std::byte* base, Result elsewhere);
  Result execute_with_shadows(const Action& action, Bytes payload, std::byte* base);
  void read_row(SegmentId segment, const std::byte* base, std::uint64_t offset, MutableBytes row) const;
  void write_row(SegmentId segment, std::byte* base, std::uint64_t offset, Bytes row);
  void undo_write(UnloggedTasks& tasks);
  template <class Over>
  void drop_shadows(Over is_over);
  std::vector<ByteRange> accessed_ranges() const;
  ferry_status define(SegmentId segment, std::uint64_t bytes, bool may_overdraw = false);
  ferry_status reserve(SegmentId segment, std::uint64_t start, std::uint64_t bytes);
  void install(SegmentId segment, std::uint64_t bytes, Place place);
  void note_backed(const ByteRange& range);
  bool populate(const ByteRange& range);
  bool populate_huge_pages(const ByteRange& range);

  NodeMemory memory_;
  Heap& heap_;
  Gate& gate_;
  std::map<SegmentId, std::uint64_t> segments_;
  std::map<SegmentId, Ranges> backed_;
  std::map<SegmentId, wire::Quantum> quanta_;
  std::uint64_t bytes_ = 0;
  Room earmarked_;
  PartialCopy partial_;
  BlockSet unpopulated_;  // The huge pages whose backed ranges may have no memory yet, since they have absent blocks.
  bool has_old_bytes_ = false;
  Scraps scraps_{heap_};  // While it is being made.
  std::uint32_t cut_off_ = 0;
  std::unordered_map<NodeId, Progress> filter_;
  Receipts receipts_{gate_};
  GatheredRows gathered_;
  std::vector<LocalWrite> last_logged_;  // By local rank.
  std::vector<StalledWrite> stalled_;    // They hold their stripes, so no two of them overlap.
  std::vector<MutableBytes> remnants_;   // What `shrink` has left of the segments.
  bool abandoned_ = false;
};

constexpr bool is_refusal(std::int64_t status) { return status != FERRY_OK && status < FERRY_ERR_TIMEOUT; }

}  // namespace ferry
