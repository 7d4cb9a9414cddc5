// Where the partial sums of an accumulate-only phase lie in its hidden, mirrored segment.
//
// Each node has the same number of sets, dealt out among its ranks, which host them. A block can collect only in
// the set that it hashes to, so one rank can fold all partial sums of a block by reading one set of every node.
//
//   a rank's part:  marks | the keys of its sets | set | set | ...
//   a set:          kWays slots, each a partial sum and its twin, in which the fold stages a total
//
// A slot gets its memory when it is taken, so a phase without hot blocks takes none.
//
// Invariant: before a slot is ready, it is counted in its block's mark, at the block's home. So if a node's set is
// lost, with the keys that said which blocks it held, a block that has as many slots left as its mark says has lost
// none.
#pragma once

#include <array>
#include <vector>

#include "lib/rma/rma.h"

namespace ferry {

inline constexpr std::uint32_t kWays = 4;
inline constexpr std::uint64_t kMostSets = 1024;

using Mark = std::uint32_t;
inline constexpr std::uint64_t kMarks = 4096,
                               kMarkBytes = kMarks * sizeof(Mark);  // Blocks of a larger part share them.
inline std::uint64_t offset_of_mark(std::uint64_t block) { return block % kMarks * sizeof(Mark); }

// Says what a slot holds. It goes from `free` to `taken` to `ready`, and no further until the fold has a total in its twin.
struct SlotKey {
  enum State { free, taken, ready, staged };
  std::uint64_t state : 2, type : 2, block : 38, rank : 21;  // The type is never complex: it is that of a component.
  std::uint64_t is_rounded : 1 = 0;                          // The staged total has left its exact range.
  static_assert(kMaxSegmentBytes / kBlockBytes <= std::uint64_t{1} << 38);

  std::uint64_t word() const { return std::bit_cast<std::uint64_t>(*this); }
  std::uint64_t address() const { return std::uint64_t{rank} << 39 | block; }
  std::uint32_t set(std::uint32_t sets) const { return scramble(address()) % sets; }
};
using SetKeys = std::array<SlotKey, kWays>;

// One set of one node.
struct SetPlace {
  Target host;
  std::uint64_t index;  // Among the host's sets.

  static constexpr std::uint64_t kHeadBytes = kMarkBytes + kMostSets * sizeof(SetKeys),
                                 kBytes = 2 * kWays * kBlockBytes;
  bool exists() const { return host.size > 0; }  // Not if the host failed while the phase began.
  std::uint64_t keys() const { return kMarkBytes + index * sizeof(SetKeys); }
  std::uint64_t sum(std::uint32_t way) const { return kHeadBytes + index * kBytes + 2 * way * kBlockBytes; }
  std::uint64_t twin(std::uint32_t way) const { return sum(way) + kBlockBytes; }
};

using Hosts = std::vector<Rank>;  // Of one node.

// A slot that is in use, as the fold finds it.
struct UsedSlot {
  SlotKey key;
  std::uint32_t turn, way;  // Nodes take their turns in an order that depends on the set.
};

// The team's ranks that were not among the first `failures` to fail, by node. None is empty.
std::vector<Hosts> hosts_by_node(const Attachment& attachment, const Team& team, std::uint32_t failures);
// Whether those are enough nodes to gain. Every rank must find that out alike, so it needs no heap.
bool has_nodes_for_partial_sums(const Attachment& attachment, const Team& team, std::uint32_t failures);

inline Target marks_of(const Segment& scratch, Rank home) {
  return {&scratch, scratch.shard(home), scratch.sizes.of(home)};
}

inline SetPlace place_of(const Segment& scratch, const Hosts& hosts, std::uint32_t set) {
  const Rank host = hosts[set % hosts.size()];
  return {{&scratch, scratch.shard(host), scratch.sizes.of(host)}, set / hosts.size()};
}

}  // namespace ferry
