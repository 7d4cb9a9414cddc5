// Pings, and the two things that they establish: who is silent, and leases.
//
// A lease is a promise from one node to another: "I will take no shard from you until a lease has passed since your
// ping." One covers all shards of the pair. Its holder counts from before the ping was sent, and takes a tenth off for
// clock drift, so it always gives up before the grantor moves.
//
// Pings go over a connection. While a lease is overdue they are also repeated as datagrams, since one packet lost on a
// busy link can hold up a connection for longer than a lease. Repeats are rare while others vouch for the node.
#pragma once

#include <map>
#include <set>

#include "base/time/lease.h"
#include "core/liveness/crowding.h"
#include "core/liveness/strain.h"
#include "core/liveness/witnesses.h"

namespace ferry {

// After a fault has ended, its connections must still time out and be dialled anew.
inline constexpr int kLeasesToRecover = 4;

class Liveness : ConductorPart {
 public:
  using ConductorPart::ConductorPart;

  // Partners are pinged. One that falls silent stays a partner until it answers or fails.
  // The `others` are watched in the same way, but say nothing about this node's own hearing.
  void set_partners(const std::set<NodeId>& partners, Instant now, const std::set<NodeId>& others = {});
  // What pings and pongs tell their receivers on behalf of PathMonitor.
  void set_stalled(NodeId node, std::uint32_t sixteenths) { peer(node).stalled = sixteenths; }
  void set_examining(std::uint32_t probe_bytes) { examining_ = probe_bytes; }
  Crowding& crowding() { return crowding_; }
  const Strain& strain() const { return strain_; }
  void set_load(wire::Load load) { load_ = load; }  // The same on behalf of Lateness.
  // And of Gossip.
  void set_events_known(std::uint32_t count, bool is_flooded) { events_known_ = count, is_flooded_ = is_flooded; }
  // `lanes_version` is the newest view that every lane has acted on.
  void poll(Instant now, std::uint64_t lanes_version);
  // At each tick of a node that has long lacked the store: any one that it does not hear may have that, and give it up.
  // Those who are asked are not watched, so their silence counts against nobody.
  void ask_unheard(Instant since, Instant now);
  void on_ping(NodeId from, const wire::Ping& ping, bool may_grant, bool follows_log, bool store_is_up);
  void on_pong(NodeId from, const wire::Pong& pong);

  // After a takeover, a grant is good only for a node that knows which shards it has lost.
  void took_shard_from(NodeId node) { peer(node).must_have_seen = view_.version(); }
  void assume_grant(NodeId node) { peer(node).granted_at = outbox_.now(); }
  bool grant_has_lapsed(NodeId node, Instant now) { return now >= peer(node).granted_at + lease(); }

  Duration silence(NodeId node, Instant now) const;  // Zero for a node that is not watched.
  bool is_silent(NodeId node, Instant now) const;    // For a lease, and for as long as others vouch for it.
  // The link to that node's machine works, but is full or strained.
  bool is_crowded(NodeId node, Instant now) const {
    return crowding_.is_full(node, now) || strain_.vouches_for(node, lease(), now);
  }
  bool is_steady(NodeId node, Instant now) const;     // It has answered for a while, and follows the log.
  bool lacks_store(NodeId node) const;                // It is watched, and its last answer said so.
  bool is_unfit(NodeId node) const;                   // Its last ping said so.
  bool is_connected(NodeId node, Instant now) const;  // It has answered over the connection just now.
  Instant answered_at(NodeId node) const;             // The time in the newest ping that it has answered.
  Instant all_answered_at() const;                    // The oldest of those, of all other live nodes, or kNever.
  std::vector<NodeId> watched() const;
  std::vector<NodeId> partners() const;  // Those of the watched that are, or were when they fell silent.
  Witnesses witnesses() const { return {view_, self_, partners()}; }

 private:
  struct Peer {
    Incarnation incarnation;
    bool watched = false, partner = false, follows_log = false, lacks_store = false;
    wire::Health health = wire::Health::well;
    std::uint32_t stalled = 0;
    int silences = 0;       // That followed each other closely.
    Instant doubted_until;  // For those it is not steady, unless an allocation needs its room.
    Instant heard_at, steady_from = kNever, ping_at, granted_at;
    Instant repeat_at, repeated_at;
    bool is_vouched_for = false;  // As of the last poll. Once it is silent, only its own answer helps it.
    Instant answered;             // The time in the newest ping that it has answered.
    Instant connected_at;         // When it last answered over the connection.
    bool has_connected = false;   // Otherwise that is when we began to watch it.
    std::uint64_t met_in = 0;     // A view in which this agent of the node had joined.
    std::uint64_t must_have_seen = 0;
    Instant offer_until;  // A lease from it, which waits for the lanes to reach offer_version.
    std::uint64_t offer_version = 0;
  };
  Peer& peer(NodeId node);
  void ping(NodeId node, Instant now, bool repeat);
  void end_silence(Peer& peer, Instant now) const;
  void ask_for_voucher(NodeId node, Instant now);
  Duration between_repeats(NodeId node, const Peer& peer, Instant now) const;
  Duration overdue_after() const { return lease() * 3 / 8; }

  std::map<NodeId, Peer> peers_;
  Crowding crowding_{*this};
  Strain strain_{*this};
  std::uint32_t examining_ = 0, events_known_ = 0;
  std::uint64_t pings_ = 0;
  NodeId asked_last_ = self_;  // Each node begins elsewhere, so none is asked by all at once.
  bool is_flooded_ = false;
  wire::Load load_;
  Instant last_poll_ = kNever;
  Instant starting_until_;  // Until then, a partner that has never answered is not silent.
};

}  // namespace ferry
