#include "core/liveness/crowding.h"

#include <algorithm>
#include <utility>

namespace ferry {
namespace {

constexpr int kLeasesFull = 3;    // After the last sign of that.
constexpr int kLeasesProved = 5;  // An examination renews the proof every four.

bool is_within(Duration time, Instant then, Instant now) { return then != Instant{} && now - then < time; }

}  // namespace

void Crowding::on_carried(NodeId to, bool crawls, Instant now) {
  if (!view_.are_apart(to, self_)) return;
  wire::TrialSigns& untold = peers_[to].untold;
  untold = {.carries = true, .crawls = crawls || untold.crawls};
  carried_at_ = now;
  if (crawls) machines_[view_.node(to).machine].crawled_to = now;
}

wire::TrialSigns Crowding::take_news_for(NodeId node) {
  const auto found = peers_.find(node);
  return found == peers_.end() ? wire::TrialSigns{} : std::exchange(found->second.untold, {});
}

void Crowding::on_ping(NodeId from, const wire::Ping& ping, Instant now) {
  if (ping.is_repeat) return;  // It may be a replay.
  if (ping.is_reached) peers_[from].reached_at = now;
  if (ping.trials.carries) reached_at_ = now;
  if (ping.trials.crawls) machines_[view_.node(from).machine].crawled_from = now;
}

// For the time of two pings, so that all who watch this node hear of it.
wire::TrialSigns Crowding::incoming(NodeId asker, Instant now) const {
  return {.carries = is_within(lease() / 2, reached_at_, now),
          .crawls = is_within(lease() / 2, machine_of(asker).crawled_from, now)};
}

// It counts from the time of its ping, so a late or replayed one proves nothing new.
void Crowding::on_pong(NodeId from, const wire::Pong& pong, Instant now) {
  const auto renew = [&](Instant& last) { last = std::max(last, std::min(pong.ping_sent_at, now)); };
  if (pong.trials.carries) renew(peers_[from].reached_at);
  if (pong.trials.crawls) renew(machines_[view_.node(from).machine].crawled_to);
}

Instant Crowding::excused_until(NodeId node) const {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return {};
  return std::min({machine_of(node).crawled_to, carried_at_, found->second.reached_at});
}

bool Crowding::spares(NodeId node, Instant now) const {
  return is_within(kLeasesFull * lease(), machine_of(node).crawled_to, now) &&
         is_within(kLeasesProved * lease(), std::min(carried_at_, reached_at_), now);
}

Crowding::Machine Crowding::machine_of(NodeId node) const {
  const auto found = machines_.find(view_.node(node).machine);
  return found == machines_.end() ? Machine{} : found->second;
}

}  // namespace ferry
