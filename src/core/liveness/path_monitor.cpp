#include "core/liveness/path_monitor.h"

#include "core/liveness/path_prober.h"

namespace ferry {

PathMonitor::Path& PathMonitor::path(NodeId node) {
  return paths_.try_emplace(node, Path{.incarnation = view_.node(node).incarnation}).first->second;
}

void PathMonitor::poll(Instant now, Duration elapsed) {
  std::erase_if(paths_, [&](const auto& entry) {
    const auto& [node, path] = entry;
    const bool at_rest = !path.is_in_question() && !liveness_.crowding().has_news_for(node) &&
                         path.untried_bytes == 0 && now >= std::max(path.asked_at + rest(), examine_until_);
    if (view_.is_live(node, path.incarnation) && !at_rest) return false;
    memory_.entry(node).blocked = false;
    liveness_.set_stalled(node, 0);
    return true;
  });
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (memory_.entry(node).on_trial != 0 && view_.is_live(node)) path(node);
  examine_bytes_ = 1;
  for (auto& [node, path] : paths_) follow(node, path, now, elapsed);

  liveness_.set_examining(now < examine_until_ ? examine_bytes_ : 0);
  mostly_blocked_ = false;
  if (now >= examine_until_) return;
  for (NodeId node : liveness_.partners())
    if (!liveness_.crowding().spares(node, now)) ask_for_trials(node, examine_bytes_, now, rest());
  const Witnesses witnesses = liveness_.witnesses();
  mostly_blocked_ = witnesses.are_several() && witnesses.most([this](NodeId node) { return is_blocked(node); });
}

void PathMonitor::follow(NodeId node, Path& path, Instant now, Duration elapsed) {
  NodeEntry& entry = memory_.entry(node);
  const std::uint32_t open = entry.on_trial, moved = entry.moved.exchange(0);
  const bool have_bytes_moved = (moved & kBytesHaveMoved) == kBytesHaveMoved;
  // An answer does not open a blocked path again. Otherwise shards would come home to a node that is as sick as before.
  const std::uint32_t still = is_blocked(node) && !have_bytes_moved ? open : open & ~moved;
  const bool may_answer = is_only_crowded(node, now) && liveness_.silence(node, now) < lease() / 2 &&
                          liveness_.strain().hears_machine_of(node, lease() / 2, now);
  const Duration counted = liveness_.is_connected(node, now) || may_answer ? elapsed : Duration{};
  // This end's trials can pass well before the other end's, which may wait for a connection to time out.
  const bool passes_at_last = open == 0 && std::ranges::max(path.stalled) >= lease();
  for (std::uint32_t lane = 0; lane < view_.rules().lanes; ++lane)
    path.stalled[lane] = (still >> lane & 1) != 0 ? path.stalled[lane] + counted : Duration{};
  Crowding& crowding = liveness_.crowding();
  if (const wire::Ways ways = moved >> kWaysShift) crowding.on_carried(node, ways, have_bytes_moved, now);
  const Duration longest = std::ranges::max(path.stalled);
  path.unexcused = std::clamp(now - crowding.excused_until(node), longest / kMostExcused, longest);
  liveness_.set_stalled(node, path.unexcused / sixteenth());
  if (now - path.reported_at >= rest()) path.reported = {};
  path.open_since = open == 0 ? kNever : std::min(path.open_since, now);
  path.still_since = still == 0 ? kNever : std::min(path.still_since, now);
  path.passed = !is_blocked(node) && (path.passed || open == 0);
  if (path.was_blocked && (passes_at_last || !is_blocked(node))) mending_until_ = now + rest();
  entry.blocked = path.was_blocked = is_blocked(node);

  // The fault may have begun just after the last trial, so the next one is only put off.
  if (path.untried_bytes != 0 && ask_for_trials(node, path.untried_bytes, now, lease())) path.untried_bytes = 0;

  // A large message that is stuck holds up the pings behind it, and then no time is counted.
  const bool holds_up_pings = open != 0 && now - path.open_since >= lease() / 2 && now - path.large_at < 2 * lease();
  if (stalled_for(node) >= lease() || holds_up_pings) examine_self(now);

  // The fault may spare all but the largest messages. Those are dear, so they are tried only when it has lasted.
  if (open == 0) entry.largest_probe = 0;
  if (stalled_for(node) >= stall_limit(view_.rules()) / 2)
    examine_bytes_ = std::max({examine_bytes_, entry.largest_probe.load(), path.reported_bytes});
}

void PathMonitor::on_ping(NodeId from, const wire::Ping& ping, Instant now) {
  liveness_.crowding().on_ping(from, ping, now);
  const std::uint32_t wanted = std::min<std::uint32_t>(ping.wanted_probe_bytes, kMaxPayload);
  if (wanted != 0 || mostly_blocked_) ask_for_trials(from, wanted, now, rest());
  if (!ping.is_repeat && take_report(from, ping.stalled, now)) path(from).reported_bytes = wanted;
}

void PathMonitor::on_pong(NodeId from, const wire::Pong& pong, Instant now) {
  liveness_.crowding().on_pong(from, pong, now);
  if (!pong.answers_repeat) take_report(from, pong.stalled, now);
}

// Not for repeats and their answers: those are datagrams, so they may be replays. Returns false if there is no news.
bool PathMonitor::take_report(NodeId from, std::uint32_t stalled, Instant now) {
  if (stalled == 0 && !paths_.contains(from)) return false;
  path(from).reported = std::min(stalled, 1024u) * sixteenth();
  path(from).reported_at = now;
  return true;
}

void PathMonitor::on_large_message(NodeId to, std::size_t bytes, Instant now) {
  if (!view_.is_live(to)) return;
  Path& known = path(to);
  known.large_at = now;
  known.untried_bytes = std::max<std::uint32_t>(known.untried_bytes, std::min<std::size_t>(bytes, kMaxPayload));
}

// A trial that was passed says nothing about larger messages. Returns false if it is too soon for another.
bool PathMonitor::ask_for_trials(NodeId node, std::uint32_t bytes, Instant now, Duration least_gap) {
  Path& known = path(node);
  NodeEntry& entry = memory_.entry(node);
  const bool tried_lately = known.asked_at != Instant{} && now - known.asked_at < least_gap;
  if (known.open_since != kNever || (tried_lately && bytes <= std::max(entry.wanted_probe.load(), 1u))) return false;
  entry.wanted_probe = bytes;
  known.asked_at = known.open_since = now;
  entry.on_trial |= 1;  // The first lane stands for all. Watchdog finds one that is stuck.
  return new_trials_ = true;
}

// It is then taken to answer pings, but not for so long that a sick node would begin too late to examine itself.
bool PathMonitor::is_only_crowded(NodeId node, Instant now) const {
  return stalled_for(node) < 3 * lease() && liveness_.is_crowded(node, now);
}

// The whole job has trials with a crowded machine, whose link could not carry pings for them all. So each node there
// gets its news from only a few, and of this node's other trials only the worst is judged at a time. The same goes
// for a machine of which nothing is heard, until that one answers.
std::set<NodeId> PathMonitor::on_trial(Instant now) const {
  constexpr std::uint32_t kMessengers = 8;
  const std::uint32_t one_in = std::max(view_.layout().nodes() / kMessengers, 1u);
  std::set<NodeId> nodes;
  std::map<std::uint64_t, NodeId> worst;  // By machine.
  for (const auto& [node, path] : paths_) {
    if (!path.is_in_question() && !liveness_.crowding().has_news_for(node)) continue;
    const bool is_heard = !view_.are_apart(node, self_) || liveness_.strain().hears_machine_of(node, lease(), now);
    const bool has_room = is_heard && !liveness_.is_crowded(node, now);
    if ((raw(self_) + raw(node)) % one_in == 0 || is_blocked(node) || has_room) {
      nodes.insert(node);
    } else if (!is_heard || !is_only_crowded(node, now)) {
      NodeId& so_far = worst.try_emplace(view_.node(node).machine, node).first->second;
      if (stalled_for(node) > stalled_for(so_far)) so_far = node;
    }
  }
  for (const auto& [machine, node] : worst) nodes.insert(node);
  return nodes;
}

std::set<NodeId> PathMonitor::jammed(Instant now) const {
  std::set<NodeId> nodes;
  for (const auto& [node, path] : paths_)
    if (path.still_since <= now - lease() / 4) nodes.insert(node);
  return nodes;
}

Duration PathMonitor::stalled_for(NodeId node) const {
  const auto found = paths_.find(node);
  return found == paths_.end() ? Duration{} : std::max(found->second.reported, found->second.unexcused);
}

// Whoever chose this node as a mirror just now must not have to wait out a stall of its own.
bool PathMonitor::may_answer(NodeId node) const { return mostly_blocked_ ? has_passed(node) : !is_blocked(node); }

}  // namespace ferry
