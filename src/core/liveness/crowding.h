// Tells a trial that a full link starves from one that meets a half-failure.
//
// Neither moves a byte, so the trial itself cannot tell. But a half-failure belongs to one end, or to the link between
// the two machines, and the other trials show whether those work. A trial *carries* if a large probe comes back or its
// bytes keep coming (path_prober.h), and in the second case it *crawls*. So one that stands still is excused up to the
// last moment by which all of this had been seen anew:
//
//  - Some trial from this machine to that one crawls, so the link between them is full, and some carry.
//  - Some trial of this node's carries, and some trial with that node, each to or from any other machine.
//
// A sick node or link is never vouched for, however busy the others are. What a node dials and what it accepts are kept
// apart, since a fault may spare either. It may also spare one direction, so each proof needs data that has gone both
// ways.
#pragma once

#include <map>

#include "core/conductor_part.h"

namespace ferry {

class Crowding : ConductorPart {
 public:
  explicit Crowding(const ConductorPart& part) : ConductorPart(part) {}

  void on_carried(NodeId to, wire::Ways ways, bool crawls, Instant now);  // A trial of this node's.
  bool has_news_for(NodeId node) const { return peers_.contains(node) && peers_.at(node).untold.carries != 0; }
  wire::TrialSigns take_news_for(NodeId node);
  wire::TrialSigns incoming(NodeId asker, Instant now) const;
  void on_ping(NodeId from, const wire::Ping& ping, Instant now);
  void on_pong(NodeId from, const wire::Pong& pong, Instant now);

  bool is_full(NodeId node, Instant now) const;  // The link to that node's machine.
  Instant excused_until(NodeId node) const;
  // Whether an examination has nothing to learn from that node that is worth the room on a full link.
  bool spares(NodeId node, Instant now) const;

 private:
  // When large data last went each way.
  struct Proof {
    Instant there, back;

    void renew(wire::Ways ways, Instant at);
    wire::Ways within(Duration time, Instant now) const;
    Instant both() const { return std::min(there, back); }
  };
  struct Machine {
    Instant crawled_to, crawled_from;  // When a trial to it last crawled, and one from it to this node.
    Proof carried_to, carried_from;
  };
  struct Peer {
    wire::TrialSigns untold;
    Proof reached;  // By somebody's trials with it.
  };
  Machine machine_of(NodeId node) const;

  std::map<std::uint64_t, Machine> machines_;
  std::map<NodeId, Peer> peers_;
  Proof carried_, reached_;  // By this node's trials, and by those with it.
  Instant doubted_at_;       // When some trial with it was last said to have stood still for a lease.
};

}  // namespace ferry
