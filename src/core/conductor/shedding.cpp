#include "core/conductor/shedding.h"

#include <numeric>
#include <utility>

#include "core/view/sample.h"

namespace ferry {
namespace {

constexpr std::size_t kReferences = 3, kLeastReferences = 2;
// Healthy machines differ by a factor of two. The gap between these two keeps one near a limit from flapping.
constexpr std::uint64_t kSlowBy = 3, kRecoveredWithin = 2;
constexpr std::uint32_t kVerdictsToReturn = 3, kLossyReadings = 3, kBadResultsToRest = 3;
constexpr int kLeastLeasesShed = 8, kLongestRestInLeases = 64, kLeastRestInLeases = 8, kMostInquiriesInVain = 4;
constexpr int kLeasesBelieved = 64;

}  // namespace

void Shedding::poll(Instant now) {
  laggard_.poll(now);
  if (watchdog_.is_ailing()) test_.discard();
  test_.poll(now);
  if (test_.is_running()) return;
  if (inquiry_ && !inquiry_->has_asked) ask_references();
  tell_result(now);
  if (inquiry_ && (inquiry_->awaited.empty() || now >= inquiry_->began + 4 * lease())) end_inquiry(now);
  if (now >= traffic_.at + lease() / 4) take_readings(now);
  if (inquiry_) return;
  if (laggard_.is_proved_slow() && may_shed(now))
    shed(false, now);
  else if (is_shed() ? now >= next_inquiry_ : has_grounds(now) && may_shed(now))
    begin_inquiry(now);
}

// ---- Suspicion ----

wire::LinkSigns Shedding::signs_for(NodeId partner, Instant now) const {
  return {laggard_.waits_for(partner, now), is_lossy(), std::uint32_t(best_usual_rate_ / KiB)};
}

void Shedding::on_pong(NodeId from, const wire::Pong& pong, Instant now) {
  laggard_.on_pong(from, pong, now);
  if (best_usual_rate_ == 0 && pong.link.usual_kib_s > 0) usual_until_ = now + kLeasesBelieved * lease();
  best_usual_rate_ = std::max(best_usual_rate_, std::uint64_t{pong.link.usual_kib_s} * KiB);
}

void Shedding::take_readings(Instant now) {
  const NodeHeader& header = memory_.header();
  const Traffic earlier = std::exchange(traffic_, Traffic::of(header, now));
  if (header.link.lossy_readings == 0) losses_ = {};
  if (!test_.has_result_since(earlier.at)) {
    const std::uint64_t rate = traffic_.rate_since(earlier);
    job_rate_ = (job_rate_ + rate) / 2;
    losses_.sum_of_rates += rate;
    ++losses_.readings;
  } else {
    job_rate_ = std::min(job_rate_, test_.rate());  // The job's traffic was part of the test's.
  }
  is_busy_ = traffic_.was_busy_since(earlier);
}

bool Shedding::may_shed(Instant now) const {
  return !is_shed() && now >= shed_again_at_ && !watchdog_.is_ailing() && !shares_its_link() &&
         view_.count_takers(self_) > 0;
}

bool Shedding::has_grounds(Instant now) const {
  if (memory_.header().shards_at_risk.get() > 0) return false;  // Repairs need the links.
  // The rest after an inquiry into its speed does not put off the first into its losses.
  if (laggard_.lags() && keeps_losing_packets() && !laggard_.is_loss_common())
    return now >= next_inquiry_ || !losses_.judged;
  const bool is_fast_enough = now < usual_until_ && job_rate_ * kSlowBy >= best_usual_rate_;
  return laggard_.holds_others_up() && !is_fast_enough && !is_busy_ && now >= next_inquiry_;
}

// Several lanes can report one burst of losses at once, so the spell must also have lasted.
bool Shedding::keeps_losing_packets() const {
  return memory_.header().link.lossy_readings >= kLossyReadings && losses_.readings >= kLossyReadings;
}

// ---- Inquiries ----

void Shedding::begin_inquiry(Instant now) {
  const std::vector<NodeId> references = sample_of_others(view_, self_, kReferences);
  if (references.size() < kLeastReferences) {
    if (is_shed()) propose(EventKind::reoccupy);  // So few cannot spare this one.
    return rest(now);
  }
  inquiry_ = Inquiry{now, job_rate_, std::nullopt, {references.begin(), references.end()}};
  if (keeps_losing_packets()) inquiry_->lossy_rate = losses_.sum_of_rates / losses_.readings;
  losses_.judged = keeps_losing_packets();
  // Nobody probes a node that has shed. Testing along with its references, it would get only a share of their links.
  if (!is_shed()) ask_references();
  begin_test(now);
}

void Shedding::ask_references() {
  inquiry_->has_asked = true;
  for (NodeId node : inquiry_->awaited) outbox_.send(node, wire::AskSpeed{}, {});
}

void Shedding::begin_test(Instant now) {
  test_.begin(now, lease());
  watchdog_.call_roll(now);
}

void Shedding::on_ask_speed(NodeId from, Instant now) {
  listeners_.insert(from);
  if (!test_.is_running() && !test_.has_result_since(now - lease() / 2)) begin_test(now);
}

void Shedding::tell_result(Instant now) {
  const std::set<NodeId> listeners = std::exchange(listeners_, {});
  if (!test_.has_result_since(now - lease())) return;
  for (NodeId node : listeners)
    outbox_.send(node, wire::Speed{.rate = test_.rate(), .room = heap_.room().least(), .is_lossy = is_lossy()}, {});
}

void Shedding::on_speed(NodeId from, const wire::Speed& speed) {
  if (inquiry_ && inquiry_->awaited.erase(from) != 0) inquiry_->references.push_back(speed);
}

void Shedding::end_inquiry(Instant now) {
  const Inquiry inquiry = *std::exchange(inquiry_, std::nullopt);
  if (inquiry.references.size() < kLeastReferences || !test_.has_result_since(inquiry.began)) return pass_over(now);
  for (const wire::Speed& reference : inquiry.references) reference_rates_.push_back(reference.rate);
  usual_rate_ = median(reference_rates_);
  best_usual_rate_ = std::max(best_usual_rate_, usual_rate_);
  usual_until_ = now + kLeasesBelieved * rest_in_leases_ * lease();
  if (is_shed())
    judge_while_shed(inquiry, now);
  else
    judge_at_work(inquiry, now);
}

// The inquiry says nothing either way. A rest would undo the verdicts so far, and put off the next ones.
void Shedding::pass_over(Instant now) {
  if (++inquiries_in_vain_ > kMostInquiriesInVain) return rest(now);
  next_inquiry_ = now + lease();
}

void Shedding::forget_verdicts() {
  verdicts_in_a_row_ = 0;
  reference_rates_.clear();
}

void Shedding::rest(Instant now) {
  forget_verdicts();
  bad_results_ = 0;
  rest_in_leases_ = std::clamp(2 * rest_in_leases_, kLeastRestInLeases, kLongestRestInLeases);
  next_inquiry_ = now + rest_in_leases_ * lease();
}

// ---- Verdicts ----

void Shedding::judge_at_work(const Inquiry& inquiry, Instant now) {
  // A full link drops packets too, and is judged by its speed alone.
  const bool loses_with_room = inquiry.lossy_rate && 4 * *inquiry.lossy_rate < 3 * test_.rate();
  const auto is_clean = [](const wire::Speed& reference) { return !reference.is_lossy; };
  const bool alone_is_lossy = loses_with_room && std::ranges::all_of(inquiry.references, is_clean);
  const bool is_slow = test_.rate() * kSlowBy < usual_rate_;
  // One test is a noisy sample, so the job's own rate must agree. But the link may have slowed only just now.
  const bool job_was_fast = inquiry.job_rate * kSlowBy >= usual_rate_;
  if (is_slow && !alone_is_lossy && (job_was_fast || test_.was_busy())) return pass_over(now);
  inquiries_in_vain_ = 0;
  if ((is_slow || alone_is_lossy) && others_can_take_over(inquiry))
    shed(alone_is_lossy, now);
  else
    rest(now);
}

void Shedding::shed(bool for_losses, Instant now) {
  propose(EventKind::vacate);
  shed_again_at_ = now + kLeastLeasesShed * lease();
  shed_for_losses_ = for_losses;
  forget_verdicts();
  rest_in_leases_ = kLeastLeasesShed;
  next_inquiry_ = now + (kLeastLeasesShed << std::min(times_shed_++, 8)) * lease();
}

void Shedding::judge_while_shed(const Inquiry& inquiry, Instant now) {
  inquiries_in_vain_ = 0;
  // The last reading can be as old as the time when the link was slow, and dropped packets because it was full.
  const bool loses_packets = shed_for_losses_ ? is_lossy() : keeps_losing_packets();
  if (test_.rate() * kRecoveredWithin < usual_rate_ || loses_packets) {
    if (++bad_results_ == kBadResultsToRest) return rest(now);
    // One test is a noisy sample, and a rest would keep a mended node idle for twice as long.
    forget_verdicts();
    next_inquiry_ = inquiry.began + 2 * lease();
    return;
  }
  next_inquiry_ = inquiry.began + 3 * lease();
  if (++verdicts_in_a_row_ < kVerdictsToReturn) return;
  propose(EventKind::reoccupy);
  forget_verdicts();
  bad_results_ = 0;
  rest_in_leases_ = 1;
}

// Such a node could measure only its share of the link, and would blame the link for its neighbours' traffic.
bool Shedding::shares_its_link() const {
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (node != self_ && view_.is_live(node) && !view_.are_apart(node, self_)) return true;
  return false;
}

// The references stand for all. Each must have room for its share of this node's copies, and for as much again.
bool Shedding::others_can_take_over(const Inquiry& inquiry) const {
  const std::uint64_t staying = view_.count_takers(self_);
  if (staying == 0) return false;

  std::uint64_t held = 0, largest = 0;
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    if (shard.primary != self_ && shard.mirror != self_) continue;
    held += memory_.entry(id).copy_bytes;
    largest = std::max(largest, memory_.entry(id).copy_bytes.load());
  }
  const std::uint64_t needed = std::max(2 * held / staying, largest);
  return std::ranges::all_of(inquiry.references,
                             [needed](const wire::Speed& reference) { return reference.room >= needed; });
}

}  // namespace ferry
