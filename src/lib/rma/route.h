// The one place that decides how an operation travels. Facts go in and a route comes out; the simulator asks too.
// The routes themselves are in lib/routes, and docs/internals/architecture.md has them as a table.
//
// Every default is the cautious value, so a caller may leave out a fact that would be dear to learn. A route can still
// fail to take the operation, as when a gate closes or the cache misses. The caller then asks again without the fact
// that opened that route. The agent takes everything.
#pragma once

#include "base/config/settings.h"
#include "base/data/bytes.h"

namespace ferry {

enum class GetRoute { shared_memory, local_mirror, cache, own_socket, via_agent };

struct GetFacts {
  bool sealed = false;
  bool served_here = false;    // This node is the shard's primary, and its gate is open.
  bool mirrored_here = false;  // This node holds its other copy, which covers the seal.
  bool cacheable = false;      // It can be cut into parts that each lie within one line of the cache.
  bool socket_pays = false;    // The job is small, and this is not one of many small gets at once.
  // About this rank's own earlier writes to the shard, which the get must see.
  bool behind_unapplied_write = true;   // One is with the agent, or deferred.
  bool behind_unfinished_write = true;  // That, or one is applied and waits for the mirror.
};

// Sealing begins with a fence and bars further writes, so a sealed get has none to see.
// Otherwise only the agent can keep a get behind a write, since only it knows how far the write has come.
constexpr GetRoute route_of_get(const GetFacts& get) {
  if (get.served_here && (get.sealed || !get.behind_unapplied_write)) return GetRoute::shared_memory;
  if (get.sealed && get.mirrored_here) return GetRoute::local_mirror;
  if (get.sealed && get.cacheable) return GetRoute::cache;
  if (get.socket_pays && (get.sealed || !get.behind_unfinished_write)) return GetRoute::own_socket;
  return GetRoute::via_agent;
}

enum class WriteRoute { shared_memory, shared_memory_logged, via_agent };

// For puts, accumulates and atomics.
struct WriteFacts {
  bool served_here = false;
  bool logged = true;     // The shard has a mirror or is waiting for one, so each write must be in its log.
  bool log_open = false;  // The local log. It is closed while any rank here has a relayed write that is not applied.
  bool behind_unapplied_write = true;  // An earlier write of this rank to the shard is with the agent.
  bool repeats_last_write = false;     // A mergeable accumulate, just like this rank's last, which is still in flight.
  bool suits_lane = false;             // As below.
};

constexpr WriteRoute route_of_write(const WriteFacts& write) {
  if (!write.served_here || write.behind_unapplied_write) return WriteRoute::via_agent;
  if (!write.logged) return WriteRoute::shared_memory;
  // The agent adds repeated sums together, and the mirror then hears of them once.
  if (!write.log_open || write.repeats_last_write || write.suits_lane) return WriteRoute::via_agent;
  return WriteRoute::shared_memory_logged;
}

struct SumFacts {
  bool is_of_task = false;
  bool in_shard_for_sums = false;  // So no get of the task's inputs has to follow it.
  std::size_t bytes = 0;
  std::uint32_t lanes = 0, ranks = 1;  // Of this node.
};

// A lane reads a logged write anyway. If it also adds it, no old bytes need saving, and a hot block stays in the cache
// of one core. But a lane that serves many ranks has no time for that (journal/where-the-rest-goes.md).
constexpr bool suits_lane(const SumFacts& sum) {
  return sum.is_of_task && sum.in_shard_for_sums && sum.bytes >= 16 * KiB && sum.lanes >= sum.ranks;
}

// For a write that can be packed, and needs a bounce buffer anyway.
struct PackingFacts {
  Switch setting = Switch::off;
  std::size_t bytes = 0;
  bool leaves_node = false, leaves_machine = false;  // On its way to the primary or to the mirror.
};

// Packing a byte costs less CPU than sending it through a socket, even within one machine. So there is no need to find
// out whether a link is full. Only a short write gains too little, unless its bytes take up a real link.
constexpr bool should_pack(const PackingFacts& write) {
  if (write.setting != Switch::automatic) return write.setting == Switch::on;
  return write.leaves_node && write.bytes >= (write.leaves_machine ? 512 : 4 * KiB);
}

// For a bulk write, before it takes a bounce buffer.
struct PacingFacts {
  bool leaves_machine = true;
  std::size_t to_shard = 0, of_rank = 0, of_node = 0;  // Unfinished bulk writes. Each count includes the one before.
};

// Within a machine a processor reads the bounce buffer, which is cheap only while that is still in the cache. So ranks
// that together run far ahead wait for their own writes. One alone keeps a deep pipeline, and so does a real link.
constexpr bool should_pause(const PacingFacts& write) {
  return !write.leaves_machine && write.to_shard >= 6 && write.of_node > write.of_rank;
}

}  // namespace ferry
