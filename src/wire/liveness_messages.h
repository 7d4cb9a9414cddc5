// Signs of life. Conductors exchange pings and pongs (core/liveness/liveness.h), and lanes exchange probes and echoes
// (core/liveness/path_prober.h).
#pragma once

#include "base/time/clock.h"
#include "wire/handling.h"

namespace ferry::wire {

// A set of the two directions of a connection, as its dialler sees them.
using Ways = std::uint32_t;
inline constexpr Ways kThere = 1, kBack = 2;

// See core/liveness/crowding.h. In a ping, this is about the sender's trial with the receiver. In a pong it is about
// trials with the sender: whether any carries, and whether one from the receiver's machine carries, or crawls.
struct TrialSigns {
  Ways carries = 0, link_carries = 0;
  Flag crawls;
};

// Unless a node is well, it leaves pings unanswered on purpose, so nobody can vouch for it.
enum class Health : std::uint32_t {
  well,
  blocked,  // Its connections move no data, which may be the doing of the network.
  unfit,    // It has found the fault in itself (core/liveness/watchdog.h).
};

// Asks for a sign of life, and for a lease.
struct Ping {
  Instant sent_at;            // By the sender's clock.
  std::uint32_t stalled = 0;  // For how many sixteenths of a lease the sender's trial of this path has stood still.
  Flag is_repeat;             // The lease is overdue.
  // Unless 0, the sender is examining itself, and wants the path to it tried with at least this many bytes.
  std::uint32_t wanted_probe_bytes = 0;
  std::uint32_t events_known = 0;  // See Rumour.
  TrialSigns trials;
  Ways reached = 0;  // As `carries` in a pong, of which a blocked path has none.
  Flag is_strained;  // See core/liveness/strain.h.
  Health health = Health::well;

  Handling handling() const { return {.is_datagram = is_repeat}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// See core/conductor/lateness.h.
struct Load {
  std::uint32_t with_you_us = 0;  // How long the sender's messages to the receiver wait.
  std::uint32_t wait_us = 0;      // The same between it and a usual partner, whichever way is worse.
  std::uint32_t kib_s = 0;        // What it carries, the busier way.
  std::uint32_t best_kib_s = 0;   // Lately.
  Flag may_host;                  // A copy that leaves a slow node.
};

struct Pong {
  Instant ping_sent_at;
  std::uint64_t lease_from_view = 0;  // A lease counts only once the receiver's lanes have seen this view.
  Flag grants_lease;
  Flag answers_repeat;
  Flag follows_log;           // The sender's lanes are keeping up with the event log.
  Flag store_is_silent;       // The store does not answer the sender.
  std::uint32_t stalled = 0;  // As in Ping.
  TrialSigns trials;
  Load load;
  Flag is_strained;

  Handling handling() const { return {.is_reply = true, .is_datagram = answers_repeat}; }
  bool is_valid(Bytes payload) const { return payload.empty() && ping_sent_at >= Instant{}; }
};

// Makes a connection fail if the other end has forgotten it. A payload, if there is one, comes back in an Echo.
struct Probe {
  Handling handling() const { return {.passes_bulk = true}; }
  bool is_valid(Bytes) const { return true; }
};

struct Echo {
  Handling handling() const { return {.is_reply = true, .passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return !payload.empty(); }
};

// Rises whenever a shard gains a holder. Both parts are as in Placement.
struct Tenure {
  std::uint32_t epoch = 0, transfers = 0;

  auto operator<=>(const Tenure&) const = default;
};

// The sender wants to hear that it has not been expelled. See core/lane/vouchers.h. All comes back in the answer.
struct AskVouch {
  std::uint64_t serial = 0;
  Tenure tenure;  // Of that mirrored shard. Whoever knows of a later one does not answer.
  ShardId shard{};
  std::uint32_t unused = 0;

  Handling handling() const { return {.passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

struct Vouch {
  std::uint64_t serial = 0;
  Tenure tenure;
  ShardId shard{};
  std::uint32_t unused = 0;

  Handling handling() const { return {.is_reply = true, .passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// Waits its turn behind all requests and log entries for that shard. See core/lane/queue_timer.h.
struct Marker {
  Instant sent_at;
  ShardId shard{};
  std::uint32_t unused = 0;

  Handling handling() const { return {.in_order_for = shard}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

struct Marked {
  Instant sent_at;  // Of the marker.

  Handling handling() const { return {.is_reply = true, .passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty() && sent_at >= Instant{}; }
};

// The sender is too slow for this shard, whose other holder should go on without it. See core/conductor/shedding.h.
struct Relieve {
  ShardId shard{};
  std::uint32_t epoch = 0;
  Flag is_due;  // Otherwise it will probably be within a lease, and the sender's lease should run out meanwhile.
  Flag if_used;  // No write has reached the sender, which is the mirror. Some may be waiting at the primary.

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// The payload is a stretch of the event log. Without one, `first` is the first event that the sender lacks.
// See core/conductor/gossip.h.
struct Rumour {
  std::uint32_t first = 0;
  std::uint32_t last_move = 0;  // How long the log was with the last move that the sender knows of.

  Handling handling() const { return {}; }
  bool is_valid(Bytes) const { return true; }
};

}  // namespace ferry::wire
