// The names of things. Distinct types, so that swapped arguments do not compile.
#pragma once

#include <cstdint>
#include <type_traits>

namespace ferry {

enum class Rank : std::uint32_t {};
enum class NodeId : std::uint32_t {};
inline constexpr NodeId kNoNode{UINT32_MAX};

template <class Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

// A rank has two shards. Its mirrored memory moves between nodes; its unmirrored memory stays on its own node.
enum class ShardId : std::uint32_t {};
constexpr ShardId shard_of(Rank rank, bool unmirrored) { return ShardId{raw(rank) * 2 + unmirrored}; }
constexpr Rank owner_of(ShardId shard) { return Rank{raw(shard) / 2}; }
constexpr bool is_unmirrored(ShardId shard) { return raw(shard) % 2 != 0; }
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
