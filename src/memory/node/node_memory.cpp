#include "memory/node/node_memory.h"

#include <stdexcept>

namespace ferry {

NodeMemory::Regions::Regions(const NodeShape& shape) : rank_count(shape.ranks) {
  std::uint64_t end = sizeof(NodeHeader);
  const auto next = [&](std::uint64_t bytes, std::uint64_t alignment) {
    const std::uint64_t start = round_up(end, alignment);
    end = start + bytes;
    return start;
  };
  ranks = next(shape.ranks * sizeof(RankEntry), 64);
  shards = next(kShardKinds.size() * shape.ranks * sizeof(ShardEntry), 64);
  nodes = next(shape.nodes * sizeof(NodeEntry), 64);
  local_ranks = next(shape.local_ranks * sizeof(LocalRank), 64);
  rank_stats = next(shape.local_ranks * sizeof(RankStats), kPageBytes);
  ops = next(std::uint64_t{shape.local_ranks} * shape.ops_per_rank * sizeof(Op), kPageBytes);
  staging = next(shape.local_ranks * staging_stride(shape), kHugePageBytes);
  buffers = next(shape.local_ranks * shape.buffer_bytes, kHugePageBytes);
  cache = next(shape.cache_bytes, kHugePageBytes);
  heap = next(shape.heap_bytes, kHugePageBytes);
}

NodeMemory NodeMemory::format(std::byte* base, const NodeShape& shape, const Layout& layout) {
  reinterpret_cast<NodeHeader*>(base)->shape = shape;
  NodeMemory memory(base);
  for (std::uint32_t rank = 0; rank < shape.ranks; ++rank) memory.entry(Rank{rank}).home = layout.home(Rank{rank});
  return memory;
}

NodeMemory NodeMemory::open(Window& window) {
  const auto& header = *reinterpret_cast<const NodeHeader*>(window.base());
  if (!window.keep(0, sizeof header) || !window.keep(0, table_bytes(header.shape)))
    throw std::runtime_error("cannot map the node's memory: " + why_mapping_failed());
  return NodeMemory(window.base()).through(window);
}

Op* NodeMemory::checked_op(Place place) const {
  const std::uint64_t offset = raw(place) - regions_.ops;
  const bool valid = offset % sizeof(Op) == 0 && offset / sizeof(Op) < shape().local_ranks * shape().ops_per_rank;
  return valid ? at<Op>(place) : nullptr;
}

MutableBytes NodeMemory::checked_bytes(Place place, std::size_t bytes) const {
  const bool valid = raw(place) >= regions_.ops && raw(place) <= regions_.cache && bytes <= regions_.cache - raw(place);
  return valid && keep(place, bytes) ? MutableBytes(at(place), bytes) : MutableBytes();
}

LendablePage* NodeMemory::lendable_page_of(Bytes bounce_buffer) const {
  const std::uint64_t offset = raw(place_of(bounce_buffer.data())) - regions_.staging;
  const std::uint64_t stride = staging_stride(shape());
  if (offset / stride >= shape().local_ranks || offset % stride + bounce_buffer.size() > kHugePageBytes) return nullptr;
  return &local_rank(offset / stride).first_staging_page;
}

Op* NodeMemory::reverse(Place newest) const {
  if (newest == Place{}) return nullptr;
  sanitizer::take_from_rank();
  Op* oldest = nullptr;
  const std::size_t most = shape().local_ranks * shape().ops_per_rank;  // A damaged chain may be a cycle.
  for (std::size_t count = 0; count < most; ++count) {
    Op* const op = checked_op(newest);
    if (op == nullptr) break;
    newest = op->next;
    op->next = oldest ? place_of(oldest) : Place{};
    oldest = op;
  }
  return oldest;
}

}  // namespace ferry
