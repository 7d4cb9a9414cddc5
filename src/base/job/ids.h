// The names of things. Distinct types, so that swapped arguments do not compile.
#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

namespace ferry {

enum class Rank : std::uint32_t {};
enum class NodeId : std::uint32_t {};
inline constexpr NodeId kNoNode{UINT32_MAX};

template <class Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

// A rank's memory lies in shards, at most one of each kind. Mirrored ones move between nodes, each by itself.
enum class ShardKind : std::uint16_t {
  general,     // Mirrored. Every rank has one from the start.
  unmirrored,  // Stays on the rank's own node.
  sums,        // Mirrored, for what is mostly added to.
  ledger,      // Mirrored, for the counter of a pool.
};
inline constexpr std::array kShardKinds{ShardKind::general, ShardKind::unmirrored, ShardKind::sums, ShardKind::ledger};
inline constexpr std::array kMirroredKinds{ShardKind::general, ShardKind::sums, ShardKind::ledger};

enum class ShardId : std::uint32_t {};
constexpr ShardId shard_of(Rank rank, ShardKind kind = ShardKind::general) {
  return ShardId(raw(rank) * kShardKinds.size() + raw(kind) % kShardKinds.size());
}
constexpr Rank owner_of(ShardId shard) { return Rank(raw(shard) / kShardKinds.size()); }
constexpr ShardKind kind_of(ShardId shard) { return ShardKind(raw(shard) % kShardKinds.size()); }
constexpr bool is_unmirrored(ShardId shard) { return kind_of(shard) == ShardKind::unmirrored; }
constexpr std::uint32_t lane_of(ShardId shard, std::uint32_t lanes) { return raw(owner_of(shard)) % lanes; }

// The low bits are a slot in the segment tables. Slots are reused; the bits above them are not.
enum class SegmentId : std::uint64_t {};
inline constexpr std::uint32_t kSegmentSlots = 8192;
constexpr std::uint32_t slot_of(SegmentId segment) { return raw(segment) % kSegmentSlots; }

// Tells an agent from the earlier and later ones of the same node. Chosen at random.
enum class Incarnation : std::uint64_t {};

inline constexpr std::uint32_t kMaxRanks = 1 << 20;
inline constexpr std::uint32_t kMaxLanes = 16;

// A node's agents are numbered from 1, and each has one stay. A set of stays holds the last 64.
constexpr std::uint64_t stay_bit(std::uint32_t stay) { return std::uint64_t{1} << stay % 64; }

}  // namespace ferry
