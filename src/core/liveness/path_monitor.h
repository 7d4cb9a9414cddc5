// Turns a path that carries pings but no data into a cut, which Failover knows how to judge.
//
// A path is blocked when a lane's trial (path_prober.h) has stood still for stall_limit, counting only time in which
// the peer answered pings over its connection. The conductor then neither answers nor hears that peer, until an echo
// comes or bytes move again.
//
// One blocked path does not say which end is at fault. So long before that, both ends examine themselves: they hold
// trials with all their partners, and ask for trials in return, since the fault may spare the connections that one end
// dials. Each tells the other how its trials stand. The sick node ends up cut off from all its partners, and the
// healthy one from that node alone.
//
// None of this is needed for safety, and a job in which every answer comes within a lease keeps no state here.
#pragma once

#include <array>
#include <utility>

#include "core/liveness/liveness.h"

namespace ferry {

// Far longer than TCP stands still on a full link (journal/short-lease.md).
constexpr Duration stall_limit(const JobRules& rules) { return 7 * rules.lease; }
// However full the link, a trial stands still for only so many times that. A fault may concern just two nodes.
inline constexpr int kMostExcused = 8;

class PathMonitor : ConductorPart {
 public:
  PathMonitor(const ConductorPart& part, Liveness& liveness) : ConductorPart(part), liveness_(liveness) {}

  // `elapsed` leaves out time for which this thread did not run.
  void poll(Instant now, Duration elapsed);
  void on_ping(NodeId from, const wire::Ping& ping, Instant now);
  void on_pong(NodeId from, const wire::Pong& pong, Instant now);
  // The conductor has sent a large message. Its own connection is left to pings, so the lanes try the path for it.
  void on_large_message(NodeId to, std::size_t bytes, Instant now);
  bool take_new_trials() { return std::exchange(new_trials_, false); }  // If so, the lanes must be called.

  std::set<NodeId> on_trial(Instant now) const;  // These must be pinged.
  // Those to whom a trial has stood still for a round, whether or not pings passed. A large message on the conductor's
  // connection would only hold those up, and with them the verdict.
  std::set<NodeId> jammed(Instant now) const;
  bool is_stalling(NodeId node) const { return stalled_for(node) >= lease() / 2; }
  bool is_blocked(NodeId node) const { return stalled_for(node) >= stall_limit(view_.rules()); }
  bool is_untried(NodeId node, Instant now) const { return now < examine_until_ && !has_passed(node); }
  bool is_mostly_blocked() const { return mostly_blocked_; }
  // One has just opened again. If the fault was this node's, the others will follow as their connections time out.
  bool are_mending(Instant now) const { return now < mending_until_; }
  bool may_answer(NodeId node) const;

 private:
  struct Path {
    Incarnation incarnation;
    std::array<Duration, kMaxLanes> stalled{};  // By lane.
    Duration unexcused{};                       // As much of the longest as counts.
    Instant open_since = kNever;                // Some lane has had a trial open since then.
    Instant still_since = kNever;               // Some lane's has stood still since then.
    Instant asked_at;                           // When the conductor last asked for trials.
    Instant large_at;                           // When it last sent a large message.
    std::uint32_t untried_bytes = 0;            // The largest that no trial has followed yet.
    Duration reported{};                        // The longest stall at the other end,
    Instant reported_at;                        // and when we heard of it.
    std::uint32_t reported_bytes = 0;           // Of the probes with which the other end examines itself.
    bool was_blocked = false;
    bool passed = false;  // Its trials have ended with echoes.

    bool is_in_question() const { return open_since != kNever || reported > Duration{}; }
  };
  Path& path(NodeId node);
  bool has_passed(NodeId node) const { return paths_.contains(node) && paths_.at(node).passed; }
  Duration stalled_for(NodeId node) const;  // At either end.
  bool is_only_crowded(NodeId node, Instant now) const;
  Duration rest() const { return 4 * lease(); }  // Between the trials of examinations.
  Duration sixteenth() const { return lease() / 16; }
  void follow(NodeId node, Path& path, Instant now, Duration elapsed);
  bool take_report(NodeId from, std::uint32_t stalled, Instant now);
  bool ask_for_trials(NodeId node, std::uint32_t bytes, Instant now, Duration least_gap);
  void examine_self(Instant now) { examine_until_ = now + 2 * lease(); }

  Liveness& liveness_;
  std::map<NodeId, Path> paths_;
  Instant examine_until_, mending_until_;
  std::uint32_t examine_bytes_ = 1;  // The least in an examination's probes.
  bool new_trials_ = false, mostly_blocked_ = false;
};

}  // namespace ferry
