#include "core/liveness/liveness.h"

#include "base/data/bytes.h"

namespace ferry {
namespace {

constexpr int kSilencesExcused = 2, kLeasesToForgetSilences = 32;

}  // namespace

// What was granted to an earlier agent of the node still binds us, since its ranks may be alive. What it granted is
// void.
Liveness::Peer& Liveness::peer(NodeId node) {
  const Incarnation incarnation = view_.node(node).incarnation;
  Peer& peer = peers_.try_emplace(node, Peer{.incarnation = incarnation, .met_in = view_.version()}).first->second;
  if (peer.incarnation != incarnation) {
    peer = {.incarnation = incarnation, .granted_at = peer.granted_at, .met_in = view_.version()};
    memory_.entry(node).lease = Instant{};
  }
  return peer;
}

void Liveness::set_partners(const std::set<NodeId>& partners, Instant now, const std::set<NodeId>& others) {
  for (auto& [node, known] : peers_) {
    Peer& current = peer(node);
    const bool silent = is_silent(node, now);
    current.watched &= view_.is_live(node) && (partners.contains(node) || others.contains(node) || silent);
    current.partner &= current.watched && silent;
  }
  for (const std::set<NodeId>* nodes : {&partners, &others})
    for (NodeId node : *nodes) {
      if (!view_.is_live(node) || node == self_) continue;
      Peer& wanted = peer(node);
      wanted.partner |= nodes == &partners;
      if (wanted.watched) continue;
      wanted.watched = true;
      wanted.heard_at = wanted.connected_at = now;
      wanted.has_connected = false;
      wanted.repeat_at = now + overdue_after();
    }
}

void Liveness::poll(Instant now, std::uint64_t lanes_version) {
  // Silence counts only while we were listening.
  const Duration absent = last_poll_ != kNever && now - last_poll_ > lease() / 4 ? now - last_poll_ : Duration{};
  // The agents of a large job learn seconds apart that it has started, and cannot answer before.
  if (last_poll_ == kNever)
    starting_until_ = now + std::min<Duration>(view_.layout().nodes() / 64 * lease(), view_.rules().expel / 2);
  last_poll_ = now;
  for (auto& [node, peer] : peers_) {
    const bool may_be_starting = now < starting_until_ && peer.steady_from == kNever;
    peer.heard_at = may_be_starting ? now : std::min(now, peer.heard_at + absent);
    peer.connected_at = std::min(now, peer.connected_at + absent);
    auto& held = memory_.entry(node).lease;
    if (peer.offer_version <= lanes_version && peer.offer_until > held.load()) held = peer.offer_until;
    const Duration longest = (peer.is_vouched_for ? kLeasesVouchedFor : 1) * lease();
    const bool has_voucher = strain_.vouches_for(node, lease() + absent, now);
    peer.is_vouched_for = peer.watched && has_voucher && now - peer.heard_at < longest &&
                          peer.health == wire::Health::well && !memory_.entry(node).blocked;
    memory_.entry(node).vouched_for.store(has_voucher || strain_.is_strained(now), std::memory_order_relaxed);
    const bool silent = peer.watched && is_silent(node, now);
    memory_.entry(node).silent.store(silent, std::memory_order_relaxed);
    if (!peer.watched) continue;
    if (now >= peer.ping_at) {
      peer.ping_at = now + lease() / 4;
      ping(node, now, false);
    }
    // A node that only datagrams reach is of no use, and must fall silent in the end.
    if (now >= peer.repeat_at && !silent && now - peer.connected_at < view_.rules().expel &&
        now - peer.repeated_at >= between_repeats(node, peer, now)) {
      peer.repeated_at = now;
      ping(node, now, true);
      if (peer.is_vouched_for && !strain_.hears_machine_of(node, lease() / 2, now)) ask_for_voucher(node, now);
    } else if (silent && (has_voucher || strain_.is_strained(now)) && now - peer.repeated_at >= lease() / 2) {
      peer.repeated_at = now;
      ask_for_voucher(node, now);  // That still saves it from being expelled unasked.
    }
  }
}

// Every node has a turn in each eighth of FERRY_EXPEL, and so several before its last answer is too old.
void Liveness::ask_unheard(Instant since, Instant now) {
  const std::uint32_t nodes = view_.layout().nodes();
  const std::int64_t ticks = std::max<std::int64_t>(1, 2 * view_.rules().expel / lease());
  for (std::int64_t turns = 8 + nodes / ticks; turns > 0; --turns) {
    asked_last_ = NodeId{(raw(asked_last_) + 1) % nodes};
    if (asked_last_ == self_ || !view_.is_live(asked_last_)) continue;
    Peer& known = peer(asked_last_);
    if (known.watched || known.answered >= since || now < known.ping_at) continue;
    known.ping_at = now + lease() / 4;
    ping(asked_last_, now, false);
  }
}

// A node's partners are spread over the machines, so it may watch no other on that one.
void Liveness::ask_for_voucher(NodeId node, Instant now) {
  if (!view_.are_apart(node, self_)) return;
  for (const NodeId neighbour : {NodeId{raw(node) + 1}, NodeId{raw(node) - 1}})
    if (view_.is_live(neighbour) && !view_.are_apart(neighbour, node) && !is_silent(neighbour, now))
      return ping(neighbour, now, true);
}

// Only a partner has a lease to give, or shards to lose. The repeats of a small job burden no link.
Duration Liveness::between_repeats(NodeId node, const Peer& peer, Instant now) const {
  const bool has_time = peer.is_vouched_for && now - peer.heard_at < (kLeasesVouchedFor - 1) * lease() &&
                        strain_.vouches_for(node, lease() / 2, now);
  const std::uint32_t sixteenths = has_time ? std::min(view_.layout().nodes() / 8, 8u) : 0;
  return lease() / 16 * std::max(sixteenths, peer.partner ? 1u : 4u);
}

void Liveness::ping(NodeId node, Instant now, bool repeat) {
  // A node that is strained, or in a flood of events, is always behind. A rumour for each ping would add to its load.
  const bool wants_rumours = !(is_flooded_ || strain_.is_strained(now)) || scramble(++pings_) % 8 == 0;
  const Ailment ailment = memory_.header().agent.ailment;
  const wire::Health unwell = ailment == Ailment::moves_no_data ? wire::Health::blocked : wire::Health::unfit;
  const wire::Ping ping{.sent_at = now,
                        .stalled = peer(node).stalled,
                        .is_repeat = repeat,
                        .wanted_probe_bytes = crowding_.spares(node, now) ? 0 : examining_,
                        .events_known = wants_rumours ? events_known_ : UINT32_MAX,
                        .trials = repeat ? wire::TrialSigns{} : crowding_.take_news_for(node),
                        .reached = crowding_.incoming(node, now).carries,
                        .is_strained = strain_.is_strained(now),
                        .health = ailment == Ailment::none ? wire::Health::well : unwell};
  outbox_.send(node, ping, {});
}

void Liveness::on_ping(NodeId from, const wire::Ping& ping, bool may_grant, bool follows_log, bool store_is_up) {
  Peer& pinger = peer(from);
  const Instant now = outbox_.now();
  strain_.on_sign_of_life(from, ping.is_strained, now);
  pinger.health = ping.health;
  // A node that we cannot reach may be about to lose its shards. Its own pings must not put that off for ever, and
  // its repeats, which get through a one-way cut that stalls a connection, must hardly put it off at all. One that says that
  // it is unfit wants to lose them.
  const bool is_brief = ping.is_repeat && !pinger.is_vouched_for;
  const bool grant = may_grant && !is_unfit(from) && silence(from, now) < (is_brief ? lease() / 4 : lease());
  if (grant) pinger.granted_at = now;
  const wire::Pong pong{.ping_sent_at = ping.sent_at,
                        .lease_from_view = pinger.must_have_seen,
                        .grants_lease = grant,
                        .answers_repeat = ping.is_repeat,
                        .follows_log = follows_log,
                        .store_is_silent = !store_is_up,
                        .stalled = pinger.stalled,
                        .trials = crowding_.incoming(from, now),
                        .load = load_,
                        .is_strained = strain_.is_strained(now)};
  outbox_.send(from, pong, {});
}

void Liveness::on_pong(NodeId from, const wire::Pong& pong) {
  Peer& ponger = peer(from);
  const Instant now = outbox_.now(), asked = pong.ping_sent_at;
  if (asked > now) return;
  if (pong.answers_repeat && asked <= ponger.answered) return;  // A replay is no sign of life.
  strain_.on_sign_of_life(from, pong.is_strained, now);
  strain_.on_answer(from, now - asked > lease() / 8 || silence(from, now) > overdue_after(), now);
  if (!pong.answers_repeat) ponger.connected_at = now;
  ponger.has_connected |= !pong.answers_repeat;
  ponger.answered = std::max(ponger.answered, asked);
  if (is_silent(from, now)) end_silence(ponger, now);
  if (is_silent(from, now) || ponger.steady_from == kNever) ponger.steady_from = now + lease() / 2;
  ponger.heard_at = now;
  ponger.follows_log = pong.follows_log;
  ponger.lacks_store = pong.store_is_silent;
  const Instant until = asked + trusted_part(lease());
  if (!pong.grants_lease || until < ponger.offer_until) return;
  ponger.offer_until = until;
  ponger.repeat_at = std::max(ponger.repeat_at, asked + overdue_after());
  // A restarted agent does not know what its predecessors took from us, but all that is older than its joining.
  ponger.offer_version = std::max(pong.lease_from_view, ponger.met_in);
}

// Each time that a node gets its copies back and falls silent again, the job stalls for a lease and a repair.
void Liveness::end_silence(Peer& peer, Instant now) const {
  if (now >= peer.doubted_until + kLeasesToForgetSilences * lease()) peer.silences = 0;
  const int relapses = ++peer.silences - kSilencesExcused;
  peer.doubted_until = now + (relapses > 0 ? 4 << std::min(relapses, 3) : 0) * lease();
}

Duration Liveness::silence(NodeId node, Instant now) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.watched ? now - found->second.heard_at : Duration{};
}

