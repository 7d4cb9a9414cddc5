#include "core/lane/sealed_gets.h"

#include <set>
#include <utility>

#include "base/debug/check.h"

namespace ferry {
namespace {

constexpr int kLookBack = 32;           // For a fetch to share.
constexpr int kLateAfter = 3;           // Times the wait that is expected of the other holder.
constexpr int kPassedByIfSwamped = 16;  // So many answers tell that a get is held up elsewhere.
constexpr int kLeasesIfSwamped = 4;     // Before a request counts as lost. Its connection has timed out by then.

}  // namespace

bool SealedGets::submit(const Work& work) {
  const bool is_sealed_get = work.action.verb == Verb::get && work.action.has(Action::sealed) && work.seal;
  if (!is_sealed_get || is_unmirrored(work.shard)) return false;
  const Instant now = context_.outbox.now();
  if (!may_trust_any_copy(work)) return false;
  if (share_fetch(work)) return true;
  const NodeId holder = choose_holder(work.shard, kNoNode, now);
  if (holder == kNoNode) return false;
  Fetch& fetch = fetches_[work.shard].emplace_back(Fetch{.work = work, .tag = context_.count_on(last_tag_)});
  if (holder == context_.self || window_.admits(work.local_rank))
    begin(fetch, holder, work.local_rank, now);
  else
    window_.wait({work.local_rank, work.shard, fetch.tag});
  return true;
}

// The log's word that this node is in the job lapses in an election, which the loss of a holder may bring about. But a
// get under a firm seal needs no such word, and one with a ticket waits for a better one.
bool SealedGets::may_trust_any_copy(const Work& get) const {
  return context_.memory.header().may_trust_seals(context_.outbox.now()) ||
         (get.needs_no_log && context_.is_in_touch());
}

bool SealedGets::share_fetch(const Work& get) {
  const auto found = fetches_.find(get.shard);
  if (found == fetches_.end()) return false;
  int budget = kLookBack;
  for (auto fetch = found->second.rbegin(); fetch != found->second.rend() && budget-- > 0; ++fetch) {
    if (!context_.can_share(fetch->work, get)) continue;
    fetch->sharers.push_back(get);
    if (!fetch->is_waiting()) return true;
    window_.wait({get.local_rank, get.shard, fetch->tag});  // It goes at the turn of whichever rank comes first.
    begin_waiting();
    return true;
  }
  return false;
}

// ---- The window ----

// A request to this node, or to one that is silent, brings nothing onto the links. So it must keep no other waiting.
void SealedGets::begin(Fetch& fetch, NodeId holder, std::uint32_t local_rank, Instant now) {
  if (holder != context_.self && !is_silent(holder, now)) {
    fetch.counted_for = local_rank;
    window_.enter(local_rank, fetch.weight());
  }
  fetch.began = now;
  fetch.answers_before = answers_;
  fetch.may_be_refused = holder != context_.self && choose_holder(fetch.work.shard, holder, now) != kNoNode;
  ask(fetch, holder, now);
  if (look_at_ == kNever) look_at_ = context_.set_alarm(now + least_patience());
}

// Follows whatever may have made room. So gets wait only while one is under way, whose end will let them go on.
void SealedGets::begin_waiting() {
  while (const auto ticket = window_.next()) {
    const auto fetch = find(ticket->shard, ticket->tag);
    if (!fetch || !(*fetch)->is_waiting()) continue;
    const Instant now = context_.outbox.now();
    const NodeId holder = choose_holder(ticket->shard, kNoNode, now);
    if (holder == kNoNode)
      give_up(*fetch);
    else
      begin(**fetch, holder, ticket->local_rank, now);
  }
}

void SealedGets::leave_window(Fetch& fetch) {
  if (const auto local_rank = std::exchange(fetch.counted_for, std::nullopt))
    window_.leave(*local_rank, fetch.weight());
}

// ---- Choosing ----

NodeId SealedGets::choose_holder(ShardId shard, NodeId except, Instant now) {
  const Placement placement = context_.view->placement(shard);
  const NodeId leader = placement.leader(), standby = placement.standby();
  const auto may_ask = [&](NodeId node) { return node != except && context_.view->is_live(node); };
  if (!may_ask(standby)) return may_ask(leader) ? leader : kNoNode;
  if (!may_ask(leader)) return standby;
  if (leader == context_.self || standby == context_.self) return context_.self;
  const auto cost = [&](NodeId node) { return (expected_wait(node, now) + 1us) * (peer(node).requests.size() + 1); };
  return cost(standby) < cost(leader) ? standby : leader;
}

// A node that has fallen silent gives no samples, but its oldest request grows older.
Duration SealedGets::expected_wait(NodeId node, Instant now) {
  const Peer& known = peer(node);
  const Duration oldest = known.requests.empty() ? Duration{} : now - known.requests.front().sent_at;
  return std::max(known.response_time.at(now), oldest);
}

// For how long that node has owed a reply and sent none.
Duration SealedGets::silence_of(NodeId node, Instant now) {
  const Peer& known = peer(node);
  return known.requests.empty() ? Duration{} : now - std::max(known.heard_at, known.requests.front().sent_at);
}

// It takes three machines, since two may be the holders of one shard.
void SealedGets::judge_own_link(Instant now) {
  std::set<std::uint64_t> machines;
  for (const auto& [node, known] : peers_)
    if (silence_of(node, now) >= lease() / 8 && context_.view->are_apart(node, context_.self))
      machines.insert(context_.view->node(node).machine);
  is_swamped_ = (is_swamped_ || machines.size() >= 3) && now >= prompt_at_ + lease() / 8;
}

void SealedGets::time_own_link(NodeId from, Duration took, Instant now) {
  if (!context_.view->are_apart(from, context_.self)) return;
  ++answers_;
  least_time_.add(took, now);
  if (took < least_time_.get() + least_patience()) prompt_at_ = now;
}

void SealedGets::ask(Fetch& fetch, NodeId node, Instant now) {
  FERRY_CHECK(fetch.second == kNoNode);
  (fetch.first == kNoNode ? fetch.first : fetch.second) = node;
  ++fetch.awaited;
  const Work& work = fetch.work;
  peer(node).requests.push_back({work.shard, fetch.tag, now});
  wire::Get get{.shard = work.shard, .epoch = kAnyEpoch, .tag = fetch.tag, .seal = work.seal, .action = work.action};
  get.may_be_refused = fetch.may_be_refused && node == fetch.first;
  context_.send(node, get, Payload(work.payload));
}

void SealedGets::hedge(Fetch& fetch, Instant now) {
  const Duration waited = now - fetch.began;
  if (fetch.second != kNoNode || waited < least_patience()) return;
  if (is_swamped_ && waited < lease() && answers_ < fetch.answers_before + kPassedByIfSwamped) return;
  const NodeId other = choose_holder(fetch.work.shard, fetch.first, now);
  if (other == kNoNode) return;
  const bool is_late = waited >= kLateAfter * std::max(expected_wait(other, now), usual_wait_);
  if (!is_late && (!is_silent(fetch.first, now) || is_silent(other, now))) return;
  context_.inbox.retries += 1;
  ask(fetch, other, now);
}

void SealedGets::on_alarm(Instant now) {
  if (now < look_at_) {
    context_.set_alarm(look_at_);
    return;
  }
  judge_own_link(now);
  const Duration lost_after = (is_swamped_ ? kLeasesIfSwamped : 1) * lease();
  std::vector<NodeId> silent;
  for (const auto& [node, known] : peers_) {
    if (known.requests.empty()) continue;
    // A reply can be lost unnoticed, while those on a new connection come.
    const bool is_overtaken = known.requests.front().sent_at + lease() < known.answered;
    if (silence_of(node, now) >= lost_after || is_overtaken || !context_.view->is_live(node)) silent.push_back(node);
  }
  for (NodeId node : silent) on_reset(node);
  for (auto& [shard, fetches] : fetches_)
    for (Fetch& fetch : fetches) {
      if (fetch.is_waiting()) continue;
      if (is_silent(fetch.first, now)) leave_window(fetch);
      hedge(fetch, now);
    }
  begin_waiting();
  const bool awaits_replies =
      std::ranges::any_of(peers_, [](const auto& entry) { return !entry.second.requests.empty(); });
  is_swamped_ &= awaits_replies;
  look_at_ = awaits_replies ? context_.set_alarm(now + least_patience() / 2) : kNever;
}

// ---- Replies ----

// Both holders' replies may be arriving at once. They never share a buffer, or damage to one would spoil the other.
MutableBytes SealedGets::landing(NodeId from, const wire::Data& data, std::size_t bytes) {
  const auto found = find(data.shard, data.tag);
  if (!found) take_reply(from, data.tag);  // The decoder skips it, so it will not be delivered.
  if (!found || (*found)->work.landing.size() != bytes) return {};
  Fetch& fetch = **found;
  if (fetch.lands_in_place == kNoNode) fetch.lands_in_place = from;
  if (fetch.lands_in_place == from) return fetch.work.landing;
  return fetch.other_landings.try_emplace(from, bytes).first->second;
}

void SealedGets::on_data(NodeId from, const wire::Data& data, Bytes payload) {
  if (!take_reply(from, data.tag)) return;
  const auto found = find(data.shard, data.tag);
  if (!found) return;
  const bool is_whole = data.status == FERRY_OK && payload.size() == (*found)->work.landing.size();
  const auto may_trust = std::bind_front(&SealedGets::may_trust_any_copy, this);
  if (!is_whole || !may_trust((*found)->work) || !std::ranges::all_of((*found)->sharers, may_trust))
    give_up(*found);
  else
    finish(*found, from, payload);
  begin_waiting();
}

void SealedGets::finish(Fetches::iterator at, NodeId from, Bytes payload) {
  const Peer& holder = peer(from);
  time_own_link(from, holder.heard_at - holder.answered, holder.heard_at);
  if (at->counted_for) {
    const bool is_late = holder.heard_at - at->began > holder.least_time.get() + allowed_delay();
    window_.on_answer(*at->counted_for, at->weight(), is_late);
  }
  const Fetch fetch = remove(at);
  for (const Work& sharer : fetch.sharers) std::memcpy(sharer.landing.data(), payload.data(), payload.size());
  if (payload.data() != fetch.work.landing.data())
    std::memcpy(fetch.work.landing.data(), payload.data(), payload.size());
  for (const Work& sharer : fetch.sharers) context_.finish(sharer, {});
  context_.finish(fetch.work, {});
}

void SealedGets::on_retry(NodeId from, const wire::Retry& retry) {
  const auto found = take_reply(from, retry.tag) ? find(retry.shard, retry.tag) : std::nullopt;
  if (!found) return;
  if (Fetch& fetch = **found; from == fetch.first && std::exchange(fetch.may_be_refused, false))
    fetch.first = std::exchange(fetch.second, kNoNode);
  on_failed_request(from, retry.shard, retry.tag);
  begin_waiting();
}

void SealedGets::on_reset(NodeId node) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || found->second.requests.empty()) return;
  const Instant now = context_.outbox.now();
  const std::deque<Request> lost = std::exchange(found->second.requests, {});
  found->second.response_time.add(std::max(now - lost.front().sent_at, least_patience()), now);
  for (const Request& request : lost) on_failed_request(node, request.shard, request.tag);
  begin_waiting();
}

