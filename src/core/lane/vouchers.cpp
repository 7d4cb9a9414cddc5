#include "core/lane/vouchers.h"

#include "base/debug/plant.h"
#include "core/liveness/liveness.h"

namespace ferry {

// It begins with a node that this one sends to anyway.
void Vouchers::on_view() {
  const Layout& layout = context_.view->layout();
  shunned_until_.resize(layout.nodes());
  choose_shard(raw(chosen_.value_or(layout.ranks_on(context_.self).front())));
  doubts_membership_ = false;
  for (NodeId node{0}; raw(node) < layout.nodes() && !doubts_membership_; node = NodeId{raw(node) + 1})
    doubts_membership_ = context_.view->is_live(node) && context_.may_freeze_without(node);
  if (!chosen_) to_nodes_.reset();
  if (to_nodes_) send_question(to_nodes_->serial);  // The panel may be another, or have been ahead of this node's view.
  if (context_.lane == 0) context_.memory.header().doubts_membership = doubts_membership_;
}

wire::Tenure Vouchers::tenure_of(Rank rank) const { return ferry::tenure_of(context_.view->placement(shard_of(rank))); }

// A lost shard has no holder who must know of an expulsion.
// An operator can give up even the last holders. So if all are on this machine, the rank's home must answer too.
Vouchers::Panel Vouchers::panel_of(Rank rank) const {
  const View& view = *context_.view;
  const Placement shard = view.placement(shard_of(rank));
  if (shard.state == PlacementState::lost) return {};
  Panel panel;
  const auto add = [&](NodeId node) {
    if (node != context_.self && view.is_live(node) && std::ranges::count(panel, node) == 0)
      panel.nodes[panel.count++] = node;
  };
  const auto has_outsider = [&] {
    return std::ranges::any_of(panel, [&](NodeId node) { return context_.may_freeze_without(node); });
  };
  for (const NodeId node : {shard.leader(), shard.mirror, shard.previous, shard.retiring, shard.invited}) add(node);
  if (!has_outsider()) add(view.layout().home(rank));
  return has_outsider() ? panel : Panel{};
}

std::uint64_t Vouchers::answered_by(NodeId node, Rank rank) const {
  const auto found = answers_.find({rank, node});
  return found != answers_.end() && found->second.tenure == tenure_of(rank) ? found->second.serial : 0;
}

// The first, around the ring, of the smallest panels that are likeliest to answer. A previous holder is mostly silent.
void Vouchers::choose_shard(std::uint32_t from_rank) {
  using Cost = std::tuple<Instant, bool, std::size_t>;
  const View& view = *context_.view;
  const Instant now = context_.outbox.now();
  const std::uint32_t ranks = view.layout().ranks();
  std::optional<Cost> least;
  chosen_.reset();
  for (std::uint32_t step = 0; step < ranks && least != Cost{now, false, 1}; ++step) {
    const Rank rank{(from_rank + step) % ranks};
    const Panel panel = panel_of(rank);
    if (panel.count == 0) continue;
    Instant shunned_until = now;
    for (const NodeId node : panel) shunned_until = std::max(shunned_until, shunned_until_[raw(node)]);
    const Placement shard = view.placement(shard_of(rank));
    const Cost cost{shunned_until, shard.previous != kNoNode, panel.count};
    if (!least || cost < *least) least = cost, chosen_ = rank;
  }
  should_choose_ = false;
}

// A node that has long been out of touch may have been expelled along with the one that asks.
void Vouchers::on_question(NodeId from, const wire::AskVouch& question) {
  if (!context_.view->has_mirrored(question.shard)) return;
  if (ferry::tenure_of(context_.view->placement(question.shard)) > question.tenure &&
      !planted(Bug::witness_after_takeover))
    return;
  if (context_.is_in_touch()) context_.send(from, wire::Vouch{question.serial, question.tenure, question.shard});
}

// An answer counts however late it is.
void Vouchers::on_answer(NodeId from, const wire::Vouch& answer) {
  if (answer.serial > context_.last_serial() || !context_.view->has_mirrored(answer.shard)) return;
  should_choose_ |= std::exchange(shunned_until_[raw(from)], {}) != Instant{};
  if (kind_of(answer.shard) != ShardKind::general) return;
  const Rank rank = owner_of(answer.shard);
  const Panel panel = panel_of(rank);
  if (answer.tenure != tenure_of(rank) || std::ranges::count(panel, from) == 0) return;
  answers_[{rank, from}] = answer;
  std::uint64_t serial = answer.serial;
  for (const NodeId node : panel) serial = std::min(serial, answered_by(node, rank));
  prover_.on_answer(serial);
  if (serial < answer.serial) return;
  if (std::exchange(is_voucher_late_, false) || (to_nodes_ && to_nodes_->serial <= serial)) to_nodes_.reset();
}

// A confirmation counts from when it was asked for. So this goes only by the order of two instants, which a freeze
// keeps.
void Vouchers::poll(Instant now) {
  const Instant confirmed_at =
      context_.memory.header().in_job_until.load() - trusted_part(context_.view->rules().lease);
  if (to_log_ && confirmed_at >= to_log_->asked_at) prover_.on_answer(std::exchange(to_log_, {})->serial);
  if (has_new_tickets()) {
    prover_.cover_new_tickets([this] { return context_.next_serial(); });
    if (to_nodes_ && context_.memory.header().pace.round_trip.load() > 500us) send_question(context_.last_serial());
  }
  if (prover_.is_waiting() && !doubts_membership_ && context_.is_in_job()) prover_.pass_all();
  if (!prover_.is_waiting()) return;
  if (chosen_) ask_nodes(now);
  if (!chosen_ || is_voucher_late_) ask_log(now);
}

// The nodes of one machine fall silent together, so the next to be asked are of another, if there is one.
void Vouchers::shun(NodeId silent, Instant now) {
  const View& view = *context_.view;
  for (NodeId node{0}; raw(node) < view.layout().nodes(); node = NodeId{raw(node) + 1})
    if (!view.are_apart(node, silent) && view.are_apart(node, context_.self))
      shunned_until_[raw(node)] = std::max(shunned_until_[raw(node)], now + view.rules().lease / 2);
  shunned_until_[raw(silent)] = now + view.rules().lease;
}

void Vouchers::send_question(std::uint64_t serial) {
  for (const NodeId node : panel_of(*chosen_))
    context_.send(node, wire::AskVouch{serial, tenure_of(*chosen_), shard_of(*chosen_)});
}

void Vouchers::ask_nodes(Instant now) {
  if (to_nodes_ && now >= to_nodes_->asked_at + patience()) {
    for (const NodeId node : panel_of(*chosen_))
      if (answered_by(node, *chosen_) < to_nodes_->serial) shun(node, now);
    is_voucher_late_ = true;
    to_nodes_.reset();
    choose_shard(raw(*chosen_) + 1);
  }
  if (!to_nodes_) {
    if (should_choose_) choose_shard(raw(*chosen_));
    to_nodes_ = {context_.last_serial(), now};
    send_question(to_nodes_->serial);
  }
  context_.set_alarm(to_nodes_->asked_at + patience());
}

// The answer goes to the conductor, so this has to look for it.
void Vouchers::ask_log(Instant now) {
  if (!to_log_) {
    to_log_ = {context_.last_serial(), context_.outbox.now()};
    context_.outbox.confirm(to_log_->asked_at);
  }
  context_.set_alarm(now + std::min<Duration>(100us + (now - to_log_->asked_at) / 4, patience()));
}

}  // namespace ferry
