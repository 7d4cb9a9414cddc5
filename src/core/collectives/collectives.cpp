#include "core/collectives/collectives.h"

#include "base/debug/check.h"
#include "base/debug/plant.h"

namespace ferry {
namespace {

constexpr std::size_t kFanOut = 8;
constexpr std::size_t kLargeFrom = 96;   // With less, a message is not much larger than the pings that vouch for it.
constexpr std::uint64_t kLastRound = 3;  // Of a series that closes.
constexpr int kSerialBits = 44;          // Those above count the node's agents, so that its serials never go back.

std::uint32_t count_ranks(const std::vector<RankRun>& runs) {
  std::uint32_t ranks = 0;
  for (const RankRun& run : runs) ranks += run.count;
  return ranks;
}

// The rest is only room for the outcome.
Bytes given_in(const CollectiveCall& call, Bytes values) {
  if (call.tally.combine == Combine::sizes) return values.first(std::min(values.size(), 2 * sizeof(SizeStep)));
  return call.tally.combine == Combine::join ? values.first(std::min<std::size_t>(values.size(), call.length)) : values;
}

}  // namespace

void Collectives::enter(Op& op) {
  const MutableBytes payload = memory_.checked_bytes(op.payload, op.action.bytes);
  const auto call = payload.size() >= sizeof(CollectiveCall) ? load<CollectiveCall>(payload.data()) : CollectiveCall{};
  const std::size_t values_at = sizeof call + std::size_t{call.runs} * sizeof(RankRun);
  const auto refuse = [&] {
    if (op.finish({0, FERRY_ERR_ARGUMENT})) outbox_.wake(op);
  };
  if (call.runs == 0 || values_at > payload.size()) return refuse();
  std::vector<RankRun> members = load_all<RankRun>(payload.subspan(sizeof call, values_at - sizeof call));
  const Series id = count_ranks(members) == view_.layout().ranks() ? kWholeJob : Series{era_, call.team};
  const std::uint32_t local_rank = memory_.local_rank_of(op);
  const std::uint64_t came_after = view_.rank(view_.layout().ranks_on(self_)[local_rank]).admission.rounds;
  if (id.era != 0 && came_after != 0 && came_after >= whole_job_.finished) return refuse();
  Team& team = teams_[id];
  if (team.members.empty()) team.members = std::move(members);
  if (const auto strayed = team.strayed.find(local_rank); strayed != team.strayed.end()) {
    strayed->second = &op;
    return;
  }
  StrayCalls& stray_calls = memory_.local_rank(local_rank).stray_calls;
  const std::uint32_t strays = id.era == 0 ? 0 : stray_calls.count({id.team, team.members});
  stray_calls.forget_on_entering(id.team, id.era == 0);
  Entry& entry = team.entered[local_rank];
  entry = {&op, call, payload.first(sizeof call), payload.subspan(values_at), outbox_.now(), strays};
  open_.insert(id);
  if (call.tally.combine == Combine::sizes && !set_rooms_aside())
    entry.call.tally.refusal = std::max<std::uint32_t>(call.tally.refusal, FERRY_ERR_NO_MEMORY);
}

std::size_t Collectives::longest_table() const { return (view_.layout().ranks() + 1) * sizeof(SizeStep); }

// Once a round has finished, the other nodes go ahead. So the room for its table is taken while it can be refused.
bool Collectives::set_rooms_aside() {
  while (longest_table() > kInlineSteps * sizeof(SizeStep) && rooms_.size() < open_.size()) {
    const Place room = heap_.allocate_metadata(longest_table());
    if (room == Place{}) return false;
    rooms_.push_back(room);
  }
  return true;
}

// Every message tells how many rounds its sender has finished. Returns null if a group's has been overtaken, or if the
// era is not one to take part in.
Collectives::Team* Collectives::hear_of(NodeId from, const wire::Round& round, std::uint64_t finished_there) {
  const Series id{round.era, round.team};
  if (id.era != 0 && round.serial <= heard_[from]) return nullptr;
  heard_[from] = std::max(heard_[from], round.serial);
  if (id.era != 0 && id.era != era_ && id.era != era_ + 1) return nullptr;  // No survivor's node is further ahead.
  const auto [at, is_new] = teams_.try_emplace(id);
  if (is_new) only_heard_of_.push_back(id);
  Team& team = at->second;
  const bool has_taken_part = round.roster == team.tree.roster && std::ranges::count(team.tree.children, from) > 0;
  if (team.withheld && finished_there == team.finished && has_taken_part) release_all(id, team);
  return &team;
}

void Collectives::forget_if_blank(Series id) {
  const auto at = teams_.find(id);
  if (id.era == 0 || at == teams_.end() || open_.contains(id)) return;
  if (at->second.finished == 0 && at->second.arrivals.empty()) teams_.erase(at);
}

// A node that is still in the round which has finished here may have missed its outcome. Returns whether that
// was the round. A query about the next tells a root that we have the outcome, and any other node what it has missed.
bool Collectives::repeat_outcome(NodeId to, Team& team, const wire::Round& round) {
  const Series id{round.era, round.team};
  if (id.era != 0 && team.finished == 0 && round.number == kLastRound) {
    send<wire::Outcome>(to, id, kLastRound, Contribution{}.encode());
    return true;
  }
  if (round.number == 0 || round.number != team.finished) return false;
  if (std::uint64_t& serial = team.outcome_serials[to]; round.heard >= serial && !jammed_.contains(to))
    serial = send<wire::Outcome>(to, id, team.finished, team.outcome.encode());
  else
    send<wire::Query>(to, id, team.finished + 1);
  return true;
}

void Collectives::on_arrive(NodeId from, const wire::Arrive& arrive, Bytes payload) {
  const wire::Round& round = arrive.round;
  Team* team = hear_of(from, round, round.number - 1);
  if (team == nullptr || repeat_outcome(from, *team, round)) return;
  if (round.number > team->finished) team->arrivals[from] = {round.number, round.roster, Contribution::decode(payload)};
}

void Collectives::on_outcome(NodeId from, const wire::Outcome& outcome, Bytes payload) {
  const wire::Round& round = outcome.round;
  const Series id{round.era, round.team};
  Team* team = hear_of(from, round, round.number);
  if (team == nullptr || team->withheld || round.number != team->finished + 1 || !open_.contains(id)) return;
  // A node that has dropped out of the tree may hold an outcome that the others have since decided afresh.
  const Tree& tree = team->tree;
  if (round.roster != view_.roster() || tree.roster != view_.roster()) return;
  if (from != tree.parent && std::ranges::count(tree.children, from) == 0) return;
  finish(id, *team, Contribution::decode(payload), from);
}

void Collectives::on_query(NodeId from, const wire::Query& query, Bytes payload) {
  const wire::Round& round = query.round;
  const Series id{round.era, round.team};
  Team* team = hear_of(from, round, round.number - 1);
  if (team == nullptr || repeat_outcome(from, *team, round) || round.number != team->finished + 1) return;
  const bool is_lost = query.lacks_arrival && round.roster == team->tree.roster && round.heard >= team->arrive_serial;
  if (is_lost && !jammed_.contains(from)) team->arrived = false;
  team->needing_log.erase(from);
  if (query.needs_log && round.roster == view_.roster()) team->needing_log.insert(from);
  if (round.roster == view_.roster()) team->silent_beyond[from] = query.silent;
  if (query.is_awaited) hear_of_waiter(round, *team, from, payload);
  open_for_query(id, *team, round.roster, payload);
}

// A header, the waiters, and the members.
std::vector<std::byte> Collectives::query_of(const Team& team) {
  const QueryHeader header{std::uint32_t(team.waiters.size()), team.fewest_strays};
  std::vector<std::byte> payload;
  const auto append = [&](Bytes bytes) { std::ranges::copy(bytes, std::back_inserter(payload)); };
  append(bytes_of(header));
  for (const Round& waiter : team.waiters) append(bytes_of(waiter));
  append(std::as_bytes(std::span(team.members)));
  return payload;
}

// Somebody has waited long for a group. If its members here are in other rounds or have strayed, none of them will open
// this one.
void Collectives::open_for_query(Series id, Team& team, std::uint32_t roster, Bytes payload) {
  if (id.era != era_ || payload.size() < sizeof(QueryHeader)) return;
  const auto [count, fewest_strays] = load<QueryHeader>(payload.data());
  if (open_.empty() && fewest_strays == kNobody) return;
  payload = payload.subspan(sizeof(QueryHeader));
  if (count > payload.size() / sizeof(Round)) return;
  if (team.members.empty()) team.members = load_all<RankRun>(payload.subspan(count * sizeof(Round)));
  if (team.members.empty()) return;
  open_.insert(id);
  if (roster != view_.roster() || team.tree.roster != roster) return;
  if (!team.withheld) team.fewest_strays = std::min(team.fewest_strays, fewest_strays);
  for (std::uint64_t i = 0; i < count; ++i) team.waiters.insert(load<Round>(&payload[i * sizeof(Round)]));
}

void Collectives::follow_waits(Series id, Team& team) {
  for (Series other_id : open_) {
    Team& other = teams_.at(other_id);
    if (other_id.era != era_ || other_id == id || other.withheld || other.closing) continue;
    if (other.tree.roster != view_.roster()) continue;
    for (std::uint32_t local_rank : team.tree.local_ranks) {
      const auto strayed = other.strayed.find(local_rank);
      const bool is_in_next_round = strayed != other.strayed.end() && strayed->second != nullptr;
      if (!other.entered.contains(local_rank) && !is_in_next_round) continue;
      if (team.waiters.contains({other_id.team, other.finished + 1})) team.deadlocked.insert(local_rank);
      other.waiters.insert(team.waiters.begin(), team.waiters.end());
      other.waiters.insert({id.team, team.finished + 1});
    }
  }
}

void Collectives::count_strays(Series id, Team& team, Instant now) const {
  for (std::uint32_t local_rank : team.tree.local_ranks)
    if (const auto at = team.entered.find(local_rank); at != team.entered.end())
      if (const Entry& entry = at->second; now - entry.since >= entry.call.timeout)
        team.fewest_strays = std::min(team.fewest_strays, entry.strays);
  const StrayCalls::Group group(id.team, team.members);
  for (std::uint32_t local_rank : team.tree.local_ranks) {
    StrayCalls& strays = memory_.local_rank(local_rank).stray_calls;
    if (strays.count(group) > team.fewest_strays && !team.entered.contains(local_rank) &&
        team.strayed.try_emplace(local_rank).second)
      strays.take_one(group);
  }
}

bool Collectives::is_ending_era(std::uint32_t local_rank) const {
  return !whole_job_.withheld && whole_job_.entered.contains(local_rank);
}

void Collectives::forget_past_eras() {
  for (auto at = teams_.lower_bound({1, 0}); at != teams_.end() && at->first.era < era_; at = teams_.erase(at))
    open_.erase(at->first);
}

// The whole job hears of every process that has failed, since its work may be half done. A group hears whom it lacks.
bool Collectives::has_failure_since(Series id, const Team& team, std::uint32_t failures) const {
  if (failures == view_.failures()) return false;
  for (const RankRun& run : team.members)
    for (std::uint32_t i = run.first; i < view_.layout().ranks() && i - run.first < run.count; ++i)
      if ((id.era == 0 ? view_.rank(Rank{i}).last_failure : view_.failed_before(Rank{i}, team.tree.as_of)) > failures)
        return true;
  return false;
}

void Collectives::poll(Instant now, bool settled) {
  forget_past_eras();
  for (const Series id : std::exchange(only_heard_of_, {})) forget_if_blank(id);
  for (auto at = open_.begin(); at != open_.end();) {
    const Series id = *at++;
    if (id.era == 0) advance(id, teams_[id], now, settled);
    // A group's next round may need nothing more.
    for (std::uint64_t finished = UINT64_MAX;
         id.era == era_ && open_.contains(id) && finished != teams_[id].finished;) {
      finished = teams_[id].finished;
      advance(id, teams_[id], now, settled);
    }
  }
}

// The round of the whole job whose members the series' open round has. All since the last admission have the same.
std::uint64_t Collectives::members_as_of(Series id) const {
  const std::uint64_t round = whole_job_.finished + (id.era == 0 && !whole_job_.withheld);
  return std::min(round, view_.last_admission().rounds + 1);
}

void Collectives::follow_roster(Series id, Team& team, Instant now) const {
  if (team.tree.roster == view_.roster() && team.tree.as_of == members_as_of(id)) return;
  team.tree = {.roster = view_.roster(), .as_of = members_as_of(id)};
  plant_tree(team);
  team.arrived = false;
  team.needing_log.clear();
  team.silent_beyond.clear();
  team.presumed_silent_until = team.silent_at + 3 * lease();  // Its new neighbours have yet to notice, and to tell.
  team.waiters.clear();
  team.deadlocked.clear();
  team.fewest_strays = kNobody;
  if (team.ask_at != kNever) team.ask_at = now;
}

void Collectives::advance(Series id, Team& team, Instant now, bool settled) {
  follow_roster(id, team, now);
  const Tree& tree = team.tree;
  if (team.withheld && tree.children.empty()) return release_all(id, team);
  if (tree.local_ranks.empty()) {
    open_.erase(id);
    return;
  }

  const std::uint64_t round = team.finished + 1;
  const bool overdue = now >= team.ask_at;
  if (overdue || team.ask_at == kNever) team.ask_at = now + lease() / 8;
  if (team.withheld) {
    if (overdue)
      for (NodeId child : tree.children) send<wire::Query>(child, id, team.finished);
    return;
  }
  if (overdue && id.era != 0 && !team.closing) follow_waits(id, team), count_strays(id, team, now);
  const bool holds_door = id.era == 0 && is_admitting() && !planted(Bug::arrive_while_admitting);
  auto sum = settled && !team.arrived && !holds_door ? collect(id, team) : std::nullopt;
  if (sum && id.era == 0) door_.reset();
  if (sum && tree.parent == kNoNode) {
    const std::uint32_t reported = std::exchange(sum->tally.failures, view_.failures());
    if (has_failure_since(id, team, sum->tally.remembered ? reported : 0)) {
      sum->tally.warning = std::max<std::uint32_t>(sum->tally.warning, FERRY_ERR_RANKS_FAILED);
      sum->tally.has_news = 1;
    }
    return finish(id, team, std::move(*sum), kNoNode);
  }
  if (sum) {
    team.arrived = true;
    team.arrive_serial = send<wire::Arrive>(tree.parent, id, round, sum->encode());
  }
  if (!overdue) return;
  const std::vector<std::byte> query = id.era == 0 ? std::vector<std::byte>() : query_of(team);
  const bool is_awaited_here = has_running_waiter(team, now);
  if (is_awaited_here) note_awaited(team, team.members);
  const bool from_below = is_awaited_here || now < team.awaited_below;
  const bool from_anywhere = from_below || now < team.awaited_above;
  const bool subtree_needs_log = !settled || holds_door || needs_log_below(team);
  const bool needs_log = subtree_needs_log || team.needing_log.contains(tree.parent);
  if (!needs_log)
    for (const auto& [local_rank, entry] : team.entered)
      memory_.local_rank(local_rank).needs_no_log_until = now + lease();
  follow_silences(team, now);
  if (tree.parent != kNoNode)
    send(tree.parent, id, round, query,
         wire::Query{.is_awaited = from_below, .needs_log = subtree_needs_log, .silent = team.silent_below});
  for (NodeId child : tree.children)
    send(child, id, round, query,
         wire::Query{.lacks_arrival = !has_arrived(team, child),
                     .is_awaited = from_anywhere,
                     .needs_log = needs_log,
                     .silent = team.silent});
}

bool Collectives::has_arrived(const Team& team, NodeId child) const {
  const auto found = team.arrivals.find(child);
  return found != team.arrivals.end() && found->second.round == team.finished + 1 &&
         found->second.roster == view_.roster();
}

void Collectives::plant_tree(Team& team) const {
  const Layout& layout = view_.layout();
  std::set<NodeId> homes;
  for (const RankRun& run : team.members)
    for (std::uint32_t i = run.first; i < layout.ranks() && i - run.first < run.count; ++i) {
      if (view_.failed_before(Rank{i}, team.tree.as_of) != 0) continue;
      homes.insert(layout.home(Rank{i}));
      if (layout.home(Rank{i}) == self_) team.tree.local_ranks.push_back(layout.local_rank(Rank{i}));
    }
  if (!homes.contains(self_)) return;
  const std::vector<NodeId> nodes(homes.begin(), homes.end());
  const std::size_t me = std::ranges::find(nodes, self_) - nodes.begin();
  team.tree.root = nodes[0];
  team.tree.minds_door = self_ == nodes.front() || self_ == nodes.back();
  if (me > 0) team.tree.parent = nodes[(me - 1) / kFanOut];
  for (std::size_t child = me * kFanOut + 1; child <= (me + 1) * kFanOut && child < nodes.size(); ++child)
    team.tree.children.push_back(nodes[child]);
}

// The order is fixed by the tree, so floating-point sums repeat from run to run.
std::optional<Contribution> Collectives::collect(Series id, const Team& team) const {
  const auto has_entered = [&](std::uint32_t local_rank) {
    return team.entered.contains(local_rank) || team.deadlocked.contains(local_rank) ||
           team.strayed.contains(local_rank) || (id.era != 0 && is_ending_era(local_rank));
  };
  const auto is_here = [&](NodeId child) { return has_arrived(team, child); };
  if (!std::ranges::all_of(team.tree.children, is_here)) return std::nullopt;
  if (team.closing) return Contribution{};
  if (!std::ranges::all_of(team.tree.local_ranks, has_entered)) return std::nullopt;
  Contribution sum;
  for (std::uint32_t local_rank : team.tree.local_ranks) {
    if (!team.entered.contains(local_rank)) {
      sum.add({.refusal = FERRY_ERR_ARGUMENT, .survivors = 1, .failures = kNobody}, {});
      continue;
    }
    const Entry& entry = team.entered.at(local_rank);
    Tally one = entry.call.tally;
    one.survivors = 1;
    sum.add(one, given_in(entry.call, entry.values));
  }
  for (NodeId child : team.tree.children) {
    const auto& [tally, values] = team.arrivals.at(child).contribution;
    sum.add(tally, values);
  }
  sum.tally.view = std::max(sum.tally.view, view_.version());
  sum.tally.stamp = std::max<std::uint64_t>(sum.tally.stamp, stamp_ + 1);
  sum.tally.closes |= id.era != 0 && team.finished == 0 && teams_.size() > memory_.shape().kept_teams;
  return sum;
}

void Collectives::finish(Series id, Team& team, Contribution outcome, NodeId source) {
  FERRY_CHECK(!team.withheld);  // Otherwise the ranks of the last round would be given the outcome of this one.
  team.outcome = std::move(outcome);
  ++team.finished;
  std::erase_if(team.arrivals, [&](const auto& arrival) { return arrival.second.round <= team.finished; });
  team.needing_log.clear();
  team.silent_beyond.clear();
  team.waiters.clear();
  team.deadlocked.clear();
  team.fewest_strays = kNobody;
  if (id.era == 0) begin_era();
  stamp_ = std::max<std::uint64_t>(stamp_, team.outcome.tally.stamp);
  const std::vector<std::byte> encoded = team.outcome.encode();
  team.outcome_serials = {{source, UINT64_MAX}};
  for (NodeId child : team.tree.children)
    if (child != source) team.outcome_serials[child] = send<wire::Outcome>(child, id, team.finished, encoded);
  if (team.closing) {
    team.arrived = false;
    team.ask_at = kNever;
    if (team.finished == kLastRound) begin_anew(id, team);
    return;
  }
  team.closing = id.era != 0 && team.finished == 1 && team.outcome.tally.closes;
  // Asking about the next round tells the root that this one has arrived.
  if (source == team.tree.root) send<wire::Query>(source, id, team.finished + 1);
  team.withheld = source == kNoNode && !team.tree.children.empty();
  if (!team.withheld) release_all(id, team);
}

void Collectives::begin_anew(Series id, Team& team) {
  team = {.members = std::move(team.members), .tree = std::move(team.tree), .entered = std::move(team.entered)};
  if (team.entered.empty()) open_.erase(id);
  forget_if_blank(id);
}

void Collectives::release_all(Series id, Team& team) {
  for (const auto& [local_rank, entry] : team.entered) release(id, entry, team);
  team.entered.clear();
  team.arrived = team.withheld = false;
  team.ask_at = kNever;
  if (!team.closing) open_.erase(id);
  for (const auto& [local_rank, next_call] : std::exchange(team.strayed, {}))
    if (next_call != nullptr) enter(*next_call);
}

void Collectives::release(Series id, const Entry& entry, const Team& team) {
  FERRY_CHECK(team.finished > 0);
  CollectiveCall call = entry.call;
  const Bytes values = team.outcome.values;
  const bool agreed = team.outcome.tally.signature == call.tally.signature;
  const bool goes_ahead = agreed && team.outcome.tally.refusal == FERRY_OK;  // Otherwise no table comes or goes.
  const bool is_table = goes_ahead && call.tally.combine == Combine::sizes;
  call.tally = team.outcome.tally;
  call.length = is_table ? values.size() / sizeof(SizeStep) : values.size() <= entry.values.size() ? values.size() : 0;
  if (is_table && values.size() > entry.values.size())
    keep_table(call, values);
  else if (agreed && values.size() <= entry.values.size())
    std::ranges::copy(values, entry.values.begin());
  if (goes_ahead && !is_table)
    if (const auto table = tables_.extract(call.segment))
      heap_.release_metadata(table.mapped().place, table.mapped().bytes);
  call.round = team.closing ? std::uint64_t{1} << 63 | call.tally.stamp : (id.era << 32) + team.finished;
  std::ranges::copy(bytes_of(call), entry.header.begin());
  if (entry.op->finish({})) outbox_.wake(*entry.op);
}

void Collectives::keep_table(CollectiveCall& call, Bytes steps) {
  // Only for a rank that has failed, and whose refusal therefore did not count, or for one that breaks the protocol.
  if (!tables_.contains(call.segment) && (rooms_.empty() || steps.size() > longest_table())) {
    call.tally.refusal = FERRY_ERR_NO_MEMORY;
    call.length = 0;
    return;
  }
  const auto [kept, is_new] = tables_.try_emplace(call.segment);
  Table& table = kept->second;
  if (is_new) {
    const std::vector<DenseSize> dense = densify(steps);
    const Bytes bytes = dense.empty() ? steps : std::as_bytes(std::span(dense));
    table = {rooms_.back(), bytes.size(), !dense.empty()};
    rooms_.pop_back();
    std::ranges::copy(bytes, memory_.at(table.place));
    if (const std::size_t used = round_up(bytes.size(), kPageBytes); used < longest_table())
      heap_.release_metadata(Place{raw(table.place) + used}, longest_table() - used);
  }
  call.table = table.place;
  call.dense = table.dense;
  call.length = table.bytes / (table.dense ? sizeof(DenseSize) : sizeof(SizeStep));
}

template <class Body>
std::uint64_t Collectives::send(NodeId to, Series id, std::uint64_t round, Bytes payload, Body body) {
  if (payload.size() >= kLargeFrom) large_receivers_[to] = std::max(large_receivers_[to], payload.size());
  last_serial_ = std::max(last_serial_, std::uint64_t{view_.node(self_).joins - 1} << kSerialBits);
  body.round = {.era = id.era,
                .team = id.team,
                .number = round,
                .roster = view_.roster(),
                .serial = ++last_serial_,
                .heard = heard_[to]};
  outbox_.send(to, body, payload);
  return last_serial_;
}
template std::uint64_t Collectives::send(NodeId, Series, std::uint64_t, Bytes, wire::Query);

// A cut between neighbours in a tree would hold the round up for ever, unless they watch each other.
void Collectives::add_partners(std::set<NodeId>& partners) const {
  for (Series id : open_) {
    const Tree& tree = teams_.at(id).tree;
    partners.insert(tree.parent);
    partners.insert(tree.children.begin(), tree.children.end());
  }
}

}  // namespace ferry