bool Liveness::is_silent(NodeId node, Instant now) const {
  return silence(node, now) >= lease() && !peers_.at(node).is_vouched_for;
}

bool Liveness::is_steady(NodeId node, Instant now) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.watched && found->second.follows_log &&
         now >= found->second.steady_from && silence(node, now) < lease() / 2 &&
         (now >= found->second.doubted_until || memory_.header().room_waits != 0);
}

bool Liveness::lacks_store(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.watched && found->second.lacks_store;
}

bool Liveness::is_unfit(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.health == wire::Health::unfit;
}

bool Liveness::is_connected(NodeId node, Instant now) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.has_connected && now - found->second.connected_at < lease() / 2;
}

std::vector<NodeId> Liveness::partners() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_)
    if (peer.partner) nodes.push_back(node);
  return nodes;
}

Instant Liveness::answered_at(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() ? found->second.answered : Instant{};
}

Instant Liveness::all_answered_at() const {
  Instant oldest = kNever;
  for (NodeId node{0}; raw(node) < view_.layout().nodes() && oldest != Instant{}; node = NodeId{raw(node) + 1})
    if (node != self_ && view_.is_live(node)) oldest = std::min(oldest, answered_at(node));
  return oldest;
}

std::vector<NodeId> Liveness::watched() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_)
    if (peer.watched) nodes.push_back(node);
  return nodes;
}

}  // namespace ferry
