#include "core/view/view.h"

#include <map>
#include <utility>

namespace ferry {
namespace {

// Without a mirror there is nothing to wait for, and no reason to keep an older copy.
void begin_epoch(Placement& shard, NodeId primary, NodeId mirror, NodeId previous) {
  const bool alone = mirror == kNoNode;
  shard = {shard.epoch + 1, alone ? PlacementState::serving : PlacementState::repairing, primary, mirror,
           alone ? kNoNode : previous};
}

// For two copies that are known to be equal, so that nothing needs to be copied.
void serve_at_once(Placement& shard, NodeId primary, NodeId mirror) {
  shard = {shard.epoch + 1, PlacementState::serving, primary, mirror};
}

void lose_mirror(Placement& shard, NodeId previous) {
  if (shard.optional) return serve_at_once(shard, shard.primary, shard.previous);
  shard = {shard.epoch + 1, PlacementState::repairing, shard.primary, kNoNode, previous};
}

// Returns whether the shard's service was interrupted.
bool lose_holder(Placement& shard, NodeId node) {
  if (shard.invited == node) shard.invited = kNoNode;
  if (shard.previous == node) {
    shard.previous = kNoNode;
    shard.optional = false;
  }
  const bool was_primary = shard.led_by(node), was_mirror = shard.mirror == node;
  if (was_primary) shard = {shard.epoch + 1, PlacementState::orphaned, node, kNoNode, shard.successor()};
  if (was_mirror) lose_mirror(shard, shard.previous);
  if (shard.state == PlacementState::orphaned && shard.previous == kNoNode)
    shard = {shard.epoch + 1, PlacementState::lost};
  return was_primary || was_mirror;
}

}  // namespace

View::View(std::span<const std::uint32_t> node_of)
    : layout_(std::make_shared<Layout>(node_of)),
      nodes_(layout_->nodes()),
      placements_(layout_->ranks()),
      failed_at_(layout_->ranks()),
      absent_(layout_->nodes()) {}

bool View::apply(const Event& event) {
  const bool authorised = is_live(event.author, event.incarnation);
  const bool names_rank = raw(event.rank) < layout_->ranks();
  bool effective = false;
  switch (event.kind) {
    case EventKind::join:
      effective = join(event);
      break;
    case EventKind::expel:
      if (event.status == kSparesOnlyCopies && holds_only_copy(event.subject)) return false;
      effective = authorised && fail_node(event.subject, event.subject_incarnation, false);
      break;
    case EventKind::agent_exited:
    case EventKind::node_gone:
      effective = fail_node(event.subject, event.subject_incarnation, event.kind == EventKind::node_gone);
      break;
    case EventKind::rank_failed:
      effective = authorised && names_rank && failed_at(event.rank) == 0;
      if (effective) failed_at_[raw(event.rank)] = ++failures_;
      break;
    case EventKind::node_done:
      effective = authorised && node(event.author).original && !node(event.author).done;
      if (effective) nodes_[raw(event.author)].done = true, --busy_;
      return effective;
    case EventKind::deserted:
      if (authorised) nodes_[raw(event.author)].deserted = true;
      return authorised;
    case EventKind::offer:
      effective = authorised && event.too_large > node(event.author).too_large;
      if (effective) nodes_[raw(event.author)].too_large = event.too_large;
      return effective;
    case EventKind::promote:
    case EventKind::remirror:
    case EventKind::hand_over:
    case EventKind::invite:
    case EventKind::drained:
    case EventKind::repaired:
    case EventKind::decline:
      effective = authorised && names_rank && started() && move_shard(event);
      break;
    case EventKind::abort:
      return true;
  }
  version_ += effective;
  return effective;
}

// `epoch` says how many agents of the node the author saw join before it, so that a repeated join cannot depose its
// successor.
bool View::join(const Event& event) {
  if (raw(event.author) >= nodes_.size() || event.epoch != node(event.author).joins) return false;
  NodeInfo& info = nodes_[raw(event.author)];
  if (info.incarnation == event.incarnation) return false;
  const bool first = info.state == NodeState::absent;
  if (info.state == NodeState::live) fail_node(event.author, info.incarnation, false);
  info.state = NodeState::live;
  info.incarnation = event.incarnation;
  info.endpoint = event.endpoint;
  info.machine = event.machine;
  info.kernel = event.kernel;
  info.cores = event.cores;
  info.too_large = kNeverDeclined;
  ++info.joins;
  if (first) {
    if (!std::exchange(has_rules_, true) || event.author == NodeId{0}) rules_ = event.rules;
    ++busy_;
    arrived();
  }
  return true;
}

bool View::fail_node(NodeId id, Incarnation incarnation, bool gone) {
  if (raw(id) >= nodes_.size()) return false;
  NodeInfo& info = nodes_[raw(id)];
  const NodeState was = info.state;
  if (was != NodeState::absent && info.incarnation != incarnation) return false;
  const bool news = gone && !info.gone && (info.original || incarnation == info.first_incarnation);
  if (news) info.gone = true;
  if (was == NodeState::failed) return news;

  info.state = NodeState::failed;
  info.incarnation = incarnation;
  if (info.original) {
    info.original = false;
    info.first_incarnation = incarnation;
    busy_ -= was == NodeState::live && !info.done;
    ++failures_;
    for (Rank rank : layout_->ranks_on(id))
      if (failed_at(rank) == 0) failed_at_[raw(rank)] = failures_;
  }
  if (was == NodeState::absent)
    arrived();
  else if (started())
    for (Placement& shard : placements_) failovers_ += lose_holder(shard, id);
  return true;
}

bool View::move_shard(const Event& event) {
  Placement& shard = placements_[raw(event.rank)];
  const NodeId author = event.author, mirror = event.subject;
  if (event.epoch != shard.epoch) return false;
  const bool serves_with_mirror =
      shard.led_by(author) && shard.state == PlacementState::serving && shard.mirror != kNoNode;
  // A choice that has failed meanwhile leaves the shard waiting for another, not unprotected.
  const auto begin_with_choice = [&](NodeId previous) {
    // Two nodes that have lost touch must not each keep some shards, since one of them may be expelled.
    // The first to go on alone gets them all.
    if (mirror == kNoNode && event.status == kOutOfTouch && is_live(previous) && holds_only_copy(previous))
      return void(shard = {shard.epoch + 1, PlacementState::repairing, author, kNoNode, previous});
    begin_epoch(shard, author, mirror, previous);
    if (mirror != kNoNode && (mirror == author || !is_live(mirror))) shard.mirror = kNoNode;
  };
  switch (event.kind) {
    case EventKind::promote:
      if (shard.successor() != author) return false;
      failovers_ += shard.state != PlacementState::orphaned;
      begin_with_choice(shard.state == PlacementState::orphaned ? kNoNode : shard.primary);
      return true;
    case EventKind::remirror:
      if (!shard.led_by(author)) return false;
      failovers_ += shard.mirror != kNoNode && mirror != layout_->home(event.rank);
      if (shard.optional)
        serve_at_once(shard, author, shard.previous);
      else
        begin_with_choice(shard.successor());
      return true;
    case EventKind::hand_over:
      if (!serves_with_mirror) return false;
      begin_epoch(shard, shard.mirror, author, author);
      return true;
    case EventKind::invite:
      if (!serves_with_mirror || !is_live(mirror) || mirror == author || mirror == shard.mirror) return false;
      return std::exchange(shard.invited, mirror) != mirror;
    case EventKind::drained:
      if (!serves_with_mirror) return false;
      move_homeward(event.rank);
      return true;
    case EventKind::repaired:
      if (shard.mirror != author || shard.state != PlacementState::repairing) return false;
      shard.state = PlacementState::serving;
      shard.previous = kNoNode;
      shard.optional = false;
      return true;
    default:
      if (shard.mirror != author) return false;
      if (event.status != kOutOfTouch) nodes_[raw(author)].too_large = event.too_large;
      lose_mirror(shard, shard.successor());
      return true;
  }
}

// The primary has stopped with both copies equal, so every outcome must start an epoch, and none gives up a copy.
void View::move_homeward(Rank rank) {
  Placement& shard = placements_[raw(rank)];
  if (shard.mirror == layout_->home(rank)) {
    serve_at_once(shard, shard.mirror, shard.primary);
  } else if (shard.invited == kNoNode) {
    serve_at_once(shard, shard.primary, shard.mirror);  // The invited node has failed.
  } else {
    begin_epoch(shard, shard.primary, shard.invited, shard.mirror);
    shard.optional = true;
  }
}

// Once nobody is absent, every shard is placed. All are empty, so their mirrors are whole at once.
void View::arrived() {
  if (--absent_ > 0) return;
  std::map<std::uint64_t, std::uint32_t> nodes_per_machine;
  for (const NodeInfo& info : nodes_) packing_ = std::max(packing_, ++nodes_per_machine[info.machine]);
  if (2 * packing_ > nodes_.size()) packing_ = 1;

  // Lanes get the cores that ranks leave, and at least a quarter. More lanes mean more connections, which cost too.
  const NodeInfo& first = *std::ranges::max_element(nodes_, {}, &NodeInfo::joins);
  const std::uint32_t share = first.cores / std::ranges::count(nodes_, first.kernel, &NodeInfo::kernel);
  const std::uint32_t ranks = layout_->ranks() / layout_->nodes(), spare = share - std::min(share, ranks);
  if (rules_.lanes == 0) rules_.lanes = std::clamp(std::max(spare, share / 4), 1u, std::min(4u, ranks));
  rules_.lanes = std::min(rules_.lanes, kMaxLanes);

  // An agent that has been restarted already gets its copies by repair, like any later one.
  const auto original = [this](NodeId id) { return node(id).original; };
  for (std::uint32_t i = 0; i < layout_->ranks(); ++i) {
    const NodeId home = layout_->home(Rank{i});
    const NodeId primary = original(home) ? home : choose_mirror(Rank{i}, home, original);
    if (primary != kNoNode)
      placements_[i] = {1, PlacementState::serving, primary, choose_mirror(Rank{i}, primary, original)};
  }
}

Placement View::placement(ShardId shard) const {
  if (!is_unmirrored(shard)) return placements_[raw(owner_of(shard))];
  const NodeId home = layout_->home(owner_of(shard));
  return node(home).original ? Placement{1, PlacementState::serving, home} : Placement{2, PlacementState::lost};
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

NodeId View::choose_mirror(Rank rank, NodeId primary, const std::function<bool(NodeId)>& usable) const {
  const std::uint32_t count = nodes_.size();
  const std::uint32_t width = std::clamp(count + 1 - 2 * packing_, 1u, std::max(rules_.mirror_width, 1u));
  const std::uint32_t spread = layout_->local_rank(rank) % width, first = raw(layout_->home(rank)) + packing_ + spread;
  // The shards that lose one mirror all had it as their first choice. Their second choices must differ, or one node
  // would have to take in all their copies; and they lie beyond the nodes that repair the lost node's own shards.
  const std::uint32_t leap = primary == layout_->home(rank) ? width + 1 + spread : 0;
  NodeId same_machine = kNoNode;
  for (std::uint32_t step = 0; step <= count; ++step) {
    const NodeId candidate{(step == 0 ? first : first + leap + step) % count};
    if (candidate == primary || !is_live(candidate) || !usable(candidate)) continue;
    if (node(candidate).machine != node(primary).machine) return candidate;
    if (same_machine == kNoNode) same_machine = candidate;
  }
  return same_machine;
}

}  // namespace ferry
