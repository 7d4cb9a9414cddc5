// One copy of a shard: its segments, and the filter that says which writes they contain.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/message.h"
#include "memory/heap.h"

namespace ferry {

// How far one node's stream has come.
struct Progress {
  std::uint64_t applied = 0;         // Every write up to here is in this copy, exactly once, and no later one is.
  std::uint64_t durable = 0;         // Kept by a primary. Invariant: durable <= applied.
  std::vector<SavedResult> results;  // Those that are not zero, and that the origin may not have heard yet.
};

class Replica {
 public:
  Replica(const NodeMemory& memory, Heap& heap, ShardId shard);
  Replica(const Replica&) = delete;
  ~Replica();  // Only once nobody is inside, or after abandon, which leaves the memory as it is for ever.
  void abandon() { abandoned_ = true; }

  Gate& gate() const { return gate_; }
  std::unordered_map<NodeId, Progress>& filter() { return filter_; }
  const std::map<SegmentId, std::uint64_t>& segments() const { return segments_; }  // With their sizes.

  // The start of the segment, or null unless it exists and reaches that far.
  std::byte* find(SegmentId segment, std::uint64_t reach) const;
  // Carries out a well-formed write. One that is refused changes nothing.
  Result execute(const Action& action, Bytes payload);
  void record(NodeId origin, std::uint64_t sequence, std::uint64_t acked, Result result);

  // Whether a local rank may still store into this copy, or load from it through a pointer.
  bool is_occupied() const;
  bool has_writer() const;  // The former alone.
  // Frees what a dead rank held. If it may have left stores that the log does not describe, the copy is damaged.
  void evict(std::uint32_t seat);
  bool is_damaged() const { return damaged_; }
  void accept_damage() { damaged_ = false; }

 private:
  ferry_status define(SegmentId segment, std::uint64_t bytes);
  void drop(SegmentId segment);

  NodeMemory memory_;
  Heap& heap_;
  Gate& gate_;
  std::map<SegmentId, std::uint64_t> segments_;
  std::unordered_map<NodeId, Progress> filter_;
  bool damaged_ = false, abandoned_ = false;
};

constexpr bool is_refusal(std::int64_t status) { return status != FERRY_OK && status < FERRY_ERR_TIMEOUT; }

}  // namespace ferry
