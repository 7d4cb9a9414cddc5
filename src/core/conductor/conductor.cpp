#include "core/conductor/conductor.h"

#include <utility>

#include "base/debug/check.h"

namespace ferry {
namespace {

// A new view is walked rank by rank, here and in each lane, and a lost machine brings an event for each of its copies
// and each repair. So views come the more rarely the larger the job, and take no greater share of the time.
Duration between_views(const View& view) {
  return std::min<Duration>(view.layout().ranks() / 256 * 2ms, view.rules().lease / 16);
}

}  // namespace

Conductor::Conductor(const NodeMemory& memory, Heap& heap, Outbox& outbox, View view, const Event& join)
    : memory_(memory), outbox_(outbox), view_(std::move(view)), join_(join), heap_(heap) {
  outbox_.propose(join_);
}

void Conductor::on_events(std::span<const Event> events) {
  gossip_.learn(events, events_from_store_);
  events_from_store_ += events.size();
  events_at_ = outbox_.now();
  if (events_at_ >= apply_at_) apply_news();
}

void Conductor::apply_news() {
  const Instant now = outbox_.now();
  for (const Event& event : gossip_.take_news()) {
    const NodeId concerned = event.kind == EventKind::join ? event.author : event.subject;
    const bool had_ranks = view_.is_live(concerned) && view_.node(concerned).has_ranks;
    const Incarnation agent = had_ranks ? view_.node(concerned).incarnation : Incarnation{};
    const std::uint64_t moves_decided = view_.moves_decided();
    const std::uint32_t roster = view_.roster();
    const bool is_effective = view_.apply(event);
    const bool ends_repair = is_effective && (event.kind == EventKind::repaired || event.kind == EventKind::rejoin);
    gossip_.record(event, ends_repair || view_.moves_decided() != moves_decided || view_.roster() != roster);
    if (had_ranks && !view_.node(concerned).has_ranks) lingering_[{concerned, agent}] = now + view_.rules().lease;
    if (event.kind == EventKind::node_gone) lingering_.erase({concerned, event.subject_incarnation});
    if (is_in_job()) expulsions_.on_event(event, is_effective);
    if (!is_effective) continue;
    if ((event.kind == EventKind::move || ends_repair) && published_version_ != 0) {
      const Placement shard = view_.placement(event.shard());
      if (shard.needs(self_)) gossip_.announce(shard.primary == self_ ? shard.mirror : shard.primary);
    }
    if (event.kind == EventKind::decline && event.status != kOutOfTouch) {
      failover_.on_lack_of_room(event.shard());
      room_offers_.on_decline(event);
      if (event.incarnation == join_.incarnation) room_offers_.on_own_decline(event.status, now);
    }
    joined_ |= view_.node(self_).incarnation == join_.incarnation;
  }
  if (joined_ && !view_.is_live(self_, join_.incarnation)) memory_.header().expelled = true;
  if (is_in_job() && view_.version() != published_version_) publish_view();
}

void Conductor::on_confirmed(Instant asked) {
  if (asked > outbox_.now()) return;  // No question of ours, and it would keep this node in the job for too long.
  apply_news();                       // The answer vouches for a view that has all the events before it.
  if (asked > confirmed_at_) answer_times_ = {outbox_.now() - asked, answer_times_[0]};
  // Answers that come together count as one.
  const Duration gap = outbox_.now() - std::exchange(answered_at_, outbox_.now());
  if (gap >= view_.rules().lease / 8) answer_gaps_ = {gap, answer_gaps_[0]};
  confirmed_at_ = std::max(confirmed_at_, asked);
  // A restarted agent's first join was void: it did not know of its predecessors. It waits while the node has a live
  // agent, which may have come since this one was started, and hold the last copy of a shard.
  if (!joined_ && !view_.is_live(self_) && join_.epoch != view_.node(self_).joins) {
    join_.epoch = view_.node(self_).joins;
    outbox_.propose(join_);
  }
  if (is_in_job()) memory_.header().in_job_until = confirmed_at_ + trusted_part(view_.rules().lease);
}

void Conductor::on_message(NodeId from, const Message& message, Bytes payload) {
  if (!is_in_job() || !view_.is_live(from)) return;
  message.visit([&](const auto& body) {
    if (body.is_valid(payload)) handle(from, body, payload);
  });
}

void Conductor::handle(NodeId from, const wire::Rumour& rumour, Bytes payload) {
  const auto events = load_all<Event>(payload);
  if (events.empty()) gossip_.help(from, rumour.first);
  const Instant now = outbox_.now();
  const bool has_news = gossip_.learn(events, rumour.first);
  if (now >= apply_at_) apply_news();
  // Of several that answer, only the quickest is asked for more.
  const bool is_behind = gossip_.known() < rumour.last_move;
  if (is_behind && (events.empty() || has_news)) gossip_.announce(from);
  // If the store is overdue, the partners may lack it too. At one hop for each ping, a large job takes many leases.
  if (is_behind || !has_news || now - std::max(confirmed_at_, events_at_) <= view_.rules().lease / 2) return;
  if (liveness_.strain().is_strained(now)) return;  // That is why it is overdue.
  apply_news();
  for (NodeId partner : liveness_.partners()) gossip_.announce(partner);
}

void Conductor::handle(NodeId from, const wire::Ping& ping, Bytes) {
  if (!ping.is_repeat) gossip_.help(from, ping.events_known);
  paths_.on_ping(from, ping, outbox_.now());
  wire::Load load = lateness_.load_for(from, outbox_.now());
  load.may_host = shedding_.may_host() && follows_log();
  liveness_.set_load(load);
  if (!watchdog_.is_unfit() && paths_.may_answer(from))
    liveness_.on_ping(from, ping, failover_.may_grant(from), follows_log(), store_is_up(outbox_.now()));
}

void Conductor::handle(NodeId from, const wire::Pong& pong, Bytes) {
  const Instant now = outbox_.now();
  paths_.on_pong(from, pong, now);
  lateness_.on_pong(from, pong, now);
  const bool is_astray = store_monitor_.on_pong(from, pong.store_is_silent, store_is_up(now), now);
  if (!is_astray && !paths_.is_blocked(from)) liveness_.on_pong(from, pong);
  if (view_.is_live(from) && liveness_.is_connected(from, now)) outbox_.watch_for_exit(from);
}

void Conductor::poll(Instant now) {
  memory_.header().agent.heartbeat.store(now, std::memory_order_relaxed);
  const Duration lease = is_in_job() ? view_.rules().lease : join_.rules.lease;
  if (now >= confirm_at_) {
    confirm_at_ = now + lease / 4;
    outbox_.confirm(now);
  }
  const bool tick = now >= tick_at_;
  if (tick) tick_at_ = now + lease / 16;
  next_poll_ = tick_at_;
  if (!is_in_job()) return;

  const std::uint64_t lanes_at = lanes_version();
  // Ticks come sixteen times in a lease. A far longer gap means that this thread was stopped, which is nobody's fault.
  const Duration elapsed = std::min<Duration>(now - watched_at_, lease / 4);
  if (tick) {
    watched_at_ = now;
    watch_progress(now, elapsed);
    take_orders();
    lateness_.poll(now);
    if (!watchdog_.is_ailing()) shedding_.poll(now);  // Its waits may be the fault of what ails it.
    std::set<NodeId> partners, others = paths_.on_trial(now);
    failover_.add_partners(partners);
    collectives_.add_partners(partners);
    expulsions_.add_watched(others, now);
    store_monitor_.add_watched(others, now);
    liveness_.set_partners(partners, now, others);
    if (const Instant since = now - view_.rules().expel / 2; confirmed_at_ < since) liveness_.ask_unheard(since, now);
    Duration round_trip{};
    for (NodeId node : liveness_.watched()) round_trip = std::max(round_trip, outbox_.packets(node).least_round_trip);
    memory_.header().pace.round_trip = round_trip;
  }
  liveness_.set_events_known(gossip_.known(), between_views(view_) > Duration{} && now - events_at_ < lease / 4);
  liveness_.poll(now, lanes_at);
  renew_right_to_confirm();  // Not only at a tick, which may be further off than a fence can wait.
  if (tick) {
    hearing_.poll(now, store_is_up(now), std::max(answered_at_, events_at_));
    failover_.poll(now);
    expulsions_.poll(now, elapsed, store_is_up(now), store_lag());
    room_offers_.poll(now);
  }

  if (std::atomic<ShardId>& wanted = memory_.header().wanted_shard; wanted != ShardId{})
    if (const ShardId shard = wanted.exchange({}); view_.may_open(shard))
      outbox_.propose(about(shard, {.kind = EventKind::open_shards}));
  Inbox& inbox = memory_.header().inboxes[NodeHeader::kConductor];
  memory_.for_each_op(inbox.ops.take(), [this](Op& op) { collectives_.enter(op); });
  const bool lanes_are_current = lanes_at >= view_.version();
  collectives_.mind_door(now, store_is_up(now));
  collectives_.poll(now, lanes_are_current && settle_failures(now));
  // Lanes do not call back, so their progress is polled while it is awaited.
  if (!seats_.poll(lanes_are_current) || !lanes_are_current)
    next_poll_ = std::min(next_poll_, now + std::min<Duration>(2ms, lease / 16));

  // Last, since the shell must show a new view to the transport before anything acts on it.
  if (!gossip_.has_news()) return;
  next_poll_ = std::min(next_poll_, std::max(apply_at_, now));
  if (now >= apply_at_) apply_news();
}

void Conductor::watch_progress(Instant now, Duration elapsed) {
  for (const auto& [node, bytes] : collectives_.take_large_receivers()) paths_.on_large_message(node, bytes, now);
  paths_.poll(now, elapsed);
  collectives_.set_jammed(paths_.jammed(now));
  gossip_.set_jammed(paths_.jammed(now));
  watchdog_.poll(now, elapsed);
  if (paths_.take_new_trials()) watchdog_.call_roll(now);

  AgentInfo& agent = memory_.header().agent;
  agent.stuck_lane = watchdog_.slowest_lane();
  agent.ailment = !watchdog_.is_unfit() && paths_.is_mostly_blocked() ? Ailment::moves_no_data : watchdog_.ailment();
}

// Last holders are given up only by a node that has not heard them, and has asked in the log, FERRY_EXPEL ago.
void Conductor::renew_right_to_confirm() {
  std::atomic<Instant>& until = memory_.header().confirms_until;
  const Instant in_touch_at = std::max(confirmed_at_, liveness_.all_answered_at());
  until = in_touch_at == kNever ? kNever : in_touch_at + trusted_part(view_.rules().expel);
}

void Conductor::take_orders() {
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1}) {
    std::atomic<OperatorOrder>& order = memory_.entry(node).order;
    if (order == OperatorOrder::none) continue;
    const OperatorOrder taken = order.exchange(OperatorOrder::none);
    const EventKind kind = taken == OperatorOrder::drain ? EventKind::vacate : EventKind::reoccupy;
    if (taken == OperatorOrder::give_up)
      expulsions_.give_up(node);
    else
      outbox_.propose({.kind = kind, .subject = node, .epoch = view_.node(node).term, .status = raw(Vacancy::drained)});
  }
}

