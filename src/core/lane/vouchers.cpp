#include "core/lane/vouchers.h"

#include "core/liveness/liveness.h"

namespace ferry {

// It begins with a node that this one sends to anyway.
void Vouchers::on_view() {
  const View& view = *context_.view;
  find_fellows();
  const NodeId buddy = view.buddy(view.layout().ranks_on(context_.self).front());
  voucher_ = next_from(voucher_ != kNoNode ? voucher_ : buddy);
  context_.doubts_membership = voucher_ != kNoNode;
  if (!context_.doubts_membership) context_.vouch_for(context_.last_serial());
  if (context_.lane == 0) context_.memory.header().doubts_membership = context_.doubts_membership;
}

void Vouchers::find_fellows() {
  const View& view = *context_.view;
  is_fellow_.assign(view.layout().nodes(), false);
  has_fellow_ = is_fellow_;
  for (std::uint32_t rank = 0; rank < view.layout().ranks(); ++rank) {
    const Placement shard = view.placement(shard_of(Rank{rank}, false));
    if (shard.state != PlacementState::serving || shard.mirror == kNoNode) continue;
    if (!view.is_live(shard.primary) || !view.is_live(shard.mirror)) continue;
    if (!context_.may_freeze_apart(shard.primary, shard.mirror)) continue;
    has_fellow_[raw(shard.primary)] = has_fellow_[raw(shard.mirror)] = true;
    if (shard.primary == context_.self) is_fellow_[raw(shard.mirror)] = true;
    if (shard.mirror == context_.self) is_fellow_[raw(shard.primary)] = true;
  }
}

bool Vouchers::can_vouch(NodeId node) const {
  return has_fellow_[raw(context_.self)] ? is_fellow_[raw(node)] : context_.may_freeze_without(node);
}

NodeId Vouchers::next_from(NodeId node) const {
  const std::uint32_t nodes = context_.view->layout().nodes();
  for (std::uint32_t step = 0; step < nodes; ++step) {
    const NodeId other{(raw(node) % nodes + step) % nodes};
    if (context_.view->is_live(other) && can_vouch(other)) return other;
  }
  return kNoNode;
}

// A node that has long been out of touch may have been expelled along with the one that asks.
void Vouchers::on_question(NodeId from, const wire::AskVouch& question) {
  if (has_fellow_[raw(from)] && !is_fellow_[raw(from)]) return;
  if (context_.is_in_touch()) context_.send(from, wire::Vouch{question.serial});
}

void Vouchers::on_answer(NodeId from, const wire::Vouch& answer) {
  if (answer.serial > context_.last_serial() || !can_vouch(from)) return;
  context_.vouch_for(answer.serial);
  voucher_ = from;
  if (std::exchange(is_voucher_late_, false) || (to_node_ && to_node_->serial <= answer.serial)) to_node_.reset();
}

// A confirmation counts from when it was asked for. So this goes only by the order of two instants, which a freeze
// keeps.
void Vouchers::poll(Instant now) {
  const Instant confirmed_at =
      context_.memory.header().in_job_until.load() - trusted_part(context_.view->rules().lease);
  if (to_log_ && confirmed_at >= to_log_->asked_at) context_.vouch_for(std::exchange(to_log_, {})->serial);
  if (!context_.awaits_voucher()) return;
  ask_node(now);
  if (is_voucher_late_) ask_log(now);
}

// The nodes of one machine fall silent together, so the next is of another, if there is one.
void Vouchers::ask_node(Instant now) {
  if (to_node_ && now >= to_node_->asked_at + patience()) {
    const NodeId silent = voucher_;
    const NodeId next = next_from(NodeId{raw(silent) + 1});
    for (voucher_ = next; voucher_ != silent && !context_.view->are_apart(voucher_, silent);)
      voucher_ = next_from(NodeId{raw(voucher_) + 1});
    if (voucher_ == silent) voucher_ = next;
    is_voucher_late_ = true;
    to_node_.reset();
  }
  if (!to_node_) {
    to_node_ = {context_.last_serial(), now};
    context_.send(voucher_, wire::AskVouch{to_node_->serial});
  }
  context_.set_alarm(to_node_->asked_at + patience());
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
