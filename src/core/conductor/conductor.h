// Everything that an agent does besides moving data: it follows the event log, keeps leases, proposes failovers,
// runs collectives and tells the node's ranks what they need to know. It has a thread and connections of its own, so
// bulk data never delays a lease.
#pragma once

#include "core/collectives/collectives.h"
#include "core/conductor/expulsions.h"
#include "core/conductor/failover.h"
#include "core/conductor/gossip.h"
#include "core/conductor/room.h"
#include "core/conductor/seats.h"
#include "core/conductor/shedding.h"
#include "core/liveness/store_monitor.h"

namespace ferry {

// After any batch of calls the shell calls poll, and again by next_poll or when an op is in the conductor's inbox.
// Whenever view().version() has changed while is_in_job(), it hands a copy of the view to every lane.
// After poll it wakes every lane if take_roll_call says so.
class Conductor {
 public:
  // `join` is this agent's join event.
  Conductor(const NodeMemory& memory, Heap& heap, Outbox& outbox, View view, const Event& join);

  void on_events(std::span<const Event> events);
  void on_confirmed(Instant asked);
  void on_message(NodeId from, const Message& message, Bytes payload);
  SeatAnswer ask_for_seat(std::uint32_t local_rank) { return seats_.ask(local_rank, confirmed_at_); }  // As Seats::ask.
  void expect_rank(Rank rank, bool has_process) {  // As Seats::expect.
    if (raw(rank) < view_.layout().ranks() && view_.layout().home(rank) == self_)
      seats_.expect(view_.layout().local_rank(rank), has_process);
  }
  // The process is gone. The shell then wakes every lane.
  void on_rank_exit(std::uint32_t local_rank) { seats_.on_exit(local_rank); }
  // A connection could not be made or accepted for want of a descriptor.
  void on_descriptor_refused() { watchdog_.on_descriptor_refused(outbox_.now()); }

  void poll(Instant now);
  bool take_roll_call() { return watchdog_.take_roll_call(); }
  Instant next_poll() const { return next_poll_; }

  const View& view() const { return view_; }
  bool is_in_job() const { return view_.started() && joined_ && !is_expelled(); }
  bool is_expelled() const { return memory_.header().expelled; }
  std::vector<NodeId> partners() const { return liveness_.partners(); }
  std::vector<NodeId> silent_partners(Instant now) const {
    std::vector<NodeId> nodes = liveness_.partners();
    std::erase_if(nodes, [&](NodeId node) { return !liveness_.is_silent(node, now); });
    return nodes;
  }
  bool is_awaited(std::uint32_t local_rank, Instant now) const { return collectives_.is_awaited(local_rank, now); }
  std::vector<NodeId> awaited_holders(Instant now) const { return expulsions_.awaited_holders(now); }

 private:
  // One for each kind of message that concerns the conductor. The message is valid, and its sender is live.
  void handle(NodeId from, const wire::Ping& ping, Bytes payload);
  void handle(NodeId from, const wire::Pong& pong, Bytes payload);
  void handle(NodeId from, const wire::Rumour& rumour, Bytes payload);
  void handle(NodeId from, const wire::Relieve& request, Bytes) { failover_.on_request(from, request, outbox_.now()); }
  void handle(NodeId from, const wire::Arrive& arrive, Bytes payload) { collectives_.on_arrive(from, arrive, payload); }
  void handle(NodeId from, const wire::Query& query, Bytes payload) { collectives_.on_query(from, query, payload); }
  void handle(NodeId from, const wire::Outcome& outcome, Bytes payload) {
    collectives_.on_outcome(from, outcome, payload);
  }
  template <class Body>
  void handle(NodeId, const Body&, Bytes) {}  // The others are a lane's.

  void apply_news();
  std::uint64_t lanes_version() const;
  Duration store_lag() const;
  bool store_is_up(Instant now) const;
  bool follows_log() const;
  void watch_progress(Instant now, Duration elapsed);
  void renew_right_to_confirm();
  void take_orders();
  void publish_view();
  bool settle_failures(Instant now);

  NodeMemory memory_;
  Outbox& outbox_;
  View view_;
  Event join_;
  Heap& heap_;
  const NodeId self_ = memory_.shape().node;
  const ConductorPart part_{memory_, view_, outbox_};
  Liveness liveness_{memory_, view_, outbox_};
  PathMonitor paths_{part_, liveness_};
  Watchdog watchdog_{part_};
  StoreMonitor store_monitor_{part_, liveness_};
  Hearing hearing_{part_, liveness_, paths_, watchdog_};
  Lateness lateness_{part_, heap_};
  Shedding shedding_{part_, lateness_};
  Failover failover_{part_, liveness_, paths_, hearing_, store_monitor_, lateness_};
  Expulsions expulsions_{part_, liveness_, hearing_, watchdog_};
  RoomOffers room_offers_{part_, heap_};
  Collectives collectives_{part_, heap_};
  Seats seats_{part_, heap_, collectives_};
  Gossip gossip_{outbox_, view_.layout().ranks()};

  std::size_t events_from_store_ = 0;
  bool joined_ = false;
  Instant confirmed_at_, answered_at_, confirm_at_, tick_at_, next_poll_, watched_at_;
  Instant events_at_;                                       // When the store last brought any.
  Instant apply_at_;                                        // Until then, events gather.
  std::array<Duration, 2> answer_times_{}, answer_gaps_{};  // Of the store's last two answers, and before them.
  std::uint64_t published_version_ = 0;
  std::uint32_t published_failures_ = 0;
  // Failed agents whose ranks may still be reading their cache, and until when.
  std::map<std::pair<NodeId, Incarnation>, Instant> lingering_;
};

}  // namespace ferry
