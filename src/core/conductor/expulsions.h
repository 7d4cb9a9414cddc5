// Decides whom to expel, which is final. Only the log expels: a node never ends itself because it hears nobody.
//
// A node that has been silent for FERRY_EXPEL is expelled, unless this one must give way to it: because the fault may
// well be on this side, or because that node has more to lose. It is then asked for in the log. If it answers there, it
// stays, and in turn watches the node that asked. It goes only once the log has not heard of it for far longer either.
//
// A node whose agent has been seen to exit (agent/exit_watch.h) goes at once. That lifts none of its leases, since its
// ranks may still run.
//
// No length of silence expels the last holders of a shard, since nothing tells a cut from a loss of power. They go only
// when their end is known: from their launcher, their kernel, a new agent in their place, or the job's operator.
// The operator may be wrong. So they are first asked for in the log, until they can confirm no write any more.
#pragma once

#include <map>
#include <set>

#include "core/liveness/hearing.h"
#include "core/view/zones.h"

namespace ferry {

class Expulsions : ConductorPart {
 public:
  Expulsions(const ConductorPart& part, const Liveness& liveness, const Hearing& hearing, const Watchdog& watchdog)
      : ConductorPart(part), liveness_(liveness), hearing_(hearing), watchdog_(watchdog) {}

  void on_event(const Event& event, bool took_effect);  // The view has just applied it.
  void add_watched(std::set<NodeId>& others, Instant now);
  void give_up(NodeId node);  // The operator says that it has gone for good. Void if it answers.
  std::vector<NodeId> awaited_holders(Instant now) const;  // The silent that only the operator can give up.
  // `elapsed` leaves out time for which this thread did not run.
  // The outage of a slow store shows `store_lag` later. Nobody is expelled sooner, since one fault may explain both.
  void poll(Instant now, Duration elapsed, bool store_is_up, Duration store_lag);

 private:
  struct Absence {
    Incarnation incarnation;
    Duration unseen{};  // In the log, while this node could have seen it there.
    enum { not_asked, asking, asked } question = not_asked;
    Instant spared_until;  // When one of the last holders returns, the others may be about to.
  };

  void expel_exited(Instant now);
  void judge(NodeId node, Absence& absence, Instant now, Duration limit);
  bool has_last_copies(Instant now) const;
  bool may_be_needed(NodeId node, Instant now) const;
  bool must_give_way(NodeId node, Instant now) const;
  bool spares_only_copies(NodeId node, Instant now) const;
  std::vector<NodeId> silent_nodes() const;
  bool may_confirm_in_vain(NodeId node, Instant now) const;  // Writes that would be lost with it.
  void expel(NodeId node, std::int32_t status);

  const Liveness& liveness_;
  const Hearing& hearing_;
  const Watchdog& watchdog_;
  std::map<NodeId, Absence> absent_;  // The silent.
  std::map<NodeId, Instant> askers_;  // Those who have asked for this node, and until when they are watched for that.
  std::map<NodeId, Incarnation> given_up_;
  std::map<NodeId, Instant> exited_at_;
  std::set<NodeId> accused_;          // Their expulsion is on its way to the log.
  std::set<NodeId> fellows_;          // Those who share a shard with a node that has long been silent.
  std::map<FaultDomain, Instant> lost_to_;  // When each other machine or zone last expelled a node of this one.
  Instant look_for_fellows_at_;
};

}  // namespace ferry
