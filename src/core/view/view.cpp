#include "core/view/view.h"

#include <map>
#include <utility>

#include "base/data/bytes.h"
#include "base/debug/check.h"
#include "core/view/lane_count.h"
#include "core/view/zones.h"

namespace ferry {
namespace {

constexpr std::uint32_t kMostSecondTries = 2;

}  // namespace

View::View(std::span<const std::uint32_t> node_of)
    : layout_(std::make_shared<Layout>(node_of)),
      nodes_(layout_->nodes()),
      placements_(layout_->ranks()),
      buddies_(layout_->ranks(), kNoNode),
      ranks_(layout_->ranks()),
      absent_(layout_->nodes()) {
  shards_ = std::make_shared<const std::vector<ShardId>>(shards_of_all_ranks(ShardKind::general));
}

bool View::apply(const Event& event) {
  const bool authorised = is_live(event.author, event.incarnation);
  const bool names_rank = raw(event.rank) < layout_->ranks();
  bool effective = false;
  switch (event.kind) {
    case EventKind::join:
      effective = join(event);
      break;
    case EventKind::expel:
      effective = authorised && expel(event);
      break;
    case EventKind::agent_exited:
    case EventKind::node_gone:
      if (event.status == kUnlessNeeded && roles_of(event.subject) > 0) return false;
      effective = fail_node(event.subject, event.subject_incarnation, event.kind == EventKind::node_gone);
      break;
    case EventKind::rank_failed:
      effective = authorised && names_rank && end_process(event);
      break;
    case EventKind::rank_notes:
      if (event.status != kLastWord) return authorised && names_rank && keep_note(event);
      effective = names_rank && take_last_word(event);
      break;
    case EventKind::ranks_wanted:
      if (!authorised || std::exchange(wants_ranks_, true)) return false;
      first_door_ = admission_in(event).door;
      return true;
    case EventKind::expect:
      if (!authorised || over() || event.epoch != node(event.author).expectations) return false;
      ++nodes_[raw(event.author)].expectations;
      return true;
    case EventKind::rank_waits:
      return authorised && names_rank && let_wait(event);
    case EventKind::admit:
      effective = authorised && admit(event);
      break;
    case EventKind::pass_over:
      effective = pass_over(event);
      break;
    case EventKind::node_done:
      return authorised && end_work(event);
    case EventKind::deserted:
      if (authorised) nodes_[raw(event.author)].deserted = true;
      return authorised;
    case EventKind::offer:
      if (!authorised) return false;
      effective = std::exchange(nodes_[raw(event.author)].may_regain_room, false);
      if (event.too_large <= node(event.author).too_large) return effective;
      nodes_[raw(event.author)].too_large = event.too_large;
      return true;
    case EventKind::promote:
    case EventKind::remirror:
    case EventKind::rejoin:
    case EventKind::turn:
    case EventKind::invite:
    case EventKind::move:
    case EventKind::handed_over:
    case EventKind::repaired:
    case EventKind::decline:
    case EventKind::retire:
    case EventKind::stand_in:
      if (!authorised || !names_rank || !has_mirrored(event.shard()) || !started()) return false;
      effective = end_retirement(event) || end_handover(event) || end_transfer(event) || move_shard(event);
      placements_[index_of(event.shard())].check();
      break;
    case EventKind::open_shards:
      effective = authorised && names_rank && open_shards(event.shard());
      break;
    case EventKind::vacate:
    case EventKind::reoccupy:
      effective = authorised && set_vacancy(event);
      break;
    case EventKind::lags:
    case EventKind::keeps_up:
    case EventKind::recall:
      effective = authorised && note_pace(event);
      break;
    case EventKind::shun:
      effective = authorised && names_rank && has_mirrored(event.shard()) && shun(event);
      break;
    case EventKind::abort:
      return is_of_present_term(event.author, event.incarnation) && (event.epoch != kUnlessStarted || !started());
    case EventKind::claim:
      effective = claim(event);
      break;
    case EventKind::launcher:
      return is_of_present_term(event.subject, event.incarnation);
    case EventKind::log_moves:
    case EventKind::vouch:
      effective = note_safety_of_log(event);
      break;
    case EventKind::miss:
    case EventKind::present:
      return false;
  }
  version_ += effective;
  return effective;
}

// What a member says of etcd may land after the log has left that.
bool View::note_safety_of_log(const Event& event) {
  const bool is_move = event.kind == EventKind::log_moves;
  if (is_move ? event.epoch != log_moves_ + 1 : log_moves_ > 0) return false;
  log_moves_ += is_move;
  const bool was_exposed = is_log_exposed();
  log_exposed_by_ = event.status == kLogIsExposed ? std::optional<std::uint32_t>(event.machine) : std::nullopt;
  return is_log_exposed() != was_exposed;
}

bool View::claim(const Event& event) {
  if (raw(event.subject) + std::uint64_t(std::uint32_t(event.status)) > nodes_.size()) return false;
  const std::span machine = std::span(nodes_).subspan(raw(event.subject), event.status);
  const auto is_free = [&](const NodeInfo& info) {
    return info.state == NodeState::failed && info.term == event.epoch;
  };
  if (!std::ranges::all_of(machine, is_free)) return false;
  for (NodeInfo& info : machine) {
    ++info.term;
    info.vacancies = 0;  // They were said of another machine.
  }
  return true;
}

// Agents without a launcher know of no terms, and stay in the first.
bool View::is_of_present_term(NodeId id, Incarnation incarnation) const {
  return raw(id) < nodes_.size() && (node(id).term == 0 || node(id).term == term_of(incarnation));
}

// `epoch` says how many agents of the node the author saw join before it, so that a join that is late or repeated
// cannot depose an agent that has come meanwhile.
bool View::join(const Event& event) {
  if (!is_of_present_term(event.author, event.incarnation) || event.epoch != node(event.author).joins) return false;
  NodeInfo& info = nodes_[raw(event.author)];
  if (info.incarnation == event.incarnation) return false;
  const bool first = info.state == NodeState::absent;
  if (info.state == NodeState::live) fail_node(event.author, info.incarnation, false);
  info.state = NodeState::live;
  info.incarnation = event.incarnation;
  info.endpoint = event.endpoint;
  // Its link is no better for a new agent.
  info.is_slow = std::exchange(info.machine, event.machine) == event.machine && info.slowness.wait_us > 0;
  if (!info.is_slow) info.slowness = {};
  set_zone(event.author, event.zone);
  info.kernel = event.kernel;
  info.cores = event.cores;
  info.too_large = kNeverDeclined;
  info.may_regain_room = false;
  info.expectations = 0;
  ++info.joins;
  info.warned_stays &= ~stay_bit(info.joins);
  if (first) {
    if (!std::exchange(has_rules_, true) || event.author == NodeId{0}) rules_ = event.rules;
    ++busy_;
    arrived();
  }
  return true;
}

bool View::expel(const Event& event) {
  const NodeId id = event.subject;
  if (!is_live(id, event.subject_incarnation)) return false;
  if (event.status != kLastResort && is_last_holder(id)) return false;
  if (event.status == kHasExited && over()) return false;
  if (event.status == kSparesOnlyCopies && holds_only_copy(id)) return false;
  // Two machines or zones that have lost touch must not expel each other's nodes in turn. The second has lost.
  if (event.epoch != node(event.author).neighbours_expelled) return false;
  for (std::uint32_t other = 0; other < nodes_.size(); ++other)
    nodes_[other].neighbours_expelled += sides_with(*this, NodeId{other}, id, event.author);
  return fail_node(id, event.subject_incarnation, false);
}

bool View::fail_node(NodeId id, Incarnation incarnation, bool gone) {
  if (raw(id) >= nodes_.size()) return false;
  NodeInfo& info = nodes_[raw(id)];
  const NodeState was = info.state;
  const auto note_if_gone = [&] { return gone && !info.has_old_orphans && !std::exchange(info.gone, true); };
  // The next agent may have joined meanwhile. It has no part in the orphaned shards.
  if (was == NodeState::failed || (was == NodeState::live && info.incarnation != incarnation))
    return incarnation == info.last_failed && note_if_gone();

  info.last_failed = incarnation;
  info.gone = false;
  info.has_old_orphans = std::ranges::any_of(placements_, [id](const Placement& shard) {
    return shard.state == PlacementState::orphaned && shard.primary == id;
  });
  note_if_gone();
  busy_ -= info.is_busy();
  info.state = NodeState::failed;
  info.vacancies &= ~raw(Vacancy::leaving);
  end_slowness(id);
  info.incarnation = incarnation;
  for (NodeInfo& other : nodes_) other.second_tries = 0;
  if (std::exchange(info.original, false)) info.first_incarnation = incarnation;
  end_processes_on(id);
  if (was == NodeState::absent)
    arrived();
  else if (started())
    for (Placement& shard : placements_) moves_decided_ += shard.invited == id, failovers_ += shard.lose_holder(id);
  return true;
}

bool View::move_shard(const Event& event) {
  Placement& shard = placements_[index_of(event.shard())];
  const NodeId author = event.author, mirror = event.subject;
  if (event.epoch != shard.epoch) return false;
  const bool may_move =
      shard.led_by(author) && shard.state == PlacementState::serving && shard.mirror != kNoNode && !shard.is_moving();
  const bool evicts = event.status == kTooSlow;
  const auto take_choice = [&] {
    // Two nodes that have lost touch must not each keep some shards, since one of them may be expelled.
    // The first to go on alone gets them all.
    const NodeId rival = shard.successor();
    const bool comes_second = event.status == kOutOfTouch && is_live(rival) && holds_only_copy(rival);
    // A choice that has failed meanwhile leaves the shard waiting for another, and not unprotected.
    const bool is_fit = mirror != author && is_live(mirror) && (!evicts || places_for_copies()[raw(mirror)] > 0);
    if (is_fit) shard.set_mirror(mirror);
    if (mirror == kNoNode && !comes_second) shard.go_on_alone(event.too_large, may_fit_beside(author, event.too_large));
  };
  switch (event.kind) {
    case EventKind::promote:
      if (!shard.seen_by(author).may_take_over(author)) return false;
      shard = shard.seen_by(author);
      if (evicts && shard.serves()) note_eviction(event.shard(), shard.primary);
      failovers_ += !evicts && shard.state != PlacementState::orphaned;
      shard.promote_successor();
      take_choice();
      return true;
    case EventKind::remirror:
      if (!shard.led_by(author) || shard.is_swapping()) return false;
      if (evicts && shard.serves() && shard.mirror != kNoNode) note_eviction(event.shard(), shard.mirror);
      failovers_ += !evicts && shard.mirror != kNoNode && mirror != layout_->home(event.rank);
      shard.lose_mirror();
      take_choice();
      return true;
    case EventKind::rejoin:
    case EventKind::turn:
      if (!shard.rejoining || shard.mirror != author) return false;
      event.kind == EventKind::turn ? shard.turn_round() : shard.serve_on(shard.primary, author);
      return true;
    case EventKind::invite:
      if (!may_move || shard.invited != kNoNode) return false;
      if (!is_live(mirror) || mirror == author || mirror == shard.mirror) return false;
      if (evicts && places_for_copies()[raw(mirror)] <= 0) return false;
      shard.invited = mirror;
      ++shard.transfers;
      return true;
    case EventKind::move: {
      const std::uint32_t transfer = event.status;
      if (!may_move || (transfer != 0 && transfer != shard.transfer())) return false;
      const NodeId invited = shard.invited, old_mirror = shard.mirror;
      ++moves_decided_;
      // A node that is to go has no role yet, and so may be gone already.
      if (transfer != 0 && !may_relieve(invited, old_mirror)) return shard.invited = kNoNode, true;
      transfer == 0 ? shard.serve_on(shard.mirror, author) : shard.serve_on(author, invited);
      if (transfer == 0 && invited == layout_->home(event.rank)) shard.invited = invited, ++shard.transfers;
      if (transfer != 0) shard.retiring = old_mirror;
      if (transfer != 0) note_copy_has_moved(event.shard(), old_mirror);
      shard.giver = author;
      shard.handed_log = transfer == 0 ? event.epoch : transfer;
      return true;
    }
    case EventKind::repaired:
      if (shard.mirror != author || !shard.is_being_repaired() || shard.rejoining) return false;
      shard.state = PlacementState::serving;
      shard.previous = shard.retiring = kNoNode;
      shard.dormant = false;
      return true;
    case EventKind::decline:
      if (shard.mirror != author) return false;
      if (event.status != kOutOfTouch) note_lack_of_room(event);
      shard.lose_mirror();
      return true;
    default:
      return false;
  }
}

// A move gives its room up for a repair. Copies that have failed give theirs back, but may only fail again.
// A machine's memory may be held by a neighbour's third copy, by a node that has just died, or by another program.
void View::note_lack_of_room(const Event& decline) {
  NodeInfo& info = nodes_[raw(decline.author)];
  info.too_large = decline.too_large;
  if (info.may_regain_room) return;
  const bool tries_again =
      (decline.status == kDespiteRoom || decline.status == kMachineIsFull) && info.second_tries < kMostSecondTries;
  info.second_tries += tries_again;
  info.may_regain_room = tries_again || is_invited(decline.author) ||
                         std::ranges::count(placements_, decline.author, &Placement::retiring) > 0;
}

bool View::end_retirement(const Event& event) {
  Placement& shard = placements_[index_of(event.shard())];
  if (shard.retiring == kNoNode || event.epoch != shard.handed_log) return false;
  const bool stands_in = event.kind == EventKind::stand_in && event.author == shard.retiring &&
                         shard.state == PlacementState::orphaned && shard.previous == kNoNode;
  if (!stands_in && (event.kind != EventKind::retire || event.subject != shard.retiring)) return false;
  if (stands_in) shard.previous = shard.retiring;
  shard.retiring = kNoNode;
  shard.see_if_lost();
  ++moves_decided_;
  return true;
}

bool View::end_handover(const Event& event) {
  Placement& shard = placements_[index_of(event.shard())];
  if (event.author != shard.taker() || event.epoch != shard.handed_log) return false;
  if (event.kind == EventKind::handed_over) return shard.giver = kNoNode, true;
  // A complaint of silence is from before the move, and its author may have served since.
  if (event.kind != EventKind::decline || event.status == kOutOfTouch) return false;
  // It could not follow that log to its end, so it has served nothing, and is a mirror that gives up.
  nodes_[raw(event.author)].too_large = event.too_large;
  shard = shard.seen_by(event.author);
  shard.lose_mirror();
  return true;
}

bool View::end_transfer(const Event& event) {
  Placement& shard = placements_[index_of(event.shard())];
  const NodeId author = event.author;
  if (event.epoch == 0 || event.epoch != shard.transfer()) return false;
  if (event.kind != EventKind::decline || (author != shard.invited && author != shard.primary)) return false;
  shard.invited = kNoNode;
  if (event.status != kOutOfTouch) note_lack_of_room(event);
  ++moves_decided_;
  return true;
}

bool View::set_vacancy(const Event& event) {
  if (raw(event.subject) >= nodes_.size()) return false;
  if (event.subject != event.author && event.epoch != node(event.subject).term) return false;
  NodeInfo& info = nodes_[raw(event.subject)];
  if (event.kind == EventKind::vacate && event.status == raw(Vacancy::leaving))
    info.warned_stays |= stay_bit(info.joins);
  std::uint32_t& reasons = info.vacancies;
  const std::uint32_t wanted = event.kind == EventKind::vacate ? reasons | event.status : reasons & ~event.status;
  return std::exchange(reasons, wanted) != wanted;
}

// Once nobody is absent, every shard is placed. All are empty, so their mirrors are whole at once.
void View::arrived() {
  FERRY_CHECK(absent_ > 0);
  if (--absent_ > 0) return;
  std::map<std::uint64_t, std::uint32_t> nodes_per_machine;
  for (const NodeInfo& info : nodes_) packing_ = std::max(packing_, nodes_per_machine[info.machine] += info.joins > 0);
  // A link that many nodes share is so full that it can pass for silent for over a second (journal/short-lease.md).
  if (rules_.lease_is_default && nodes_per_machine.size() > 1 && packing_ > 4)
    rules_.lease = std::max(rules_.lease, std::min(2 * rules_.lease, rules_.expel / 2));
  if (2 * packing_ > nodes_.size()) packing_ = 1;

  const NodeInfo& first = *std::ranges::max_element(nodes_, {}, &NodeInfo::joins);
  const std::uint32_t neighbours = std::ranges::count(nodes_, first.kernel, &NodeInfo::kernel);
  const std::uint32_t joined = nodes_.size() - std::ranges::count(nodes_, 0U, &NodeInfo::joins);
  if (rules_.lanes == 0)
    rules_.lanes = default_lanes({.cores = first.cores / neighbours,
                                  .ranks = layout_->ranks() / layout_->nodes(),
                                  .links_are_cores = neighbours > 1 && neighbours == joined,
                                  .nodes = neighbours});
  rules_.lanes = std::min(rules_.lanes, kMaxLanes);
  place_shards();
}

Placement View::placement(ShardId shard) const {
  if (!is_unmirrored(shard)) return has_mirrored(shard) ? placements_[index_of(shard)] : Placement{};
  const NodeId home = layout_->home(owner_of(shard));
  const std::uint32_t epoch = 2 * node(home).agents_with_ranks;
  return node(home).has_ranks ? Placement{epoch - 1, PlacementState::serving, home}
                              : Placement{epoch, PlacementState::lost};
}

bool View::may_fit_beside(NodeId primary, std::uint64_t bytes) const {
  for (NodeId id{0}; raw(id) < nodes_.size(); id = NodeId{raw(id) + 1})
    if (id != primary && is_live(id) && (bytes < node(id).too_large || node(id).may_regain_room)) return true;
  return false;
}

bool View::is_invited(NodeId id) const { return std::ranges::count(placements_, id, &Placement::invited) > 0; }

std::uint32_t View::roles_of(NodeId id) const {
  return std::ranges::count_if(placements_, [id](const Placement& shard) { return shard.needs(id); });
}

bool View::is_primary_or_mirror(NodeId id) const {
  return std::ranges::any_of(placements_,
                             [id](const Placement& shard) { return shard.led_by(id) || shard.mirror == id; });
}

bool View::holds_only_copy(NodeId id) const {
  return std::ranges::any_of(placements_,
                             [id](const Placement& shard) { return shard.led_by(id) && shard.successor() == kNoNode; });
}

bool View::serves_alone(NodeId id) const {
  return std::ranges::any_of(placements_, [id](const Placement& shard) {
    return shard.state == PlacementState::serving && shard.primary == id && shard.mirror == kNoNode;
  });
}

bool View::is_among_last_holders(NodeId id, std::span<const NodeId> nodes) const {
  return std::ranges::any_of(placements_, [&](Placement shard) {
    if (!shard.needs(id)) return false;
    shard.retiring = kNoNode;  // It may have been released.
    for (const NodeId node : nodes) shard.lose_holder(node);
    return shard.state == PlacementState::lost;
  });
}

}  // namespace ferry
