// Decides which changes of the view to propose: moving shards, which is quick and harmless, and expelling nodes,
// which is slow and final. Only one rule here is needed for safety: no takeover while a granted lease may be in use.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "core/conductor/moves.h"
#include "core/liveness/watchdog.h"

namespace ferry {

class Failover : ConductorPart {
 public:
  Failover(const ConductorPart& part, Liveness& liveness, const PathMonitor& paths, const Watchdog& watchdog)
      : ConductorPart(part), liveness_(liveness), paths_(paths), watchdog_(watchdog) {}

  void on_view();
  void on_lack_of_room(Rank rank);  // The view has just applied such a decline.
  void add_partners(std::set<NodeId>& partners) const;

  // Nothing is proposed on the strength of silence unless the store is answering: it would land much too late.
  void poll(Instant now, bool store_is_up);
  bool may_grant(NodeId node) const;
  bool is_alone_for_good() const { return alone_for_good_; }

 private:
  struct Proposal {
    std::uint32_t epoch;
    NodeId deposes;  // The primary, if this is a takeover.
  };

  struct Standby {
    std::uint32_t epoch;
    Instant since;
  };

  bool trusts_own_hearing(Instant now, bool store_is_up);
  bool may_be_at_fault(Instant now) const;
  bool may_be_going_deaf(Instant now) const;
  bool may_lose_most_partners(Instant now, const std::function<bool(NodeId)>& is_fading) const;
  void consider(Rank rank, const Placement& shard, Instant now, bool trusted);
  bool was_out_of_touch(Rank rank, NodeId primary, Instant now) const;
  NodeId choose_mirror(Rank rank, Instant now) const;
  bool is_overdue(NodeId node, Instant now) const;
  bool spares_only_copies(NodeId node, Instant now) const;
  void expel(NodeId node, bool spare_only_copies);

  Liveness& liveness_;
  const PathMonitor& paths_;
  const Watchdog& watchdog_;
  std::vector<Rank> shards_;             // Those that this node leads or is successor to.
  std::map<Rank, Proposal> proposed_;    // Those that may still take effect.
  std::map<Rank, Standby> standing_by_;  // Those whose old copy this node keeps while two others repair them.
  std::set<std::tuple<NodeId, Incarnation, bool>> accused_;  // And whether that spared only copies.
  SoleHolders sole_holders_;
  Moves moves_{*this, liveness_, sole_holders_};
  Instant doubt_from_ = kNever, doubt_until_;
  Instant suspect_until_;  // Until then, a blocked path may be this node's own fault.
  Instant deaf_until_;     // It has heard nobody lately, and until then any silence may be what is left of that.
  bool alone_for_good_ = false;
};

}  // namespace ferry