std::uint64_t Conductor::lanes_version() const {
  std::uint64_t version = UINT64_MAX;
  for (std::uint32_t lane = 0; lane < view_.rules().lanes; ++lane)
    version = std::min(version, memory_.header().inboxes[lane].view_version.load());
  return version;
}

// A store that is slow is up as long as it keeps its pace. One late answer only shows that it, or this node, was away.
// The next question may have to wait for an answer, so the newest that has one can be twice that old.
// One that answers late but often is missed as soon as its answers stop.
bool Conductor::store_is_up(Instant now) const {
  const Duration lease = view_.rules().lease;
  return now - confirmed_at_ < std::max(lease, lease / 2 + 3 * std::ranges::min(answer_times_)) &&
         now - answered_at_ < lease + store_lag();
}

// How much longer than a lease it may be silent.
Duration Conductor::store_lag() const {
  const Duration pace = std::min(2 * std::ranges::min(answer_gaps_), 3 * std::ranges::min(answer_times_));
  return std::max(Duration{}, pace - view_.rules().lease / 2);
}

// A shard that was sent home to a node that does not would serve nothing until it did.
bool Conductor::follows_log() const { return store_is_up(outbox_.now()) && lanes_version() >= view_.version(); }

void Conductor::publish_view() {
  FERRY_CHECK(view_.version() > published_version_ && view_.failures() >= published_failures_);
  NodeHeader& header = memory_.header();
  if (published_version_ == 0) {
    header.lanes = view_.rules().lanes;
    seats_.on_start();
    confirm_at_ = {};
  }
  published_version_ = view_.version();
  header.failures = view_.failures();
  std::uint64_t at_risk = 0, astray = 0;
  bool any_unprotected = false;
  for (Rank rank{0}; raw(rank) < view_.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    RankEntry& entry = memory_.entry(rank);
    const ShardId unmirrored = shard_of(rank, ShardKind::unmirrored);
    memory_.entry(unmirrored).epoch.store(view_.placement(unmirrored).epoch, std::memory_order_relaxed);
    entry.admitted.store(view_.rank(rank).admission.incarnation, std::memory_order_relaxed);
    entry.mark.store(view_.rank(rank).mark, std::memory_order_relaxed);
    entry.heard.store(view_.rank(rank).heard, std::memory_order_release);
    entry.node_failed_at.store(view_.node(entry.home).failed_at, std::memory_order_relaxed);
    memory_.entry(unmirrored).lost.store(!view_.node(entry.home).has_ranks, std::memory_order_release);
  }
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    ShardEntry& entry = memory_.entry(id);
    entry.primary.store(shard.primary, std::memory_order_relaxed);
    entry.standby.store(shard.standby(), std::memory_order_relaxed);
    entry.mirror.store(shard.mirror, std::memory_order_relaxed);
    entry.lost.store(shard.state == PlacementState::lost, std::memory_order_relaxed);
    entry.epoch.store(shard.epoch, std::memory_order_release);
    const bool unprotected =
        (shard.is_unprotected() || is_huddled(view_, shard) || view_.is_log_exposed()) && view_.layout().nodes() > 1;
    entry.unprotected.store(unprotected, std::memory_order_relaxed);
    entry.awaits_second_copy.store(shard.awaits_second_copy(), std::memory_order_relaxed);
    entry.awaits_holder.store(shard.holds_writes || (!shard.serves() && shard.state != PlacementState::lost),
                              std::memory_order_relaxed);
    any_unprotected |= unprotected;
    astray += view_.is_astray(id);
    at_risk += shard.is_being_repaired() || shard.holds_writes || shard.state == PlacementState::orphaned;
  }
  std::size_t ranks_on_machine = 0, nodes_here = 0;
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1}) {
    const NodeInfo& info = view_.node(node);
    memory_.entry(node).warned_stays = info.warned_stays;
    memory_.entry(node).fault_domain = view_.are_apart(node, self_) ? hash_of(fault_domain(view_, node, self_)) : 0;
    memory_.entry(node).stay = view_.is_live(node) ? info.joins : 0;
    memory_.entry(node).same_machine = info.kernel == join_.kernel;
    nodes_here += info.kernel == join_.kernel;
    if (info.has_ranks && info.machine == join_.machine) ranks_on_machine += view_.layout().ranks_on(node).size();
  }
  header.ranks_on_machine.set(ranks_on_machine);
  if (const std::uint32_t cores = join_.cores / std::max<std::size_t>(nodes_here, 1); cores != header.cores)
    header.cores = cores;
  header.unprotected = any_unprotected;
  header.can_spare_a_node = !any_unprotected && view_.has_ranks_apart();
  header.shards_at_risk.set(at_risk);
  header.shards_astray.set(astray);
  if (astray > 0) header.views_with_strays.set(header.views_with_strays.get() + 1);
  header.failovers.set(view_.failovers());
  header.evictions.set(view_.evictions());
  failover_.on_view();
  tick_at_ = {};
  apply_at_ = outbox_.now() + between_views(view_);
}

// Called once the lanes have cut the failed nodes off, which is when ranks may learn of them.
bool Conductor::settle_failures(Instant now) {
  if (published_failures_ != view_.failures()) {
    published_failures_ = view_.failures();
    for (std::uint32_t rank = 0; rank < view_.layout().ranks(); ++rank) {
      RankEntry& entry = memory_.entry(Rank{rank});
      entry.last_failure = view_.rank(Rank{rank}).last_failure;
      entry.ended = view_.rank(Rank{rank}).ended();
    }
    collectives_.show_failures(published_failures_);
  }
  std::erase_if(lingering_, [&](const auto& entry) { return now >= entry.second; });
  return lingering_.empty();
}

}  // namespace ferry
