#include "core/liveness/crowding.h"

#include <algorithm>
#include <utility>

namespace ferry {
namespace {

constexpr int kLeasesFull = 3;    // After the last sign of that.
constexpr int kLeasesProved = 5;  // An examination renews the proof every four.

bool is_within(Duration time, Instant then, Instant now) { return then != Instant{} && now - then < time; }

}  // namespace

void Crowding::Proof::renew(wire::Ways ways, Instant at) {
  if ((ways & wire::kThere) != 0) there = std::max(there, at);
  if ((ways & wire::kBack) != 0) back = std::max(back, at);
}

wire::Ways Crowding::Proof::within(Duration time, Instant now) const {
  return (is_within(time, there, now) ? wire::kThere : 0) | (is_within(time, back, now) ? wire::kBack : 0);
}

void Crowding::on_carried(NodeId to, wire::Ways ways, bool crawls, Instant now) {
  if (!view_.are_apart(to, self_)) return;
  wire::TrialSigns& untold = peers_[to].untold;
  untold = {.carries = ways | untold.carries, .crawls = crawls || untold.crawls};
  carried_.renew(ways, now);
  Machine& machine = machines_[view_.node(to).machine];
  machine.carried_to.renew(ways, now);
  if (crawls) machine.crawled_to = now;
}

wire::TrialSigns Crowding::take_news_for(NodeId node) {
  const auto found = peers_.find(node);
  return found == peers_.end() ? wire::TrialSigns{} : std::exchange(found->second.untold, {});
}

void Crowding::on_ping(NodeId from, const wire::Ping& ping, Instant now) {
  if (ping.is_repeat) return;  // It may be a replay.
  if (ping.stalled >= 16) doubted_at_ = now;
  if (ping.reached != 0) peers_[from].reached.renew(ping.reached, now);
  if (ping.trials.carries == 0) return;
  reached_.renew(ping.trials.carries, now);
  Machine& machine = machines_[view_.node(from).machine];
  machine.carried_from.renew(ping.trials.carries, now);
  if (ping.trials.crawls) machine.crawled_from = now;
}

// For the time of two pings, so that all who watch this node hear of it.
wire::TrialSigns Crowding::incoming(NodeId asker, Instant now) const {
  const Machine machine = machine_of(asker);
  return {.carries = reached_.within(lease() / 2, now),
          .link_carries = machine.carried_from.within(lease() / 2, now),
          .crawls = is_within(lease() / 2, machine.crawled_from, now)};
}

// It counts from the time of its ping, so a late or replayed one proves nothing new.
void Crowding::on_pong(NodeId from, const wire::Pong& pong, Instant now) {
  if (pong.trials.carries == 0) return;
  const Instant at = std::min(pong.ping_sent_at, now);
  peers_[from].reached.renew(pong.trials.carries, at);
  Machine& machine = machines_[view_.node(from).machine];
  machine.carried_to.renew(pong.trials.link_carries, at);
  if (pong.trials.crawls) machine.crawled_to = std::max(machine.crawled_to, at);
}

Instant Crowding::excused_until(NodeId node) const {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return {};
  const Machine machine = machine_of(node);
  return std::min({machine.crawled_to, machine.carried_to.both(), carried_.both(), found->second.reached.both()});
}

bool Crowding::is_full(NodeId node, Instant now) const {
  return is_within(kLeasesFull * lease(), machine_of(node).crawled_to, now);
}

// A node that only others find stalled has already lost the time in which they did so.
bool Crowding::spares(NodeId node, Instant now) const {
  if (is_within(lease(), doubted_at_, now) && !is_within(kLeasesFull * lease(), reached_.both(), now)) return false;
  return is_full(node, now) && is_within(kLeasesProved * lease(), std::min(carried_.both(), reached_.both()), now);
}

Crowding::Machine Crowding::machine_of(NodeId node) const {
  const auto found = machines_.find(view_.node(node).machine);
  return found == machines_.end() ? Machine{} : found->second;
}

}  // namespace ferry
