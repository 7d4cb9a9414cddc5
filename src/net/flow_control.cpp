#include "net/flow_control.h"

#include <cmath>
#include <utility>

#include "wire/frame.h"

namespace ferry {
namespace {

constexpr std::size_t kBulkFrom = 512;  // Below that, asking would cost as much as sending.
constexpr std::size_t kLeastWindow = 64 * KiB;
constexpr Duration kLeastReviewGap = 50us, kMostReviewGap = 1ms;
constexpr Duration kLately = 80ms;  // Well below the 200 ms after which TCP takes a queued packet for lost.

bool is_bulk(const Message& header) { return header.payload_bytes >= kBulkFrom && !header.handling().passes_bulk; }
bool is_bulk_request(const Message& header) { return is_bulk(header) && !header.handling().is_reply; }

}  // namespace

// A budget is some tens of milliseconds of a slow link, and many round trips of a fast one. Nodes that share a link
// begin with equal parts of it. The other limits are not divided among lanes, since only a fast link needs several.
// journal/flow-control.md has what smaller limits cost.
FlowLimits FlowLimits::of(const View& view, NodeId self) {
  std::size_t here = 0;
  for (std::uint32_t node = 0; node < view.layout().nodes(); ++node) here += !view.are_apart(NodeId{node}, self);
  const std::size_t lanes = std::max(view.rules().lanes, 1u);
  const std::size_t senders = std::max<std::size_t>(view.layout().nodes() - here, 1);
  return {.least_sending = std::max(8 * MiB / (here * lanes), 1 * MiB),
          .most_sending = 32 * MiB,
          .receiving = 8 * MiB,
          .allowance = 32 * MiB / senders,
          .patience = view.rules().lease / 4};
}

void FlowControl::set_limits(const FlowLimits& limits) {
  limits_ = limits;
  divide_budget();
  receiving_.set_limit(limits.receiving);
}

// ---- Sending ----

bool FlowControl::admit(Flow& flow, const Message& header, Bytes payload, Instant now) {
  const std::optional<ShardId> shard = header.handling().in_order_for;
  if (is_bulk_request(header)) set_window(flow, now);
  if (!is_bulk(header)) {
    if (!shard || !flow.held_by_shard_.contains(*shard)) return true;
  } else if (flow.held_.empty() && budget_for(header).admits(flow) && !flow.is_clogged() &&
             !needs_grant(flow, header)) {
    charge(flow, header, now);
    return true;
  }
  flow.held_.push_back({header, Payload(payload).keep(), now});
  if (shard) ++flow.held_by_shard_[*shard];
  flow.held_bytes_ += sizeof header + payload.size();
  held_bytes_ += sizeof header + payload.size();
  if (flow.held_.size() == 1) take_next_step(flow);
  return false;
}

// Requests may have twice as much, since most may be for one machine, which gets only half.
// Replies give way only so far that no machine has more than half of theirs, or a silent one would stop them all.
void FlowControl::divide_budget() {
  const std::size_t limit = sending_limit();
  requests_.set_limit(2 * limit);
  const std::size_t left = limit - std::min(requests_.total(), limit * 3 / 4);
  replies_.set_limit(std::clamp(2 * most_replies_to_one_, left, limit));
}

bool FlowControl::needs_grant(Flow& flow, const Message& header) {
  if (!is_bulk_request(header) || flow.credit_ >= header.payload_bytes) return false;
  const auto exceeds_allowance = [&] { return flow.under_way_ + header.payload_bytes > limits_.allowance; };
  if (exceeds_allowance() && flow.under_way_ > 0) flow.under_way_ = std::min(flow.under_way_, flow.unacknowledged());
  return exceeds_allowance();
}

void FlowControl::set_window(Flow& flow, Instant now) const {
  const bool is_due = now >= flow.window_set_at_ + limits_.patience;
  if (is_due || flow.is_clogged()) flow.under_way_ = std::min(flow.under_way_, flow.unacknowledged());
  if (!is_due) return;
  const std::uint64_t delivered = flow.written_ - flow.under_way_;
  const double periods = 1.0 * (now - std::exchange(flow.window_set_at_, now)) / limits_.patience;
  const auto lately = std::size_t(double(delivered - std::exchange(flow.was_delivered_, delivered)) / periods);
  if (delivered < std::exchange(flow.was_written_, flow.written_))
    flow.window_ = std::max(lately, kLeastWindow);
  else if (flow.window_ != SIZE_MAX)
    flow.window_ = flow.held_.empty() ? SIZE_MAX : 2 * std::max(lately, kLeastWindow);
}

void FlowControl::charge(Flow& flow, const Message& header, Instant now) {
  budget_for(header).charge(flow, header.payload_bytes, now);
  flow.under_way_ += header.payload_bytes;
  flow.written_ += header.payload_bytes;
  flow.credit_ -= std::min<std::size_t>(flow.credit_, header.payload_bytes);
}

// For a flow that is in neither of the invariant's states.
void FlowControl::take_next_step(Flow& flow) {
  FERRY_CHECK(flow.asked_ == 0);
  if (flow.held_.empty()) return void(flow.credit_ = 0);  // Some may have been for what was discarded.
  if (needs_grant(flow, flow.held_.front().header)) return ask(flow);
  budget_for(flow.held_.front().header).wait(flow);
}

// A grant that covered only part of the first message would be charged and yet bring nothing.
void FlowControl::ask(Flow& flow) {
  flow.credit_ = 0;
  for (const Flow::Held& held : flow.held_) {
    if (is_bulk_request(held.header)) flow.asked_ += held.header.payload_bytes;
    if (flow.asked_ >= receiving_.limit() / 2) break;
  }
  flow.write(header_for(wire::Want{flow.held_.front().header.payload_bytes, std::uint32_t(flow.asked_)}, {}), {});
}

void FlowControl::on_grant(Flow& flow, const wire::Grant& grant) {
  if (flow.asked_ == 0) return;
  flow.credit_ = std::clamp<std::size_t>(grant.bytes, flow.held_.front().header.payload_bytes, flow.asked_);
  flow.asked_ = 0;
  take_next_step(flow);
}

void FlowControl::forget(Flow& flow, const Message& held) {
  if (const auto shard = held.handling().in_order_for; shard && --flow.held_by_shard_[*shard] == 0)
    flow.held_by_shard_.erase(*shard);
  flow.held_bytes_ -= sizeof held + held.payload_bytes;
  held_bytes_ -= sizeof held + held.payload_bytes;
}

void FlowControl::discard(Flow& flow, const std::function<bool(const Message&)>& is_stale) {
  std::deque<Flow::Held> kept;
  for (Flow::Held& held : flow.held_)
    if (!kept.empty() && is_stale(held.header))
      forget(flow, held.header);
    else
      kept.push_back(std::move(held));
  flow.held_ = std::move(kept);
}

void FlowControl::write_first(Flow& flow, Instant now) {
  const Flow::Held held = std::move(flow.held_.front());
  flow.held_.pop_front();
  forget(flow, held.header);
  if (is_bulk(held.header)) charge(flow, held.header, now);
  delay_ += (now - held.since - delay_) / 8;
  flow.write(held.header, held.payload.bytes());
}

// A turn is one bulk message, and the small ones that waited only for it.
void FlowControl::take_turn(Flow& flow, Instant now) {
  do write_first(flow, now);
  while (!flow.held_.empty() && !is_bulk(flow.held_.front().header));
  take_next_step(flow);
}

// What waits for one machine alone tells of that machine, and not of this link.
bool FlowControl::is_link_full() const {
  const std::list<Flow*>& line = replies_.line();
  const auto leads_elsewhere = [&](const Flow* flow) { return flow->machine != line.front()->machine; };
  return delay_ > kFullFrom && std::ranges::any_of(line, leads_elsewhere);
}

// ---- Receiving ----

// What has not come of the last grant by now never will, since it would have been sent earlier.
void FlowControl::on_want(Flow& flow, const wire::Want& want, Instant now) {
  receiving_.refund(flow, SIZE_MAX, now);
  if (!std::exchange(flow.peer_wants_, want)) receiving_.wait(flow);
}

void FlowControl::on_message(Flow& flow, const Message& header, Instant now) {
  if (is_bulk_request(header)) receiving_.refund(flow, header.payload_bytes, now);
}

void FlowControl::grant(Flow& flow, Instant now) {
  const auto [first, all] = *std::exchange(flow.peer_wants_, std::nullopt);
  const std::size_t bytes = std::max<std::size_t>(first, std::min<std::size_t>(all, receiving_.room_for(flow)));
  receiving_.charge(flow, std::min(bytes, receiving_.limit()), now);
  flow.write(header_for(wire::Grant{bytes}, {}), {});
}

// ---- Both ----

void FlowControl::close(Flow& flow, Instant now) {
  for (Budget<Flow>* budget : {&requests_, &replies_, &receiving_}) budget->forget(flow, now);
  held_bytes_ -= flow.held_bytes_;
}

// TCP tells nobody when bytes are acknowledged, so we look, and the more often the faster the link empties.
void FlowControl::review(Instant now) {
  const std::size_t before = under_way();
  const auto still_owed = [](Flow& flow) { return flow.under_way_ = std::min(flow.under_way_, flow.unacknowledged()); };
  for (Budget<Flow>* budget : {&requests_, &replies_}) budget->review(now, now - limits_.patience, still_owed);
  receiving_.review(now, now - limits_.patience, [](Flow&) { return SIZE_MAX; });
  for (Flow* flow : requests_.line()) set_window(*flow, now);
  most_replies_to_one_ = replies_.largest_share();
  const bool was_late = under_way() < before / 2;
  review_gap_ = std::clamp(was_late ? review_gap_ / 2 : review_gap_ * 2, kLeastReviewGap, kMostReviewGap);
  const double fading = std::exp(-1.0 * (now - reviewed_at_) / kLately);
  lately_sent_ = lately_sent_ * fading + (before - under_way());
  reviewed_at_ = now;
}

void FlowControl::poll(Instant now) {
  const bool is_tight = has_senders() || !receiving_.line().empty() || under_way() > sending_limit() / 3;
  if (is_tight && now >= reviewed_at_ + review_gap_) review(now);
  for (Budget<Flow>* budget : {&requests_, &replies_}) {
    divide_budget();
    budget->serve([&](Flow& flow) { take_turn(flow, now); });
  }
  receiving_.serve([&](Flow& flow) { grant(flow, now); });
}

Instant FlowControl::next_poll() const {
  if (has_senders()) return reviewed_at_ + review_gap_;
  return receiving_.line().empty() ? kNever : reviewed_at_ + limits_.patience / 4;
}

}  // namespace ferry