// Returns whether that node owed this reply.
bool SealedGets::take_reply(NodeId from, std::uint64_t tag) {
  Peer& known = peer(from);
  const auto request = std::ranges::find(known.requests, tag, &Request::tag);
  if (request == known.requests.end()) return false;
  if (is_silent(from, context_.outbox.now())) {
    known.back_at = context_.outbox.now();
    known.silences_in_a_row = std::min(known.silences_in_a_row + 1, 2);
  } else if (request->sent_at >= known.back_at) {
    known.silences_in_a_row = 0;
  }
  known.heard_at = context_.outbox.now();
  known.answered = std::max(known.answered, request->sent_at);
  if (request->sent_at >= known.back_at || known.silences_in_a_row > 1) {
    known.response_time.add(known.heard_at - request->sent_at, known.heard_at);
    usual_wait_ += (known.heard_at - request->sent_at - usual_wait_) / 32;
  }
  known.least_time.add(known.heard_at - request->sent_at, known.heard_at);
  known.requests.erase(request);
  return true;
}

void SealedGets::on_failed_request(NodeId node, ShardId shard, std::uint64_t tag) {
  const auto found = find(shard, tag);
  if (!found) return;
  Fetch& fetch = **found;
  FERRY_CHECK(fetch.awaited > 0);
  if (--fetch.awaited > 0) return;
  const Instant now = context_.outbox.now();
  const NodeId other = fetch.second == kNoNode ? choose_holder(shard, node, now) : kNoNode;
  if (other == kNoNode) return give_up(*found);
  ask(fetch, other, now);
}

void SealedGets::give_up(Fetches::iterator at) {
  const Fetch fetch = remove(at);
  pass_to_stream_(fetch.work);
  for (const Work& sharer : fetch.sharers) pass_to_stream_(sharer);
}

// ---- Tables ----

std::optional<SealedGets::Fetches::iterator> SealedGets::find(ShardId shard, std::uint64_t tag) {
  const auto of_shard = fetches_.find(shard);
  if (of_shard == fetches_.end()) return std::nullopt;
  const auto fetch = std::ranges::find(of_shard->second, tag, &Fetch::tag);
  if (fetch == of_shard->second.end()) return std::nullopt;
  return fetch;
}

SealedGets::Fetch SealedGets::remove(Fetches::iterator at) {
  leave_window(*at);
  Fetch fetch = std::move(*at);
  const auto of_shard = fetches_.find(fetch.work.shard);
  of_shard->second.erase(at);
  if (of_shard->second.empty()) fetches_.erase(of_shard);
  return fetch;
}

SealedGets::Peer& SealedGets::peer(NodeId node) {
  const auto found = peers_.find(node);
  return found != peers_.end() ? found->second : peers_.emplace(node, Peer{ResponseTime(lease() / 4)}).first->second;
}

}  // namespace ferry
