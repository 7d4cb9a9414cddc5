// Decides which copies this node gives up because it is late (lateness.h), and when it takes them back.
//
//               late, with a debt          calm for 2 leases           and for 8, at a cheap moment
//    at work ─────────────────────► slow ─────────────────────► hosts ─────────────────────────────► at work
//
// Only a shard that others use while the node is late leaves it, and only if its other holder is far quicker. That one
// is asked to go on without this node (evictions.h). Each shard has a patience of its own, so a node that is only a
// little too slow loses only a few. It doubles if the shard must move again and again.
//
// Nothing tests whether the node has mended. Its copies come back by ordinary moves, and if those make it late, they
// are given up before any shard depends on them. Each relapse doubles the times above.
#pragma once

#include <map>

#include "core/conductor/lateness.h"

namespace ferry {

class Shedding : ConductorPart {
 public:
  Shedding(const ConductorPart& part, const Lateness& lateness) : ConductorPart(part), lateness_(lateness) {}

  void poll(Instant now);  // Many times in a lease.
  bool may_host() const { return may_host_; }

 private:
  void follow_recalls(Instant now);
  void shed(Instant now);
  void note_verdict(Instant now);
  double patience(ShardId id) const;  // As a debt.
  bool may_return(Instant now) const;
  bool has_room() const;
  Duration rest(int leases) const { return (leases << relapses_) * lease(); }
  bool is_slow() const { return view_.node(self_).is_slow; }
  void propose(Event event, Instant now);

  const Lateness& lateness_;
  std::map<std::pair<ShardId, bool>, Instant> asked_at_;  // With wire::Relieve::is_due.
  bool has_polled_ = false, is_in_debt_ = false, may_host_ = false;
  bool has_been_calm_ = true;  // Since the last verdict, so that the next is a relapse.
  int relapses_ = 0;
  Instant late_at_, busy_at_, propose_at_, hosts_checked_at_;
  std::optional<Instant> blamed_at_;
  std::uint32_t recalls_ = 0, room_waits_ = 0;
  Instant recalled_until_;
};

}  // namespace ferry
