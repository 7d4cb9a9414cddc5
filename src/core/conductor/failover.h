// Decides which shards to move when a node falls silent, fails, or says that it is too slow.
// That is quick, and can be undone.
// Only one rule here is needed for safety: no takeover while a granted lease may be in use.
#pragma once

#include <map>
#include <set>

#include "core/conductor/evictions.h"
#include "core/conductor/stragglers.h"
#include "core/liveness/hearing.h"
#include "core/liveness/store_monitor.h"

namespace ferry {

class Failover : ConductorPart {
 public:
  Failover(const ConductorPart& part, Liveness& liveness, const PathMonitor& paths, const Hearing& hearing,
           const StoreMonitor& store_monitor, const Lateness& lateness)
      : ConductorPart(part),
        liveness_(liveness),
        paths_(paths),
        hearing_(hearing),
        store_monitor_(store_monitor),
        evictions_(part, lateness, moves_) {}

  void on_view();
  void on_lack_of_room(ShardId id);  // The view has just applied such a decline.
  void on_request(NodeId from, const wire::Relieve& request, Instant now) { evictions_.on_request(from, request, now); }
  void add_partners(std::set<NodeId>& partners) const;

  void poll(Instant now);
  bool may_grant(NodeId node) const;

 private:
  struct Proposal {
    std::uint32_t epoch;
    NodeId deposes;  // The primary, if this is a takeover.
  };

  struct Standby {
    std::uint32_t epoch;
    Instant since;
  };

  void consider(ShardId id, const Placement& shard, Instant now, bool trusted);
  bool evict(ShardId id, const Placement& shard, Instant now);
  bool was_out_of_touch(ShardId id, NodeId primary, Instant now) const;
  NodeId choose_mirror(ShardId id, Instant now, NodeId instead_of = kNoNode) const;

  Liveness& liveness_;
  const PathMonitor& paths_;
  const Hearing& hearing_;
  const StoreMonitor& store_monitor_;
  std::vector<ShardId> shards_;             // Those that this node leads or is successor to.
  std::map<ShardId, Proposal> proposed_;    // Those that may still take effect.
  std::map<ShardId, Standby> standing_by_;  // Those whose old copy this node keeps while two others repair them.
  std::map<ShardId, Instant> declined_at_;  // Within the last lease, for the silence of their primaries.
  SoleHolders sole_holders_;
  Moves moves_{*this, liveness_, sole_holders_};
  Evictions evictions_;
  Stragglers stragglers_{memory_, view_, outbox_};
};

}  // namespace ferry
