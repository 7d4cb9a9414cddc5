#include "core/liveness/path_prober.h"

namespace ferry {
namespace {

// A lease has four rounds.
constexpr std::uint64_t kLateAfter = 4, kRestAfterPassing = 4, kFirstBurst = 4, kAfterDamage = 48;
constexpr std::uint32_t kProbesInRound = 4, kMostConnectionsLost = 12;
constexpr std::uint64_t kLeastMovement = 4 * KiB;
constexpr std::uint64_t kIdleRound = 3 * sizeof(Message);  // So much may be only the empty probes.

}  // namespace

// Not zeros, which a fault that clears bits would leave intact.
Bytes probe_filler(std::size_t bytes) {
  static const std::vector<std::byte> all(kMaxPayload, std::byte{0xa5});
  return Bytes(all).first(std::min(bytes, all.size()));
}

void PathProber::answer_roll_call() {
  const std::uint32_t call = context_.memory.header().roll_call;
  if (call == context_.inbox.answered_call.load(std::memory_order_relaxed)) return;
  context_.inbox.answered_call = call;
  for (NodeId node{0}; raw(node) < context_.view->layout().nodes(); node = NodeId{raw(node) + 1}) {
    const NodeEntry& entry = context_.memory.entry(node);
    if ((entry.on_trial & bit_) != 0 && !open_.contains(node)) open(node, entry.wanted_probe, true);
  }
}

void PathProber::on_round(const Survey& survey, std::set<NodeId> silent) {
  const std::uint64_t round = ++context_.round;
  auto by_node = survey([&](NodeId node) {
    const auto found = open_.find(node);
    return found != open_.end() ? found->second.round + 1 : round - std::min(round, kLateAfter - 1);
  });
  for (auto& [node, rest] : resting_) {
    const Unanswered::Oldest before = std::exchange(rest.oldest, by_node[node].oldest);
    if (before.requests > 0 && before != rest.oldest) rest.until = round + kRestAfterPassing;
  }
  std::erase_if(resting_, [round](const auto& entry) { return round >= entry.second.until; });
  for (auto& [node, trial] : open_) {
    const std::size_t ahead = by_node[node].requests;
    const bool answered = ahead < trial.ahead;
    trial.ahead = ahead;
    if (answered) context_.memory.entry(node).moved |= bit_;
    context_.memory.entry(node).moved |= take_movement(node, trial);
    std::atomic<std::uint32_t>& largest = context_.memory.entry(node).largest_probe;
    if (largest < trial.bytes) largest = trial.bytes;  // If another lane's store wins, this one is repeated.
    trial.resets_in_round = 0;
    if (trial.lost)
      send_probe(node, trial);
    else
      silent.insert(node);
  }
  nudge(silent);
  for (const auto& [node, unanswered] : by_node)
    if (unanswered.requests > 0 && !open_.contains(node) && !resting_.contains(node))
      open(node, unanswered.largest, reset_in_[node] >= unanswered.oldest.round);
}

// An empty probe ends a connection that the other end has forgotten. A lane that waits for many nodes has met a
// crowded machine, and so waits longer before each, for up to two leases.
void PathProber::nudge(const std::set<NodeId>& nodes) {
  const std::uint64_t rounds = nodes.size() <= kProbesInRound ? 1 : std::min(nodes.size() / 2, 2 * kLateAfter);
  std::erase_if(silent_rounds_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeId node : nodes) {
    if (node == kNoNode || node == context_.self || ++silent_rounds_[node] < rounds) continue;
    silent_rounds_.erase(node);
    context_.send(node, wire::Probe{});
  }
}

// Requests that now go to another node were not answered by this one.
void PathProber::on_view() {
  std::vector<NodeId> failed;
  for (auto& [node, trial] : open_) {
    trial.ahead = 0;
    if (!context_.view->is_live(node)) failed.push_back(node);
  }
  for (NodeId node : failed) close(node);
}

void PathProber::on_probe(NodeId from, Bytes payload) {
  if (!payload.empty()) context_.send(from, wire::Echo{}, Payload(payload));
}

void PathProber::on_echo(NodeId from, Bytes payload) {
  const auto found = open_.find(from);
  if (found == open_.end() || (found->second.is_large && payload.size() < found->second.bytes)) return;
  Trial& trial = found->second;
  std::atomic<std::uint32_t>& moved = context_.memory.entry(from).moved;
  if (context_.round > trial.round + 1) moved |= take_movement(from, trial);  // For over a round.
  if (trial.is_large) moved |= (wire::kThere | wire::kBack) << kWaysShift;
  resting_[from] = {context_.round + kRestAfterPassing};
  close(from);
}

// The probe goes first on the new connection, ahead of all that is sent again. A small request that got past it would
// be taken for progress. Either of the two connections to a node ends with a reset, and they often time out together.
// But a dial may fail at once, so a round has only a few of these probes, or the lane would spin.
void PathProber::on_reset(NodeId node) {
  reset_in_[node] = context_.round;
  const auto found = open_.find(node);
  if (found == open_.end()) return;
  Trial& trial = found->second;
  trial.lost = trial.is_large = true;
  // Otherwise it is the other node's connection that has ended.
  if (context_.outbox.bytes_moved(node) < kLeastMovement) {
    trial.connections_lost += std::exchange(trial.moved_bytes, 0) >= kLeastMovement;
    trial.seen_bytes = trial.outward = 0;
    trial.counts_bytes_from = std::max(trial.counts_bytes_from, context_.round + kFirstBurst);
  }
  if (++trial.resets_in_round <= kProbesInRound) send_probe(node, trial);
}

void PathProber::open(NodeId node, std::size_t largest_request, bool is_large) {
  if (node == context_.self || !context_.view->is_live(node)) return close(node);
  context_.memory.entry(node).on_trial |= bit_;
  Trial& trial = open_[node];
  trial = {context_.round, probe_filler(std::max(context_.limits.trial_bytes, largest_request)).size(), is_large};
  trial.moved_bytes = trial.seen_bytes = context_.outbox.bytes_moved(node);
  trial.outward = context_.outbox.packets(node).bytes_outward;
  trial.damaged = context_.memory.entry(node).damaged;
  send_probe(node, trial);
}

std::uint32_t PathProber::take_movement(NodeId node, Trial& trial) {
  const std::uint64_t damaged = context_.memory.entry(node).damaged;
  if (std::exchange(trial.damaged, damaged) != damaged) trial.counts_bytes_from = context_.round + kAfterDamage;
  const std::uint64_t bytes = context_.outbox.bytes_moved(node);
  const std::uint64_t added = bytes - std::exchange(trial.seen_bytes, bytes);
  if (added <= kIdleRound) trial.moved_bytes += added;
  if (bytes < trial.moved_bytes + kLeastMovement) return 0;
  const std::int64_t all = bytes - std::exchange(trial.moved_bytes, bytes);
  const std::int64_t outward = context_.outbox.packets(node).bytes_outward;
  const std::int64_t there = (all + outward - std::exchange(trial.outward, outward)) / 2;
  if (context_.round <= trial.counts_bytes_from || trial.connections_lost >= kMostConnectionsLost) return 0;
  constexpr std::int64_t kLeast = kLeastMovement / 2;
  const wire::Ways ways = (there >= kLeast ? wire::kThere : 0) | (all - there >= kLeast ? wire::kBack : 0);
  return kBytesHaveMoved | ways << kWaysShift;
}

void PathProber::send_probe(NodeId node, Trial& trial) {
  trial.lost = false;
  context_.send(node, wire::Probe{}, Payload(probe_filler(trial.is_large ? trial.bytes : 1)));
}

void PathProber::close(NodeId node) {
  open_.erase(node);
  context_.memory.entry(node).moved |= bit_;
  context_.memory.entry(node).on_trial &= ~bit_;
}

}  // namespace ferry
