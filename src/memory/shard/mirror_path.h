// How a rank reads a sealed segment from a copy that its node holds and does not serve. It takes no lock and needs no
// lease; memory/ops/seal.h says why. As with LocalPath, the rank may stop at any point.
#pragma once

#include "memory/node/node_memory.h"

namespace ferry {

class MirrorPath {
 public:
  // Empty unless there is such a copy, it covers the seal, it reaches to `reach`, and this process can map it.
  MirrorPath(const NodeMemory& memory, ShardId shard, SegmentId segment, std::uint64_t reach, Seal seal)
      : memory_(memory), segment_(segment) {
    const Place place = memory.gate_of(shard).load(std::memory_order_acquire);
    if (!seal || place == Place{} || !memory.keep(place, sizeof(Gate))) return;
    gate_ = memory.at<Gate>(place);
    opening_ = gate_->mirror_opening.load(std::memory_order_acquire);
    const Extent& extent = gate_->extents[slot_of(segment)];
    if (opening_ == 0 || gate_->shard != shard || !gate_->mirror_covers.load().covers(seal)) return;
    if (extent.segment != segment) return;
    const std::uint64_t bytes = extent.bytes;
    const Place start = extent.place;
    if (bytes < reach || !memory.borrow(start, bytes, segment, owner_of(shard))) return;
    base_ = memory.at(start);
  }

  explicit operator bool() const { return base_ != nullptr; }
  const std::byte* base() const { return base_; }

  // Whether what has been copied since the path was made is the sealed bytes.
  template <class Now>
  [[nodiscard]] bool may_trust(Now now) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return memory_.header().may_trust_seals(now()) && gate_->mirror_opening.load() == opening_ && gate_->has(segment_);
  }

 private:
  const NodeMemory& memory_;
  SegmentId segment_;
  const Gate* gate_ = nullptr;
  const std::byte* base_ = nullptr;
  std::uint64_t opening_ = 0;
};

}  // namespace ferry
